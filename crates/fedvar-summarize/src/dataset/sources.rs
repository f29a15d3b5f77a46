//! The files that a manifest names.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fedvar_formats::summary::TargetSets;
use fedvar_formats::tables::{TableError, parse_manifest, parse_targets};
use fedvar_protocol::Digest;
use fedvar_protocol::inspection::FileDefinition;
use fedvar_reference::Reference;
use itertools::Itertools;
use rayon::prelude::*;

use super::DatasetOptions;
use crate::assembly::Assembly;
use crate::state::{Fingerprint, STATE_VERSION};
use crate::version::Version;

pub struct Source {
    pub definition: FileDefinition,
    pub targets: Option<Digest>,
    pub size: u64,
    /// In seconds and nanoseconds.
    modification_time: (i64, i64),
    /// The ctime, which a program cannot set back after a write.
    status_change_time: (i64, i64),
    pub fingerprint: Fingerprint,
}

pub struct Sources {
    pub files: Vec<Source>,
    pub targets: TargetSets,
    pub reference_digest: Option<Digest>,
    /// One message for each file that is not in `files`, because it cannot be found.
    pub faults: Vec<String>,
}

pub fn read_table<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T, TableError>) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(&bytes).with_context(|| format!("cannot parse {}", path.display()))
}

pub fn require_no_faults(mut faults: Vec<String>) -> Result<()> {
    faults.sort();
    match faults.len() {
        0 => Ok(()),
        count => bail!("{count} of the manifest's files cannot be read:\n  {}", faults.join("\n  ")),
    }
}

impl Source {
    pub fn is_unchanged(&self, metadata: &Metadata) -> bool {
        (self.size, self.modification_time) == (metadata.len(), (metadata.mtime(), metadata.mtime_nsec()))
    }

    fn compute_fingerprint(&self, reference_digest: Option<Digest>) -> Fingerprint {
        let times = (self.modification_time, self.status_change_time);
        let facts = (STATE_VERSION, &self.definition, self.size, times, self.targets, reference_digest);
        let bytes = postcard::to_vec(&facts).expect("the facts are serializable");
        *blake3::hash(&bytes).as_bytes().first_chunk().expect("a digest has 32 bytes")
    }
}

impl Sources {
    pub fn read_manifest(options: &DatasetOptions<'_>) -> Result<Self> {
        let (definitions, manifest) =
            (read_table(options.manifest_path, parse_manifest)?, options.manifest_path.display());
        ensure!(!definitions.is_empty(), "{manifest} names no file");
        for FileDefinition { path, index_path, targets_path, .. } in &definitions {
            let mut paths = [path].into_iter().chain(index_path).chain(targets_path);
            paths
                .try_for_each(|path| crate::require_local_path(path))
                .with_context(|| format!("cannot use {manifest}"))?;
        }
        if let Some(path) =
            definitions.iter().map(|definition| options.root_directory.join(&definition.path)).duplicates().next()
        {
            bail!("{manifest} names {path:?} twice");
        }
        let (assembly, mut digests, mut targets) = (Assembly(options.reference), BTreeMap::new(), TargetSets::new());
        for source in definitions.iter().filter_map(FileDefinition::get_targets_source).unique() {
            let (path, format) = &source;
            let parse = |bytes: &[u8]| {
                parse_targets(bytes, format.as_ref(), |name| assembly.resolve_key(name), assembly.find_human_assembly())
            };
            let intervals = read_table(&options.root_directory.join(path), parse)?;
            let digest = Digest::from(blake3::hash(&postcard::to_vec(&intervals)?));
            digests.insert(source, digest);
            targets.insert(digest, intervals);
        }
        let reference_digest = options.reference.map(Reference::digest);
        let find_file = |definition: FileDefinition| {
            let path = options.root_directory.join(&definition.path);
            let metadata = path.metadata().map_err(|error| format!("cannot read {}: {error}", path.display()))?;
            let targets = definition.get_targets_source().map(|source| digests[&source]);
            let (size, modification_time) = (metadata.len(), (metadata.mtime(), metadata.mtime_nsec()));
            let (status_change_time, fingerprint) = ((metadata.ctime(), metadata.ctime_nsec()), Fingerprint::default());
            let source = Source { definition, targets, size, modification_time, status_change_time, fingerprint };
            Ok(Source { fingerprint: source.compute_fingerprint(reference_digest), ..source })
        };
        let outcomes: Vec<Result<Source, String>> = definitions.into_par_iter().map(find_file).collect();
        let (files, faults): (Vec<_>, Vec<_>) = outcomes.into_iter().partition_result();
        ensure!(!files.is_empty(), "no file of {manifest} exists; its paths are relative to --root: {}", faults[0]);
        Ok(Self { files, targets, reference_digest, faults })
    }

    /// Without a reference, the files that `version` has stay unchanged, whichever reference it was made for.
    pub fn inherit_reference(&mut self, version: &Version) {
        self.reference_digest = self.reference_digest.or(version.description.reference_digest);
        for file in &mut self.files {
            file.fingerprint = file.compute_fingerprint(self.reference_digest);
        }
    }

    pub fn collect_fingerprints(&self) -> HashSet<Fingerprint> {
        self.files.iter().map(|file| file.fingerprint).collect()
    }
}
