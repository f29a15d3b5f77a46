//! The assembly that a list, an annotation or a pasted target states.

use crate::assembly::HumanAssembly;
use crate::contig::ContigKey;

/// UCSC hg19's chrM, whose positions differ from those of the revised Cambridge sequence.
pub const HG19_MITOCHONDRIAL_ACCESSION: &str = "NC_001807.4";
pub const HG19_MITOCHONDRIAL_LENGTH: u64 = 16_571;

/// Words that name an assembly, besides the aliases of [`HumanAssembly`].
const OTHER_NAMES: [(&str, &[&str]); 6] = [
    ("GRCh37", &["g1k", "assembly19", "build37", "ncbi37"]),
    ("GRCh38", &["assembly38", "build38", "hs38d1"]),
    ("NCBI36", &["ncbi36", "hg18", "b36"]),
    ("T2T-CHM13", &["t2t-chm13", "chm13", "chm13v2", "hs1"]),
    ("GRCm38", &["grcm38", "mm10"]),
    ("GRCm39", &["grcm39", "mm39"]),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it states assembly {stated}, and not {expected}")]
pub struct AssemblyConflict {
    pub stated: &'static str,
    pub expected: &'static str,
}

/// Returns the usual name of the assembly that all of `word` names.
pub fn parse_assembly_name(word: &str) -> Option<&'static str> {
    let find_other = || OTHER_NAMES.iter().find(|entry| entry.1.iter().any(|name| name.eq_ignore_ascii_case(word)));
    let remove_patch =
        || word.rsplit_once(['p', 'P']).filter(|(_, patch)| patch.parse::<u8>().is_ok()).map(|parts| parts.0);
    HumanAssembly::from_name(word)
        .or_else(|| HumanAssembly::from_name(remove_patch()?))
        .map(HumanAssembly::name)
        .or_else(|| Some(find_other()?.0))
}

/// Returns the assemblies that the words of `text` name, in order, such as `GRCh37` for `/data/hs37d5.fa`.
pub fn list_named_assemblies(text: &str) -> Vec<&'static str> {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let mut names = Vec::new();
    // An accession such as `GCF_000001405.25` contains separators.
    for compound in text.split(|character| is_separator(character) && !"_.".contains(character)) {
        match parse_assembly_name(compound) {
            Some(name) => names.push(name),
            None => names.extend(compound.split(is_separator).filter_map(parse_assembly_name)),
        }
    }
    names
}

/// Returns the assembly that a nuclear contig's versioned accession or its length identifies.
pub fn identify_contig_assembly(name: &str, base_count: Option<u64>) -> Option<&'static str> {
    let key = Some(ContigKey::new(name)).filter(|key| key.as_str() != "MT")?;
    [HumanAssembly::Grch37, HumanAssembly::Grch38].into_iter().find_map(|assembly| {
        let has_accession = assembly.get_accession(&key).is_some_and(|accession| accession.eq_ignore_ascii_case(name));
        has_accession.then(|| assembly.name()).or_else(|| assembly.find_conflicting_assembly(&key, base_count?))
    })
}

fn find_header_field<'a>(value: &'a str, prefix: &str) -> Option<&'a str> {
    value.split(['<', ',', '>']).find_map(|field| field.strip_prefix(prefix))
}

/// Returns the ID and the length of a VCF file's `##contig` line.
pub fn parse_contig_header(line: &str) -> Option<(&str, Option<u64>)> {
    let value = line.trim_start_matches('"').strip_prefix("##contig=")?;
    Some((find_header_field(value, "ID=")?, find_header_field(value, "length=").and_then(|length| length.parse().ok())))
}

/// An `assembly_id` that names no known assembly conflicts with none.
pub fn find_conflict(stated: &'static str, assembly_id: &str) -> Option<AssemblyConflict> {
    let expected = list_named_assemblies(assembly_id).pop()?;
    (expected != stated).then_some(AssemblyConflict { stated, expected })
}
