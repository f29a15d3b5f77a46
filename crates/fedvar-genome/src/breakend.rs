//! The ALT of a breakend (VCF 4.5, section 5.4).

use crate::contig::ContigKey;
use crate::interval::{Interval, MAX_POSITION};
use crate::variant_type::VariantClass;

/// The parts of an ALT such as `GAT[chr2:300[` or `.G`.
#[derive(Clone, Copy, Debug)]
pub struct Breakend<'a> {
    /// The anchor base and any inserted bases.
    bases: &'a str,
    /// The bases precede the delimiter, so the anchor is the first of them. Otherwise it is the last.
    starts_with_bases: bool,
    /// `[`, `]`, or `.` for a single breakend.
    delimiter: char,
    /// The spelling of the mate's contig, and its position.
    pub mate: Option<(&'a str, u64)>,
}

impl<'a> Breakend<'a> {
    pub fn parse(alternate: &'a str) -> Option<Self> {
        let delimiter = ['[', ']', '.'].into_iter().find(|&delimiter| alternate.contains(delimiter))?;
        let (prefix, mut suffix) = alternate.split_once(delimiter)?;
        let mut mate = None;
        if delimiter != '.' {
            let (mate_text, bases) = suffix.rsplit_once(delimiter)?;
            let (contig, position) = mate_text.rsplit_once(':')?;
            mate = Some((contig, position.parse().ok().filter(|&position| position <= MAX_POSITION)?));
            suffix = bases;
        }
        let starts_with_bases = suffix.is_empty();
        let bases = if starts_with_bases { prefix } else { suffix };
        let is_valid = prefix.is_empty() != suffix.is_empty() && bases.is_ascii();
        is_valid.then_some(Self { bases, starts_with_bases, delimiter, mate })
    }

    /// Returns the class and the span of the simple event that has this junction, if the mate is on `contig` too.
    pub fn infer_event(&self, contig: &ContigKey, position: u64) -> Option<(VariantClass, Interval)> {
        let (mate_name, mate_position) = self.mate?;
        let mate_contig = ContigKey::new(mate_name);
        let class = match (self.starts_with_bases, self.delimiter) {
            (true, ']') | (false, '[') => VariantClass::Inversion,
            _ if self.starts_with_bases == (mate_position > position) => VariantClass::SymbolicDeletion,
            _ => VariantClass::Duplication,
        };
        (mate_contig == *contig || mate_contig.resolve_plink_alias().as_ref() == Some(contig))
            .then(|| (class, Interval::new(position.min(mate_position), position.max(mate_position))))
    }

    /// Returns the anchor base and the inserted bases.
    fn split_bases(&self) -> (&'a str, &'a str) {
        if self.starts_with_bases {
            return self.bases.split_at(1);
        }
        let (inserted_bases, anchor) = self.bases.split_at(self.bases.len() - 1);
        (anchor, inserted_bases)
    }

    /// Returns whether two breakends at one position differ only by an `N` anchor or an alias of the mate's contig.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let ((anchor, inserted_bases), (other_anchor, other_inserted_bases)) =
            (self.split_bases(), other.split_bases());
        let resolve_mate = |(contig, position)| {
            let key = ContigKey::new(contig);
            (key.resolve_plink_alias().unwrap_or(key), position)
        };
        (self.delimiter, self.starts_with_bases, inserted_bases)
            == (other.delimiter, other.starts_with_bases, other_inserted_bases)
            && is_same_anchor(anchor, other_anchor)
            && self.mate.map(resolve_mate) == other.mate.map(resolve_mate)
    }
}

/// Many callers of structural variants write `N` for the anchor base.
pub(crate) fn is_same_anchor(left: &str, right: &str) -> bool {
    left == right || left == "N" || right == "N"
}
