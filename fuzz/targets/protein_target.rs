//! Any protein target on any small transcript, as the planner and a worker use it. A variant is found by its own name and terms.

#![no_main]

use std::sync::Arc;

use fedvar_consequence::{
    Condition, ConsequenceFilter, ConsequenceSet, FilterParts, GeneticCode, Match, ProteinChange, TranscriptModel,
};
use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::target::{VariantText, parse_protein_target};
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;

const BASE_COUNT: usize = 128;
const SYMBOLIC_ALLELES: [&str; 5] = ["<DEL>", "<DUP>", "<INS>", "<INV>", "<CNV>"];

/// Each byte gives four bases.
fn decode_bases(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().flat_map(|byte| [0, 2, 4, 6].map(|shift| b"ACGT"[usize::from(byte >> shift & 3)])).collect()
}

/// Its two exons and its coding sequence are within [`BASE_COUNT`].
fn decode_transcript([flags, start, first_length, intron_length, coding_start, coding_length]: [u8; 6]) -> Transcript {
    let first = Interval::new(u64::from(start % 8) + 2, u64::from(start % 8 + first_length % 40) + 2);
    let second = Interval::new(first.end + u64::from(intron_length % 30) + 2, BASE_COUNT as u64 - 4);
    let coding_start = first.start + u64::from(coding_start % 16);
    let has_flag = |index: u8| flags >> index & 1 == 1;
    Transcript {
        exons: vec![first, second],
        coding_span: Some(Interval::new(coding_start, coding_start + u64::from(coding_length % 100))),
        is_reverse: has_flag(0),
        has_stop_codon: has_flag(1),
        has_incomplete_end: has_flag(2),
        has_recoded_stop: has_flag(3),
        has_selenocysteine: has_flag(4),
        is_approximate: has_flag(5),
    }
}

fn decode_variant([position, length, inserted_length, bases @ ..]: [u8; 6], sequence: &Vec<u8>) -> Option<Variant> {
    let (position, length) = (usize::from(position) % BASE_COUNT + 1, usize::from(length % 64) + 1);
    let reference = str::from_utf8(sequence.get(position - 1..position - 1 + length)?).ok()?;
    if let Some(allele) = SYMBOLIC_ALLELES.get(usize::from(inserted_length).wrapping_sub(200)) {
        let (position, end) = (position as u64, (position + length - 1) as u64);
        return Some(Variant { position, reference: reference[..1].into(), alternate: (*allele).into(), end });
    }
    let alternate = String::from_utf8(decode_bases(&bases)[..=usize::from(inserted_length % 12)].to_vec()).ok()?;
    VariantText::from_fields("", &position.to_string(), reference, &alternate).ok()?.normalize(Some(sequence)).ok()
}

fn parse_condition(text: &str) -> Option<Condition> {
    Some(Condition { terms: ConsequenceSet::all(), protein_change: Some(ProteinChange::parse_target(text).ok()?) })
}

fn create_filter(condition: Condition, model: &Arc<TranscriptModel>, code: GeneticCode) -> Option<ConsequenceFilter> {
    let parts = FilterParts { transcripts: vec![(model.clone(), true)], ..FilterParts::default() };
    condition.fits_transcript(model).then(|| ConsequenceFilter::new(condition, code, parts))
}

libfuzzer_sys::fuzz_target!(|input: ([u8; BASE_COUNT / 4], [u8; 6], [u8; 6], &str)| {
    let (bases, transcript_bytes, variant_bytes, text) = input;
    let (sequence, transcript) = (decode_bases(&bases), decode_transcript(transcript_bytes));
    let code = [GeneticCode::Standard, GeneticCode::VertebrateMitochondrial][usize::from(transcript_bytes[0] >> 7)];
    let Ok(model) = TranscriptModel::new(transcript, &sequence, code).map(Arc::new) else { return };
    let Some(variant) = decode_variant(variant_bytes, &sequence) else { return };
    let text = parse_protein_target(text).map_or_else(|| format!("p.{text}"), |(_, change)| change);
    if let Some(change) = ProteinChange::parse(&text) {
        change.compare_variant(&model, &variant, &sequence);
    }
    if let Some(filter) = parse_condition(&text).and_then(|condition| create_filter(condition, &model, code)) {
        for interval in filter.list_searched_intervals(&sequence) {
            filter.select_interval(interval).classify(&variant, Default::default(), &sequence);
        }
    }
    let effect = model.predict_effect(&variant, Default::default(), &sequence);
    // An unknown residue has no name that a target can state, and an approximate transcript names no variant.
    let name =
        effect.format_protein_change().filter(|name| !name.contains("Xaa") && !model.get_transcript().is_approximate);
    let conditions = effect.terms.iter().map(|term| Condition { terms: term.into(), protein_change: None });
    for condition in conditions.chain(name.as_deref().map(|name| parse_condition(name).expect(name))) {
        let description = format!("{name:?} {:?} {variant:?} {:?}", condition.terms, model.get_transcript());
        let filter = create_filter(condition, &model, code).expect(&description);
        assert_ne!(filter.classify(&variant, Default::default(), &sequence), Match::No, "{description}");
        let interval = compute_certain_interval(&variant, Some(&sequence));
        assert!(overlaps_any(&filter.list_searched_intervals(&sequence), interval), "{description}");
    }
});
