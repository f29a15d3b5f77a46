//! Changes to scanned genotypes, for local alleles, equal ALTs and copy numbers.

use super::{CARRIER_CLASSES, CallClass, Carrier, Dosage, GenotypeError, Genotypes};

impl Genotypes {
    #[inline]
    fn contains(&self, class: CallClass, column: usize) -> bool {
        self.bitmaps[class as usize][column / 64] >> (column % 64) & 1 == 1
    }

    /// Returns the number of called alleles.
    #[inline]
    pub fn get_called_count(&self, column: usize) -> u8 {
        if self.contains(CallClass::Uncalled, column) {
            return 0;
        }
        match self.polyploid_calls.binary_search_by_key(&(column as u32), |call| call.column) {
            Ok(index) => self.polyploid_calls[index].called_count,
            Err(_) => 2 - u8::from(self.contains(CallClass::SinglyCalled, column)),
        }
    }

    pub fn has_called_allele(&self) -> bool {
        (0..self.sample_count).any(|column| !self.contains(CallClass::Uncalled, column))
    }

    pub fn has_uncalled_sample(&self) -> bool {
        self.get_bitmap(CallClass::Uncalled).iter().any(|&word| word != 0)
    }

    pub fn has_only_reference_calls(&self) -> bool {
        let has_class = |class| self.get_bitmap(class).iter().any(|&word| word != 0);
        self.carriers.is_empty()
            && !self.has_uncalled_sample()
            && !CARRIER_CLASSES.iter().any(|&(class, _)| has_class(class))
    }

    /// Returns the columns whose call holds `allele`.
    pub fn list_carriers(&self, allele: u16) -> Vec<u32> {
        let carriers = self.carriers.iter().filter(|carrier| carrier.allele == allele);
        let mut columns = Vec::from_iter(carriers.map(|carrier| carrier.column));
        for &(class, _) in CARRIER_CLASSES.iter().take_while(|_| allele == 1) {
            fedvar_evaluate::sample_set::for_each_set_bit(self.get_bitmap(class), |column| columns.push(column));
        }
        columns
    }

    /// Removes every call of genotypes that were just reset.
    pub fn clear_calls(&mut self) {
        (0..self.sample_count).for_each(|column| self.insert(CallClass::Uncalled, column));
    }

    /// Gives the uncalled sample in `column` a diploid reference call.
    pub fn set_reference_call(&mut self, column: usize) {
        self.bitmaps[CallClass::Uncalled as usize][column / 64] &= !(1 << (column % 64));
    }

    /// Removes the calls of those of `columns` that hold no ALT.
    pub fn remove_reference_calls(&mut self, columns: &[usize]) {
        let mut carrier_columns: Vec<_> = self.carriers.iter().map(|carrier| carrier.column as usize).collect();
        carrier_columns.sort_unstable();
        for &column in columns {
            let is_carrier = CARRIER_CLASSES.iter().any(|&(class, _)| self.contains(class, column));
            if !is_carrier && carrier_columns.binary_search(&column).is_err() {
                self.insert(CallClass::Uncalled, column);
                self.bitmaps[CallClass::SinglyCalled as usize][column / 64] &= !(1 << (column % 64));
            }
        }
        let mut calls = std::mem::take(&mut self.polyploid_calls);
        calls.retain(|call| !self.contains(CallClass::Uncalled, call.column as usize));
        self.polyploid_calls = calls;
        let mut half_called_columns = std::mem::take(&mut self.half_called_columns);
        half_called_columns.retain(|&column| !self.contains(CallClass::Uncalled, column as usize));
        self.half_called_columns = half_called_columns;
    }

    /// Replaces each carried allele with `map_allele(column, allele)`, and adds up a sample's copies of one result.
    pub fn map_alleles(&mut self, map_allele: impl Fn(u32, u16) -> Option<u16>) -> Result<(), GenotypeError> {
        let mut carriers = std::mem::take(&mut self.carriers);
        for (class, dosage) in CARRIER_CLASSES {
            let columns = (0..self.sample_count).filter(|&column| self.contains(class, column));
            carriers.extend(columns.map(|column| Carrier { column: column as u32, allele: 1, dosage }));
            self.bitmaps[class as usize].fill(0);
        }
        for carrier in &mut carriers {
            let is_alternate = |&allele: &u16| (1..=self.alternate_count).contains(&allele.into());
            carrier.allele =
                map_allele(carrier.column, carrier.allele).filter(is_alternate).ok_or(GenotypeError::AlleleIndex)?;
        }
        carriers.sort_unstable_by_key(|carrier| (carrier.allele, carrier.column));
        carriers.dedup_by(|next, previous| {
            let is_repeated = (next.allele, next.column) == (previous.allele, previous.column);
            if is_repeated {
                let copy_count = previous.dosage.copy_count + next.dosage.copy_count;
                let is_exclusive = copy_count == self.get_called_count(next.column as usize);
                previous.dosage = Dosage { copy_count, is_exclusive };
            }
            is_repeated
        });
        self.carriers = carriers;
        Ok(())
    }
}
