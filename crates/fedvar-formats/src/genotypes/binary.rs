//! Scans the GT vectors of a BCF record.

use super::{GenotypeError, Genotypes, MAX_PLOIDY, kernels};

const END_OF_VECTOR: u8 = 0x81;

impl Genotypes {
    /// Scans `values`, which holds `ploidy` integers of `value_size` (1, 2 or 4) bytes for each sample.
    pub fn scan_binary(&mut self, values: &[u8], value_size: usize, ploidy: usize) -> Result<(), GenotypeError> {
        if ploidy > MAX_PLOIDY {
            return Err(GenotypeError::Ploidy);
        }
        if (value_size, ploidy) == (1, 2) {
            return self.scan_value_pairs(values.as_chunks().0);
        }
        if (value_size, ploidy) == (1, 1) {
            let mut calls = std::mem::take(&mut self.padded_calls);
            calls.clear();
            calls.extend(values.iter().map(|&value| [value, END_OF_VECTOR]));
            let outcome = self.scan_value_pairs(&calls);
            self.padded_calls = calls;
            return outcome;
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

    fn scan_value_pairs(&mut self, calls: &[[u8; 2]]) -> Result<(), GenotypeError> {
        self.scan_fixed_width(calls, kernels::classify_binary, |genotypes, column| {
            genotypes.add_binary_call::<1>(column, &calls[column])
        })
    }

    #[inline]
    fn add_binary_call<const N: usize>(&mut self, column: usize, call: &[u8]) -> Result<(), GenotypeError> {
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
