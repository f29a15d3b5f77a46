//! Decides which files' calls the previous version can supply.

use std::collections::{BTreeMap, HashSet};

use fedvar_evaluate::SampleSet;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};

use super::people::{collect_people, iter_run_files};
use super::withdrawals::VersionWithdrawals;
use crate::merge::{KeptData, StaleData};
use crate::run::Run;
use crate::state::{FileState, Fingerprint};
use crate::version::Version;

/// It exceeds the bases after a part whose callability that part holds.
const TRACK_MARGIN: u64 = 1000;

/// A summary merges the calls of a person's files, and the lines without GT of all files. A file is therefore kept
/// only together with the files that it was, or will be, merged with.
pub struct KeptSelector<'a, 'b> {
    pub version: &'a Version,
    pub withdrawals: &'b VersionWithdrawals,
    /// Those of the manifest's files.
    pub fingerprints: HashSet<Fingerprint>,
    /// A file stays although another one with its people has changed, unless their records are near each other.
    pub keeps_shards: bool,
}

fn has_any_person(file: &FileState, people: &SampleSet) -> bool {
    !people.is_empty() && file.iter_people().any(|person| people.contains(person.0))
}

impl<'a> KeptSelector<'a, '_> {
    /// `runs` have the files that were read.
    pub fn select_data(&self, runs: &[Run]) -> KeptData<'a> {
        let Self { version, withdrawals, .. } = *self;
        let read_fingerprints: HashSet<_> = iter_run_files(runs).map(|file| file.source.fingerprint).collect();
        let is_valid = |file: &&FileState| {
            self.fingerprints.contains(&file.source.fingerprint)
                && file.is_withdrawn == file.must_be_withdrawn(&withdrawals.names)
                && !has_any_person(file, &withdrawals.reinstated_people)
                && (self.keeps_shards || !read_fingerprints.contains(&file.source.fingerprint))
        };
        let mut files = Vec::from_iter(version.files.iter().filter(is_valid));
        let mut changed_files = Vec::from_iter(version.files.iter().filter(|file| !is_valid(file)));
        let valid_fingerprints: HashSet<_> = files.iter().map(|file| file.source.fingerprint).collect();
        changed_files
            .extend(iter_run_files(runs).filter(|file| !valid_fingerprints.contains(&file.source.fingerprint)));
        let mut has_changed_evidence = iter_run_files(runs).any(|file| file.has_sites_only_evidence);
        let (mut changed_people, mut visited_count) = (SampleSet::default(), 0);
        while visited_count < changed_files.len() || has_changed_evidence && visited_count == 0 {
            let new_files = &changed_files[visited_count..];
            has_changed_evidence |= new_files.iter().any(|file| file.has_sites_only_evidence);
            changed_people.insert_all(&collect_people(new_files.iter().copied()));
            visited_count = changed_files.len();
            let is_affected = |file: &mut &FileState| {
                file.has_sites_only_evidence && has_changed_evidence
                    || !self.keeps_shards && has_any_person(file, &changed_people)
            };
            files.extract_if(.., is_affected).for_each(|file| changed_files.push(file));
            if changed_files.is_empty() {
                break;
            }
        }
        let stale_data = collect_stale_data(&changed_files, &collect_people(files.iter().copied()));
        let is_near_change = |file: &FileState| {
            file.contigs.iter().any(|contig| {
                stale_data.get(&contig.key).is_some_and(|stale| {
                    overlaps_any(&stale.intervals, contig.extent.extend_left(TRACK_MARGIN))
                        && has_any_person(file, &stale.people)
                })
            })
        };
        files.retain(|file| !read_fingerprints.contains(&file.source.fingerprint) && !is_near_change(file));
        let people = collect_people(files.iter().copied());
        changed_people.insert_all(&collect_people(iter_run_files(runs)));
        let shard_people = people.intersect(&changed_people);
        KeptData { version, files, people, shard_people, stale_data, has_sites_only_evidence: !has_changed_evidence }
    }
}

/// Returns where `changed_files` have, or had, records of one of the `unchanged_people`.
fn collect_stale_data(
    changed_files: &[&FileState],
    unchanged_people: &SampleSet,
) -> BTreeMap<fedvar_genome::contig::ContigKey, StaleData> {
    let mut stale_data = BTreeMap::<_, StaleData>::new();
    for &file in changed_files.iter().filter(|file| has_any_person(file, unchanged_people)) {
        let people = collect_people([file]);
        for contig in &file.contigs {
            let stale = stale_data.entry(contig.key.clone()).or_default();
            stale.people.insert_all(&people);
            // The check of sample names compares all files of structural calls on one contig.
            let extent = if file.profile.content.covers_small { contig.extent } else { Interval::WHOLE_CONTIG };
            stale.intervals.push(extent.extend_left(TRACK_MARGIN).extend_right(1));
        }
    }
    for stale in stale_data.values_mut() {
        stale.intervals = merge_intervals(std::mem::take(&mut stale.intervals));
    }
    stale_data
}
