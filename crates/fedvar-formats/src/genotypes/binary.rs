//! Scans the GT vectors of a BCF record.

use super::{CallClass, GenotypeError, Genotypes, MAX_PLOIDY, kernels};

impl Genotypes {
    /// Scans `values`, which holds `ploidy` integers of `value_size` (1, 2 or 4) bytes for each sample.
    pub fn scan_binary(&mut self, values: &[u8], value_size: usize, ploidy: usize) -> Result<(), GenotypeError> {
        if ploidy > MAX_PLOIDY {
            return Err(GenotypeError::Ploidy);
        }
        if (value_size, ploidy) == (1, 2) {
            let calls = values.as_chunks().0;
            return self.scan_fixed_width(calls, kernels::classify_binary_calls, |genotypes, column| {
                genotypes.add_binary_call::<1>(column, &calls[column])
            });
        }
        let call_size = value_size * ploidy;
        (0..self.sample_count).try_for_each(|column| {
            let call = &values[column * call_size..][..call_size];
            match value_size {
                1 => self.add_binary_call::<1>(column, call),
                2 => self.add_binary_call::<2>(column, call),
                _ => self.add_binary_call::<4>(column, call),
            }
        })
    }

    #[inline]
    fn add_binary_call<const N: usize>(&mut self, column: usize, call: &[u8]) -> Result<(), GenotypeError> {
        if let (1, [2 | 3] | [2 | 3, 0x81]) = (N, call) {
            self.insert(CallClass::SinglyCalled, column);
            return Ok(());
        }
        let missing_value = 1u32 << (8 * N - 1);
        self.alleles.clear();
        let mut ploidy = 0;
        for bytes in call.as_chunks::<N>().0 {
            match bytes.iter().rev().fold(0, |value, &byte| value << 8 | u32::from(byte)) {
                value if value == missing_value + 1 => break,
                value if value < 2 || value == missing_value => {}
                value if value > missing_value => return Err(GenotypeError::Malformed),
                value => self.alleles.push((value >> 1) - 1),
            }
            ploidy += 1;
        }
        self.add_parsed_call(column, ploidy)
    }
}
