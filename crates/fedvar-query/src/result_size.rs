//! Bounds the parts of a result that only the workers' outputs reveal: groups, rows of entries and related variants.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_api::query::QueryRequest;
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{GroupValues, MAX_ENTRY_GROUP_COUNT, SizeFailure, TaskAnswer, TaskOutput};
use tokio::sync::SemaphorePermit;

use crate::QueryError;
use crate::admission::ResultMemory;
use crate::answer::{Answer, TargetAnswer};
use crate::merge::VariantAnswer;
use crate::plan::Plan;

/// The most memory for the outputs of one query.
const MAX_OUTPUT_SIZE: u64 = 512 << 20;
/// Estimates of the memory for one group of one entry: encoded for each dataset, and merged once.
const ENCODED_GROUP_SIZE: usize = 16;
const MERGED_GROUP_SIZE: u64 = 512;
const ROW_SIZE: usize = 256;
const RELATED_VARIANT_SIZE: usize = 32;
/// The limits of all entries of a list together.
const MAX_ITEM_COUNT: usize = 500_000;
const MAX_TEXT_SIZE: usize = 96 << 20;

fn measure_alleles(variant: &Variant) -> usize {
    variant.reference.len() + variant.alternate.len()
}

/// Accounts for the outputs that one execution keeps, before they are merged.
pub(crate) struct OutputBudget<'a> {
    plan: &'a Plan,
    /// Over all datasets.
    groups: BTreeSet<Arc<GroupValues>>,
    /// By dataset index, the references to `groups`.
    dataset_groups: foldhash::HashMap<usize, Vec<Arc<GroupValues>>>,
    /// By dataset index. `None` before the dataset's first output.
    dataset_sizes: Vec<Option<u64>>,
    total_size: u64,
    memory: ResultMemory<'a>,
}

/// The fields of an [`OutputBudget`] whose execution has ended.
pub(crate) struct OutputUsage {
    dataset_groups: foldhash::HashMap<usize, Vec<Arc<GroupValues>>>,
    dataset_sizes: Vec<Option<u64>>,
}

impl<'a> OutputBudget<'a> {
    pub fn new(plan: &'a Plan, memory: ResultMemory<'a>) -> Self {
        Self {
            plan,
            groups: BTreeSet::new(),
            dataset_groups: Default::default(),
            dataset_sizes: vec![None; plan.datasets.len()],
            total_size: 0,
            memory,
        }
    }

    pub fn add_output(&mut self, dataset_index: usize, output: &TaskOutput) -> Result<(), QueryError> {
        let mut size = measure_lookup_details(&output.answer);
        if self.dataset_sizes[dataset_index].is_none() && !output.group_values.is_empty() {
            self.add_groups(dataset_index, output.group_values.iter());
            size += self.measure_sample_sets(dataset_index, output);
        }
        self.add_size(dataset_index, size)
    }

    pub fn into_usage(self) -> OutputUsage {
        OutputUsage { dataset_groups: self.dataset_groups, dataset_sizes: self.dataset_sizes }
    }

    /// Accounts for the outputs that a dataset had at `earlier_index` of an earlier execution.
    pub fn add_earlier_outputs(
        &mut self,
        usage: &OutputUsage,
        (earlier_index, dataset_index): (usize, usize),
    ) -> Result<(), QueryError> {
        if let Some(groups) = usage.dataset_groups.get(&earlier_index) {
            self.add_groups(dataset_index, groups.iter().map(|group| &**group));
        }
        self.add_size(dataset_index, usage.dataset_sizes[earlier_index].unwrap_or(0))
    }

    fn add_groups<'b>(&mut self, dataset_index: usize, groups: impl Iterator<Item = &'b GroupValues>) {
        let intern_group = |values: &GroupValues| {
            let group = self.groups.get(values).cloned().unwrap_or_else(|| Arc::new(values.clone()));
            self.groups.insert(group.clone());
            group
        };
        self.dataset_groups.insert(dataset_index, groups.map(intern_group).collect());
    }

    fn add_size(&mut self, dataset_index: usize, size: u64) -> Result<(), QueryError> {
        *self.dataset_sizes[dataset_index].get_or_insert(0) += size;
        self.total_size += size;
        let (group_count, product) = (self.groups.len() as u64, self.count_entry_groups());
        if product > MAX_ENTRY_GROUP_COUNT {
            return Err(QueryError::too_large(SizeFailure::EntriesTimesGroups { group_count }));
        }
        let memory_size = self.total_size + product * MERGED_GROUP_SIZE;
        if memory_size > MAX_OUTPUT_SIZE {
            return Err(QueryError::too_large(format!(
                "the groups and rows of all datasets exceed {MAX_OUTPUT_SIZE} bytes; use fewer columns in group_by, \
                 or query fewer variants or datasets at a time"
            )));
        }
        self.memory.grow_to(self.total_size)
    }

    fn count_entry_groups(&self) -> u64 {
        self.plan.echo.variants.as_ref().map_or(1, Vec::len) as u64 * self.groups.len() as u64
    }

    pub async fn reserve_merge(&self) -> Option<SemaphorePermit<'a>> {
        self.memory.reserve_merge(self.count_entry_groups() * MERGED_GROUP_SIZE).await
    }

    pub fn remove_dataset(&mut self, dataset_index: usize) {
        self.total_size -= self.dataset_sizes[dataset_index].take().unwrap_or(0);
        self.memory.shrink_to(self.total_size);
        for group in self.dataset_groups.remove(&dataset_index).into_iter().flatten() {
            // The other reference is in `groups`.
            if Arc::strong_count(&group) == 2 {
                self.groups.remove(&group);
            }
        }
    }

    /// The merge keeps bitmaps of each group's people until the dataset's last task has ended.
    fn measure_sample_sets(&self, dataset_index: usize, output: &TaskOutput) -> u64 {
        let planned = &self.plan.datasets[dataset_index];
        let set_count = match output.answer {
            _ if planned.tasks.len() == 1 => 0,
            TaskAnswer::Region(_) => 2,
            TaskAnswer::Lookup(_) => self.plan.echo.combine.map_or(0, |_| 3),
        };
        set_count * output.group_values.len() as u64 * u64::from(planned.dataset.sample_count) / 8
    }
}

fn measure_lookup_details(answer: &TaskAnswer) -> u64 {
    let TaskAnswer::Lookup(results) = answer else { return 0 };
    let mut size = 0;
    for details in results.runs().iter().filter_map(|(_, result)| result.details.as_deref()) {
        let rows = details.rows.iter().map(|(variant, _)| ROW_SIZE + measure_alleles(variant));
        let related =
            details.related_variants.iter().map(|entry| RELATED_VARIANT_SIZE + measure_alleles(&entry.variant));
        size += details.group_counts.len() * ENCODED_GROUP_SIZE + rows.chain(related).sum::<usize>();
    }
    size as u64
}

/// The rendered size of a list's entries. A repeated entry is stored once, and rendered each time.
#[derive(Clone, Copy, Default)]
pub(crate) struct ListSize {
    /// Rows and groups.
    item_count: usize,
    /// The bytes of alleles, group values and related variants.
    text_size: usize,
}

impl ListSize {
    pub fn new(request: &QueryRequest, answer: &Answer) -> Self {
        let TargetAnswer::VariantList { entries, variants } = &answer.target else { return Self::default() };
        let titles_size = request.group_by.iter().flatten().map(String::len).sum();
        let sizes: Vec<_> = variants.iter().map(|variant| Self::measure_entry(variant, titles_size)).collect();
        let mut total = Self::default();
        for &index in entries.iter().flat_map(|(_, index)| index) {
            total.item_count += sizes[index as usize].item_count;
            total.text_size += sizes[index as usize].text_size;
        }
        total
    }

    fn measure_entry(variant: &VariantAnswer, titles_size: usize) -> Self {
        let rows = variant.rows.iter().map(|row| measure_alleles(&row.variant));
        let values = variant.groups.iter().flat_map(|group| group.values.iter().flatten()).map(String::len);
        let related = variant.related_variants.iter().map(|(text, _)| RELATED_VARIANT_SIZE + text.len());
        Self {
            item_count: variant.rows.len() + variant.groups.len(),
            text_size: variant.groups.len() * titles_size + rows.chain(values).chain(related).sum::<usize>(),
        }
    }

    /// Returns whether the list has over a tenth of a limit.
    pub fn is_large(self) -> bool {
        self.item_count > MAX_ITEM_COUNT / 10 || self.text_size > MAX_TEXT_SIZE / 10
    }

    /// Version 0.2 stored lists of any size. One above four times a limit does not fit a coordinator's memory.
    pub fn check_stored_limits(self) -> Result<(), QueryError> {
        let is_renderable = self.item_count <= 4 * MAX_ITEM_COUNT && self.text_size <= 4 * MAX_TEXT_SIZE;
        if is_renderable { Ok(()) } else { self.check_limits() }
    }

    pub fn check_limits(self) -> Result<(), QueryError> {
        let Self { item_count, text_size } = self;
        if item_count <= MAX_ITEM_COUNT && text_size <= MAX_TEXT_SIZE {
            return Ok(());
        }
        Err(QueryError::too_large(format!(
            "the entries of variants have {item_count} rows or groups and {text_size} bytes of alleles and values, and \
             the limits are {MAX_ITEM_COUNT} and {MAX_TEXT_SIZE}; remove repeated entries, or send fewer at a time"
        )))
    }
}
