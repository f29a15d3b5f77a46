//! Pages of keys: the variants that overlap an interval, each with a few bits in place of its counts.
//!
//! Workers keep these pages in memory as they are stored, so a key has 11 to 20 bits. A page is a table of chunks,
//! and a lookup decodes one chunk. `docs/internals/summary-format.md` describes the encoding.

use bytes::Bytes;
use fedvar_evaluate::key::{pack_bases, unpack_bases};
use fedvar_evaluate::{KeyBits, ListedKey, RowKey, Selection};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};

use super::bits::{BitReader, BitWriter, MAX_QUOTIENT, PEEK_WIDTH};

const KEYS_PER_CHUNK: usize = 256;
const PAGE_SIZE: usize = 32 << 10;
/// The distance of a chunk's interval from the page's, and the offset of its end.
const TABLE_ENTRY_SIZE: usize = 12;

/// A code of four bits is the REF and the ALT of an SNV. The codes with two equal bases have these meanings.
const UNUSUAL_BITS: u64 = 0b0000;
const DELETION: u64 = 0b0101;
const INSERTION: u64 = 0b1010;
const OTHER_ALLELES: u64 = 0b1111;

/// The Rice width of the length of an indel.
const LENGTH_WIDTH: u32 = 1;
const MAX_DISTANCE_WIDTH: u32 = 48;
/// The bits after the distance of an SNV with any of [`KeyBits::FREQUENT`].
const MAX_SNV_WIDTH: u32 = 10;
const BASES: &[u8; 4] = b"ACGT";

/// A flag beside a chunk's Rice width: a bitmap of [`ListedKey::may_be_clustered`] follows. Without it, all are true.
const HAS_CLUSTER_MARKS: u64 = 64;
/// The same for a string with a bitmap of [`ListedKey::may_have_tracks`], which lacks its last zero bytes.
const HAS_TRACK_MARKS: u64 = 128;

/// The last fields are [`ListedKey::may_be_clustered`] and [`ListedKey::may_have_tracks`].
pub(super) type Key<'a> = (RowKey<'a>, KeyBits, bool, bool);

/// Returns the start and the content of each page. `keys` are ascending, and all that overlap the pages from `start` on.
pub(super) fn encode_pages(mut start: u64, mut keys: &[Key<'_>]) -> Vec<(u64, Bytes)> {
    let (mut pages, mut table, mut chunks) = (Vec::new(), Vec::new(), Vec::new());
    let (mut page_start, mut chunk_keys) = (start, Vec::<Key<'_>>::new());
    loop {
        chunk_keys.retain(|(key, ..)| key.span.end >= start);
        let min_count = KEYS_PER_CHUNK.max(chunk_keys.len()).min(keys.len());
        let last_position = keys[..min_count].last().map_or(start, |(key, ..)| key.span.start.max(start));
        let own_keys;
        (own_keys, keys) = keys.split_at(keys.partition_point(|(key, ..)| key.span.start <= last_position));
        chunk_keys.extend(own_keys);
        encode_chunk(start, &chunk_keys, &mut chunks);
        table.extend((start - page_start).to_le_bytes());
        table.extend((chunks.len() as u32).to_le_bytes());
        start = last_position + 1;
        if chunks.len() >= PAGE_SIZE || keys.is_empty() {
            let mut content = Vec::new();
            write_byte_string(&std::mem::take(&mut table), &mut content);
            content.append(&mut chunks);
            pages.push((std::mem::replace(&mut page_start, start), content.into()));
        }
        if keys.is_empty() {
            return pages;
        }
    }
}

fn encode_chunk(start: u64, keys: &[Key<'_>], output: &mut Vec<u8>) {
    let mut position = keys.first().map_or(start, |(key, ..)| key.span.start.min(start));
    // The median suits exomes, whose few long distances would dominate the mean.
    let mut distances: Vec<u64> = keys.windows(2).map(|pair| pair[1].0.span.start - pair[0].0.span.start).collect();
    distances.sort_unstable();
    let median = distances.get(distances.len() / 2).copied().unwrap_or(0);
    let distance_width = (median + median / 3).max(1).ilog2().min(MAX_DISTANCE_WIDTH);
    for value in [keys.len() as u64, start - position, u64::from(distance_width) | HAS_CLUSTER_MARKS | HAS_TRACK_MARKS]
    {
        write_varint(value, output);
    }
    let pack_marks = |get_mark: fn(&Key<'_>) -> bool| {
        Vec::from_iter(keys.chunks(8).map(|keys| keys.iter().rfold(0, |byte, key| byte << 1 | u8::from(get_mark(key)))))
    };
    output.extend(pack_marks(|key| key.2));
    let track_marks = pack_marks(|key| key.3);
    write_byte_string(
        &track_marks[..track_marks.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)],
        output,
    );
    let (mut writer, mut other_keys) = (BitWriter::default(), Vec::new());
    for (key, bits, ..) in keys {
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
    write_byte_string(&other_keys, output);
    output.extend(writer.finish());
}

/// Writes an SNV, or an indel after its anchor, and returns false for any other variant.
fn write_alleles(key: &RowKey<'_>, writer: &mut BitWriter) -> bool {
    // Keys answer only lookups, which do not depend on the repeat of a key.
    let has_info = key.attributes != Default::default() && !key.attributes.has_repeat();
    if key.span.base_count() != key.reference.len() as u64 || has_info {
        return false;
    }
    if let Some(bases) = pack_bases(key.reference, key.alternate).filter(|_| key.reference != key.alternate) {
        writer.write_bits((bases >> 4).into(), 4);
        return true;
    }
    let (code, bases) = match (key.reference.as_bytes(), key.alternate.as_bytes()) {
        (bases @ [anchor, _, ..], [base]) if anchor == base => (DELETION, bases),
        ([base], bases @ [anchor, _, ..]) if anchor == base => (INSERTION, bases),
        _ => return false,
    };
    if !bases.iter().all(|base| BASES.contains(base)) {
        return false;
    }
    writer.write_bits(code, 4);
    writer.write_rice(bases.len() as u64 - 2, LENGTH_WIDTH);
    for base in bases {
        writer.write_bits(BASES.partition_point(|other| other < base) as u64, 2);
    }
    true
}

fn get_chunk_start(page_interval: Interval, entry: &[u8; TABLE_ENTRY_SIZE]) -> u64 {
    page_interval.start.saturating_add(u64::from_le_bytes(entry.as_chunks().0[0]))
}

/// Returns the last position of the chunk that has `position`, in `content`, the Keys page of `interval`.
pub(super) fn find_chunk_end(interval: Interval, mut content: &[u8], position: u64) -> Option<u64> {
    let table = read_byte_string(&mut content)?.as_chunks::<TABLE_ENTRY_SIZE>().0;
    let next_entry = table.get(table.partition_point(|entry| get_chunk_start(interval, entry) <= position));
    Some(next_entry.map_or(interval.end, |entry| get_chunk_start(interval, entry).saturating_sub(1)))
}

/// Appends the keys of `selection` in `content`, the Keys page of `interval`. Returns `None` if it is malformed.
pub fn find_keys(
    interval: Interval,
    mut content: &[u8],
    mut selection: Selection,
    keys: &mut Vec<ListedKey>,
) -> Option<()> {
    let table = read_byte_string(&mut content)?.as_chunks::<TABLE_ENTRY_SIZE>().0;
    let get_start = |entry: &_| get_chunk_start(interval, entry);
    let get_end_offset = |entry: &[u8; TABLE_ENTRY_SIZE]| u32::from_le_bytes(entry.as_chunks().0[2]) as usize;
    let first_index = table.partition_point(|entry| get_start(entry) <= selection.interval.start).saturating_sub(1);
    let mut offset = table[..first_index].last().map_or(0, get_end_offset);
    for (index, entry) in table[first_index..].iter().enumerate() {
        let start = get_start(entry);
        if start > selection.interval.end {
            break;
        }
        if index > 0 {
            selection.min_position = selection.min_position.max(start);
        }
        let chunk = content.get(std::mem::replace(&mut offset, get_end_offset(entry))..offset)?;
        decode_chunk(start, chunk, selection, keys)?;
    }
    Some(())
}

fn decode_chunk(start: u64, mut chunk: &[u8], selection: Selection, keys: &mut Vec<ListedKey>) -> Option<()> {
    let (key_count, mut position) = (read_varint(&mut chunk)?, start.checked_sub(read_varint(&mut chunk)?)?);
    let width_code = read_varint(&mut chunk)?;
    let distance_width = Some(width_code & !(HAS_CLUSTER_MARKS | HAS_TRACK_MARKS))
        .filter(|&width| width <= MAX_DISTANCE_WIDTH.into())? as u32;
    let marks =
        chunk.split_off(..if width_code & HAS_CLUSTER_MARKS == 0 { 0 } else { key_count.div_ceil(8) as usize })?;
    let track_marks = if width_code & HAS_TRACK_MARKS == 0 { None } else { Some(read_byte_string(&mut chunk)?) };
    let (mut other_keys, mut reader) = (read_byte_string(&mut chunk)?, BitReader::new(chunk));
    let mut remaining_count = key_count;
    loop {
        skip_snvs(&mut reader, distance_width, selection.interval.start, &mut position, &mut remaining_count)?;
        let Some(count) = remaining_count.checked_sub(1) else { break };
        let key_index = (key_count - std::mem::replace(&mut remaining_count, count)) as usize;
        let is_marked = |byte: &u8| byte >> (key_index % 8) & 1 == 1;
        let may_be_clustered = marks.get(key_index / 8).is_none_or(is_marked);
        let may_have_tracks = track_marks.is_none_or(|marks| marks.get(key_index / 8).is_some_and(is_marked));
        position = position.checked_add(reader.read_rice(distance_width)?)?;
        if position > selection.interval.end {
            break;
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
                if let Some(variant) = read_indel(&mut reader, position, code == DELETION, selection)? {
                    keys.push(ListedKey {
                        variant,
                        attributes: Default::default(),
                        bits,
                        may_be_clustered,
                        may_have_tracks,
                    });
                }
                continue;
            }
            OTHER_ALLELES => RowKey::decode(&mut other_keys, &mut position)?.0,
            _ => {
                let (reference, alternate) = unpack_bases((code << 4) as u8);
                RowKey { span: Interval::new(position, position), reference, alternate, attributes: Default::default() }
            }
        };
        if selection.selects(key.span) {
            keys.push(ListedKey {
                variant: key.to_variant(),
                attributes: key.attributes,
                bits,
                may_be_clustered,
                may_have_tracks,
            });
        }
    }
    Some(())
}

/// Advances past the next keys as long as they are SNVs with frequent bits before `end`. It takes as many keys as
/// it can from each word that it loads.
#[inline(always)]
fn skip_snvs(
    reader: &mut BitReader<'_>,
    distance_width: u32,
    end: u64,
    position: &mut u64,
    remaining_count: &mut u64,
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

/// Advances past an indel, and returns it if it is in `selection`.
fn read_indel(
    reader: &mut BitReader<'_>,
    position: u64,
    is_deletion: bool,
    selection: Selection,
) -> Option<Option<Variant>> {
    let (base_count, mut base_reader) = (reader.read_rice(LENGTH_WIDTH)? + 2, *reader);
    reader.skip_bits(2 * base_count as usize)?;
    let end = position.checked_add(if is_deletion { base_count - 1 } else { 0 })?;
    if !selection.selects(Interval::new(position, end)) {
        return Some(None);
    }
    let mut bases = String::new();
    for _ in 0..base_count {
        bases.push(BASES[base_reader.read_bits(2)? as usize].into());
    }
    let (reference, alternate) = if is_deletion { (&bases[..], &bases[..1]) } else { (&bases[..1], &bases[..]) };
    Some(Some(Variant { position, reference: reference.into(), alternate: alternate.into(), end }))
}

#[cfg(test)]
mod tests {
    use fedvar_genome::interval::MAX_POSITION;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn pages_hold_every_key_that_overlaps_an_interval() {
        let (random, mut keys, mut position) = (&mut ChaCha8Rng::seed_from_u64(1), Vec::new(), 0);
        let alleles =
            [("A", "C", 0), ("T", "G", 0), ("GTTA", "G", 3), ("C", "CAG", 0), ("AN", "A", 1), ("A", "<DEL>", 9000)];
        for _ in 0..40_000 {
            position += if random.random_bool(0.001) { 1 << 33 } else { random.random_range(0..30) };
            let (reference, alternate, length) = *alleles.choose(random).unwrap();
            let variant =
                Variant { position, reference: reference.into(), alternate: alternate.into(), end: position + length };
            let bits =
                if random.random() { *KeyBits::FREQUENT.choose(random).unwrap() } else { KeyBits(random.random()) };
            keys.push(ListedKey {
                variant,
                attributes: Default::default(),
                bits,
                may_be_clustered: random.random(),
                may_have_tracks: random.random(),
            });
        }
        let pages = encode_pages(
            0,
            &keys
                .iter()
                .map(|key| {
                    (RowKey::new(&key.variant, key.attributes), key.bits, key.may_be_clustered, key.may_have_tracks)
                })
                .collect::<Vec<_>>(),
        );
        assert!(pages.len() > 2);
        let positions =
            (0..300).map(|_| keys.choose(random).unwrap().variant.end).chain(pages.iter().map(|page| page.0));
        for position in positions {
            let index = pages.partition_point(|&(start, _)| start <= position) - 1;
            let interval = Interval::new(pages[index].0, pages.get(index + 1).map_or(MAX_POSITION, |page| page.0 - 1));
            let selection =
                Selection::overlapping(Interval::new(position, interval.end.min(position + position % 2 * 9000)));
            let mut actual = Vec::new();
            find_keys(interval, &pages[index].1, selection, &mut actual).unwrap();
            assert!(actual.iter().eq(keys.iter().filter(|key| selection.selects(key.variant.span()))), "{selection:?}");
        }
    }
}
