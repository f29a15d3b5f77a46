//! The stored findings of one watch at one site. They are kept by dataset, so that a registration replaces only its own.

use std::collections::BTreeMap;

use fedvar_api::watch::WatchEventKind;
use fedvar_protocol::Name;
use fedvar_query::Finding;
use serde::{Deserialize, Serialize};

/// By the index of each entry that has a finding. A single target has index 0.
pub type EntryFindings = BTreeMap<u32, Finding>;

/// An entry of which a site shows more than before.
#[derive(Debug, PartialEq, Eq)]
pub struct Rise {
    pub entry_index: u32,
    pub kind: WatchEventKind,
    pub previous_carrier_count: Option<u64>,
    pub carrier_count: Option<u64>,
    /// The datasets that show more than before.
    pub datasets: Vec<Name>,
}

/// The datasets that have a finding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteCounts(BTreeMap<Name, EntryFindings>);

/// The sum of one entry over a site's datasets.
#[derive(Clone, Copy, Default)]
struct Total {
    carrier_count: u64,
    has_uncounted_hit: bool,
}

impl Total {
    /// As in a query's document, the count is unknown if all evidence is uncounted.
    fn get_count(self) -> Option<u64> {
        (self.carrier_count > 0 || !self.has_uncounted_hit).then_some(self.carrier_count)
    }
}

/// Returns what a dataset shows beyond `previous` without a count. A hit that only becomes less certain is nothing new.
fn compare_uncounted_findings(previous: Finding, current: Finding) -> Option<WatchEventKind> {
    if current.carrier_count < previous.carrier_count || (previous.has_uncounted_hit && !current.has_uncounted_hit) {
        None
    } else if current.has_uncounted_hit && !previous.has_uncounted_hit {
        Some(WatchEventKind::UncountedHit)
    } else {
        (current.possible_count > previous.possible_count).then_some(WatchEventKind::PossibleHit)
    }
}

impl FromIterator<(Name, EntryFindings)> for SiteCounts {
    fn from_iter<I: IntoIterator<Item = (Name, EntryFindings)>>(datasets: I) -> Self {
        Self(datasets.into_iter().filter(|(_, findings)| !findings.is_empty()).collect())
    }
}

impl SiteCounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn select_datasets(&self, is_selected: impl Fn(&Name) -> bool) -> Self {
        self.0.iter().filter(|(id, _)| is_selected(id)).map(|(id, findings)| (id.clone(), findings.clone())).collect()
    }

    pub fn add_datasets(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Takes the uncounted and the possible hits of `other`, and keeps its own counts.
    pub fn copy_uncounted_findings(&mut self, other: Self) {
        for (id, findings) in other.0 {
            let own_findings = self.0.entry(id).or_default();
            for (entry_index, finding) in findings {
                let own = own_findings.entry(entry_index).or_default();
                *own = Finding { carrier_count: own.carrier_count, ..finding };
            }
        }
    }

    fn sum_datasets(&self) -> BTreeMap<u32, Total> {
        let mut totals = BTreeMap::<_, Total>::new();
        for (&entry_index, finding) in self.0.values().flatten() {
            let total = totals.entry(entry_index).or_default();
            total.carrier_count += u64::from(finding.carrier_count);
            total.has_uncounted_hit |= finding.has_uncounted_hit;
        }
        totals
    }

    /// Returns at most one rise for each entry, of the most certain kind.
    pub fn find_rises(&self, previous: &Self) -> Vec<Rise> {
        let (mut uncounted_kinds, mut risen_datasets) = (BTreeMap::new(), BTreeMap::<u32, Vec<Name>>::new());
        for (id, findings) in &self.0 {
            for (entry_index, &finding) in findings {
                let earlier = previous.0.get(id).and_then(|findings| findings.get(entry_index));
                let earlier = earlier.copied().unwrap_or_default();
                let uncounted_kind = compare_uncounted_findings(earlier, finding);
                if uncounted_kind.is_some() || finding.carrier_count > earlier.carrier_count {
                    risen_datasets.entry(*entry_index).or_default().push(id.clone());
                }
                if let Some(kind) = uncounted_kind {
                    let entry = uncounted_kinds.entry(*entry_index).or_insert(kind);
                    *entry = kind.min(*entry);
                }
            }
        }
        let previous_totals = previous.sum_datasets();
        let find_rise = |(entry_index, total): (u32, Total)| {
            let earlier = previous_totals.get(&entry_index).copied().unwrap_or_default();
            let kind = match total.carrier_count > earlier.carrier_count {
                true => WatchEventKind::Carriers,
                false => *uncounted_kinds.get(&entry_index)?,
            };
            Some(Rise {
                entry_index,
                kind,
                previous_carrier_count: earlier.get_count(),
                carrier_count: total.get_count(),
                datasets: risen_datasets.remove(&entry_index).unwrap_or_default(),
            })
        };
        self.sum_datasets().into_iter().filter_map(find_rise).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNCOUNTED: Finding = Finding { carrier_count: 0, possible_count: 0, has_uncounted_hit: true };
    const POSSIBLE: Finding = Finding { carrier_count: 0, possible_count: 1, has_uncounted_hit: false };

    fn create_count(carrier_count: u32) -> Finding {
        Finding { carrier_count, ..Finding::default() }
    }

    /// Each slice has the findings of the datasets `0`, `1` and so on.
    fn find_rise(previous: &[Finding], current: &[Finding]) -> Option<(WatchEventKind, Option<u64>, Option<u64>)> {
        let create_counts = |findings: &[Finding]| {
            let datasets = findings.iter().enumerate();
            SiteCounts::from_iter(datasets.map(|(index, &finding)| (index.to_string().into(), [(0, finding)].into())))
        };
        let rise = create_counts(current).find_rises(&create_counts(previous)).pop()?;
        Some((rise.kind, rise.previous_carrier_count, rise.carrier_count))
    }

    #[test]
    fn only_a_higher_sum_is_a_rise_of_carriers() {
        let [one, two] = [1, 2].map(create_count);
        assert_eq!(find_rise(&[two, one], &[one, two]), None);
        assert_eq!(find_rise(&[one, one], &[one, two]), Some((WatchEventKind::Carriers, Some(2), Some(3))));
        assert_eq!(find_rise(&[UNCOUNTED], &[one]), Some((WatchEventKind::Carriers, None, Some(1))));
    }

    #[test]
    fn first_hit_or_possible_hit_of_a_dataset_is_a_rise() {
        assert_eq!(find_rise(&[], &[POSSIBLE, UNCOUNTED]), Some((WatchEventKind::UncountedHit, Some(0), None)));
        assert_eq!(find_rise(&[POSSIBLE], &[UNCOUNTED]), Some((WatchEventKind::UncountedHit, Some(0), None)));
        assert_eq!(find_rise(&[UNCOUNTED], &[UNCOUNTED, POSSIBLE]), Some((WatchEventKind::PossibleHit, None, None)));
    }

    #[test]
    fn hit_that_becomes_less_certain_is_no_rise() {
        for (previous, current) in [(create_count(1), UNCOUNTED), (create_count(1), POSSIBLE), (UNCOUNTED, POSSIBLE)] {
            assert_eq!(find_rise(&[previous], &[current]), None);
        }
    }
}
