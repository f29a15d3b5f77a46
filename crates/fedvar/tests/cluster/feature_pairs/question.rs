//! Random queries, whose features are drawn independently.

use std::collections::BTreeSet;

use fedvar_api::query::Combine;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::AnswerDetail;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::federation::{Dataset, Form, PAUSED_SITE_INDEX, format_detail};
use super::filter::{Filter, TERMS};

pub enum Target {
    Variant(Variant),
    List(Vec<Variant>, Option<Combine>),
    /// They are ascending, and neither overlap nor touch.
    Regions(Vec<Interval>),
}

pub struct Question {
    pub kind: AnswerDetail,
    pub target: Target,
    pub dataset_indexes: BTreeSet<usize>,
    pub pass_only: bool,
    pub is_high_quality: bool,
    pub min_dosage: Option<u32>,
    pub selects_affected: bool,
    pub groups_by_status: bool,
    pub filter: Option<Filter>,
    pub max_carrier_frequency: Option<f64>,
    pub dataset_limit: Option<usize>,
}

fn draw_variant(random: &mut ChaCha8Rng, loci: &[u64]) -> Variant {
    let alleles = [
        ("A", "C"),
        ("A", "C"),
        ("A", "C"),
        ("A", "G"),
        ("A", "T"),
        ("ATTT", "A"),
        ("A", "<DEL>"),
        ("A", "<DUP>"),
        ("A", "<DUP:A>"),
        ("A", "<CNV>"),
        ("A", "<CN2>"),
    ];
    let (&position, &(reference, alternate)) = (loci.choose(random).unwrap(), alleles.choose(random).unwrap());
    let end = position + reference.len() as u64 - 1;
    Variant { position, reference: reference.into(), alternate: alternate.into(), end }
}

/// Most regions start at a locus or within its deletion.
fn draw_regions(random: &mut ChaCha8Rng, loci: &[u64]) -> Vec<Interval> {
    let (mut regions, mut start) =
        (Vec::new(), loci.choose(random).unwrap() + [0, 0, 2, 4, 20, 150].choose(random).unwrap());
    for _ in 0..*[1, 1, 1, 3].choose(random).unwrap() {
        let end = start + [0, 1, 10, 40].choose(random).unwrap();
        regions.push(Interval::new(start, end));
        start = end + [2, 30].choose(random).unwrap();
    }
    regions
}

fn format_variant(Variant { position, reference, alternate, .. }: &Variant) -> String {
    format!("1:{position}:{reference}:{alternate}")
}

fn count_panels(dataset: &Dataset) -> usize {
    let files = dataset.model.files.iter().filter(|file| file.people == [0]);
    BTreeSet::from_iter(files.filter_map(|file| file.targets)).len()
}

impl Question {
    pub fn draw(random: &mut ChaCha8Rng, loci: &[u64], dataset_count: usize) -> Self {
        use AnswerDetail::*;
        let kind = *[Exists, Count, Count, Records].choose(random).unwrap();
        let target = match random.random_range(0..5) {
            0 => Target::Variant(draw_variant(random, loci)),
            1 | 2 => {
                let variants: BTreeSet<_> =
                    (0..random.random_range(1..4)).map(|_| draw_variant(random, loci)).collect();
                let combine = *[None, Some(Combine::Any), Some(Combine::All)].choose(random).unwrap();
                Target::List(variants.into_iter().rev().collect(), combine.filter(|_| kind == Count))
            }
            _ => Target::Regions(draw_regions(random, loci)),
        };
        let has_region_rows = kind == Records && matches!(target, Target::Regions(_));
        Self {
            kind,
            target,
            dataset_indexes: (0..random.random_range(1..6)).map(|_| random.random_range(0..dataset_count)).collect(),
            pass_only: random.random_bool(0.3),
            is_high_quality: false,
            min_dosage: None,
            selects_affected: random.random_bool(0.25),
            groups_by_status: kind == Count && random.random_bool(0.3),
            filter: random.random_bool(0.3).then(|| *Filter::ALL.choose(random).unwrap()),
            max_carrier_frequency: random.random_bool(0.25).then(|| *[0.0, 0.25, 0.5, 0.7].choose(random).unwrap()),
            dataset_limit: (has_region_rows && random.random()).then(|| random.random_range(1..4)),
        }
    }

    /// Adds `calls`, and to a query of regions `min_dosage` and consequences.
    pub fn draw_further_options(mut self, random: &mut ChaCha8Rng) -> Self {
        self.is_high_quality = random.random_bool(0.6);
        if matches!(self.target, Target::Regions(_)) {
            self.min_dosage = (self.kind == AnswerDetail::Count && random.random()).then(|| random.random_range(2..4));
            let consequence = random.random_bool(0.4).then(|| Filter::Consequence(random.random_range(0..TERMS.len())));
            self.filter = consequence.or(self.filter);
        }
        self
    }

    pub fn build_request(&self, datasets: &[&Dataset]) -> Value {
        let mut request = json!({
            "kind": format_detail(self.kind),
            "assembly": "new",
            "datasets": Vec::from_iter(datasets.iter().map(|dataset| &dataset.id)),
            "include_datasets": true,
            "dataset_limit": self.dataset_limit,
            "pass_only": self.pass_only,
            "calls": if self.is_high_quality { "high_quality" } else { "all" },
            "min_dosage": self.min_dosage,
            "people": self.selects_affected.then(|| json!({"status": ["affected"]})),
            "group_by": self.groups_by_status.then_some(["status"]),
        });
        if let Some(filter) = self.filter {
            request["filter"] = filter.to_json();
        }
        if let Some(frequency) = self.max_carrier_frequency {
            request["filter"]["max_carrier_frequency"] = json!(frequency);
        }
        match &self.target {
            Target::Variant(variant) => request["variant"] = json!(format_variant(variant)),
            Target::List(variants, combine) => {
                (request["variants"], request["combine"]) =
                    (variants.iter().map(format_variant).collect(), json!(combine))
            }
            Target::Regions(regions) => {
                request["regions"] = regions.iter().map(|region| format!("1:{}-{}", region.start, region.end)).collect()
            }
        }
        request
    }

    /// Returns whether the query has each of the features that can all occur together.
    pub fn list_features(&self, datasets: &[&Dataset]) -> Vec<(&'static str, bool)> {
        let has_dataset = |is_selected: fn(&&Dataset) -> bool| datasets.iter().any(is_selected);
        let list_files = || datasets.iter().flat_map(|dataset| &dataset.model.files);
        vec![
            ("pass_only", self.pass_only),
            ("calls", self.is_high_quality),
            ("people", self.selects_affected),
            ("filter", self.filter.is_some()),
            ("max_carrier_frequency", self.max_carrier_frequency.is_some()),
            ("partial", has_dataset(|dataset| dataset.site_index == PAUSED_SITE_INDEX)),
            ("lifting", has_dataset(|dataset| dataset.is_lifted)),
            ("max_detail", has_dataset(|dataset| dataset.max_detail != AnswerDetail::Records)),
            ("withdrawal", has_dataset(|dataset| !dataset.model.withdrawn_people.is_empty())),
            ("source files", has_dataset(|dataset| dataset.form == Form::Files)),
            ("file summaries", has_dataset(|dataset| dataset.form == Form::FileSummaries)),
            ("dataset summary", has_dataset(|dataset| dataset.form == Form::DatasetSummary)),
            ("gVCF", list_files().any(|file| file.content.has_blocks())),
            ("sites-only", list_files().any(|file| file.people.is_empty() && !file.records.is_empty())),
            ("targets", list_files().any(|file| file.targets.is_some())),
            ("declared types", has_dataset(|dataset| dataset.model.declares_structural.is_some())),
            ("structural file", list_files().any(|file| !file.content.covers_small)),
            ("empty file", list_files().any(|file| file.records.is_empty())),
            ("over 8 panels of a person", has_dataset(|dataset| count_panels(dataset) > 8)),
        ]
    }

    /// Returns whether the query has each of the features that exclude some of the others in this list.
    pub fn list_shapes(&self) -> Vec<(&'static str, bool)> {
        vec![
            ("exists", self.kind == AnswerDetail::Exists),
            ("records", self.kind == AnswerDetail::Records),
            ("variant", matches!(self.target, Target::Variant(_))),
            ("regions", matches!(self.target, Target::Regions(_))),
            ("list", matches!(self.target, Target::List(_, None))),
            ("combine any", matches!(self.target, Target::List(_, Some(Combine::Any)))),
            ("combine all", matches!(self.target, Target::List(_, Some(Combine::All)))),
            ("group_by", self.groups_by_status),
            ("min_dosage", self.min_dosage.is_some()),
            ("consequences", matches!(self.filter, Some(Filter::Consequence(_)))),
            ("dataset_limit", self.dataset_limit.is_some()),
        ]
    }
}
