//! The people of one dataset who carry, or are counted for, any or all entries of a list.

use fedvar_evaluate::{CombinedPeople, LookupResults, Reason, Reasons, SampleSet, SetOperation};

use super::dataset::GroupCounts;

#[derive(Default)]
struct CombinedGroup {
    carriers: SampleSet,
    people: CombinedPeople,
    /// The sum over the entries.
    allele_count: u64,
    /// In a union, the part of `allele_count` that repeats the calls of earlier entries.
    repeated_allele_count: u64,
}

#[derive(Default)]
pub(super) struct Combination {
    groups: Vec<CombinedGroup>,
    /// Those of any entry.
    unknown_quality_carriers: SampleSet,
    unknown_value_carriers: SampleSet,
    /// See [`fedvar_evaluate::LookupDetails::unfiltered_carriers`].
    unfiltered_carriers: SampleSet,
    has_hidden_record: bool,
    lookup_count: usize,
    /// The lookups whose variant a sites-only file covers.
    sites_only_count: usize,
    /// The lookups with a hit, or with a carrier whose values are unknown.
    pub carried_count: usize,
    /// Those that apply to an entry with a hit too.
    pub reasons: Reasons,
}

impl Combination {
    /// Adds one task, and takes the carriers out of its `results`. `people` is by group, or empty for nobody.
    pub fn add_task(
        &mut self,
        results: &mut LookupResults,
        mut people: Vec<CombinedPeople>,
        group_count: usize,
        operation: SetOperation,
    ) {
        self.groups.resize_with(group_count, CombinedGroup::default);
        people.resize_with(group_count, CombinedPeople::default);
        for (group, mut people) in self.groups.iter_mut().zip(people) {
            if operation == SetOperation::Union {
                group.repeated_allele_count += people.allele_counts.drain(..).map(|entry| entry.1).sum::<u64>();
            }
            match self.lookup_count {
                0 => group.people = people,
                _ => group.people.merge(&people, operation),
            }
        }
        for (length, result) in results.runs_mut() {
            let details = result.details.get_or_insert_default();
            self.reasons |= result.reasons & Reason::RelatedVariants;
            if result.counts.has_uncounted_evidence() && result.counts.carrier_count == 0 {
                self.reasons |= Reason::NoGenotypes;
            }
            self.has_hidden_record |= details.has_hidden_record;
            self.unknown_quality_carriers.insert_all(&std::mem::take(&mut details.unknown_quality_carriers));
            for (combined_people, people) in [
                (&mut self.unknown_value_carriers, std::mem::take(&mut details.unknown_value_carriers)),
                (&mut self.unfiltered_carriers, std::mem::take(&mut details.unfiltered_carriers)),
            ] {
                match self.lookup_count {
                    0 => *combined_people = people,
                    _ => operation.combine_sets(combined_people, &people),
                }
            }
            if !details.related_variants.is_empty() {
                self.reasons |= Reason::RelatedVariants;
            }
            let mut carrier_sets = std::mem::take(&mut details.carriers).into_iter();
            for (index, group) in self.groups.iter_mut().enumerate() {
                let carriers = carrier_sets.next().unwrap_or_default();
                match self.lookup_count {
                    0 => group.carriers = carriers,
                    _ => operation.combine_sets(&mut group.carriers, &carriers),
                }
                let counts = details.group_counts.get(index).unwrap_or(&result.counts);
                group.allele_count += u64::from(*length) * u64::from(counts.allele_count.cast_unsigned());
            }
            self.lookup_count += *length as usize;
            let is_carried = result.counts.exists() || result.reasons.contains(Reason::UnknownValues);
            self.carried_count += *length as usize * usize::from(is_carried);
            self.sites_only_count += *length as usize * usize::from(result.is_covered_by_sites_only_file);
        }
    }

    /// Returns whether, in an intersection, one person is genotyped for all of `variant_count` variants, or
    /// sites-only files cover them all.
    pub fn is_genotyped(&self, variant_count: usize) -> bool {
        let has_person = self.groups.iter().any(|group| !group.people.genotyped_people.is_empty());
        self.lookup_count == variant_count && has_person || self.sites_only_count == variant_count
    }

    /// Returns whether, in an intersection of `variant_count` variants, `pass_only` or `calls` may hide a carrier.
    pub fn may_hide_carrier(&self, variant_count: usize) -> bool {
        let visible_count: u64 = self.groups.iter().map(|group| group.carriers.count_samples()).sum();
        let hides_carrier =
            self.unfiltered_carriers.count_samples() > visible_count + self.unknown_value_carriers.count_samples();
        self.has_hidden_record || (hides_carrier && self.lookup_count == variant_count)
    }

    pub fn count_unknown_value_carriers(&self, operation: SetOperation, variant_count: usize) -> u64 {
        let has_people = operation == SetOperation::Union || self.lookup_count == variant_count;
        if has_people { self.unknown_value_carriers.count_samples() } else { 0 }
    }

    pub fn count_unknown_quality_carriers(&self, operation: SetOperation, variant_count: usize) -> u64 {
        let has_people = operation == SetOperation::Union || self.lookup_count == variant_count;
        let groups = self.groups.iter().filter(|_| has_people);
        groups.map(|group| self.unknown_quality_carriers.intersect(&group.carriers).count_samples()).sum()
    }

    /// A dataset has fewer lookups than `variant_count` if it lacks the contig of a variant.
    pub fn count_groups(&self, operation: SetOperation, variant_count: usize) -> Vec<GroupCounts> {
        let count_group = |group: &CombinedGroup| GroupCounts {
            sample_count: group.people.counted_people.count_samples(),
            carrier_count: group.carriers.count_samples(),
            allele_count: match operation {
                SetOperation::Union => group.allele_count.saturating_sub(group.repeated_allele_count),
                SetOperation::Intersection => group.people.allele_counts.iter().map(|entry| entry.1).sum(),
            },
        };
        let has_people = operation == SetOperation::Union || self.lookup_count == variant_count;
        self.groups.iter().filter(|_| has_people).map(count_group).collect()
    }
}
