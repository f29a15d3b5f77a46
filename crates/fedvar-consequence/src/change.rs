//! HGVS protein changes as reports and annotators write them, and their comparison with a variant.
//!
//! Two descriptions are compared by the proteins that they give, so the position of a change in a repeat, and the
//! choice between `ins`, `dup` and `delins`, do not matter.

use std::ops::Range;
use std::sync::LazyLock;

use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::Variant;
use regex::Regex;
use serde::{Deserialize, Serialize};

use crate::comparison::ProteinEffect;
use crate::model::TranscriptModel;
use crate::residue::{NAMES, STOP, can_be_equal, parse_residues, replace_residues};

/// The first residue and its number, the last residue and its number, and the operation.
static CHANGE: LazyLock<Regex> = LazyLock::new(|| {
    let position = format!("((?i-u:{NAMES})|[a-z*])([1-9][0-9]{{0,7}})");
    Regex::new(&format!("^{position}(?:_{position})?([a-z*=?%].*|)$")).expect("the pattern is valid")
});

/// Whether a notation describes a variant. Over several readings, the greatest applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agreement {
    Contradicted,
    /// The notation cannot be compared.
    Unknown,
    Confirmed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Only residues are stated, as in `p.Val600`.
    Any,
    Unchanged,
    /// The residues that replace the range.
    Replacement(Vec<u8>),
    Insertion(Vec<u8>),
    Duplication,
    /// The first new residue, if it is stated. Annotators differ in how they count the distance to the new stop.
    Frameshift(Option<u8>),
    /// `p.Met1?`, and any operation that states no sequence.
    Unspecified,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProteinChange {
    /// The index and the reference residue at each end of the range. It is empty for `p.=`.
    stated_residues: Vec<(usize, u8)>,
    pub(crate) operation: Operation,
    /// The stated number of residues between the first changed one and the new stop of a frameshift or an extension.
    pub(crate) tail_length: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProteinTargetError {
    #[error(
        "expected a residue, such as p.Val600, or its change, such as p.Val600Glu, V600E, p.Phe508del or p.Glu23fs"
    )]
    Syntax,
    #[error("X can mean a stop or any residue; write Ter or * for a stop, or only the residue, as in p.Val600")]
    AmbiguousResidue,
}

impl Operation {
    fn parse(text: &str, code_length: usize) -> Option<Self> {
        let parse_one =
            |code: &str| parse_residues(code, code.len().clamp(1, 3)).filter(|residues| residues.len() == 1);
        if let Some(inserted) = text.strip_prefix("ins") {
            return parse_residues(inserted, code_length).map(Self::Insertion);
        }
        // Earlier versions of the nomenclature repeat the residues of the range, as in `delPhe`.
        if let Some(suffix) = text.strip_prefix("del") {
            let inserted = suffix.split_once("ins").map_or("", |parts| parts.1);
            return parse_residues(inserted, code_length).map(Self::Replacement);
        }
        if let Some((code, _)) = text.split_once("fs") {
            return Some(Self::Frameshift(parse_one(code).map(|residues| residues[0])));
        }
        match text {
            "" => Some(Self::Any),
            "=" | "%3d" => Some(Self::Unchanged),
            _ if text.starts_with("dup") => Some(Self::Duplication),
            _ => parse_one(text.split_once("ext").map_or(text, |parts| parts.0)).map(Self::Replacement),
        }
    }
}

impl ProteinChange {
    /// Parses text that starts with `p.`. Returns `None` if it states nothing to compare, as `p.?` and `p.0` do.
    pub fn parse(text: &str) -> Option<Self> {
        Self::parse_any(text).filter(|change| change.operation != Operation::Any)
    }

    /// Parses a change to search for, or residues alone. `text` starts with `p.`.
    pub fn parse_target(text: &str) -> Result<Self, ProteinTargetError> {
        let change = Self::parse_any(text).filter(|change| !change.stated_residues.is_empty());
        let change = change.ok_or(ProteinTargetError::Syntax)?;
        let ends_with = |suffix: char| text.trim_end_matches([')', ']']).to_ascii_lowercase().ends_with(suffix);
        match &change.operation {
            Operation::Unspecified if change.get_range() != (0..1) || !ends_with('?') => {
                Err(ProteinTargetError::Syntax)
            }
            Operation::Replacement(inserted) if inserted[..] == [STOP] && ends_with('x') => {
                Err(ProteinTargetError::AmbiguousResidue)
            }
            Operation::Insertion(inserted) if inserted.is_empty() || change.get_range().len() != 2 => {
                Err(ProteinTargetError::Syntax)
            }
            _ => Ok(change),
        }
    }

    fn parse_any(text: &str) -> Option<Self> {
        let text = text.replace(['(', ')', '[', ']', ' '], "").to_ascii_lowercase();
        let change = text.strip_prefix("p.")?;
        if change == "=" {
            return Some(Self { stated_residues: Vec::new(), operation: Operation::Unchanged, tail_length: None });
        }
        let groups = CHANGE.captures(change)?;
        let mut stated_residues = Vec::new();
        for (code, number) in [1, 3].into_iter().filter_map(|index| groups.get(index).zip(groups.get(index + 1))) {
            let index = number.as_str().parse::<usize>().ok()? - 1;
            stated_residues.push((index, *parse_residues(code.as_str(), code.len())?.first()?));
        }
        let operation = Operation::parse(&groups[5], groups[1].len()).unwrap_or(Operation::Unspecified);
        let parse_tail = |keyword: &str| {
            groups[5].split_once(keyword)?.1.trim_start_matches(['t', 'e', 'r', '*', 'x']).parse::<usize>().ok()
        };
        // A frameshift counts its first changed residue, and an extension does not.
        let tail_length = parse_tail("fs").and_then(|number| number.checked_sub(1)).or_else(|| parse_tail("ext"));
        stated_residues.is_sorted().then_some(Self { stated_residues, operation, tail_length })
    }

    /// Returns whether `protein` has the stated residues.
    pub(crate) fn fits_protein(&self, protein: &[u8]) -> bool {
        // Every start codon is read as methionine.
        self.stated_residues.iter().all(|&(index, residue)| {
            protein.get(index).is_some_and(|&actual| can_be_equal(actual, residue) || (index, residue) == (0, b'M'))
        })
    }

    /// Returns whether each variant with this change is an indel, or each is a substitution. `None` if both can have it.
    pub(crate) fn changes_length(&self) -> Option<bool> {
        match &self.operation {
            Operation::Insertion(_) | Operation::Duplication | Operation::Frameshift(_) => Some(true),
            _ if self.stated_residues.iter().any(|&(_, residue)| residue == STOP) => None,
            Operation::Unchanged => Some(false),
            Operation::Replacement(inserted) if !inserted.contains(&STOP) => {
                Some(inserted.len() != self.get_range().len())
            }
            _ => None,
        }
    }

    /// Returns whether this is what the left-aligned `variant` does to `model`, whose contig is `sequence`.
    pub fn compare_variant(
        &self,
        model: &TranscriptModel,
        variant: &Variant,
        sequence: &dyn ContigSequence,
    ) -> Agreement {
        let Some(reference) = model.get_protein().filter(|protein| self.fits_protein(protein)) else {
            return Agreement::Contradicted;
        };
        let effects = model.list_protein_effects(variant, sequence);
        effects.iter().map(|effect| self.compare_effect(reference, effect)).max().unwrap_or(Agreement::Unknown)
    }

    pub(crate) fn get_range(&self) -> Range<usize> {
        let ends = self.stated_residues.first().zip(self.stated_residues.last());
        ends.map_or(0..0, |(first, last)| first.0..last.0 + 1)
    }

    fn compare_effect(&self, reference: &[u8], effect: &ProteinEffect) -> Agreement {
        let range = self.get_range();
        let (actual, codon_index, is_frameshift) = match effect {
            ProteinEffect::Coding { protein, codon_index, is_frameshift } => (protein, *codon_index, *is_frameshift),
            ProteinEffect::NonCoding if self.is_within_codon() => return Agreement::Contradicted,
            // Altered splicing can remove, insert and shift codons.
            ProteinEffect::NonCoding | ProteinEffect::Unknown => return Agreement::Unknown,
        };
        // Annotators name the codon of the variant, or of its anchor base, or the first residue that differs.
        let is_at_variant = || {
            let equal_count =
                reference[codon_index..].iter().zip(&actual[codon_index..]).take_while(|pair| pair.0 == pair.1);
            range.end >= codon_index && range.start <= codon_index + equal_count.count()
        };
        // A description of a lost stop codon states only the first new residue.
        let gives_actual = |range: Range<usize>, inserted: &[u8]| {
            let expected = replace_residues(reference, range, inserted);
            actual.starts_with(&expected) && (expected.len() == actual.len() || actual != reference)
        };
        let is_silent = || actual == reference && (range.is_empty() || range.contains(&codon_index) || is_frameshift);
        let is_confirmed = match &self.operation {
            Operation::Unchanged => is_silent(),
            Operation::Replacement(inserted) if reference[range.clone()] == inserted[..] => is_silent(),
            Operation::Replacement(inserted) => gives_actual(range.clone(), inserted),
            Operation::Insertion(inserted) => gives_actual(range.start + 1..range.start + 1, inserted),
            Operation::Duplication => gives_actual(range.end..range.end, &reference[range.clone()]),
            Operation::Frameshift(residue) => {
                is_frameshift
                    && is_at_variant()
                    && residue.is_none_or(|residue| actual.get(range.start) == Some(&residue))
            }
            Operation::Unspecified if is_at_variant() => return Agreement::Unknown,
            Operation::Unspecified | Operation::Any => false,
        };
        if is_confirmed { Agreement::Confirmed } else { Agreement::Contradicted }
    }

    /// Returns whether it is a missense or a silent change of one residue.
    fn is_within_codon(&self) -> bool {
        let keeps_length = match &self.operation {
            Operation::Replacement(inserted) => inserted.len() == 1 && inserted[0] != STOP,
            operation => *operation == Operation::Unchanged,
        };
        keeps_length && self.get_range().len() == 1
    }
}
