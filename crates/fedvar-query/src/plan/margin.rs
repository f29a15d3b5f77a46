//! The right margin that a repeat at the end of a region requires.
//!
//! A file can write an indel anywhere in its repeat. Let the bases after the region equal those `length`
//! positions further on for `match_length` bases. A deletion of `length` bases can then be written up to
//! `match_length` bases past the region, and an insertion up to `length + match_length`.

use fedvar_genome::normalize::ContigSequence;
use fedvar_protocol::task::{MAX_BOUNDED_INSERTION_LENGTH, MIN_RIGHT_MARGIN};
use memchr::memmem;

const WINDOW_LENGTH: usize = MIN_RIGHT_MARGIN as usize;
/// Each further `PROBE_STEP` bases cost every region one more read of the reference.
const MAX_BOUNDED_DELETION_LENGTH: usize = 10_000;
const PROBE_LENGTH: usize = WINDOW_LENGTH - MAX_BOUNDED_INSERTION_LENGTH;
/// Any `WINDOW_LENGTH` consecutive bases contain a whole probe.
const PROBE_STEP: usize = MAX_BOUNDED_INSERTION_LENGTH;
/// Bounds the planning time of one region. The margin of a longer repeat is the rest of the contig.
const MAX_EXAMINED_LENGTH: usize = 128_000;

/// Returns a margin that includes the repeats after `region_end`, or 0 if [`MIN_RIGHT_MARGIN`] does.
pub(super) fn compute_repeat_margin(sequence: &dyn ContigSequence, region_end: u64) -> u64 {
    let window = read_bases(sequence, region_end, WINDOW_LENGTH);
    // An indel that crosses the window repeats either the window's start inside it, or the whole window.
    let has_probe = |offset: usize| {
        let probe = read_bases(sequence, region_end + offset as u64, PROBE_LENGTH);
        probe.len() == PROBE_LENGTH && memmem::find(&window, &probe).is_some()
    };
    let mut probe_offsets = (WINDOW_LENGTH..MAX_BOUNDED_DELETION_LENGTH + PROBE_STEP).step_by(PROBE_STEP);
    if window.len() < WINDOW_LENGTH
        || (memmem::find(&window[1..], &window[..PROBE_LENGTH]).is_none() && !probe_offsets.any(has_probe))
    {
        return 0;
    }
    for examined_length in [MAX_EXAMINED_LENGTH / 8, MAX_EXAMINED_LENGTH] {
        let bases = read_bases(sequence, region_end, examined_length);
        let matches = compute_match_lengths(&bases, MAX_BOUNDED_DELETION_LENGTH).into_iter().enumerate().skip(1);
        if matches.clone().all(|(length, match_length)| length + match_length < examined_length) {
            let compute_distance =
                |(length, match_length)| match_length + if length <= MAX_BOUNDED_INSERTION_LENGTH { length } else { 0 };
            let distance = matches.map(compute_distance).max().filter(|&distance| distance >= WINDOW_LENGTH);
            // The rightmost spelling has its anchor after the repeat.
            return distance.map_or(0, |distance| distance as u64 + 1);
        }
    }
    sequence.base_count() - region_end
}

/// Returns up to `length` bases after `position`. `N` ends them, because it ends a repeat.
fn read_bases(sequence: &dyn ContigSequence, position: u64, length: usize) -> Vec<u8> {
    let mut bases = sequence.read_bases_after(position, length);
    bases.truncate(memchr::memchr(b'N', &bases).unwrap_or(length));
    bases
}

/// Returns, for each offset from 1 to `max_offset`, the length of the common prefix of `bases` and
/// `bases[offset..]` (the Z algorithm). Entry 0 is 0.
fn compute_match_lengths(bases: &[u8], max_offset: usize) -> Vec<usize> {
    let (mut lengths, mut last_match) = (vec![0], 0..0_usize);
    for offset in 1..bases.len().min(max_offset + 1) {
        let mut length =
            if offset < last_match.end { lengths[offset - last_match.start].min(last_match.end - offset) } else { 0 };
        length +=
            bases[length..].iter().zip(&bases[offset + length..]).take_while(|(left, right)| left == right).count();
        if offset + length > last_match.end {
            last_match = offset..offset + length;
        }
        lengths.push(length);
    }
    lengths
}

#[cfg(test)]
mod tests {
    use fedvar_genome::normalize::{SpanFields, compute_search_interval, normalize_allele};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn margin_includes_only_a_long_tandem_repeat() {
        let sequence = format!("A{}T{}", "CAG".repeat(1000), "N".repeat(2000)).into_bytes();
        let margins = [1, 2001, 2002, 3002, u64::MAX].map(|region_end| compute_repeat_margin(&sequence, region_end));
        assert_eq!(margins, [3001, 1001, 0, 0, 0]);
        assert_eq!(compute_repeat_margin(&vec![b'A'; 200_000], 1), 199_999);
    }

    #[test]
    fn margin_includes_the_rightmost_spelling_of_every_bounded_indel() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut sequence: Vec<u8> = (0..30_000).map(|_| b"ACGT"[random.random_range(0..4)]).collect();
            assert_eq!(compute_repeat_margin(&sequence, 100), 0);
            let is_deletion = random.random_bool(0.5);
            let max_length = if is_deletion { MAX_BOUNDED_DELETION_LENGTH } else { MAX_BOUNDED_INSERTION_LENGTH };
            let length = max_length.min(random.random_range(1..max_length * 11 / 10));
            let min_match_length = if is_deletion { 990 } else { 990 - length };
            let match_length =
                min_match_length + [random.random_range(0..20), random.random_range(0..9000)][length % 2];
            (100..100 + match_length).for_each(|index| sequence[index + length] = sequence[index]);
            let long_allele = str::from_utf8(&sequence[99..100 + length]).unwrap();
            let (reference, alternate) =
                if is_deletion { (long_allele, &long_allele[..1]) } else { (&long_allele[..1], long_allele) };
            let allele = normalize_allele(100, reference, alternate, SpanFields::default(), Some(&sequence)).unwrap();
            let distance = compute_search_interval(&allele.variant, Some(&sequence)).end - 100;
            let expected = if distance > MIN_RIGHT_MARGIN { distance } else { 0 };
            let margin = compute_repeat_margin(&sequence, 100);
            // The same repeat also admits the insertion, which reaches `length` bases further.
            assert!((expected..=distance + length as u64).contains(&margin), "{length} {match_length} {margin}");
        }
    }
}
