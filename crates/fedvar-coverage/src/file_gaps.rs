//! The gaps of each file of a dataset, given the other files.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_genome::Digest;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_GAP_RECORD_COUNT, RecordDistribution, RecordKinds};
use fedvar_genome::gaps::{FileGaps, FileGroup, SmallType, find_group_gaps};
use fedvar_genome::interval::{Interval, complement, merge_intervals, overlaps_any};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use crate::Targets;
use crate::call_set::{Assay, CallSet, CallSetId};
use crate::density::{DensityCounter, DensityFault, FileFaults, PositionSamples, get_human_length, shows_density};
use crate::file_extents::FileExtent;
use crate::inference::{MIN_INDEL_FILE_RECORD_COUNT, MIN_SNV_FILE_RECORD_COUNT};
use crate::stray_records::GenomeDensity;

/// What one pass over all records of a file has shown.
pub struct FileOutline {
    /// Empty for a file that is read as sites-only.
    pub people: Vec<u32>,
    /// The default for a file without records.
    pub kinds: RecordKinds,
    /// Identifies the file's own targets.
    pub targets: Option<Digest>,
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

/// The files of one set of people.
#[derive(Default)]
struct PeopleFiles {
    person_count: u64,
    /// The files with records and without reference blocks, and their indexes.
    plain_files: Vec<(usize, FileOutline)>,
}

impl FileOutline {
    fn count_records(&self) -> u64 {
        self.distributions.iter().map(|(_, part)| part.record_count).sum()
    }

    fn has_small_variants(&self) -> bool {
        self.kinds.contains(RecordKinds::SMALL)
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
        let small_files = || self.plain_files.iter().map(|(_, file)| file).filter(|file| file.has_small_variants());
        let iter_counts =
            |kind| small_files().filter(move |file| file.kinds.contains(kind)).map(FileOutline::count_records);
        let [record_count, snv_count] =
            [RecordKinds::SMALL, RecordKinds::ONLY_SNVS].map(|kind| iter_counts(kind).sum::<u64>());
        let has_snv_files = snv_count >= MIN_SNV_FILE_RECORD_COUNT && 2 * snv_count > record_count;
        let has_indel_file = iter_counts(RecordKinds::ONLY_INDELS).any(|count| count >= MIN_INDEL_FILE_RECORD_COUNT);
        let classify_file = |(_, file): &(usize, FileOutline)| -> &[_] {
            match file.has_small_variants() {
                false => &[FileClass::Structural],
                true if !has_snv_files && !has_indel_file => &[FileClass::Small],
                true if file.kinds.contains(RecordKinds::ONLY_INDELS) => &[FileClass::Split(SmallType::Indel)],
                true if file.kinds.contains(RecordKinds::ONLY_SNVS) => &[FileClass::Split(SmallType::Substitution)],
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
    /// By people, and by whether the assay is [`Assay::Listed`], so that an array closes no gap of a genome.
    indexes_by_people: HashMap<(Vec<u32>, bool), usize>,
    people_files: Vec<PeopleFiles>,
    /// By call set with a gVCF, whether each of those has only mitochondrial records.
    mitochondrial_flags: HashMap<CallSetId, bool>,
    mitochondrial_gvcf_indexes: Vec<usize>,
    empty_files: Vec<(usize, CallSetId)>,
    /// For each file without small variants in a call set with some: its index, a contig, and whether it has one person.
    structural_contigs: Vec<(usize, ContigKey, bool)>,
    keeps_extents: bool,
    gvcf_extents: BTreeMap<ContigKey, BTreeMap<usize, FileExtent>>,
}

impl CoverageResolver {
    /// Returns a resolver that also fills [`ResolvedCoverage::extents`].
    pub fn for_summary() -> Self {
        Self { keeps_extents: true, ..Self::default() }
    }

    /// A file all of whose people `is_withdrawn` selects affects no other file.
    pub fn add_file(
        &mut self,
        file_index: usize,
        mut file: FileOutline,
        call_set: &CallSet,
        is_withdrawn: impl Fn(u32) -> bool,
    ) {
        let columns = std::mem::take(&mut file.people);
        let mut people: Vec<_> = columns.iter().copied().filter(|&person| !is_withdrawn(person)).collect();
        if people.is_empty() && !columns.is_empty() {
            return;
        }
        people.sort_unstable();
        people.dedup();
        let (person_count, is_listed) = (people.len() as u64, call_set.get_assay() == Assay::Listed);
        let people_index = *self.indexes_by_people.entry((people, is_listed)).or_insert_with(|| {
            self.people_files.push(PeopleFiles { person_count, ..PeopleFiles::default() });
            self.people_files.len() - 1
        });
        if file.kinds == RecordKinds::default() {
            return self.empty_files.push((file_index, call_set.id));
        }
        // A summary precedes the declaration of classes, so these gaps must not depend on those of the call set.
        if !file.has_small_variants()
            && (self.keeps_extents || call_set.get_classes().get_types().overlaps(TypeSet::SMALL))
        {
            let contigs = file.distributions.iter().map(|(key, _)| (file_index, key.clone(), person_count == 1));
            self.structural_contigs.extend(contigs);
        }
        let is_gvcf = file.kinds.contains(RecordKinds::REFERENCE_BLOCK);
        if is_gvcf {
            let is_mitochondrial = file.distributions.iter().all(|(key, _)| key.is_mitochondrial());
            *self.mitochondrial_flags.entry(call_set.id).or_insert(true) &= is_mitochondrial;
            self.mitochondrial_gvcf_indexes.extend((is_mitochondrial && person_count > 0).then_some(file_index));
        }
        // Outside its reference blocks, the people of a gVCF are missing anyway.
        if !is_gvcf || person_count == 0 {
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
                        if file.kinds.contains(RecordKinds::CLUSTERED) {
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
        let empty_files = self.empty_files.iter().filter(|(_, id)| self.mitochondrial_flags.get(id) == Some(&true));
        // With targets, such a gVCF would make its person missing on the contigs that their other files cover.
        for &file_index in self.mitochondrial_gvcf_indexes.iter().chain(empty_files.map(|(index, _)| index)) {
            coverage.gaps.entry(file_index).or_default().insert(ContigKey::new("MT"), FileGaps::default());
            coverage.other_gaps.insert(file_index, FileGaps::for_whole_contig());
        }
        for (file_index, key, is_single_sample) in &self.structural_contigs {
            coverage.add_gaps(*file_index, key, &FileGaps::for_missing_small_records(*is_single_sample));
        }
        let groups = self.group_files(assemblies, &mut coverage);
        coverage.partial_files = [
            find_partial_files(&groups, &get_length),
            find_partial_files(&groups, |key| get_length(key).or_else(|| get_human_length(key))),
        ];
        let densities = measure_densities(&groups);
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
            let people_indexes = Vec::from_iter(groups.keys().copied());
            let (groups, file_indexes): (Vec<_>, Vec<_>) =
                groups.into_values().map(|entry| (entry.group, entry.file_indexes)).unzip();
            let mut lists = find_group_gaps(&groups, class != FileClass::Structural, get_length(&key));
            let base_count = get_length(&key).or_else(|| get_human_length(&key)).filter(|_| shows_density(&key));
            for ((gaps, group), people_index) in lists.iter_mut().zip(&groups).zip(people_indexes) {
                let density = densities.get(&(class, targets, people_index));
                if let Some(stray_gaps) = density.and_then(|density| density.find_stray_gaps(group, base_count?)) {
                    *gaps = gaps.union(&stray_gaps);
                }
            }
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
}

/// Returns the density of the small records by class, by the files' own targets, and by index of their people.
fn measure_densities(groups: &ContigGroups) -> BTreeMap<(FileClass, Option<Digest>, usize), GenomeDensity> {
    let mut densities = BTreeMap::<_, GenomeDensity>::new();
    for ((key, class, targets), groups) in groups {
        for (&people_index, entry) in groups.iter().filter(|_| *class != FileClass::Structural && shows_density(key)) {
            densities.entry((*class, *targets, people_index)).or_default().add_contig(&entry.group);
        }
    }
    densities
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a file of two people. Each of `contigs` has a name, an extent and a record count.
    fn create_outline(contigs: &[(&str, Interval, u64)]) -> FileOutline {
        let create_distribution = |&(name, positions, record_count)| {
            (ContigKey::new(name), RecordDistribution { record_count, positions, clusters: vec![positions] })
        };
        FileOutline {
            people: vec![0, 1],
            kinds: RecordKinds::SMALL,
            targets: None,
            distributions: contigs.iter().map(create_distribution).collect(),
            mixed_distributions: Vec::new(),
        }
    }

    /// Returns whether the first of `files`, with targets, has a gap on contig `name`.
    fn has_gaps<const N: usize>(files: [FileOutline; N], name: &str) -> bool {
        let mut resolver = CoverageResolver::default();
        files
            .into_iter()
            .enumerate()
            .for_each(|(index, file)| resolver.add_file(index, file, &CallSet::default(), |_| false));
        !resolver
            .resolve_coverage(&[HumanAssembly::Grch38], |_| None)
            .get_gaps(0, Some(&ContigKey::new(name)))
            .select_lists(true)[0]
            .is_empty()
    }

    #[test]
    fn records_of_x_have_moved_only_if_y_has_pseudoautosomal_records() {
        for (y_position, expected) in [(9_000_000, false), (600_000, true)] {
            let contigs = [("X", 600_000), ("Y", y_position)]
                .map(|(name, position)| (name, Interval::new(position, position), 1));
            assert_eq!(has_gaps([create_outline(&contigs)], "X"), expected, "{y_position}");
        }
    }
}
