//! A variant on a transcript's strand, with all its equivalent placements.

use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::strand::complement_base;
use fedvar_genome::variant::Variant;
use smallvec::SmallVec;

/// Bases in a transcript's direction: by their positions, which are negated on the reverse strand. An empty span is the
/// gap before its start.
pub(crate) type Span = Range<i64>;
pub(crate) type Bases = SmallVec<[u8; 16]>;

/// `positions` are genomic.
pub(crate) fn orient_positions(positions: Range<u64>, is_reverse: bool) -> Span {
    let (start, end) = (positions.start as i64, positions.end as i64);
    if is_reverse { 1 - end..1 - start } else { start..end }
}

/// Returns the genomic positions of `span`, without those before the contig.
pub(crate) fn convert_to_interval(span: Span, is_reverse: bool) -> Option<Interval> {
    let (start, end) = if is_reverse { (1 - span.end, -span.start) } else { (span.start, span.end - 1) };
    (start.max(1) <= end).then(|| Interval::new(start.max(1) as u64, end as u64))
}

/// Returns whether `span` has a base of `site`, or is a gap between two of them.
pub(crate) fn touches_site(span: &Span, site: Span) -> bool {
    !site.is_empty() && site.start < span.end && span.start < site.end
}

/// A variant with a sequence, without the bases that its alleles share.
#[derive(Clone, Debug)]
pub(crate) struct Edit {
    /// Of the placement that is furthest 5'.
    span: Span,
    pub deleted: Bases,
    pub inserted: Bases,
    /// How far an insertion or a deletion can move 3'.
    pub max_shift: usize,
}

impl Edit {
    /// `variant` is left-aligned on `sequence`.
    pub fn new(variant: &Variant, is_reverse: bool, sequence: &dyn ContigSequence) -> Self {
        let (mut deleted, mut inserted) = (variant.reference.as_bytes(), variant.alternate.as_bytes());
        let mut start = variant.position;
        while !deleted.is_empty() && deleted.first() == inserted.first() {
            (deleted, inserted, start) = (&deleted[1..], &inserted[1..], start + 1);
        }
        // At a contig's first base, the anchor follows.
        while !deleted.is_empty() && deleted.last() == inserted.last() {
            (deleted, inserted) = (&deleted[..deleted.len() - 1], &inserted[..inserted.len() - 1]);
        }
        let end = start + deleted.len() as u64;
        let unit = match (deleted, inserted) {
            ([], unit) | (unit, []) => unit,
            _ => &[],
        };
        let is_repeated = |&(&base, position): &(&u8, u64)| base != b'N' && sequence.get_base(position) == Some(base);
        let max_shift = unit.iter().cycle().zip(end..).take_while(is_repeated).count();
        let shift = if is_reverse { max_shift } else { 0 };
        let orient_bases = |bases: &[u8]| {
            let mut bases = rotate_bases(bases, shift);
            if is_reverse {
                bases.reverse();
                bases.iter_mut().for_each(|base| *base = complement_base(*base));
            }
            bases
        };
        Self {
            span: orient_positions(start + shift as u64..end + shift as u64, is_reverse),
            deleted: orient_bases(deleted),
            inserted: orient_bases(inserted),
            max_shift,
        }
    }

    pub fn get_span(&self, shift: usize) -> Span {
        self.span.start + shift as i64..self.span.end + shift as i64
    }

    /// Returns whether it replaces several bases by as many.
    pub fn is_mnv(&self) -> bool {
        self.deleted.len() > 1 && self.deleted.len() == self.inserted.len()
    }

    /// Yields each base that a substitution changes.
    pub fn list_changed_bases(&self) -> impl Iterator<Item = Span> {
        let pairs = self.deleted.iter().zip(&self.inserted).zip(self.span.clone());
        pairs.filter(|((old, new), _)| old != new).map(|(_, coordinate)| coordinate..coordinate + 1)
    }

    pub fn get_inserted(&self, shift: usize) -> Bases {
        rotate_bases(&self.inserted, shift)
    }
}

fn rotate_bases(bases: &[u8], shift: usize) -> Bases {
    let mut bases = Bases::from_slice(bases);
    if shift > 0 && bases.len() > 1 {
        let rotation = shift % bases.len();
        bases.rotate_left(rotation);
    }
    bases
}
