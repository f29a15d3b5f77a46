//! Compares both passes with libdeflate.

use libdeflater::Decompressor;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{MAX_BATCH_SIZE, MAX_PAYLOAD_SIZE, Tokenizer, expand_tokens};
use crate::bgzf::{Block, MAX_DATA_SIZE, compress_block};

/// Returns data of repeated patterns, and its payload. Skewed literals give it long codes.
fn create_block(random: &mut ChaCha8Rng) -> (Vec<u8>, Vec<u8>) {
    loop {
        let (size, mut data) = (random.random_range(600..=MAX_DATA_SIZE) >> random.random_range(0..4), Vec::new());
        let (max_period, max_literal) = (1 << random.random_range(0..10), random.random_range(1..=255));
        while data.len() < size {
            let period = random.random_range(1..=max_period);
            let pattern: Vec<u8> =
                (0..period).map(|_| random.random_range(0..=max_literal) / random.random_range(1..30)).collect();
            data.extend(pattern.iter().cycle().take(random.random_range(3 * period..100 * period)));
            let start = random.random_range(data.len().saturating_sub(1 << 15)..data.len());
            data.extend_from_within(start..data.len().min(start + random.random_range(0..300)));
        }
        data.truncate(size);
        let mut block = Vec::new();
        compress_block(&data, random.random_range(1..=10), &mut block);
        let payload = Block::parse(&block, 0).unwrap().unwrap().payload;
        if payload.len() <= MAX_PAYLOAD_SIZE.min(size / 4) {
            return (data, payload.to_vec());
        }
    }
}

fn create_batch(random: &mut ChaCha8Rng) -> Vec<(Vec<u8>, Vec<u8>)> {
    (0..random.random_range(1..=MAX_BATCH_SIZE)).map(|_| create_block(random)).collect()
}

fn inflate_batch(tokenizer: &mut Tokenizer, batch: &[(Vec<u8>, Vec<u8>)]) -> Vec<Option<Vec<u8>>> {
    tokenizer.tokenize_batch(&batch.iter().map(|(_, payload)| &payload[..]).collect::<Vec<_>>());
    let inflate_payload = |index: usize| {
        let mut output = vec![0xaa; batch[index].0.len()];
        expand_tokens(tokenizer.get_tokens(index)?, &mut output).map(|()| output)
    };
    (0..batch.len()).map(inflate_payload).collect()
}

#[test]
fn output_equals_the_input_of_libdeflate() {
    let (mut random, mut tokenizer) = (ChaCha8Rng::seed_from_u64(0), Tokenizer::default());
    for _ in 0..100 {
        let batch = create_batch(&mut random);
        for (output, (data, _)) in inflate_batch(&mut tokenizer, &batch).iter().zip(&batch) {
            assert!(output.as_ref() == Some(data));
        }
    }
}

#[test]
fn corrupt_payload_is_rejected_or_decodes_as_in_libdeflate() {
    let (mut random, mut tokenizer) = (ChaCha8Rng::seed_from_u64(1), Tokenizer::default());
    let (mut decompressor, mut accepted_count, mut rejected_count) = (Decompressor::new(), 0, 0);
    for _ in 0..20 {
        let valid_batch = create_batch(&mut random);
        for _ in 0..200 {
            let mut batch = valid_batch.clone();
            for (data, payload) in &mut batch {
                let index = random.random_range(0..payload.len()) >> random.random_range(0..4);
                match random.random_range(0..8) {
                    0 => payload.truncate(payload.len() - 1 - index),
                    1 => data.resize(data.len() + index % 3 - 1, 0),
                    2 => payload[index..].fill_with(|| random.random()),
                    _ => payload[index] ^= 1 << random.random_range(0..8),
                }
            }
            for (output, (data, payload)) in inflate_batch(&mut tokenizer, &batch).into_iter().zip(&batch) {
                let Some(output) = output else {
                    rejected_count += 1;
                    continue;
                };
                let mut expected = vec![0; data.len()];
                assert_eq!(decompressor.deflate_decompress(payload, &mut expected), Ok(data.len()));
                assert!(output == expected);
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > 1000 && rejected_count > 1000, "{accepted_count} accepted, {rejected_count} rejected");
}
