//! Tab-separated text, after `#` lines of metadata. An unknown value is an empty cell.

use std::io::{self, Write};

use itertools::Itertools;

use super::columns::Cell;
use super::table::NamedCell;
use super::{Metadata, TableWriter, remove_controls};

pub struct TsvWriter(Vec<u8>);

impl TsvWriter {
    pub fn new(columns: &[NamedCell<'_>], metadata: &Metadata) -> io::Result<Self> {
        let mut buffer = Vec::new();
        metadata.iter().try_for_each(|(key, value)| writeln!(buffer, "# {key}: {value}"))?;
        writeln!(buffer, "{}", columns.iter().map(|column| column.0).join("\t"))?;
        Ok(Self(buffer))
    }

    fn write_text(&mut self, text: &str) -> io::Result<()> {
        // A spreadsheet evaluates a cell that starts with one of these characters.
        let prefix = if text.trim_start().starts_with(['=', '+', '-', '@']) { "'" } else { "" };
        if text.contains(|character: char| matches!(character, '"' | '#') || character.is_control()) {
            return write!(self.0, "\"{prefix}{}\"", remove_controls(text).replace('"', "\"\""));
        }
        self.0.write_all(prefix.as_bytes())?;
        self.0.write_all(text.as_bytes())
    }
}

impl TableWriter for TsvWriter {
    fn write_row(&mut self, cells: &[NamedCell<'_>]) -> io::Result<()> {
        for (index, (_, cell)) in cells.iter().enumerate() {
            match cell {
                Cell::Text(Some(text)) => self.write_text(text)?,
                Cell::Count(Some(count)) => serde_json::to_writer(&mut self.0, count)?,
                Cell::Frequency(Some(frequency)) => serde_json::to_writer(&mut self.0, frequency)?,
                Cell::Text(None) | Cell::Count(None) | Cell::Frequency(None) => {}
            }
            self.0.push(if index + 1 < cells.len() { b'\t' } else { b'\n' });
        }
        Ok(())
    }

    fn take_bytes(&mut self) -> io::Result<Vec<u8>> {
        Ok(std::mem::take(&mut self.0))
    }
}
