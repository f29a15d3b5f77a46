//! One chunk of a Keys page. Workers keep these as they are stored, so a key has 11 to 20 bits.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::VariantAttributes;
use fedvar_genome::variant_type::MIN_STRUCTURAL_LENGTH;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};

use super::bits::{BitReader, BitWriter, MAX_QUOTIENT, PEEK_WIDTH};
use super::clusters::{Cluster, encode_clusters, encode_pairs};
use super::witnesses::{RunState, encode_runs};
use crate::key::{pack_bases, unpack_bases};
use crate::{KeyBits, RowKey, Selection};

/// A code of four bits is the REF and the ALT of an SNV. The codes with two equal bases have these meanings.
const UNUSUAL_BITS: u64 = 0b0000;
const DELETION: u64 = 0b0101;
const INSERTION: u64 = 0b1010;
const OTHER_ALLELES: u64 = 0b1111;

/// The Rice width of the length of an indel, and of its repeat.
const LENGTH_WIDTH: u32 = 1;
const MAX_DISTANCE_WIDTH: u32 = 48;
/// The bits after the distance of an SNV with any of [`KeyBits::FREQUENT`].
const MAX_SNV_WIDTH: u32 = 10;
const BASES: &[u8; 4] = b"ACGT";
/// The longer allele of a short indel.
const MAX_INDEL_BASE_COUNT: usize = MIN_STRUCTURAL_LENGTH as usize;

#[derive(Clone, Copy)]
pub(super) struct Key<'a> {
    pub key: RowKey<'a>,
    pub bits: KeyBits,
    /// See [`crate::ListedKey::may_have_tracks`].
    pub may_have_tracks: bool,
}

/// All that overlaps the interval of a chunk, in ascending order.
pub(super) struct ChunkContent<'a> {
    pub interval: Interval,
    /// The number of keys in the earlier chunks of the page.
    pub first_index: usize,
    pub keys: &'a [Key<'a>],
    pub pairs: &'a [Cluster],
    pub clusters: &'a [Cluster],
    /// Can have further runs.
    pub runs: &'a [(u64, RunState)],
}

impl ChunkContent<'_> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (start, keys) = (self.interval.start, self.keys);
        let mut position = keys.first().map_or(start, |key| key.key.span.start.min(start));
        // The median suits exomes, whose few long distances would dominate the mean.
        let mut distances = Vec::from_iter(keys.windows(2).map(|pair| pair[1].key.span.start - pair[0].key.span.start));
        distances.sort_unstable();
        let median = distances.get(distances.len() / 2).copied().unwrap_or(0);
        let distance_width = (median + median / 3).max(1).ilog2().min(MAX_DISTANCE_WIDTH);
        for value in [keys.len() as u64, self.first_index as u64, start - position, distance_width.into()] {
            write_varint(value, output);
        }
        let [mut runs, mut clusters, mut pairs, mut other_keys] = [(); 4].map(|()| Vec::new());
        encode_runs(self.interval, self.runs, &mut runs);
        encode_clusters(start, self.clusters, &mut clusters);
        encode_pairs(start, self.pairs, &mut pairs);
        let pack_marks = |keys: &[Key<'_>]| keys.iter().rfold(0, |byte, key| byte << 1 | u8::from(key.may_have_tracks));
        let mut marks = Vec::from_iter(keys.chunks(8).map(pack_marks));
        marks.truncate(marks.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
        let mut writer = BitWriter::default();
        for Key { key, bits, .. } in keys {
            writer.write_rice(key.span.start - std::mem::replace(&mut position, key.span.start), distance_width);
            if *bits != KeyBits::FREQUENT[0] {
                let index = KeyBits::FREQUENT.iter().position(|frequent_bits| frequent_bits == bits);
                writer.write_bits(UNUSUAL_BITS | (index.unwrap_or(0) as u64) << 4, 6);
                if index.is_none() {
                    writer.write_bits(bits.0.into(), 8);
                }
            }
            if !write_alleles(key, &mut writer) {
                writer.write_bits(OTHER_ALLELES, 4);
                key.encode(0, &mut position, &mut other_keys);
            }
        }
        [runs, clusters, pairs, marks, other_keys].iter().for_each(|bytes| write_byte_string(bytes, output));
        output.extend(writer.finish());
    }
}

/// Returns the code and the longer allele of a short indel of A, C, G and T after its anchor.
pub(super) fn split_plain_indel<'a>(reference: &'a str, alternate: &'a str) -> Option<(u64, &'a [u8])> {
    let (code, bases) = match (reference.as_bytes(), alternate.as_bytes()) {
        (bases @ [anchor, _, ..], [base]) if anchor == base => (DELETION, bases),
        ([base], bases @ [anchor, _, ..]) if anchor == base => (INSERTION, bases),
        _ => return None,
    };
    (bases.len() <= MAX_INDEL_BASE_COUNT && bases.iter().all(|base| BASES.contains(base))).then_some((code, bases))
}

/// Writes a *plain* variant, which is an SNV or a short indel of A, C, G and T. Returns false for any other.
fn write_alleles(key: &RowKey<'_>, writer: &mut BitWriter) -> bool {
    let repeat_length = key.get_certain_interval().end - key.span.end;
    let has_info = key.attributes != VariantAttributes::from_repeat_extension(repeat_length);
    if key.span.base_count() != key.reference.len() as u64 || has_info {
        return false;
    }
    if let Some(bases) = pack_bases(key.reference, key.alternate).filter(|_| !key.is_invariant() && repeat_length == 0)
    {
        writer.write_bits((bases >> 4).into(), 4);
        return true;
    }
    let Some((code, bases)) = split_plain_indel(key.reference, key.alternate) else { return false };
    writer.write_bits(code, 4);
    writer.write_rice(bases.len() as u64 - 2, LENGTH_WIDTH);
    writer.write_rice(repeat_length, LENGTH_WIDTH);
    for base in bases {
        writer.write_bits(BASES.partition_point(|other| other < base) as u64, 2);
    }
    true
}

/// A chunk whose parts are located, and not yet decoded.
#[derive(Clone, Copy)]
pub(super) struct Chunk<'a> {
    pub interval: Interval,
    key_count: u32,
    first_index: u32,
    /// That which the distance of the first key is from.
    base_position: u64,
    distance_width: u32,
    pub runs: &'a [u8],
    pub clusters: &'a [u8],
    pub pairs: &'a [u8],
    track_marks: &'a [u8],
    other_keys: &'a [u8],
    bits: &'a [u8],
}

/// The keys of a chunk that are not yet decoded.
#[derive(Clone, Copy)]
pub(super) struct KeyCursor<'a> {
    /// That of the previous key.
    position: u64,
    remaining_count: u32,
    other_keys: &'a [u8],
    reader: BitReader<'a>,
}

impl<'a> Chunk<'a> {
    #[inline]
    pub fn parse((interval, mut input): (Interval, &'a [u8])) -> Option<Self> {
        Some(Self {
            interval,
            key_count: read_varint_u32(&mut input)?,
            first_index: read_varint_u32(&mut input)?,
            base_position: interval.start.checked_sub(read_varint(&mut input)?)?,
            distance_width: read_varint_u32(&mut input).filter(|&width| width <= MAX_DISTANCE_WIDTH)?,
            runs: read_byte_string(&mut input)?,
            clusters: read_byte_string(&mut input)?,
            pairs: read_byte_string(&mut input)?,
            track_marks: read_byte_string(&mut input)?,
            other_keys: read_byte_string(&mut input)?,
            bits: input,
        })
    }

    pub fn has_only_plain_keys(&self) -> bool {
        self.other_keys.is_empty()
    }

    /// Visits each key of `selection` with its index in the page. Returns the position of the next key, or one past the
    /// chunk, or `None` if the chunk is malformed or `visit` fails.
    #[inline]
    pub fn visit_keys(&self, selection: Selection, visit: impl FnMut(Key<'_>, usize) -> Option<()>) -> Option<u64> {
        self.visit_keys_from(&mut self.create_cursor(), selection, visit)
    }

    #[inline]
    pub fn create_cursor(&self) -> KeyCursor<'a> {
        let (position, remaining_count, other_keys) = (self.base_position, self.key_count, self.other_keys);
        KeyCursor { position, remaining_count, other_keys, reader: BitReader::new(self.bits) }
    }

    /// As [`Self::visit_keys`]. It moves `cursor` only past keys that end before `selection`.
    #[inline(always)]
    pub fn visit_keys_from(
        &self,
        cursor: &mut KeyCursor<'a>,
        selection: Selection,
        mut visit: impl FnMut(Key<'_>, usize) -> Option<()>,
    ) -> Option<u64> {
        let (KeyCursor { mut position, mut remaining_count, mut other_keys, mut reader }, mut is_before) =
            (*cursor, true);
        let (last_position, mut bases) = (selection.interval.end.min(self.interval.end), [0; MAX_INDEL_BASE_COUNT]);
        loop {
            if position < selection.interval.start {
                skip_snvs(
                    &mut reader,
                    self.distance_width,
                    selection.interval.start,
                    &mut position,
                    &mut remaining_count,
                )?;
            }
            if is_before {
                *cursor = KeyCursor { position, remaining_count, other_keys, reader };
            }
            let Some(count) = remaining_count.checked_sub(1) else { return Some(self.interval.end + 1) };
            let key_index = (self.key_count - std::mem::replace(&mut remaining_count, count)) as usize;
            position = position.checked_add(reader.read_rice(self.distance_width)?)?;
            if position > last_position {
                return Some(position.min(self.interval.end + 1));
            }
            let (mut code, mut bits) = (reader.read_bits(4)?, KeyBits::FREQUENT[0]);
            if code == UNUSUAL_BITS {
                bits = match reader.read_bits(2)? {
                    0 => KeyBits(reader.read_bits(8)? as u8),
                    index => KeyBits::FREQUENT[index as usize],
                };
                code = reader.read_bits(4)?;
            }
            let key = match code {
                DELETION | INSERTION => {
                    match read_indel(&mut reader, position, code == DELETION, selection, &mut bases)? {
                        Some(key) => key,
                        None => {
                            is_before &= selection.min_position <= position;
                            continue;
                        }
                    }
                }
                OTHER_ALLELES => RowKey::decode(&mut other_keys, &mut { position })?.0,
                _ => {
                    let ((reference, alternate), span) =
                        (unpack_bases((code << 4) as u8), Interval::new(position, position));
                    RowKey { span, reference, alternate, attributes: VariantAttributes::default() }
                }
            };
            is_before &= key.get_certain_interval().end < selection.interval.start;
            if selection.selects(key.get_certain_interval()) && key.span.start == position {
                let may_have_tracks =
                    self.track_marks.get(key_index / 8).is_some_and(|byte| byte >> (key_index % 8) & 1 == 1);
                visit(Key { key, bits, may_have_tracks }, self.first_index as usize + key_index)?;
            }
        }
    }
}

/// Advances past the next keys as long as they are SNVs with frequent bits before `end`. It takes as many keys as
/// it can from each word that it loads.
#[inline(always)]
fn skip_snvs(
    reader: &mut BitReader<'_>,
    distance_width: u32,
    end: u64,
    position: &mut u64,
    remaining_count: &mut u32,
) -> Option<()> {
    loop {
        let (mut word, mut used_count) = (reader.peek_bits(), 0);
        loop {
            let quotient = word.trailing_zeros();
            let code_offset = quotient + 1 + distance_width;
            if used_count + code_offset + MAX_SNV_WIDTH > PEEK_WIDTH && used_count > 0 {
                break;
            }
            let codes = word.unbounded_shr(code_offset);
            let prefix_width = if codes & 15 == UNUSUAL_BITS && codes >> 4 & 3 != 0 { 6 } else { 0 };
            let (code, remainder) = (codes >> prefix_width, word.unbounded_shr(quotient + 1));
            let distance = u64::from(quotient) << distance_width | remainder & ((1 << distance_width) - 1);
            let is_snv =
                quotient < MAX_QUOTIENT && code_offset + MAX_SNV_WIDTH <= PEEK_WIDTH && code & 3 != code >> 2 & 3;
            if !is_snv || *remaining_count == 0 || position.saturating_add(distance) >= end {
                return reader.skip_bits(used_count as usize);
            }
            let width = code_offset + prefix_width + 4;
            (word, used_count) = (word >> width, used_count + width);
            (*position, *remaining_count) = (*position + distance, *remaining_count - 1);
        }
        reader.skip_bits(used_count as usize)?;
    }
}

/// Advances past an indel, and returns it if it is in `selection`. Its alleles are in `buffer`.
#[inline]
fn read_indel<'a>(
    reader: &mut BitReader<'_>,
    position: u64,
    is_deletion: bool,
    selection: Selection,
    buffer: &'a mut [u8; MAX_INDEL_BASE_COUNT],
) -> Option<Option<RowKey<'a>>> {
    let bases = buffer.get_mut(..reader.read_rice(LENGTH_WIDTH)? as usize + 2)?;
    let attributes = VariantAttributes::from_repeat_extension(reader.read_rice(LENGTH_WIDTH)?);
    let mut base_reader = *reader;
    reader.skip_bits(2 * bases.len())?;
    let span = Interval::new(position, position + if is_deletion { bases.len() as u64 - 1 } else { 0 });
    if !selection.selects(attributes.extend_span(span)) {
        return Some(None);
    }
    for base in &mut *bases {
        *base = BASES[base_reader.read_bits(2)? as usize];
    }
    let bases = str::from_utf8(bases).ok()?;
    let (reference, alternate) = if is_deletion { (bases, &bases[..1]) } else { (&bases[..1], bases) };
    Some(Some(RowKey { span, reference, alternate, attributes }))
}

#[cfg(test)]
mod tests {
    use fedvar_genome::variant::Variant;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Each has REF, ALT, the distance from its position to its end, and the length of its repeat after that.
    const ALLELES: [(&str, &str, u64, u64); 9] = [
        ("A", "C", 0, 0),
        ("T", "G", 0, 0),
        ("G", "A", 0, 0),
        ("GTTA", "G", 3, 0),
        ("GT", "G", 1, 70),
        ("C", "CAG", 0, 4),
        ("AN", "A", 1, 0),
        ("AC", "GT", 1, 0),
        ("A", "<DEL>", 9000, 0),
    ];

    fn draw_keys(random: &mut StdRng) -> Vec<(Variant, VariantAttributes, KeyBits, bool)> {
        let (max_distance, allele_count) =
            (1 << random.random_range(1..40), *[3, ALLELES.len()].choose(random).unwrap());
        let (key_count, mut position) = (random.random_range(1..100), 1);
        let draw_key = |_| {
            position += if random.random_bool(0.02) { 1 << 33 } else { random.random_range(0..max_distance) };
            let (reference, alternate, length, repeat_length) = *ALLELES[..allele_count].choose(random).unwrap();
            let variant =
                Variant { position, reference: reference.into(), alternate: alternate.into(), end: position + length };
            let bits = if random.random_bool(0.8) {
                *KeyBits::FREQUENT.choose(random).unwrap()
            } else {
                KeyBits(random.random())
            };
            (variant, VariantAttributes::from_repeat_extension(repeat_length), bits, random.random())
        };
        (0..key_count).map(draw_key).collect()
    }

    #[test]
    fn chunk_holds_every_key_that_overlaps_an_interval() {
        for seed in 0..1000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let entries = draw_keys(random);
            let keys = Vec::from_iter(entries.iter().map(|&(ref variant, attributes, bits, may_have_tracks)| Key {
                key: RowKey::new(variant, attributes),
                bits,
                may_have_tracks,
            }));
            // The first keys can start before the chunk.
            let interval = Interval::new(entries[0].0.end, entries[entries.len() - 1].0.position + 9000);
            let (runs, mut bytes) = (&[(0, RunState::default())], Vec::new());
            ChunkContent { interval, first_index: 7, keys: &keys, pairs: &[], clusters: &[], runs }.encode(&mut bytes);
            let chunk = Chunk::parse((interval, &bytes)).unwrap();
            for (variant, ..) in &entries {
                let start = variant.end + random.random_range(0..3);
                let selection = Selection::overlapping(Interval::new(start, start + start % 2 * 9000));
                let mut actual = Vec::new();
                let push_key = |Key { key, bits, may_have_tracks }: Key<'_>, index| {
                    actual.push((index, (key.to_variant(), key.attributes, bits, may_have_tracks)));
                    Some(())
                };
                chunk.visit_keys(selection, push_key).unwrap();
                let mut expected = Vec::from_iter((7..).zip(entries.iter().cloned()));
                expected
                    .retain(|(_, (variant, attributes, ..))| selection.selects(attributes.extend_span(variant.span())));
                assert_eq!(actual, expected, "seed {seed}, {selection:?}");
            }
        }
    }
}
