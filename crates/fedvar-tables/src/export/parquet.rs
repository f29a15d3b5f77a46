//! Parquet, with one row group for each page and the metadata under `fedvar.` keys.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use parquet::basic::Compression;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::columns::Cell;
use super::table::NamedCell;
use super::{Metadata, TableWriter};

/// The values of one column of the next row group.
#[derive(Default)]
struct ColumnBuffer {
    texts: Vec<ByteArray>,
    counts: Vec<i64>,
    frequencies: Vec<f64>,
    /// 1 for a value and 0 for null.
    definition_levels: Vec<i16>,
}

pub struct ParquetWriter {
    writer: SerializedFileWriter<Vec<u8>>,
    columns: Vec<ColumnBuffer>,
}

impl ParquetWriter {
    pub fn new(columns: &[NamedCell<'_>], metadata: &Metadata) -> io::Result<Self> {
        let format_field = |(name, cell): &NamedCell<'_>| match cell {
            Cell::Text(_) => format!("optional binary {name} (STRING);"),
            Cell::Count(_) => format!("optional int64 {name};"),
            Cell::Frequency(_) => format!("optional double {name};"),
        };
        let schema =
            parse_message_type(&format!("message fedvar {{ {} }}", columns.iter().map(format_field).join(" ")))?;
        let metadata = metadata.iter().map(|(key, value)| KeyValue::new(format!("fedvar.{key}"), value.clone()));
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_key_value_metadata(Some(metadata.collect()));
        let writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties.build()))?;
        let columns = columns.iter().map(|_| ColumnBuffer::default());
        Ok(Self { writer, columns: columns.collect() })
    }

    fn write_row_group(&mut self) -> io::Result<()> {
        if self.columns[0].definition_levels.is_empty() {
            return Ok(());
        }
        let mut group = self.writer.next_row_group()?;
        for column in &mut self.columns {
            let mut writer = group.next_column()?.expect("the schema has a field for each column");
            let levels = Some(&column.definition_levels[..]);
            match writer.untyped() {
                ColumnWriter::ByteArrayColumnWriter(writer) => writer.write_batch(&column.texts, levels, None)?,
                ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&column.counts, levels, None)?,
                ColumnWriter::DoubleColumnWriter(writer) => writer.write_batch(&column.frequencies, levels, None)?,
                _ => unreachable!("the schema has no other type"),
            };
            writer.close()?;
            *column = ColumnBuffer::default();
        }
        group.close()?;
        Ok(())
    }
}

impl TableWriter for ParquetWriter {
    fn write_row(&mut self, cells: &[NamedCell<'_>]) -> io::Result<()> {
        for (column, (_, cell)) in self.columns.iter_mut().zip(cells) {
            match cell {
                Cell::Text(text) => column.texts.extend(text.as_deref().map(ByteArray::from)),
                Cell::Count(count) => column.counts.extend(count.map(u64::cast_signed)),
                Cell::Frequency(frequency) => column.frequencies.extend(frequency),
            }
            column
                .definition_levels
                .push(i16::from(!matches!(cell, Cell::Text(None) | Cell::Count(None) | Cell::Frequency(None))));
        }
        Ok(())
    }

    fn take_bytes(&mut self) -> io::Result<Vec<u8>> {
        self.write_row_group()?;
        // The writer counts its own offsets, so its output can be removed.
        Ok(std::mem::take(self.writer.inner_mut()))
    }

    fn finish(&mut self) -> io::Result<Vec<u8>> {
        self.write_row_group()?;
        self.writer.finish()?;
        self.take_bytes()
    }
}
