//! The work that a coordinator assigns to a worker, and its results.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::dataset::DatasetVersion;
pub use crate::task_error::{DataFailure, SiteFailure, SizeFailure, TaskError, WorkerFailure};
use fedvar_evaluate::{CombinedPeople, SetOperation};
pub use fedvar_evaluate::{
    EvaluationOptions, Lookup, LookupResult, LookupResults, Operation, RegionAnswer, Selection, TaskAnswer,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_people::Condition;
pub use fedvar_people::GroupValues;

use crate::catalog::ColumnDeclarations;

/// The least distance that a task reads past its interval for indels that left-align into it.
pub const MIN_RIGHT_MARGIN: u64 = 1000;
/// The reference bounds the shift of an insertion of up to this length, and of a somewhat longer deletion.
/// An insertion of [`MIN_RIGHT_MARGIN`] bases can cross that margin in any sequence.
pub const MAX_BOUNDED_INSERTION_LENGTH: usize = 980;

/// With `group_by`: the most entries of `variants` times groups.
pub const MAX_ENTRY_GROUP_COUNT: u64 = 250_000;
/// The most groups times people of one dataset. Each group has bitmaps of all people.
pub const MAX_GROUP_PERSON_COUNT: u64 = 600_000_000;

/// The scheduling class of a query, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum WorkClass {
    Interactive,
    /// Panels and medium regions.
    Batch,
    /// Large regions, registration and background checks.
    Scan,
}

/// The key under which queues give one user a fair share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UserKey(pub u64);

impl UserKey {
    /// The high half of the keys of annotations.
    const ANNOTATION_PREFIX: u64 = 0xa220_7a7e << 32;

    /// Returns the key of the same user's annotations, which have their own turns and a lower daily limit.
    pub const fn for_annotation(self) -> Self {
        Self(Self::ANNOTATION_PREFIX | self.0 & u32::MAX as u64)
    }

    pub fn is_annotation(self) -> bool {
        self == self.for_annotation()
    }
}

/// Selects and divides a dataset's people by the columns of its sample sheet. The default is one group of everybody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeopleQuery {
    /// A person counts who meets the condition on each of these columns.
    pub conditions: Vec<(String, Condition)>,
    pub group_by: Vec<String>,
    /// For [`crate::dataset::Dataset::get_min_cohort_size`].
    pub user_groups: Vec<crate::Name>,
    /// Those of all queryable columns of the query's datasets, because each affects how the others are generalized.
    pub declarations: ColumnDeclarations,
}

impl PeopleQuery {
    /// Returns whether everybody counts, in one group.
    pub fn is_everybody(&self) -> bool {
        self.conditions.is_empty() && self.group_by.is_empty()
    }

    /// Returns for each condition its values that only a sheet can confirm, because its column is undeclared.
    pub fn list_unchecked_values(&self) -> Vec<Vec<&String>> {
        let is_declared = |column: &str| self.declarations.contains_key(column);
        let conditions = self.conditions.iter();
        conditions
            .map(|(column, condition)| condition.iter_values().filter(|_| !is_declared(column)).collect())
            .collect()
    }
}

/// One operation on all files of one dataset.
#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    pub dataset: DatasetVersion,
    /// Records with a POS up to this many bases past the interval are read.
    pub right_margin: u64,
    pub spec: Arc<TaskSpec>,
}

impl Deref for Task {
    type Target = TaskSpec;

    fn deref(&self) -> &TaskSpec {
        &self.spec
    }
}

/// What a task asks of its dataset. The tasks of one call share equal ones, which are sent and decoded once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskSpec {
    pub contig: ContigKey,
    pub operation: Operation,
    pub options: Arc<EvaluationOptions>,
    pub people: PeopleQuery,
    /// In the first task of a contig, all of the query's regions on it. The answer tells who is covered in them.
    pub coverage_intervals: Vec<Interval>,
    /// For rows: where the selected variants of any dataset start, if that is before the interval. A coordinator
    /// sets them only after a baseline has lacked one.
    pub early_positions: Vec<u64>,
    /// The query has no other task for the dataset, so a region's answer can have numbers of people in place of sets.
    pub is_only_task: bool,
    /// For `combine`: how [`TaskOutput::combined_people`] joins the people of the lookups.
    pub set_operation: Option<SetOperation>,
}

/// The result of a task whose ranges were all read and verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskOutput {
    pub answer: TaskAnswer,
    /// For each group of the answer. Empty without [`PeopleQuery::group_by`].
    pub group_values: Vec<GroupValues>,
    /// The largest left shift among the records read. If it exceeds the task's `right_margin`, an
    /// earlier task can have missed a variant, and the dataset must be read with a larger margin.
    pub max_left_shift: u64,
    /// False if the answer came from memory alone.
    pub has_read_site: bool,
    /// The age of the oldest confirmation by the site on which data from memory rests.
    pub data_age_ms: u64,
    /// For [`TaskSpec::set_operation`], by group. Empty if the dataset lacks the contig.
    pub combined_people: Vec<CombinedPeople>,
    /// For each of [`PeopleQuery::list_unchecked_values`], the ascending indexes of the values that nobody in the dataset has.
    pub unknown_value_indexes: Vec<Vec<usize>>,
}
