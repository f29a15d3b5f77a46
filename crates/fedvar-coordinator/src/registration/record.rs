//! What a registration leaves for the next one: its people, and the inspections of its files.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use fedvar_formats::description::hash_path;
use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::dataset::{Dataset, DatasetChanges, DatasetFiles, REGISTRATION_RECORD_VERSION};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{FileMeasurements, InspectedFile, NameHash};
use fedvar_protocol::person_directory::Pseudonym;
use fedvar_protocol::{Digest, codec};
use serde::{Deserialize, Serialize};

use super::clusters::{ClusterLayers, extend_clusters};

/// Beyond this many clusters of all files, the record omits the redundant ones.
const MAX_UNFILTERED_CLUSTER_COUNT: usize = 1 << 16;

/// It is stored with its field names. The catalog converts the records of earlier releases.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RegistrationRecord {
    /// Drawn at the dataset's first registration.
    pub key: Digest,
    /// The URL at which the files were inspected.
    pub site_url: String,
    /// Without the withdrawn people.
    pub people: Vec<Pseudonym>,
    pub paths: Vec<Pseudonym>,
    /// For each of [`DatasetFiles::files`], unless it must be inspected again.
    pub measurements: Vec<Option<FileMeasurements>>,
    /// The union of the clusters of records that `measurements` omit.
    pub omitted_clusters: BTreeMap<ContigKey, Vec<Interval>>,
    /// If a coverage fault was accepted, a keyed hash of a constant that names the reason.
    /// Version 0.2 stored an unrelated digest here.
    pub coverage_fault_digest: Option<Digest>,
    /// The assembly had no annotation, so no file was compared with exons.
    pub lacks_annotation: bool,
    /// See [`fedvar_protocol::inspection::InspectedSummary::description_offset`].
    pub summary_description_offset: Option<u64>,
    /// See [`fedvar_formats::description::DatasetDescription::file_identities`].
    pub file_identities: Option<Vec<Pseudonym>>,
    /// `file_identities` are results of [`shorten_identity`]. Earlier releases stored pseudonyms.
    pub has_unkeyed_identities: bool,
    /// See [`super::exclusivity::SourceHashes::header_hashes`].
    pub header_hashes: Vec<Pseudonym>,
    /// No file with genotypes has a `person` or a `sample_prefix`. It is false from version 0.4, and for a summary.
    pub has_only_header_names: bool,
}

impl RegistrationRecord {
    /// Returns an empty record whose pseudonyms can be compared with those of `previous`.
    pub fn new(previous: Option<&Self>, site_url: &str) -> Self {
        Self {
            key: previous.map_or_else(rand::random, |record| record.key),
            site_url: site_url.into(),
            has_unkeyed_identities: true,
            ..Self::default()
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode_named(bytes.strip_prefix(&[REGISTRATION_RECORD_VERSION])?).ok()
    }

    fn to_bytes(&self) -> Bytes {
        [&[REGISTRATION_RECORD_VERSION][..], &codec::encode_named(self)].concat().into()
    }

    /// Returns the record in `bytes` without its hashes of sample names.
    pub fn remove_people(bytes: &Bytes) -> Bytes {
        let Some(record) = Self::decode(bytes) else { return bytes.clone() };
        Self { people: Vec::new(), header_hashes: Vec::new(), ..record }.to_bytes()
    }

    /// Returns whether this record of `dataset` has passed through [`Self::remove_people`].
    pub fn lacks_people(&self, dataset: &Dataset) -> bool {
        self.people.is_empty() && self.header_hashes.is_empty() && dataset.sample_count > 0
    }

    /// Only [`super::positions::store_record`] calls it.
    pub fn encode(mut self) -> Bytes {
        self.omit_redundant_clusters();
        self.to_bytes()
    }

    fn omit_redundant_clusters(&mut self) {
        let (mut layers, mut cluster_count) = (HashMap::<_, ClusterLayers>::new(), 0);
        for file in self.measurements.iter_mut().flatten() {
            for contig in &mut file.survey.contigs {
                let Some(distribution) = &mut contig.survey.distribution else { continue };
                let redundant_clusters =
                    layers.entry(contig.key.clone()).or_default().add_file(distribution.clusters.clone());
                cluster_count += distribution.clusters.len();
                if cluster_count > MAX_UNFILTERED_CLUSTER_COUNT && !redundant_clusters.is_empty() {
                    distribution.clusters.retain(|cluster| redundant_clusters.binary_search(cluster).is_err());
                    extend_clusters(self.omitted_clusters.entry(contig.key.clone()).or_default(), redundant_clusters);
                    file.omits_clusters = true;
                }
            }
        }
    }

    pub fn hash_with_key(&self, bytes: &[u8]) -> Digest {
        blake3::keyed_hash(&self.key, bytes).into()
    }

    pub fn create_pseudonym(&self, hash: &[u8]) -> Pseudonym {
        *self.hash_with_key(hash).first_chunk().expect("a digest has 32 bytes")
    }

    /// Returns the form that `identity` has in `file_identities`.
    pub fn encode_identity(&self, identity: &NameHash) -> Pseudonym {
        if self.has_unkeyed_identities { shorten_identity(identity) } else { self.create_pseudonym(identity) }
    }

    /// Returns the earlier inspection of each of `files`, to which this record belongs, by path.
    pub fn take_inspections<'a>(
        &mut self,
        dataset: &Dataset,
        files: &'a DatasetFiles,
    ) -> HashMap<&'a str, InspectedFile> {
        let mut inspections = HashMap::new();
        for (entry, measurements) in files.files.iter().zip(std::mem::take(&mut self.measurements)) {
            if let Some(measurements) = measurements {
                let mut file = InspectedFile { entry: entry.clone(), measurements, is_reused: true };
                if has_current_evidence(dataset, entry) {
                    file.entry.evidence_version = EvidenceVersion::CURRENT;
                }
                inspections.insert(&*entry.data.path, file);
            }
        }
        inspections
    }

    /// Counts what this record adds to `previous`, and removes from it other than by withdrawal.
    pub fn count_changes(
        &self,
        withdrawn_people: &[Pseudonym],
        previous: Option<(&Dataset, &DatasetFiles)>,
        previous_record: Option<&Self>,
    ) -> DatasetChanges {
        let people = [&self.people[..], withdrawn_people].concat();
        let (added_person_count, removed_person_count) = match (previous, previous_record) {
            (Some((dataset, _)), Some(record)) if !record.lacks_people(dataset) => {
                (count_missing(&self.people, &record.people), count_missing(&record.people, &people))
            }
            // Version 0.1 and backups store only the number of people.
            (Some((dataset, _)), _) => (
                (self.people.len() as u32).saturating_sub(dataset.count_people()),
                dataset.count_people().saturating_sub(people.len() as u32),
            ),
            (None, _) => (self.people.len() as u32, 0),
        };
        let files = previous.into_iter().flat_map(|(_, files)| &files.files);
        let previous_paths = previous_record.map_or_else(
            || files.map(|file| self.create_pseudonym(&hash_path(&file.data.path))).collect(),
            |record| record.paths.clone(),
        );
        DatasetChanges {
            added_person_count,
            removed_person_count,
            added_file_count: count_missing(&self.paths, &previous_paths),
            removed_file_count: count_missing(&previous_paths, &self.paths),
        }
    }
}

/// Returns whether the rules of this release would take nothing else from `file` of `dataset`.
fn has_current_evidence(dataset: &Dataset, file: &FileEntry) -> bool {
    let call_set = dataset.call_sets.iter().find(|call_set| Some(call_set.id) == file.call_set);
    call_set.is_some_and(|call_set| {
        // A declaration that makes the difference irrelevant can be removed, and every registration reads the targets.
        let mut call_set = call_set.clone();
        (call_set.declared_assay, call_set.needs_new_read) = (None, false);
        file.evidence_version.get_outdated_types(&call_set) == TypeSet::NONE
            && (file.sample_count < MIN_COHORT_SAMPLE_COUNT || call_set.lacks_singletons == Some(false))
    })
}

/// An identity includes the digest of its file's index, so a guessed path does not give it, and it needs no key.
pub fn shorten_identity(identity: &NameHash) -> Pseudonym {
    std::array::from_fn(|index| identity[index] ^ identity[size_of::<Pseudonym>() + index])
}

/// Counts the `items` that are not among `others`.
fn count_missing(items: &[Pseudonym], others: &[Pseudonym]) -> u32 {
    let others: HashSet<_> = others.iter().collect();
    items.iter().filter(|item| !others.contains(item)).count() as u32
}
