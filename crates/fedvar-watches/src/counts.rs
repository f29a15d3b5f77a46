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

/// The state of a dataset in which it was counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataState {
    /// Of all registrations so far.
    pub withdrawal_count: u32,
    /// Of the pinned files, without the sample sheet.
    pub files_fingerprint: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDatasetCounts")]
pub struct DatasetCounts {
    pub findings: EntryFindings,
    pub state: Option<DataState>,
}

/// Version 0.4 stored only the second form.
#[derive(Deserialize)]
#[serde(untagged)]
enum StoredDatasetCounts {
    Whole { findings: EntryFindings, state: Option<DataState> },
    Findings(EntryFindings),
}

impl From<StoredDatasetCounts> for DatasetCounts {
    fn from(stored: StoredDatasetCounts) -> Self {
        match stored {
            StoredDatasetCounts::Whole { findings, state } => Self { findings, state },
            StoredDatasetCounts::Findings(findings) => Self { findings, state: None },
        }
    }
}

/// The datasets that have a finding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteCounts(BTreeMap<Name, DatasetCounts>);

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

impl FromIterator<(Name, DatasetCounts)> for SiteCounts {
    fn from_iter<I: IntoIterator<Item = (Name, DatasetCounts)>>(datasets: I) -> Self {
        Self(datasets.into_iter().filter(|(_, counts)| !counts.findings.is_empty()).collect())
    }
}

impl SiteCounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn select_datasets(&self, is_selected: impl Fn(&Name) -> bool) -> Self {
        self.0.iter().filter(|(id, _)| is_selected(id)).map(|(id, counts)| (id.clone(), counts.clone())).collect()
    }

    pub fn add_datasets(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Takes the uncounted and the possible hits of `other`, and keeps its own counts.
    pub fn copy_uncounted_findings(&mut self, other: Self) {
        for (id, DatasetCounts { findings, .. }) in other.0 {
            let own_findings = &mut self.0.entry(id).or_default().findings;
            for (entry_index, finding) in findings {
                let own = own_findings.entry(entry_index).or_default();
                *own = Finding { carrier_count: own.carrier_count, ..finding };
            }
        }
    }

    /// Keeps the hits without a count that `earlier` has, for datasets that hide such evidence for a time.
    pub fn keep_hidden_findings(&mut self, earlier: Self) {
        for (id, DatasetCounts { findings, state }) in earlier.0 {
            for (entry_index, finding) in findings {
                if finding.has_uncounted_hit || finding.possible_count > 0 {
                    let counts = self.0.entry(id.clone()).or_insert(DatasetCounts { state, ..Default::default() });
                    let own = counts.findings.entry(entry_index).or_default();
                    own.has_uncounted_hit |= finding.has_uncounted_hit;
                    own.possible_count = own.possible_count.max(finding.possible_count.min(1));
                }
            }
        }
    }

    fn get_finding(&self, id: &Name, entry_index: u32) -> Finding {
        self.0.get(id).and_then(|counts| counts.findings.get(&entry_index)).copied().unwrap_or_default()
    }

    /// Returns whether a new carrier can have replaced a withdrawn one without a rise. That needs a dataset whose
    /// withdrawals and files have both changed since `previous`.
    pub fn may_hide_rise(&self, previous: &Self) -> bool {
        self.0.iter().any(|(id, counts)| {
            let states = previous.0.get(id).and_then(|earlier| earlier.state).zip(counts.state);
            let has_no_rise = |(&entry_index, finding): (&u32, &Finding)| {
                (1..=previous.get_finding(id, entry_index).carrier_count).contains(&finding.carrier_count)
            };
            states.is_some_and(|(earlier, current)| {
                current.withdrawal_count > earlier.withdrawal_count
                    && current.files_fingerprint != earlier.files_fingerprint
            }) && counts.findings.iter().any(has_no_rise)
        })
    }

    fn sum_datasets(&self) -> BTreeMap<u32, Total> {
        let mut totals = BTreeMap::<_, Total>::new();
        for (&entry_index, finding) in self.0.values().flat_map(|counts| &counts.findings) {
            let total = totals.entry(entry_index).or_default();
            total.carrier_count += u64::from(finding.carrier_count);
            total.has_uncounted_hit |= finding.has_uncounted_hit;
        }
        totals
    }

    /// Returns at most one rise for each entry, of the most certain kind.
    ///
    /// One dataset's fall does not hide another's rise, because they can have been registered at different times.
    pub fn find_rises(&self, previous: &Self) -> Vec<Rise> {
        let (mut uncounted_kinds, mut risen_datasets) = (BTreeMap::new(), BTreeMap::<u32, Vec<Name>>::new());
        let mut added_counts = BTreeMap::<u32, u64>::new();
        for (id, counts) in &self.0 {
            for (entry_index, &finding) in &counts.findings {
                let earlier = previous.get_finding(id, *entry_index);
                let uncounted_kind = compare_uncounted_findings(earlier, finding);
                let added_count = finding.carrier_count.saturating_sub(earlier.carrier_count);
                if uncounted_kind.is_some() || added_count > 0 {
                    risen_datasets.entry(*entry_index).or_default().push(id.clone());
                    *added_counts.entry(*entry_index).or_default() += u64::from(added_count);
                }
                if let Some(kind) = uncounted_kind {
                    let entry = uncounted_kinds.entry(*entry_index).or_insert(kind);
                    *entry = kind.min(*entry);
                }
            }
        }
        let previous_totals = previous.sum_datasets();
        let find_rise = |(entry_index, total): (u32, Total)| {
            let mut earlier = previous_totals.get(&entry_index).copied().unwrap_or_default();
            let kind = match added_counts.get(&entry_index).filter(|&&count| count > 0) {
                Some(added_count) => {
                    if total.carrier_count <= earlier.carrier_count {
                        earlier.carrier_count = total.carrier_count - added_count;
                    }
                    WatchEventKind::Carriers
                }
                None => *uncounted_kinds.get(&entry_index)?,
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
            let datasets =
                findings.iter().map(|&finding| DatasetCounts { findings: [(0, finding)].into(), state: None });
            SiteCounts::from_iter(datasets.enumerate().map(|(index, counts)| (index.to_string().into(), counts)))
        };
        let rise = create_counts(current).find_rises(&create_counts(previous)).pop()?;
        Some((rise.kind, rise.previous_carrier_count, rise.carrier_count))
    }

    #[test]
    fn only_a_higher_count_of_a_dataset_is_a_rise_of_carriers() {
        let [one, two] = [1, 2].map(create_count);
        assert_eq!(find_rise(&[two, one], &[one, one]), None);
        assert_eq!(find_rise(&[two, one], &[one, two]), Some((WatchEventKind::Carriers, Some(2), Some(3))));
        assert_eq!(find_rise(&[two], &[create_count(0), one]), Some((WatchEventKind::Carriers, Some(0), Some(1))));
        assert_eq!(find_rise(&[one, one], &[one, two]), Some((WatchEventKind::Carriers, Some(2), Some(3))));
        assert_eq!(find_rise(&[UNCOUNTED], &[one]), Some((WatchEventKind::Carriers, None, Some(1))));
    }

    #[test]
    fn rise_can_be_hidden_only_by_new_withdrawals_beside_new_files() {
        let create_counts = |(carrier_count, withdrawal_count, files_fingerprint)| {
            let state = Some(DataState { withdrawal_count, files_fingerprint });
            SiteCounts(
                [("d".into(), DatasetCounts { findings: [(0, create_count(carrier_count))].into(), state })].into(),
            )
        };
        let may_hide_rise = |current| create_counts(current).may_hide_rise(&create_counts((2, 5, 7)));
        assert_eq!([(2, 6, 8), (1, 6, 8)].map(may_hide_rise), [true; 2]);
        assert_eq!([(3, 6, 8), (0, 6, 8), (2, 5, 8), (2, 4, 8), (2, 6, 7)].map(may_hide_rise), [false; 5]);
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
