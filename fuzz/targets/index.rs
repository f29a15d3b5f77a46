//! Any bytes as the decoded content of a TBI or CSI file.

#![no_main]

use fedvar_formats::Index;
use fedvar_formats::bgzf::compress_all;
use fedvar_genome::interval::Interval;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(index) = Index::parse(&compress_all(input, 0)) else { return };
    assert!(index.memory_size() < 1024 + 32 * input.len());
    for contig in index.list_contigs() {
        assert!(contig.extent.start <= contig.extent.end);
        let end = Interval::new(contig.extent.end, contig.extent.end);
        for interval in [Interval::WHOLE_CONTIG, Interval::new(20_000, 90_000), end] {
            let ranges = index.query_ranges(contig.number, &[interval]);
            assert!(ranges.is_sorted_by(|left, right| left.end < right.start));
            for part in ranges.into_iter().flat_map(|range| index.split_range(range, 100)) {
                assert!(!part.is_empty());
                assert!(
                    index.get_byte_range(part, 1 << 30).is_err()
                        || !index.get_byte_range(part, 1 << 30).unwrap().is_empty()
                );
            }
        }
    }
});
