//! Bounds-checked reads of little-endian values.

/// A cursor whose reads return `None` at the end of the input.
#[derive(Clone, Copy)]
pub(crate) struct ByteReader<'a>(pub &'a [u8]);

impl<'a> ByteReader<'a> {
    pub fn read_bytes(&mut self, byte_count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..byte_count)
    }

    pub fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, remainder) = self.0.split_first_chunk()?;
        self.0 = remainder;
        Some(*array)
    }

    pub fn read_u8(&mut self) -> Option<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub fn read_u16(&mut self) -> Option<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    /// Reads a count, and rejects it unless that many items of `item_size` bytes can follow.
    pub fn read_count(&mut self, item_size: usize) -> Option<usize> {
        self.read_u32().map(|count| count as usize).filter(|&count| count <= self.0.len() / item_size)
    }
}
