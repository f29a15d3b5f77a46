//! Questions about scanned genotypes, and changes to them for local alleles, equal ALTs and copy numbers.

use fedvar_evaluate::sample_set::for_each_set_bit;

use super::{CARRIER_CLASSES, CallClass, Carrier, Dosage, GenotypeError, Genotypes, SampleGroup};

impl Genotypes {
    /// Returns the number of called alleles.
    #[inline]
    pub fn get_called_count(&self, column: usize) -> u8 {
        if self.bitmaps.contains(CallClass::Uncalled, column) {
            return 0;
        }
        match self.polyploid_calls.binary_search_by_key(&(column as u32), |call| call.column) {
            Ok(index) => self.polyploid_calls[index].called_count,
            Err(_) => 2 - u8::from(self.bitmaps.contains(CallClass::SinglyCalled, column)),
        }
    }

    pub fn has_called_allele(&self) -> bool {
        (0..self.sample_count).any(|column| !self.bitmaps.contains(CallClass::Uncalled, column))
    }

    #[inline]
    pub fn has_uncalled_sample(&self) -> bool {
        self.bitmaps.has_sample(|group| group[CallClass::Uncalled])
    }

    #[inline]
    pub fn has_carrier(&self) -> bool {
        !self.carriers.is_empty() || self.bitmaps.has_sample(SampleGroup::get_carriers)
    }

    /// Returns the number of samples that carry any ALT, or 2 if there are more.
    #[inline]
    pub fn count_first_carriers(&self) -> u8 {
        let mut carrier_count = 0;
        self.bitmaps.for_each_group(|_, group| carrier_count += group.get_carriers().count_ones());
        if let Some(first) = self.carriers.first() {
            let column = first.column as usize;
            carrier_count += u32::from(self.bitmaps.get_group(column / 64).get_carriers() >> (column % 64) & 1 == 0);
            carrier_count += u32::from(self.carriers.iter().any(|carrier| carrier.column != first.column));
        }
        carrier_count.min(2) as u8
    }

    #[inline]
    pub fn has_only_reference_calls(&self) -> bool {
        !self.has_carrier() && !self.has_uncalled_sample()
    }

    /// Returns whether a sample has a called allele and no ALT.
    #[inline]
    pub fn has_reference_call(&self) -> bool {
        let get_others = |group: &SampleGroup| group.get_carriers() | group[CallClass::Uncalled];
        let mut other_count = 0;
        self.bitmaps.for_each_group(|_, group| other_count += get_others(group).count_ones() as usize);
        if other_count < self.sample_count && !self.carriers.is_empty() {
            let is_uncounted =
                |column: &u32| get_others(self.bitmaps.get_group(*column as usize / 64)) >> (column % 64) & 1 == 0;
            let mut columns = Vec::from_iter(self.carriers.iter().map(|carrier| carrier.column).filter(is_uncounted));
            columns.sort_unstable();
            columns.dedup();
            other_count += columns.len();
        }
        other_count < self.sample_count
    }

    /// Sets `bitmap` to the samples that carry any ALT.
    #[inline]
    pub fn mark_carriers(&self, bitmap: &mut [u64]) {
        for (group_index, word) in bitmap.iter_mut().enumerate() {
            *word = self.bitmaps.get_group(group_index).get_carriers();
        }
        self.carriers.iter().for_each(|carrier| bitmap[carrier.column as usize / 64] |= 1 << (carrier.column % 64));
    }

    /// Visits each column whose call holds `allele`.
    #[inline]
    pub fn visit_carriers(&self, allele: u16, mut visit: impl FnMut(u32, Dosage)) {
        let carriers = self.carriers.iter().filter(|carrier| carrier.allele == allele);
        carriers.for_each(|carrier| visit(carrier.column, carrier.dosage));
        if allele == 1 && self.bitmaps.has_sample(SampleGroup::get_carriers) {
            self.bitmaps.for_each_group(|group_index, group| {
                for (class, dosage) in CARRIER_CLASSES {
                    for_each_set_bit(&[group[class]], |bit| visit(64 * group_index as u32 + bit, dosage));
                }
            });
        }
    }

    /// Finds the samples that carry several of the record's structural ALTs. `variant_hashes` has the ascending allele
    /// index and the hash of each, whether or not it is kept, so that the result does not depend on the decoded intervals.
    #[cold]
    pub fn hash_siblings(&mut self, variant_hashes: &[(u16, u64)]) {
        let mut carriers = Vec::new();
        self.visit_carriers(1, |column, dosage| carriers.push((1, column, dosage)));
        let other_carriers = self.carriers.iter().filter(|carrier| carrier.allele != 1);
        carriers.extend(other_carriers.map(|carrier| (carrier.allele, carrier.column, carrier.dosage)));
        let mut copies = Vec::from_iter(carriers.into_iter().filter_map(|(allele, column, dosage)| {
            let index = variant_hashes.binary_search_by_key(&allele, |entry| entry.0).ok()?;
            Some((column, allele, variant_hashes[index].1.wrapping_mul(dosage.copy_count.into())))
        }));
        copies.sort_unstable();
        for copies in copies.chunk_by(|left, right| left.0 == right.0).filter(|copies| copies.len() > 1) {
            let genotype_hash = copies.iter().fold(0, |sum, entry| entry.2.wrapping_add(sum));
            self.sibling_hashes.extend(copies.iter().map(|&(column, allele, _)| (allele, column, genotype_hash)));
        }
    }

    /// Removes every call of genotypes that were just reset.
    pub fn clear_calls(&mut self) {
        (0..self.sample_count).for_each(|column| self.bitmaps.insert(CallClass::Uncalled, column));
    }

    /// Gives the uncalled sample in `column` a diploid reference call.
    pub fn set_reference_call(&mut self, column: usize) {
        self.bitmaps.remove(CallClass::Uncalled, column);
    }

    /// Removes the calls with a missing allele, such as `./1`, from `entries`, whose columns have one called allele.
    pub fn retain_haploid_calls<T>(&self, entries: &mut Vec<(u32, T)>) {
        let carriers = self.carriers.iter().take_while(|_| !entries.is_empty());
        let mut columns =
            Vec::from_iter(carriers.filter(|carrier| !carrier.dosage.is_exclusive).map(|carrier| carrier.column));
        columns.sort_unstable();
        entries.retain(|(column, _)| {
            [&columns, &self.half_called_columns].iter().all(|columns| columns.binary_search(column).is_err())
                && !self.bitmaps.contains(CallClass::Heterozygous, *column as usize)
        });
    }

    /// Makes the haploid calls of ascending columns diploid. Each comes with whether it is homozygous for its ALT.
    pub fn widen_haploid_calls(&mut self, columns: impl Iterator<Item = (u32, bool)>) {
        let get_dosage = |is_homozygous| CARRIER_CLASSES[usize::from(is_homozygous)];
        let widened_columns = Vec::from_iter(columns);
        for carrier in &mut self.carriers {
            if let Ok(index) = widened_columns.binary_search_by_key(&carrier.column, |entry| entry.0) {
                carrier.dosage = get_dosage(widened_columns[index].1).1;
            }
        }
        for (column, is_homozygous) in widened_columns {
            self.bitmaps.remove(CallClass::SinglyCalled, column as usize);
            if self.bitmaps.contains(CallClass::Hemizygous, column as usize) {
                self.bitmaps.remove(CallClass::Hemizygous, column as usize);
                self.bitmaps.insert(get_dosage(is_homozygous).0, column as usize);
            }
        }
    }

    /// Returns the columns whose call is one ALT.
    pub fn list_haploid_carriers(&self) -> Vec<u32> {
        let is_haploid = |carrier: &&Carrier| carrier.dosage == Dosage { copy_count: 1, is_exclusive: true };
        let mut columns = Vec::from_iter(self.carriers.iter().filter(is_haploid).map(|carrier| carrier.column));
        self.bitmaps.for_each_group(|index, group| {
            for_each_set_bit(&[group[CallClass::Hemizygous]], |bit| columns.push(64 * index as u32 + bit));
        });
        columns
    }

    /// Removes the calls of `columns`, which include every carrier.
    pub fn remove_calls(&mut self, columns: &[u32]) {
        for &column in columns {
            CARRIER_CLASSES.into_iter().for_each(|(class, _)| self.bitmaps.remove(class, column as usize));
        }
        self.carriers.clear();
        self.remove_reference_calls(columns);
    }

    /// Removes the calls of `columns`, which hold no ALT.
    pub fn remove_reference_calls(&mut self, columns: &[u32]) {
        for &column in columns {
            self.bitmaps.insert(CallClass::Uncalled, column as usize);
            self.bitmaps.remove(CallClass::SinglyCalled, column as usize);
        }
        self.polyploid_calls.retain(|call| !self.bitmaps.contains(CallClass::Uncalled, call.column as usize));
        self.half_called_columns.retain(|&column| !self.bitmaps.contains(CallClass::Uncalled, column as usize));
    }

    /// Replaces each carried allele with `map_allele(column, allele)`, and adds up a sample's copies of one result.
    pub fn map_alleles(&mut self, map_allele: impl Fn(u32, u16) -> Option<u16>) -> Result<(), GenotypeError> {
        let mut carriers = std::mem::take(&mut self.carriers);
        self.visit_carriers(1, |column, dosage| carriers.push(Carrier { column, allele: 1, dosage }));
        for carrier in &mut carriers {
            CARRIER_CLASSES.iter().for_each(|&(class, _)| self.bitmaps.remove(class, carrier.column as usize));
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
