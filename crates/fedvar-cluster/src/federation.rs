//! The manifest of a generated federation, `federation.json`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_api::admin::Resident;
use serde::{Deserialize, Serialize};

pub const MANIFEST_FILE_NAME: &str = "federation.json";
pub const MANIFEST_VERSION: u32 = 1;

/// The sites and datasets of one assembly. Paths are relative to the manifest's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Federation {
    pub version: u32,
    pub assembly: String,
    /// A FASTA file with a `.fai` index beside it.
    pub reference_path: PathBuf,
    /// A GFF3 file.
    pub annotation_path: PathBuf,
    /// By the name of each column of terms, its OBO file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ontology_paths: BTreeMap<String, PathBuf>,
    pub sites: Vec<FederationSite>,
    /// Bodies for `POST /v1/queries`: an `exists`, a `count` and a `records` query, in this order.
    pub example_queries: Vec<serde_json::Value>,
    /// The parameters from which the generator rebuilds its model.
    pub generator: serde_json::Value,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FederationSite {
    pub id: String,
    /// The directory that the site serves.
    pub directory: PathBuf,
    /// `directory` holds a template, from which the site computes its files on demand.
    #[serde(default)]
    pub is_computed: bool,
    pub max_concurrent_reads: u32,
    pub max_read_duration_s: u32,
    pub cache_ttl_s: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_if_error_s: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resident: Option<Resident>,
    /// The median of the log-normal read latency; 0 for none.
    pub latency_median_ms: f64,
    pub latency_p99_ms: f64,
    /// `None` for no limit.
    pub bandwidth_mbit_s: Option<f64>,
    /// The probability that a read stalls for `stall_ms`.
    pub stall_probability: f64,
    pub stall_ms: f64,
    pub datasets: Vec<FederationDataset>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FederationDataset {
    pub id: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// The sample sheet, relative to the site's directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub samples_path: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub queryable_columns: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_cohort_size: Option<u32>,
    pub sample_count: u32,
    pub files: Vec<FederationFile>,
    /// The dataset's summary, relative to the site's directory. It is registered in place of `files`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_path: Option<String>,
    /// Registration does not read `files` whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_index: bool,
    /// A BED file of the covered loci, relative to the site's directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targets_path: Option<String>,
}

/// One data file. Paths are relative to the site's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FederationFile {
    pub path: String,
    pub index_path: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_path: Option<String>,
    /// The size of the data file in bytes.
    pub size: u64,
}

impl Federation {
    /// Reads the manifest in `directory`.
    pub fn read_manifest(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let text = fs::read(&path).with_context(|| format!("cannot read {}; run `fedvar synth`", path.display()))?;
        let federation: Self =
            serde_json::from_slice(&text).with_context(|| format!("invalid manifest {}", path.display()))?;
        ensure!(
            federation.version == MANIFEST_VERSION,
            "{} has version {}, expected {MANIFEST_VERSION}",
            path.display(),
            federation.version
        );
        Ok(federation)
    }

    /// Writes the manifest to `directory` atomically, so that its presence marks a complete federation.
    pub fn write_manifest(&self, directory: &Path) -> Result<()> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let temporary_path = path.with_extension("json.tmp");
        fs::write(&temporary_path, serde_json::to_vec_pretty(self)?)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the total size of the data files in bytes.
    pub fn compute_source_size(&self) -> u64 {
        self.sites.iter().flat_map(|site| &site.datasets).flat_map(|dataset| &dataset.files).map(|file| file.size).sum()
    }
}
