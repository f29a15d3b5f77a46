//! The assembly that a list, an annotation or a pasted target states.

use crate::assembly::HumanAssembly;
use crate::contig::ContigKey;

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
    HumanAssembly::from_name(word).map(HumanAssembly::name).or_else(|| Some(find_other()?.0))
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

/// Returns the assembly of a VCF file from its `##` lines. Contig lengths take precedence over names.
pub fn identify_vcf_assembly<'a>(header_lines: impl IntoIterator<Item = &'a str>) -> Option<&'static str> {
    let mut named_assembly = None;
    for (key, value) in header_lines.into_iter().filter_map(|line| line.trim_start_matches('"').split_once('=')) {
        let find_field = |prefix| value.split(['<', ',', '>']).find_map(|field| field.strip_prefix(prefix));
        let name = match key {
            "##contig" => {
                let base_count = find_field("length=").and_then(|length| length.parse().ok());
                if let Some(assembly) = find_field("ID=").and_then(|id| identify_contig_assembly(id, base_count)) {
                    return Some(assembly);
                }
                find_field("assembly=").unwrap_or_default()
            }
            "##reference" | "##assembly" | "##genome_build" | "##fedvar_assembly" => value,
            _ => continue,
        };
        // The last name of a path is the file's own.
        named_assembly = named_assembly.or(list_named_assemblies(name).pop());
    }
    named_assembly
}

/// An `assembly_id` that names no known assembly conflicts with none.
pub fn find_conflict(stated: &'static str, assembly_id: &str) -> Option<AssemblyConflict> {
    let expected = list_named_assemblies(assembly_id).pop()?;
    (expected != stated).then_some(AssemblyConflict { stated, expected })
}
