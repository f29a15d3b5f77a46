//! Contig names, independent of spelling.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::assembly::find_chromosome;

/// A contig name in upper case without a `chr` prefix or the leading zeros of a number. `M` is `MT`, and a human
/// RefSeq accession is its chromosome.
///
/// ```
/// use fedvar_genome::contig::ContigKey;
/// assert_eq!(ContigKey::new("Chr01"), ContigKey::new("1"));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "PaddedContigKey")]
pub struct ContigKey(CompactString);

/// A [`ContigKey`] that keeps leading zeros. Stored keys can have them, and the digest of a reference includes them.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PaddedContigKey(CompactString);

impl PaddedContigKey {
    pub fn new(name: &str) -> Self {
        let name = CompactString::from(name).to_ascii_uppercase();
        match name.strip_prefix("CHR").filter(|suffix| !suffix.is_empty()).unwrap_or(&name) {
            "M" => Self("MT".into()),
            suffix => Self(find_chromosome(suffix).unwrap_or(suffix).into()),
        }
    }
}

impl From<PaddedContigKey> for ContigKey {
    fn from(PaddedContigKey(name): PaddedContigKey) -> Self {
        let digits = name.trim_start_matches('0');
        let is_padded = digits.len() < name.len() && digits.parse::<u64>().is_ok();
        Self(if is_padded { digits.into() } else { name })
    }
}

impl ContigKey {
    pub fn new(name: &str) -> Self {
        PaddedContigKey::new(name).into()
    }

    /// Returns the human chromosome for which PLINK and genotyping arrays use this name.
    pub fn resolve_plink_alias(&self) -> Option<Self> {
        match self.as_str() {
            "23" | "25" | "XY" | "PAR1" | "PAR2" => Some(Self("X".into())),
            "24" => Some(Self("Y".into())),
            "26" => Some(Self("MT".into())),
            _ => None,
        }
    }

    /// Returns whether this is any contig but X, Y and MT.
    pub fn is_autosome(&self) -> bool {
        !matches!(self.as_str(), "X" | "Y" | "MT")
    }

    /// Returns the position of the contig in an answer. Contigs of equal rank are ordered by their keys.
    pub fn compute_rank(&self) -> u64 {
        match self.as_str() {
            "X" => u64::MAX - 3,
            "Y" => u64::MAX - 2,
            "MT" => u64::MAX - 1,
            text => text.parse().unwrap_or(u64::MAX),
        }
    }

    pub fn is_mitochondrial(&self) -> bool {
        self.as_str() == "MT"
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ContigKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
