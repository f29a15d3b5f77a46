//! The files that a manifest names.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fedvar_formats::summary::TargetSets;
use fedvar_formats::tables::{TableError, find_stated_assembly, parse_manifest, parse_targets};
use fedvar_protocol::Digest;
use fedvar_protocol::inspection::FileDefinition;
use fedvar_reference::Reference;
use itertools::Itertools;

use super::DatasetOptions;
use crate::assembly::Assembly;
use crate::state::Fingerprint;

/// A part of each [`Source::key`]. Another value makes every file of every summary differ.
const KEY_VERSION: u8 = 10;
use crate::storage::{Location, ObjectVersion};
use crate::version::Version;

pub struct Source {
    pub definition: FileDefinition,
    pub targets: Option<Digest>,
    pub location: Location,
    pub index_location: Option<Location>,
    pub version: ObjectVersion,
    /// See [`crate::state::FileIdentity`].
    pub key: Fingerprint,
    /// It can be that of an earlier state of the file with the same content.
    pub fingerprint: Fingerprint,
}

pub struct Sources {
    pub files: Vec<Source>,
    pub targets: TargetSets,
    /// See [`fedvar_formats::description::DatasetDescription::target_assemblies`].
    pub target_assemblies: BTreeSet<String>,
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

fn hash_facts(facts: &impl serde::Serialize) -> Fingerprint {
    let bytes = postcard::to_vec(facts).expect("the facts are serializable");
    *blake3::hash(&bytes).as_bytes().first_chunk().expect("a digest has 32 bytes")
}

impl Source {
    /// Call it after a read. Each request for an object has already compared its version.
    pub fn require_unchanged(&self) -> Result<()> {
        let is_local = self.location.as_local().is_some();
        let is_unchanged = !is_local || self.location.fetch_version()?.has_same_content(&self.version);
        ensure!(is_unchanged, "{} changed while it was read", self.location);
        Ok(())
    }

    fn set_fingerprints(&mut self, reference_digest: Option<Digest>) {
        self.key = hash_facts(&(KEY_VERSION, &self.definition, self.version.size, self.targets, reference_digest));
        self.fingerprint = hash_facts(&(self.key, &self.version));
    }
}

impl Sources {
    pub fn read_manifest(options: &DatasetOptions<'_>, root: &Location) -> Result<Self> {
        let (definitions, manifest) =
            (read_table(options.manifest_path, parse_manifest)?, options.manifest_path.display());
        ensure!(!definitions.is_empty(), "{manifest} names no file");
        for FileDefinition { path, index_path, targets_path, .. } in &definitions {
            let mut paths = [path].into_iter().chain(index_path).chain(targets_path);
            paths
                .try_for_each(|path| crate::require_local_path(path))
                .with_context(|| format!("cannot use {manifest}"))?;
        }
        let locations = definitions.iter().map(|definition| root.join(&definition.path)).collect_vec();
        if let Some(path) = locations.iter().map(Location::to_path).duplicates().next() {
            bail!("{manifest} names {path:?} twice");
        }
        let (assembly, mut digests, mut targets) = (Assembly(options.reference), BTreeMap::new(), TargetSets::new());
        let mut target_assemblies = BTreeSet::new();
        for source in definitions.iter().filter_map(FileDefinition::get_targets_source).unique() {
            let (path, format) = &source;
            let parse = |bytes: &[u8]| {
                parse_targets(bytes, format.as_ref(), |name| assembly.resolve_key(name), assembly.find_human_assembly())
            };
            let location = root.join(path);
            let content =
                location.read_content()?.with_context(|| format!("cannot read {location}: it does not exist"))?;
            let intervals = parse(&content).with_context(|| format!("cannot parse {location}"))?;
            let digest = Digest::from(blake3::hash(&postcard::to_vec(&intervals)?));
            target_assemblies.extend(find_stated_assembly(&content).map(String::from));
            digests.insert(source, digest);
            targets.insert(digest, intervals);
        }
        let reference_digest = options.reference.map(Reference::digest);
        let versions = Location::fetch_versions(&locations);
        let create_source = |(definition, location, version): (FileDefinition, Location, Result<ObjectVersion>)| {
            let version = version.map_err(|error| format!("cannot read {location}: {error}"))?;
            let targets = definition.get_targets_source().map(|source| digests[&source]);
            let index_location = definition.index_path.as_deref().map(|path| root.join(path));
            let (key, fingerprint) = Default::default();
            let mut source = Source { definition, targets, location, index_location, version, key, fingerprint };
            source.set_fingerprints(reference_digest);
            Ok(source)
        };
        let outcomes = itertools::izip!(definitions, locations, versions).map(create_source);
        let (files, faults): (Vec<_>, Vec<String>) = outcomes.partition_result();
        ensure!(!files.is_empty(), "no file of {manifest} exists; its paths are relative to --root: {}", faults[0]);
        Ok(Self { files, targets, target_assemblies, reference_digest, faults })
    }

    /// Without a reference, the files that `version` has stay unchanged, whichever reference it was made for.
    pub fn inherit_reference(&mut self, version: &Version) {
        self.reference_digest = self.reference_digest.or(version.description.reference_digest);
        for file in &mut self.files {
            file.set_fingerprints(self.reference_digest);
        }
    }

    pub fn require_all_files(&self) -> Result<()> {
        require_no_faults(self.faults.clone())
    }

    pub fn collect_fingerprints(&self) -> HashSet<Fingerprint> {
        self.files.iter().map(|file| file.fingerprint).collect()
    }
}
