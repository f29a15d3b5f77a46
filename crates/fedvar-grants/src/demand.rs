//! The division of a site's permits by the demand of its readers.
//!
//! A crash puts a reader's whole grant into quarantine, so permits that nobody needs stay unassigned.

/// Together, the readers keep at least one permit in this many.
const MIN_SHARE_DIVISOR: u32 = 3;
/// With fewer permits, a reader cannot hedge.
const MIN_READER_SHARE: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// The most permits that the reader has needed recently.
    pub peak: u32,
    /// The reader needs none now.
    pub is_idle: bool,
}

impl From<u32> for Demand {
    fn from(peak: u32) -> Self {
        Self { peak, is_idle: peak == 0 }
    }
}

/// Returns the permits of the readers with `demands`, at most `budget` in total.
///
/// Each gets at least twice its peak, or else a max-min fair share. A site's byte rate is divided like its permits, so
/// with `has_byte_rate` an idle reader keeps only what the others do not request, and at least one permit.
pub(crate) fn compute_shares(cap: u32, budget: u32, demands: &[Demand], has_byte_rate: bool) -> Vec<u32> {
    let reader_count = demands.len() as u32;
    let min_share = cap.div_ceil(MIN_SHARE_DIVISOR * reader_count.max(1)).max(MIN_READER_SHARE);
    // Every change is a commit, so a share moves in steps.
    let compute_request = |demand: &Demand| (2 * demand.peak.min(cap)).next_multiple_of(min_share).max(min_share);
    let mut shares: Vec<_> = demands.iter().map(compute_request).collect();
    if has_byte_rate && shares.iter().sum::<u32>() > budget && demands.iter().any(|demand| !demand.is_idle) {
        let idle_count = demands.iter().filter(|demand| demand.is_idle).count() as u32;
        let busy_request: u32 = demands.iter().filter(|demand| !demand.is_idle).map(compute_request).sum();
        let idle_share = (budget.saturating_sub(busy_request) / idle_count.max(1)).max(1);
        let idle_shares = shares.iter_mut().zip(demands).filter(|(_, demand)| demand.is_idle);
        idle_shares.for_each(|(share, _)| *share = idle_share.min(*share));
    }
    let mut ascending_shares: Vec<_> = shares.iter_mut().collect();
    ascending_shares.sort();
    let mut remaining_count = budget;
    for (share, remaining_reader_count) in ascending_shares.into_iter().zip((1..=reader_count).rev()) {
        if *share > remaining_count / remaining_reader_count {
            // The order of the readers, not of their changing demands, decides who gets the remainder.
            let level = remaining_count / remaining_reader_count;
            for (index, share) in (0..).zip(shares.iter_mut().filter(|share| **share > level)) {
                *share = level + u32::from(index < remaining_count % remaining_reader_count);
            }
            break;
        }
        remaining_count -= *share;
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::Demand;

    fn compute_shares(cap: u32, budget: u32, peaks: &[u32], has_byte_rate: bool) -> Vec<u32> {
        super::compute_shares(cap, budget, &Vec::from_iter(peaks.iter().copied().map(Demand::from)), has_byte_rate)
    }

    #[test]
    fn shares_cover_twice_the_demand_within_the_budget() {
        assert_eq!(compute_shares(300, 270, &[0, 17, 18], false), [34, 34, 68]);
        assert_eq!(compute_shares(300, 270, &[500, 0, 60], false), [118, 34, 118]);
        assert_eq!(compute_shares(300, 16, &[0, 900, 0], false), [6, 5, 5]);
        assert_eq!(compute_shares(2, 2, &[0, 5], false), [1, 1]);
    }

    #[test]
    fn recently_active_reader_yields_its_share_of_a_byte_rate() {
        for peak in [1, 202] {
            let demands = [202.into(), Demand { peak, is_idle: true }, 0.into()];
            assert_eq!(super::compute_shares(300, 270, &demands, true), [268, 1, 1]);
            assert_eq!(
                super::compute_shares(300, 270, &demands, false),
                compute_shares(300, 270, &[202, peak, 0], false)
            );
        }
        assert_eq!(super::compute_shares(300, 270, &[Demand { peak: 90, is_idle: true }; 3], true), [90; 3]);
    }

    #[test]
    fn idle_readers_yield_their_share_of_a_byte_rate() {
        assert_eq!(compute_shares(300, 270, &[0, 202, 0], true), [1, 268, 1]);
        assert_eq!(compute_shares(300, 270, &[0, 202, 1], true), [1, 235, 34]);
        assert_eq!(compute_shares(300, 270, &[0, 17, 18], true), [34, 34, 68]);
        assert_eq!(compute_shares(40, 36, &[0, 28, 0], true), [1, 34, 1]);
        assert_eq!(compute_shares(10, 9, &[0, 0, 0], true), [3, 3, 3]);
        assert_eq!(compute_shares(2, 2, &[0, 5], true), [1, 1]);
    }
}
