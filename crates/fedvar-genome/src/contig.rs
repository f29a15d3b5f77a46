//! Contig names, independent of spelling.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::assembly::find_chromosome;

/// A contig name in upper case without a `chr` prefix. `M` is `MT`, and a human RefSeq accession is
/// its chromosome.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContigKey(CompactString);

impl ContigKey {
    pub fn new(name: &str) -> Self {
        let name = CompactString::from(name).to_ascii_uppercase();
        match name.strip_prefix("CHR").filter(|suffix| !suffix.is_empty()).unwrap_or(&name) {
            "M" => Self("MT".into()),
            suffix => Self(find_chromosome(suffix).unwrap_or(suffix).into()),
        }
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
