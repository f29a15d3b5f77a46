//! The annotations of a file's sent variants, as entries of one size in the order of the file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use fedvar_api::annotation::Annotation;
use fedvar_api::query::Verdict;

/// The code of a verdict is its index plus 1. An entry with the code 0 has no annotation.
const VERDICTS: [Verdict; 3] = [Verdict::Present, Verdict::Absent, Verdict::Inconclusive];
const UNKNOWN_COUNT: u32 = u32::MAX;
/// The verdict's code, the two flags, four counts, and the two halves of the frequency.
type Entry = [u32; 8];
const ENTRY_SIZE: usize = size_of::<Entry>();

fn encode_entry(annotation: Annotation) -> Entry {
    let frequency_bits = annotation.allele_frequency.unwrap_or(f64::NAN).to_bits();
    [
        VERDICTS.iter().take_while(|&&verdict| verdict != annotation.verdict).count() as u32 + 1,
        u32::from(annotation.is_partial) | u32::from(annotation.is_unlifted) << 1,
        annotation.carrier_count.unwrap_or(UNKNOWN_COUNT),
        annotation.allele_count.unwrap_or(UNKNOWN_COUNT),
        annotation.homozygous_count.unwrap_or(UNKNOWN_COUNT),
        annotation.sample_count,
        frequency_bits as u32,
        (frequency_bits >> 32) as u32,
    ]
}

fn decode_entry(entry: Entry) -> Option<Annotation> {
    let [verdict_code, flags, carrier_count, allele_count, homozygous_count, sample_count, low, high] = entry;
    Some(Annotation {
        verdict: VERDICTS[verdict_code.checked_sub(1)? as usize],
        carrier_count: (carrier_count != UNKNOWN_COUNT).then_some(carrier_count),
        allele_count: (allele_count != UNKNOWN_COUNT).then_some(allele_count),
        allele_frequency: Some(f64::from_bits(u64::from(high) << 32 | u64::from(low))).filter(|value| !value.is_nan()),
        homozygous_count: (homozygous_count != UNKNOWN_COUNT).then_some(homozygous_count),
        sample_count,
        is_partial: flags & 1 != 0,
        is_unlifted: flags & 2 != 0,
    })
}

pub struct AnnotationStore(pub File);

impl AnnotationStore {
    /// `annotations` has the index of each variant.
    pub fn write_annotations(&self, mut annotations: Vec<(u64, Option<Annotation>)>) -> io::Result<()> {
        annotations.sort_unstable_by_key(|&(index, _)| index);
        annotations.chunk_by(|left, right| left.0 + 1 == right.0).try_for_each(|run| {
            let words = run.iter().flat_map(|(_, annotation)| annotation.map(encode_entry).unwrap_or_default());
            let content = Vec::from_iter(words.map(u32::to_le_bytes));
            self.0.write_all_at(content.as_flattened(), run[0].0 * ENTRY_SIZE as u64)
        })
    }

    pub fn read_annotations(&self, indexes: Range<u64>) -> io::Result<Vec<Option<Annotation>>> {
        let mut entries = vec![Entry::default().map(u32::to_le_bytes); (indexes.end - indexes.start) as usize];
        self.0.read_exact_at(entries.as_flattened_mut().as_flattened_mut(), indexes.start * ENTRY_SIZE as u64)?;
        Ok(entries.into_iter().map(|entry| decode_entry(entry.map(u32::from_le_bytes))).collect())
    }
}
