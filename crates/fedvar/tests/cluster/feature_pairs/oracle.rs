//! The expected result of a question, person by person.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_api::query::Combine;
use fedvar_evaluate::VariantCounts;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::AnswerDetail::{self, Count, Exists, Records};
use serde_json::{Value, json};

use super::federation::{Dataset, PAUSED_SITE_INDEX, get_status, lift_variant};
use super::fields::{build_count_fields, build_verdict_fields, compute_carrier_frequency, merge_fields};
use super::people_model::is_structural;
use super::question::{Question, Target};

type Predicate<'a> = &'a dyn Fn(&Variant) -> bool;

/// The people of one dataset whom a question counts.
#[derive(Clone)]
pub struct Cohort<'a> {
    pub dataset: &'a Dataset,
    people: Vec<u32>,
}

/// What one cohort shows about one variant.
#[derive(Default)]
struct Lookup {
    counts: VariantCounts,
    carriers: BTreeSet<u32>,
    genotyped_people: BTreeSet<u32>,
    covered_count: usize,
    has_sites_only_file: bool,
    has_genotypes: bool,
    is_listed_without_genotypes: bool,
    has_withdrawn_evidence: bool,
}

/// What all cohorts show about one target.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub has_hit: bool,
    pub lacks_genotypes: bool,
    pub has_related_variants: bool,
    pub is_filtered: bool,
}

fn matches_query(query: &Variant, variant: &Variant) -> bool {
    let is_subtype = variant.alternate.starts_with(&query.alternate.replace('>', ":"));
    (variant.position, &variant.reference) == (query.position, &query.reference)
        && (variant.alternate == query.alternate || is_structural(query) && is_subtype)
}

impl Cohort<'_> {
    fn map_variant(&self, variant: &Variant) -> Option<Variant> {
        if self.dataset.is_lifted { lift_variant(variant) } else { Some(variant.clone()) }
    }

    fn is_covered(&self, interval: Interval, types: &[bool]) -> bool {
        let mut files = self.dataset.model.list_covering_files(interval, types);
        files.any(|file| file.people.is_empty() || file.people.iter().any(|person| self.people.contains(person)))
    }

    /// `variant` and `is_match` are in the query's assembly.
    fn look_up_variant(&self, variant: &Variant, is_match: Predicate) -> Lookup {
        let (model, is_lifted) = (&self.dataset.model, self.dataset.is_lifted);
        let Some(local) = self.map_variant(variant) else {
            return Lookup::default();
        };
        let is_match =
            &|other: &Variant| if is_lifted { *other == local && is_match(variant) } else { is_match(other) };
        let mut lookup = Lookup { counts: model.count_people(&[], &local, is_match), ..Lookup::default() };
        for &person in &self.people {
            let (counts, is_covered) = model.count_person(person, &local, is_match);
            lookup.counts += counts;
            lookup.carriers.extend((counts.carrier_count > 0).then_some(person));
            lookup.genotyped_people.extend(counts.has_genotypes().then_some(person));
            lookup.covered_count += usize::from(is_covered);
        }
        lookup.has_sites_only_file =
            model.list_covering_files(local.span(), &[is_structural(&local)]).any(|file| file.people.is_empty());
        lookup.has_withdrawn_evidence = model.has_withdrawn_evidence(&self.people, is_match);
        lookup.has_genotypes = lookup.counts.has_genotypes() || lookup.has_sites_only_file;
        lookup.is_listed_without_genotypes = (!lookup.counts.has_genotypes()
            || is_structural(&local) && lookup.counts.called_sample_count == 0)
            && model.is_listed(&self.people, is_match);
        lookup
    }
}

#[derive(Clone)]
pub struct Oracle<'a> {
    question: &'a Question,
    /// Those of the consulted datasets at complete sites.
    pub cohorts: Vec<Cohort<'a>>,
    pub is_complete: bool,
    common_variants: BTreeSet<Variant>,
}

impl<'a> Oracle<'a> {
    pub fn new(question: &'a Question, datasets: &[&'a Dataset]) -> Self {
        let discloses_people = question.selects_affected
            || question.groups_by_status
            || question.max_carrier_frequency.is_some()
            || matches!(question.target, Target::List(_, Some(_)));
        let is_lifted = match &question.target {
            Target::Variant(query) => lift_variant(query).is_some(),
            Target::List(queries, Some(Combine::All)) => queries.iter().all(|query| lift_variant(query).is_some()),
            Target::List(queries, _) => queries.iter().any(|query| lift_variant(query).is_some()),
            Target::Regions(_) => false,
        };
        let mut oracle = Self { question, cohorts: Vec::new(), is_complete: true, common_variants: BTreeSet::new() };
        for &dataset in datasets {
            match dataset.site_index {
                _ if dataset.max_detail == Exists && discloses_people => {}
                _ if dataset.is_lifted && !is_lifted => {}
                PAUSED_SITE_INDEX => oracle.is_complete = false,
                _ => oracle.cohorts.push(Cohort { dataset, people: dataset.people.clone() }),
            }
        }
        for (variant, locus) in question
            .max_carrier_frequency
            .iter()
            .flat_map(|_| oracle.list_variants(&question.target))
            .collect::<Vec<_>>()
        {
            let counts = oracle.sum_counts(&locus, &|other| *other == variant, Count);
            if compute_carrier_frequency(&counts) > question.max_carrier_frequency {
                oracle.common_variants.insert(variant);
            }
        }
        if question.selects_affected { oracle.select_status(Some("affected")) } else { oracle }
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

    /// Returns whether a file of a counted person, or a sites-only file, covers a part of `target`.
    pub fn is_covered(&self, target: &Target) -> bool {
        self.cohorts.iter().any(|cohort| match target {
            Target::Variant(query) => {
                cohort.map_variant(query).is_some_and(|query| cohort.is_covered(query.span(), &[is_structural(&query)]))
            }
            Target::List(queries, _) => queries.iter().any(|query| self.is_covered(&Target::Variant(query.clone()))),
            Target::Regions(regions) => regions.iter().any(|&region| cohort.is_covered(region, &self.list_types())),
        })
    }

    /// Returns whether a variant of `target` has no hit, but is related to a listed one or is listed without genotypes.
    pub fn has_possible_hit(&self, target: &Target) -> bool {
        match target {
            Target::Variant(query) => {
                let evidence = self.evaluate_variant(query).0;
                let is_match = &|other: &Variant| matches_query(query, other) && self.is_kept(other);
                !evidence.has_hit
                    && (evidence.has_related_variants || evidence.is_filtered || self.is_uncalled(query, is_match))
            }
            Target::List(queries, _) => {
                queries.iter().any(|query| self.has_possible_hit(&Target::Variant(query.clone())))
            }
            Target::Regions(regions) => self.list_variants(target).keys().any(|variant| {
                let is_match = &|other: &Variant| other == variant;
                let lacks_genotypes = |cohort: &Cohort| {
                    let lookup = cohort.look_up_variant(variant, is_match);
                    lookup.is_listed_without_genotypes && !lookup.counts.has_genotypes()
                };
                self.has_withdrawn_evidence(variant, is_match)
                    || *regions == [Interval::new(variant.position, variant.position)]
                        && self.is_uncalled(variant, is_match)
                        && self.cohorts.iter().any(lacks_genotypes)
                    || is_structural(variant)
                        && self.cohorts.iter().any(|cohort| cohort.dataset.model.is_listed(&cohort.people, is_match))
                        && !self
                            .cohorts
                            .iter()
                            .any(|cohort| cohort.dataset.model.has_line_call(&cohort.people, variant.span(), is_match))
            }),
        }
    }

    fn list_types(&self) -> Vec<bool> {
        self.question.selects_structural.map_or(vec![false, true], |is_structural| vec![is_structural])
    }

    fn is_kept(&self, variant: &Variant) -> bool {
        let has_type =
            |selects_structural| selects_structural == is_structural(variant) && variant.reference.len() == 1;
        self.question.selects_structural.is_none_or(has_type) && !self.common_variants.contains(variant)
    }

    fn list_counted_cohorts(&self, kind: AnswerDetail) -> impl Iterator<Item = &Cohort<'a>> {
        self.cohorts.iter().filter(move |cohort| cohort.dataset.max_detail >= kind)
    }

    fn sum_counts(&self, variant: &Variant, is_match: Predicate, kind: AnswerDetail) -> VariantCounts {
        let mut counts = VariantCounts::default();
        self.list_counted_cohorts(kind).for_each(|cohort| counts += cohort.look_up_variant(variant, is_match).counts);
        counts
    }

    fn list_unlifted_variants(&self) -> impl Iterator<Item = Variant> {
        let cohorts = self.cohorts.iter().filter(|cohort| !cohort.dataset.is_lifted);
        cohorts.flat_map(|cohort| cohort.dataset.model.list_variants())
    }

    /// Returns the kept variants of `target`, each with the variant whose span decides who is covered.
    fn list_variants(&self, target: &Target) -> BTreeMap<Variant, Variant> {
        let variants = self.list_unlifted_variants();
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

    pub fn compute_result(&self, target: &Target) -> Value {
        let (evidence, mut fields) = match target {
            Target::Variant(query) => self.evaluate_variant(query),
            Target::List(queries, combine) => self.evaluate_list(queries, *combine),
            Target::Regions(regions) => self.evaluate_regions(regions, target),
        };
        if self.question.kind == Records {
            let rows = self.list_rows(target);
            fields = merge_fields(fields, json!({"variant_count": rows.len(), "records": rows}));
        }
        merge_fields(fields, build_verdict_fields(evidence, self.is_complete))
    }

    fn evaluate_variant(&self, query: &Variant) -> (Evidence, Value) {
        let (kind, is_match) =
            (self.question.kind, &|other: &Variant| matches_query(query, other) && self.is_kept(other));
        let lookups: Vec<_> = self.cohorts.iter().map(|cohort| cohort.look_up_variant(query, is_match)).collect();
        let has_lookup = |is_selected: fn(&Lookup) -> bool| lookups.iter().any(is_selected);
        let is_related = |variant: Variant| {
            let is_variant = &|other: &Variant| *other == variant;
            let is_uncalled = |Cohort { dataset, people }: &Cohort| {
                dataset.model.is_listed(people, is_variant)
                    && !dataset.model.has_line_call(people, variant.span(), is_variant)
                    || dataset.model.has_withdrawn_evidence(people, is_variant)
            };
            is_structural(query)
                && variant.alternate.get(..4) == query.alternate.get(..4)
                && variant.position.abs_diff(query.position) <= 100
                && !matches_query(query, &variant)
                && (self.sum_counts(&variant, is_variant, Exists).exists()
                    || self.cohorts.iter().filter(|cohort| !cohort.dataset.is_lifted).any(is_uncalled))
        };
        let has_hit = has_lookup(|lookup| lookup.counts.exists());
        let is_filtered = !has_hit
            && match is_structural(query) {
                false => !self.is_kept(query),
                true => {
                    self.question.selects_structural == Some(false)
                        || self.sum_counts(query, &|other| matches_query(query, other), Exists).exists()
                }
            };
        let mut evidence = Evidence {
            has_hit,
            is_filtered,
            lacks_genotypes: !has_lookup(|lookup| lookup.has_genotypes)
                || has_lookup(|lookup| lookup.is_listed_without_genotypes)
                    && !has_lookup(|lookup| lookup.counts.called_sample_count > 0),
            has_related_variants: self.list_unlifted_variants().any(is_related)
                || self.has_withdrawn_evidence(query, &|other| matches_query(query, other)),
        };
        evidence.lacks_genotypes &= !is_filtered;
        let (mut uncounted_ids, mut covered_count) = (Vec::new(), 0);
        for (Cohort { dataset, .. }, lookup) in self.cohorts.iter().zip(&lookups) {
            if lookup.counts.has_uncounted_evidence() || lookup.counts.exists() && dataset.max_detail < kind {
                uncounted_ids.push(&dataset.id);
            }
            covered_count += if dataset.max_detail < kind { 0 } else { lookup.covered_count };
        }
        let mut counts = self.sum_counts(query, is_match, kind);
        counts.uncounted_evidence_count = uncounted_ids.len() as i32;
        let fields = match kind {
            Exists => json!({"sample_count": covered_count}),
            Count if is_filtered => json!({"sample_count": counts.count_samples(), "carrier_count": null}),
            Count => build_count_fields(&counts),
            Records => json!({"sample_count": counts.count_samples()}),
        };
        (evidence, merge_fields(fields, json!({"uncounted_datasets": uncounted_ids})))
    }

    fn evaluate_list(&self, queries: &[Variant], combine: Option<Combine>) -> (Evidence, Value) {
        let results: Vec<_> =
            queries.iter().map(|query| self.compute_result(&Target::Variant(query.clone()))).collect();
        let entries: Vec<_> = queries.iter().map(|query| self.evaluate_variant(query).0).collect();
        let list_misses = || entries.iter().filter(|entry| !entry.has_hit);
        let mut evidence = Evidence {
            has_hit: entries.iter().any(|entry| entry.has_hit),
            lacks_genotypes: list_misses().any(|entry| entry.lacks_genotypes),
            has_related_variants: list_misses().any(|entry| entry.has_related_variants),
            is_filtered: entries.iter().any(|entry| entry.is_filtered),
        };
        let Some(combine) = combine else { return (evidence, json!({"variants": results})) };
        let required_count = if combine == Combine::All { queries.len() } else { 1 };
        let mut carrier_count = 0;
        let mut has_unknown_carriers =
            results.iter().any(|result| result["exists"] == true && result["carrier_count"].is_null());
        let mut is_genotyped = false;
        for cohort in &self.cohorts {
            let look_up_query =
                |query| cohort.look_up_variant(query, &|other| matches_query(query, other) && self.is_kept(other));
            let lookups: Vec<_> = queries.iter().map(look_up_query).collect();
            let count_variants = |person| lookups.iter().filter(|lookup| lookup.carriers.contains(person)).count();
            carrier_count += cohort.people.iter().filter(|person| count_variants(person) >= required_count).count();
            is_genotyped |= lookups.iter().all(|lookup| lookup.has_sites_only_file)
                || cohort
                    .people
                    .iter()
                    .any(|person| lookups.iter().all(|lookup| lookup.genotyped_people.contains(person)));
            has_unknown_carriers |= lookups.iter().all(|lookup| lookup.counts.exists())
                && lookups.iter().any(|lookup| lookup.counts.has_uncounted_evidence());
        }
        if required_count > 1 {
            // Nobody carries all entries if one is absent.
            let has_absent_entry = is_genotyped
                && !evidence.is_filtered
                && list_misses().any(|entry| !entry.lacks_genotypes && !entry.has_related_variants);
            evidence = Evidence {
                has_hit: carrier_count > 0,
                lacks_genotypes: (evidence.lacks_genotypes
                    || has_unknown_carriers
                    || !is_genotyped && !evidence.is_filtered)
                    && !has_absent_entry,
                is_filtered: evidence.is_filtered,
                has_related_variants: entries.iter().any(|entry| entry.has_related_variants) && !has_absent_entry,
            };
        }
        let carrier_count = (carrier_count > 0 || !evidence.has_hit && !evidence.is_filtered).then_some(carrier_count);
        (evidence, json!({"variants": results, "carrier_count": carrier_count}))
    }

    fn evaluate_regions(&self, regions: &[Interval], target: &Target) -> (Evidence, Value) {
        let types = &self.list_types();
        let variants: Vec<_> = self.list_variants(target).into_keys().collect();
        let (mut evidence, mut uncounted_ids) = (Evidence { lacks_genotypes: true, ..Evidence::default() }, Vec::new());
        let (mut sample_count, mut carrier_count, mut allele_count) = (0, 0, 0);
        for cohort @ Cohort { dataset, people } in &self.cohorts {
            let (mut counts, mut carriers, model) = (VariantCounts::default(), BTreeSet::new(), &dataset.model);
            for lookup in variants.iter().map(|variant| cohort.look_up_variant(variant, &|other| other == variant)) {
                counts += lookup.counts;
                carriers.extend(lookup.carriers);
            }
            let has_genotypes = |&region: &Interval| {
                model.has_filtered_genotypes(people, region, types, &|variant| self.is_kept(variant))
            };
            evidence.has_hit |= counts.exists();
            evidence.lacks_genotypes &= !regions.iter().any(has_genotypes);
            let is_counted = dataset.max_detail >= self.question.kind;
            uncounted_ids
                .extend((counts.has_uncounted_evidence() || counts.exists() && !is_counted).then_some(&dataset.id));
            if is_counted {
                (carrier_count, allele_count) = (carrier_count + carriers.len(), allele_count + counts.allele_count);
                let files = regions.iter().flat_map(|&region| model.list_covering_files(region, types));
                let covered_people = files.flat_map(|file| &file.people).filter(|person| people.contains(person));
                sample_count +=
                    BTreeSet::from_iter(covered_people.chain(carriers.iter().filter(|_| self.question.kind != Exists)))
                        .len();
            }
        }
        evidence.has_related_variants =
            variants.iter().any(|variant| self.has_withdrawn_evidence(variant, &|other| other == variant));
        evidence.lacks_genotypes =
            (evidence.lacks_genotypes || self.has_possible_hit(target)) && !evidence.has_related_variants;
        let (mut fields, is_known) = (json!({"sample_count": sample_count}), carrier_count > 0 || !evidence.has_hit);
        // An existence test ends at a dataset's first hit.
        if self.question.kind != Exists {
            fields["uncounted_datasets"] = json!(uncounted_ids);
        }
        if self.question.kind == Count {
            fields["carrier_count"] = json!(is_known.then_some(carrier_count));
            fields["allele_count"] = json!(is_known.then_some(allele_count));
        }
        (evidence, fields)
    }

    fn has_withdrawn_evidence(&self, variant: &Variant, is_match: Predicate) -> bool {
        self.cohorts.iter().any(|cohort| cohort.look_up_variant(variant, is_match).has_withdrawn_evidence)
    }

    fn is_uncalled(&self, variant: &Variant, is_match: Predicate) -> bool {
        self.cohorts.iter().any(|cohort| cohort.look_up_variant(variant, is_match).is_listed_without_genotypes)
            && self.sum_counts(variant, is_match, Exists).called_sample_count == 0
    }
}
