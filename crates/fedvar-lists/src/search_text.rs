//! Decides whether the text of a search box is sent as one target, or is parsed as a list.

use itertools::Itertools;

use crate::notation::{Notation, NotationKind};
use crate::pattern::declare_patterns;
use crate::row::clean_cell;
use crate::statements::ASSEMBLY_CELL;

/// With more words than this after the first, apart from numbers, a text is no target.
const MAX_LATER_WORD_COUNT: usize = 3;

declare_patterns! {
    /// The words without a digit that a target can have.
    TARGET_WORD = "^(?:[acgtn]+|(?:chr)?(?:[xy]|xy|mt?)|chr|chromosome|build|to|bp|k|[km]bp?|del|dup|ins|inv|delins|fs|p\
        |het|hom|hemi|[a-z]+zygous|mosaic)$";
    DATE = "^(?:[0-9]{4}[-./][0-9]{1,2}[-./][0-9]{1,2}|[0-9]{1,2}[-./][0-9]{1,2}[-./](?:[0-9]{2}){1,2})$";
    /// HGVS, or a protein change without its prefix.
    CHANGE = "^[(]?[cnpr][.]|^{protein_edit}$";
    /// A gene is in upper case, or has a digit.
    NAME_BEFORE_TRANSCRIPT = "^[^0-9 ]*(?-i:[a-z])[^0-9 ]* ";
    REGION_CELLS = "^[^ ]+ [0-9,]+ [0-9,]+$";
    DIGIT_GROUP = ",[0-9]{3}";
}

/// Returns whether `text` has several cells, or a word such as a name or a date that can be no part of one target.
pub fn is_table_row(text: &str) -> bool {
    let cell = clean_cell(text);
    let cell = cell.strip_suffix([',', ';']).unwrap_or(&cell);
    if let Some(notation) = Notation::parse_variant(cell) {
        return notation.kind == NotationKind::TranscriptChange && NAME_BEFORE_TRANSCRIPT.is_match(&notation.text);
    }
    if REGION_CELLS.is_match(cell) {
        return false;
    }
    let words = cell.split(' ').collect_vec();
    let is_text = |word: &&&str| !word.starts_with(|character: char| character.is_ascii_digit() || character == '-');
    let has_delimiter = text.trim().contains('\t') || DIGIT_GROUP.remove_matches(cell).contains([',', ';', '|']);
    if has_delimiter || words[1..].iter().filter(is_text).count() > MAX_LATER_WORD_COUNT {
        return true;
    }
    let has_coordinates =
        |word| Notation::parse_variant(word).is_some_and(|notation| notation.kind >= NotationKind::Genomic);
    words.len() > 1 && (0..words.len()).any(|index| is_other_word(&words, index) || has_coordinates(words[index]))
}

fn is_other_word(words: &[&str], index: usize) -> bool {
    let word = words[index].trim_start_matches(['(', '"', '\'']).trim_end_matches([')', '"', '\'', ',', '.', ':', ';']);
    let next_word = words.get(index + 1).copied().unwrap_or_default();
    let is_gene = CHANGE.is_match(next_word) || words.len() == 2 && ASSEMBLY_CELL.is_match(next_word);
    let has_only_letters = word.starts_with(char::is_alphabetic)
        && word.chars().all(|character| character.is_alphabetic() || matches!(character, '\'' | '-'));
    has_only_letters && !TARGET_WORD.is_match(word) && !is_gene || DATE.is_match(word)
}
