//! Any bytes as a BGZF file, and as the payload of a block, whose data must equal libdeflate's.

#![no_main]

use fedvar_formats::VirtualOffset;
use fedvar_formats::bgzf::{
    Block, EOF_MARKER, Inflater, MAX_BLOCK_SIZE, PADDED_BLOCK_SIZE, decompress_all, has_no_data_after,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = decompress_all(input, 1 << 20);
    let _ = has_no_data_after(input, VirtualOffset::new(0, 3));
    let Some(payload) = input.get(18..).filter(|payload| payload.len() + 26 <= MAX_BLOCK_SIZE) else { return };
    let mut expected = vec![0; MAX_BLOCK_SIZE];
    let size = libdeflater::Decompressor::new().deflate_decompress(payload, &mut expected).ok();
    expected.truncate(size.unwrap_or(MAX_BLOCK_SIZE));
    let size_field = (payload.len() as u16 + 25).to_le_bytes();
    let trailer = [libdeflater::crc32(&expected), expected.len() as u32].map(u32::to_le_bytes).concat();
    let bytes = [&EOF_MARKER[..16], &size_field, payload, &trailer].concat();
    let mut actual = Vec::new();
    let block = Block::parse(&bytes, 0).unwrap().unwrap();
    let outcome = block.append_data(&mut actual);
    assert!(size.is_none() || (outcome.is_ok() && actual == expected));
    // Only a padded output selects the AVX-512 decoder.
    actual = vec![0; PADDED_BLOCK_SIZE];
    let outcome = Inflater::default().inflate_block(&block, std::iter::empty(), &mut actual);
    assert!(size.is_none() || (outcome.is_ok() && actual.starts_with(&expected)));
});
