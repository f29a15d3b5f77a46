//! Tab-separated text, after `#` lines of metadata. An unknown value is an empty cell.

use std::io::{self, Write};

use itertools::Itertools;

use super::table::{Cell, Column};
use super::{Metadata, TableWriter, remove_controls};

pub struct TsvWriter(Vec<u8>);

impl TsvWriter {
    pub fn new(columns: &[Column], metadata: &Metadata) -> io::Result<Self> {
        let mut buffer = Vec::new();
        metadata.iter().try_for_each(|(key, value)| writeln!(buffer, "# {key}: {value}"))?;
        writeln!(buffer, "{}", columns.iter().map(|column| column.name).join("\t"))?;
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
    fn write_row(&mut self, cells: &[Cell<'_>]) -> io::Result<()> {
        for (index, cell) in cells.iter().enumerate() {
            match cell {
                Cell::Text(Some(text)) => self.write_text(text)?,
                Cell::Number(Some(number)) => write!(self.0, "{number}")?,
                Cell::Text(None) | Cell::Number(None) => {}
            }
            self.0.push(if index + 1 < cells.len() { b'\t' } else { b'\n' });
        }
        Ok(())
    }

    fn take_bytes(&mut self) -> io::Result<Vec<u8>> {
        Ok(std::mem::take(&mut self.0))
    }
}
