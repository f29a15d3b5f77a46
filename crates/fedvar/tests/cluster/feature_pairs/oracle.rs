//! The expected result of a question by docs/reference/counts.md, docs/reference/verdicts.md and docs/reference/filters.md, person by person.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use fedvar_api::query::Combine;
use fedvar_consequence::Match;
use fedvar_evaluate::VariantCounts;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::AnswerDetail::{self, Count, Exists, Records};
use itertools::Itertools;
use serde_json::{Value, json};

use super::composites::{RegionConditions, exhausts_search, has_region_composite, has_variant_composite};
use super::federation::{Dataset, PAUSED_SITE_INDEX, get_status, lift_variant};
use super::fields::{Evidence, build_count_fields, build_verdict_fields, compute_carrier_frequency, merge_fields};
use super::filter::has_same_type;
use super::flanks::Flank;
use super::memo::Memo;
use super::people_model::{Model, Predicate, is_structural};
use super::question::{Question, Target};

const MAX_RELATED_VARIANT_COUNT: usize = 20;

/// The people of one dataset whom a question counts.
#[derive(Clone)]
pub struct Cohort<'a> {
    pub dataset: &'a Dataset,
    people: Vec<u32>,
    /// Those of all groups, if the target is a variant or a list.
    lookup_people: Option<Vec<u32>>,
    /// Those without a status, if the question selects by it.
    undecided_people: Vec<u32>,
}

/// What one cohort shows about one variant.
#[derive(Clone, Default)]
struct Lookup {
    counts: VariantCounts,
    /// In the order of the cohort's people.
    person_counts: Vec<VariantCounts>,
    /// Those of the cohort's people, by their index, whose one copy can be two.
    open_dosage_indexes: Vec<usize>,
    covered_count: usize,
    has_sites_only_file: bool,
    is_listed: bool,
    has_line_call: bool,
    has_withdrawn_evidence: bool,
    has_witness: bool,
}

/// What the model of one dataset has given. Each key starts with the people, and has the dataset's coordinates.
#[derive(Default)]
pub struct ModelCache {
    variants: OnceLock<BTreeSet<Variant>>,
    extended_queries: Memo<(Vec<u32>, Variant), Variant>,
    /// The key ends with the variants that match.
    lookups: Memo<(Vec<u32>, Variant, Vec<Variant>), Lookup>,
    composites: Memo<(Vec<u32>, Variant), bool>,
    region_witnesses: Memo<(Vec<u32>, Interval, bool), bool>,
}

impl Lookup {
    fn supports_absence(&self) -> bool {
        self.has_witness || self.has_sites_only_file
    }

    /// Returns whether a structural variant exists or is uncalled, so that it can be a related variant.
    fn is_related(&self) -> bool {
        self.counts.exists() || self.is_listed && !self.has_line_call && !self.has_withdrawn_evidence
    }
}

fn matches_query(query: &Variant, variant: &Variant) -> bool {
    let is_subtype = variant.alternate.starts_with(&query.alternate.replace('>', ":"));
    (variant.position, &variant.reference) == (query.position, &query.reference)
        && (variant.alternate == query.alternate || is_structural(query) && is_subtype)
}

/// Yields the span and the dosage of each two structural `calls` that have neither near ends nor a reciprocal overlap.
fn list_different_pairs(calls: &[(Interval, i32)]) -> impl Iterator<Item = (Interval, i32)> {
    calls.iter().array_combinations().filter_map(|[&(left, left_dosage), &(right, right_dosage)]| {
        let mut ends = itertools::iproduct!([left.start, left.end], [right.start, right.end]);
        let is_different = ends.all(|(first, second)| first.abs_diff(second) > 100)
            && 2 * left.intersect(right)?.base_count() < left.base_count().max(right.base_count());
        is_different.then(|| (left.enclose(right), left_dosage + right_dosage))
    })
}

/// Returns the highest dosage of up to `max_count` structural `calls` that are over 100 bases from each other.
fn sum_distant_calls(calls: &[(Interval, i32)], max_count: i32) -> i32 {
    let sum_from = |&(span, dosage): &(Interval, i32)| {
        let later_calls = Vec::from_iter(calls.iter().copied().filter(|(other, _)| other.start > span.end + 100));
        dosage + sum_distant_calls(&later_calls, max_count - 1)
    };
    calls.iter().take_while(|_| max_count > 0).map(sum_from).max().unwrap_or(0)
}

impl Cohort<'_> {
    /// Returns the span of each structural record of `person`, with their copies of those of its ALTs that are in `variants`.
    fn list_record_copies(&self, person: u32, variants: &[Variant]) -> Vec<(Interval, i32)> {
        let (mut calls, is_kept) =
            (Vec::new(), |variant: &Variant| is_structural(variant) && variants.contains(variant));
        for (file, record) in self.dataset.model.list_lines(&is_kept).filter(|_| !self.dataset.is_lifted) {
            for column in file.list_columns(person) {
                let is_copy =
                    |&&index: &&usize| record.variants.iter().any(|entry| entry.0 == index && is_kept(&entry.1));
                calls.push((record.span, record.calls[column].alleles.iter().flatten().filter(is_copy).count() as i32));
            }
        }
        calls.retain(|&(_, copy_count)| copy_count > 0);
        calls
    }

    fn map_variant(&self, variant: &Variant) -> Option<Variant> {
        let local = if self.dataset.is_lifted { lift_variant(variant)? } else { variant.clone() };
        Some(match self.lookup_people.as_ref().filter(|_| is_structural(variant)) {
            Some(people) => self.dataset.cache.extended_queries.get_or_compute((people.clone(), local.clone()), || {
                self.dataset.model.extend_query(people, &local, &|other| matches_query(&local, other))
            }),
            None => local,
        })
    }

    fn get_variants(&self) -> &BTreeSet<Variant> {
        self.dataset.cache.variants.get_or_init(|| self.dataset.model.list_variants())
    }

    fn is_covered(&self, interval: Interval, types: &[bool]) -> bool {
        let mut files = self.dataset.model.list_covering_files(interval, types);
        files.any(|file| file.people.is_empty() || file.people.iter().any(|person| self.people.contains(person)))
    }

    /// `variant` and `is_match` are in the query's assembly.
    fn look_up_variant(&self, variant: &Variant, is_match: Predicate) -> Lookup {
        let is_lifted = self.dataset.is_lifted;
        let Some(local) = self.map_variant(variant) else {
            return Lookup { person_counts: vec![VariantCounts::default(); self.people.len()], ..Lookup::default() };
        };
        let is_match =
            &|other: &Variant| if is_lifted { *other == local && is_match(variant) } else { is_match(other) };
        let matches = self.get_variants().iter().filter(|other| is_match(other)).cloned().collect();
        let key = (self.people.clone(), local.clone(), matches);
        self.dataset.cache.lookups.get_or_compute(key, || self.compute_lookup(&local, is_match))
    }

    /// `local` and `is_match` are in the dataset's assembly.
    fn compute_lookup(&self, local: &Variant, is_match: Predicate) -> Lookup {
        let model = &self.dataset.model;
        let types = [is_structural(local)];
        let mut lookup = Lookup {
            counts: model.count_people(&[], local, is_match),
            has_sites_only_file: model.list_covering_files(local.span(), &types).any(|file| file.people.is_empty()),
            is_listed: model.is_listed(&self.people, is_match),
            has_line_call: model.has_line_call(&self.people, is_match),
            has_withdrawn_evidence: model.has_withdrawn_evidence(&self.people, is_match),
            has_witness: model.has_witness(&self.people, local, is_match),
            ..Lookup::default()
        };
        for &person in &self.people {
            let (counts, is_covered) = model.count_person(person, local, is_match);
            lookup.counts += counts;
            let is_open = model.has_call_of_allele(&[person], is_match, |call, index| {
                call.has_open_dosage && call.alleles.contains(&Some(index))
            });
            lookup
                .open_dosage_indexes
                .extend((is_open && counts.allele_count == 1).then_some(lookup.person_counts.len()));
            lookup.person_counts.push(counts);
            lookup.covered_count += usize::from(is_covered);
        }
        lookup
    }
}

/// Returns whether a dataset lists a variant without a called or unlisted person, and no dataset has a called one.
fn is_listed_without_genotypes(lookups: &[Lookup]) -> bool {
    lookups.iter().any(|lookup| lookup.is_listed && !lookup.counts.has_genotypes())
        && lookups.iter().all(|lookup| lookup.counts.called_sample_count == 0)
}

#[derive(Clone)]
pub struct Oracle<'a> {
    question: &'a Question,
    /// Those of the consulted datasets at complete sites.
    pub cohorts: Vec<Cohort<'a>>,
    pub is_complete: bool,
    /// The consulted datasets, with those at the incomplete site.
    consulted_datasets: Vec<&'a Dataset>,
    common_variants: BTreeSet<Variant>,
    /// Those of `common_variants` that are rare with all people of their carriers' datasets.
    possibly_rare_variants: BTreeSet<Variant>,
    max_rare_carrier_count: usize,
    /// A miss is compared with that among all calls.
    compares_all_calls: bool,
    common_flanks: Vec<Flank>,
}

impl<'a> Oracle<'a> {
    pub fn new(question: &'a Question, datasets: &[&'a Dataset]) -> Self {
        let discloses_people = question.selects_affected
            || question.groups_by_status
            || question.max_carrier_frequency.is_some()
            || question.min_dosage.is_some()
            || matches!(question.target, Target::List(_, Some(_)));
        let is_lifted = match &question.target {
            Target::Variant(query) => lift_variant(query).is_some(),
            Target::List(queries, Some(Combine::All)) => queries.iter().all(|query| lift_variant(query).is_some()),
            Target::List(queries, _) => queries.iter().any(|query| lift_variant(query).is_some()),
            Target::Regions(_) => false,
        };
        let mut consulted_datasets = datasets.to_vec();
        consulted_datasets
            .retain(|dataset| (dataset.max_detail != Exists || !discloses_people) && (is_lifted || !dataset.is_lifted));
        let read_datasets = consulted_datasets.iter().filter(|dataset| dataset.site_index != PAUSED_SITE_INDEX);
        let is_lookup = !matches!(question.target, Target::Regions(_));
        let cohorts = Vec::from_iter(read_datasets.map(|&dataset| Cohort {
            dataset,
            people: dataset.people.clone(),
            lookup_people: is_lookup.then(|| dataset.people.clone()),
            undecided_people: Vec::new(),
        }));
        let is_complete = cohorts.len() == consulted_datasets.len();
        let person_count: usize = cohorts.iter().map(|cohort| cohort.people.len()).sum();
        // One carrier never shows that a variant exceeds a positive limit.
        let singleton_count = i32::from(question.max_carrier_frequency > Some(0.0));
        let max_carrier_count = (question.max_carrier_frequency.unwrap_or(0.0) * person_count as f64) as usize;
        let mut oracle = Self {
            max_rare_carrier_count: max_carrier_count.max(singleton_count as usize),
            question,
            cohorts,
            is_complete,
            consulted_datasets,
            common_variants: BTreeSet::new(),
            possibly_rare_variants: BTreeSet::new(),
            compares_all_calls: true,
            common_flanks: Vec::new(),
        };
        if question.max_carrier_frequency.is_some() && !is_lookup {
            let variants = oracle.list_unlifted_variants();
            let flanks = variants.iter().filter_map(Flank::from_variant);
            oracle.common_flanks =
                flanks.filter(|flank| oracle.count_flank_carriers(flank) > oracle.max_rare_carrier_count).collect();
        }
        for (variant, locus) in question
            .max_carrier_frequency
            .iter()
            .flat_map(|_| oracle.list_variants(&question.target))
            .collect::<Vec<_>>()
        {
            let mut counts = oracle.sum_counts(&locus, &|other| *other == variant, Count);
            let hidden_count = (counts.filtered_carrier_count * i32::from(question.pass_only))
                .max(oracle.count_low_quality_carriers(&variant))
                .min(counts.missing_sample_count);
            let starts_in_region = matches!(&question.target, Target::Regions(regions)
                if overlaps_any(regions, Interval::new(variant.position, variant.position)));
            if starts_in_region
                && !counts.exists()
                && hidden_count > singleton_count
                && Some(f64::from(hidden_count) / person_count as f64) > question.max_carrier_frequency
            {
                oracle.common_variants.insert(variant);
            } else if compute_carrier_frequency(&counts) > question.max_carrier_frequency {
                if !is_lookup && (question.pass_only || question.is_high_quality) {
                    counts.unlisted_sample_count += counts.missing_sample_count;
                }
                for cohort in oracle.list_counted_cohorts(Count).filter(|_| !is_lookup) {
                    let own_counts = cohort.look_up_variant(&locus, &|other| *other == variant).counts;
                    if own_counts.carrier_count > own_counts.off_target_carrier_count {
                        counts.unlisted_sample_count +=
                            cohort.people.len() as i32 - own_counts.count_genotyped_people();
                    }
                }
                let is_singleton =
                    !is_lookup && counts.carrier_count - counts.off_target_carrier_count == singleton_count;
                if is_singleton || compute_carrier_frequency(&counts) <= question.max_carrier_frequency {
                    oracle.possibly_rare_variants.insert(variant.clone());
                }
                oracle.common_variants.insert(variant);
            }
        }
        if question.selects_affected {
            oracle = oracle.select_status(Some("affected"));
            for cohort in &mut oracle.cohorts {
                cohort.lookup_people = is_lookup.then(|| cohort.people.clone());
                cohort.undecided_people = cohort.dataset.people.clone();
                cohort.undecided_people.retain(|&person| get_status(person).is_none());
            }
        }
        oracle
    }

    /// Returns the people who would carry `variant`, which has no carrier, without `calls`.
    fn count_low_quality_carriers(&self, variant: &Variant) -> i32 {
        let count_own = |cohort: &Cohort| {
            let model = &cohort.dataset.unfiltered.as_ref()?.model;
            let model = Model { pass_only: self.question.pass_only, ..model.clone() };
            Some(model.count_people(&cohort.people, variant, &|other| other == variant).carrier_count)
        };
        self.cohorts.iter().filter(|_| self.question.is_high_quality).filter_map(count_own).sum()
    }

    /// Returns whether a dataset is consulted for `query`, or for the regions if it is `None`.
    pub fn has_consulted_dataset(&self, query: Option<&Variant>) -> bool {
        self.consulted_datasets.iter().any(|dataset| !dataset.is_lifted || query.and_then(lift_variant).is_some())
    }

    /// Returns the oracle of a site or a dataset by itself.
    pub fn select_datasets(&self, is_selected: impl Fn(&Dataset) -> bool) -> Self {
        let cohorts = self.cohorts.iter().filter(|cohort| is_selected(cohort.dataset)).cloned().collect();
        Self { cohorts, is_complete: true, ..self.clone() }
    }

    pub fn select_status(&self, status: Option<&str>) -> Self {
        let mut oracle = self.clone();
        oracle.cohorts.iter_mut().for_each(|cohort| cohort.people.retain(|&person| get_status(person) == status));
        oracle
    }

    /// Returns what the people without a status show about `target` in each dataset that leaves out any for that reason.
    fn evaluate_undecided(&self, target: &Target) -> Vec<Evidence> {
        let mut oracle = self.clone();
        oracle.cohorts.retain(|cohort| !cohort.undecided_people.is_empty());
        for cohort in &mut oracle.cohorts {
            cohort.people = std::mem::take(&mut cohort.undecided_people);
            cohort.lookup_people.iter_mut().for_each(|people| people.clone_from(&cohort.people));
        }
        let evaluate_cohort = |cohort: &Cohort| {
            oracle.select_datasets(|dataset| dataset.id == cohort.dataset.id).evaluate_target(target).0
        };
        oracle.cohorts.iter().map(evaluate_cohort).collect()
    }

    /// If the question hides calls, returns the oracles of the people of `cohort` alone, as it sees them and with all calls.
    fn show_all_calls(&self, cohort: &Cohort<'a>) -> Option<[Self; 2]> {
        let datasets = [cohort.dataset, cohort.dataset.unfiltered.as_deref().filter(|_| self.compares_all_calls)?];
        Some(datasets.map(|dataset| Self {
            cohorts: vec![Cohort { dataset, undecided_people: Vec::new(), ..cohort.clone() }],
            compares_all_calls: false,
            ..self.clone()
        }))
    }

    /// Returns whether somebody may carry all of `queries` in calls that the question hides.
    pub fn may_hide_carrier(&self, queries: &[Variant]) -> bool {
        let undecided_cohorts =
            self.cohorts.iter().filter(|cohort| !cohort.undecided_people.is_empty()).map(|cohort| {
                let people = cohort.undecided_people.clone();
                Cohort { lookup_people: Some(people.clone()), people, ..cohort.clone() }
            });
        let mut oracles =
            self.cohorts.iter().cloned().chain(undecided_cohorts).filter_map(|cohort| self.show_all_calls(&cohort));
        oracles.any(|oracles| {
            let has_hidden_record = |query| {
                let [own, all] = oracles.each_ref().map(|oracle| oracle.evaluate_variant(query).0);
                let is_excluded = |evidence: &Evidence| evidence.is_excluded && !self.is_rejected(query);
                all.has_related_variants && !own.has_related_variants
                    || is_excluded(&all) && !is_excluded(&own)
                    || all.has_uncounted_evidence && !own.has_uncounted_evidence
            };
            let [own_count, count] = oracles
                .each_ref()
                .map(|oracle| oracle.evaluate_list(queries, Some(Combine::All)).1["carrier_count"].as_u64());
            count.unwrap_or(0) > own_count.unwrap_or(0) || queries.iter().any(has_hidden_record)
        })
    }

    /// Returns whether a file of a counted person, or a sites-only file, covers a part of `target`.
    pub fn is_covered(&self, target: &Target) -> bool {
        self.cohorts.iter().any(|cohort| match target {
            Target::Variant(query) => {
                cohort.map_variant(query).is_some_and(|query| cohort.is_covered(query.span(), &[is_structural(&query)]))
            }
            Target::List(queries, _) => queries.iter().any(|query| self.is_covered(&Target::Variant(query.clone()))),
            Target::Regions(regions) => regions.iter().any(|&region| cohort.is_covered(region, self.list_types())),
        })
    }

    /// Returns whether `target`, or an entry of it, has no hit but a related, an uncalled or a filtered variant.
    pub fn has_possible_hit(&self, target: &Target) -> bool {
        match target {
            Target::List(queries, combine) => {
                let entries = Vec::from_iter(queries.iter().map(|query| self.evaluate_variant(query).0));
                // Where every entry exists, uncounted evidence or a related variant can be that of a carrier of all.
                let may_have_carrier = *combine == Some(Combine::All)
                    && entries.iter().all(|entry| entry.has_hit)
                    && entries.iter().any(|entry| entry.has_uncounted_evidence || entry.has_related_variants);
                may_have_carrier || entries.iter().any(Evidence::has_possible_hit)
            }
            _ => self.evaluate_target(target).0.has_possible_hit(),
        }
    }

    /// Returns whether `filter` leaves out `target`, or an entry of it.
    pub fn is_excluded(&self, target: &Target) -> bool {
        self.evaluate_target(target).0.is_excluded
    }

    fn list_types(&self) -> &'static [bool] {
        self.question.filter.map_or(&[false, true], |filter| filter.list_covered_types())
    }

    fn is_kept(&self, variant: &Variant) -> bool {
        self.question.filter.is_none_or(|filter| filter.keeps_variant(variant))
            && !self.common_variants.contains(variant)
    }

    fn is_rejected(&self, query: &Variant) -> bool {
        self.question.filter.is_some_and(|filter| filter.rejects_query(query))
            || !is_structural(query) && self.common_variants.contains(query)
    }

    /// Returns one lookup for each cohort.
    fn list_lookups(&self, variant: &Variant, is_match: Predicate) -> Vec<Lookup> {
        self.cohorts.iter().map(|cohort| cohort.look_up_variant(variant, is_match)).collect()
    }

    fn list_counted_cohorts(&self, kind: AnswerDetail) -> impl Iterator<Item = &Cohort<'a>> {
        self.cohorts.iter().filter(move |cohort| cohort.dataset.max_detail >= kind)
    }

    fn sum_counts(&self, variant: &Variant, is_match: Predicate, kind: AnswerDetail) -> VariantCounts {
        let mut counts = VariantCounts::default();
        self.list_counted_cohorts(kind).for_each(|cohort| counts += cohort.look_up_variant(variant, is_match).counts);
        counts
    }

    fn count_flank_carriers(&self, flank: &Flank) -> usize {
        let count_carriers = |cohort: &Cohort| flank.list_carriers(&cohort.dataset.model, &cohort.people).len();
        self.cohorts.iter().map(count_carriers).sum()
    }

    /// Returns whether one of the people may carry a symbolic allele that passes the filter, and that is in `regions`
    /// in another placement.
    fn has_flank_in(&self, regions: &[Interval]) -> bool {
        let passes_filter = |variant: &&Variant| {
            self.question
                .filter
                .is_none_or(|filter| filter.keeps_variant(variant) || filter.keeps_other_reading(variant))
        };
        self.list_unlifted_variants().iter().filter(passes_filter).filter_map(Flank::from_variant).any(|flank| {
            overlaps_any(regions, flank.interval)
                && !self.common_flanks.contains(&flank)
                && self.cohorts.iter().any(|cohort| flank.has_possible_carrier(&cohort.dataset.model, &cohort.people))
        })
    }

    fn list_unlifted_variants(&self) -> BTreeSet<Variant> {
        let cohorts = self.cohorts.iter().filter(|cohort| !cohort.dataset.is_lifted);
        cohorts.flat_map(|cohort| cohort.get_variants()).cloned().collect()
    }

    /// Returns the kept variants of `target`, each with the variant whose span decides who is covered.
    fn list_variants(&self, target: &Target) -> BTreeMap<Variant, Variant> {
        let variants = self.list_unlifted_variants().into_iter();
        let mut pairs: BTreeMap<_, _> = match target {
            Target::Variant(query) if !is_structural(query) => [(query.clone(), query.clone())].into(),
            Target::Variant(query) => variants
                .filter(|variant| matches_query(query, variant))
                .map(|variant| (variant, query.clone()))
                .collect(),
            Target::List(queries, _) => {
                queries.iter().flat_map(|query| self.list_variants(&Target::Variant(query.clone()))).collect()
            }
            Target::Regions(regions) => {
                let variants = variants.filter(|variant| regions.iter().any(|region| region.overlaps(variant.span())));
                variants.map(|variant| (variant.clone(), variant)).collect()
            }
        };
        pairs.retain(|variant, _| self.is_kept(variant));
        pairs
    }

    fn list_rows(&self, target: &Target) -> Vec<Value> {
        let mut rows = Vec::new();
        for (variant, locus) in self.list_variants(target) {
            let counts = self.sum_counts(&locus, &|other| *other == variant, Records);
            let key = json!({"position": variant.position, "end": variant.end, "alt": variant.alternate});
            rows.extend(counts.exists().then(|| merge_fields(key, build_count_fields(&counts))));
        }
        rows
    }

    fn evaluate_target(&self, target: &Target) -> (Evidence, Value) {
        match target {
            Target::Variant(query) => self.evaluate_variant(query),
            Target::List(queries, combine) => self.evaluate_list(queries, *combine),
            Target::Regions(regions) => self.evaluate_regions(regions),
        }
    }

    pub fn compute_result(&self, target: &Target) -> Value {
        let (evidence, mut fields) = self.evaluate_target(target);
        if self.question.kind == Records {
            let rows = self.list_rows(target);
            fields = merge_fields(fields, json!({"variant_count": rows.len(), "records": rows}));
        }
        let is_uncovered = |cohort: &&Cohort| {
            let is_consulted = !matches!(target, Target::Variant(query) if cohort.map_variant(query).is_none());
            is_consulted && !self.select_datasets(|dataset| dataset.id == cohort.dataset.id).is_covered(target)
        };
        fields["uncovered_datasets"] =
            self.cohorts.iter().filter(is_uncovered).map(|cohort| cohort.dataset.id.as_str()).collect();
        merge_fields(fields, build_verdict_fields(evidence, self.is_complete))
    }

    /// Returns the counts of a group, which has only counted people, so that none is null.
    pub fn compute_group(&self, target: &Target) -> Value {
        if let Target::Variant(query) = target {
            let counts = self.sum_counts(query, &|other| matches_query(query, other) && self.is_kept(other), Count);
            return build_count_fields(&VariantCounts { uncounted_evidence_count: 0, ..counts });
        }
        let fields = self.evaluate_target(target).1;
        let get_count = |name| (name, fields[name].as_u64().unwrap_or(0));
        ["sample_count", "carrier_count", "allele_count"].into_iter().map(get_count).collect()
    }

    /// Apart from composites, only symbolic queries have related variants here.
    /// They have no end, so the distance of POS decides.
    fn list_related_lookups(&self, query: &Variant) -> Vec<Vec<Lookup>> {
        let variants = self.list_unlifted_variants().into_iter().filter(|variant| {
            has_same_type(query, variant)
                && variant.position.abs_diff(query.position) <= 100
                && !matches_query(query, variant)
        });
        variants.map(|variant| self.list_lookups(&variant, &|other| *other == variant)).collect()
    }

    /// Returns the entries of `related_variants`, without its limit.
    fn list_related_entries(&self, related_lookups: &[Vec<Lookup>]) -> Vec<Value> {
        let build_entry = |lookups: &Vec<Lookup>| {
            let is_disclosed = |cohort: &Cohort| cohort.dataset.max_detail >= self.question.kind.max(Count);
            let lookups = self.cohorts.iter().zip(lookups).filter(|(cohort, _)| is_disclosed(cohort));
            let lookups = Vec::from_iter(lookups.map(|(_, lookup)| lookup).filter(|lookup| lookup.is_related()));
            let carrier_count: i32 = lookups.iter().map(|lookup| lookup.counts.carrier_count).sum();
            (!lookups.is_empty()).then(|| json!({"carrier_count": (carrier_count > 0).then_some(carrier_count)}))
        };
        related_lookups.iter().filter_map(build_entry).collect()
    }

    fn evaluate_variant(&self, query: &Variant) -> (Evidence, Value) {
        let (kind, is_match) =
            (self.question.kind, &|other: &Variant| matches_query(query, other) && self.is_kept(other));
        let (mut lookups, mut has_hidden_hit) = (self.list_lookups(query, is_match), false);
        for (cohort, lookup) in self.cohorts.iter().zip(&mut lookups).filter(|(_, lookup)| !lookup.counts.exists()) {
            let Some(oracles) = self.show_all_calls(cohort) else { continue };
            let [own, all] = oracles.each_ref().map(|oracle| oracle.evaluate_variant(query).0);
            has_hidden_hit |= all.shows_more_than(&own);
            if !all.has_hit {
                let all_lookup = oracles[1].cohorts[0].look_up_variant(query, is_match);
                lookup.has_witness &= all_lookup.has_witness;
                lookup.is_listed |= all_lookup.is_listed && all_lookup.counts.called_sample_count == 0;
            }
        }
        let unfiltered_lookups = self.list_lookups(query, &|other| matches_query(query, other));
        let has_lookup = |is_selected: fn(&Lookup) -> bool| lookups.iter().any(is_selected);
        let has_hit = has_lookup(|lookup| lookup.counts.exists());
        let is_filtered =
            !has_hit && (self.is_rejected(query) || unfiltered_lookups.iter().any(|lookup| lookup.counts.exists()));
        let is_uncalled_structural = is_structural(query)
            && has_lookup(|lookup| lookup.is_listed)
            && !has_lookup(|lookup| lookup.counts.called_sample_count > 0);
        let related_lookups = self.list_related_lookups(query);
        let has_composite = self.cohorts.iter().any(|cohort| {
            let (model, people) = (&cohort.dataset.model, &cohort.people);
            cohort.map_variant(query).is_some_and(|query| {
                cohort.dataset.cache.composites.get_or_compute((people.clone(), query.clone()), || {
                    has_variant_composite(model, people, &query) || exhausts_search(model, people, &query)
                })
            })
        });
        let mut evidence = Evidence {
            has_hit,
            has_carrier: has_lookup(|lookup| lookup.counts.carrier_count > 0),
            has_uncounted_evidence: has_lookup(|lookup| lookup.counts.has_uncounted_evidence()),
            is_excluded: is_filtered,
            is_filtered: is_filtered || !has_hit && has_hidden_hit,
            lacks_genotypes: !has_lookup(Lookup::supports_absence),
            is_uncalled: is_listed_without_genotypes(&lookups) || is_uncalled_structural,
            has_related_variants: has_composite
                || related_lookups.iter().flatten().any(|lookup| lookup.is_related() || lookup.has_withdrawn_evidence)
                || unfiltered_lookups.iter().any(|lookup| lookup.has_withdrawn_evidence),
            ..Evidence::default()
        };
        for undecided in self.evaluate_undecided(&Target::Variant(query.clone())) {
            evidence.has_unknown_values |= undecided.has_carrier;
            evidence.add_undecided_related(undecided);
            evidence.is_filtered |= !has_hit && undecided.is_filtered;
        }
        if evidence.is_filtered {
            (evidence.lacks_genotypes, evidence.is_uncalled) = (false, false);
        }
        let (mut uncounted_ids, mut covered_count) = (Vec::new(), 0);
        for (Cohort { dataset, .. }, lookup) in self.cohorts.iter().zip(&lookups) {
            if lookup.counts.has_uncounted_evidence() || lookup.counts.exists() && dataset.max_detail < kind {
                uncounted_ids.push(&dataset.id);
            }
            covered_count += if dataset.max_detail < kind { 0 } else { lookup.covered_count };
        }
        let mut counts = self.sum_counts(query, is_match, kind);
        counts.uncounted_evidence_count = uncounted_ids.len() as i32;
        let mut fields = match kind {
            Exists => json!({"sample_count": covered_count}),
            Count if is_filtered => {
                json!({"sample_count": counts.count_samples(), "carrier_count": null, "allele_count": null})
            }
            Count => build_count_fields(&counts),
            Records => json!({"sample_count": counts.count_samples()}),
        };
        let related_entries = self.list_related_entries(&related_lookups);
        if (kind == Count || !has_hit && !evidence.is_absent())
            && related_entries.len() <= MAX_RELATED_VARIANT_COUNT
            && !has_composite
        {
            fields["related_variants"] = related_entries.into();
        }
        (evidence, merge_fields(fields, json!({"uncounted_datasets": uncounted_ids})))
    }

    fn evaluate_list(&self, queries: &[Variant], combine: Option<Combine>) -> (Evidence, Value) {
        let is_valid = |query: &&Variant| self.has_consulted_dataset(Some(query));
        let compute_entry = |query| match is_valid(&query) {
            true => self.compute_result(&Target::Variant(query.clone())),
            false => json!({"error": {"code": "no_coverage"}}),
        };
        let results: Vec<_> = queries.iter().map(compute_entry).collect();
        let entries: Vec<_> = queries.iter().filter(is_valid).map(|query| self.evaluate_variant(query).0).collect();
        let list_misses = || entries.iter().filter(|entry| !entry.has_hit);
        let mut evidence = Evidence {
            has_hit: entries.iter().any(|entry| entry.has_hit),
            lacks_genotypes: list_misses().any(|entry| entry.lacks_genotypes),
            is_uncalled: list_misses().any(|entry| entry.is_uncalled),
            has_related_variants: entries.iter().any(|entry| entry.has_related_variants),
            is_filtered: entries.iter().any(|entry| entry.is_filtered),
            is_excluded: entries.iter().any(|entry| entry.is_excluded),
            has_unknown_values: entries.iter().any(|entry| entry.has_unknown_values),
            has_invalid_entry: entries.len() < queries.len(),
            ..Evidence::default()
        };
        let Some(combine) = combine else { return (evidence, json!({"variants": results})) };
        let required_count = if combine == Combine::All { queries.len() } else { 1 };
        let (mut sample_count, mut carrier_count, mut allele_count, mut is_genotyped) = (0, 0, 0, false);
        let mut has_unknown_carriers =
            results.iter().any(|result| result["exists"] == true && result["carrier_count"].is_null());
        for cohort in &self.cohorts {
            let look_up_query =
                |query| cohort.look_up_variant(query, &|other| matches_query(query, other) && self.is_kept(other));
            let lookups: Vec<_> = queries.iter().filter(|query| !self.is_rejected(query)).map(look_up_query).collect();
            // A call adds its copies for the first entry that matches it.
            let look_up_new_calls = |query: &Variant| {
                let is_counted =
                    |other: &Variant| queries.iter().any(|earlier| earlier < query && matches_query(earlier, other));
                cohort.look_up_variant(query, &|other| {
                    matches_query(query, other) && self.is_kept(other) && !is_counted(other)
                })
            };
            let new_lookups: Vec<_> =
                queries.iter().filter(|query| !self.is_rejected(query)).map(look_up_new_calls).collect();
            for index in 0..cohort.people.len() {
                let list_counts = || lookups.iter().map(|lookup| lookup.person_counts[index]);
                let has_entries = |is_selected: fn(&VariantCounts) -> bool| {
                    list_counts().filter(is_selected).count() >= required_count
                };
                sample_count += usize::from(has_entries(|counts| counts.count_samples() > 0));
                let has_genotype = |lookup: &&Lookup| lookup.person_counts[index].has_genotypes();
                is_genotyped |= lookups.iter().filter(has_genotype).count() >= required_count;
                if has_entries(|counts| counts.carrier_count > 0) {
                    carrier_count += 1;
                    allele_count +=
                        new_lookups.iter().map(|lookup| lookup.person_counts[index].allele_count).sum::<i32>();
                }
            }
            let has_all =
                |is_selected: fn(&&Lookup) -> bool| lookups.iter().filter(is_selected).count() == queries.len();
            is_genotyped |= has_all(|lookup| lookup.has_sites_only_file);
            has_unknown_carriers |= has_all(|lookup| lookup.counts.exists())
                && lookups.iter().any(|lookup| lookup.counts.has_uncounted_evidence());
        }
        evidence.has_carrier = carrier_count > 0;
        if required_count > 1 {
            evidence.has_hit = carrier_count > 0;
            let undecided = self.evaluate_undecided(&Target::List(queries.to_vec(), Some(combine)));
            evidence.has_unknown_values = undecided.iter().any(|undecided| undecided.has_carrier);
            evidence.lacks_genotypes |= has_unknown_carriers;
            match () {
                _ if evidence.has_hit || evidence.is_filtered => {}
                _ if is_genotyped && self.is_complete && entries.iter().any(Evidence::is_absent) => {
                    evidence = Evidence::default()
                }
                _ if self.may_hide_carrier(queries) => evidence.is_filtered = true,
                _ if !is_genotyped => evidence.lacks_genotypes = true,
                _ => {}
            }
        }
        let is_known = carrier_count > 0 || !evidence.has_hit && !evidence.is_excluded;
        let fields = json!({
            "variants": results,
            "sample_count": sample_count,
            "carrier_count": is_known.then_some(carrier_count),
            "allele_count": is_known.then_some(allele_count),
        });
        (evidence, fields)
    }

    fn evaluate_regions(&self, regions: &[Interval]) -> (Evidence, Value) {
        let (kind, types) = (self.question.kind, self.list_types());
        let has_genotypes = |Cohort { dataset, people, .. }: &Cohort| {
            let is_structural = !types.contains(&false);
            regions.iter().any(|&region| {
                dataset.cache.region_witnesses.get_or_compute((people.clone(), region, is_structural), || {
                    dataset.model.list_base_witnesses(people, region, is_structural).any(|has_witness| has_witness)
                })
            })
        };
        let mut evidence = Evidence { lacks_genotypes: !self.cohorts.iter().any(has_genotypes), ..Evidence::default() };
        let (mut kept_variants, mut kept_lookups) = (Vec::new(), Vec::new());
        for variant in &self.list_unlifted_variants() {
            let filter = self.question.filter;
            let has_other_reading = filter.is_some_and(|filter| filter.keeps_other_reading(variant))
                || self.possibly_rare_variants.contains(variant)
                    && filter.is_none_or(|filter| filter.keeps_variant(variant));
            let is_in_target = regions.iter().any(|region| region.overlaps(variant.span()));
            if !is_in_target || !self.is_kept(variant) && !has_other_reading {
                continue;
            }
            let lookups = self.list_lookups(variant, &|other| other == variant);
            let has_lookup = |is_selected: fn(&Lookup) -> bool| lookups.iter().any(is_selected);
            evidence.has_related_variants |= has_lookup(|lookup| lookup.has_withdrawn_evidence)
                || has_other_reading && has_lookup(|lookup| lookup.counts.exists());
            let is_uncalled_among_all = |cohort| {
                let all_lookup = self
                    .show_all_calls(cohort)
                    .map(|[_, all]| all.cohorts[0].look_up_variant(variant, &|other| other == variant));
                all_lookup.is_some_and(|lookup| lookup.is_listed && !lookup.has_line_call)
            };
            evidence.is_uncalled |= is_structural(variant)
                && (has_lookup(|lookup| lookup.is_listed) || self.cohorts.iter().any(is_uncalled_among_all))
                && !has_lookup(|lookup| lookup.has_line_call);
            if !has_other_reading {
                kept_variants.push(variant.clone());
                kept_lookups.push(lookups);
            }
        }
        let has_composite = |Cohort { dataset, people, .. }: &Cohort| {
            let is_common = &|variant: &Variant| {
                self.common_variants.contains(variant) && !self.possibly_rare_variants.contains(variant)
            };
            let filter = self.question.filter;
            let conditions = RegionConditions {
                regions: &merge_intervals(regions.to_vec()),
                may_keep: &|variant| filter.is_none_or(|filter| filter.may_keep_composite(variant)),
                may_have_consequence: &|variant| filter.is_none_or(|filter| filter.classify(variant) != Match::No),
                is_common,
                max_rare_carrier_count: self.max_rare_carrier_count,
            };
            has_region_composite(&dataset.model, [people, &dataset.people], &conditions)
        };
        let min_dosage = self.question.min_dosage.unwrap_or(1) as i32;
        // The copies, the dosage, and the dosage with the missing alleles.
        let sum_dosages = |cohort_index: usize, person_index: usize| {
            let (cohort, [mut copy_count, mut dosage, mut max_dosage]) = (&self.cohorts[cohort_index], [0; 3]);
            let mut calls = Vec::new();
            for (variant, lookups) in kept_variants.iter().zip(&kept_lookups) {
                let counts = lookups[cohort_index].person_counts[person_index];
                let is_open = lookups[cohort_index].open_dosage_indexes.contains(&person_index);
                let own_dosage = if is_open { 1 } else { counts.allele_count + counts.hemizygous_count };
                match is_structural(variant) {
                    true => calls.extend((own_dosage > 0).then_some((variant.span(), own_dosage))),
                    false => dosage += own_dosage,
                }
                copy_count += counts.allele_count;
                max_dosage += if is_open { 2 } else { own_dosage + counts.unknown_zygosity_carrier_count };
            }
            let records = cohort.list_record_copies(cohort.people[person_index], &kept_variants);
            let units = Vec::from_iter(list_different_pairs(&calls).chain(records).chain(calls.clone()).unique());
            [copy_count, dosage + sum_distant_calls(&units, min_dosage), max_dosage]
        };
        let list_dosages = || {
            let cohorts = self.cohorts.iter().enumerate();
            cohorts.flat_map(|(index, cohort)| (0..cohort.people.len()).map(move |person| sum_dosages(index, person)))
        };
        let has_uncounted_evidence = kept_lookups.iter().flatten().any(|lookup| lookup.counts.has_uncounted_evidence());
        evidence.has_carrier = list_dosages().any(|[_, dosage, _]| dosage >= min_dosage);
        evidence.has_uncounted_evidence = has_uncounted_evidence && min_dosage == 1;
        evidence.has_related_variants |= min_dosage > 1
            && (has_uncounted_evidence
                || list_dosages().any(|[_, dosage, max_dosage]| (dosage + 1..=max_dosage).contains(&min_dosage)));
        let has_hit = evidence.has_carrier || evidence.has_uncounted_evidence;
        evidence.has_related_variants |= !has_hit && self.has_flank_in(regions);
        if !has_hit && !evidence.has_related_variants && types.contains(&false) {
            evidence.has_related_variants = self.cohorts.iter().any(has_composite);
        }
        evidence.has_hit = has_hit;
        for oracles in self.cohorts.iter().filter(|_| !has_hit).filter_map(|cohort| self.show_all_calls(cohort)) {
            let [own, all] = oracles.map(|oracle| oracle.evaluate_regions(regions).0);
            evidence.is_filtered |= all.shows_more_than(&own);
        }
        for undecided in self.evaluate_undecided(&Target::Regions(regions.to_vec())) {
            evidence.has_unknown_values |= undecided.has_carrier;
            if !undecided.has_carrier {
                evidence.add_undecided_related(undecided);
                evidence.is_filtered |= undecided.is_filtered;
            }
        }
        if evidence.has_related_variants || evidence.is_filtered {
            (evidence.lacks_genotypes, evidence.is_uncalled) = (false, false);
        }
        let (mut sample_count, mut carrier_count, mut allele_count, mut uncounted_ids) = (0, 0, 0, Vec::new());
        for (cohort_index, Cohort { dataset, people, .. }) in self.cohorts.iter().enumerate() {
            let list_lookups = || kept_lookups.iter().map(|lookups| &lookups[cohort_index]);
            let mut counts = VariantCounts::default();
            list_lookups().for_each(|lookup| counts += lookup.counts);
            let is_uncounted =
                min_dosage == 1 && counts.has_uncounted_evidence() && (kind != Exists || counts.carrier_count == 0);
            uncounted_ids.extend((is_uncounted || counts.exists() && dataset.max_detail < kind).then_some(&dataset.id));
            let files =
                Vec::from_iter(regions.iter().flat_map(|&region| dataset.model.list_covering_files(region, types)));
            for (index, person) in people.iter().enumerate().filter(|_| dataset.max_detail >= kind) {
                let [copy_count, dosage, _] = sum_dosages(cohort_index, index);
                let is_covered = files.iter().any(|file| file.people.contains(person));
                sample_count += usize::from(is_covered || copy_count > 0 && kind != Exists);
                if dosage >= min_dosage {
                    (carrier_count, allele_count) = (carrier_count + 1, allele_count + copy_count);
                }
            }
        }
        let mut fields = json!({"sample_count": sample_count, "uncounted_datasets": uncounted_ids});
        if kind == Count {
            let is_known = carrier_count > 0 || !evidence.has_hit;
            fields["carrier_count"] = json!(is_known.then_some(carrier_count));
            fields["allele_count"] = json!(is_known.then_some(allele_count));
        }
        (evidence, fields)
    }
}
