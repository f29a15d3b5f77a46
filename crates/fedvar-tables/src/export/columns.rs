//! The columns of the TSV, Parquet and Arrow exports. A new output field is one entry of [`COLUMNS`].

use std::borrow::Cow;

use fedvar_api::query::{GroupResult, Row, VariantConsequence};
use itertools::Itertools;

use super::table::Answer;

#[derive(Clone, Debug)]
pub enum Cell<'a> {
    Text(Option<Cow<'a, str>>),
    Count(Option<u64>),
    Frequency(Option<f64>),
}

impl<'a> Cell<'a> {
    pub fn from_text(text: impl Into<Cow<'a, str>>) -> Self {
        Self::Text(Some(text.into()))
    }

    pub fn create_null(&self) -> Cell<'static> {
        match self {
            Self::Text(_) => Cell::Text(None),
            Self::Count(_) => Cell::Count(None),
            Self::Frequency(_) => Cell::Frequency(None),
        }
    }
}

/// A column, with its value in each kind of table row that has it.
pub struct Column {
    pub name: &'static str,
    /// For the whole query, or for one entry of `variants`.
    pub get_answer_cell: Option<for<'a> fn(&Answer<'a>) -> Cell<'a>>,
    /// For a row of `records`.
    pub get_row_cell: Option<fn(&Row) -> Cell<'_>>,
    /// Without it, a group's table row repeats the answer's cell.
    pub get_group_cell: Option<fn(&GroupResult) -> Cell<'static>>,
}

const fn declare(name: &'static str) -> Column {
    Column { name, get_answer_cell: None, get_row_cell: None, get_group_cell: None }
}

impl Column {
    const fn in_answer(self, get_cell: for<'a> fn(&Answer<'a>) -> Cell<'a>) -> Self {
        Self { get_answer_cell: Some(get_cell), ..self }
    }

    const fn in_row(self, get_cell: fn(&Row) -> Cell<'_>) -> Self {
        Self { get_row_cell: Some(get_cell), ..self }
    }

    const fn in_group(self, get_cell: fn(&GroupResult) -> Cell<'static>) -> Self {
        Self { get_group_cell: Some(get_cell), ..self }
    }
}

/// Declares a count with the same field name in a result, a row and a group.
macro_rules! declare_count {
    ($name:ident, $get_result:ident) => {
        declare(stringify!($name))
            .in_answer(|answer| Cell::Count(answer.$get_result().and_then(|result| result.$name.into_value())))
            .in_row(|row| Cell::Count(row.$name.into_value()))
            .in_group(|group| Cell::Count(group.$name.into_value()))
    };
}

macro_rules! declare_frequency {
    ($name:ident) => {
        declare(stringify!($name))
            .in_answer(|answer| Cell::Frequency(answer.get_decided_result().and_then(|result| result.$name?)))
            .in_row(|row| Cell::Frequency(row.$name.flatten()))
            .in_group(|group| Cell::Frequency(group.$name.flatten()))
    };
}

/// A count that can be omitted or `null`.
trait OptionalCount {
    fn into_value(self) -> Option<u64>;
}

impl OptionalCount for u64 {
    fn into_value(self) -> Option<u64> {
        Some(self)
    }
}

impl<T: OptionalCount> OptionalCount for Option<T> {
    fn into_value(self) -> Option<u64> {
        self?.into_value()
    }
}

/// In the order of the output. Programs can read columns by index, so a new one goes last.
pub const COLUMNS: &[Column] = &[
    declare("input").in_answer(|answer| Cell::from_text(answer.input.clone())),
    declare("variant").in_answer(|answer| Cell::Text(answer.variant.map(Cow::from))),
    // A verdict belongs to the target, so a group has none.
    declare("verdict").in_answer(|answer| Cell::from_text(answer.get_verdict())).in_group(|_| Cell::Text(None)),
    declare("contig").in_row(|row| Cell::from_text(&row.contig)),
    declare("position").in_row(|row| Cell::Count(Some(row.position))),
    declare("end").in_row(|row| Cell::Count(Some(row.end))),
    declare("ref").in_row(|row| Cell::from_text(&row.reference)),
    declare("alt").in_row(|row| Cell::from_text(&row.alternate)),
    declare_count!(carrier_count, get_decided_result),
    // Rows have it at another index.
    Column { get_row_cell: None, ..declare_count!(sample_count, get_result) },
    declare_count!(allele_count, get_decided_result),
    declare_count!(homozygous_count, get_decided_result),
    declare_count!(hemizygous_count, get_decided_result),
    declare_count!(filtered_carrier_count, get_decided_result),
    declare_count!(called_sample_count, get_result),
    declare_count!(allele_number, get_result),
    declare_count!(unlisted_sample_count, get_result),
    declare("site_count").in_row(|row| Cell::Count(Some(row.site_count.into()))),
    declare("sample_count").in_row(|row| Cell::Count(row.sample_count)),
    declare("overlapping_variant_count")
        .in_answer(|answer| Cell::Count(answer.result.and_then(|result| result.overlapping_variant_count))),
    declare("uncovered_datasets")
        .in_answer(|answer| answer.format_text(|result| Some(result.uncovered_datasets.as_ref()?.join(" ")))),
    declare("uncounted_datasets")
        .in_answer(|answer| answer.format_text(|result| Some(result.uncounted_datasets.as_ref()?.join(" ")))),
    declare("error").in_answer(|answer| Cell::Text(answer.error.map(Cow::from))),
    declare("verdict_reasons").in_answer(|answer| {
        answer.format_text(|result| Some(result.verdict_reasons.iter().map(|reason| reason.name()).join(" ")))
    }),
    declare("related_variants")
        .in_answer(|answer| answer.format_text(|result| Some(result.related_variants.iter().flatten().join(", ")))),
    declare_count!(missing_sample_count, get_result),
    declare_count!(off_target_carrier_count, get_decided_result),
    declare_frequency!(carrier_frequency),
    declare_frequency!(allele_frequency),
    declare("unconsulted_datasets")
        .in_answer(|answer| answer.format_text(|result| Some(result.unconsulted_datasets.as_ref()?.iter().join(", ")))),
    declare("faf95")
        .in_answer(|answer| Cell::Frequency(answer.get_decided_result().and_then(|result| result.faf95?)))
        .in_group(|group| Cell::Frequency(group.faf95.flatten())),
    // Groups do not count qualities, and the answer's counts are not theirs.
    declare("low_quality_carrier_count")
        .in_answer(|answer| Cell::Count(answer.result.and_then(|result| result.low_quality_carrier_count?)))
        .in_group(|_| Cell::Count(None)),
    declare("unknown_quality_carrier_count")
        .in_answer(|answer| Cell::Count(answer.result.and_then(|result| result.unknown_quality_carrier_count?)))
        .in_group(|_| Cell::Count(None)),
];

macro_rules! declare_consequence {
    ($name:ident) => {
        declare(stringify!($name))
            .in_answer(|answer| {
                let consequence = answer.result.and_then(|result| result.consequence.as_ref());
                Cell::Text(consequence.and_then(|consequence| consequence.$name.as_deref()).map(Cow::from))
            })
            .in_row(|row| {
                Cell::Text(row.consequence.as_ref().and_then(|consequence| consequence.$name.as_deref()).map(Cow::from))
            })
    };
}

/// With `include_consequences`, these follow [`COLUMNS`].
pub const CONSEQUENCE_COLUMNS: &[Column; VariantConsequence::FIELD_NAMES.len()] = &[
    declare_consequence!(gene),
    declare_consequence!(transcript),
    declare_consequence!(consequence),
    declare_consequence!(hgvs_c),
    declare_consequence!(hgvs_p),
];

/// With a `site_detail` other than `all`, each replaces the column of the dataset IDs that precedes it.
pub const DATASET_COUNT_COLUMNS: &[(&str, Column)] = &[
    (
        "uncovered_datasets",
        declare("uncovered_dataset_count").in_answer(|answer| {
            Cell::Count(answer.result.and_then(|result| result.uncovered_dataset_count.map(u64::from)))
        }),
    ),
    (
        "uncounted_datasets",
        declare("uncounted_dataset_count").in_answer(|answer| {
            Cell::Count(answer.result.and_then(|result| result.uncounted_dataset_count.map(u64::from)))
        }),
    ),
    (
        "unconsulted_datasets",
        declare("unconsulted_dataset_count").in_answer(|answer| {
            Cell::Count(answer.result.and_then(|result| result.unconsulted_dataset_count.map(u64::from)))
        }),
    ),
];
