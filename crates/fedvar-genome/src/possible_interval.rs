//! Possible intervals: where a record shows that somebody may have a variant that has no row there.
//!
//! A block holds each as a *possible row*, whose ALT no variant can have.

use compact_str::{ToCompactString, format_compact};
use serde::{Deserialize, Serialize};

use crate::assembly::HumanAssembly;
use crate::contig::ContigKey;
use crate::interval::Interval;
use crate::pseudoautosomal::PseudoautosomalRegion;
use crate::variant::Variant;
use crate::variant_type::{TypeSet, VariantClass};

/// A possible interval is *long* if it reaches further from its record, or is on another contig.
pub const READ_MARGIN: u64 = 1000;
/// A symbolic allele without an end may reach this far, which exceeds the longest human gene.
pub const MAX_OPEN_LENGTH: u64 = 2_500_000;
/// Normalization upper-cases every symbolic ALT of a file.
pub const POSSIBLE_ROW_PREFIX: &str = "<possible:";

/// How the variant of a [`PossibleInterval`] relates to the interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Placement {
    /// The interval is its span.
    Span,
    /// It overlaps the interval, and has this length if that is known.
    Overlap(Option<u64>),
    /// It is the mate of the breakend at this position.
    Mate(u64),
    /// It deletes the base, unless a row has that deletion.
    DeletedBase,
    /// The interval encloses several possible intervals.
    Union,
    /// It starts in the interval and has this length, if it is written further left in its repeat.
    Start(u64),
    /// It ends in the interval and has this length, if it is written further right in its repeat.
    End(u64),
    /// It starts where the interval does, and states no end.
    OpenEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PossibleInterval {
    pub interval: Interval,
    /// The variant has one of them.
    pub types: TypeSet,
    pub placement: Placement,
}

impl PossibleInterval {
    pub fn new(interval: Interval, types: impl Into<TypeSet>, placement: Placement) -> Self {
        Self { interval, types: types.into(), placement }
    }

    pub fn is_structural(&self) -> bool {
        !self.types.overlaps(TypeSet::SMALL)
    }

    /// Returns the part, on X, of an interval on Y that is in `region`.
    pub fn move_to_x(self, region: PseudoautosomalRegion) -> Option<Self> {
        let is_cut_span = self.placement == Placement::Span && !region.on_y.contains(self.interval);
        let placement =
            if is_cut_span { Placement::Overlap(Some(self.interval.base_count() - 1)) } else { self.placement };
        Some(Self::new(region.move_to_x(self.interval)?, self.types, placement))
    }

    /// Returns what stands for it among the variants that a query leaves out.
    pub fn to_excluded_variant(self) -> Variant {
        PossibleKey { possible: self, is_passing: true, origin: None }.to_variant()
    }

    /// For a flank in a repeat, returns the position of the variant that it is beside.
    pub(crate) fn find_written_position(self) -> Option<u64> {
        match self.placement {
            Placement::Start(_) => Some(self.interval.end + 1),
            Placement::End(length) => Some(self.interval.start.saturating_sub(length + 1)),
            _ => None,
        }
    }

    /// Returns the symbolic allele that it stands for, if its length is known. Of several placements, it is the one whose
    /// position is nearest to the result of `choose_position`, which gets that length.
    pub(crate) fn to_symbolic_variant(self, choose_position: impl FnOnce(u64) -> u64) -> Option<Variant> {
        use VariantClass::*;
        let Interval { start, end } = self.interval;
        let (length, min_position, max_position) = match self.placement {
            Placement::Span => (end - start, start, start),
            Placement::Start(length) => (length, start, end),
            Placement::End(length) => (length, start.saturating_sub(length), end.saturating_sub(length)),
            _ => return None,
        };
        let position = choose_position(length).clamp(min_position, max_position);
        let names = [(SymbolicDeletion, "<DEL>"), (Duplication, "<DUP>"), (Inversion, "<INV>"), (CopyNumber, "<CNV>")];
        let name = names.iter().find(|&&(class, _)| self.types == class.into()).map_or("<CPX>", |&(_, name)| name);
        Some(Variant { position, reference: "N".into(), alternate: name.into(), end: position + length })
    }
}

/// A contig whose long intervals apply to the queries of some contig.
pub struct IntervalSource {
    pub contig: ContigKey,
    /// The part of Y that applies to X.
    region: Option<PseudoautosomalRegion>,
}

impl IntervalSource {
    pub fn list_sources(assembly_name: &str, contig: &ContigKey) -> Vec<Self> {
        let assembly = (contig.as_str() == "X").then(|| HumanAssembly::from_name(assembly_name)).flatten();
        let regions = assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions);
        let y_sources = regions.map(|region| Self { contig: ContigKey::new("Y"), region: Some(region) });
        std::iter::once(Self { contig: contig.clone(), region: None }).chain(y_sources).collect()
    }

    /// Returns the contigs whose queries can depend on the long intervals of `contigs`.
    pub fn list_queried_contigs<'a>(
        contigs: impl IntoIterator<Item = &'a ContigKey>,
    ) -> impl Iterator<Item = ContigKey> {
        contigs
            .into_iter()
            .flat_map(|key| [Some(key.clone()), (key.as_str() == "Y").then(|| ContigKey::new("X"))])
            .flatten()
    }

    /// `key` is as a record names it.
    pub fn has_contig(&self, key: &ContigKey) -> bool {
        *key == self.contig || key.resolve_plink_alias().as_ref() == Some(&self.contig)
    }

    /// Returns where the queried `interval` is on this contig.
    pub fn locate_interval(&self, interval: Interval) -> Option<Interval> {
        self.region.map_or(Some(interval), |region| region.move_to_y(interval))
    }

    /// Returns `possible`, which is on this contig, with the query's positions.
    pub fn move_interval(&self, possible: PossibleInterval) -> Option<PossibleInterval> {
        self.region.map_or(Some(possible), |region| possible.move_to_x(region))
    }
}

/// The key of a possible row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PossibleKey {
    pub possible: PossibleInterval,
    /// The record passes FILTER.
    pub is_passing: bool,
    /// For a long interval, its contig and the position of its record, where the row is. Other rows span their interval.
    pub origin: Option<(ContigKey, u64)>,
}

impl PossibleKey {
    pub fn get_row_span(&self) -> Interval {
        self.origin.as_ref().map_or(self.possible.interval, |&(_, position)| Interval::new(position, position))
    }

    pub fn to_variant(&self) -> Variant {
        let PossibleInterval { interval, types, placement } = self.possible;
        let (code, value) = match placement {
            Placement::Span => ('s', None),
            Placement::Overlap(length) => ('o', length),
            Placement::Mate(position) => ('m', Some(position)),
            Placement::DeletedBase => ('d', None),
            Placement::Start(length) => ('l', Some(length)),
            Placement::End(length) => ('r', Some(length)),
            Placement::OpenEnd => ('e', None),
            Placement::Union => unreachable!("only a link encloses several intervals"),
        };
        let locus =
            self.origin.as_ref().map(|(contig, _)| format_compact!(":{}:{}:{contig}", interval.start, interval.end));
        let (span, locus) = (self.get_row_span(), locus.unwrap_or_default());
        let (passing, types) = (u8::from(self.is_passing), types.to_bits());
        let value = value.map(|value| value.to_compact_string()).unwrap_or_default();
        let alternate = format_compact!("{POSSIBLE_ROW_PREFIX}{passing}:{types}:{code}{value}{locus}>");
        Variant { position: span.start, reference: "N".into(), alternate, end: span.end }
    }

    /// Reverses [`Self::to_variant`]. Returns `None` for any other ALT.
    pub fn parse(span: Interval, alternate: &str) -> Option<Self> {
        let mut fields = alternate.strip_prefix(POSSIBLE_ROW_PREFIX)?.strip_suffix('>')?.splitn(6, ':');
        let (is_passing, types) = (fields.next()? == "1", TypeSet::from_bits(fields.next()?.parse().ok()?));
        let placement = match fields.next()?.split_at_checked(1)? {
            ("s", _) => Placement::Span,
            ("o", length) => Placement::Overlap(length.parse().ok()),
            ("m", position) => Placement::Mate(position.parse().ok()?),
            ("d", _) => Placement::DeletedBase,
            ("l", length) => Placement::Start(length.parse().ok()?),
            ("r", length) => Placement::End(length.parse().ok()?),
            ("e", _) => Placement::OpenEnd,
            _ => return None,
        };
        let (interval, origin) = match fields.next() {
            None => (span, None),
            Some(start) => {
                let interval = Interval::new(start.parse().ok()?, fields.next()?.parse().ok()?);
                (interval, Some((ContigKey::new(fields.next()?), span.start)))
            }
        };
        let possible = PossibleInterval { interval, types, placement };
        (interval.start <= interval.end).then_some(Self { possible, is_passing, origin })
    }
}
