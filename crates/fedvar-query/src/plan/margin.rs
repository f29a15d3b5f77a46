//! The right margin that a tandem repeat at the end of a region requires.

use fedvar_core::normalize::ContigSequence;
use fedvar_core::task::MIN_RIGHT_MARGIN;

/// Bounds the planning time of one region.
const MAX_REPEAT_MARGIN: u64 = 100_000;

/// Returns a margin that includes the tandem repeat after `region_end`, or 0 if [`MIN_RIGHT_MARGIN`] does.
///
/// A file can write an indel anywhere in its repeat. If the record is more than `MIN_RIGHT_MARGIN`
/// bases past the region, the indel's length is a period of those bases. Periods of up to half
/// their number are detected, which includes every multiple of such a period.
pub(super) fn compute_repeat_margin(sequence: &dyn ContigSequence, region_end: u64) -> u64 {
    let mut bases = (1..MAX_REPEAT_MARGIN)
        .map_while(|offset| sequence.get_base(region_end.checked_add(offset)?).filter(|&base| base != b'N'));
    let window: Vec<u8> = bases.by_ref().take(MIN_RIGHT_MARGIN as usize).collect();
    if window.len() < MIN_RIGHT_MARGIN as usize {
        return 0;
    }
    let is_period = |&period: &usize| window[period..].iter().eq(&window[..window.len() - period]);
    (1..=window.len() / 2).find(is_period).map_or(0, |period| {
        let repeat = window[window.len() - period..].iter().cycle();
        let extra_length = bases.zip(repeat).take_while(|(base, expected)| base == *expected).count();
        // The rightmost spelling has its anchor after the repeat.
        MIN_RIGHT_MARGIN + extra_length as u64 + 1
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn margin_includes_only_a_long_tandem_repeat() {
        let sequence = format!("A{}T{}", "CAG".repeat(1000), "N".repeat(2000)).into_bytes();
        let margins = [1, 2001, 2002, 3002, u64::MAX].map(|region_end| compute_repeat_margin(&sequence, region_end));
        assert_eq!(margins, [3001, 1001, 0, 0, 0]);
        assert_eq!(compute_repeat_margin(&vec![b'A'; 200_000], 1), MAX_REPEAT_MARGIN);
    }
}
