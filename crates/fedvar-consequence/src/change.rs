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
    let position = format!("({NAMES}|[a-z*]) *([1-9][0-9]{{0,7}})");
    let pattern = format!(r"(?i-u)^p\.[ (\[]*(?:=|{position}(?: *_ *{position})?( *[a-z*=?%][[:ascii:]]*?|))[ )\]]*$");
    Regex::new(&pattern).expect("the pattern is valid")
});

/// An operation, and after it the keyword and the distance of a new stop, as in `ArgfsTer11` and `Glnext*?`.
static NEW_TAIL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i-u)^([a-z*]*)(fs|ext)(?:ter|[*x])?(?:([1-9][0-9]{0,7})|\?)?$").expect("the pattern is valid")
});

/// The keyword, the repeated residues or length of the range, and the inserted residues, as in `delPheinsLeu`.
static RANGE_OPERATION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i-u)^(del|dup)([0-9]+|[a-z*]*?)(?:ins([a-z*]*))?$").expect("the pattern is valid"));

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
    #[error("the residues or the length after del or dup are not those of the range; write it as in p.Ile59_Phe60del")]
    RangeMismatch,
}

/// A space between two digits stays, so that two numbers do not become one.
fn remove_spaces(text: &str) -> String {
    let words = text.split(' ').filter(|word| !word.is_empty());
    words.fold(String::new(), |joined, word| {
        let is_digit = |character: char| character.is_ascii_digit();
        let separator = if joined.ends_with(is_digit) && word.starts_with(is_digit) { " " } else { "" };
        joined + separator + word
    })
}

/// `code_length` is that of the change's positions. Codes in both letter cases have three letters, as in `V600delinsGlu`.
fn parse_sequence(codes: &str, code_length: usize) -> Option<Vec<u8>> {
    let has_both_cases = codes.contains(|letter: char| letter.is_ascii_uppercase())
        && codes.contains(|letter: char| letter.is_ascii_lowercase());
    parse_residues(codes, if has_both_cases { 3 } else { code_length })
}

impl ProteinChange {
    /// Parses text that starts with `p.`. Returns `None` if it states nothing to compare, as `p.?` and `p.0` do.
    pub fn parse(text: &str) -> Option<Self> {
        let (change, _) = Self::parse_any(text)?;
        (change.operation != Operation::Any).then_some(change)
    }

    /// Parses a change to search for, or residues alone. `text` starts with `p.`.
    pub fn parse_target(text: &str) -> Result<Self, ProteinTargetError> {
        let parsed = Self::parse_any(text).filter(|(change, _)| !change.stated_residues.is_empty());
        let (change, result) = parsed.ok_or(ProteinTargetError::Syntax)?;
        result?;
        match &change.operation {
            Operation::Unspecified if change.get_range() != (0..1) => Err(ProteinTargetError::Syntax),
            Operation::Replacement(inserted)
                if inserted[..] == [STOP] && text.trim_end_matches([')', ']', ' ']).ends_with(['x', 'X']) =>
            {
                Err(ProteinTargetError::AmbiguousResidue)
            }
            Operation::Insertion(_) if change.get_range().len() != 2 => Err(ProteinTargetError::Syntax),
            _ => Ok(change),
        }
    }

    /// With an error, the change has only its residues, and [`Operation::Unspecified`].
    fn parse_any(text: &str) -> Option<(Self, Result<(), ProteinTargetError>)> {
        let groups = CHANGE.captures(text.trim_start())?;
        let mut change = Self { stated_residues: Vec::new(), operation: Operation::Unchanged, tail_length: None };
        let Some(operation) = groups.get(5) else { return Some((change, Ok(()))) };
        for (code, number) in [1, 3].into_iter().filter_map(|index| groups.get(index).zip(groups.get(index + 1))) {
            let index = number.as_str().parse::<usize>().ok()? - 1;
            change.stated_residues.push((index, *parse_residues(code.as_str(), code.len())?.first()?));
        }
        if !change.stated_residues.is_sorted() {
            return None;
        }
        let result = change.parse_operation(&remove_spaces(operation.as_str()), groups[1].len());
        change.operation = result.clone().unwrap_or(Operation::Unspecified);
        Some((change, result.map(drop)))
    }

    /// Consumes all of `text`, and stores the tail's length and the residues that it states.
    fn parse_operation(&mut self, text: &str, code_length: usize) -> Result<Operation, ProteinTargetError> {
        use ProteinTargetError::Syntax;
        let parse_one = |code: &str| {
            let residues = parse_residues(code, code.len().clamp(1, 3));
            residues.filter(|residues| residues.len() == 1).map(|residues| residues[0]).ok_or(Syntax)
        };
        let parse_inserted = |codes: &str| parse_sequence(codes, code_length).filter(|residues| !residues.is_empty());
        if text.get(..3).is_some_and(|keyword| keyword.eq_ignore_ascii_case("ins")) {
            return parse_inserted(&text[3..]).map(Operation::Insertion).ok_or(Syntax);
        }
        let tail = NEW_TAIL.captures(text);
        let distance = tail.as_ref().and_then(|groups| groups.get(3)?.as_str().parse::<usize>().ok());
        if let Some(groups) = tail.as_ref().filter(|groups| groups[2].eq_ignore_ascii_case("ext")) {
            let is_at_stop = self.stated_residues.last().is_some_and(|&(_, residue)| residue == STOP);
            let operation = self.parse_operation(&groups[1], code_length)?;
            self.tail_length = distance;
            let is_extension = matches!(&operation, Operation::Replacement(inserted) if !inserted.contains(&STOP));
            return if is_at_stop && is_extension { Ok(operation) } else { Err(Syntax) };
        }
        if let Some(groups) = RANGE_OPERATION.captures(text) {
            let operation = match (groups[1].eq_ignore_ascii_case("dup"), groups.get(3)) {
                (true, None) => Operation::Duplication,
                (true, Some(_)) => return Err(Syntax),
                (false, None) => Operation::Replacement(Vec::new()),
                (false, Some(codes)) => Operation::Replacement(parse_inserted(codes.as_str()).ok_or(Syntax)?),
            };
            return self.add_repeated_range(&groups[2], code_length).map(|()| operation);
        }
        if let Some(groups) = tail {
            // A frameshift counts its first changed residue, and an extension does not.
            self.tail_length = distance.map(|distance| distance - 1);
            return Some(&groups[1])
                .filter(|code| !code.is_empty())
                .map(parse_one)
                .transpose()
                .map(Operation::Frameshift);
        }
        match text {
            "" => Ok(Operation::Any),
            "=" | "%3d" | "%3D" => Ok(Operation::Unchanged),
            "?" => Ok(Operation::Unspecified),
            _ => parse_one(text).map(|residue| Operation::Replacement(vec![residue])),
        }
    }

    /// Earlier versions of the nomenclature repeat the residues or the length of the range, as in `delPhe` and `del2`.
    fn add_repeated_range(&mut self, text: &str, code_length: usize) -> Result<(), ProteinTargetError> {
        let range = self.get_range();
        if text.is_empty() || text.parse() == Ok(range.len()) {
            return Ok(());
        }
        let residues = parse_sequence(text, code_length).filter(|residues| residues.len() == range.len());
        let stated_residues = Vec::from_iter(range.zip(residues.unwrap_or_default()));
        if !self.stated_residues.iter().all(|stated| stated_residues.contains(stated)) {
            return Err(ProteinTargetError::RangeMismatch);
        }
        self.stated_residues = stated_residues;
        Ok(())
    }

    /// Returns whether `protein` has the stated residues.
    pub(crate) fn fits_protein(&self, protein: &[u8]) -> bool {
        // Every start codon is read as methionine.
        self.stated_residues.iter().all(|&(index, residue)| {
            protein.get(index).is_some_and(|&actual| can_be_equal(actual, residue) || (index, residue) == (0, b'M'))
        })
    }

    /// Returns the residues that the change inserts, less those that it deletes. `None` if variants of several lengths
    /// can have it, as for each change with a stop.
    pub(crate) fn count_added_residues(&self) -> Option<isize> {
        let range_length = self.get_range().len() as isize;
        match &self.operation {
            Operation::Insertion(inserted) | Operation::Replacement(inserted) if inserted.contains(&STOP) => None,
            Operation::Insertion(inserted) => Some(inserted.len() as isize),
            _ if self.stated_residues.iter().any(|&(_, residue)| residue == STOP) => None,
            Operation::Duplication => Some(range_length),
            Operation::Unchanged => Some(0),
            Operation::Replacement(inserted) => Some(inserted.len() as isize - range_length),
            Operation::Any | Operation::Frameshift(_) | Operation::Unspecified => None,
        }
    }

    /// Returns whether only a change of length can have it, also if [`Self::count_added_residues`] is `None`.
    pub(crate) fn requires_indel(&self) -> bool {
        matches!(self.operation, Operation::Insertion(_) | Operation::Duplication | Operation::Frameshift(_))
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
