//! The stored findings of one watch at one site. They are kept by dataset, so that a registration replaces only its own.

use std::collections::BTreeMap;

use fedvar_api::query::VerdictReason;
use fedvar_api::watch::WatchEventKind;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::DatasetVersion;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HidingCause {
    /// A new hit can have replaced that of a withdrawn person.
    Withdrawal,
    /// No query shows how many calls are withheld.
    WithheldCalls,
}

/// The state of a dataset in which it was counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataState {
    pub withdrawal_commit_count: u32,
    pub content_version: DatasetVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDatasetCounts")]
pub struct DatasetCounts {
    pub findings: EntryFindings,
    pub state: Option<DataState>,
    /// Those that a withdrawal has taken while the dataset hides evidence without genotypes. They can return.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub hidden_findings: EntryFindings,
}

impl DatasetCounts {
    fn is_empty(&self) -> bool {
        self.findings.is_empty() && self.hidden_findings.is_empty()
    }
}

/// Version 0.4 stored only the second form.
#[derive(Deserialize)]
#[serde(untagged)]
enum StoredDatasetCounts {
    Whole {
        findings: EntryFindings,
        state: Option<DataState>,
        #[serde(default)]
        hidden_findings: EntryFindings,
    },
    Findings(EntryFindings),
}

impl From<StoredDatasetCounts> for DatasetCounts {
    fn from(stored: StoredDatasetCounts) -> Self {
        match stored {
            StoredDatasetCounts::Whole { findings, state, hidden_findings } => {
                Self { findings, state, hidden_findings }
            }
            StoredDatasetCounts::Findings(findings) => Self { findings, ..Self::default() },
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

/// Returns the most certain kind of what a dataset shows beyond `previous`. A hit that only becomes less certain is
/// nothing new.
fn compare_findings(previous: Finding, current: Finding) -> Option<WatchEventKind> {
    let count_people = |finding: Finding| u64::from(finding.carrier_count) + u64::from(finding.possible_count);
    let has_lost_carrier = current.carrier_count < previous.carrier_count;
    // What it has lost can have hidden a reason.
    let has_loss = has_lost_carrier
        || current.possible_count < previous.possible_count
        || (previous.has_uncounted_hit && !current.has_uncounted_hit);
    let new_reasons = current.reasons - previous.reasons;
    if current.carrier_count > previous.carrier_count {
        Some(WatchEventKind::Carriers)
    } else if current.has_uncounted_hit && !previous.has_uncounted_hit && !has_lost_carrier {
        Some(WatchEventKind::UncountedHit)
    } else {
        // A new carrier's call is withheld together with those of others, who can have been counted.
        let is_possible = count_people(current) > count_people(previous)
            || new_reasons.contains(VerdictReason::WithheldCalls)
            || (!new_reasons.is_empty() && !has_loss);
        is_possible.then_some(WatchEventKind::PossibleHit)
    }
}

/// Adds the evidence of `other` that has no count.
fn add_uncounted_evidence(finding: &mut Finding, other: Finding) {
    finding.has_uncounted_hit |= other.has_uncounted_hit;
    finding.reasons |= other.reasons;
}

impl FromIterator<(Name, DatasetCounts)> for SiteCounts {
    fn from_iter<I: IntoIterator<Item = (Name, DatasetCounts)>>(datasets: I) -> Self {
        Self(datasets.into_iter().filter(|(_, counts)| !counts.is_empty()).collect())
    }
}

impl SiteCounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = &Name> {
        self.0.keys()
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

    /// For dataset `id`, which hides evidence without genotypes in `state`: remembers what has vanished at a withdrawal.
    pub fn keep_hidden_findings(&mut self, previous: &Self, id: &Name, state: Option<DataState>) {
        let Some(earlier) = previous.0.get(id) else { return };
        let get_commit_count = |state: Option<DataState>| state.map(|state| state.withdrawal_commit_count);
        let has_withdrawal = get_commit_count(earlier.state) != get_commit_count(state);
        let mut hidden_findings = earlier.hidden_findings.clone();
        for (&entry_index, &finding) in earlier.findings.iter().filter(|_| has_withdrawal) {
            let current = self.get_finding(id, entry_index);
            let (has_uncounted_hit, reasons) =
                (finding.has_uncounted_hit && !current.has_uncounted_hit, finding.reasons - current.reasons);
            if has_uncounted_hit || !reasons.is_empty() {
                let lost = Finding { has_uncounted_hit, reasons, ..Finding::default() };
                add_uncounted_evidence(hidden_findings.entry(entry_index).or_default(), lost);
            }
        }
        if !hidden_findings.is_empty() {
            let counts = self.0.entry(id.clone()).or_default();
            (counts.state, counts.hidden_findings) = (state, hidden_findings);
        }
    }

    /// Makes the findings that dataset `id` no longer hides part of `previous`. Returns whether that leaves a rise
    /// without an event, although it can be a new person's.
    pub fn restore_hidden_findings(&self, previous: &mut Self, id: &Name) -> bool {
        let Some(earlier) = previous.0.get_mut(id) else { return false };
        let mut hides_rise = false;
        for (entry_index, hidden) in std::mem::take(&mut earlier.hidden_findings) {
            let (finding, current) =
                (earlier.findings.entry(entry_index).or_default(), self.get_finding(id, entry_index));
            let was_rise = compare_findings(*finding, current).is_some();
            add_uncounted_evidence(finding, hidden);
            hides_rise |= was_rise && compare_findings(*finding, current).is_none();
        }
        hides_rise
    }

    /// For datasets that have only lost people, whose values or calls can thereby become hidden: leaves `self` no rise
    /// beyond `previous` but that of a count of carriers.
    ///
    /// A new reason could hide later carriers, so it is not stored, and gives an event with the next new data.
    pub fn ignore_possible_rises(&mut self, previous: &mut Self, is_selected: impl Fn(&Name) -> bool) {
        for (id, counts) in self.0.iter_mut().filter(|(id, _)| is_selected(id)) {
            let earlier_findings = &mut previous.0.entry(id.clone()).or_default().findings;
            counts.findings.retain(|&entry_index, finding| {
                let earlier = earlier_findings.entry(entry_index).or_default();
                earlier.possible_count = finding.possible_count;
                finding.reasons &= earlier.reasons;
                *finding != Finding::default()
            });
        }
        self.0.retain(|_, counts| !counts.is_empty());
    }

    fn get_finding(&self, id: &Name, entry_index: u32) -> Finding {
        self.0.get(id).and_then(|counts| counts.findings.get(&entry_index)).copied().unwrap_or_default()
    }

    /// Returns why the new content of a dataset since `previous` can have a hit that gives no rise.
    pub fn find_hidden_rise(&self, previous: &Self) -> Option<HidingCause> {
        let find_cause = |(id, counts): (&Name, &DatasetCounts)| {
            let (earlier, current) = (previous.0.get(id)?.state?, counts.state?);
            let find_entry_cause = |(&entry_index, &finding): (&u32, &Finding)| {
                if compare_findings(previous.get_finding(id, entry_index), finding).is_some() {
                    None
                } else if current.withdrawal_commit_count != earlier.withdrawal_commit_count {
                    Some(HidingCause::Withdrawal)
                } else {
                    finding.reasons.contains(VerdictReason::WithheldCalls).then_some(HidingCause::WithheldCalls)
                }
            };
            (current.content_version != earlier.content_version)
                .then(|| counts.findings.iter().find_map(find_entry_cause))?
        };
        self.0.iter().find_map(find_cause)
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
        // By entry: the kind, the added carriers and the datasets.
        let mut rises = BTreeMap::<u32, (WatchEventKind, u64, Vec<Name>)>::new();
        for (id, counts) in &self.0 {
            for (&entry_index, &finding) in &counts.findings {
                let earlier = previous.get_finding(id, entry_index);
                let Some(kind) = compare_findings(earlier, finding) else { continue };
                let rise = rises.entry(entry_index).or_insert((kind, 0, Vec::new()));
                rise.0 = kind.min(rise.0);
                rise.1 += u64::from(finding.carrier_count.saturating_sub(earlier.carrier_count));
                rise.2.push(id.clone());
            }
        }
        let (previous_totals, totals) = (previous.sum_datasets(), self.sum_datasets());
        let build_rise = |(entry_index, (kind, added_count, datasets))| {
            let (mut earlier, total) =
                (previous_totals.get(&entry_index).copied().unwrap_or_default(), totals[&entry_index]);
            if added_count > 0 && total.carrier_count <= earlier.carrier_count {
                earlier.carrier_count = total.carrier_count - added_count;
            }
            let (previous_carrier_count, carrier_count) = (earlier.get_count(), total.get_count());
            Rise { entry_index, kind, previous_carrier_count, carrier_count, datasets }
        };
        rises.into_iter().map(build_rise).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use fedvar_api::query::VerdictReason::{Filtered, RelatedVariants, UnknownValues, WithheldCalls};

    fn create_uncounted_hit() -> Finding {
        Finding { has_uncounted_hit: true, ..Finding::default() }
    }

    fn create_possible_hit(carrier_count: u32, possible_count: u32, reasons: &[VerdictReason]) -> Finding {
        Finding { carrier_count, possible_count, reasons: reasons.iter().copied().collect(), ..Finding::default() }
    }

    fn create_count(carrier_count: u32) -> Finding {
        Finding { carrier_count, ..Finding::default() }
    }

    /// Each slice has the findings of the datasets `0`, `1` and so on.
    fn find_rise(previous: &[Finding], current: &[Finding]) -> Option<(WatchEventKind, Option<u64>, Option<u64>)> {
        let create_counts = |findings: &[Finding]| {
            let datasets =
                findings.iter().map(|&finding| DatasetCounts { findings: [(0, finding)].into(), ..Default::default() });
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
        assert_eq!(find_rise(&[create_uncounted_hit()], &[one]), Some((WatchEventKind::Carriers, None, Some(1))));
    }

    #[test]
    fn rise_of_a_count_can_be_hidden_only_by_new_withdrawals_beside_new_content() {
        let create_counts = |finding, withdrawal_commit_count, content_version| {
            let state = Some(DataState { withdrawal_commit_count, content_version });
            SiteCounts::from_iter([(
                "d".into(),
                DatasetCounts { findings: [(0, finding)].into(), state, ..Default::default() },
            )])
        };
        let previous = create_counts(create_count(2), 5, 7);
        let may_hide_rise = |(count, commit_count, version)| {
            create_counts(create_count(count), commit_count, version).find_hidden_rise(&previous).is_some()
        };
        assert_eq!([(2, 6, 8), (1, 6, 8)].map(may_hide_rise), [true; 2]);
        assert_eq!([(3, 6, 8), (2, 5, 8), (2, 6, 7)].map(may_hide_rise), [false; 3]);
        assert!(create_counts(create_possible_hit(0, 1, &[UnknownValues]), 6, 8).find_hidden_rise(&previous).is_some());
        assert_eq!(SiteCounts::default().find_hidden_rise(&previous), None);
    }

    #[test]
    fn first_hit_or_possible_hit_of_a_dataset_is_a_rise() {
        let (uncounted, possible) = (create_uncounted_hit(), create_possible_hit(0, 0, &[RelatedVariants]));
        assert_eq!(find_rise(&[], &[possible, uncounted]), Some((WatchEventKind::UncountedHit, Some(0), None)));
        assert_eq!(find_rise(&[possible], &[uncounted]), Some((WatchEventKind::UncountedHit, Some(0), None)));
        assert_eq!(find_rise(&[uncounted], &[uncounted, possible]), Some((WatchEventKind::PossibleHit, None, None)));
    }

    #[test]
    fn further_reason_or_person_is_a_possible_hit() {
        for (previous, current) in [
            (create_possible_hit(0, 0, &[Filtered]), create_possible_hit(0, 1, &[UnknownValues])),
            (create_possible_hit(0, 0, &[Filtered]), create_possible_hit(0, 0, &[Filtered, RelatedVariants])),
            (create_count(2), create_possible_hit(1, 2, &[])),
            (create_count(2), create_possible_hit(1, 0, &[WithheldCalls])),
        ] {
            assert_eq!(compare_findings(previous, current), Some(WatchEventKind::PossibleHit), "{current:?}");
        }
    }

    #[test]
    fn hit_that_becomes_less_certain_is_no_rise() {
        let (filtered, unknown) = (create_possible_hit(0, 0, &[Filtered]), create_possible_hit(0, 1, &[UnknownValues]));
        let (one, uncounted) = (create_count(1), create_uncounted_hit());
        for (previous, current) in
            [(one, uncounted), (one, filtered), (one, unknown), (uncounted, filtered), (unknown, filtered)]
        {
            assert_eq!(find_rise(&[previous], &[current]), None);
        }
    }
}
