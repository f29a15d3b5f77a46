//! The response of `/v1/annotations`: an Arrow IPC file with one record batch, and the status as JSON in its metadata.

use std::collections::HashMap;
use std::io::Cursor;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int8Type, UInt32Type};
use arrow_array::{
    Array, ArrayRef, BooleanArray, DictionaryArray, Float64Array, RecordBatch, StringArray, UInt32Array,
};
use arrow_ipc::reader::FileReader;
use arrow_ipc::writer::FileWriter;
use arrow_schema::{ArrowError, Field, Schema};
use fedvar_api::annotation::{Annotation, AnnotationBatch};
use fedvar_api::query::Verdict;

const STATUS_KEY: &str = "fedvar.status";
const VERDICTS: [Verdict; 3] = [Verdict::Present, Verdict::Absent, Verdict::Inconclusive];

/// A row with an `error` has no other value but its flags, which are false.
pub fn encode_batch(batch: &AnnotationBatch) -> Result<Vec<u8>, ArrowError> {
    let annotations = || batch.rows.iter().map(|row| row.as_ref().ok());
    let build_counts = |get_count: fn(&Annotation) -> Option<u32>| -> ArrayRef {
        Arc::new(UInt32Array::from_iter(annotations().map(|row| get_count(row?))))
    };
    let build_flags = |get_flag: fn(&Annotation) -> bool| -> ArrayRef {
        Arc::new(BooleanArray::from_iter(annotations().map(|row| Some(row.is_some_and(get_flag)))))
    };
    let verdict_indexes = annotations()
        .map(|row| Some(VERDICTS.iter().position(|&other| Some(other) == row.map(|row| row.verdict))? as i8));
    let verdict_names = Arc::new(StringArray::from_iter_values(VERDICTS.map(Verdict::name)));
    let errors = batch.rows.iter().map(|row| row.as_ref().err().map(|code| code.as_str()));
    let columns: [(&str, ArrayRef); 9] = [
        ("verdict", Arc::new(DictionaryArray::<Int8Type>::try_new(verdict_indexes.collect(), verdict_names)?)),
        ("carrier_count", build_counts(|row| row.carrier_count)),
        ("allele_count", build_counts(|row| row.allele_count)),
        ("allele_frequency", Arc::new(Float64Array::from_iter(annotations().map(|row| row?.allele_frequency)))),
        ("homozygous_count", build_counts(|row| row.homozygous_count)),
        ("sample_count", build_counts(|row| Some(row.sample_count))),
        ("is_partial", build_flags(|row| row.is_partial)),
        ("is_unlifted", build_flags(|row| row.is_unlifted)),
        ("error", Arc::new(DictionaryArray::<Int8Type>::from_iter(errors))),
    ];
    let fields = columns.iter().map(|(name, column)| Field::new(*name, column.data_type().clone(), true));
    let status = serde_json::to_string(&batch.status).map_err(|error| ArrowError::JsonError(error.to_string()))?;
    let schema = Schema::new_with_metadata(Vec::from_iter(fields), HashMap::from([(STATUS_KEY.to_owned(), status)]));
    let mut writer = FileWriter::try_new(Vec::new(), &schema)?;
    writer.write(&RecordBatch::try_new(Arc::new(schema), columns.map(|(_, column)| column).into())?)?;
    writer.into_inner()
}

pub fn decode_batch(content: &[u8]) -> Result<AnnotationBatch, ArrowError> {
    let table = FileReader::try_new(Cursor::new(content), None)?.next().transpose()?;
    let batch = table.as_ref().and_then(convert_table);
    batch.ok_or_else(|| ArrowError::SchemaError("the table is not that of an annotation".into()))
}

fn convert_table(table: &RecordBatch) -> Option<AnnotationBatch> {
    let get_counts = |name| Some(table.column_by_name(name)?.as_primitive_opt::<UInt32Type>()?.iter());
    let get_texts = |name| {
        Some(table.column_by_name(name)?.as_dictionary_opt::<Int8Type>()?.downcast_dict::<StringArray>()?.into_iter())
    };
    let rows = itertools::izip!(
        get_texts("error")?,
        get_texts("verdict")?,
        get_counts("carrier_count")?,
        get_counts("allele_count")?,
        table.column_by_name("allele_frequency")?.as_primitive_opt::<Float64Type>()?,
        get_counts("homozygous_count")?,
        get_counts("sample_count")?,
        table.column_by_name("is_partial")?.as_boolean_opt()?,
        table.column_by_name("is_unlifted")?.as_boolean_opt()?,
    );
    let rows = rows.map(
        |(
            error,
            verdict,
            carrier_count,
            allele_count,
            allele_frequency,
            homozygous_count,
            sample_count,
            is_partial,
            is_unlifted,
        )| {
            Some(match error {
                Some(code) => Err(code.into()),
                None => Ok(Annotation {
                    verdict: VERDICTS.into_iter().find(|other| Some(other.name()) == verdict)?,
                    carrier_count,
                    allele_count,
                    allele_frequency,
                    homozygous_count,
                    sample_count: sample_count?,
                    is_partial: is_partial?,
                    is_unlifted: is_unlifted?,
                }),
            })
        },
    );
    let status = serde_json::from_str(table.schema_ref().metadata().get(STATUS_KEY)?).ok()?;
    Some(AnnotationBatch { rows: rows.collect::<Option<_>>()?, status })
}
