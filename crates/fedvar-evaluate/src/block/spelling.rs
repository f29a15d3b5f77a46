//! Gives the rows of an older summary the ALTs that the decoder gives today, so that they merge with other datasets' rows.

use std::collections::BTreeSet;

use fedvar_genome::allele_spelling::canonicalize_alternate;
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::{Block, Row};
use crate::EvaluateError;

impl Block {
    /// Applies [`canonicalize_alternate`] to each row, unless that would repeat the variant of another.
    pub fn canonicalize_alleles(self) -> Result<Self, EvaluateError> {
        let (mut reader, callability) = self.split_content()?;
        let (mut position, mut rows) = (reader.position, Vec::new());
        while let Some(row) = reader.read_row()? {
            rows.push((row, canonicalize_alternate(row.key.alternate)));
        }
        if rows.iter().all(|(_, alternate)| alternate.is_none()) {
            return Ok(self);
        }
        let mut keys: BTreeSet<_> = rows.iter().map(|(row, _)| row.key.sort_key()).collect();
        let mut new_rows: Vec<Row<'_>> = Vec::with_capacity(rows.len());
        for (row, alternate) in &rows {
            let mut key = row.key;
            key.alternate = alternate.as_deref().unwrap_or(key.alternate);
            new_rows.push(if keys.insert(key.sort_key()) { Row { key, ..*row } } else { *row });
        }
        new_rows.sort_by_key(|row| row.key.sort_key());
        let (mut content, mut encoded_rows) = (Vec::new(), Vec::new());
        write_varint(self.interval.start - position, &mut content);
        new_rows.iter().for_each(|row| row.encode(&mut position, &mut encoded_rows));
        write_byte_string(&encoded_rows, &mut content);
        content.extend(callability);
        Ok(Self::new(self.interval, self.detail, content.into()))
    }
}
