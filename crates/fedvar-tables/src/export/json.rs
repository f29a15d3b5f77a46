//! The query document, with every row in `result.records`.

use std::io;

use fedvar_api::json::{DocumentParts, split_document, write_rows};
use fedvar_api::query::{QueryDocument, Row};

use super::Exporter;

pub struct JsonExporter {
    buffer: Vec<u8>,
    /// The part of the document after the rows.
    suffix: String,
    has_row: bool,
}

impl JsonExporter {
    pub fn new(mut document: QueryDocument) -> io::Result<Self> {
        if let Some(result) = document.result.as_mut().filter(|result| result.records.is_some()) {
            (result.records, result.next_cursor) = (Some(Vec::new()), Some(None));
        }
        let DocumentParts { prefix, suffix, .. } = split_document(document)?;
        Ok(Self { buffer: prefix.into_bytes(), suffix: suffix + "\n", has_row: false })
    }
}

impl Exporter for JsonExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        if !rows.is_empty() && std::mem::replace(&mut self.has_row, true) {
            self.buffer.push(b',');
        }
        write_rows(&mut self.buffer, rows)?;
        Ok(std::mem::take(&mut self.buffer))
    }

    fn finish(self: Box<Self>) -> io::Result<Vec<u8>> {
        Ok([self.buffer, self.suffix.into_bytes()].concat())
    }
}
