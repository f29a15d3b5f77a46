//! Random datasets, and the rules of docs/reference/counts.md about their people, person by person.

mod bases;
mod files;

use std::collections::BTreeSet;

use fedvar_evaluate::VariantCounts;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::variant::Variant;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use self::bases::BaseState;
use self::files::Record;
#[allow(unused_imports, reason = "shared with the cluster's tests")]
pub use self::files::{BASE_COUNT, File, get_symbolic_type, is_structural};

pub const PERSON_COUNT: u32 = 90;
const TARGET_SET_COUNT: usize = 14;

pub type Predicate<'a> = &'a dyn Fn(&Variant) -> bool;

/// With `is_one_person`, most files are different panels of one person.
fn generate_file(random: &mut ChaCha8Rng, loci: &[u64], is_one_person: bool) -> File {
    let first_person = if is_one_person { 0 } else { random.random_range(0..20) };
    let people = match random.random_range(0..if is_one_person { 40 } else { 12 }) {
        0 => Vec::new(),
        1 => vec![first_person; 2],
        2 => (first_person..first_person + 70).collect(),
        3 => (first_person..first_person + 4).rev().collect(),
        _ => vec![first_person],
    };
    let (targets_rate, set_count) = if is_one_person { (0.95, TARGET_SET_COUNT) } else { (0.4, 2) };
    let targets = random.random_bool(targets_rate).then(|| random.random_range(0..set_count));
    File::generate(random, loci, people, targets)
}

fn generate_intervals(random: &mut ChaCha8Rng) -> Vec<Interval> {
    let starts: Vec<u64> = (0..random.random_range(0..6)).map(|_| random.random_range(2..BASE_COUNT)).collect();
    merge_intervals(starts.into_iter().map(|start| Interval::new(start, start + random.random_range(0..120))).collect())
}

#[derive(Clone, Debug)]
pub struct Model {
    pub files: Vec<File>,
    pub target_sets: [Vec<Interval>; TARGET_SET_COUNT],
    pub dataset_targets: Option<Vec<Interval>>,
    /// The dataset declares only structural types, or only small ones.
    pub declares_structural: Option<bool>,
    pub gaps: Vec<Interval>,
    pub pass_only: bool,
    pub withdrawn_people: Vec<u32>,
}

impl Model {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let loci: Vec<u64> =
            (0..*[4, 40, 200].choose(random).unwrap()).map(|_| random.random_range(1..BASE_COUNT)).collect();
        Self::generate_at_loci(random, &loci)
    }

    pub fn generate_at_loci(random: &mut ChaCha8Rng, loci: &[u64]) -> Self {
        let (file_count, is_one_person) =
            *[(1, false), (2, false), (5, false), (14, false), (3, true), (20, true)].choose(random).unwrap();
        let mut model = Self {
            files: (0..file_count).map(|_| generate_file(random, loci, is_one_person)).collect(),
            target_sets: [(); TARGET_SET_COUNT].map(|()| generate_intervals(random)),
            dataset_targets: random.random_bool(0.3).then(|| generate_intervals(random)),
            declares_structural: *[None, None, None, Some(false), Some(true)].choose(random).unwrap(),
            gaps: if random.random_bool(0.3) { generate_intervals(random) } else { Vec::new() },
            pass_only: random.random_bool(0.3),
            withdrawn_people: Vec::new(),
        };
        // Every call set declares the class to which the dataset is restricted.
        if let Some(is_structural) = model.declares_structural {
            model.files.iter_mut().for_each(|file| file.covered_classes[usize::from(is_structural)] = true);
        }
        model
    }

    pub fn list_variants(&self) -> BTreeSet<Variant> {
        let records = self.files.iter().flat_map(|file| &file.records);
        records.flat_map(|record| &record.variants).map(|(_, variant)| variant.clone()).collect()
    }

    pub fn covers_type(&self, file: &File, is_structural: bool) -> bool {
        file.covered_classes[usize::from(is_structural)] && self.declares_structural != Some(!is_structural)
    }

    pub fn covers_interval(&self, file: &File, interval: Interval) -> bool {
        match file.targets.map(|index| &self.target_sets[index]).or(self.dataset_targets.as_ref()) {
            Some(targets) => (file.is_single_sample() || !file.records.is_empty()) && overlaps_any(targets, interval),
            None => !file.records.is_empty() && !self.gaps.iter().any(|gap| gap.contains(interval)),
        }
    }

    pub fn list_covering_files(&self, interval: Interval, types: &[bool]) -> impl Iterator<Item = &File> {
        let files = self.files.iter().filter(move |file| self.covers_interval(file, interval));
        files.filter(|file| types.iter().any(|&is_structural| self.covers_type(file, is_structural)))
    }

    /// Returns the lines that `pass_only` keeps and that have a variant for which `is_match` holds.
    pub fn list_lines(&self, is_match: Predicate) -> impl Iterator<Item = (&File, &Record)> {
        let lines = self.files.iter().flat_map(|file| file.records.iter().map(move |record| (file, record)));
        lines.filter(|(_, record)| {
            (record.is_passing || !self.pass_only) && record.variants.iter().any(|(_, variant)| is_match(variant))
        })
    }

    /// Returns whether one of `people` is on a line of a variant for which `is_match` holds.
    pub fn is_listed(&self, people: &[u32], is_match: Predicate) -> bool {
        self.list_lines(is_match).any(|(file, _)| file.has_person(people))
    }

    /// As [`Self::is_listed`], for the lines without GT in the files with a withdrawn person, and for uncalled possible carriers.
    pub fn has_withdrawn_evidence(&self, people: &[u32], is_match: Predicate) -> bool {
        self.has_call_of_allele(people, is_match, |call, index| call.possible_indexes.contains(&index))
            || self.list_lines(is_match).any(|(file, record)| {
                record.is_uncounted_evidence && file.has_person(people) && file.has_person(&self.withdrawn_people)
            })
    }

    /// Returns whether `is_selected` holds for a call of one of `people`, and the index of an ALT that matches.
    pub fn has_call_of_allele(
        &self,
        people: &[u32],
        is_match: Predicate,
        is_selected: fn(&files::Call, usize) -> bool,
    ) -> bool {
        self.list_lines(is_match).any(|(file, record)| {
            let mut calls = file.people.iter().zip(&record.calls).filter(|(person, _)| people.contains(person));
            calls.any(|(_, call)| {
                record.variants.iter().any(|(index, variant)| is_match(variant) && is_selected(call, *index))
            })
        })
    }

    /// As [`Self::is_listed`], for the people with a call on the line.
    pub fn has_line_call(&self, people: &[u32], is_match: Predicate) -> bool {
        self.list_lines(is_match).any(|(file, record)| {
            let mut calls = file.people.iter().zip(&record.calls);
            calls.any(|(person, call)| people.contains(person) && call.count_called_alleles() > 0)
        })
    }

    /// Returns the counts of `person` for `variant`, whose lines are those for which `is_match` holds, and whether
    /// the person is covered.
    pub fn count_person(&self, person: u32, variant: &Variant, is_match: Predicate) -> (VariantCounts, bool) {
        let (is_structural, first_base) = (is_structural(variant), Interval::new(variant.position, variant.position));
        let (mut dosage, mut line_ploidy) = ((0, false), 0);
        let [mut is_covered, mut is_listed, mut is_filtered, mut is_on_target] = [false; 4];
        let [mut requires_call, mut has_visible_line, mut has_evidence] = [false; 3];
        for file in &self.files {
            for column in file.list_columns(person) {
                let covers_type = self.covers_type(file, is_structural);
                let (covers, has_blocks) =
                    (self.covers_interval(file, variant.span()), file.has_blocks_for(is_structural));
                is_covered |= covers_type && covers;
                requires_call |= covers_type && covers && has_blocks;
                for record in file.records.iter().filter(|record| record.span.overlaps(first_base)) {
                    let call = &record.calls[column];
                    let called_count = call.count_called_alleles();
                    let matches = record.variants.iter().filter(|(_, other)| is_match(other));
                    let indexes: Vec<_> = matches.map(|(index, _)| *index).collect();
                    if indexes.is_empty() {
                        continue;
                    }
                    let copy_count =
                        call.alleles.iter().flatten().filter(|index| indexes.contains(index)).count() as i32;
                    is_listed = true;
                    is_filtered |= copy_count > 0 && !record.is_passing;
                    if self.pass_only && !record.is_passing {
                        continue;
                    }
                    let is_exclusive =
                        if copy_count == 1 { call.alleles.len() == 1 } else { copy_count == called_count };
                    (dosage, line_ploidy) = (dosage.max((copy_count, is_exclusive)), line_ploidy.max(called_count));
                    has_visible_line = true;
                    has_evidence |= record.is_uncounted_evidence && !file.has_person(&self.withdrawn_people)
                        || call.uncounted_indexes.iter().any(|index| indexes.contains(index));
                    is_on_target |=
                        called_count > 0 && (!file.is_single_sample() || covers_type && (covers || has_blocks));
                }
            }
        }
        let state = self.get_variant_state(person, variant, is_covered);
        let has_hidden_call = self.pass_only && is_listed && (is_filtered || !has_visible_line);
        let block_ploidy = if let BaseState::Called { ploidy } = state { ploidy } else { 0 };
        let ((allele_count, is_exclusive), allele_number) =
            (dosage, if line_ploidy > 0 || has_hidden_call { line_ploidy } else { block_ploidy });
        let (is_missing, is_uncalled) = (
            is_listed || state == BaseState::Missing || requires_call && state == BaseState::Omitted,
            is_covered && allele_number == 0,
        );
        let off_target_count = i32::from(allele_count > 0 && !is_on_target && block_ploidy == 0);
        let counts = VariantCounts {
            carrier_count: (allele_count > 0).into(),
            called_sample_count: (allele_number > 0).into(),
            missing_sample_count: (is_uncalled && is_missing).into(),
            unlisted_sample_count: (is_uncalled && !is_missing).into(),
            homozygous_count: (allele_count > 1 && is_exclusive).into(),
            hemizygous_count: (allele_count == 1 && is_exclusive).into(),
            unknown_zygosity_carrier_count: (allele_count == 1 && allele_number == 1 && !is_exclusive).into(),
            filtered_carrier_count: is_filtered.into(),
            allele_number,
            allele_count,
            uncounted_evidence_count: has_evidence.into(),
            off_target_carrier_count: off_target_count,
            off_target_allele_count: off_target_count * allele_count,
            off_target_allele_number: off_target_count * allele_number,
            ..VariantCounts::default()
        };
        (counts, is_covered)
    }

    /// Returns `query` with the last end of the matching variants that exist among `people`.
    pub fn extend_query(&self, people: &[u32], query: &Variant, is_match: Predicate) -> Variant {
        let variants = self.list_variants().into_iter().filter(|variant| variant.end > query.end && is_match(variant));
        let variants =
            variants.filter(|variant| self.count_people(people, variant, &|other| other == variant).exists());
        Variant { end: variants.map(|variant| variant.end).fold(query.end, u64::max), ..query.clone() }
    }

    pub fn count_people(&self, people: &[u32], variant: &Variant, is_match: Predicate) -> VariantCounts {
        let uncounted_evidence_count = self
            .list_lines(is_match)
            .any(|(file, record)| file.people.is_empty() && record.is_uncounted_evidence)
            .into();
        let mut counts = VariantCounts { uncounted_evidence_count, ..VariantCounts::default() };
        people.iter().for_each(|&person| counts += self.count_person(person, variant, is_match).0);
        counts
    }
}
