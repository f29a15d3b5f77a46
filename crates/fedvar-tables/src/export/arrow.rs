//! An Arrow IPC file, with one record batch for each page and the metadata under `fedvar.` keys.

use std::io;
use std::sync::Arc;

use arrow_array::builder::{Float64Builder, Int64Builder, StringBuilder};
use arrow_array::{ArrayRef, RecordBatch};
use arrow_ipc::writer::FileWriter;
use arrow_schema::{DataType, Field, Schema};

use super::columns::Cell;
use super::table::NamedCell;
use super::{Metadata, TableWriter};

enum ColumnBuilder {
    Text(StringBuilder),
    Count(Int64Builder),
    Frequency(Float64Builder),
}

impl ColumnBuilder {
    fn new(cell: &Cell<'_>) -> (Self, DataType) {
        match cell {
            Cell::Text(_) => (Self::Text(StringBuilder::new()), DataType::Utf8),
            Cell::Count(_) => (Self::Count(Int64Builder::new()), DataType::Int64),
            Cell::Frequency(_) => (Self::Frequency(Float64Builder::new()), DataType::Float64),
        }
    }

    fn append_cell(&mut self, cell: &Cell<'_>) {
        match (self, cell) {
            (Self::Text(builder), Cell::Text(text)) => builder.append_option(text.as_deref()),
            (Self::Count(builder), Cell::Count(count)) => builder.append_option(count.map(u64::cast_signed)),
            (Self::Frequency(builder), Cell::Frequency(frequency)) => builder.append_option(*frequency),
            _ => unreachable!("the cells of a column have one type"),
        }
    }

    fn take_array(&mut self) -> ArrayRef {
        match self {
            Self::Text(builder) => Arc::new(builder.finish()),
            Self::Count(builder) => Arc::new(builder.finish()),
            Self::Frequency(builder) => Arc::new(builder.finish()),
        }
    }
}

pub struct ArrowWriter {
    writer: FileWriter<Vec<u8>>,
    columns: Vec<ColumnBuilder>,
    buffered_row_count: usize,
}

impl ArrowWriter {
    pub fn new(columns: &[NamedCell<'_>], metadata: &Metadata) -> io::Result<Self> {
        let create_column = |(name, cell): &NamedCell<'_>| {
            let (builder, data_type) = ColumnBuilder::new(cell);
            (builder, Field::new(*name, data_type, true))
        };
        let (columns, fields): (_, Vec<_>) = columns.iter().map(create_column).unzip();
        let metadata = metadata.iter().map(|(key, value)| (format!("fedvar.{key}"), value.clone()));
        let schema = Schema::new_with_metadata(fields, metadata.collect::<std::collections::HashMap<_, _>>());
        let writer = FileWriter::try_new(Vec::new(), &schema).map_err(io::Error::other)?;
        Ok(Self { writer, columns, buffered_row_count: 0 })
    }

    fn write_batch(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.buffered_row_count) == 0 {
            return Ok(());
        }
        let arrays = self.columns.iter_mut().map(ColumnBuilder::take_array).collect();
        let batch = RecordBatch::try_new(self.writer.schema().clone(), arrays).map_err(io::Error::other)?;
        self.writer.write(&batch).map_err(io::Error::other)
    }
}

impl TableWriter for ArrowWriter {
    fn write_row(&mut self, cells: &[NamedCell<'_>]) -> io::Result<()> {
        self.columns.iter_mut().zip(cells).for_each(|(column, (_, cell))| column.append_cell(cell));
        self.buffered_row_count += 1;
        Ok(())
    }

    fn take_bytes(&mut self) -> io::Result<Vec<u8>> {
        self.write_batch()?;
        // The writer counts its own offsets, so its output can be removed.
        Ok(std::mem::take(self.writer.get_mut()))
    }

    fn finish(&mut self) -> io::Result<Vec<u8>> {
        self.write_batch()?;
        self.writer.finish().map_err(io::Error::other)?;
        self.take_bytes()
    }
}
