//! The first pass: decodes the Huffman codes of several payloads to tokens, in one loop.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::huffman::{BlockCodes, Entry, HuffmanCode, Input};
use super::{LANE_COUNT, MAX_BATCH_SIZE, Token};

/// The capacity of a lane, which is enough for any one payload.
const MAX_TOKEN_COUNT: usize = 1 << 16;
const CHUNK_SIZE: usize = 32;

/// The fields of tokens before their values are computed.
#[repr(C, align(64))]
struct Chunk([[(Entry, u32); 2]; CHUNK_SIZE]);

/// Decodes one payload at a time.
#[repr(C)]
struct Lane {
    chunk: Chunk,
 window: [u8; 65536+1024],
    codes: BlockCodes,
    input: Input,
    tokens: [Token; MAX_TOKEN_COUNT],
    payload_index: usize,
    first_token_index: usize,
    is_last_block: bool,
}

struct Batch<'a> {
    payloads: &'a [&'a [u8]],
    started_count: usize,
    active_lane_count: usize,
    chunk_start: usize,
    locations: &'a mut [Option<(usize, Range<usize>)>; MAX_BATCH_SIZE],
}

impl Lane {
    #[inline(always)]
    fn store_token(&mut self, index: usize, bits: u64, literal: Entry, distance: Entry) {
        self.chunk.0[index] = [(distance, (bits >> literal.bit_count()) as u32), (literal, bits as u32)];
    }

    #[inline(always)]
    fn finish_chunk(&mut self, start: usize) {
        let mut values = [0u16; 2 * CHUNK_SIZE];
        for (value, &(entry, bits)) in values.iter_mut().zip(self.chunk.0.as_flattened()) {
            *value = entry.decode_value(bits) as u16;
        }
        self.tokens[start..][..CHUNK_SIZE].as_flattened_mut().copy_from_slice(&values);
    }

    #[inline(always)]
    fn read_token(&mut self, index: usize, bits: u64) -> Entry {
        let literal = self.codes.literals.get_table_entry(bits);
        let distance = self.codes.distances.get_table_entry(bits >> literal.bit_count());
        let distance = select_unpredictable(literal.is_literal(), Entry::NO_DISTANCE, distance);
        self.store_token(index, bits, literal, distance);
        literal.add(distance)
    }

    /// Does what [`Self::read_token`] does for any code, and passes the ends of blocks and payloads.
    #[cold]
    #[inline(never)]
    fn read_rare_pair(&mut self, lane_index: usize, bit_position: usize, index: usize, batch: &mut Batch<'_>) -> usize {
        (index..index + 2).fold(bit_position, |bit_position, index| self.read_rare_token(lane_index, bit_position, index, batch))
    }

#[inline(always)] fn read_rare_token0(&mut self, lane_index: usize, mut bit_position: usize, index: usize, batch: &mut Batch<'_>) -> usize {
        loop {
            let bits = self.input.peek_bits(bit_position);
            let literal = self.codes.literals.find_entry(bits);
            let distance = match literal.is_literal() {
                true => Entry::NO_DISTANCE,
                false => self.codes.distances.find_entry(bits >> literal.bit_count()),
            };
            if let Some(bit_count) = literal.add(distance).get_valid_bit_count() {
                self.store_token(index, bits, literal, distance);
                return bit_position + bit_count;
            }
            bit_position += literal.code_length();
            let (mut next_position, token_index) = (None, batch.chunk_start + index);
            if literal.is_end_of_block() && bit_position <= 8 * batch.payloads[self.payload_index].len() {
                if self.is_last_block {
                    batch.locations[self.payload_index] = Some((lane_index, self.first_token_index..token_index));
                } else {
                    next_position = self.start_block(bit_position);
                }
            }
            bit_position = next_position.unwrap_or_else(|| self.start_payload(token_index, batch));
        }
    }

#[cold] #[inline(never)] fn read_rare_token(&mut self,a:usize,b:usize,c:usize,d:&mut Batch<'_>)->usize{self.read_rare_token0(a,b,c,d)}
    fn start_payload(&mut self, token_index: usize, batch: &mut Batch<'_>) -> usize {
        while let Some(payload) = batch.payloads.get(batch.started_count) {
            (self.payload_index, self.first_token_index) = (batch.started_count, token_index);
            batch.started_count += 1;
            self.input.assign(payload);
            if let Some(bit_position) = self.start_block(0) {
                return bit_position;
            }
        }
        // The lane now reads tokens of no bits, so that the loop need not test for it.
        batch.active_lane_count -= 1;
        self.codes.literals.set_table_entry(self.input.peek_bits(0), Entry::EMPTY_LITERAL);
        0
    }

    /// Reads a block header, and returns the position after it.
    #[inline(never)]
    fn start_block(&mut self, mut bit_position: usize) -> Option<usize> {
        super::run_with_avx2(#[inline(always)] move || {
        self.is_last_block = self.input.read_bits(&mut bit_position, 1) == 1;
        self.codes.read_header(&self.input, &mut bit_position).map(|()| bit_position)
        })
    }
}

pub struct Tokenizer {
    lanes: Box<[Lane; LANE_COUNT]>,
    locations: [Option<(usize, Range<usize>)>; MAX_BATCH_SIZE],
}

impl Default for Tokenizer {
    fn default() -> Self {
        let create_lane = |_| Lane {
            chunk: Chunk([[(Entry::EMPTY, 0); 2]; _]),
window: std::array::from_fn(|i| i as u8),           codes: BlockCodes { literals: HuffmanCode::new(), distances: HuffmanCode::new() },
            input: Input::new(),
            tokens: [[0; 2]; _],
            payload_index: 0,
            first_token_index: 0,
            is_last_block: false,
        };
        Self{ lanes: (0..LANE_COUNT).map(create_lane).collect::<Box<[_]>>().try_into().ok().expect("the lengths are equal"), locations: Default::default() }
    }
}

impl Tokenizer {
    pub fn tokenize(&mut self, payloads: &[&[u8]]) {
        self.locations.fill(None);
        let mut batch = Batch { payloads, started_count: 0, active_lane_count: LANE_COUNT, chunk_start: 0, locations: &mut self.locations };
        let (lanes, batch) = (&mut *self.lanes, &mut batch);
        super::run_with_avx2(#[inline(always)] move || {
            let mut bit_positions = lanes.each_mut().map(|lane| lane.start_payload(0, batch));
            while batch.active_lane_count > 0 && batch.chunk_start < MAX_TOKEN_COUNT {
                for index in 0..CHUNK_SIZE {
                    let mut bits = [0; LANE_COUNT];
                    let mut ls = [Entry::EMPTY; LANE_COUNT];
                    for i in 0..LANE_COUNT { bits[i] = lanes[i].input.peek_bits(bit_positions[i]) }
                    for i in 0..LANE_COUNT { let l = lanes[i].codes.literals.get_table_entry(bits[i]); ls[i]=l; lanes[i].chunk.0[index][1]=(l,bits[i] as u32); bits[i] >>= l.bit_count(); }
                    for i in 0..LANE_COUNT { let d = select_unpredictable(ls[i].is_literal(), Entry::NO_DISTANCE, lanes[i].codes.distances.get_table_entry(bits[i])); lanes[i].chunk.0[index][0]=(d,bits[i] as u32); ls[i]=ls[i].add(d); }
                    macro_rules! step { ($($i:literal)*) => { $(if $i < LANE_COUNT { let i = $i % LANE_COUNT; 
                        bit_positions[i] = match ls[i].get_valid_bit_count() {
                            Some(count) => bit_positions[i] + count,
                            None => lanes[i].read_rare_token(i, bit_positions[i], index, batch),
                        };
                    })* } }
                    step!(0 1 2 3 4 5 6 7);
                }
                for lane in lanes.iter_mut() { lane.finish_chunk(batch.chunk_start) }
                batch.chunk_start += CHUNK_SIZE;
            }
        });
    }

    /// Returns `None` if payload number `index` is invalid or of a kind that is not supported.
    pub fn get_tokens(&self, index: usize) -> Option<&[Token]> {
        let (lane_index, range) = self.locations[index].clone()?;
        Some(&self.lanes[lane_index].tokens[range])
    }
}

impl Tokenizer {
    pub fn direct(&mut self, payloads: &[&[u8]]) {
        self.locations.fill(None);
        let mut batch = Batch { payloads, started_count: 0, active_lane_count: LANE_COUNT, chunk_start: 0, locations: &mut self.locations };
        let (lanes, batch) = (&mut *self.lanes, &mut batch);
        super::run_with_avx2(#[inline(always)] move || {
            let mut ps = lanes.each_mut().map(|lane| lane.start_payload(0, batch));
            for index in 0..MAX_TOKEN_COUNT { if batch.active_lane_count == 0 {break}
                    macro_rules! step { ($($i:literal)*) => { $(if $i < LANE_COUNT { let i = $i % LANE_COUNT; let lane=&mut lanes[i];
                        let bits = lane.input.peek_bits(ps[i]); let l = lane.codes.literals.get_table_entry(bits); let b2 = bits >> l.bit_count();
                        let d = select_unpredictable(l.is_literal(), Entry::NO_DISTANCE, lane.codes.distances.get_table_entry(b2));
                        ps[i] = match l.add(d).get_valid_bit_count() {
                            Some(count) => { lane.tokens[index]=[d.decode_value(b2 as u32) as u16, l.decode_value(bits as u32) as u16]; ps[i] + count},
                            None => {batch.chunk_start=index; lane.read_rare_token(i, ps[i], 0, batch)},
                        };
                    })* } }
                    step!(0 1 2 3 4 5 6 7);
            }
        });
    }
    pub fn fused(&mut self, payloads: &[&[u8]]) {
        self.locations.fill(None);
        let mut batch = Batch { payloads, started_count: 0, active_lane_count: LANE_COUNT, chunk_start: 0, locations: &mut self.locations };
        let (lanes, batch) = (&mut *self.lanes, &mut batch);
        super::run_with_avx2(#[inline(always)] move || {
            let mut ps = lanes.each_mut().map(|lane| lane.start_payload(0, batch));
            let mut os = [0usize; LANE_COUNT];
            while batch.active_lane_count > 0 {
                    macro_rules! step { ($($i:literal)*) => { $(if $i < LANE_COUNT { let i = $i % LANE_COUNT; let lane=&mut lanes[i];
                        let bits = lane.input.peek_bits(ps[i]); let l = lane.codes.literals.get_table_entry(bits); let b2 = bits >> l.bit_count();
                        let d = select_unpredictable(l.is_literal(), Entry::NO_DISTANCE, lane.codes.distances.get_table_entry(b2));
                        let (dist, value) = (d.decode_value(b2 as u32) as usize, l.decode_value(bits as u32) as usize);
                        let o = os[i] % 65536;
                        let lit = dist == 0xffff;
                        let length = select_unpredictable(lit, 1, value);
                        let source = select_unpredictable(lit, 65536 + 512 + value, o.wrapping_sub(dist));
                        match l.add(d).get_valid_bit_count() {
                            Some(count) if source < 65536 + 900 && length <= 32 && length <= dist => { lane.window.copy_within(source..source+32, o); os[i] = o + length; ps[i] += count},
                            _ => (ps[i], os[i]) = lane.slow(i, ps[i], o, batch),
                        };
                    })* } }
                    step!(0 1 2 3 4 5 6 7);
            }
        });
    }
}
impl Lane {
 #[cold] #[inline(never)] #[target_feature(enable="avx2,bmi2")] fn slow2(&mut self, i: usize, p: usize, mut o: usize, batch: &mut Batch<'_>) -> (usize, usize) {
   let old = (self.payload_index, batch.active_lane_count); let p = self.read_rare_token0(i, p, 0, batch);
   if old != (self.payload_index, batch.active_lane_count) { o = 0 }
   let [(d, db), (l, lb)] = self.chunk.0[0]; let (d, l) = (d.decode_value(db) as usize, l.decode_value(lb) as usize);
   if d == 0xffff { self.window[o] = l as u8; (p, o + 1) } else { super::expand::copy_match(&mut self.window, o, d, l); (p, o + l) }
 }
 #[inline(always)] fn slow(&mut self, i: usize, p: usize, o: usize, batch: &mut Batch<'_>) -> (usize, usize) { unsafe { self.slow2(i,p,o,batch) } }
}
