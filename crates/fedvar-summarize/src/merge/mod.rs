//! Merges runs, and the people who stay from the previous version, into a summary.

mod faults;
mod part;
mod survey;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use fedvar_coverage::file_gaps::{CoverageResolver, ResolvedCoverage};
use fedvar_coverage::{CallSet, CallSetAssignment};
use fedvar_evaluate::{
    FileColumns, FileProfile, Group, LongInterval, SampleSet, Strata, StrataBuilder, measure_repeat_overhang,
};
use fedvar_formats::summary::{ContigFile, PagedContig, Section, SummaryMetadata, SummaryWriter, encode_files_page};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::normalize::ContigSequence;
use itertools::Itertools;
use rayon::ThreadPool;
use rayon::prelude::*;
use tempfile::NamedTempFile;

use self::part::{Part, RunChunk};
pub use self::survey::RowClusters;
use crate::assembly::Assembly;
use crate::parallel::map_in_order;
use crate::run::{CHUNK_SIZE, Run};
use crate::state::{FileState, Fingerprint};
use crate::storage::ObjectReader;
use crate::version::{Version, read_head};
use crate::{Progress, Stage};

/// The bytes of runs from which one part is built. Its entries take about ten times as much memory.
const PART_SIZES: std::ops::Range<u64> = 256 << 10..8 << 20;
/// A part starts with everybody's callability and ends with everybody's dosage.
const MIN_PART_SIZE_PER_PERSON: u64 = 64;
/// A page of the previous version holds as much as this many times its size in a run.
const PAGE_SIZE_FACTOR: u64 = 3;

pub type LongIntervals = BTreeMap<ContigKey, Vec<LongInterval>>;

/// What a new version takes from the previous one.
pub struct KeptData<'a> {
    pub version: &'a Version,
    pub files: Vec<&'a FileState>,
    /// The people of `files`.
    pub people: SampleSet,
    /// Those of `people` who are, or were, also in other files.
    pub shard_people: SampleSet,
    pub stale_data: BTreeMap<ContigKey, StaleData>,
    /// `files` has every file of `version` with a line without GT.
    pub has_sites_only_evidence: bool,
}

/// Where on one contig the previous version is outdated for some kept people. All their files there are in runs.
#[derive(Default)]
pub struct StaleData {
    /// Sorted and disjoint.
    pub intervals: Vec<Interval>,
    pub people: SampleSet,
}

pub struct Merge<'a> {
    pub pool: &'a ThreadPool,
    /// Their files have person numbers.
    pub runs: &'a [Run],
    pub kept: Option<&'a KeptData<'a>>,
    pub excluded_people: &'a SampleSet,
    /// It lacks the files' reference only if there are no `runs`.
    pub assembly: Assembly<'a>,
    /// By index into [`Self::iter_files`], as `coverage` is. `None` in the summary of one file.
    pub assignment: Option<CallSetAssignment>,
    pub coverage: ResolvedCoverage,
}

/// What the parts of one contig share.
struct ContigMerge<'a> {
    key: &'a ContigKey,
    sequence: Option<&'a dyn ContigSequence>,
    strata: Arc<Strata>,
    /// By run and file number, each after a number that is unique among all runs. `None` for a file whose entries on the
    /// contig do not count.
    files: Vec<Vec<Option<(u32, FileColumns)>>>,
    files_page: Option<Bytes>,
    previous: Option<(&'a KeptData<'a>, &'a PagedContig)>,
    /// The kept people whom the new version leaves out, in the strata of `previous`.
    newly_excluded: Option<Group>,
    /// The [`StaleData::intervals`], and the kept people whose calls in them are current.
    stale_data: Option<(&'a [Interval], SampleSet)>,
    /// The summary is that of a dataset, and not of one file.
    is_dataset: bool,
}

impl<'a> Merge<'a> {
    pub fn iter_files(&self) -> impl Iterator<Item = &'a FileState> {
        let kept_files = self.kept.into_iter().flat_map(|kept| kept.files.iter().copied());
        kept_files.chain(self.runs.iter().flat_map(|run| &run.footer.files).map(|file| &file.state))
    }

    /// `get_length` returns the length of a contig of the reference.
    pub fn resolve_coverage(&mut self, get_length: impl Fn(&ContigKey) -> Option<u64>) -> Result<()> {
        let assignment = CallSetAssignment::infer(&self.iter_files().map(FileState::collect_facts).collect_vec())?;
        let mut resolver = CoverageResolver::for_summary();
        for (index, file) in self.iter_files().enumerate().filter(|(_, file)| !file.is_withdrawn) {
            resolver.add_file(index, file.create_outline(), assignment.get_call_set(index), |person| {
                self.excluded_people.contains(person)
            });
        }
        let human_assembly = get_length(&ContigKey::new("X")).and_then(HumanAssembly::from_x_length);
        self.coverage = resolver.resolve_coverage(human_assembly.as_slice(), get_length);
        self.assignment = Some(assignment);
        Ok(())
    }

    pub fn get_call_sets(&self) -> &[CallSet] {
        self.assignment.as_ref().map_or(&[], |assignment| &assignment.call_sets)
    }

    /// Returns [`FileState::get_profile`] with the call set of `file`, which is at `file_index`.
    fn get_profile(&self, file_index: usize, file: &FileState, key: Option<&ContigKey>) -> FileProfile {
        let Some(assignment) = &self.assignment else { return file.get_profile(key) };
        let call_set = assignment.get_call_set(file_index);
        FileProfile {
            content: call_set.derive_content(file.kinds),
            call_set: Some(call_set.id),
            ..file.get_profile(key)
        }
    }

    /// `key` is `None` for a contig on which no file has a record.
    pub fn build_strata(&self, key: Option<&ContigKey>) -> Strata {
        let mut builder = StrataBuilder::default();
        for (index, file) in self.iter_files().enumerate() {
            let (profile, gaps) = (self.get_profile(index, file, key), self.coverage.get_gaps(index, key));
            match file.column_count {
                0 => builder.add_sites_only_file_with_gaps(profile, gaps),
                _ => builder.add_people_with_gaps(profile, gaps, file.iter_people()),
            }
        }
        builder.finish(self.excluded_people)
    }

    /// Returns whether the [`KeptData::shard_people`] have their previous profiles, to which their stored calls refer.
    pub fn keeps_profiles(&self) -> bool {
        let Some(kept) = self.kept else { return true };
        let keys = kept.files.iter().flat_map(|file| &file.contigs).map(|contig| &contig.key).unique();
        keys.filter_map(|key| Some((key, &kept.version.head.contigs.get(key)?.strata))).all(|(key, old_strata)| {
            let (new_strata, mut stratum_pairs) = (self.build_strata(Some(key)), BTreeSet::new());
            let find_stratum = |strata: &Strata, person: u32| {
                let stratum = *strata.get_strata_by_person().get(person as usize)?;
                ((stratum as usize) < strata.person_counts().len()).then_some(stratum)
            };
            kept.shard_people.as_members().for_each(|person| {
                stratum_pairs.extend(find_stratum(old_strata, person).zip(find_stratum(&new_strata, person)));
            });
            stratum_pairs.into_iter().all(|(old, new)| old_strata.get_profiles(old) == new_strata.get_profiles(new))
        })
    }

    /// Returns the files with a record on contig `key`, and their indexes.
    fn iter_contig_files(&self, key: &ContigKey) -> impl Iterator<Item = (usize, ContigFile)> {
        self.iter_files().enumerate().filter(|(_, file)| !file.get_records(key).is_empty()).map(|(index, file)| {
            let profile = self.get_profile(index, file, Some(key));
            (index, ContigFile { profile, column_count: file.column_count, numbering: file.numbering.clone() })
        })
    }

    /// Writes the summary to a temporary file in `directory`.
    pub fn write_summary(
        &self,
        directory: &Path,
        build_metadata: impl FnOnce(RowClusters<'a>, LongIntervals) -> Result<SummaryMetadata>,
        report_progress: &dyn Fn(Progress),
    ) -> Result<NamedTempFile> {
        let mut writer = SummaryWriter::new(BufWriter::with_capacity(1 << 20, NamedTempFile::new_in(directory)?))?;
        let (clusters, long_intervals) = self.write_contigs(&mut writer, report_progress)?;
        let file = writer.finish(build_metadata(clusters, long_intervals)?)?.into_inner()?;
        // A summary that exceeds a limit of the readers is an error now, not at registration.
        read_head(&ObjectReader::from_file(file.reopen()?)?)?;
        Ok(file)
    }

    fn write_contigs(
        &self,
        writer: &mut SummaryWriter<impl Write>,
        report_progress: &dyn Fn(Progress),
    ) -> Result<(RowClusters<'a>, LongIntervals)> {
        let mut keys = BTreeSet::new();
        let has_same_keys = |left: &&FileState, right: &&FileState| {
            left.contigs.iter().map(|contig| &contig.key).eq(right.contigs.iter().map(|contig| &contig.key))
        };
        keys.extend(self.iter_files().dedup_by(has_same_keys).flat_map(|file| &file.contigs).map(|contig| &contig.key));
        let (keys, thread_count) = (Vec::from_iter(keys), self.pool.current_num_threads());
        let plan_contigs = |keys: &[&'a ContigKey]| -> Vec<_> {
            self.pool.install(|| keys.par_iter().map(|key| self.plan_parts(key)).collect())
        };
        let parts = keys.chunks(thread_count).flat_map(plan_contigs).flatten_ok();
        let build_part = |part: Part<'a>| (part.encode(self.runs), part.contig);
        let (mut clusters, mut long_intervals, mut contig_count) = (RowClusters::new(), LongIntervals::new(), 0);
        map_in_order(
            self.pool,
            || 2 * thread_count - 1,
            parts,
            build_part,
            |(outcome, contig)| {
                let output = outcome?;
                for (key, entry) in output.long_intervals {
                    let key = key.resolve_plink_alias().filter(|_| keys.binary_search(&&key).is_err()).unwrap_or(key);
                    long_intervals.entry(key).or_default().push(entry);
                }
                if output.pages.interval.start == 0 {
                    report_progress(Progress {
                        stage: Stage::Merging,
                        completed: contig_count,
                        total: keys.len() as u64,
                    });
                    contig_count += 1;
                    writer.start_contig(contig.key.clone(), contig.strata.clone())?;
                    contig.files_page.iter().try_for_each(|page| writer.write_files_page(page))?;
                }
                clusters.entry(contig.key).or_default().extend(output.clusters);
                Ok(writer.write_part(output.pages, &output.occupied_intervals)?)
            },
        )?;
        Ok((clusters, long_intervals))
    }

    fn plan_parts(&self, key: &'a ContigKey) -> Result<Vec<Part<'a>>> {
        let strata = Arc::new(self.build_strata(Some(key)));
        let (mut chunks, mut files, mut run_count) = (Vec::new(), Vec::new(), 0);
        let contig_files = self.iter_files().enumerate().filter(|(_, file)| !file.get_records(key).is_empty());
        let files_by_source: HashMap<_, _> =
            contig_files.map(|(index, file)| (file.source.key, (index, file))).collect();
        for (run_index, run) in self.runs.iter().enumerate() {
            let run_chunks = run.read_chunk_list(key)?;
            run_count += usize::from(!run_chunks.is_empty());
            chunks.extend(run_chunks.into_iter().map(|chunk| RunChunk { run_index, chunk }));
            files.push(self.list_file_columns(run, &files_by_source, key, &strata));
        }
        let previous = self.kept.and_then(|kept| Some((kept, kept.version.head.contigs.get(key)?)));
        let mut sizes = chunks.iter().map(|entry| (entry.chunk.extent.start, entry.chunk.size.into())).collect_vec();
        for page in previous.iter().flat_map(|(_, old)| old.index.list_pages(Section::Calls, Interval::WHOLE_CONTIG)) {
            sizes.push((page.interval.start, PAGE_SIZE_FACTOR * (page.location.range.end - page.location.range.start)));
        }
        let min_size =
            (MIN_PART_SIZE_PER_PERSON * u64::from(strata.number_count())).max((run_count * CHUNK_SIZE) as u64);
        let stale_data = self.kept.and_then(|kept| {
            let (stale, mut people) = (kept.stale_data.get(key)?, kept.people.clone());
            people.remove_all(&stale.people);
            Some((&stale.intervals[..], people))
        });
        let stale_intervals = stale_data.as_ref().map_or(&[][..], |(intervals, _)| intervals);
        let intervals = divide_contig(sizes, min_size.clamp(PART_SIZES.start, PART_SIZES.end), stale_intervals);
        let newly_excluded = previous.and_then(|(kept, old)| {
            let people = kept.people.intersect(self.excluded_people);
            (!people.is_empty()).then(|| Group::new(people, &old.strata))
        });
        let files_page = encode_files_page(key, &self.coverage, self.iter_contig_files(key));
        let is_dataset = self.assignment.is_some();
        let sequence = self.assembly.get_sequence(key);
        let contig = Arc::new(ContigMerge {
            key,
            sequence,
            strata,
            files,
            files_page,
            previous,
            newly_excluded,
            stale_data,
            is_dataset,
        });
        let create_part = |interval: Interval| {
            let repeat_overhang = measure_repeat_overhang(sequence, interval.end);
            Part { contig: contig.clone(), interval, repeat_overhang, chunks: Vec::new() }
        };
        let mut parts = intervals.into_iter().map(create_part).collect_vec();
        for entry in chunks {
            let first_index = parts.partition_point(|part| part.get_track_interval().end < entry.chunk.extent.start);
            let parts =
                parts[first_index..].iter_mut().take_while(|part| part.interval.start <= entry.chunk.extent.end);
            parts.for_each(|part| part.chunks.push(entry));
        }
        Ok(parts)
    }

    /// `files_by_source` has the files with records on contig `key`, by [`crate::state::FileIdentity::key`].
    fn list_file_columns(
        &self,
        run: &Run,
        files_by_source: &HashMap<Fingerprint, (usize, &FileState)>,
        key: &ContigKey,
        strata: &Strata,
    ) -> Vec<Option<(u32, FileColumns)>> {
        let mut columns = Vec::new();
        let whole_files = run.footer.files.iter().map(|file| (file.number, file.state.source.key));
        for (number, source_key) in
            whole_files.chain(run.footer.slice.iter().map(|slice| (slice.number, slice.source.key)))
        {
            let Some(&(index, file)) = files_by_source.get(&source_key) else { continue };
            let profile = self.get_profile(index, file, Some(key));
            columns.resize_with(number as usize, || None);
            // The second number is that of the records that have moved from Y.
            for offset in 0..=u32::from(key.as_str() == "X") {
                let file_columns = FileColumns::new(file.numbering.clone(), file.column_count, profile, strata);
                columns.push(Some((2 * index as u32 + offset, file_columns)));
            }
        }
        columns
    }
}

/// Tiles a contig with intervals that each hold about `part_size` of `sizes`, which are by position. None is partly
/// in one of `stale_intervals`.
fn divide_contig(mut sizes: Vec<(u64, u64)>, part_size: u64, stale_intervals: &[Interval]) -> Vec<Interval> {
    sizes.sort_unstable();
    let stale_bounds = stale_intervals.iter().flat_map(|interval| [interval.start, interval.end + 1]);
    let (mut starts, mut total_size) = (BTreeSet::from_iter(stale_bounds.chain([0])), 0);
    for (position, size) in sizes {
        if total_size >= part_size && starts.insert(position) {
            total_size = 0;
        }
        total_size += size;
    }
    let starts = starts.into_iter().filter(|&start| start <= MAX_POSITION).chain([MAX_POSITION + 1]);
    starts.tuple_windows().map(|(start, next_start)| Interval::new(start, next_start - 1)).collect()
}
