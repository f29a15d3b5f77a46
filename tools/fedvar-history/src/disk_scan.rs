//! Searches the nodes' disks and logs for members' data.
//!
//! The data is cut into consecutive fragments, and every offset of a scanned file is looked up, so
//! a verbatim copy that holds one distinctive fragment is found. Zstandard frames are scanned
//! decompressed too.

use std::fmt::{self, Display};
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_formats::summary::{PagedSummary, Section};
use fedvar_testkit::bench::workload::Target;
use fedvar_testkit::model::Model;
use fedvar_testkit::oracle::Oracle;
use flate2::read::MultiGzDecoder;
use foldhash::HashMap;
use itertools::Itertools;
use memchr::memmem;
use rayon::prelude::*;
use walkdir::WalkDir;

use crate::record::prepare_federation;
use crate::scenario::{ANNOTATION_MARKER, Scenario, generate_queries};

const FRAGMENT_SIZE: usize = 24;
/// Fragments with fewer distinct bytes, such as runs of zeros or of bases, occur anywhere.
const MIN_DISTINCT_BYTE_COUNT: usize = 10;
/// Only the start of each decompressed data file is used. The patterns cover the rest.
const MAX_DECODED_SIZE: u64 = 1 << 20;
/// The carrier sets of this many of the run's first queries are searched for.
const CARRIER_QUERY_COUNT: usize = 3000;
const MAX_FRAME_SIZE: u64 = 256 << 20;
const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
const PATTERNS: [(&[u8], &str); 5] = [
    (b"PERSON0", "a sample name"),
    (b"0/0\t0/0", "genotypes"),
    (b"0|0\t0|0", "genotypes"),
    (b"\t0/0:", "genotypes"),
    // Left-alignment can move the last bases to the start.
    (ANNOTATION_MARKER.as_bytes().split_at(FRAGMENT_SIZE).0, "an annotated variant"),
];

#[derive(Debug, Default)]
pub struct DiskScan {
    pub file_count: usize,
    pub byte_count: u64,
    /// The first finding in each file.
    pub findings: Vec<String>,
}

impl Display for DiskScan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { file_count, byte_count, findings } = self;
        let count = findings.len();
        writeln!(formatter, "Members' data on disks and in logs: {count} of {file_count} files ({byte_count} bytes)")?;
        findings.iter().try_for_each(|finding| writeln!(formatter, "    {finding}"))
    }
}

/// Maps each fragment to the kind of data that it is from.
#[derive(Default)]
struct Fragments(HashMap<[u8; FRAGMENT_SIZE], &'static str>);

impl Fragments {
    fn add_data(&mut self, data: &[u8], kind: &'static str) {
        let count_distinct_bytes = |fragment: &[u8; FRAGMENT_SIZE]| {
            let mut sorted = *fragment;
            sorted.sort_unstable();
            sorted.iter().dedup().count()
        };
        let fragments = data.as_chunks().0.iter();
        let fragments = fragments.filter(|fragment| count_distinct_bytes(fragment) >= MIN_DISTINCT_BYTE_COUNT);
        self.0.extend(fragments.map(|fragment| (*fragment, kind)));
    }

    fn add_file(&mut self, path: &Path, kind: &'static str) -> Result<()> {
        let compressed = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut decoded = Vec::new();
        MultiGzDecoder::new(&compressed[..]).take(MAX_DECODED_SIZE).read_to_end(&mut decoded)?;
        self.add_data(&compressed, kind);
        self.add_data(&decoded, kind);
        Ok(())
    }

    /// Adds the pages of a summary that can be resident.
    fn add_summary(&mut self, path: &Path) -> Result<()> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        for contig in PagedSummary::parse(&bytes, bytes.len() as u64)?.contigs.values() {
            for page in [Section::Keys, Section::KeyCounts, Section::Counts]
                .into_iter()
                .flat_map(|section| contig.index.iter_pages(section, 0))
            {
                self.add_data(
                    &bytes[page.location.range.start as usize..page.location.range.end as usize],
                    "resident data",
                );
            }
        }
        Ok(())
    }

    /// Adds each dataset's carriers of the first queries, in the encoding that workers send and as a bitmap.
    fn add_carrier_sets(&mut self, model: &Model) {
        let oracle = Oracle::new(model, &[]);
        for query in generate_queries(model).take(CARRIER_QUERY_COUNT) {
            let carriers = match &query.target {
                Target::Variant(target) => oracle.look_up_variant(target.contig_index, &target.variant).1,
                Target::Region { contig_index, interval } => oracle.count_region(*contig_index, *interval).carriers,
                Target::Panel(_) => continue,
            };
            for people in model.datasets.iter().map(|dataset| dataset.people.clone()) {
                let (mut set, mut encoded) = (SampleSet::default(), Vec::new());
                let persons = people.clone().filter(|&person| carriers.contains(person as usize));
                persons.for_each(|person| set.insert(person - people.start));
                set.encode(&mut encoded);
                self.add_data(&encoded, "a carrier set");
                self.add_data(
                    &set.as_words().iter().flat_map(|word| word.to_le_bytes()).collect_vec(),
                    "a carrier set",
                );
            }
        }
    }

    fn find_data(&self, bytes: &[u8]) -> Option<(usize, &'static str)> {
        let find_pattern = |&(pattern, kind): &(&[u8], &'static str)| Some((memmem::find(bytes, pattern)?, kind));
        // Skipping the windows that start with eight zeros makes preallocated files quick.
        let find_fragment = |(offset, window): (usize, &[u8])| {
            if window[..8] == [0; 8] { None } else { Some((offset, *self.0.get(window)?)) }
        };
        let find_fragments = || bytes.par_windows(FRAGMENT_SIZE).enumerate().find_map_first(find_fragment);
        PATTERNS.iter().find_map(find_pattern).or_else(find_fragments)
    }

    fn scan_file(&self, path: &Path) -> Result<(u64, Option<String>)> {
        let mut bytes = Vec::new();
        File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)).context(path.display().to_string())?;
        let scan_frame = |offset: usize| {
            let mut decoded = Vec::new();
            // The magic number can occur by chance, and a frame can be cut, so an error keeps what was decoded.
            let decoder = zstd::Decoder::with_buffer(&bytes[offset..]).ok()?.single_frame();
            let _ = decoder.take(MAX_FRAME_SIZE).read_to_end(&mut decoded);
            Some((offset, self.find_data(&decoded)?.1))
        };
        let finding = self.find_data(&bytes).or_else(|| memmem::find_iter(&bytes, ZSTD_MAGIC).find_map(scan_frame));
        let describe_finding = |(offset, kind)| format!("{} holds {kind} at offset {offset}", path.display());
        Ok((bytes.len() as u64, finding.map(describe_finding)))
    }
}

/// Scans the files in and below `paths` for the data of the run with `seed` and `scenarios` in `directory`.
pub fn scan_disks(directory: &Path, seed: u64, scenarios: &[Scenario], paths: &[PathBuf]) -> Result<DiskScan> {
    let (federation_directory, federation) = prepare_federation(directory, seed)?;
    let mut fragments = Fragments::default();
    for site in &federation.sites {
        let site_directory = federation_directory.join(&site.directory);
        // The rows that a waiting query stores for a site are an answer, and have the encoding of a resident page.
        let datasets = site.datasets.iter().filter(|_| !scenarios.contains(&Scenario::WaitingQueries));
        for path in datasets.filter_map(|dataset| dataset.summary_path.as_ref()) {
            fragments.add_summary(&site_directory.join(path))?;
        }
        for file in site.datasets.iter().flat_map(|dataset| &dataset.files) {
            fragments.add_file(&site_directory.join(&file.path), "source bytes")?;
            fragments.add_file(&site_directory.join(&file.index_path), "index bytes")?;
        }
    }
    fragments.add_carrier_sets(&Model::from_federation(&federation)?);

    let mut scan = DiskScan::default();
    for entry in paths.iter().flat_map(WalkDir::new) {
        let entry = entry?;
        if entry.file_type().is_file() {
            let (byte_count, finding) = fragments.scan_file(entry.path())?;
            scan.file_count += 1;
            scan.byte_count += byte_count;
            scan.findings.extend(finding);
        }
    }
    ensure!(scan.file_count > 0, "{paths:?} holds no files");
    Ok(scan)
}
