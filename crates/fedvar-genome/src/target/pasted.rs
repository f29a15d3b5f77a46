//! Targets as they are copied from reports, papers and spreadsheets.

use super::TargetError;
use crate::assembly_names::{find_conflict, parse_assembly_name};

/// A target without typographic characters and without the name of its assembly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastedTarget {
    pub text: String,
    pub stated_assembly: Option<&'static str>,
    /// The assembly is stated only as `hg19`, whose chrM is not the revised Cambridge sequence.
    pub is_hg19: bool,
}

impl PastedTarget {
    /// Accepts an assembly in parentheses, as in `Chr17(GRCh38):g.5del`, or as the first or the last word.
    pub fn new(input: &str) -> Self {
        let mut text: String = input.chars().filter_map(replace_typographic_character).collect();
        let statement = find_assembly_statement(&text);
        let mut is_hg19 = false;
        if let Some((range, _)) = &statement {
            let word = text[range.clone()].trim_matches(|character: char| !character.is_ascii_alphanumeric());
            is_hg19 = word.eq_ignore_ascii_case("hg19");
            text.replace_range(range.clone(), "");
        }
        let text = text.trim().trim_matches('"').to_owned();
        Self { text, stated_assembly: statement.map(|(_, name)| name), is_hg19 }
    }

    /// Returns the text, unless it states another assembly than `assembly_id`.
    pub fn into_text_for(self, assembly_id: &str) -> Result<String, TargetError> {
        match self.stated_assembly.and_then(|stated| find_conflict(stated, assembly_id)) {
            Some(conflict) => Err(conflict.into()),
            None => Ok(self.text),
        }
    }
}

fn replace_typographic_character(character: char) -> Option<char> {
    match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{2192}' | '\u{ff1e}' => Some('>'),
        '\u{ff1a}' => Some(':'),
        '\u{201c}' | '\u{201d}' => Some('"'),
        '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}' => None,
        _ => Some(character),
    }
}

/// Returns the bytes of `text` that name an assembly, with their delimiters, and that assembly.
fn find_assembly_statement(text: &str) -> Option<(std::ops::Range<usize>, &'static str)> {
    let is_delimiter = |character: char| character == ':' || character.is_whitespace();
    let enclose = |start: usize| Some(start..start + text[start..].find(')')? + 1);
    let candidates = [
        text.find('(').and_then(enclose),
        text.rfind('(').and_then(enclose),
        text.split_inclusive(is_delimiter).next().map(|word| 0..word.len()),
        text.trim_end().rfind(char::is_whitespace).map(|start| start..text.len()),
    ];
    candidates.into_iter().flatten().filter(|range| range.len() < text.len()).find_map(|range| {
        let word = text[range.clone()].trim_matches(|character| is_delimiter(character) || "()".contains(character));
        // Reports give two names of one assembly, as in `GRCh37/hg19`.
        let (first, second) = word.split_once('/').unwrap_or((word, word));
        let name = parse_assembly_name(first.trim())?;
        (parse_assembly_name(second.trim()) == Some(name)).then_some((range, name))
    })
}
