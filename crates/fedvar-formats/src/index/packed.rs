//! Integer arrays with frame-of-reference packing, which keeps random access.

use std::ops::Range;

const BLOCK_LENGTH: usize = 32;

#[derive(Debug)]
struct Block {
    min_value: u32,
    /// The index of the block's first word. A block of `n`-bit differences has `n` words.
    first_word: u32,
}

/// Each value is stored as its difference from the minimum of its block, in the fewest bits.
#[derive(Debug)]
pub(super) struct PackedArray {
    /// Ends with an entry that only marks the end of the last block.
    blocks: Box<[Block]>,
    /// Ends with two words of padding.
    words: Box<[u32]>,
    length: usize,
}

impl PackedArray {
    pub fn new(values: impl IntoIterator<Item = u32>) -> Self {
        let values: Vec<u32> = values.into_iter().collect();
        let (mut blocks, mut words) = (Vec::new(), Vec::new());
        for block in values.chunks(BLOCK_LENGTH) {
            let min_value = block.iter().fold(u32::MAX, |min_value, &value| min_value.min(value));
            let bit_count =
                (u32::BITS - block.iter().fold(0, |bits, value| bits | (value - min_value)).leading_zeros()) as usize;
            let mut block_words = [0; BLOCK_LENGTH + 1];
            for (index, value) in block.iter().enumerate() {
                let (word_index, bits) =
                    (index * bit_count / 32, u64::from(value - min_value) << (index * bit_count % 32));
                block_words[word_index] |= bits as u32;
                block_words[word_index + 1] |= (bits >> 32) as u32;
            }
            blocks.push(Block { min_value, first_word: words.len() as u32 });
            words.extend(&block_words[..bit_count]);
        }
        blocks.push(Block { min_value: 0, first_word: words.len() as u32 });
        words.extend([0, 0]);
        Self { blocks: blocks.into(), words: words.into(), length: values.len() }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn memory_size(&self) -> usize {
        size_of_val(&*self.blocks) + size_of_val(&*self.words)
    }

    /// `index` is less than the length.
    pub fn get(&self, index: usize) -> u32 {
        let (block, next_block) = (&self.blocks[index / BLOCK_LENGTH], &self.blocks[index / BLOCK_LENGTH + 1]);
        let bit_count = next_block.first_word - block.first_word;
        let first_bit = index % BLOCK_LENGTH * bit_count as usize;
        let words = &self.words[block.first_word as usize + first_bit / 32..];
        let bits = (u64::from(words[0]) | u64::from(words[1]) << 32) >> (first_bit % 32);
        block.min_value + (bits & ((1 << bit_count) - 1)) as u32
    }

    /// Returns the first of `indexes` whose value fails `predicate`, as [`slice::partition_point`] does.
    pub fn partition_point(&self, mut indexes: Range<usize>, predicate: impl Fn(u32) -> bool) -> usize {
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            indexes = if predicate(self.get(middle)) { middle + 1..indexes.end } else { indexes.start..middle };
        }
        indexes.start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_width_preserves_its_values() {
        for bit_count in 0..=32 {
            let mask = ((1u64 << bit_count) - 1) as u32;
            let values: Vec<u32> = (0..77u32).map(|index| !(index.wrapping_mul(0x9e37_79b9) & mask)).collect();
            let array = PackedArray::new(values.iter().copied());
            assert_eq!((0..array.len()).map(|index| array.get(index)).collect::<Vec<_>>(), values);
        }
    }

    #[test]
    fn partition_point_equals_that_of_a_slice() {
        let values: Vec<u32> = (0..100).map(|index| index / 3 * 5).collect();
        let array = PackedArray::new(values.iter().copied());
        for limit in 0..170 {
            assert_eq!(
                array.partition_point(0..100, |value| value < limit),
                values.partition_point(|&value| value < limit)
            );
        }
    }
}
