//! Stores the content of a summary as Parquet, and compares the cost of a lookup and of a whole-contig count.
//!
//! `cargo run --release -p fedvar-summarize --example parquet_comparison -- FILE.fvs CONTIG`
//!
//! Parquet gets its best case: delta encoding, zstd, statistics for the position only, and the summary's own
//! encoding of the carrier sets. See `journal/summary-format.md`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use fedvar_evaluate::rows::RowView;
use fedvar_formats::summary::{CARRIERS_SECTION, CHECKSUM_SIZE, Summary, SummaryPlan, SummarySource};
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::read_byte_string;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskAnswer};
use parquet::basic::{Compression, Encoding};
use parquet::column::reader::ColumnReader;
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;

type GetInteger = fn(&RowView<'_>) -> u64;

const INTEGER_COLUMNS: [(&str, GetInteger); 9] = [
    ("position", |row| row.span.start),
    ("length", |row| row.span.end - row.span.start),
    ("carrier_count", |row| row.counts.carrier_count.into()),
    ("allele_count", |row| row.counts.allele_count.into()),
    ("homozygous_count", |row| row.counts.homozygous_count.into()),
    ("hemizygous_count", |row| row.counts.hemizygous_count.into()),
    ("filtered_carrier_count", |row| row.counts.filtered_carrier_count.into()),
    ("called_sample_count", |row| row.counts.called_sample_count.into()),
    ("allele_number", |row| row.counts.allele_number.into()),
];
/// The integer columns and the two alleles. The carrier sets follow them.
const ROW_COLUMN_COUNT: usize = INTEGER_COLUMNS.len() + 2;
const RUN_COUNT: usize = 200;

/// Returns the mean microseconds of `run`, which receives the index of the run.
fn measure_time<T>(run: impl Fn(usize) -> Result<T>) -> Result<f64> {
    let start_time = Instant::now();
    (0..RUN_COUNT).try_for_each(|index| run(index).map(|value| drop(black_box(value))))?;
    Ok(start_time.elapsed().as_secs_f64() * 1e6 / RUN_COUNT as f64)
}

fn write_parquet(rows: &[(RowView<'_>, &[u8])], group_size: usize) -> Result<Bytes> {
    let integer_fields: String = INTEGER_COLUMNS.iter().map(|(name, _)| format!("required int64 {name};")).collect();
    let schema = format!(
        "message rows {{ {integer_fields} required binary ref; required binary alt; required binary carriers; }}"
    );
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_column_statistics_enabled("position".into(), EnabledStatistics::Chunk)
        .set_column_dictionary_enabled("position".into(), false)
        .set_column_encoding("position".into(), Encoding::DELTA_BINARY_PACKED)
        .set_column_dictionary_enabled("carriers".into(), false);
    let schema = Arc::new(parquet::schema::parser::parse_message_type(&schema)?);
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::new(properties.build()))?;
    for rows in rows.chunks(group_size) {
        let mut group = writer.next_row_group()?;
        for index in 0..=ROW_COLUMN_COUNT {
            let mut column = group.next_column()?.context("the schema has the column")?;
            if let Some((_, get_integer)) = INTEGER_COLUMNS.get(index) {
                let values: Vec<i64> = rows.iter().map(|(row, _)| get_integer(row) as i64).collect();
                column.typed::<Int64Type>().write_batch(&values, None, None)?;
            } else {
                let texts = rows.iter().map(|(row, set)| [row.reference.as_bytes(), row.alternate.as_bytes(), set]);
                let values: Vec<ByteArray> = texts.map(|texts| texts[index - INTEGER_COLUMNS.len()].into()).collect();
                column.typed::<ByteArrayType>().write_batch(&values, None, None)?;
            }
            column.close()?;
        }
        group.close()?;
    }
    Ok(writer.into_inner()?.into())
}

fn measure_parquet(rows: &[(RowView<'_>, &[u8])], group_size: usize) -> Result<()> {
    let file = write_parquet(rows, group_size)?;
    let reader = SerializedFileReader::new(file.clone())?;
    let groups = reader.metadata().row_groups();
    let data_size: i64 = groups.iter().map(|group| group.compressed_size()).sum();
    let carriers_size: i64 = groups.iter().map(|group| group.column(ROW_COLUMN_COUNT).compressed_size()).sum();
    let read_group = |index| {
        let group = reader.get_row_group(index % groups.len())?;
        (0..ROW_COLUMN_COUNT).try_for_each(|column| match group.get_column_reader(column)? {
            ColumnReader::Int64ColumnReader(mut column) => {
                column.read_records(group_size, None, None, &mut Vec::new()).map(drop)
            }
            ColumnReader::ByteArrayColumnReader(mut column) => {
                column.read_records(group_size, None, None, &mut Vec::new()).map(drop)
            }
            _ => unreachable!("the schema has two types"),
        })?;
        Ok(())
    };
    println!(
        "| Parquet, {group_size} rows a group | {} | {} | {:.0} | {} | {} | {:.0} | {carriers_size} |",
        file.len(),
        file.len() as i64 - data_size,
        measure_time(|_| Ok(SerializedFileReader::new(file.clone())?))?,
        reader.metadata().memory_size(),
        (data_size - carriers_size) / groups.len() as i64,
        measure_time(read_group)?,
    );
    Ok(())
}

fn main() -> Result<()> {
    let [_, path, contig_name] = &*std::env::args().collect::<Vec<_>>() else {
        anyhow::bail!("expected FILE.fvs CONTIG")
    };
    let file = Bytes::from(std::fs::read(path)?);
    let summary = Summary::parse(&file, file.len() as u64)?;
    let contig = summary.find_contig(contig_name).context("the summary lacks the contig")?;
    let sources = &[SummarySource { contig, numbering: &SampleNumbering::Consecutive { first_number: 0 } }];
    let answer_operation = |operation: &Operation| {
        let plan = SummaryPlan::new(sources, operation);
        let blocks: Vec<_> =
            plan.reads.iter().map(|read| file.slice(read.range.start as usize..read.range.end as usize)).collect();
        Ok((plan.answer(sources, operation, false, &blocks)?, blocks))
    };
    let selection = Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 };
    let (Some(TaskAnswer::Rows(rows)), row_blocks) = answer_operation(&Operation::Rows(selection))? else {
        unreachable!()
    };
    let carrier_blocks = (0..row_blocks.len()).map(|index| contig.get_byte_range(CARRIERS_SECTION, index));
    let carriers: Vec<u8> = carrier_blocks
        .flat_map(|range| &file[range.start as usize..range.end as usize - CHECKSUM_SIZE])
        .copied()
        .collect();
    let mut sets = &carriers[..];
    let read_set = |row| (row, if has_carrier(&row) { read_byte_string(&mut sets).unwrap_or_default() } else { &[] });
    let rows: Vec<_> = rows.iter_views().map(read_set).collect();
    let look_up = |index: usize| {
        let variant = rows[index * rows.len() / RUN_COUNT].0.to_variant();
        answer_operation(&Operation::Lookup(vec![Lookup { search_interval: variant.span(), variant }]))
    };
    println!("{} rows, {} samples\n", rows.len(), summary.source.sample_count);
    println!(
        "| Format | Bytes | Metadata bytes | Parse (us) | Parsed bytes | Lookup bytes | Lookup (us) | Count bytes |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    println!(
        "| Summary | {} | {} | {:.0} | {} | {} | {:.0} | {} |",
        file.len(),
        Summary::read_head_size(&file)?,
        measure_time(|_| Ok(Summary::parse(&file, file.len() as u64)?))?,
        summary.memory_size(),
        contig.point_read_size(),
        measure_time(look_up)?,
        answer_operation(&Operation::Count(selection))?.1.iter().map(Bytes::len).sum::<usize>(),
    );
    [256, 2048, 16384].into_iter().try_for_each(|group_size| measure_parquet(&rows, group_size))
}

fn has_carrier(row: &RowView<'_>) -> bool {
    row.counts.carrier_count > 0
}
