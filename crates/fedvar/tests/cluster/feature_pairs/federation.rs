//! Random datasets in two assemblies, at a cached site, an uncached one and a paused one.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use fedvar_genome::coverage::FileContent;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::AnswerDetail;
use fedvar_site::Behavior;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::filter::ANNOTATION;
use super::oracle::ModelCache;
use super::people_model::{BASE_COUNT, File, Model};
use crate::harness::{EXECUTABLE, TestCluster, TestSite, run_script};

pub const SITE_IDS: [&str; 3] = ["cached", "paused", "uncached"];
pub const PAUSED_SITE_INDEX: usize = 1;
/// Bases 1 to 300 of `new` are 40 further right in `old`, and bases 401 to 700 are 20 further left.
const CHAIN: &str = "chain 1 chr1 1000 + 0 700 chr1 1000 + 40 680 1\n300 100 40\n300\n";

fn lift_position(position: u64) -> Option<u64> {
    match position {
        ..=300 => Some(position + 40),
        301..=400 => None,
        _ => Some(position - 20),
    }
}

pub fn lift_variant(variant: &Variant) -> Option<Variant> {
    let (position, end) = (lift_position(variant.position)?, lift_position(variant.end)?);
    (!variant.alternate.starts_with('<')).then(|| Variant { position, end, ..variant.clone() })
}

/// Returns positions at which the reference has `ATTT`, away from the edges of the chain's blocks.
pub fn draw_loci(random: &mut ChaCha8Rng) -> Vec<u64> {
    let loci: Vec<_> = (1..BASE_COUNT).step_by(4).filter(|position| (5..90).contains(&(position % 100))).collect();
    let locus_count = *[3, 12, 60].choose(random).unwrap();
    loci.sample(random, locus_count).copied().collect()
}

pub fn get_status(person: u32) -> Option<&'static str> {
    [Some("affected"), Some("control"), None][person as usize % 3]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Files,
    FileSummaries,
    DatasetSummary,
}

#[derive(Clone)]
pub struct Dataset {
    pub id: String,
    pub site_index: usize,
    /// It is in assembly `old`.
    pub is_lifted: bool,
    pub form: Form,
    pub max_detail: AnswerDetail,
    pub model: Model,
    pub people: Vec<u32>,
    /// Set if `model` hides calls: the dataset with all of them.
    pub unfiltered: Option<Box<Self>>,
    pub cache: Arc<ModelCache>,
    /// The manifest's files, with those that a withdrawal leaves out of `model`.
    entries: Vec<ManifestEntry>,
}

#[derive(Clone)]
struct ManifestEntry {
    text: String,
    person: Option<u32>,
    targets: Option<usize>,
}

impl ManifestEntry {
    /// A sites-only file can belong to one of `people`, and can be written as that of a caller that does not genotype.
    fn generate(random: &mut ChaCha8Rng, file: &File, people: &[u32]) -> Self {
        let (mut text, mut person) = (file.format_vcf(), file.is_single_sample().then(|| file.people[0]));
        if file.people.is_empty() && !file.records.is_empty() && random.random_bool(0.6) {
            person = people.choose(random).copied();
            if random.random() {
                let get_suffix = |line: &str| match &line[..2] {
                    "##" => "",
                    "#C" => "\tFORMAT\tsample",
                    _ => "\tGT\t./.",
                };
                text = text.lines().map(|line| format!("{line}{}\n", get_suffix(line))).collect();
            }
        }
        Self { text, person, targets: file.targets }
    }
}

/// Returns the [`File::covered_classes`] of `file`, and whether it has reference blocks. `files` are all of the dataset.
fn find_profile(file: &File, files: &[File]) -> ([bool; 2], bool) {
    let is_empty = file.records.is_empty();
    let call_set = Vec::from_iter(files.iter().filter(|other| {
        !other.records.is_empty()
            && other.has_structural_key == file.has_structural_key
            && (is_empty || other.content.covers_small == file.content.covers_small)
    }));
    let has_file = |is_match: fn(FileContent) -> bool| call_set.iter().any(|other| is_match(other.content));
    if has_file(|content| content.covers_small) && has_file(|content| !content.covers_small) {
        return ([false; 2], false);
    }
    let has_blocks = file.content.has_reference_blocks || is_empty && has_file(|content| content.has_reference_blocks);
    ([has_file(|content| content.covers_small), has_file(|content| content.covers_structural)], has_blocks)
}

impl Dataset {
    pub fn generate(random: &mut ChaCha8Rng, id: String, site_index: usize, is_lifted: bool, loci: &[u64]) -> Self {
        let loci: Vec<_> =
            loci.iter().map(|&locus| lift_position(locus).filter(|_| is_lifted).unwrap_or(locus)).collect();
        let is_registrable = |model: &Model| {
            model.files.iter().any(|file| !file.records.is_empty() && !file.people.is_empty())
                && !model.files.iter().any(|file| file.lacks_calls())
                && model.dataset_targets != Some(Vec::new())
        };
        let mut model = std::iter::repeat_with(|| Model::generate_at_loci(random, &loci)).find(is_registrable).unwrap();
        let people: BTreeSet<_> = model.files.iter().flat_map(|file| file.people.clone()).collect();
        let (people, withdrawal_rate) = (Vec::from_iter(people), *[0.0, 0.2].choose(random).unwrap());
        let mut entries = Vec::from_iter(model.files.iter().map(|file| ManifestEntry::generate(random, file, &people)));
        let (withdrawn_people, people): (Vec<_>, Vec<_>) =
            people.into_iter().partition(|_| random.random_bool(withdrawal_rate));
        // Beside a withdrawal, a sites-only file without a person makes the dataset unverified, which has its own tests.
        for (entry, _) in entries.iter_mut().zip(&model.files).filter(|(_, file)| file.people.is_empty()) {
            entry.person = entry.person.or(withdrawn_people.first().map(|person| *people.first().unwrap_or(person)));
        }
        let profiles = Vec::from_iter(model.files.iter().map(|file| find_profile(file, &model.files)));
        for (file, profile) in model.files.iter_mut().zip(profiles) {
            (file.covered_classes, file.content.has_reference_blocks) = profile;
        }
        let mut owners = entries.iter().map(|entry| entry.person.filter(|person| withdrawn_people.contains(person)));
        model.files.retain(|file| owners.next().unwrap().is_none() || !file.people.is_empty());
        let form = *[Form::Files, Form::FileSummaries, Form::DatasetSummary].choose(random).unwrap();
        let max_detail = match random.random_range(0..6) {
            0 => AnswerDetail::Exists,
            1 => AnswerDetail::Count,
            _ => AnswerDetail::Records,
        };
        let model = Model { gaps: Vec::new(), withdrawn_people, pass_only: false, ..model };
        Self {
            id,
            site_index,
            is_lifted,
            form,
            max_detail,
            model,
            people,
            unfiltered: None,
            cache: Arc::default(),
            entries,
        }
    }

    /// Returns the dataset as a query with `pass_only` and `calls` sees it.
    pub fn hide_calls(&self, pass_only: bool, is_high_quality: bool) -> Self {
        let mut model = Model { pass_only, ..self.model.clone() };
        model.files.iter_mut().filter(|_| is_high_quality).for_each(File::hide_low_quality_calls);
        let unfiltered = (pass_only || is_high_quality).then(|| self.clone().into());
        let cache = if unfiltered.is_some() { Arc::default() } else { self.cache.clone() };
        Self { model, unfiltered, cache, ..self.clone() }
    }

    fn write_files(&self, site: &TestSite) {
        let (id, mut manifest) = (&self.id, "path\tperson\ttargets_path\tsummary_path\n".to_owned());
        for (index, file) in self.entries.iter().enumerate() {
            let (path, mut summary_path) = (format!("{id}-{index}.vcf.gz"), String::new());
            site.write_file(&path, &file.text, "vcf.gz+tbi");
            if self.form == Form::FileSummaries {
                run_script(
                    &site.directory,
                    &format!(r#""{EXECUTABLE}" summarize "$0" --reference reference.fa"#),
                    &path,
                );
                summary_path = format!("{path}.fvs");
            }
            let person = file.person.map_or(String::new(), |person| format!("p{person}"));
            let targets_path = file
                .targets
                .map(|index| write_targets(site, format!("{id}-{index}.bed"), &self.model.target_sets[index]));
            manifest += &format!("{path}\t{person}\t{}\t{summary_path}\n", targets_path.unwrap_or_default());
        }
        fs::write(site.directory.join(format!("{id}.tsv")), manifest).unwrap();
        let mut sheet = "sample\twithdrawn\tstatus\n".to_owned();
        for &person in self.people.iter().chain(&self.model.withdrawn_people) {
            let is_withdrawn = self.model.withdrawn_people.contains(&person);
            sheet += &format!("p{person}\t{is_withdrawn}\t{}\n", get_status(person).unwrap_or_default());
        }
        fs::write(site.directory.join(format!("{id}-samples.tsv")), sheet).unwrap();
    }

    /// Writes the files, and returns the body of the registration.
    fn prepare_registration(&self, site: &TestSite) -> Value {
        let Self { id, model, .. } = self;
        self.write_files(site);
        let mut body = json!({
            "site": SITE_IDS[self.site_index],
            "assembly": if self.is_lifted { "old" } else { "new" },
            "max_detail": format_detail(self.max_detail),
            "whole_genome": true,
            "allow_shared_names": true,
            "samples_path": format!("{id}-samples.tsv"),
            "min_cohort_size": 1, "queryable_columns": ["status"],
            "targets_path": model.dataset_targets.as_ref().map(|targets| write_targets(site, format!("{id}.bed"), targets)),
            "variant_types": model.declares_structural.map(list_type_names),
        });
        if self.form == Form::DatasetSummary {
            let options = r#"--manifest "$0.tsv" --output "$0" --root . --reference reference.fa"#;
            // Without the sheet, the summary keeps the withdrawn people, and queries mask them.
            let is_sheet_needed = self.entries.len() > model.files.len() || self.site_index == 0;
            let sheet = if is_sheet_needed { r#"--samples "$0-samples.tsv""# } else { "" };
            run_script(&site.directory, &format!(r#""{EXECUTABLE}" summarize {options} {sheet}"#), id);
            body["summary_path"] = json!(id);
        } else {
            body["manifest_path"] = json!(format!("{id}.tsv"));
        }
        body
    }
}

pub fn format_detail(detail: AnswerDetail) -> String {
    format!("{detail:?}").to_lowercase()
}

fn list_type_names(is_structural: bool) -> &'static [&'static str] {
    if is_structural { &["SV"] } else { &["SNV", "INDEL"] }
}

fn write_targets(site: &TestSite, path: String, intervals: &[Interval]) -> String {
    let lines = intervals.iter().map(|interval| format!("1\t{}\t{}\n", interval.start - 1, interval.end));
    fs::write(site.directory.join(&path), lines.collect::<String>() + "2\t1\t2\n").unwrap();
    path
}

pub struct Federation {
    pub cluster: TestCluster,
    sites: Vec<TestSite>,
}

impl Federation {
    pub async fn start() -> Self {
        let mut federation = Self { cluster: TestCluster::start().await, sites: Vec::new() };
        for id in SITE_IDS {
            let site = federation.cluster.add_site(id, Behavior::default()).await;
            site.write_reference(&"ATTT".repeat(250));
            federation.sites.push(site);
        }
        let [reference_path, chain_path, annotation_path] =
            ["reference.fa", "chain", "genes.gff3"].map(|name| federation.sites[0].directory.join(name));
        fs::write(&chain_path, CHAIN).unwrap();
        fs::write(&annotation_path, ANNOTATION).unwrap();
        federation.cluster.add_assembly("old", Some(&reference_path)).await;
        let [reference_url, chain_url, annotation_url] =
            [reference_path, chain_path, annotation_path].map(|path| format!("file://{}", path.display()));
        let body =
            json!({"reference_url": reference_url, "chain_urls": {"old": chain_url}, "annotation_url": annotation_url});
        federation.send_change("PUT /v1/assemblies/new", body).await;
        // A query of an undeclared value that no consulted sheet has is refused.
        let column = json!({"type": "category", "values": ["affected", "control"]});
        federation.send_change("PUT /v1/columns/status", column).await;
        federation.send_change("PATCH /v1/sites/uncached", json!({"cache_ttl_s": 0})).await;
        federation
    }

    async fn send_change(&self, route: &str, body: Value) {
        self.cluster.get_admin_session(0).fetch_document(route, body).await;
    }

    pub async fn register_datasets(&self, datasets: &[Dataset]) {
        self.send_change("PATCH /v1/sites/paused", json!({"paused": false})).await;
        for dataset in datasets {
            let request =
                serde_json::from_value(dataset.prepare_registration(&self.sites[dataset.site_index])).unwrap();
            self.cluster.client.register_dataset(&dataset.id, &request, |_| {}).await.unwrap();
        }
        self.send_change("PATCH /v1/sites/paused", json!({"paused": true})).await;
    }
}
