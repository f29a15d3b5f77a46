//! The spellings of one structural ALT. Rows merge under one, and answers follow the names of their contigs.

use compact_str::{CompactString, format_compact};

use crate::breakend::Breakend;
use crate::contig::ContigKey;
use crate::normalize::get_symbolic_id;

/// Returns the canonical spelling of `alternate` if it differs: `<DUP>` for `G<DUP>`, and `chr8` for a mate on `8`.
#[inline]
pub fn canonicalize_alternate(alternate: &str) -> Option<CompactString> {
    match get_symbolic_id(alternate) {
        Some(id) => (!alternate.starts_with('<')).then(|| format_compact!("<{id}>")),
        None => respell_mate(alternate, "chr"),
    }
}

/// Returns `alternate` with its mate's contig in the style of `contig_name`: with or without the prefix `chr`.
pub fn format_alternate(contig_name: &str, alternate: &str) -> CompactString {
    respell_mate(alternate, contig_name).unwrap_or_else(|| alternate.into())
}

/// Returns `None` unless `alternate` is a breakend whose mate is on a chromosome and has another style than `contig_name`.
#[inline]
fn respell_mate(alternate: &str, contig_name: &str) -> Option<CompactString> {
    let start = alternate.bytes().position(|byte| matches!(byte, b'[' | b']'))? + 1;
    let (name, _) = Breakend::parse(alternate)?.mate.filter(|(name, _)| alternate[start..].starts_with(name))?;
    let key = Some(ContigKey::new(name)).filter(|key| !key.is_autosome() || key.as_str().parse::<u8>().is_ok())?;
    let has_prefix = contig_name.get(..3).is_some_and(|prefix| prefix.eq_ignore_ascii_case("chr"));
    let new_name = match has_prefix {
        true if key.is_mitochondrial() => "chrM".into(),
        true => format_compact!("chr{key}"),
        false => key.as_str().into(),
    };
    (new_name != name).then(|| format_compact!("{}{new_name}{}", &alternate[..start], &alternate[start + name.len()..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aliases_have_one_spelling() {
        for (alternate, expected, expected_without_prefix) in [
            ("G<DUP>", "<DUP>", "<DUP>"),
            ("G]8:42]", "G]chr8:42]", "G]8:42]"),
            ("[NC_000023.11:42[G", "[chrX:42[G", "[X:42[G"),
            ("G[MT:42[", "G[chrM:42[", "G[MT:42["),
            ("G[chrUn_1:42[", "G[chrUn_1:42[", "G[chrUn_1:42["),
            ("G<contig1>", "G<contig1>", "G<contig1>"),
            ("G]8[", "G]8[", "G]8["),
        ] {
            assert_eq!(canonicalize_alternate(alternate).as_deref(), (expected != alternate).then_some(expected));
            assert_eq!(format_alternate("chr1", expected), expected);
            assert_eq!(format_alternate("1", expected), expected_without_prefix);
        }
    }
}
