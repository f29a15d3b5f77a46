//! The first pass: decodes the Huffman codes of several payloads to tokens, in one loop.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::huffman::{BlockCodes, Entry, Input};
use super::{Token, run_with_avx2};

/// The limit of the number of payloads in one batch. A larger one wastes more work where a query stops early.
pub const MAX_BATCH_SIZE: usize = 8;
const LANE_COUNT: usize = 4;
/// The limit of the tokens that one lane decodes in one batch.
const MAX_TOKEN_COUNT: usize = 1 << 14;

#[derive(Clone)]
struct TokenLocation {
    lane_index: usize,
    range: Range<usize>,
}

struct Batch<'a> {
    payloads: &'a [&'a [u8]],
    /// By payload. It is set at the end of a valid one.
    locations: &'a mut [Option<TokenLocation>],
    started_payload_count: usize,
    active_lane_count: usize,
}

/// Decodes one payload at a time, and then takes the next one of the batch.
struct Lane {
    codes: BlockCodes,
    input: Input,
    tokens: [Token; MAX_TOKEN_COUNT],
    lane_index: usize,
    payload_index: usize,
    first_token_index: usize,
    is_last_block: bool,
}

impl Lane {
    fn new(lane_index: usize) -> Self {
        let (codes, input, tokens) = (BlockCodes::new(), Input::new(), [Token::default(); _]);
        Self { codes, input, tokens, lane_index, payload_index: 0, first_token_index: 0, is_last_block: false }
    }

    /// Stores the token that starts `bits` and returns its number of bits, unless an entry is an exception.
    #[inline(always)]
    fn store_token(&mut self, token_index: usize, bits: u64, literal: Entry, distance: Entry) -> Option<usize> {
        let bit_count = literal.add_bit_count(distance)?;
        let distance = distance.decode_value(bits >> literal.bit_count());
        self.tokens[token_index] = Token { distance, value: literal.decode_value(bits) };
        Some(bit_count)
    }

    /// Stores token number `token_index`, and returns the position after it. No branch depends on its kind.
    #[inline(always)]
    fn read_token(&mut self, bit_position: usize, token_index: usize, batch: &mut Batch<'_>) -> usize {
        let bits = self.input.peek_bits(bit_position);
        let literal = self.codes.literals.get_table_entry(bits);
        let distance = self.codes.distances.get_table_entry(bits >> literal.bit_count());
        let distance = select_unpredictable(literal.is_length(), distance, Entry::NO_DISTANCE);
        match self.store_token(token_index, bits, literal, distance) {
            Some(bit_count) => bit_position + bit_count,
            None => self.read_rare_token(bit_position, token_index, batch),
        }
    }

    /// Does what [`Self::read_token`] does for any code, after the ends of any blocks and payloads.
    #[cold]
    #[inline(never)]
    fn read_rare_token(&mut self, mut bit_position: usize, token_index: usize, batch: &mut Batch<'_>) -> usize {
        loop {
            let bits = self.input.peek_bits(bit_position);
            let literal = self.codes.literals.find_entry(bits);
            let distance = literal.is_length().then(|| self.codes.distances.find_entry(bits >> literal.bit_count()));
            if let Some(bit_count) =
                self.store_token(token_index, bits, literal, distance.unwrap_or(Entry::NO_DISTANCE))
            {
                return bit_position + bit_count;
            }
            bit_position += literal.bit_count();
            let mut next_position = None;
            if literal.is_end_of_block() && bit_position <= 8 * batch.payloads[self.payload_index].len() {
                if self.is_last_block {
                    let range = self.first_token_index..token_index;
                    batch.locations[self.payload_index] = Some(TokenLocation { lane_index: self.lane_index, range });
                } else {
                    next_position = self.start_block(bit_position);
                }
            }
            bit_position = next_position.unwrap_or_else(|| self.start_payload(token_index, batch));
        }
    }

    /// Takes the next payload with a valid header, and returns the position of its first token.
    fn start_payload(&mut self, token_index: usize, batch: &mut Batch<'_>) -> usize {
        while let Some(payload) = batch.payloads.get(batch.started_payload_count) {
            (self.payload_index, self.first_token_index) = (batch.started_payload_count, token_index);
            batch.started_payload_count += 1;
            self.input.assign(payload);
            if let Some(bit_position) = self.start_block(0) {
                return bit_position;
            }
        }
        // The lane now reads tokens of no bits, so that the loop need not test whether it is active.
        batch.active_lane_count -= 1;
        self.codes.literals.set_table_entry(self.input.peek_bits(0), Entry::EMPTY_LITERAL);
        0
    }

    /// Reads a block header, and returns the position after it.
    #[inline(never)]
    fn start_block(&mut self, bit_position: usize) -> Option<usize> {
        self.is_last_block = self.input.peek_bits(bit_position) & 1 == 1;
        run_with_avx2(
            #[inline(always)]
            || self.codes.read_header(&self.input, bit_position + 1),
        )
    }
}

/// Holds the tokens of one batch of payloads.
pub struct Tokenizer {
    lanes: Box<[Lane]>,
    locations: [Option<TokenLocation>; MAX_BATCH_SIZE],
}

impl Default for Tokenizer {
    fn default() -> Self {
        Self { lanes: (0..LANE_COUNT).map(Lane::new).collect(), locations: Default::default() }
    }
}

impl Tokenizer {
    /// Replaces the batch.
    ///
    /// # Panics
    /// If `payloads` exceed [`MAX_BATCH_SIZE`], or one of them exceeds [`super::MAX_PAYLOAD_SIZE`].
    pub fn tokenize_batch(&mut self, payloads: &[&[u8]]) {
        self.locations.fill(None);
        if payloads.len() == 1 { self.run_lanes::<1>(payloads) } else { self.run_lanes::<LANE_COUNT>(payloads) }
    }

    fn run_lanes<const N: usize>(&mut self, payloads: &[&[u8]]) {
        let lanes = self.lanes.first_chunk_mut::<N>().expect("N is at most LANE_COUNT");
        let batch =
            &mut Batch { payloads, locations: &mut self.locations, started_payload_count: 0, active_lane_count: N };
        run_with_avx2(
            #[inline(always)]
            move || {
                let mut bit_positions = lanes.each_mut().map(|lane| lane.start_payload(0, batch));
                for token_index in 0..MAX_TOKEN_COUNT {
                    if batch.active_lane_count == 0 {
                        break;
                    }
                    for index in 0..N {
                        bit_positions[index] = lanes[index].read_token(bit_positions[index], token_index, batch);
                    }
                }
            },
        );
    }

    /// Returns `None` if the payload is invalid, has an uncompressed block or an incomplete code, or did not fit.
    pub fn get_tokens(&self, payload_index: usize) -> Option<&[Token]> {
        let TokenLocation { lane_index, range } = self.locations[payload_index].clone()?;
        Some(&self.lanes[lane_index].tokens[range])
    }
}
