//! A payload that can be read past its end.

/// The number of bytes that one read returns.
const READ_SIZE: usize = 128;

/// Zeros follow the payload, so a reader must check where it ends.
pub struct PaddedInput<'a> {
    payload: &'a [u8],
    /// A padded copy of the payload from `tail_offset` on.
    tail: [u8; 2 * READ_SIZE],
    tail_offset: usize,
}

impl<'a> PaddedInput<'a> {
    pub fn new(payload: &'a [u8]) -> Self {
        let (mut tail, tail_offset) = ([0; _], payload.len().saturating_sub(READ_SIZE));
        tail[..payload.len() - tail_offset].copy_from_slice(&payload[tail_offset..]);
        Self { payload, tail, tail_offset }
    }

    #[inline(always)]
    pub fn peek_bytes(&self, offset: usize) -> &[u8; READ_SIZE] {
        self.payload.get(offset..offset + READ_SIZE).and_then(<[u8]>::first_chunk).unwrap_or_else(|| {
            std::hint::cold_path();
            self.tail[(offset - self.tail_offset).min(READ_SIZE)..].first_chunk().expect("the tail is padded")
        })
    }

    /// Returns at least 57 bits from `bit_position` on.
    #[inline(always)]
    pub fn peek_bits(&self, bit_position: usize) -> u64 {
        u64::from_le_bytes(self.peek_bytes(bit_position / 8).as_chunks().0[0]) >> (bit_position % 8)
    }
}
