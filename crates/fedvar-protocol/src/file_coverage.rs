//! What each file of a dataset covers, given the other files. Registration and `fedvar summarize` share it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_evaluate::PersonNumber;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{FileContent, MIN_GAP_RECORD_COUNT, RecordDistribution, RecordKinds};
use fedvar_genome::gaps::{FileGaps, FileGroup, SmallType, find_group_gaps};
use fedvar_genome::interval::{Interval, complement, intersect_intervals, merge_intervals, overlaps_any};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::catalog::Assembly;
use crate::coverage_check::{
    DensityCounter, DensityFault, FileFaults, PositionSamples, get_human_length, shows_density,
};
use crate::dataset::{Dataset, DatasetFiles, Targets};
use crate::file::FileEntry;
use crate::file_extents::FileExtent;
use crate::inspection::FileMeasurements;

/// A file with this many small records and no SNV was split by type.
pub const MIN_INDEL_FILE_RECORD_COUNT: u64 = 30;
/// So were files with this many small records and no indel, of which any calls of sequencing have over 2%.
const MIN_SNV_FILE_RECORD_COUNT: u64 = 1000;
/// Indel files with under one in this many small records are too small to hold all indels of their people.
const MAX_INDEL_RECORD_PERIOD: u64 = 20;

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
    /// See [`fedvar_genome::record_statistics::classify_file`]. Other kinds are ignored.
    pub classification: RecordKinds,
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
    /// The same for the other contigs, of the files that were split by type.
    pub other_gaps: BTreeMap<usize, FileGaps>,
    /// Replaces the content of each file without records.
    pub contents: BTreeMap<usize, FileContent>,
    /// By contig and file, after [`CoverageResolver::for_summary`].
    pub extents: BTreeMap<ContigKey, BTreeMap<usize, FileExtent>>,
    /// With the lengths of the reference, and with those of a human assembly where it has none.
    partial_files: [PartialFiles; 2],
}

/// By index, the own targets and the fault of each file that is no whole genome.
type PartialFiles = BTreeMap<usize, (Option<Digest>, DensityFault)>;

impl ResolvedCoverage {
    fn add_gaps(&mut self, file_index: usize, key: &ContigKey, gaps: &FileGaps) {
        if gaps != FileGaps::NONE {
            let gaps = self.get_gaps(file_index, Some(key)).union(gaps);
            self.gaps.entry(file_index).or_default().insert(key.clone(), gaps);
        }
    }

    /// `key` is `None` for a contig on which no file has a record.
    pub fn get_gaps(&self, file_index: usize, key: Option<&ContigKey>) -> &FileGaps {
        let gaps = key.and_then(|key| self.gaps.get(&file_index)?.get(key));
        gaps.or_else(|| self.other_gaps.get(&file_index)).unwrap_or(FileGaps::NONE)
    }

    /// Returns the faults by file index. `samples` are by the files' own targets, which are keys of `targets`.
    pub fn collect_faults(
        &self,
        samples: &HashMap<Option<Digest>, PositionSamples>,
        targets: &BTreeMap<Digest, Targets>,
    ) -> BTreeMap<usize, FileFaults> {
        let (mut faults, mut misfits) = (BTreeMap::<_, FileFaults>::new(), HashMap::new());
        for (list_index, files) in self.partial_files.iter().enumerate() {
            for (&index, &(digest, fault)) in files {
                let check_misfit = || Some(!samples.get(&digest)?.fits_targets(targets.get(&digest?)?));
                if digest.is_none() {
                    faults.entry(index).or_default().density_faults[list_index] = Some(fault);
                } else if list_index == 1 && *misfits.entry(digest).or_insert_with(check_misfit) == Some(true) {
                    faults.entry(index).or_default().is_mistargeted = true;
                }
            }
        }
        faults
    }
}

/// Whether some files with records cover only structural variants, and whether some cover small ones.
type FileKinds = [bool; 2];

/// The files of one set of people.
#[derive(Default)]
struct PeopleFiles {
    kinds: FileKinds,
    empty_files: Vec<(usize, CallerSignature)>,
    person_count: u64,
    /// The files with records and without reference blocks, and their indexes.
    plain_files: Vec<(usize, FileOutline)>,
}

impl FileOutline {
    fn count_records(&self) -> u64 {
        self.distributions.iter().map(|(_, part)| part.record_count).sum()
    }

    fn has_only_indels(&self) -> bool {
        match self.classification.contains(RecordKinds::CLASSIFIED) {
            true => self.classification.contains(RecordKinds::ONLY_INDELS),
            false => !self.has_snvs,
        }
    }

    /// Returns the pseudoautosomal regions that hold all of the file's records on X, if they can have moved from Y.
    fn list_moved_regions(&self, assemblies: &[HumanAssembly]) -> Option<Vec<Interval>> {
        let select_parts = |name| {
            let parts = self.distributions.iter().chain(&self.mixed_distributions);
            parts.filter(move |(key, _)| key.as_str() == name).map(|(_, part)| part)
        };
        select_parts("Y").next().and(select_parts("X").next())?;
        let regions: Vec<_> = assemblies.iter().copied().flat_map(PseudoautosomalRegion::list_regions).collect();
        let has_y_record =
            |region: &&PseudoautosomalRegion| select_parts("Y").any(|part| overlaps_any(&part.clusters, region.on_y));
        let find_region = |part: &RecordDistribution| {
            let regions = regions.iter().filter(has_y_record).map(|region| region.on_x);
            regions
                .filter(|region| region.contains(part.positions))
                .reduce(|left, right| left.intersect(right).unwrap_or(left))
        };
        select_parts("X").map(find_region).collect::<Option<_>>().map(merge_intervals)
    }
}

impl PeopleFiles {
    /// Returns the classes of each of `plain_files`. Only files that were split by type have a [`FileClass::Split`].
    fn classify_files(&self) -> Vec<&'static [FileClass]> {
        let small_files = || self.plain_files.iter().map(|(_, file)| file).filter(|file| file.content.covers_small);
        let has_only_snvs = |file: &FileOutline| file.classification.contains(RecordKinds::ONLY_SNVS);
        let record_count: u64 = small_files().map(FileOutline::count_records).sum();
        let snv_count: u64 = small_files().filter(|file| has_only_snvs(file)).map(FileOutline::count_records).sum();
        let is_split = (snv_count >= MIN_SNV_FILE_RECORD_COUNT && 2 * snv_count > record_count)
            || small_files().any(|file| file.has_only_indels() && file.count_records() >= MIN_INDEL_FILE_RECORD_COUNT);
        let indel_count: u64 =
            small_files().filter(|file| file.has_only_indels()).map(FileOutline::count_records).sum();
        // Version 0.2 did not count the indels of a file with SNVs.
        let may_lack_indels = |file: &FileOutline| {
            !file.classification.contains(RecordKinds::CLASSIFIED)
                && MAX_INDEL_RECORD_PERIOD * indel_count >= record_count
        };
        let classify_file = |(_, file): &(usize, FileOutline)| -> &[_] {
            match file.content.covers_small {
                false => &[FileClass::Structural],
                true if !is_split => &[FileClass::Small],
                true if file.has_only_indels() => &[FileClass::Split(SmallType::Indel)],
                true if has_only_snvs(file) || may_lack_indels(file) => &[FileClass::Split(SmallType::Substitution)],
                true => &[FileClass::Split(SmallType::Substitution), FileClass::Split(SmallType::Indel)],
            }
        };
        self.plain_files.iter().map(classify_file).collect()
    }
}

/// The records of one class close no gap of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FileClass {
    Structural,
    Small,
    /// One type of the small variants of people whose files were split by type.
    Split(SmallType),
}

/// The files of one set of people on one contig.
struct ContigGroup {
    group: FileGroup,
    file_indexes: Vec<usize>,
    /// The records of the files with [`RecordKinds::CLUSTERED`].
    clustered_record_count: u64,
}

/// By contig, by class, by the files' own targets, and by index into [`CoverageResolver::people_files`].
type ContigGroups = BTreeMap<(ContigKey, FileClass, Option<Digest>), BTreeMap<usize, ContigGroup>>;

/// Collects every file of a dataset, in any order.
#[derive(Default)]
pub struct CoverageResolver {
    indexes_by_people: HashMap<Vec<u32>, usize>,
    people_files: Vec<PeopleFiles>,
    kinds_by_caller: HashMap<CallerSignature, FileKinds>,
    /// The signatures of the files with reference blocks, each with its contig if all of them are mitochondrial.
    gvcf_callers: HashMap<CallerSignature, Option<ContigKey>>,
    /// The index and the contig of each gVCF with only mitochondrial records.
    mitochondrial_gvcfs: Vec<(usize, ContigKey)>,
    keeps_extents: bool,
    gvcf_extents: BTreeMap<ContigKey, BTreeMap<usize, FileExtent>>,
}

impl CoverageResolver {
    /// Returns a resolver that also fills [`ResolvedCoverage::extents`].
    pub fn for_summary() -> Self {
        Self { keeps_extents: true, ..Self::default() }
    }

    /// A file all of whose people `is_withdrawn` selects affects no other file.
    pub fn add_file(&mut self, file_index: usize, mut file: FileOutline, is_withdrawn: impl Fn(u32) -> bool) {
        let columns = std::mem::take(&mut file.people);
        let mut people: Vec<_> =
            columns.iter().map(|person| person.0).filter(|&person| !is_withdrawn(person)).collect();
        if people.is_empty() && !columns.is_empty() {
            return;
        }
        people.sort_unstable();
        people.dedup();
        let (person_count, covers_small) = (people.len() as u64, file.content.covers_small);
        let people_index = *self.indexes_by_people.entry(people).or_insert_with(|| {
            self.people_files.push(PeopleFiles { person_count, ..PeopleFiles::default() });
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
        if file.content.has_reference_blocks {
            let is_mitochondrial = file.distributions.iter().all(|(key, _)| key.is_mitochondrial());
            let key = file.distributions.first().filter(|_| is_mitochondrial).map(|(key, _)| key.clone());
            self.gvcf_callers.entry(file.caller).or_insert_with(|| key.clone()).take_if(|_| key.is_none());
            self.mitochondrial_gvcfs.extend(key.filter(|_| person_count > 0).map(|key| (file_index, key)));
        }
        // Outside its reference blocks, the people of a gVCF are missing anyway.
        if !file.content.has_reference_blocks || person_count == 0 {
            self.people_files[people_index].plain_files.push((file_index, file));
        } else if self.keeps_extents {
            for (key, mut distribution) in file.distributions {
                let extent = self.gvcf_extents.entry(key).or_default().entry(file_index).or_default();
                extent.distribution.iter().for_each(|other| distribution.merge(other));
                extent.distribution = Some(distribution);
            }
            for (key, distribution) in file.mixed_distributions {
                let extent = self.gvcf_extents.entry(key).or_default().entry(file_index).or_default();
                extent.mixed_clusters = merge_intervals([&*extent.mixed_clusters, &distribution.clusters].concat());
            }
        }
    }

    /// Takes the files' distributions, and adds the gaps that depend on no other distribution to `coverage`.
    fn group_files(&mut self, assemblies: &[HumanAssembly], coverage: &mut ResolvedCoverage) -> ContigGroups {
        let mut groups = ContigGroups::new();
        for (people_index, files) in self.people_files.iter_mut().enumerate() {
            let (classes, person_count) = (files.classify_files(), files.person_count);
            for ((file_index, mut file), classes) in std::mem::take(&mut files.plain_files).into_iter().zip(classes) {
                if let [FileClass::Split(small_type)] = classes {
                    coverage.other_gaps.insert(file_index, FileGaps::NONE.restrict_type(*small_type));
                }
                if let Some(regions) = file.list_moved_regions(assemblies) {
                    let gaps = complement(&regions);
                    let targeted_gaps = if person_count == 1 { Vec::new() } else { gaps.clone() };
                    coverage.add_gaps(file_index, &ContigKey::new("X"), &FileGaps::new(gaps, targeted_gaps));
                }
                let mut mixed_clusters = BTreeMap::<_, Vec<_>>::new();
                for (key, distribution) in file.mixed_distributions {
                    mixed_clusters.entry(key).or_default().extend(distribution.clusters);
                }
                file.distributions.sort_by(|left, right| left.0.cmp(&right.0));
                for parts in file.distributions.chunk_by(|left, right| left.0 == right.0) {
                    let key = &parts[0].0;
                    let total = RecordDistribution::sum_parts(parts.iter().map(|(_, part)| part));
                    let (total, clusters) = (total.expect("a chunk has a part"), mixed_clusters.remove(key));
                    if self.keeps_extents {
                        let extent = FileExtent::new(Some(&total), clusters.clone().unwrap_or_default());
                        coverage.extents.entry(key.clone()).or_default().insert(file_index, extent);
                    }
                    for &class in classes {
                        let create_group = || ContigGroup {
                            group: FileGroup { person_count, distributions: Vec::new(), mixed_clusters: Vec::new() },
                            file_indexes: Vec::new(),
                            clustered_record_count: 0,
                        };
                        let groups = groups.entry((key.clone(), class, file.targets)).or_default();
                        let entry = groups.entry(people_index).or_insert_with(create_group);
                        if file.classification.contains(RecordKinds::CLUSTERED) {
                            entry.clustered_record_count += total.record_count;
                        }
                        entry.group.distributions.push(total.clone());
                        entry.group.mixed_clusters.extend(clusters.iter().flatten());
                        entry.file_indexes.push(file_index);
                    }
                }
                // The remaining contigs have only structural records.
                for (key, clusters) in mixed_clusters {
                    coverage.add_gaps(file_index, &key, &FileGaps::for_missing_small_records(person_count == 1));
                    if self.keeps_extents {
                        coverage.extents.entry(key).or_default().insert(file_index, FileExtent::new(None, clusters));
                    }
                }
            }
        }
        groups
    }

    /// Records can have moved from Y to X by the regions of `assemblies`. `get_length` returns the length of a contig of
    /// the reference.
    pub fn resolve_coverage(
        mut self,
        assemblies: &[HumanAssembly],
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> ResolvedCoverage {
        let mut coverage = ResolvedCoverage { extents: std::mem::take(&mut self.gvcf_extents), ..Default::default() };
        let has_file_pairs =
            self.people_files.iter().any(|files| files.kinds[0] && (files.kinds[1] || !files.empty_files.is_empty()));
        let all_kinds = [0, 1].map(|index| self.kinds_by_caller.values().any(|kinds| kinds[index]));
        for files in &self.people_files {
            for &(file_index, caller) in &files.empty_files {
                let [covers_structural, covers_small] = self.infer_kinds(caller, files, all_kinds, has_file_pairs);
                let has_reference_blocks = covers_small && self.is_gvcf_caller(caller);
                let content =
                    FileContent { covers_small, covers_structural, has_reference_blocks, ..FileContent::default() };
                coverage.contents.insert(file_index, content);
                if has_reference_blocks && let Some(Some(key)) = self.gvcf_callers.get(&caller) {
                    self.mitochondrial_gvcfs.push((file_index, key.clone()));
                }
            }
        }
        // With targets, such a gVCF would make its person missing on the contigs that their other files cover.
        for (file_index, key) in std::mem::take(&mut self.mitochondrial_gvcfs) {
            coverage.gaps.entry(file_index).or_default().insert(key, FileGaps::default());
            coverage.other_gaps.insert(file_index, FileGaps::for_whole_contig());
        }
        let groups = self.group_files(assemblies, &mut coverage);
        coverage.partial_files = [
            find_partial_files(&groups, &get_length),
            find_partial_files(&groups, |key| get_length(key).or_else(|| get_human_length(key))),
        ];
        // A file with both small types is in two classes, each of which covers one type.
        let mut class_gaps = BTreeMap::<_, FileGaps>::new();
        for ((key, class, targets), groups) in groups {
            for entry in groups.values() {
                let Some(extents) = coverage.extents.get_mut(&key) else { break };
                let record_count: u64 = entry.group.distributions.iter().map(|part| part.record_count).sum();
                let is_sparse = targets.is_none() && record_count < MIN_GAP_RECORD_COUNT;
                for &index in &entry.file_indexes {
                    extents.entry(index).or_default().classes.push((class, is_sparse));
                }
            }
            let (groups, file_indexes): (Vec<_>, Vec<_>) =
                groups.into_values().map(|entry| (entry.group, entry.file_indexes)).unzip();
            let lists = find_group_gaps(&groups, class != FileClass::Structural, get_length(&key));
            for (gaps, file_indexes) in lists.into_iter().zip(file_indexes) {
                let FileClass::Split(small_type) = class else {
                    file_indexes.into_iter().for_each(|index| coverage.add_gaps(index, &key, &gaps));
                    continue;
                };
                let gaps = gaps.restrict_type(small_type);
                for index in file_indexes {
                    let entry = class_gaps.entry((index, key.clone()));
                    entry.and_modify(|shared| *shared = shared.intersect(&gaps)).or_insert_with(|| gaps.clone());
                }
            }
        }
        class_gaps.into_iter().for_each(|((index, key), gaps)| coverage.add_gaps(index, &key, &gaps));
        coverage
    }

    /// Returns whether a gVCF has the signature `caller`. If no file with records has it, all small files decide.
    fn is_gvcf_caller(&self, caller: CallerSignature) -> bool {
        if self.gvcf_callers.is_empty() || self.kinds_by_caller.contains_key(&caller) {
            return self.gvcf_callers.contains_key(&caller);
        }
        self.kinds_by_caller.iter().all(|(other, kinds)| !kinds[1] || self.gvcf_callers.contains_key(other))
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

/// `get_length` returns the length of a contig, if it is known.
fn find_partial_files(groups: &ContigGroups, get_length: impl Fn(&ContigKey) -> Option<u64>) -> PartialFiles {
    let small_groups = groups.iter().filter(|((_, class, _), _)| *class != FileClass::Structural);
    let judges_all_contigs = !small_groups.clone().any(|((key, ..), _)| shows_density(key));
    let mut counters = BTreeMap::<_, (DensityCounter, BTreeSet<usize>)>::new();
    for ((key, class, targets), groups) in
        small_groups.filter(|((key, ..), _)| judges_all_contigs || shows_density(key))
    {
        for (&people_index, entry) in groups {
            let total = RecordDistribution::sum_parts(entry.group.distributions.iter()).expect("a group has a file");
            let (counter, file_indexes) = counters.entry((*targets, people_index, *class)).or_default();
            file_indexes.extend(&entry.file_indexes);
            counter.add_contig(&total, entry.clustered_record_count, get_length(key));
        }
    }
    let mut files = PartialFiles::new();
    for ((targets, _, class), (counter, file_indexes)) in counters {
        if let Some(fault) = counter.find_fault(class == FileClass::Split(SmallType::Indel)) {
            files.extend(file_indexes.into_iter().map(|index| (index, (targets, fault))));
        }
    }
    files
}

impl DatasetFiles {
    /// Sets the files' own gaps, and the types of the empty ones. `measurements` has an item for each file.
    pub fn resolve_coverage(
        &mut self,
        dataset: &Dataset,
        assembly: &Assembly,
        measurements: &[Option<FileMeasurements>],
    ) -> ResolvedCoverage {
        let mut resolver = CoverageResolver::default();
        for (index, (entry, measurements)) in self.files.iter().zip(measurements).enumerate() {
            let Some(FileMeasurements { is_verified: true, survey, caller, .. }) = measurements else { continue };
            let covers_small = entry.content.covers_small && survey.kinds.to_content().covers_small;
            let distributions = survey
                .contigs
                .iter()
                .filter_map(|contig| Some((contig.key.clone(), contig.survey.extract_own_distribution(covers_small)?)));
            let mixed_distributions = survey.contigs.iter().filter_map(|contig| {
                Some((contig.key.clone(), contig.survey.extract_mixed_distribution(covers_small)?))
            });
            let numbering = self.sample_numberings.get(&entry.sample_list_digest).filter(|_| entry.has_people());
            let file = FileOutline {
                people: (0..entry.sample_count).filter_map(|column| Some(numbering?.get_person(column))).collect(),
                content: FileContent { covers_small, ..entry.content },
                is_empty: survey.kinds == RecordKinds::default(),
                targets: entry.targets,
                caller: *caller,
                shows_structural_caller: survey.kinds.shows_structural_caller(),
                has_snvs: survey.contigs.iter().any(|contig| contig.survey.snv_extent.is_some()),
                classification: survey.kinds,
                distributions: distributions.collect(),
                mixed_distributions: mixed_distributions.collect(),
            };
            resolver.add_file(index, file, |person| self.withdrawn.binary_search(&person).is_ok());
        }
        let human_assembly = HumanAssembly::from_name(&assembly.id);
        let coverage = resolver.resolve_coverage(human_assembly.as_slice(), |key| assembly.get_reference_length(key));
        coverage.contents.iter().for_each(|(&index, &content)| self.files[index].content = content);
        for &index in BTreeSet::from_iter(coverage.gaps.keys().chain(coverage.other_gaps.keys())) {
            let file = &self.files[index];
            let has_targets = file.targets.is_some() || dataset.targets.is_some();
            let keys: BTreeSet<_> = match has_targets && file.is_single_sample() {
                true => dataset.contigs.keys().cloned().collect(),
                false => file.contigs.iter().map(|contig| contig.key.clone()).collect(),
            };
            for key in keys {
                let lists = coverage.get_gaps(index, Some(&key)).select_lists(has_targets);
                let contig = dataset.contigs.get(&key).filter(|_| !has_targets);
                if intersect_intervals(&lists[0], contig.map_or(&[], |contig| &contig.gaps)) != lists[0] {
                    self.set_file_gaps(index, &key, lists);
                }
            }
        }
        coverage
    }

    /// Stores a result of [`FileGaps::select_lists`] for the file at `file_index` on contig `key`.
    pub(crate) fn set_file_gaps(&mut self, file_index: usize, key: &ContigKey, lists: [Vec<Interval>; 4]) {
        for (index, digest) in self.files[file_index].compute_type_gaps_keys().into_iter().enumerate() {
            if index == 0 || lists[index] != lists[0] {
                self.targets.entry(digest).or_default().insert(key.clone(), lists[index].clone());
            } else if let Some(stored_lists) = self.targets.get_mut(&digest) {
                stored_lists.remove(key);
            }
        }
    }

    /// Returns the own gaps of `file` on contig `key`, as [`FileGaps::select_lists`] does.
    pub fn get_file_gaps(&self, file: &FileEntry, key: &ContigKey) -> [&[Interval]; 4] {
        let find_list = |digest| Some(self.targets.get(&digest)?.get(key)?.as_slice());
        let digests = (!self.targets.is_empty()).then(|| file.compute_type_gaps_keys());
        let lists = digests.map_or([None; 4], |digests| digests.map(find_list));
        lists.map(|list| list.or(lists[0]).unwrap_or_default())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an unclassified file of two people. Each of `contigs` has a name, an extent and a record count.
    fn create_outline(has_snvs: bool, contigs: &[(&str, Interval, u64)]) -> FileOutline {
        let create_distribution = |&(name, positions, record_count)| {
            (ContigKey::new(name), RecordDistribution { record_count, positions, clusters: vec![positions] })
        };
        FileOutline {
            people: vec![PersonNumber(0), PersonNumber(1)],
            content: FileContent::default(),
            is_empty: false,
            targets: None,
            caller: CallerSignature::default(),
            shows_structural_caller: false,
            has_snvs,
            classification: RecordKinds::default(),
            distributions: contigs.iter().map(create_distribution).collect(),
            mixed_distributions: Vec::new(),
        }
    }

    /// Returns whether the first of `files`, with targets, has a gap on contig `name`.
    fn has_gaps<const N: usize>(files: [FileOutline; N], name: &str) -> bool {
        let mut resolver = CoverageResolver::default();
        files.into_iter().enumerate().for_each(|(index, file)| resolver.add_file(index, file, |_| false));
        !resolver
            .resolve_coverage(&[HumanAssembly::Grch38], |_| None)
            .get_gaps(0, Some(&ContigKey::new(name)))
            .select_lists(true)[0]
            .is_empty()
    }

    #[test]
    fn unclassified_file_covers_indels_beside_a_small_indel_file() {
        let extent = Interval::new(1, 1_000_000);
        for (indel_count, expected) in [(50, false), (300, true)] {
            let files =
                [create_outline(true, &[("1", extent, 3000)]), create_outline(false, &[("2", extent, indel_count)])];
            assert_eq!(has_gaps(files, "1"), expected, "{indel_count}");
        }
    }

    #[test]
    fn records_of_x_have_moved_only_if_y_has_pseudoautosomal_records() {
        for (y_position, expected) in [(9_000_000, false), (600_000, true)] {
            let contigs = [("X", 600_000), ("Y", y_position)]
                .map(|(name, position)| (name, Interval::new(position, position), 1));
            assert_eq!(has_gaps([create_outline(true, &contigs)], "X"), expected, "{y_position}");
        }
    }
}
