//! Any text as a variant or a region. A normalized variant must be a fixed point of normalization.

#![no_main]

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::MAX_POSITION;
use fedvar_genome::normalize::{ContigSequence, SpanFields, compute_search_interval, normalize_allele};
use fedvar_genome::target::{classify_target, parse_region, parse_variant};
use fedvar_genome::text::abbreviate_text;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let is_contig = |name: &str| matches!(ContigKey::new(name).as_str(), "1" | "MT" | "HLA-A*01:01");
    abbreviate_text(text);
    classify_target(text, is_contig);
    if let Some(interval) = parse_region(text, is_contig).ok().and_then(|region| region.interval) {
        assert!(interval.start <= interval.end && interval.end <= MAX_POSITION);
    }
    let (Ok(parsed), sequence) = (parse_variant(text), fedvar_fuzz::create_sequence()) else { return };
    for sequence in [None, Some(&sequence as &dyn ContigSequence)] {
        let Ok(variant) = parsed.normalize(sequence) else { continue };
        let interval = compute_search_interval(&variant, sequence);
        assert!(variant.position <= variant.end && interval.start <= interval.end);
        let again =
            normalize_allele(variant.position, &variant.reference, &variant.alternate, SpanFields::default(), sequence);
        assert_eq!(again.map(|allele| allele.variant), Some(variant));
    }
});
