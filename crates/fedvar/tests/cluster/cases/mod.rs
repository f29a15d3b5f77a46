//! The conformance suite: every case of `tests/rule-cases` through the HTTP API, on every path that can answer it.
//!
//! `FEDVAR_CASES=breakend,missing-shard` selects the cases whose names contain one of these texts.

mod annotations;
pub mod answers;
mod inputs;
mod lists;
mod paths;
mod runner;
mod sums;
mod watches;

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};

use self::paths::*;
use self::runner::{Runner, check_cases};
use crate::harness::{get_repository_path, list_directory};

const SELECTION_VARIABLE: &str = "FEDVAR_CASES";

const FILES: AnswerPath = AnswerPath {
    source: DataSource::Files,
    base_tuning: WITHOUT_FAST_PATHS,
    tuning: &[],
    warm_up: WarmUp::None,
    mode: QueryMode::Plain,
    shares: &[MinShare(FILE_READS, "present variant", 100), MinShare(FILE_READS, "present region", 100)],
    fallbacks: &[FILE_READS],
};
const FILE_SUMMARIES: AnswerPath =
    AnswerPath { source: DataSource::FileSummaries, shares: &[], fallbacks: &[], ..FILES };
const DATASET_SUMMARIES: AnswerPath = AnswerPath { source: DataSource::DatasetSummary, ..FILE_SUMMARIES };
const DEFAULT_SUMMARIES: AnswerPath = AnswerPath {
    base_tuning: &[],
    warm_up: WarmUp::WaitForKeys,
    mode: QueryMode::WithSums,
    shares: &[
        MinShare(PROBED_DATASETS, "present variant", 20),
        MinShare(PROBES_OR_HOT_BLOCKS, "present variant", 50),
        MinShare(PROBES_OR_HOT_BLOCKS, "absent variant", 50),
    ],
    fallbacks: &[KEY_HITS, RESIDENT_PAGE_HITS, HOT_BLOCK_ANSWERS],
    ..DATASET_SUMMARIES
};

/// Defines the module `$suite`, with one test of `$cases` for each path.
macro_rules! define_suite {
    ($suite:ident, $cases:expr, { $($name:ident: $path:expr,)* }) => {
        mod $suite {
            use super::*;
            $(
                #[tokio::test(flavor = "multi_thread")]
                async fn $name() {
                    check_cases($cases, stringify!($name), &const { $path }).await;
                }
            )*
        }
    };
}

// A new fast path needs an entry here, with the counter that shows that it has answered.
define_suite!(rule_cases_pass_from, load_cases("tests/rule-cases"), {
    files: FILES,
    // The coordinator's part of a path does not depend on the worker's, so these two each test one of both.
    bcf_files_and_spilled_rows: AnswerPath {
        source: DataSource::BcfFiles,
        tuning: &["query.row_buffer_kib=0"],
        shares: &[
            MinShare(FILE_READS, "present variant", 100),
            MinShare(FILE_READS, "present region", 100),
            MinShare(SPILL_FILES, "present region", 80),
        ],
        ..FILES
    },
    file_summaries_and_stored_parts: AnswerPath {
        tuning: &["query.ends_from_stored_parts=true", "query.min_round_interval_ms=0"],
        mode: QueryMode::Waiting,
        shares: &[
            MinShare(RESTORED_PARTS, "present variant", 100),
            MinShare(RESTORED_PARTS, "absent variant", 100),
            MinShare(RESTORED_PARTS, "present region", 100),
            MinShare(RESTORED_PARTS, "absent region", 100),
        ],
        ..FILE_SUMMARIES
    },
    dataset_summaries: DATASET_SUMMARIES,
    dataset_summaries_with_sheets: AnswerPath { source: DataSource::DatasetSummaryWithSheet, ..DATASET_SUMMARIES },
    region_counts: AnswerPath {
        tuning: &["worker.reads_region_counts=true"],
        shares: &[MinShare(REGION_COUNT_HITS, "present region", 45)],
        ..DATASET_SUMMARIES
    },
    resident_keys: AnswerPath {
        tuning: &["worker.keeps_resident_keys=true", "worker.caches_windows=true"],
        warm_up: WarmUp::WaitForKeys,
        shares: &[MinShare(KEY_HITS, "present variant", 70), MinShare(KEY_HITS, "absent variant", 60)],
        ..DATASET_SUMMARIES
    },
    resident_counts: AnswerPath {
        tuning: &["worker.keeps_resident_keys=true", "worker.min_common_carrier_count=1"],
        warm_up: WarmUp::WaitForCounts,
        shares: &[
            MinShare(RESIDENT_PAGE_HITS, "present variant", 50),
            MinShare(RESIDENT_PAGE_HITS, "present region", 50),
            MinShare(SUMMED_LOOKUPS, "present annotation", 50),
            MinShare(COMMON_SUM_HITS, "present annotation", 50),
        ],
        fallbacks: &[KEY_HITS],
        ..DATASET_SUMMARIES
    },
    probes: AnswerPath {
        tuning: &[
            "worker.keeps_resident_keys=true",
            "worker.caches_windows=true",
            "query.probes_datasets=true",
            "query.max_small_scope_dataset_count=0",
        ],
        warm_up: WarmUp::WaitForCounts,
        mode: QueryMode::WithSums,
        shares: &[
            MinShare(PROBED_DATASETS, "present variant", 20),
            MinShare(PROBED_DATASETS, "absent variant", 20),
            MinShare(ANSWERED_DATASETS, "present region", 45),
        ],
        fallbacks: &[KEY_HITS, RESIDENT_PAGE_HITS, SUMMED_LOOKUPS, COMMON_SUM_HITS],
        ..DATASET_SUMMARIES
    },
    probed_pages: AnswerPath {
        tuning: &[
            "worker.keeps_resident_keys=true",
            "worker.caches_windows=true",
            "worker.caches_region_sums=false",
            "worker.reads_region_counts=true",
            "query.probes_datasets=true",
            "query.max_small_scope_dataset_count=0",
        ],
        warm_up: WarmUp::WaitForKeys,
        mode: QueryMode::WithSums,
        shares: &[MinShare(ANSWERED_DATASETS, "present region", 45)],
        fallbacks: &[KEY_HITS, PROBED_DATASETS],
        ..DATASET_SUMMARIES
    },
    windows: AnswerPath {
        tuning: &["worker.caches_windows=true"],
        shares: &[MinShare(WINDOW_HITS, "present variant", 80), MinShare(WINDOW_HITS, "present region", 80)],
        ..FILES
    },
    shards: AnswerPath {
        tuning: &["worker.reads_small_regions_directly=false", "worker.caches_shard_totals=true", "worker.caches_shard_rows=true"],
        warm_up: WarmUp::ScanContigs,
        shares: &[
            MinShare(SHARD_ROW_HITS, "present variant", 70),
            MinShare(SHARD_ROW_HITS, "absent variant", 60),
            MinShare(SHARD_ROW_HITS, "present region", 70),
            MinShare(SHARD_TOTAL_HITS, "present region", 5),
        ],
        fallbacks: &[FILE_READS, SHARD_JOBS],
        ..FILES
    },
    hot_blocks: AnswerPath {
        tuning: &["query.hot_block_query_count=1", "query.hot_block_load_interval_ms=0"],
        shares: &[
            MinShare(HOT_BLOCK_ANSWERS, "present variant", 40),
            MinShare(HOT_BLOCK_ANSWERS, "absent variant", 40),
            MinShare(HOT_BLOCK_ANSWERS, "present region", 25),
            MinShare(HOT_BLOCK_ANSWERS, "absent region", 10),
        ],
        ..DATASET_SUMMARIES
    },
    default_files: AnswerPath {
        base_tuning: &[],
        shares: &[
            MinShare(WINDOWS_OR_HOT_BLOCKS, "present variant", 80),
            MinShare(WINDOWS_OR_HOT_BLOCKS, "present region", 80),
        ],
        fallbacks: &[WINDOW_HITS, FILE_READS, SHARD_JOBS, SHARD_TOTAL_HITS, SHARD_ROW_HITS, HOT_BLOCK_ANSWERS],
        ..FILES
    },
    default_summaries: DEFAULT_SUMMARIES,
    // The defaults of a large and busy federation: hot blocks answer probes, and workers hold counts.
    probed_hot_blocks: AnswerPath {
        tuning: &["query.hot_block_query_count=1", "query.hot_block_load_interval_ms=0", "query.max_small_scope_dataset_count=0"],
        warm_up: WarmUp::WaitForCounts,
        shares: &[
            MinShare(HOT_BLOCK_ANSWERS, "present variant", 40),
            MinShare(HOT_BLOCK_ANSWERS, "absent variant", 40),
            MinShare(HOT_BLOCK_ANSWERS, "present region", 25),
            MinShare(HOT_BLOCK_ANSWERS, "absent region", 10),
        ],
        fallbacks: &[KEY_HITS, RESIDENT_PAGE_HITS, PROBED_DATASETS, SUMMED_LOOKUPS, COMMON_SUM_HITS],
        ..DEFAULT_SUMMARIES
    },
    watches: AnswerPath { mode: QueryMode::Watch, shares: &[], fallbacks: &[KEY_HITS, RESIDENT_PAGE_HITS, HOT_BLOCK_ANSWERS, PROBED_DATASETS], ..DEFAULT_SUMMARIES },
    stale_data: AnswerPath {
        warm_up: WarmUp::None,
        mode: QueryMode::WithOutage,
        shares: &[
            MinShare(STALE_ANSWERS, "stale present variant", 70),
            MinShare(STALE_ANSWERS, "stale absent variant", 70),
            MinShare(STALE_ANSWERS, "stale present region", 70),
            MinShare(STALE_ANSWERS, "stale absent region", 70),
        ],
        fallbacks: &[KEY_HITS, PROBED_DATASETS, HOT_BLOCK_ANSWERS],
        ..DEFAULT_SUMMARIES
    },
});

// These cases test the decoders, so they need only the paths that start from different reads of a file.
define_suite!(format_cases_pass_from, load_format_cases(), {
    files: AnswerPath { shares: &[], ..FILES },
    file_summaries: FILE_SUMMARIES,
    dataset_summaries: DATASET_SUMMARIES,
});

struct Case {
    name: String,
    directory: PathBuf,
    /// In the form of `tests/rule-cases`.
    definition: Value,
}

fn load_cases(relative_path: &str) -> Vec<Case> {
    let patterns = std::env::var(SELECTION_VARIABLE).unwrap_or_default();
    let mut cases = Vec::new();
    for directory in list_directory(&get_repository_path(relative_path)).into_iter().filter(|path| path.is_dir()) {
        let definition = serde_json::from_slice(&fs::read(directory.join("case.json")).unwrap()).unwrap();
        cases.push(Case { name: directory.file_name().unwrap().display().to_string(), directory, definition });
    }
    assert!(cases.len() > 20);
    cases.retain(|case| patterns.split(',').any(|pattern| case.name.contains(pattern)));
    cases
}

/// Loads `tests/cases`, with one registration and all queries for each encoding.
fn load_format_cases() -> Vec<Case> {
    let mut cases = load_cases("tests/cases");
    for Case { definition, .. } in &mut cases {
        let mut steps = Vec::new();
        for encoding in definition["encodings"].as_array().unwrap() {
            let path = match encoding.as_str().unwrap() {
                "vcf.gz+tbi" => "input.vcf.gz",
                "vcf.gz+csi" => "input.vcf.bgz",
                _ => "input.bcf",
            };
            steps.push(
                json!({"dataset": "d1", "body": {"site": "s1", "files": [{"path": path}], "whole_genome": true}}),
            );
            for mut query in definition["queries"].as_array().unwrap().iter().cloned() {
                let expected = query.as_object_mut().unwrap().remove("expected");
                steps.push(json!({"query": query, "expected": expected}));
            }
        }
        (definition["assembly"], definition["steps"]) = (json!("example"), json!(steps));
    }
    cases
}
