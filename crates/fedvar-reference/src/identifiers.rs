//! The variants of rsIDs, from a VCF file such as ClinVar's. Only the offsets of its lines are in memory.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use fedvar_genome::assembly_names::{
    HG19_MITOCHONDRIAL_ACCESSION, HG19_MITOCHONDRIAL_LENGTH, find_conflict, identify_contig_assembly,
    parse_contig_header,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_protocol::Digest;
use itertools::Itertools;

use crate::hash_file;

/// Bounds the index at 1.2 GB. ClinVar has about 3 million rsIDs.
const MAX_IDENTIFIER_COUNT: usize = 50_000_000;

/// The first five fields of a line with the rsID `number`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    number: u64,
    offset: u64,
    size: usize,
}

/// One ALT allele, as the file spells it. The contig is an accession if the header shows that it is hg19's chrM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdentifiedAllele {
    pub contig: String,
    pub position: String,
    pub reference: String,
    pub alternate: String,
}

pub struct Identifiers {
    file: File,
    /// Sorted.
    entries: Vec<Entry>,
    stated_assembly: Option<&'static str>,
    has_hg19_mitochondrial_contig: bool,
    digest: Digest,
}

impl Identifiers {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let (mut entries, mut header_lines, mut offset, mut first_contig) = (Vec::new(), Vec::new(), 0, None);
        for (line_index, line) in BufReader::new(File::open(path)?).split(b'\n').enumerate() {
            let line = line?;
            let text = String::from_utf8_lossy(&line);
            if text.trim_start_matches('\u{feff}').starts_with('#') {
                header_lines.push(text.into_owned());
            } else if !text.trim().is_empty() {
                first_contig.get_or_insert_with(|| text.split('\t').next().unwrap_or_default().to_owned());
                add_entries(&text, offset, &mut entries)
                    .with_context(|| format!("invalid VCF line {}", line_index + 1))?;
                ensure!(
                    entries.len() <= MAX_IDENTIFIER_COUNT,
                    "it has over {MAX_IDENTIFIER_COUNT} rsIDs; use a subset"
                );
            }
            offset += line.len() as u64 + 1;
        }
        ensure!(!entries.is_empty(), "no record has an rsID in ID or in INFO/RS");
        entries.sort_unstable();
        entries.shrink_to_fit();
        // A catalog's header can name the assembly from which it was lifted as well.
        let stated_assembly = first_contig
            .and_then(|contig| identify_contig_assembly(&contig, None))
            .or_else(|| fedvar_lists::identify_header_assembly(&header_lines).ok()?.name);
        let has_hg19_mitochondrial_contig =
            header_lines.iter().filter_map(|line| parse_contig_header(line)).any(|(name, base_count)| {
                ContigKey::new(name).is_mitochondrial() && base_count == Some(HG19_MITOCHONDRIAL_LENGTH)
            });
        let (file, digest) = (File::open(path)?, hash_file(path)?);
        Ok(Self { file, entries, stated_assembly, has_hg19_mitochondrial_contig, digest })
    }

    pub(crate) fn validate(&self, assembly_id: &str) -> anyhow::Result<()> {
        match self.stated_assembly.and_then(|stated| find_conflict(stated, assembly_id)) {
            Some(conflict) => bail!(conflict),
            None => Ok(()),
        }
    }

    /// Returns every ALT allele of every record with the rsID `number`.
    pub fn read_alleles(&self, number: u64) -> io::Result<Vec<IdentifiedAllele>> {
        let first_index = self.entries.partition_point(|entry| entry.number < number);
        let mut alleles = Vec::new();
        for entry in self.entries[first_index..].iter().take_while(|entry| entry.number == number) {
            let mut bytes = vec![0; entry.size];
            self.file.read_exact_at(&mut bytes, entry.offset)?;
            let text = String::from_utf8_lossy(&bytes);
            let fields = text.split('\t').next_array().ok_or(io::ErrorKind::InvalidData)?;
            let [contig, position, _, reference, alternates] = fields;
            let is_hg19_contig = self.has_hg19_mitochondrial_contig && ContigKey::new(contig).is_mitochondrial();
            let contig = if is_hg19_contig { HG19_MITOCHONDRIAL_ACCESSION } else { contig };
            for alternate in alternates.split(',').filter(|allele| classify_allele(allele) != AlleleKind::Placeholder) {
                let [contig, position, reference, alternate] =
                    [contig, position, reference, alternate].map(str::to_owned);
                alleles.push(IdentifiedAllele { contig, position, reference, alternate });
            }
        }
        Ok(alleles)
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }
}

fn add_entries(line: &str, offset: u64, entries: &mut Vec<Entry>) -> anyhow::Result<()> {
    let fields: [&str; 8] =
        line.trim_end().split('\t').next_array().context("expected eight fields separated by tabs")?;
    let size = fields[..5].iter().map(|field| field.len() + 1).sum();
    // ClinVar's own IDs are bare numbers.
    let in_id = fields[2].split([';', ',']).filter_map(|id| id.strip_prefix("rs"));
    let in_info = fields[7].split(';').filter_map(|field| field.strip_prefix("RS="));
    let in_info = in_info.flat_map(|values| values.split([',', '|'])).map(|value| value.trim_start_matches("rs"));
    let numbers = in_id.chain(in_info).filter_map(|digits| digits.parse().ok()).dedup();
    entries.extend(numbers.map(|number| Entry { number, offset, size }));
    Ok(())
}
