//! Users who run `fedvar annotate` on genomes during a scenario, and the check of their outputs.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use fedvar_api::admin::TokenRequest;
use fedvar_cluster::ClusterDescription;
use fedvar_formats::bgzf::decompress_all;
use fedvar_genome::variant::Variant;
use futures::future::try_join_all;
use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;
use tempfile::TempDir;
use tokio::time::Instant;

use super::check::{check_equal, is_autosome};
use super::genomes::GenomeModel;
use crate::consortium::expected::ContigOracle;
use crate::consortium::genome::Allele;
use crate::model::random::{Random, Stream};
use crate::model::{ASSEMBLY, Model};
use crate::oracle::{Counts, Oracle};

/// About this many records of each genome are compared with the model.
const CHECKED_RECORD_COUNT: u64 = 5000;
const PARTIAL_EXIT_CODE: i32 = 3;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct AnnotationLoad {
    pub user_count: usize,
    /// Each user annotates this many genomes, one after another, from the start of the run.
    pub genome_count: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct AnnotationReport {
    pub variant_count: u64,
    /// From the start to the end of the last command.
    pub duration_s: f64,
    /// Of each command.
    pub genome_durations_s: Vec<f64>,
    pub client_cpu_time_s: f64,
    pub partial_count: u64,
    /// The records that were compared with the model. Every other one must have values.
    pub checked_count: u64,
    /// One for each genome whose command failed, or whose output is wrong.
    pub problems: Vec<String>,
}

impl Display for AnnotationReport {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let Self { variant_count, duration_s, client_cpu_time_s, partial_count, checked_count, .. } = self;
        let rate = *variant_count as f64 / duration_s;
        write!(
            formatter,
            "{variant_count} variants in {duration_s:.1} s ({rate:.0}/s), {client_cpu_time_s:.1} CPU s of clients, \
             {partial_count} partial, {checked_count} checked"
        )?;
        self.problems.iter().try_for_each(|problem| write!(formatter, "; WRONG: {problem}"))
    }
}

struct Genome {
    input: PathBuf,
    output: PathBuf,
    variant_count: u64,
}

pub(super) struct Annotators {
    /// Each user's token and genomes.
    users: Vec<(String, Vec<Genome>)>,
    _directory: TempDir,
}

/// Returns the CPU time of the child processes that have ended.
fn measure_child_cpu_time_s() -> Result<f64> {
    let statistics = procfs::process::Process::myself()?.stat()?;
    Ok((statistics.cutime + statistics.cstime) as f64 / procfs::ticks_per_second() as f64)
}

impl Annotators {
    /// Writes the genomes under `parent_directory`, and creates their users.
    pub async fn prepare(
        load: AnnotationLoad,
        model: &Model,
        seed: u64,
        description: &ClusterDescription,
        parent_directory: &Path,
    ) -> Result<Self> {
        let (directory, genome_model) = (tempfile::tempdir_in(parent_directory)?, GenomeModel::new(model)?);
        let (client, mut users) = (description.build_client()?, Vec::new());
        for user_index in 0..load.user_count {
            let write_genome = |genome_index: usize| {
                let number = user_index * load.genome_count + genome_index;
                let [input, output] =
                    ["input", "output"].map(|name| directory.path().join(format!("{name}-{number}.vcf.gz")));
                let random = Random::new(seed, Stream::Carriers).derive(number as u64);
                Ok(Genome { variant_count: genome_model.write_genome(random, &input)?, input, output })
            };
            let genomes =
                tokio::task::block_in_place(|| (0..load.genome_count).map(write_genome).collect::<Result<_>>())?;
            let request = TokenRequest { user: format!("annotator-{user_index}"), ..TokenRequest::default() };
            users.push((client.create_token(&request).await?.token, genomes));
        }
        Ok(Self { users, _directory: directory })
    }

    pub async fn run_commands(&self, executable: &Path, description: &ClusterDescription) -> Result<AnnotationReport> {
        let (config, start_time, earlier_cpu_time_s) =
            (description.build_client_config(), Instant::now(), measure_child_cpu_time_s()?);
        let run_user = async |(token, genomes): &(String, Vec<Genome>)| {
            let mut outcomes = Vec::new();
            for Genome { input, output, .. } in genomes {
                let (mut command, start_time) = (tokio::process::Command::new(executable), Instant::now());
                command.args(["annotate", "--assembly", ASSEMBLY, "--output"]).args([output, input]);
                command.env("FEDVAR_URL", config.urls.join(",")).env("FEDVAR_TOKEN", token);
                command.envs(config.ca_file.iter().map(|path| ("FEDVAR_CA_FILE", path)));
                let outcome = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
                outcomes.push((start_time.elapsed(), outcome));
            }
            anyhow::Ok(outcomes)
        };
        let (outcomes, mut report) =
            (try_join_all(self.users.iter().map(run_user)).await?, AnnotationReport::default());
        for (duration, outcome) in outcomes.into_iter().flatten() {
            report.genome_durations_s.push(duration.as_secs_f64());
            if !matches!(outcome.status.code(), Some(0 | PARTIAL_EXIT_CODE)) {
                report.problems.push(String::from_utf8_lossy(&outcome.stderr).trim().into());
            }
        }
        let client_cpu_time_s = measure_child_cpu_time_s()? - earlier_cpu_time_s;
        Ok(AnnotationReport { duration_s: start_time.elapsed().as_secs_f64(), client_cpu_time_s, ..report })
    }

    pub fn check_outputs(&self, model: &Model, mut report: AnnotationReport) -> AnnotationReport {
        let oracle = model.consortium.is_none().then(|| Oracle::new(model, &[]));
        let count_variant = |contig_index: usize, variant: &Variant| {
            let Some(consortium) = &model.consortium else {
                return oracle
                    .as_ref()
                    .expect("it is set without a consortium")
                    .look_up_variant(contig_index, variant)
                    .0;
            };
            let (layout, contig) = (&consortium.layout, &model.contigs[contig_index]);
            let oracle = ContigOracle {
                layout,
                table: consortium.get_table(),
                contig,
                is_site_included: vec![true; layout.sites.len()],
            };
            let allele = Allele::from_variant(contig, variant).expect("a genome has only alleles of the model");
            oracle.count_variant(&oracle.find_coverage(variant.position), allele)
        };
        for genome in self.users.iter().flat_map(|(_, genomes)| genomes).filter(|genome| genome.output.exists()) {
            let outcome = check_output(genome, model, count_variant, &mut report);
            report.problems.extend(outcome.err().map(|error| format!("{error:#}")));
        }
        report
    }
}

fn check_output(
    genome: &Genome,
    model: &Model,
    count_variant: impl Fn(usize, &Variant) -> Counts + Sync,
    report: &mut AnnotationReport,
) -> Result<()> {
    let text = String::from_utf8(decompress_all(&fs::read(&genome.output)?, usize::MAX)?)?;
    let records = text.lines().filter(|line| !line.starts_with('#')).collect_vec();
    check_equal("the number of records", &(records.len() as u64), &genome.variant_count)?;
    ensure!(!text.contains("FEDVAR_VERDICT=."), "a record has no values");
    let complete_records: Vec<_> = records.into_par_iter().filter(|line| !line.contains("FEDVAR_PARTIAL")).collect();
    let checked_records =
        complete_records.par_iter().step_by(genome.variant_count.div_ceil(CHECKED_RECORD_COUNT) as usize);
    report.variant_count += genome.variant_count;
    report.partial_count += genome.variant_count - complete_records.len() as u64;
    report.checked_count += checked_records.len() as u64;
    checked_records.try_for_each(|line| {
        let columns = line.split('\t').collect_vec();
        let contig = model.contigs.iter().find(|contig| contig.name == columns[0]).context("unknown contig")?;
        let (position, reference, alternate) = (columns[1].parse()?, columns[3], columns[4]);
        let end = position + reference.len() as u64 - 1;
        let counts = count_variant(
            contig.index,
            &Variant { position, reference: reference.into(), alternate: alternate.into(), end },
        );
        let (_, entries) = columns[7].split_once("FEDVAR_VERDICT=").context("the annotation is missing")?;
        // The model does not tell whether a miss has a related variant.
        let verdict = if counts.carrier_count > 0 {
            "present"
        } else if entries.starts_with("absent") {
            "absent"
        } else {
            "inconclusive"
        };
        let format_value = |value: Option<String>| value.filter(|_| verdict != "inconclusive").unwrap_or(".".into());
        let [carriers, alleles, homozygotes] = [counts.carrier_count, counts.allele_count, counts.homozygous_count]
            .map(|count| format_value(Some(count.to_string())));
        let frequency =
            format_value(counts.compute_allele_frequency(is_autosome(contig)).map(|value| value.to_string()));
        let expected = format!(
            "{verdict};FEDVAR_CARRIERS={carriers};FEDVAR_AC={alleles};FEDVAR_AF={frequency};\
             FEDVAR_HOMOZYGOUS={homozygotes};FEDVAR_PEOPLE={}",
            counts.count_samples(),
        );
        check_equal(&columns[..5].join(" "), &entries, &expected.as_str())
    })
}
