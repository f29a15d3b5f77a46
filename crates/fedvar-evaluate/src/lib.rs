//! The block, the evaluator and the accumulator, without I/O.
//!
//! A [`BlockBuilder`] merges the lines of a dataset's files, or of their summaries, into [`Block`]s. An
//! [`Evaluator`] answers an [`Operation`] from blocks, for everybody or for [`Group`]s of people.
//! [`VariantCounts`] and [`TaskAnswer`] add the results up, at workers and at coordinators.

mod answer;
mod baseline;
mod baseline_index;
mod baseline_sum;
mod block;
mod build;
mod call;
mod callability;
mod carrier_partition;
mod cohorts;
mod combination;
mod composite_query;
mod counts;
mod coverage;
mod dataset_sums;
mod dosages;
mod evaluate;
pub mod key;
mod keys;
mod line_facts;
mod long_intervals;
mod long_repeats;
mod lookup_results;
mod merged;
mod operation;
mod prefetch;
mod quality;
mod row_batch;
mod row_counts;
mod row_keys;
mod row_table;
pub mod sample_set;
mod shortcuts;
mod step_counter;
mod strata;
mod track;
mod track_steps;

pub use answer::{
    GroupTotals, LookupDetails, LookupResult, MAX_RELATED_VARIANT_COUNT, RegionAnswer, RegionTotals, RelatedVariant,
    TaskAnswer,
};
pub use baseline::{Baseline, BaselineCursor};
pub use baseline_sum::BaselineSum;
pub use block::{
    Block, BlockMasker, BlockTotals, ClassMembers, Detail, HaploidPeople, Row, RowReader, SliceTotals, StrataMapping,
    Totals,
};
pub use build::{
    BlockBuilder, BlockOptions, CallSpans, CalledSpan, FileColumns, Line, RepeatedLines, SampleNumbering,
    sort_by_integer,
};
pub use call::{Call, CallClass, Genotype, SitesOnlyEvidence};
pub use callability::Callability;
pub use cohorts::{Cohorts, InferredMales};
pub use combination::{CombinedPeople, SetOperation};
pub use counts::VariantCounts;
pub use coverage::{ContigCoverage, Coverage, Declarations};
pub use dataset_sums::DatasetSums;
pub use dosages::RegionDosages;
pub use evaluate::{Evaluator, OpenTarget, Segment, visit_all_rows, visit_rows};
pub(crate) use evaluate::{KeyBits, ListedKey};
pub use fedvar_evidence::{Decision, Evidence, HitCounts, ListedVariant, Reason, Reasons, Witnesses};
pub use key::RowKey;
pub use keys::{
    EncodedKeyPage, KeyCounter, KeyList, KeyPage, KeySums, Narrowing, Probe, encode_key_pages, search_keys,
    unpack_block,
};
pub use line_facts::LineFact;
pub use long_intervals::{LongInterval, POSSIBLE_CARRIER, UNCALLED_POSSIBLE_CARRIER};
pub use long_repeats::{RepeatIndels, RepeatRow, measure_repeat_overhang};
pub use lookup_results::LookupResults;
pub use merged::build::{PartContent, PartRows};
pub use merged::lookup::{BlockLookup, BlockQuery};
pub use merged::region::{MergedRegion, RegionCounts};
pub use merged::{MergedBlock, RowSelection};
pub use operation::{EvaluationOptions, Lookup, Operation, Selection, Surroundings};
pub use prefetch::PREFETCHED_DATASET_COUNT;
pub use quality::{CallFilter, CallQuality, has_call_quality};
pub use row_batch::{RowBatch, RowCursor};
pub use row_table::{AddedRows, ROW_TABLE_LENGTH, RowTable, RowTotals};
pub use sample_set::{PersonNumber, SampleSet};
pub use shortcuts::{TotalsKey, Unsupported};
pub use strata::{FileProfile, Group, Strata, StrataBuilder, StrataGaps};
pub use track_steps::MAX_COUNTED_BASE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluateError {
    #[error("the block at position {position} is malformed")]
    Malformed { position: u64 },
    /// The same call succeeds on blocks with this detail.
    #[error("the answer needs blocks with the detail {0:?}")]
    NeedsDetail(Detail),
    #[error("no block holds position {position}")]
    MissingBlock { position: u64 },
}
