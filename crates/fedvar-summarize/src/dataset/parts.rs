//! Divides the reading among machines. Each part leaves its runs in `.parts` of the output, for one merge.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use fedvar_protocol::Digest;
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::batches::BatchReader;
use super::sources::{Source, Sources};
use super::unchanged::DigestCache;
use super::{DatasetOptions, Invocation};
use crate::Progress;
use crate::checksum::{decode_with_checksum, encode_with_checksum};
use crate::run::Run;
use crate::state::{FileIdentity, Fingerprint};
use crate::storage::Location;
use crate::version::{WorkDirectory, create_private_directory};

const DIRECTORY_NAME: &str = ".parts";
const RECORD_SUFFIX: &str = ".part";
const MAX_PART_COUNT: u32 = 100_000;
/// A file is split if it has more than this fraction of one part's bytes.
const MIN_SPLIT_FRACTION: u64 = 8;
const MIN_SPLIT_SIZE: u64 = 64 << 10;
const MAX_NAMED_PART_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartNumber {
    /// From 1 to `part_count`.
    number: u32,
    part_count: u32,
}

impl FromStr for PartNumber {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_numbers = || {
            let (number, part_count) = text.split_once('/')?;
            let part = Self { number: number.parse().ok()?, part_count: part_count.parse().ok()? };
            ((1..=part.part_count).contains(&part.number) && part.part_count <= MAX_PART_COUNT).then_some(part)
        };
        parse_numbers().ok_or_else(|| format!("expected I/N, with I from 1 to N, and N of at most {MAX_PART_COUNT}"))
    }
}

impl std::fmt::Display for PartNumber {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.number, self.part_count)
    }
}

/// It is written last, so a part that was killed has none.
#[derive(Serialize, Deserialize)]
struct PartRecord {
    /// See [`compute_plan_digest`].
    plan_digest: Digest,
    part: PartNumber,
    /// Relative to `.parts`. Each attempt has its own directory.
    run_paths: Vec<String>,
    digests: DigestCache,
}

#[derive(Debug)]
pub struct PartOutcome {
    /// The files that were read, whole or in part.
    pub read_file_count: usize,
    pub read_size: u64,
}

/// Returns a hash of all that decides the work of each part. It depends on no time, so each machine can have copies.
fn compute_plan_digest(invocation: &Invocation<'_>) -> Result<Digest> {
    let head_digest = invocation.get_reusable_version().map(|version| version.compute_head_digest()).transpose()?;
    let keys = invocation.sources.files.iter().map(|source| source.key).collect_vec();
    Ok(blake3::hash(&postcard::to_vec(&(env!("CARGO_PKG_VERSION"), head_digest, keys))?).into())
}

/// Returns the index of each of `sizes` that belongs to `part`, with its bytes there.
fn assign_ranges(sizes: &[u64], part: PartNumber, splits_files: bool) -> Vec<(usize, Range<u64>)> {
    // The extra byte gives an empty file a part.
    let total_size: u64 = sizes.iter().map(|size| size + 1).sum();
    let [start, end] = [part.number - 1, part.number]
        .map(|number| (u128::from(total_size) * u128::from(number) / u128::from(part.part_count)) as u64);
    let min_split_size = MIN_SPLIT_SIZE.max(total_size / u64::from(part.part_count) / MIN_SPLIT_FRACTION);
    let (mut ranges, mut offset) = (Vec::new(), 0);
    for (index, &size) in sizes.iter().enumerate() {
        if splits_files && size > min_split_size {
            let range = start.saturating_sub(offset)..end.saturating_sub(offset).min(size);
            ranges.extend((!range.is_empty()).then_some((index, range)));
        } else if (start..end).contains(&(offset + size / 2)) {
            ranges.push((index, 0..size));
        }
        offset += size + 1;
    }
    ranges
}

/// Returns the bytes of `part`, by index into `sources`. The files of `known_files` are divided by themselves, and not
/// split, because they are probably unchanged.
fn assign_sources(sources: &Sources, known_files: &[FileIdentity], part: PartNumber) -> BTreeMap<usize, Range<u64>> {
    let known_keys: HashSet<_> = known_files.iter().map(|file| file.key).collect();
    let assign_class = |is_new: bool| {
        let indexes = sources.files.iter().positions(|source| known_keys.contains(&source.key) != is_new).collect_vec();
        let sizes = indexes.iter().map(|&index| sources.files[index].version.size).collect_vec();
        assign_ranges(&sizes, part, is_new).into_iter().map(move |(index, range)| (indexes[index], range))
    };
    [true, false].into_iter().flat_map(assign_class).collect()
}

/// Reads the files of one part. It can run on any machine, at any time before the merge, and be repeated.
pub fn summarize_part(
    options: &DatasetOptions<'_>,
    part: PartNumber,
    report_progress: impl Fn(Progress) + Sync,
) -> Result<PartOutcome> {
    let mut invocation = Invocation::new(options)?;
    invocation.sources.require_all_files()?;
    let parts_directory = invocation.directory.0.join(DIRECTORY_NAME);
    parts_directory.as_local().map(create_private_directory).transpose()?;
    invocation.open_previous_version()?;
    let known_files = invocation.list_known_files();
    let ranges = assign_sources(&invocation.sources, &known_files, part);
    let own_sources = invocation.sources.files.iter_mut().enumerate().filter(|(index, _)| ranges.contains_key(index));
    let (cache, own_sources) = (DigestCache::read(&invocation.directory.0), own_sources.collect_vec());
    let own_sources = own_sources.into_iter().map(|(_, source)| source);
    let digests = invocation.pool.install(|| cache.adopt_fingerprints(own_sources, &known_files))?;

    let known_fingerprints: HashSet<_> = known_files.iter().map(|file| file.fingerprint).collect();
    let unread_ranges = ranges.into_iter().map(|(index, range)| (&invocation.sources.files[index], range));
    let unread_ranges = unread_ranges.filter(|(source, _)| !known_fingerprints.contains(&source.fingerprint));
    let unread_ranges = unread_ranges.collect_vec();
    let attempt_name = format!("{}-{:016x}", part.number, rand::random::<u64>());
    let attempt_directory = parts_directory.join(&attempt_name);
    let temporary_directory =
        attempt_directory.as_local().is_none().then(WorkDirectory::create_temporary).transpose()?;
    let work_directory =
        temporary_directory.as_ref().map_or_else(|| attempt_directory.to_path(), |own| own.path.clone());
    create_private_directory(&work_directory)?;
    let runs = BatchReader::new(&invocation, &work_directory, &report_progress).read_ranges(&unread_ranges)?;

    let store_run = |run: &Run| {
        let name = run.path.file_name().expect("a run is a file").to_string_lossy();
        let location = attempt_directory.join(&name);
        location.upload_file(&run.path).with_context(|| location.describe_write_error())?;
        Ok(format!("{attempt_name}/{name}"))
    };
    let run_paths = invocation.pool.install(|| runs.par_iter().map(store_run).collect::<Result<_>>())?;
    let record = PartRecord { plan_digest: compute_plan_digest(&invocation)?, part, run_paths, digests };
    let location = parts_directory.join(&format!("{}{RECORD_SUFFIX}", part.number));
    let outcome = location.publish_content(&encode_with_checksum(&record)?, &invocation.sources.files[0].location);
    outcome.with_context(|| location.describe_write_error())?;
    let read_size = unread_ranges.iter().map(|(_, range)| range.end - range.start).sum();
    Ok(PartOutcome { read_file_count: unread_ranges.len(), read_size })
}

pub fn delete_parts(output_directory: &Location) -> Result<()> {
    output_directory.join(DIRECTORY_NAME).delete_directory()
}

/// Fails unless `directory` has every part of one plan, which has `plan_digest`.
fn read_records(directory: &Location, plan_digest: Digest) -> Result<Vec<PartRecord>> {
    let exists = directory.as_local().is_none_or(Path::exists);
    let mut names = if exists { directory.list_names()? } else { Vec::new() };
    names.retain(|name| name.ends_with(RECORD_SUFFIX));
    let read_record = |name: &String| {
        let location = directory.join(name);
        let record = decode_with_checksum(&location.read_content()?.unwrap_or_default());
        record.with_context(|| format!("{location} is damaged or from another release; run that part again"))
    };
    let mut records: Vec<PartRecord> = names.par_iter().map(read_record).collect::<Result<_>>()?;
    records.sort_by_key(|record| record.part.number);
    let first_part = records.first().with_context(|| format!("{directory} holds no part; run each --part first"))?.part;
    for PartRecord { part, plan_digest: own_digest, .. } in &records {
        ensure!(
            part.part_count == first_part.part_count,
            "parts {first_part} and {part} have different N; delete {directory}, and run the parts again"
        );
        ensure!(
            *own_digest == plan_digest,
            "part {part} was made for another manifest, file size, reference, --rebuild or previous version; run the \
             parts again"
        );
    }
    let numbers: HashSet<_> = records.iter().map(|record| record.part.number).collect();
    let missing_numbers = (1..=first_part.part_count).filter(|number| !numbers.contains(number)).collect_vec();
    ensure!(
        missing_numbers.is_empty(),
        "{} of {} parts are missing: {}; run each with --part",
        missing_numbers.len(),
        first_part.part_count,
        missing_numbers.iter().take(MAX_NAMED_PART_COUNT).join(", "),
    );
    Ok(records)
}

fn open_runs(directory: &Location, records: &[PartRecord], work_directory: &Path) -> Result<Vec<Run>> {
    let paths = records.iter().flat_map(|record| record.run_paths.iter().map(|path| (record.part, path))).collect_vec();
    let open_run = |(index, &(part, path)): (usize, &(PartNumber, &String))| {
        let location = directory.join(path);
        let local_path = location.fetch_file(&work_directory.join(format!("{index}.download")));
        local_path.and_then(Run::open).with_context(|| format!("cannot read {location}; run part {part} again"))
    };
    paths.par_iter().enumerate().map(open_run).collect()
}

/// Returns the identity of the file whose slices are in `runs`. Without one fingerprint, only its content identifies it.
fn identify_sliced_file(runs: &[Run]) -> FileIdentity {
    let slices = runs.iter().filter_map(|run| run.footer.slice.as_ref());
    let combine_slices = |left: FileIdentity, right: FileIdentity| FileIdentity {
        key: left.key,
        fingerprint: if left.fingerprint == right.fingerprint { left.fingerprint } else { left.key },
        content_digest: left.content_digest ^ right.content_digest,
    };
    slices.map(|slice| slice.source).reduce(combine_slices).expect("a sliced file has a slice")
}

impl Invocation<'_> {
    /// Returns the runs of all parts, and the digests of [`DigestCache::adopt_fingerprints`].
    pub(super) fn collect_parts(
        &mut self,
        work_directory: &Path,
        report_progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<(Vec<Run>, DigestCache)> {
        self.sources.require_all_files()?;
        let (directory, plan_digest) = (self.directory.0.join(DIRECTORY_NAME), compute_plan_digest(self)?);
        let (mut cache, mut known_files) = (DigestCache::read(&self.directory.0), self.list_known_files());
        let records = match self.pool.install(|| read_records(&directory, plan_digest)) {
            Ok(records) => records,
            // A merge that is repeated after it has written its version needs no part.
            Err(error) => {
                let known_keys: HashSet<_> = known_files.iter().map(|file| file.key).collect();
                if !self.sources.files.iter().all(|source| known_keys.contains(&source.key)) {
                    return Err(error);
                }
                let digests = self.adopt_fingerprints(&cache, &known_files)?;
                return self.find_unknown_source(&known_files).map_or(Ok((Vec::new(), digests)), |_| Err(error));
            }
        };
        let runs = self.pool.install(|| open_runs(&directory, &records, work_directory))?;
        records.into_iter().for_each(|record| cache.insert_all(record.digests));
        let (slice_runs, mut runs): (Vec<_>, Vec<_>) = runs.into_iter().partition(|run| run.footer.slice.is_some());
        let get_key = |run: &Run| run.footer.slice.as_ref().map(|slice| slice.source.key);
        let sliced_files =
            slice_runs.into_iter().chunk_by(get_key).into_iter().map(|(_, runs)| runs.collect_vec()).collect_vec();
        let sliced_identities = sliced_files.iter().map(|runs| identify_sliced_file(runs)).collect_vec();
        let whole_identities = runs.iter().flat_map(|run| &run.footer.files).map(|file| file.state.source);
        let read_files = whole_identities.chain(sliced_identities.iter().copied()).collect_vec();
        known_files.extend(&read_files);
        let digests = self.adopt_fingerprints(&cache, &known_files)?;

        let sources: BTreeMap<Fingerprint, &Source> = self.sources.files.iter().map(|file| (file.key, file)).collect();
        let mut stale_files = read_files.iter().filter(|file| sources[&file.key].fingerprint != file.fingerprint);
        if let Some(source) =
            self.find_unknown_source(&known_files).or(stale_files.next().map(|file| sources[&file.key]))
        {
            bail!("{} has other content than its part has read; run the parts again", source.location);
        }
        let reader = BatchReader::new(self, work_directory, report_progress);
        let join_slices =
            |(runs, identity): (Vec<Run>, FileIdentity)| reader.join_slices(sources[&identity.key], identity, runs);
        let joined_runs: Result<Vec<_>> =
            self.pool.install(|| sliced_files.into_par_iter().zip(sliced_identities).map(join_slices).collect());
        runs.extend(joined_runs?.into_iter().flatten());
        Ok((runs, digests))
    }

    fn find_unknown_source(&self, known_files: &[FileIdentity]) -> Option<&Source> {
        let fingerprints: HashSet<_> = known_files.iter().map(|file| file.fingerprint).collect();
        self.sources.files.iter().find(|source| !fingerprints.contains(&source.fingerprint))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_tile_every_file_and_are_even() {
        let sizes = [0, 10, 50_000_000, 300, 0, 70_000, 9_000_000, 5];
        for (part_count, splits_files) in [1, 2, 16, 1000].into_iter().cartesian_product([true, false]) {
            let assign_part = |number| assign_ranges(&sizes, PartNumber { number, part_count }, splits_files);
            let parts = (1..=part_count).map(assign_part).collect_vec();
            let ranges_by_file = parts.iter().flatten().cloned().into_group_map();
            for (index, &size) in sizes.iter().enumerate() {
                let ranges = &ranges_by_file[&index];
                assert_eq!((ranges[0].start, ranges[ranges.len() - 1].end), (0, size));
                assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start && size > 0));
            }
            let max_size = sizes.iter().sum::<u64>() / u64::from(part_count) + 2 * MIN_SPLIT_SIZE;
            let measure_part =
                |part: &Vec<(usize, Range<u64>)>| part.iter().map(|(_, range)| range.end - range.start).sum();
            assert!(!splits_files || parts.iter().map(measure_part).all(|size: u64| size <= max_size));
        }
    }
}
