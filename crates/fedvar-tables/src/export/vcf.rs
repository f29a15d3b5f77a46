//! Sites-only VCF 4.2, for a record list or for variant targets.

use std::io::{self, Write};

use fedvar_api::query::{AlleleFraction, Nullable, QueryRequest, QueryResult, Row, VariantConsequence};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{parse_normalized_end, split_normalized_variant};
use itertools::Itertools;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use super::table::{Answer, list_answers};
use super::{Exporter, Metadata, remove_controls};

/// The characters that would end a field, and those that would also end an INFO value.
const FIELD_DELIMITERS: &AsciiSet = &CONTROLS.add(b' ');
const INFO_DELIMITERS: &AsciiSet = &FIELD_DELIMITERS.add(b';').add(b'=').add(b',').add(b'%');

/// Key, number of values and description, in the order of [`Record::counts`].
const COUNT_FIELDS: [(&str, &str, &str); 15] = [
    ("CARRIERS", "A", "People who carry the allele"),
    ("AC", "A", "Copies of the allele, without those of off-target carriers"),
    ("HOMOZYGOUS", "A", "Carriers with two or more copies and no other allele"),
    ("HEMIZYGOUS", "A", "Carriers with a haploid call"),
    ("FILTERED", "A", "Carriers in records that fail FILTER"),
    ("OFF_TARGET", "A", "Carriers whose calls lie outside their file's coverage"),
    ("AN", "1", "Called alleles and two for each unlisted person, without those of off-target carriers"),
    ("NS", "1", "People with a called allele"),
    ("UNLISTED", "1", "Covered people who are assumed to be reference"),
    ("MISSING", "1", "Covered people without a call"),
    ("PEOPLE", "1", "The sum of NS, UNLISTED and MISSING"),
    ("SITES", "A", "Sites where the variant exists"),
    ("END", "1", "Last position of a symbolic allele"),
    ("LOW_QUALITY", "A", "Carriers whose calls fail the rule for high quality"),
    ("UNKNOWN_QUALITY", "A", "Other carriers who lack a field that this rule needs"),
];

/// Key, number of values, type and description.
const OTHER_FIELDS: [(&str, &str, &str, &str); 7] = [
    ("AF", "A", "Float", "Allele frequency: AC / AN"),
    ("CARRIER_FREQUENCY", "A", "Float", "Carriers among the called and the unlisted people"),
    ("FAF95", "A", "Float", "Filtering allele frequency at 95% confidence"),
    ("VERDICT", "A", "String", "present, absent or inconclusive"),
    ("REASONS", ".", "String", "Why the verdict is inconclusive"),
    ("RELATED", ".", "String", "Existing variants that may be the same allele"),
    ("UNCONSULTED", ".", "String", "Datasets that were not consulted for this variant, besides those in the header"),
];

/// Key and description, in the order of [`VariantConsequence::FIELD_NAMES`].
const CONSEQUENCE_FIELDS: [(&str, &str); 5] = [
    ("GENE", "Gene of TRANSCRIPT"),
    ("TRANSCRIPT", "Transcript of CONSEQUENCE, HGVS_C and HGVS_P"),
    ("CONSEQUENCE", "Most severe Sequence Ontology term"),
    ("HGVS_C", "Change of the transcript"),
    ("HGVS_P", "Change of the protein"),
];

struct Record<'a> {
    /// CHROM, POS, REF and ALT.
    variant: (&'a str, u64, &'a str, &'a str),
    verdict: &'static str,
    counts: [Option<u64>; COUNT_FIELDS.len()],
    allele_frequency: Option<f64>,
    carrier_frequency: Option<f64>,
    faf95: Option<f64>,
    lists: Vec<(&'static str, Vec<&'a str>)>,
    consequence: Option<&'a VariantConsequence>,
}

impl<'a> Record<'a> {
    fn from_row(row: &'a Row) -> Self {
        let alleles = row.on_target_alleles.unwrap_or(AlleleFraction {
            numerator: row.allele_count.unwrap_or(0),
            denominator: row.allele_number + 2 * row.unlisted_sample_count,
        });
        let has_own_end = row.end >= row.position + row.reference.len() as u64;
        let counts = [
            row.carrier_count,
            row.allele_count.and(Some(alleles.numerator)),
            row.homozygous_count,
            row.hemizygous_count,
            row.filtered_carrier_count,
            row.off_target_carrier_count.flatten(),
            select_denominator(alleles, row.allele_frequency),
            Some(row.called_sample_count),
            Some(row.unlisted_sample_count),
            row.missing_sample_count,
            row.sample_count,
            Some(row.site_count.into()),
            (classify_allele(&row.alternate) == AlleleKind::Symbolic && has_own_end).then_some(row.end),
            None,
            None,
        ];
        Self {
            variant: (&row.contig, row.position, &row.reference, &row.alternate),
            verdict: "present",
            counts,
            allele_frequency: row.allele_frequency.flatten(),
            carrier_frequency: row.carrier_frequency.flatten(),
            faf95: None,
            lists: Vec::new(),
            consequence: row.consequence.as_deref(),
        }
    }

    fn from_answer(answer: &Answer<'a>, is_list_entry: bool) -> Option<Self> {
        let (result, decided_result) = (answer.result?, answer.get_decided_result());
        let alleles = result.on_target_alleles.unwrap_or(AlleleFraction {
            numerator: result.allele_count.flatten().unwrap_or(0),
            denominator: result.allele_number.unwrap_or(0) + 2 * result.unlisted_sample_count.unwrap_or(0),
        });
        let counts = [
            decided_result.and(result.carrier_count.flatten()),
            decided_result.and(result.allele_count.flatten()).and(Some(alleles.numerator)),
            decided_result.and(result.homozygous_count.flatten()),
            decided_result.and(result.hemizygous_count.flatten()),
            decided_result.and(result.filtered_carrier_count.flatten()),
            decided_result.and(result.off_target_carrier_count.flatten()),
            result.allele_number.and(select_denominator(alleles, result.allele_frequency)),
            result.called_sample_count,
            result.unlisted_sample_count,
            result.missing_sample_count,
            Some(result.sample_count),
            None,
            parse_normalized_end(answer.variant?),
            result.low_quality_carrier_count.flatten(),
            result.unknown_quality_carrier_count.flatten(),
        ];
        let unconsulted_datasets = result.unconsulted_datasets.iter().flatten().filter(|_| is_list_entry);
        Some(Self {
            variant: split_normalized_variant(answer.variant?)?,
            verdict: answer.get_verdict(),
            counts,
            allele_frequency: decided_result.and(result.allele_frequency.flatten()),
            carrier_frequency: decided_result.and(result.carrier_frequency.flatten()),
            faf95: decided_result.and(result.faf95.flatten()),
            consequence: result.consequence.as_deref(),
            lists: vec![
                ("REASONS", result.verdict_reasons.iter().map(|reason| reason.name()).collect()),
                ("RELATED", result.related_variants.iter().flatten().map(|related| related.variant.as_str()).collect()),
                ("UNCONSULTED", unconsulted_datasets.map(|dataset| dataset.id.as_str()).collect()),
            ],
        })
    }

    fn write_line(&self, output: &mut Vec<u8>) -> io::Result<()> {
        let (contig, position, reference, alternate) = self.variant;
        let [contig, reference, alternate] =
            [contig, reference, alternate].map(|text| utf8_percent_encode(text, FIELD_DELIMITERS));
        write!(output, "{contig}\t{position}\t.\t{reference}\t{alternate}\t.\t.\tVERDICT={}", self.verdict)?;
        for ((key, ..), count) in COUNT_FIELDS.iter().zip(self.counts) {
            let Some(count) = count else { continue };
            [";", key, "="].iter().for_each(|text| output.extend_from_slice(text.as_bytes()));
            serde_json::to_writer(&mut *output, &count)?;
        }
        let frequencies = [self.allele_frequency, self.carrier_frequency, self.faf95];
        for (key, frequency) in ["AF", "CARRIER_FREQUENCY", "FAF95"].into_iter().zip(frequencies) {
            // Without CARRIERS, a frequency describes only the people beside an uncounted hit.
            self.counts[0].and(frequency).map_or(Ok(()), |frequency| write!(output, ";{key}={frequency}"))?;
        }
        for (key, values) in self.lists.iter().filter(|(_, values)| !values.is_empty()) {
            let values = values.iter().map(|value| utf8_percent_encode(value, INFO_DELIMITERS));
            write!(output, ";{key}={}", values.format(","))?;
        }
        let consequence_values = self.consequence.into_iter().flat_map(VariantConsequence::list_values);
        for ((key, _), value) in CONSEQUENCE_FIELDS.iter().zip(consequence_values) {
            value.map_or(Ok(()), |value| write!(output, ";{key}={}", utf8_percent_encode(value, INFO_DELIMITERS)))?;
        }
        output.write_all(b"\n")
    }
}

/// Returns AN. It is unknown where the frequency is, because unlisted people have an unknown ploidy.
fn select_denominator(alleles: AlleleFraction, allele_frequency: Nullable<f64>) -> Option<u64> {
    (allele_frequency != Some(None) || alleles.denominator == 0).then_some(alleles.denominator)
}

pub struct VcfExporter(Vec<u8>);

impl VcfExporter {
    pub fn new(query: &QueryRequest, result: &QueryResult, metadata: &Metadata) -> io::Result<Self> {
        let mut output = b"##fileformat=VCFv4.2\n".to_vec();
        metadata.iter().try_for_each(|(key, value)| writeln!(output, "##fedvar_{key}={value}"))?;
        let (mut records, mut entry_rows) = (Vec::new(), Vec::new());
        for answer in list_answers(query, result) {
            if let Some(error) = answer.error {
                writeln!(output, "##fedvar_error={}", remove_controls(&format!("input {}: {error}", answer.input)))?;
                continue;
            }
            if !answer.get_records().is_empty() {
                entry_rows.extend(answer.get_records());
                continue;
            }
            let record = Record::from_answer(&answer, result.variants.is_some());
            records.push(record.ok_or_else(|| io::Error::other("VCF needs a records query, or a target of variants"))?);
        }
        let distinct_rows = entry_rows
            .into_iter()
            .unique_by(|row: &&Row| (&row.contig, row.position, &row.reference, &row.alternate, row.end));
        records.extend(distinct_rows.map(Record::from_row));
        records.sort_by_key(|record| record.variant);

        // The echoed targets have a whole contig's name, or that name followed by coordinates.
        let regions = query.regions.as_deref().unwrap_or(query.region.as_slice());
        let region_contigs = regions.iter().map(|region| match region.rsplit_once(':') {
            Some((contig, range)) if range.contains('-') => contig,
            _ => region,
        });
        let row_contigs = result.records.iter().flatten().map(|row| row.contig.as_str());
        for contig in row_contigs.chain(region_contigs).chain(records.iter().map(|record| record.variant.0)).unique() {
            writeln!(output, "##contig=<ID={}>", utf8_percent_encode(contig, FIELD_DELIMITERS))?;
        }
        let count_fields = COUNT_FIELDS.map(|(key, number, description)| (key, number, "Integer", description));
        let consequence_fields = CONSEQUENCE_FIELDS.map(|(key, description)| (key, "A", "String", description));
        let consequence_fields = consequence_fields.into_iter().filter(|_| query.include_consequences);
        for (key, number, value_type, description) in
            count_fields.into_iter().chain(OTHER_FIELDS).chain(consequence_fields)
        {
            writeln!(output, "##INFO=<ID={key},Number={number},Type={value_type},Description=\"{description}\">")?;
        }
        writeln!(output, "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO")?;
        records.iter().try_for_each(|record| record.write_line(&mut output))?;
        Ok(Self(output))
    }
}

impl Exporter for VcfExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        rows.iter().try_for_each(|row| Record::from_row(row).write_line(&mut self.0))?;
        Ok(std::mem::take(&mut self.0))
    }

    fn finish(self: Box<Self>) -> io::Result<Vec<u8>> {
        Ok(self.0)
    }
}
