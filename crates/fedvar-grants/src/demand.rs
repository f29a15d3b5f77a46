//! The division of a site's permits by the demand of its readers.
//!
//! A crash puts a reader's whole grant into quarantine, so permits that nobody needs stay unassigned.

/// Together, the readers keep at least one permit in this many.
const MIN_SHARE_DIVISOR: u32 = 3;
/// With fewer permits, a reader cannot hedge.
const MIN_READER_SHARE: u32 = 4;

/// Returns the permits of readers whose recent peaks are `demands`, at most `budget` in total.
///
/// Each gets at least twice its demand, or else a max-min fair share.
pub(crate) fn compute_shares(cap: u32, budget: u32, demands: &[u32]) -> Vec<u32> {
    let reader_count = demands.len() as u32;
    let min_share = cap.div_ceil(MIN_SHARE_DIVISOR * reader_count.max(1)).max(MIN_READER_SHARE);
    // Every change is a commit, so a share moves in steps.
    let compute_request = |&demand: &u32| (2 * demand.min(cap)).next_multiple_of(min_share).max(min_share);
    let mut shares: Vec<_> = demands.iter().map(compute_request).collect();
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
    use super::*;

    #[test]
    fn shares_cover_twice_the_demand_within_the_budget() {
        assert_eq!(compute_shares(300, 270, &[0, 17, 18]), [34, 34, 68]);
        assert_eq!(compute_shares(300, 270, &[500, 0, 60]), [118, 34, 118]);
        assert_eq!(compute_shares(300, 16, &[0, 900, 0]), [6, 5, 5]);
        assert_eq!(compute_shares(2, 2, &[0, 5]), [1, 1]);
    }
}
