//! Sites-only VCF 4.2, for a record list or for variant targets.

use std::io::{self, Write};

use fedvar_api::query::{QueryDocument, QueryResult, Row};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::parse_variant;
use itertools::Itertools;

use super::table::{Answer, list_answers};
use super::{Exporter, Metadata, remove_controls};

/// Key, number of values and description, in the order of [`Counts`].
const COUNT_FIELDS: [(&str, &str, &str); 10] = [
    ("CARRIERS", "A", "People who carry the allele"),
    ("AC", "A", "Copies of the allele"),
    ("HOMOZYGOUS", "A", "Carriers with two or more copies and no other allele"),
    ("HEMIZYGOUS", "A", "Carriers with a haploid call"),
    ("FILTERED", "A", "Carriers in records that fail FILTER"),
    ("NS", "1", "People with a called allele, in the datasets that list the variant"),
    ("AN", "1", "Called alleles, only in the datasets that list the variant; see UNLISTED"),
    ("UNLISTED", "1", "Covered people in the datasets that do not list the variant"),
    ("SITES", "A", "Sites where the variant exists"),
    ("END", "1", "Last position of a symbolic allele"),
];

type Counts = [Option<u64>; COUNT_FIELDS.len()];

pub struct VcfExporter(Vec<u8>);

impl VcfExporter {
    pub fn new(document: &QueryDocument, result: &QueryResult, metadata: &Metadata) -> io::Result<Self> {
        let mut exporter = Self(b"##fileformat=VCFv4.2\n".to_vec());
        metadata.iter().try_for_each(|(key, value)| writeln!(exporter.0, "##fedvar_{key}={value}"))?;
        let mut records = Vec::new();
        for answer in list_answers(document, result) {
            match (answer.variant, answer.error) {
                (_, Some(error)) => {
                    writeln!(
                        exporter.0,
                        "##fedvar_error={}",
                        remove_controls(&format!("input {}: {error}", answer.input))
                    )?;
                }
                (Some(text), None) => {
                    let parsed = parse_variant(text).map_err(io::Error::other)?;
                    records.push((parsed.contig, parsed.normalize(None).map_err(io::Error::other)?, answer));
                }
                (None, None) => return Err(io::Error::other("VCF needs a records query, or a target of variants")),
            }
        }
        records.sort_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));

        // The echoed targets have a whole contig's name, or that name followed by coordinates.
        let query = &document.query;
        let regions = query.region.iter().chain(query.regions.iter().flatten());
        let region_contigs = regions.map(|region| match region.rsplit_once(':') {
            Some((contig, range)) if range.contains('-') => contig,
            _ => region,
        });
        let row_contigs = result.records.iter().flatten().map(|row| row.contig.as_str());
        for contig in row_contigs.chain(region_contigs).chain(records.iter().map(|record| record.0)).unique() {
            writeln!(exporter.0, "##contig=<ID={}>", remove_controls(contig))?;
        }
        for (key, number, description) in COUNT_FIELDS {
            writeln!(exporter.0, "##INFO=<ID={key},Number={number},Type=Integer,Description=\"{description}\">")?;
        }
        writeln!(exporter.0, "##INFO=<ID=VERDICT,Number=A,Type=String,Description=\"present, absent or incomplete\">")?;
        writeln!(exporter.0, "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO")?;
        for (contig, variant, answer) in &records {
            let alleles = [variant.reference.as_str(), &variant.alternate];
            exporter.write_record(
                contig,
                variant.position,
                alleles,
                answer.get_verdict(),
                list_answer_counts(answer),
            )?;
        }
        Ok(exporter)
    }

    fn write_record(
        &mut self,
        contig: &str,
        position: u64,
        [reference, alternate]: [&str; 2],
        verdict: &str,
        counts: Counts,
    ) -> io::Result<()> {
        write!(self.0, "{contig}\t{position}\t.\t{reference}\t{alternate}\t.\t.\tVERDICT={verdict}")?;
        for ((key, ..), count) in COUNT_FIELDS.iter().zip(counts) {
            if let Some(count) = count {
                write!(self.0, ";{key}={count}")?;
            }
        }
        self.0.write_all(b"\n")
    }
}

fn list_answer_counts(answer: &Answer<'_>) -> Counts {
    answer.get_decided_result().map_or_else(Counts::default, |result| {
        [
            result.carrier_count.flatten(),
            result.allele_count.flatten(),
            result.homozygous_count,
            result.hemizygous_count,
            result.filtered_carrier_count,
            result.called_sample_count,
            result.allele_number,
            result.unlisted_sample_count,
            None,
            None,
        ]
    })
}

impl Exporter for VcfExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        for row in rows {
            let counts = [
                row.carrier_count,
                row.allele_count,
                Some(row.homozygous_count),
                Some(row.hemizygous_count),
                Some(row.filtered_carrier_count),
                Some(row.called_sample_count),
                Some(row.allele_number),
                Some(row.unlisted_sample_count),
                Some(row.site_count.into()),
                (classify_allele(&row.alternate) == AlleleKind::Symbolic).then_some(row.end),
            ];
            self.write_record(&row.contig, row.position, [&row.reference, &row.alternate], "present", counts)?;
        }
        Ok(std::mem::take(&mut self.0))
    }

    fn finish(self: Box<Self>) -> io::Result<Vec<u8>> {
        Ok(self.0)
    }
}
