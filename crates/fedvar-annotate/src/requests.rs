//! Sends a file's variants in sorted batches, several at a time.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use compact_str::CompactString;
use fedvar_api::annotation::{AnnotationBatch, AnnotationCheck, AnnotationOptions, MAX_BATCH_SIZE};
use fedvar_api::query::{Matching, Verdict};
use fedvar_client::{Client, Method, Request};
use fedvar_genome::assembly_names::find_conflict;
use fedvar_tables::annotation::decode_batch;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;

use crate::ScannedFile;
use crate::alleles::resolve_contig_name;
use crate::upload_limiter::UploadLimiter;

/// The batches of a genome are about 10 million bases long.
const BATCH_LENGTH: usize = 16_000;
/// For each coordinator, which runs about this many of one user at a time.
const CONCURRENT_BATCH_COUNT: usize = 6;
/// The service's default for a large plan.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// A batch can wait this long for its turn.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(600);
/// Minutes of work must not be lost to an election or a restart of all coordinators.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
/// From this many variants on, a REF that mostly contradicts the reference shows another assembly. The quarter that
/// fits by chance would be "absent".
const MIN_COMPARED_COUNT: u64 = 100;

/// What all batches of a file have reported.
#[derive(Debug, Default)]
pub struct Summary {
    pub annotated_count: u64,
    pub partial_count: u64,
    pub inconclusive_count: u64,
    /// By error code, the alleles without values.
    pub error_counts: BTreeMap<CompactString, u64>,
    /// The first reason of each site that was incomplete in some batch.
    pub incomplete_reasons: BTreeMap<String, String>,
    /// By site, the highest `data_age_s`.
    pub stale_ages_s: BTreeMap<String, u64>,
    /// By ID, why a dataset is in no count.
    pub unconsulted_reasons: BTreeMap<String, String>,
    /// Some contig has no reference, so the spellings of an indel in a repeat differ.
    pub is_trimmed: bool,
}

impl Summary {
    fn add_batch(&mut self, AnnotationBatch { rows, status }: &AnnotationBatch) {
        for row in rows {
            match row {
                Ok(annotation) => {
                    self.annotated_count += 1;
                    self.partial_count += u64::from(annotation.is_partial);
                    self.inconclusive_count += u64::from(annotation.verdict == Verdict::Inconclusive);
                }
                Err(code) => *self.error_counts.entry(code.clone()).or_default() += 1,
            }
        }
        for (site_id, reason) in &status.incomplete_reasons {
            self.incomplete_reasons.entry(site_id.clone()).or_insert_with(|| reason.clone());
        }
        for site in &status.stale_sites {
            let age_s = self.stale_ages_s.entry(site.id.clone()).or_default();
            *age_s = site.data_age_s.max(*age_s);
        }
        for dataset in &status.unconsulted_datasets {
            self.unconsulted_reasons.entry(dataset.id.clone()).or_insert_with(|| dataset.format_reason());
        }
        self.is_trimmed |= status.matching == Matching::Trimmed;
    }

    fn check_reference(&self, assembly: &str, min_compared_count: u64) -> Result<()> {
        let mismatch_count = self.error_counts.get("reference_mismatch").copied().unwrap_or(0);
        let compared_count = mismatch_count + self.annotated_count;
        ensure!(
            compared_count < min_compared_count || mismatch_count <= compared_count / 2,
            "REF contradicts the reference of {assembly} in {mismatch_count} of {compared_count} alleles; check the file's assembly"
        );
        Ok(())
    }
}

pub struct AnnotatedFile {
    pub(crate) scanned: ScannedFile,
    pub(crate) options: AnnotationOptions,
    pub summary: Summary,
}

/// Returns the annotation of the variant on each line of `text`.
pub async fn fetch_batch(client: &Client, options: &AnnotationOptions, text: String) -> Result<AnnotationBatch> {
    let timeout = options.timeout_s.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let line_count = text.lines().count();
    let request = Request {
        parameters: options.list_parameters(),
        body: Some(("text/plain", text.into())),
        timeout: timeout.unwrap_or(DEFAULT_TIMEOUT).saturating_add(QUEUE_TIMEOUT),
        ..Request::new(Method::POST, &["v1", "annotations"])
    };
    let batch = decode_batch(&client.fetch_bytes(&request).await?).context("invalid response body")?;
    ensure!(batch.rows.len() == line_count, "the response has {} rows, expected {line_count}", batch.rows.len());
    Ok(batch)
}

#[derive(Default)]
struct Batch {
    text: String,
    /// The [`crate::sorter::SentVariant::index`] of each line.
    indexes: Vec<u64>,
}

impl ScannedFile {
    async fn check_options(&self, client: &Client, options: &AnnotationOptions) -> Result<()> {
        if let Some(conflict) = self.stated_assembly.name.and_then(|stated| find_conflict(stated, &options.assembly)) {
            return Err(conflict).context("the file's header contradicts the assembly");
        }
        let find_length = |name: &String| Some((name.clone(), *self.header.contig_lengths.get(name)?));
        let contig_lengths = self.contig_names.iter().filter_map(find_length).collect();
        let request = Request::new(Method::POST, &["v1", "annotations", "check"]);
        // Only the service knows the build of an ID that names none.
        let stated_assembly = self.stated_assembly.name.filter(|&name| name != options.assembly).map(String::from);
        let request = request.with_json(&AnnotationCheck {
            allele_count: self.count_variants(),
            contig_lengths,
            stated_assembly,
        });
        let outcome = client.fetch_bytes(&Request { parameters: options.list_parameters(), ..request }).await;
        outcome.map(drop).with_context(|| format!("cannot annotate {} alleles", self.count_variants()))
    }

    fn iter_batches(&self) -> impl Iterator<Item = io::Result<Batch>> {
        let names = Vec::from_iter(self.contig_names.iter().map(|name| {
            resolve_contig_name(name, self.header.contig_lengths.get(name).copied(), self.stated_assembly.is_hg19)
        }));
        let mut variants = self.variants.iter_sorted();
        std::iter::from_fn(move || {
            let mut batch = Batch::default();
            // One more variant always fits.
            while batch.indexes.len() < BATCH_LENGTH && batch.text.len() < MAX_BATCH_SIZE / 2 {
                let variant = match variants.next() {
                    Some(Ok(variant)) => variant,
                    Some(Err(error)) => return Some(Err(error)),
                    None => break,
                };
                let name = names[variant.contig_index as usize];
                writeln!(batch.text, "{name}-{}-{}", variant.position, variant.alleles).expect("a string can grow");
                batch.indexes.push(variant.index);
            }
            (!batch.indexes.is_empty()).then_some(Ok(batch))
        })
    }

    /// Checks the assembly and the budget, and then sends every variant. `progress` counts them.
    pub async fn fetch_annotations(
        self,
        client: &Client,
        options: AnnotationOptions,
        progress: &ProgressBar,
    ) -> Result<AnnotatedFile> {
        self.check_options(client, &options).await?;
        progress.set_length(self.count_variants());
        progress.set_position(0);
        let coordinator_count = client.get_coordinator_count();
        let client = client.with_retry_timeout(RETRY_TIMEOUT);
        let clients = Vec::from_iter((0..coordinator_count).map(|offset| client.with_coordinator_offset(offset)));
        let concurrency = CONCURRENT_BATCH_COUNT * coordinator_count;
        let limiter = UploadLimiter::new(concurrency);
        let send_batch = async |(batch, client): (io::Result<Batch>, &Client)| {
            let Batch { text, indexes } = batch?;
            anyhow::Ok((indexes, limiter.send_request(|| fetch_batch(client, &options, text.clone())).await?))
        };
        let mut summary = Summary::default();
        {
            let batches = stream::iter(self.iter_batches().zip(clients.iter().cycle()));
            let mut responses = batches.map(send_batch).buffer_unordered(concurrency);
            while let Some((indexes, batch)) = responses.try_next().await? {
                summary.add_batch(&batch);
                summary.check_reference(&options.assembly, BATCH_LENGTH as u64)?;
                progress.inc(indexes.len() as u64);
                self.store
                    .write_annotations(indexes.into_iter().zip(batch.rows.into_iter().map(Result::ok)).collect())?;
            }
        }
        summary.check_reference(&options.assembly, MIN_COMPARED_COUNT)?;
        if self.invalid_allele_count > 0 {
            *summary.error_counts.entry("invalid_target".into()).or_default() += self.invalid_allele_count;
        }
        Ok(AnnotatedFile { scanned: self, options, summary })
    }
}
