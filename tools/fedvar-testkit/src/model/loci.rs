//! The variant loci of the population. Each contig is divided into slots with one locus each.
//!
//! Alleles are trimmed and left-aligned by construction, so that expected answers do not depend on
//! the service's normalization.

use compact_str::CompactString;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use smallvec::{SmallVec, smallvec};

use super::genome::{BASES, Contig, REPEAT_BLOCK_LENGTH, Repeat};
use super::random::{Random, Stream};

pub const SYMBOLIC_DELETION: &str = "<DEL>";
pub const MAX_ALTERNATE_COUNT: usize = 2;

const MAX_SEQUENCE_DELETION_LENGTH: u64 = 1000;
pub const MAX_SYMBOLIC_DELETION_LENGTH: u64 = 100_000;
const BASES_PER_SYMBOLIC_DELETION: f64 = 100_000.0;
const REPEAT_LOCUS_FRACTION: f64 = 0.06;
/// No locus is this close to the end of a contig, so that every sequence deletion fits.
pub const END_MARGIN: u64 = MAX_SEQUENCE_DELETION_LENGTH + 100;

#[derive(Clone, Copy, Debug)]
enum LocusKind {
    Point,
    Repeat(Repeat),
    SymbolicDeletion,
}

#[derive(Clone, Copy, Debug)]
pub struct Locus<'a> {
    pub contig: &'a Contig,
    /// The position of all its variants. No two loci share it.
    pub position: u64,
    pub alternate_count: usize,
    pub seed: u64,
    kind: LocusKind,
}

/// The loci of one contig.
#[derive(Clone, Copy)]
pub struct ContigLoci<'a> {
    contig: &'a Contig,
    slot_length: u64,
}

impl<'a> ContigLoci<'a> {
    pub fn new(contig: &'a Contig, slot_length: u64) -> Self {
        Self { contig, slot_length }
    }

    /// `slot_length` divides the period of a periodic contig, and is therefore a power of two.
    fn get_slot_random(self, slot_index: u64) -> Random {
        self.contig.locus_random.derive(slot_index & ((self.contig.period - 1) >> self.slot_length.ilog2()))
    }

    fn is_symbolic_slot(self, slot_index: u64) -> bool {
        self.get_slot_random(slot_index).draw_bool(self.slot_length as f64 / BASES_PER_SYMBOLIC_DELETION)
    }

    fn get_locus(self, slot_index: u64) -> Locus<'a> {
        let mut random = self.get_slot_random(slot_index).derive(1);
        let mut position = slot_index * self.slot_length + 1 + random.draw_below(self.slot_length);
        let repeat = self.contig.get_repeat(position);
        let repeat_probability = REPEAT_LOCUS_FRACTION * REPEAT_BLOCK_LENGTH as f64 / self.slot_length as f64;
        let (kind, multiallelic_probability) = if self.is_symbolic_slot(slot_index) {
            (LocusKind::SymbolicDeletion, 0.0)
        } else if (repeat.anchor - 1) / self.slot_length == slot_index && random.draw_bool(repeat_probability) {
            position = repeat.anchor;
            (LocusKind::Repeat(repeat), 0.3)
        } else {
            (LocusKind::Point, 0.05)
        };
        let alternate_count = 1 + usize::from(random.draw_bool(multiallelic_probability));
        Locus { contig: self.contig, position, alternate_count, seed: random.draw_bits(), kind }
    }

    fn iter_slots(self, interval: Interval) -> impl Iterator<Item = u64> {
        (interval.start.max(1) - 1) / self.slot_length..interval.end.min(self.contig.length).div_ceil(self.slot_length)
    }

    fn is_located_in(self, locus: &Locus, interval: Interval) -> bool {
        (interval.start..=interval.end.min(self.contig.last_locus_position)).contains(&locus.position)
    }

    /// Returns the loci whose position is in `interval`, in ascending order.
    pub fn iter_within(self, interval: Interval) -> impl Iterator<Item = Locus<'a>> {
        let loci = self.iter_slots(interval).map(move |slot_index| self.get_locus(slot_index));
        loci.filter(move |locus| self.is_located_in(locus, interval))
    }

    pub fn find_locus(self, position: u64) -> Option<Locus<'a>> {
        self.iter_within(Interval::new(position, position)).next()
    }

    /// Returns the loci before `position` that have a variant whose certain interval includes it, in ascending order.
    pub fn iter_spanning(self, position: u64) -> impl Iterator<Item = Locus<'a>> {
        let interval = Interval::new(position.saturating_sub(MAX_SYMBOLIC_DELETION_LENGTH), position.max(1) - 1);
        let first_near_slot = position.saturating_sub(END_MARGIN) / self.slot_length;
        self.iter_slots(interval)
            .filter(move |&slot_index| slot_index >= first_near_slot || self.is_symbolic_slot(slot_index))
            .map(move |slot_index| self.get_locus(slot_index))
            .filter(move |locus| self.is_located_in(locus, interval))
            .filter(move |locus| {
                locus.build_variants().iter().any(|variant| locus.find_certain_end(variant) >= position)
            })
    }
}

/// Returns whether a file that lists `variant` covers structural variants.
pub fn shows_structural_caller(variant: &Variant) -> bool {
    variant.alternate == SYMBOLIC_DELETION || variant.reference.len() > 1000
}

/// Returns the last end among the representations of `variant` on `contig`.
pub fn find_certain_end(contig: &Contig, variant: &Variant) -> u64 {
    let Variant { reference, alternate, end, .. } = variant;
    if *alternate == SYMBOLIC_DELETION || reference.len() == alternate.len() {
        return *end;
    }
    let unit = reference.bytes().skip(1).chain(alternate.bytes().skip(1));
    let repeated_bases = unit.cycle().zip(end + 1..).take_while(|&(base, position)| contig.get_base(position) == base);
    // An insertion can also have its anchor after it.
    end + repeated_bases.count() as u64 + u64::from(alternate.len() > 1)
}

impl Locus<'_> {
    /// Returns the normalized variant of each ALT.
    pub fn build_variants(&self) -> SmallVec<[Variant; MAX_ALTERNATE_COUNT]> {
        let mut random = Random::new(self.seed, Stream::Alleles);
        let mut variants: SmallVec<_> = match self.kind {
            LocusKind::SymbolicDeletion => {
                let length = random.draw_log_uniform(1000.0, MAX_SYMBOLIC_DELETION_LENGTH as f64) as u64;
                let end = (self.position + length).min(self.contig.length);
                smallvec![Variant { alternate: SYMBOLIC_DELETION.into(), end, ..self.build_deletion(0) }]
            }
            LocusKind::Repeat(repeat) => {
                let length = repeat.motif_length * random.draw_between(1, 3);
                let insertion = self.build_insertion(self.contig.iter_bases(self.position + 1, length));
                let deletion = self.build_deletion(length);
                if random.draw_bool(0.5) { smallvec![insertion, deletion] } else { smallvec![deletion, insertion] }
            }
            LocusKind::Point => {
                let base_offset = random.draw_below(3);
                let first_variant = match random.draw_below(1000) {
                    0..2 => self.draw_deletion(&mut random, 50.0, MAX_SEQUENCE_DELETION_LENGTH as f64),
                    2..30 => self.draw_deletion(&mut random, 1.0, 20.0),
                    30..50 => self.draw_insertion(&mut random),
                    _ => self.build_substitution(base_offset),
                };
                smallvec![first_variant, self.build_substitution(base_offset + 1)]
            }
        };
        variants.truncate(self.alternate_count);
        variants
    }

    /// Returns the last end among the representations of `variant`, one of this locus.
    pub fn find_certain_end(&self, variant: &Variant) -> u64 {
        find_certain_end(self.contig, variant)
    }

    /// Returns an equivalent spelling of `variant`, one of this locus, at the right end of its repeat.
    pub fn shift_right(&self, variant: &Variant) -> Option<Variant> {
        let LocusKind::Repeat(repeat) = self.kind else { return None };
        let deleted_length = variant.reference.len() as u64 - 1;
        let position = self.position + repeat.motif_length * repeat.unit_count - deleted_length;
        let shifted_locus = Self { position, ..*self };
        Some(match deleted_length {
            0 => shifted_locus.build_insertion(variant.alternate.chars().skip(1)),
            _ => shifted_locus.build_deletion(deleted_length),
        })
    }

    fn build_substitution(&self, base_offset: u64) -> Variant {
        let alternate = CompactString::from_iter([self.contig.get_other_base(self.position, base_offset)]);
        Variant { alternate, ..self.build_deletion(0) }
    }

    fn build_deletion(&self, length: u64) -> Variant {
        let reference: CompactString = self.contig.iter_bases(self.position, length + 1).collect();
        Variant { position: self.position, alternate: reference[..1].into(), reference, end: self.position + length }
    }

    fn build_insertion(&self, bases: impl Iterator<Item = char>) -> Variant {
        let mut variant = self.build_deletion(0);
        variant.alternate.extend(bases);
        variant
    }

    /// A deletion is left-aligned if its last base differs from the anchor.
    fn draw_deletion(&self, random: &mut Random, min_length: f64, max_length: f64) -> Variant {
        let anchor_base = self.contig.get_base(self.position);
        let mut length = random.draw_log_uniform(min_length, max_length) as u64;
        while self.contig.get_base(self.position + length) == anchor_base {
            length += 1;
        }
        self.build_deletion(length)
    }

    /// An insertion is left-aligned if its last base differs from the anchor.
    fn draw_insertion(&self, random: &mut Random) -> Variant {
        let last_base = self.contig.get_other_base(self.position, random.draw_below(3));
        let length = random.draw_log_uniform(1.0, 20.0) as u64;
        self.build_insertion((1..length).map(|_| char::from(*random.draw_item(&BASES))).chain([last_base]))
    }
}
