//! Scans the sample columns of a VCF line.

use super::{GenotypeError, Genotypes, MAX_PLOIDY, kernels};

impl Genotypes {
    /// Scans `columns`, in which a tab precedes each sample. GT is FORMAT key number `key_index`.
    pub fn scan_text(&mut self, columns: &[u8], key_index: usize) -> Result<(), GenotypeError> {
        if key_index > 0 {
            return self.scan_inner_field(columns, key_index);
        }
        if columns.len() == 4 * self.sample_count {
            if self.scan_diploid_text(columns.as_chunks().0).is_some() {
                return Ok(());
            }
            self.reset(self.sample_count as u32, self.alternate_count as usize);
        }
        self.call_locations.clear();
        let column_count =
            kernels::classify_text(columns, self.sample_count, &mut self.bitmaps, &mut self.call_locations);
        self.require_column_count(column_count)?;
        (0..self.call_locations.len()).try_for_each(|index| {
            let kernels::CallLocation { column, offset } = self.call_locations[index];
            self.add_text_call(column as usize, &columns[offset as usize..])
        })
    }

    /// Scans the column of the only sample, which starts with GT.
    #[inline]
    pub fn scan_only_column(&mut self, text: &[u8]) -> Result<(), GenotypeError> {
        let Some(classes) = kernels::classify_text_call(text) else { return self.add_text_call(0, text) };
        kernels::insert_classes(&mut self.bitmaps, classes, 0);
        Ok(())
    }

    /// Returns `None` unless every column is a tab and a valid call of three bytes.
    fn scan_diploid_text(&mut self, calls: &[[u8; 4]]) -> Option<()> {
        let add_call = |genotypes: &mut Self, column: usize| match &calls[column] {
            [b'\t', call @ ..] if !call.contains(&b'\t') => genotypes.add_text_call(column, call),
            _ => Err(GenotypeError::Malformed),
        };
        self.scan_fixed_width(calls, kernels::classify_diploid_text, add_call).ok()
    }

    fn scan_inner_field(&mut self, columns: &[u8], key_index: usize) -> Result<(), GenotypeError> {
        self.require_column_count(memchr::memchr_iter(b'\t', columns).count())?;
        for (column, fields) in columns.split(|&byte| byte == b'\t').skip(1).enumerate() {
            self.add_text_call(column, fields.split(|&byte| byte == b':').nth(key_index).unwrap_or_default())?;
        }
        Ok(())
    }

    fn require_column_count(&self, actual: usize) -> Result<(), GenotypeError> {
        let expected = self.sample_count;
        if actual == expected { Ok(()) } else { Err(GenotypeError::ColumnCount { actual, expected }) }
    }

    /// Records the call that starts `text` and ends at a colon, a tab or the end of `text`.
    fn add_text_call(&mut self, column: usize, text: &[u8]) -> Result<(), GenotypeError> {
        let call = &text[..text.iter().position(|byte| matches!(byte, b':' | b'\t')).unwrap_or(text.len())];
        let is_separator = |byte: &u8| matches!(byte, b'/' | b'|');
        // From VCF 4.4, a phase indicator can precede the first allele.
        let alleles = if call.first().is_some_and(is_separator) { &call[1..] } else { call };
        self.alleles.clear();
        let mut ploidy = 0;
        for allele in alleles.split(is_separator) {
            ploidy += 1;
            match allele {
                _ if ploidy > MAX_PLOIDY => return Err(GenotypeError::Ploidy),
                b"." => {}
                b"" if call.is_empty() => {}
                [_, ..] if allele.iter().all(u8::is_ascii_digit) => {
                    let add_digit =
                        |index: u32, digit: &u8| index.saturating_mul(10).saturating_add((digit - b'0').into());
                    self.alleles.push(allele.iter().fold(0, add_digit));
                }
                _ => return Err(GenotypeError::Malformed),
            }
        }
        self.add_parsed_call(column, ploidy)
    }
}
