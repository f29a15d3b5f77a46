//! Names, RefSeq accessions and chromosome lengths of the human assemblies.

use crate::Name;
use crate::assembly_names::{identify_contig_assembly, list_named_assemblies};
use crate::contig::ContigKey;

/// Name, RefSeq number, GRCh38 accession version, GRCh38 length and GRCh37 length.
///
/// Each GRCh37 accession is one version earlier, except that both assemblies share `MT`.
const CHROMOSOMES: [(&str, u32, u32, u64, u64); 25] = [
    ("1", 1, 11, 248_956_422, 249_250_621),
    ("2", 2, 12, 242_193_529, 243_199_373),
    ("3", 3, 12, 198_295_559, 198_022_430),
    ("4", 4, 12, 190_214_555, 191_154_276),
    ("5", 5, 10, 181_538_259, 180_915_260),
    ("6", 6, 12, 170_805_979, 171_115_067),
    ("7", 7, 14, 159_345_973, 159_138_663),
    ("8", 8, 11, 145_138_636, 146_364_022),
    ("9", 9, 12, 138_394_717, 141_213_431),
    ("10", 10, 11, 133_797_422, 135_534_747),
    ("11", 11, 10, 135_086_622, 135_006_516),
    ("12", 12, 12, 133_275_309, 133_851_895),
    ("13", 13, 11, 114_364_328, 115_169_878),
    ("14", 14, 9, 107_043_718, 107_349_540),
    ("15", 15, 10, 101_991_189, 102_531_392),
    ("16", 16, 10, 90_338_345, 90_354_753),
    ("17", 17, 11, 83_257_441, 81_195_210),
    ("18", 18, 10, 80_373_285, 78_077_248),
    ("19", 19, 10, 58_617_616, 59_128_983),
    ("20", 20, 11, 64_444_167, 63_025_520),
    ("21", 21, 9, 46_709_983, 48_129_895),
    ("22", 22, 11, 50_818_468, 51_304_566),
    ("X", 23, 11, 156_040_895, 155_270_560),
    ("Y", 24, 10, 57_227_415, 59_373_566),
    ("MT", 12920, 1, 16_569, 16_569),
];

/// Contig lengths that identify assemblies whose files are mistaken for GRCh37 or GRCh38.
const FOREIGN_CONTIGS: [(&str, u64, &str); 5] = [
    ("MT", 16_571, "UCSC hg19, whose chrM is not the rCRS"),
    ("1", 247_249_719, "NCBI36"),
    ("1", 248_387_328, "T2T-CHM13"),
    ("1", 195_471_971, "GRCm38"),
    ("1", 195_154_279, "GRCm39"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum HumanAssembly {
    Grch37,
    Grch38,
}

impl HumanAssembly {
    /// Resolves aliases such as `hg38`, `GRCh38.p14` and `GCF_000001405.40`.
    pub fn from_name(name: &str) -> Option<Self> {
        let name = Name::from(name.trim()).to_ascii_lowercase();
        let (base_name, version) = name.split_once('.').unwrap_or((&name, ""));
        let is_patch = version.is_empty() || version.strip_prefix('p').is_some_and(|patch| patch.parse::<u8>().is_ok());
        match (base_name, version.parse::<u8>()) {
            ("grch37" | "hg19" | "b37" | "hs37d5", _) if is_patch => Some(Self::Grch37),
            ("grch38" | "hg38" | "b38" | "hs38" | "hs38dh", _) if is_patch => Some(Self::Grch38),
            ("gca_000001405", Ok(1..=14)) | ("gcf_000001405", Ok(13..=25)) => Some(Self::Grch37),
            ("gca_000001405", Ok(15..=29)) | ("gcf_000001405", Ok(26..=40)) => Some(Self::Grch38),
            _ => None,
        }
    }

    pub fn from_x_length(base_count: u64) -> Option<Self> {
        let has_length = |assembly: &Self| assembly.get_contig_length(&ContigKey::new("X")) == Some(base_count);
        [Self::Grch37, Self::Grch38].into_iter().find(has_length)
    }

    /// Returns the assembly of the nuclear contigs among `lengths`, unless they are those of none or of both.
    pub fn from_lengths<'a>(lengths: impl IntoIterator<Item = (&'a ContigKey, u64)>) -> Option<Self> {
        let identify_contig = |(key, base_count): (&ContigKey, u64)| {
            let has_length = |assembly: &Self| assembly.get_contig_length(key) == Some(base_count);
            [Self::Grch37, Self::Grch38].into_iter().find(has_length).filter(|_| !key.is_mitochondrial())
        };
        let mut assemblies = lengths.into_iter().filter_map(identify_contig);
        assemblies.next().filter(|&first| assemblies.all(|other| other == first))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Grch37 => "GRCh37",
            Self::Grch38 => "GRCh38",
        }
    }

    pub fn get_contig_length(self, contig: &ContigKey) -> Option<u64> {
        let &(.., grch38_length, grch37_length) = CHROMOSOMES.iter().find(|entry| entry.0 == contig.as_str())?;
        Some(if self == Self::Grch38 { grch38_length } else { grch37_length })
    }

    /// Returns the versioned RefSeq accession of a chromosome.
    pub fn get_accession(self, contig: &ContigKey) -> Option<String> {
        let &(name, number, version, ..) = CHROMOSOMES.iter().find(|entry| entry.0 == contig.as_str())?;
        Some(format!("NC_{number:06}.{}", version - u32::from(self == Self::Grch37 && name != "MT")))
    }

    /// Returns the other assembly to which a contig of `base_count` bases is known to belong.
    pub fn find_conflicting_assembly(self, contig: &ContigKey, base_count: u64) -> Option<&'static str> {
        if self.get_contig_length(contig) == Some(base_count) {
            return None;
        }
        let human =
            [Self::Grch37, Self::Grch38].into_iter().find(|other| other.get_contig_length(contig) == Some(base_count));
        let foreign = FOREIGN_CONTIGS.iter().find(|entry| (entry.0, entry.1) == (contig.as_str(), base_count));
        human.map(Self::name).or(foreign.map(|entry| entry.2))
    }
}

/// Returns the assembly whose `contig` has `declared_length`, if `expected_length` is that of another human assembly.
pub fn find_other_assembly(contig: &ContigKey, declared_length: u64, expected_length: u64) -> Option<&'static str> {
    let mut assemblies = [HumanAssembly::Grch37, HumanAssembly::Grch38].into_iter();
    let expected = assemblies.find(|assembly| assembly.get_contig_length(contig) == Some(expected_length))?;
    expected.find_conflicting_assembly(contig, declared_length)
}

/// Returns `GRCh37` or `GRCh38` for one of their aliases, and any other name unchanged.
pub fn resolve_assembly_name(name: &str) -> Name {
    HumanAssembly::from_name(name).map_or(name, |assembly| assembly.name()).into()
}

/// Returns the chromosome of an upper-case human RefSeq accession, of any version.
pub(crate) fn find_chromosome(accession: &str) -> Option<&'static str> {
    let suffix = accession.strip_prefix("NC_")?;
    let (number, version) = suffix.split_once('.').unwrap_or((suffix, "0"));
    let (number, _) = number.parse::<u32>().ok().zip(version.parse::<u8>().ok())?;
    CHROMOSOMES.iter().find(|entry| entry.1 == number).map(|entry| entry.0)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("accession {accession} is not a sequence of assembly {assembly}, which has {expected}")]
pub struct AccessionError {
    accession: String,
    assembly: &'static str,
    expected: String,
}

/// Returns the key of `contig_name`, unless it is an accession of another assembly than `assembly_name` names.
pub fn resolve_contig(assembly_name: &str, contig_name: &str) -> Result<ContigKey, AccessionError> {
    let key = ContigKey::new(contig_name);
    let Some(assembly) = contig_name.contains('.').then(|| list_named_assemblies(assembly_name).pop()).flatten() else {
        return Ok(key);
    };
    let expected = match HumanAssembly::from_name(assembly) {
        Some(human) => human.get_accession(&key).filter(|expected| !expected.eq_ignore_ascii_case(contig_name)),
        None => identify_contig_assembly(contig_name, None).map(|stated| format!("other coordinates than {stated}")),
    };
    expected.map_or(Ok(key), |expected| Err(AccessionError { accession: contig_name.into(), assembly, expected }))
}

/// Returns X, Y or MT for a name such as `23` or `PAR1` in a human assembly, unless it `is_in_reference`.
pub fn resolve_contig_alias(assembly_name: &str, key: ContigKey, is_in_reference: bool) -> ContigKey {
    let is_alias = |_: &ContigKey| !is_in_reference && HumanAssembly::from_name(assembly_name).is_some();
    key.resolve_plink_alias().filter(is_alias).unwrap_or(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aliases_resolve_and_other_names_are_unchanged() {
        for (name, expected) in
            [("hg38", "GRCh38"), ("GRCh38.p14", "GRCh38"), ("HG19", "GRCh37"), ("GRCh38.mini", "GRCh38.mini")]
        {
            assert_eq!(resolve_assembly_name(name), expected);
        }
    }

    #[test]
    fn accession_resolves_only_in_its_own_assembly() {
        assert_eq!(resolve_contig("GRCh38", "NC_000017.11"), Ok(ContigKey::new("chr17")));
        assert_eq!(resolve_contig("GRCh37", "NC_012920.1"), Ok(ContigKey::new("chrM")));
        assert_eq!(resolve_contig("GRCh37", "NC_000023"), Ok(ContigKey::new("x")));
        assert_ne!(ContigKey::new("NC_000017.11:5-9"), ContigKey::new("chr17"));
        assert!(resolve_contig("GRCh38", "NC_000017.10").unwrap_err().to_string().contains("NC_000017.11"));
        for (assembly_name, accession, is_valid) in [
            ("GRCh38_no_alt", "NC_000017.11", true),
            ("GRCh38_no_alt", "NC_000017.10", false),
            ("T2T-CHM13", "NC_000017.11", false),
            ("T2T-CHM13", "NC_060941.1", true),
        ] {
            assert_eq!(resolve_contig(assembly_name, accession).is_ok(), is_valid, "{accession} on {assembly_name}");
        }
    }

    #[test]
    fn contig_length_identifies_the_other_assembly() {
        let contig = ContigKey::new("chr20");
        assert_eq!(HumanAssembly::Grch38.find_conflicting_assembly(&contig, 63_025_520), Some("GRCh37"));
        assert_eq!(HumanAssembly::Grch38.find_conflicting_assembly(&contig, 64_444_167), None);
    }
}
