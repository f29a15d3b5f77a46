//! Divides the samples of a record into disjoint sets with one call for one ALT.

use fedvar_evaluate::sample_set::for_each_set_bit;
use fedvar_evaluate::{CallQuality, Genotype, LineFact};

use super::{CARRIER_CLASSES, CallClass, ClassBitmaps, Dosage, Genotypes, PhasedCall};

/// Some of the 64 columns from `64 * group_index` on.
#[derive(Clone, Copy)]
pub(crate) struct ColumnMask {
    pub group_index: u32,
    pub mask: u64,
}

impl ColumnMask {
    pub fn from_column(column: u32) -> Self {
        Self { group_index: column / 64, mask: 1 << (column % 64) }
    }
}

/// A regular call has one of these dosages, numbers of called alleles and qualities.
const DOSAGES: [Dosage; 4] = [Dosage::NONE, CARRIER_CLASSES[0].1, CARRIER_CLASSES[1].1, CARRIER_CLASSES[2].1];
const CALLED_COUNTS: [u8; 3] = [2, 1, 0];
const QUALITIES: [CallQuality; 3] = [CallQuality::Unknown, CallQuality::Low, CallQuality::High];
const REGULAR_CALL_COUNT: usize = DOSAGES.len() * CALLED_COUNTS.len() * QUALITIES.len();

/// The first is [`Genotype::REFERENCE`].
const REGULAR_GENOTYPES: [Genotype; REGULAR_CALL_COUNT] = {
    let (mut genotypes, mut index) = ([Genotype::REFERENCE; REGULAR_CALL_COUNT], 0);
    while index < REGULAR_CALL_COUNT {
        let Dosage { copy_count, is_exclusive } = DOSAGES[index / 9];
        genotypes[index] = Genotype::new(copy_count, is_exclusive, CALLED_COUNTS[index / 3 % 3]);
        genotypes[index].quality = QUALITIES[index % 3];
        index += 1;
    }
    genotypes
};

/// How an irregular call differs from its classes. The edits of one column apply in this order.
#[derive(Clone, Copy)]
enum CallEdit {
    Dosage(Dosage),
    CalledCount(u8),
    HalfCall,
    UncountedEvidence,
    SiblingHash(u64),
    HaploidQuality(CallQuality),
    PloidyFact(LineFact),
    Phase { haplotype_index: u8, phase_set: Option<u32> },
}

/// Scratch space.
pub(super) struct Partitioner {
    /// By index into [`REGULAR_GENOTYPES`].
    regular_sets: [Vec<ColumnMask>; REGULAR_CALL_COUNT],
    edits: Vec<(u32, CallEdit)>,
    irregular_calls: Vec<(Genotype, Option<LineFact>, u32)>,
    irregular_set: Vec<ColumnMask>,
}

impl Default for Partitioner {
    fn default() -> Self {
        let (edits, irregular_calls, irregular_set) = Default::default();
        Self { regular_sets: [const { Vec::new() }; _], edits, irregular_calls, irregular_set }
    }
}

/// Which calls of a record one line has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LineAllele {
    /// Its index in GT.
    pub index: u16,
    /// Quality applies only to small variants, and to lines without a variant.
    pub is_annotated: bool,
}

/// Visits the samples of one group with each regular call, after its index into [`REGULAR_GENOTYPES`].
#[inline(always)]
fn divide_group(group: &super::SampleGroup, samples: u64, allele: LineAllele, mut visit: impl FnMut(usize, u64)) {
    let first_allele_samples = if allele.index == 1 { samples } else { 0 };
    let [heterozygous, homozygous, hemizygous] = CARRIER_CLASSES.map(|(class, _)| group[class] & first_allele_samples);
    let carriers = heterozygous | homozygous | hemizygous;
    let (uncalled, singly_called) = (group[CallClass::Uncalled], group[CallClass::SinglyCalled]);
    let annotated_samples = if allele.is_annotated { u64::MAX } else { 0 };
    let low = group[CallClass::LowQuality] & annotated_samples;
    let high = group[CallClass::HighQuality] & annotated_samples & carriers;
    let mut remaining_samples = samples & (carriers | uncalled | singly_called | low);
    // Each step takes the call of the first remaining sample, and all samples with that call.
    while remaining_samples != 0 {
        let (first_sample, mut equal_samples) = (remaining_samples & remaining_samples.wrapping_neg(), u64::MAX);
        let mut get_bit = |mask: u64| {
            let is_set = mask & first_sample != 0;
            equal_samples &= if is_set { mask } else { !mask };
            usize::from(is_set)
        };
        let dosage_index = get_bit(heterozygous) + 2 * get_bit(homozygous) + 3 * get_bit(hemizygous);
        let called_index = get_bit(singly_called & !uncalled) + 2 * get_bit(uncalled);
        let quality_index = get_bit(low) + 2 * get_bit(high);
        visit(9 * dosage_index + 3 * called_index + quality_index, remaining_samples & equal_samples);
        remaining_samples &= !equal_samples;
    }
}

fn get_regular_genotype(bitmaps: &ClassBitmaps, column: u32, allele: LineAllele) -> Genotype {
    let (ColumnMask { group_index, mask }, mut genotype) = (ColumnMask::from_column(column), Genotype::REFERENCE);
    divide_group(bitmaps.get_group(group_index as usize), mask, allele, |index, _| genotype = REGULAR_GENOTYPES[index]);
    genotype
}

fn select_allele<T>(entries: &[T], allele: u16, get_allele: impl Fn(&T) -> u16) -> &[T] {
    let entries = &entries[entries.partition_point(|entry| get_allele(entry) < allele)..];
    &entries[..entries.partition_point(|entry| get_allele(entry) == allele)]
}

impl Genotypes {
    #[inline]
    fn has_irregular_calls(&self) -> bool {
        let lists = [
            self.carriers.len(),
            self.polyploid_calls.len(),
            self.half_called_columns.len(),
            self.haploid_qualities.len(),
            self.ploidy_facts.len(),
            self.possible_evidence.len(),
        ];
        lists.iter().sum::<usize>() + self.evidence.len() + self.sibling_hashes.len() + self.phased_calls.len() > 0
    }

    /// Prepares [`Self::visit_calls`], once nothing changes the calls any more.
    #[inline]
    pub fn sort_by_allele(&mut self) {
        if self.has_irregular_calls() {
            self.carriers.sort_by_key(|carrier| carrier.allele);
            self.evidence.sort_unstable();
            self.possible_evidence.sort_unstable();
            self.sibling_hashes.sort_unstable();
        }
    }

    /// Returns whether no sample has the ALT at `allele_index`. All such ALTs of a record have the same calls.
    #[inline]
    pub fn lacks_allele(&self, allele_index: u16) -> bool {
        allele_index != 1
            && select_allele(&self.carriers, allele_index, |carrier| carrier.allele).is_empty()
            && select_allele(&self.evidence, allele_index, |entry| entry.0).is_empty()
            && select_allele(&self.possible_evidence, allele_index, |entry| entry.0).is_empty()
    }

    /// For a record with one sample and a regular call, returns a code that determines [`Self::visit_calls`].
    #[inline]
    pub fn encode_only_call(&self, allele: LineAllele) -> Option<u16> {
        let flags = u8::from(allele.index == 1) << 1 | u8::from(allele.is_annotated);
        (self.sample_count == 1 && !self.has_irregular_calls())
            .then(|| u16::from_le_bytes([self.bitmaps.get_group(0).encode_first_sample(), flags]))
    }

    /// Visits disjoint, ascending sets of all columns but the diploid reference calls, each after its call.
    #[inline]
    pub fn visit_calls(
        &mut self,
        allele: LineAllele,
        mut visit: impl FnMut(Genotype, Option<LineFact>, &[ColumnMask]),
    ) {
        let has_irregular_calls = self.has_irregular_calls();
        if has_irregular_calls {
            self.visit_irregular_calls(allele, &mut visit);
        }
        if self.sample_count <= 64 {
            let group = self.bitmaps.get_group(0);
            divide_group(group, !group[CallClass::Irregular], allele, |index, mask| {
                visit(REGULAR_GENOTYPES[index], None, &[ColumnMask { group_index: 0, mask }]);
            });
        } else {
            let (sets, mut used_sets) = (&mut self.partitioner.regular_sets, 0);
            self.bitmaps.for_each_group(|group_index, group| {
                divide_group(group, !group[CallClass::Irregular], allele, |index, mask| {
                    sets[index].push(ColumnMask { group_index: group_index as u32, mask });
                    used_sets |= 1 << index;
                });
            });
            for_each_set_bit(&[used_sets], |index| {
                visit(REGULAR_GENOTYPES[index as usize], None, &sets[index as usize]);
                sets[index as usize].clear();
            });
        }
        if has_irregular_calls {
            for &(column, _) in &self.partitioner.edits {
                self.bitmaps.remove(CallClass::Irregular, column as usize);
            }
        }
    }

    fn list_edits(&mut self, allele: LineAllele) {
        let edits = &mut self.partitioner.edits;
        edits.clear();
        let carriers = select_allele(&self.carriers, allele.index, |carrier| carrier.allele);
        edits.extend(carriers.iter().map(|carrier| (carrier.column, CallEdit::Dosage(carrier.dosage))));
        edits.extend(self.polyploid_calls.iter().map(|call| (call.column, CallEdit::CalledCount(call.called_count))));
        edits.extend(self.half_called_columns.iter().map(|&column| (column, CallEdit::HalfCall)));
        let evidence = select_allele(&self.evidence, allele.index, |entry| entry.0);
        edits.extend(evidence.iter().map(|&(_, column)| (column, CallEdit::UncountedEvidence)));
        let evidence = select_allele(&self.possible_evidence, allele.index, |entry| entry.0);
        edits.extend(evidence.iter().map(|&(_, column)| (column, CallEdit::PloidyFact(LineFact::WithdrawnEvidence))));
        let hashes = select_allele(&self.sibling_hashes, allele.index, |entry| entry.0);
        edits.extend(hashes.iter().map(|&(_, column, hash)| (column, CallEdit::SiblingHash(hash))));
        let haploid_qualities = self.haploid_qualities.iter().take_while(|_| allele.is_annotated);
        edits.extend(haploid_qualities.map(|&(column, quality)| (column, CallEdit::HaploidQuality(quality))));
        edits.extend(self.ploidy_facts.iter().map(|&(column, fact)| (column, CallEdit::PloidyFact(fact))));
        for &PhasedCall { column, alleles, phase_set } in &self.phased_calls {
            let haplotype_index = (0..2).find(|&index| alleles[usize::from(index)] == allele.index);
            edits.extend(
                haplotype_index.map(|haplotype_index| (column, CallEdit::Phase { haplotype_index, phase_set })),
            );
        }
        edits.sort_by_key(|&(column, _)| column);
    }

    /// Also inserts their columns into [`CallClass::Irregular`].
    #[inline(never)]
    fn visit_irregular_calls(
        &mut self,
        allele: LineAllele,
        mut visit: impl FnMut(Genotype, Option<LineFact>, &[ColumnMask]),
    ) {
        self.list_edits(allele);
        let Partitioner { edits, irregular_calls, irregular_set, .. } = &mut self.partitioner;
        irregular_calls.clear();
        for edits in edits.chunk_by(|left, right| left.0 == right.0) {
            let (column, mut fact) = (edits[0].0, None);
            let mut genotype = get_regular_genotype(&self.bitmaps, column, allele);
            for &(_, edit) in edits {
                match edit {
                    CallEdit::Dosage(Dosage { copy_count, is_exclusive }) => {
                        (genotype.copy_count, genotype.is_exclusive) = (copy_count, is_exclusive);
                        if allele.is_annotated && self.bitmaps.contains(CallClass::HighQuality, column as usize) {
                            genotype.quality = CallQuality::High;
                        }
                    }
                    CallEdit::CalledCount(called_count) => genotype.called_count = called_count,
                    CallEdit::HalfCall => genotype.is_half_call = true,
                    CallEdit::UncountedEvidence => genotype.is_uncounted_evidence = true,
                    CallEdit::SiblingHash(genotype_hash) => {
                        let Genotype { copy_count, called_count, .. } = genotype;
                        fact = Some(LineFact::RecordCopies { genotype_hash, copy_count, called_count });
                    }
                    // A call has one fact, and that of a structural ALT matters more.
                    CallEdit::Phase { .. } if fact.is_some() && !allele.is_annotated => {}
                    CallEdit::Phase { haplotype_index, phase_set } if genotype.copy_count == 1 => {
                        (genotype.haplotype_index, fact) = (Some(haplotype_index), phase_set.map(LineFact::PhaseSet));
                    }
                    CallEdit::Phase { .. } => {}
                    CallEdit::PloidyFact(LineFact::WidenedCarrier | LineFact::UnknownZygosity)
                        if genotype.copy_count == 0 => {}
                    CallEdit::PloidyFact(ploidy_fact) => fact = Some(ploidy_fact),
                    CallEdit::HaploidQuality(quality) => fact = Some(LineFact::HaploidQuality(quality)),
                }
            }
            self.bitmaps.insert(CallClass::Irregular, column as usize);
            irregular_calls.push((genotype, fact, column));
        }
        irregular_calls.sort_unstable();
        for calls in irregular_calls.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            irregular_set.clear();
            irregular_set.extend(calls.iter().map(|&(.., column)| ColumnMask::from_column(column)));
            visit(calls[0].0, calls[0].1, irregular_set);
        }
    }
}
