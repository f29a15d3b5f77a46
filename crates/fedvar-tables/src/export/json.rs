//! The query document, with every row in `result.records`.

use std::io;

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
        let has_rows = document.result.as_ref().is_some_and(|result| result.records.is_some());
        if let Some(result) = document.result.as_mut().filter(|result| result.records.is_some()) {
            (result.records, result.next_cursor) = (Some(Vec::new()), Some(None));
        }
        let mut text = serde_json::to_string(&document)? + "\n";
        // A quotation mark inside a string is escaped, so only a field can match. Those of a list's entries come first.
        let field = "\"records\":[";
        let suffix =
            text.split_off(text.rfind(field).filter(|_| has_rows).map_or(text.len(), |index| index + field.len()));
        Ok(Self { buffer: text.into_bytes(), suffix, has_row: false })
    }
}

impl Exporter for JsonExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        for row in rows {
            if std::mem::replace(&mut self.has_row, true) {
                self.buffer.push(b',');
            }
            serde_json::to_writer(&mut self.buffer, row)?;
        }
        Ok(std::mem::take(&mut self.buffer))
    }

    fn finish(self: Box<Self>) -> io::Result<Vec<u8>> {
        Ok([self.buffer, self.suffix.into_bytes()].concat())
    }
}
