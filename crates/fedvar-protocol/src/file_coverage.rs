//! What each file of a dataset covers, given the other files. Registration and `fedvar summarize` share it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_evaluate::PersonNumber;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{FileContent, MIN_GAP_RECORD_COUNT, RecordDistribution, RecordKinds};
use fedvar_genome::gaps::{FileGaps, FileGroup, find_group_gaps};
use fedvar_genome::interval::{Interval, intersect_intervals, merge_intervals};
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetFiles};
use crate::file::FileEntry;
use crate::inspection::FileMeasurements;

/// A file with this many small records and no SNV was split by type.
pub(crate) const MIN_INDEL_FILE_RECORD_COUNT: u64 = 30;

/// What a header shows about the program that wrote its file. The default is that of an unknown header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallerSignature {
    /// A hash of the set of INFO, FORMAT and ALT keys.
    key_hash: u64,
    has_structural_key: bool,
}

impl CallerSignature {
    /// `kind` is the start of a header line, such as `##INFO`.
    pub fn add_key(&mut self, kind: &str, id: &str) {
        self.has_structural_key |= match kind {
            "##INFO" => matches!(id, "SVTYPE" | "SVLEN"),
            "##FORMAT" => id == "CN",
            "##ALT" => ["DEL", "DUP", "CN", "INS", "INV"].iter().any(|prefix| id.starts_with(prefix)),
            _ => return,
        };
        let hash = blake3::Hasher::new().update(kind.as_bytes()).update(id.as_bytes()).finalize();
        self.key_hash = self
            .key_hash
            .wrapping_add(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a digest has 32 bytes")));
    }
}

/// What one pass over all records of a file has shown.
pub struct FileOutline {
    /// Empty for a file that is read as sites-only.
    pub people: Vec<PersonNumber>,
    pub content: FileContent,
    /// It has no record.
    pub is_empty: bool,
    /// Identifies the file's own targets.
    pub targets: Option<Digest>,
    pub caller: CallerSignature,
    /// See [`RecordKinds::shows_structural_caller`].
    pub shows_structural_caller: bool,
    pub has_snvs: bool,
    /// See [`fedvar_genome::survey::ContigSurvey::extract_own_distribution`]. A key can repeat.
    pub distributions: Vec<(ContigKey, RecordDistribution)>,
    /// See [`fedvar_genome::survey::ContigSurvey::extract_mixed_distribution`]. A key can repeat.
    pub mixed_distributions: Vec<(ContigKey, RecordDistribution)>,
}

/// The coverage of the files, by the indexes that [`CoverageResolver::add_file`] received.
#[derive(Default)]
pub struct ResolvedCoverage {
    /// The intervals that a file does not cover, in addition to its dataset's gaps.
    pub gaps: BTreeMap<usize, BTreeMap<ContigKey, FileGaps>>,
    /// Replaces the content of each file without records.
    pub contents: BTreeMap<usize, FileContent>,
}

impl ResolvedCoverage {
    fn add_gaps(&mut self, file_indexes: &[usize], key: &ContigKey, gaps: &FileGaps) {
        for &file_index in file_indexes.iter().filter(|_| gaps != FileGaps::NONE) {
            let list = self.gaps.entry(file_index).or_default().entry(key.clone()).or_default();
            *list = list.union(gaps);
        }
    }

    /// `key` is `None` for a contig on which no file has a record.
    pub fn get_gaps(&self, file_index: usize, key: Option<&ContigKey>) -> &FileGaps {
        key.and_then(|key| self.gaps.get(&file_index)?.get(key)).unwrap_or(FileGaps::NONE)
    }
}

/// Whether some files with records cover only structural variants, and whether some cover small ones.
type FileKinds = [bool; 2];

/// The files of one set of people.
#[derive(Default)]
struct PeopleFiles {
    kinds: FileKinds,
    empty_files: Vec<(usize, CallerSignature)>,
    /// The [`FileOutline::targets`] of the files with SNVs.
    snv_targets: BTreeSet<Option<Digest>>,
}

/// The records of one class close no gap of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FileClass {
    Structural,
    Small,
    /// Small variants without SNVs.
    Indel,
}

/// By index into [`CoverageResolver::people_files`], the files on one contig and their indexes.
type ContigGroups = BTreeMap<usize, (FileGroup, Vec<usize>)>;

/// Collects every file of a dataset, in any order.
#[derive(Default)]
pub struct CoverageResolver {
    indexes_by_people: HashMap<Vec<u32>, usize>,
    people_files: Vec<PeopleFiles>,
    kinds_by_caller: HashMap<CallerSignature, FileKinds>,
    /// By contig, by class, and by the files' own targets.
    groups: BTreeMap<(ContigKey, FileClass, Option<Digest>), ContigGroups>,
    /// The gaps that depend on no other file.
    independent_coverage: ResolvedCoverage,
}

impl CoverageResolver {
    /// A file all of whose people `is_withdrawn` selects affects no other file.
    pub fn add_file(&mut self, file_index: usize, mut file: FileOutline, is_withdrawn: impl Fn(u32) -> bool) {
        let mut people: Vec<_> =
            file.people.iter().map(|person| person.0).filter(|&person| !is_withdrawn(person)).collect();
        if people.is_empty() && !file.people.is_empty() {
            return;
        }
        people.sort_unstable();
        people.dedup();
        let (person_count, covers_small) = (people.len() as u64, file.content.covers_small);
        let people_index = *self.indexes_by_people.entry(people).or_insert_with(|| {
            self.people_files.push(PeopleFiles::default());
            self.people_files.len() - 1
        });
        if file.is_empty {
            return self.people_files[people_index].empty_files.push((file_index, file.caller));
        }
        // A caller of small variants also writes indels of structural length, which can be a file's only records.
        if covers_small || file.shows_structural_caller || file.caller.has_structural_key {
            self.people_files[people_index].kinds[usize::from(covers_small)] = true;
            self.kinds_by_caller.entry(file.caller).or_default()[usize::from(covers_small)] = true;
        }
        // Outside its reference blocks, the people of a gVCF are missing anyway.
        if file.content.has_reference_blocks && person_count > 0 {
            return;
        }
        self.people_files[people_index].snv_targets.extend(file.has_snvs.then_some(file.targets));
        let record_count: u64 = file.distributions.iter().map(|(_, part)| part.record_count).sum();
        let class = match covers_small {
            false => FileClass::Structural,
            true if !file.has_snvs && record_count >= MIN_INDEL_FILE_RECORD_COUNT => FileClass::Indel,
            true => FileClass::Small,
        };
        let mut mixed_clusters = BTreeMap::<_, Vec<_>>::new();
        for (key, distribution) in file.mixed_distributions {
            mixed_clusters.entry(key).or_default().extend(distribution.clusters);
        }
        file.distributions.sort_by(|left, right| left.0.cmp(&right.0));
        for parts in file.distributions.chunk_by(|left, right| left.0 == right.0) {
            let groups = self.groups.entry((parts[0].0.clone(), class, file.targets)).or_default();
            let create_group =
                || (FileGroup { person_count, distributions: Vec::new(), mixed_clusters: Vec::new() }, Vec::new());
            let (group, file_indexes) = groups.entry(people_index).or_insert_with(create_group);
            group.distributions.extend(RecordDistribution::sum_parts(parts.iter().map(|(_, part)| part)));
            group.mixed_clusters.extend(mixed_clusters.remove(&parts[0].0).into_iter().flatten());
            file_indexes.push(file_index);
        }
        // The remaining contigs have only structural records, which in a sparse file can be chance.
        for key in mixed_clusters.keys().filter(|_| record_count >= MIN_GAP_RECORD_COUNT) {
            let gaps = FileGaps::for_missing_small_records(person_count == 1);
            self.independent_coverage.add_gaps(&[file_index], key, &gaps);
        }
    }

    /// `get_length` returns the length of a contig of the reference.
    pub fn resolve_coverage(mut self, get_length: impl Fn(&ContigKey) -> Option<u64>) -> ResolvedCoverage {
        let mut coverage = std::mem::take(&mut self.independent_coverage);
        let has_file_pairs =
            self.people_files.iter().any(|files| files.kinds[0] && (files.kinds[1] || !files.empty_files.is_empty()));
        let all_kinds = [0, 1].map(|index| self.kinds_by_caller.values().any(|kinds| kinds[index]));
        for files in &self.people_files {
            for &(file_index, caller) in &files.empty_files {
                let [covers_structural, covers_small] = self.infer_kinds(caller, files, all_kinds, has_file_pairs);
                coverage
                    .contents
                    .insert(file_index, FileContent { covers_small, covers_structural, ..FileContent::default() });
            }
        }
        let has_indel_files = self.groups.keys().any(|&(_, class, _)| class == FileClass::Indel);
        // By contig, targets and people, the file indexes and distributions of the class `Small`, which precedes `Indel`.
        let mut snv_files = HashMap::new();
        for ((key, class, targets), groups) in self.groups {
            let (people_indexes, (groups, file_indexes)): (Vec<_>, (Vec<_>, Vec<_>)) = groups.into_iter().unzip();
            let lists = find_group_gaps(&groups, class != FileClass::Structural, get_length(&key));
            for (index, (gaps, file_indexes)) in lists.into_iter().zip(file_indexes).enumerate() {
                coverage.add_gaps(&file_indexes, &key, &gaps);
                let group_key = (key.clone(), targets, people_indexes[index]);
                let has_snvs = self.people_files[people_indexes[index]].snv_targets.contains(&targets);
                if class == FileClass::Small && has_indel_files {
                    snv_files.insert(group_key, (file_indexes, groups[index].distributions.clone()));
                } else if class == FileClass::Indel && has_snvs {
                    // Both classes cover all small types, so neither may cover what the other lacks.
                    let (snv_indexes, snv_distributions) = snv_files.remove(&group_key).unwrap_or_default();
                    let snv_gaps = match snv_indexes.first() {
                        Some(&file_index) => coverage.get_gaps(file_index, Some(&key)).clone(),
                        None => FileGaps::for_missing_small_records(groups[index].person_count == 1),
                    };
                    coverage.add_gaps(&file_indexes, &key, &FileGaps { structural: Vec::new(), ..snv_gaps });
                    let shards = confirm_missing_indel_shards(
                        &gaps.targeted,
                        &groups[index],
                        &snv_distributions,
                        get_length(&key),
                    );
                    coverage.add_gaps(&snv_indexes, &key, &FileGaps::new(shards.clone(), shards));
                }
            }
        }
        coverage
    }

    /// Returns what an empty one of `files` covers, which is nothing if either kind of caller can have written it.
    /// With `has_file_pairs`, somebody has a file of only structural variants beside a small or an empty one.
    fn infer_kinds(
        &self,
        caller: CallerSignature,
        files: &PeopleFiles,
        all_kinds: FileKinds,
        has_file_pairs: bool,
    ) -> FileKinds {
        let candidates = match (self.kinds_by_caller.get(&caller), all_kinds) {
            // One caller writes both kinds into one file, so an empty file is like one with only small variants.
            (Some([true, true]), _) if !has_file_pairs => [false, true],
            (Some(&kinds), _) => kinds,
            (None, _) if !caller.has_structural_key => [false, true],
            (None, [true, false]) => all_kinds,
            (None, _) => [true, true],
        };
        // People have a file of each kind, so their empty files are those of the kinds that they lack.
        let lacking_kinds = files.kinds.map(|has_kind| !has_kind);
        match candidates {
            [true, true] if lacking_kinds == [true, true] && (files.empty_files.len() < 2 || !all_kinds[1]) => {
                [false, false]
            }
            [true, true] => [lacking_kinds[0], lacking_kinds[1] && all_kinds[1]],
            kinds => kinds,
        }
    }
}

/// Returns the parts of `gaps`, the missing shards of `indel_group`, that no indel shard among `snv_files` fills.
///
/// An indel shard can have an SNV in a multi-allelic record. Most of its extent is then inside both `gaps` and denser
/// `snv_files`. `base_count` is the contig's length.
fn confirm_missing_indel_shards(
    gaps: &[Interval],
    indel_group: &FileGroup,
    snv_files: &[RecordDistribution],
    base_count: Option<u64>,
) -> Vec<Interval> {
    let get_density = |file: &RecordDistribution| file.record_count as f64 / file.positions.base_count() as f64;
    let is_indel_shard = |file: &&RecordDistribution| {
        let denser_files = snv_files.iter().filter(|other| get_density(other) > get_density(file));
        let denser_extents = merge_intervals(denser_files.map(|other| other.positions).collect());
        let overlaps = intersect_intervals(&intersect_intervals(&[file.positions], gaps), &denser_extents);
        file.record_count >= MIN_INDEL_FILE_RECORD_COUNT
            && 2 * overlaps.iter().map(|overlap| overlap.base_count()).sum::<u64>() > file.positions.base_count()
    };
    let distributions =
        indel_group.distributions.iter().chain(snv_files.iter().filter(is_indel_shard)).cloned().collect();
    let group = FileGroup { person_count: indel_group.person_count, distributions, mixed_clusters: Vec::new() };
    intersect_intervals(gaps, &find_group_gaps(&[group], true, base_count)[0].targeted)
}

impl DatasetFiles {
    /// Sets the files' own gaps, and the types of the empty ones. `measurements` has an item for each file.
    pub fn resolve_coverage(
        &mut self,
        dataset: &Dataset,
        assembly: &Assembly,
        measurements: &[Option<FileMeasurements>],
    ) {
        let mut resolver = CoverageResolver::default();
        for (index, (entry, measurements)) in self.files.iter().zip(measurements).enumerate() {
            let Some(FileMeasurements { is_verified: true, survey, caller, .. }) = measurements else { continue };
            let distributions = survey.contigs.iter().filter_map(|contig| {
                Some((contig.key.clone(), contig.survey.extract_own_distribution(entry.content.covers_small)?))
            });
            let mixed_distributions = survey.contigs.iter().filter_map(|contig| {
                Some((contig.key.clone(), contig.survey.extract_mixed_distribution(entry.content.covers_small)?))
            });
            let numbering = self.sample_numberings.get(&entry.sample_list_digest).filter(|_| entry.has_people());
            let file = FileOutline {
                people: (0..entry.sample_count).filter_map(|column| Some(numbering?.get_person(column))).collect(),
                content: entry.content,
                is_empty: survey.kinds == RecordKinds::default(),
                targets: entry.targets,
                caller: *caller,
                shows_structural_caller: survey.kinds.shows_structural_caller(),
                has_snvs: survey.contigs.iter().any(|contig| contig.survey.snv_extent.is_some()),
                distributions: distributions.collect(),
                mixed_distributions: mixed_distributions.collect(),
            };
            resolver.add_file(index, file, |person| self.withdrawn.binary_search(&person).is_ok());
        }
        let coverage = resolver.resolve_coverage(|key| assembly.get_reference_length(key));
        coverage.contents.into_iter().for_each(|(index, content)| self.files[index].content = content);
        for (index, lists) in coverage.gaps {
            let has_targets = self.files[index].targets.is_some() || dataset.targets.is_some();
            for (key, gaps) in lists {
                let [gaps, structural_gaps] = gaps.select_lists(has_targets);
                let contig = dataset.contigs.get(&key).filter(|_| !has_targets);
                if intersect_intervals(&gaps, contig.map_or(&[], |contig| &contig.gaps)) == gaps {
                    continue;
                }
                let file = &self.files[index];
                if structural_gaps != gaps {
                    self.targets
                        .entry(file.compute_structural_gaps_key())
                        .or_default()
                        .insert(key.clone(), structural_gaps);
                }
                self.targets.entry(file.compute_gaps_key()).or_default().insert(key, gaps);
            }
        }
    }

    /// Returns the own gaps of `file` on contig `key` for small variants, and those for structural ones.
    pub fn get_file_gaps(&self, file: &FileEntry, key: &ContigKey) -> [&[Interval]; 2] {
        let find_list = |digest| Some(self.targets.get(&digest)?.get(key)?.as_slice());
        let gaps = (!self.targets.is_empty()).then(|| find_list(file.compute_gaps_key())).flatten();
        gaps.map_or([&[]; 2], |gaps| [gaps, find_list(file.compute_structural_gaps_key()).unwrap_or(gaps)])
    }
}

impl Assembly {
    pub fn get_reference_length(&self, key: &ContigKey) -> Option<u64> {
        Some(self.reference.as_ref()?.contigs.get(key)?.base_count)
    }

    /// Without a reference, the ID of a human assembly gives the length.
    pub fn get_expected_length(&self, key: &ContigKey) -> Option<u64> {
        match self.reference {
            Some(_) => self.get_reference_length(key),
            None => HumanAssembly::from_name(&self.id)?.get_contig_length(key),
        }
    }
}
