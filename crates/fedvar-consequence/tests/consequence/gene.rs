//! A gene of two exons, on either strand.

use fedvar_consequence::{GeneticCode, TranscriptModel, TranslationError};
use fedvar_genome::interval::Interval;
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::{VariantSpelling, parse_spelling};
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;

/// Met Asp Lys Lys Lys Trp Tyr Leu Ala Glu Ter.
pub const CODING_BASES: &str = "ATGGATAAAAAGAAATGGTACCTGGCTGAATAA";
pub const TAIL_BASES: &str = "CCATGACTAGCTAACC";

/// A gene whose first exon ends after 17 coding bases.
pub struct Gene {
    pub sequence: Vec<u8>,
    pub transcript: Transcript,
}

impl Gene {
    pub fn new(coding_bases: &str, is_reverse: bool) -> Self {
        let (first, second) = coding_bases.split_at(17);
        let bases = ["CCCCC", "GCACC", first, "GTAAGTCCCCCCTTTTTCAG", second, TAIL_BASES, "GGGGG"].concat();
        let base_count = bases.len() as u64;
        let orient = |start: u64, end: u64| match is_reverse {
            true => Interval::new(base_count + 1 - end, base_count + 1 - start),
            false => Interval::new(start, end),
        };
        let mut exons = vec![orient(6, 27), orient(48, base_count - 5)];
        exons.sort();
        let coding_span = Some(orient(11, 47 + second.len() as u64));
        let transcript = Transcript { exons, is_reverse, coding_span, has_stop_codon: true, ..Transcript::default() };
        Self { sequence: if is_reverse { reverse_complement(&bases) } else { bases }.into_bytes(), transcript }
    }

    pub fn translate(&self, code: GeneticCode) -> Result<TranscriptModel, TranslationError> {
        TranscriptModel::new(self.transcript.clone(), &self.sequence, code)
    }

    pub fn map_change(&self, change: &str) -> Option<Variant> {
        let text = format!("GENE:{change}");
        let Ok(VariantSpelling::Transcript(text)) = parse_spelling(&text) else { panic!("{change}") };
        text.normalize(&self.transcript, Some(&self.sequence)).ok()
    }
}
