//! The files of one contig of a dataset's summary, from which its gaps follow after a withdrawal that it lacks.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use fedvar_coverage::file_extents::{
    FileExtent, can_open_gap, find_common_clusters, find_merged_gaps, find_shared_gaps, is_bounded,
};
use fedvar_coverage::file_gaps::ResolvedCoverage;
use fedvar_evaluate::{FileProfile, PersonNumber, SampleNumbering, SampleSet, Strata, StrataBuilder};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, complement};
use fedvar_protocol::codec;
use fedvar_protocol::evidence_version::EvidenceVersion;
use serde::{Deserialize, Serialize};

use super::head::describe_invalid_summary;
use super::version_4;
use crate::Result;

/// A file with a record on the contig.
#[derive(Serialize, Deserialize)]
pub struct ContigFile {
    pub profile: FileProfile,
    pub column_count: u32,
    pub numbering: SampleNumbering,
}

impl ContigFile {
    fn iter_people(&self) -> impl Iterator<Item = PersonNumber> {
        (0..self.column_count).map(|column| self.numbering.get_person(column))
    }
}

/// Returns whether `numbering` gives each of `column_count` columns a number below `number_count`.
pub fn has_known_people(numbering: &SampleNumbering, column_count: u32, number_count: u32) -> bool {
    match numbering {
        SampleNumbering::Consecutive { first_number } => first_number.saturating_add(column_count) <= number_count,
        SampleNumbering::Explicit(numbers) => {
            numbers.len() == column_count as usize && numbers.iter().all(|&number| number < number_count)
        }
    }
}

/// Returns `None` if no withdrawal can open a gap on contig `key`. `files` have their indexes in `coverage`.
pub fn encode_files_page(
    key: &ContigKey,
    coverage: &ResolvedCoverage,
    files: impl Iterator<Item = (usize, ContigFile)>,
) -> Option<Bytes> {
    let extents = coverage.extents.get(key).filter(|extents| can_open_gap(extents.values()))?;
    let common_clusters = find_common_clusters(extents.values());
    let other_intervals = complement(&common_clusters);
    let restrict_extent = |index| Some(extents.get(&index)?.restrict_clusters(&other_intervals));
    let files = Vec::from_iter(files.map(|(index, file)| (file, restrict_extent(index))));
    Some(codec::encode(&(files, common_clusters)).into())
}

/// Returns the indexes of each group of `files` of small variants without targets that have the same
/// `remaining_people`, but not the same `stored_people`.
fn list_merged_groups(
    files: &[(ContigFile, Option<FileExtent>)],
    stored_people: &SampleSet,
    remaining_people: &SampleSet,
) -> Vec<Vec<usize>> {
    let select_people = |index: usize, people: &SampleSet| {
        BTreeSet::from_iter(
            files[index].0.iter_people().map(|person| person.0).filter(|&person| people.contains(person)),
        )
    };
    let mut groups = HashMap::<_, Vec<_>>::new();
    for (index, (file, extent)) in files.iter().enumerate() {
        if file.profile.targets.is_none() && extent.as_ref().is_some_and(FileExtent::has_small_class) {
            groups.entry(select_people(index, remaining_people)).or_default().push(index);
        }
    }
    let is_merged = |indexes: &Vec<usize>| {
        indexes.windows(2).any(|pair| select_people(pair[0], stored_people) != select_people(pair[1], stored_people))
    };
    groups.into_values().filter(is_merged).collect()
}

/// Returns `strata` with the gaps that the files of `page` have without those of the `withdrawn` people.
/// `base_count` is the contig's length, and `version` and `number_count` are those of the summary.
pub fn derive_remaining_strata(
    page: &[u8],
    version: EvidenceVersion,
    strata: &Strata,
    withdrawn: &[u32],
    number_count: u32,
    base_count: Option<u64>,
) -> Result<Strata> {
    let is_valid = |(file, extent): &(ContigFile, Option<FileExtent>)| {
        has_known_people(&file.numbering, file.column_count, number_count)
            && extent.as_ref().is_none_or(FileExtent::is_valid)
    };
    let content: Option<(Vec<_>, Vec<Interval>)> = match version {
        EvidenceVersion::RELEASE_0_3 => version_4::decode_files_page(page).ok(),
        _ => codec::decode(page).ok(),
    };
    let content = content.filter(|(files, clusters)| files.iter().all(is_valid) && clusters.iter().all(is_bounded));
    let (mut files, common_clusters) =
        content.ok_or_else(|| describe_invalid_summary("a contig's list of files is malformed"))?;
    let stored_people = strata.select_people(|_| true);
    let mut people = stored_people.clone();
    let withdrawn: SampleSet = withdrawn.iter().copied().collect();
    people.remove_all(&withdrawn);
    files.retain(|(file, _)| file.column_count == 0 || file.iter_people().any(|person| people.contains(person.0)));
    let extents = Vec::from_iter(files.iter().map(|(_, extent)| extent.as_ref()));
    let mut builder = StrataBuilder::default();
    let mut gap_lists = find_shared_gaps(&extents, &common_clusters, base_count);
    for indexes in list_merged_groups(&files, &stored_people, &people) {
        let extents = Vec::from_iter(indexes.iter().filter_map(|&index| extents[index]));
        let gaps = find_merged_gaps(&extents, &common_clusters, base_count);
        indexes.into_iter().for_each(|index| gap_lists[index] = gap_lists[index].union(&gaps));
    }
    for ((file, _), gaps) in files.iter().zip(gap_lists) {
        match file.column_count {
            0 => builder.add_sites_only_file_with_gaps(file.profile, &gaps),
            _ => builder.add_people_with_gaps(file.profile, &gaps, file.iter_people()),
        }
    }
    let mut strata = strata.clone();
    strata.add_gaps(&builder.finish(&withdrawn));
    Ok(strata)
}
