//! Divides the interval of a page into chunks, each of which is decoded by itself.

use fedvar_genome::interval::Interval;

use super::bits::PackedArray;

/// The table has, for each chunk, its distance from the start of the page and its offset. The chunks follow it.
#[derive(Default)]
pub(super) struct ChunkWriter {
    entries: Vec<u64>,
    pub content: Vec<u8>,
}

impl ChunkWriter {
    /// The first chunk has the `distance` 0.
    pub fn start_chunk(&mut self, distance: u64) {
        self.entries.extend([distance, self.content.len() as u64]);
    }

    pub fn finish(mut self, output: &mut Vec<u8>) {
        PackedArray::encode(&self.entries, output);
        output.append(&mut self.content);
    }
}

#[derive(Clone, Copy)]
pub(super) struct ChunkTable<'a> {
    interval: Interval,
    entries: PackedArray<'a>,
    content: &'a [u8],
}

impl<'a> ChunkTable<'a> {
    /// The last chunk ends with `interval`, and with `input`.
    #[inline]
    pub fn parse(interval: Interval, mut input: &'a [u8]) -> Option<Self> {
        let entries = PackedArray::parse(&mut input).filter(|entries| entries.length >= 2)?;
        Some(Self { interval, entries, content: input })
    }

    /// Returns the index of the chunk that has `position`.
    #[inline]
    pub fn find_chunk(&self, position: u64) -> usize {
        /// In a genome, interpolation misses by fewer chunks, and saves the cache misses of a binary search.
        const INTERPOLATION_MARGIN: usize = 8;
        let (distance, last_index) = (position.saturating_sub(self.interval.start), self.entries.length / 2 - 1);
        let get_distance = |index: usize| self.entries.get_value(2 * index).unwrap_or(u64::MAX);
        let last_distance = get_distance(last_index);
        if distance >= last_distance {
            return last_index;
        }
        let guess = (distance as f32 / last_distance as f32 * last_index as f32) as usize;
        let (low, high) = (guess.saturating_sub(INTERPOLATION_MARGIN), last_index.min(guess + INTERPOLATION_MARGIN));
        let is_bracketed = low < high && (get_distance(low)..get_distance(high)).contains(&distance);
        let (mut index, mut length) = if is_bracketed { (low, high - low) } else { (0, last_index) };
        while length > 1 {
            let half = length / 2;
            index += if get_distance(index + half) <= distance { half } else { 0 };
            length -= half;
        }
        index
    }

    /// Returns the interval and the content of a chunk, or `None` if there is none or the table is malformed.
    #[inline]
    pub fn get_chunk(&self, index: usize) -> Option<(Interval, &'a [u8])> {
        let start = self.interval.start + self.entries.get_value(2 * index)?;
        let end = match self.entries.get_value(2 * index + 2) {
            Some(distance) => (self.interval.start + distance).checked_sub(1)?,
            None => self.interval.end,
        };
        let end_offset = self.entries.get_value(2 * index + 3).map_or(self.content.len(), |offset| offset as usize);
        let content = self.content.get(self.entries.get_value(2 * index + 1)? as usize..end_offset)?;
        (start <= end && end <= self.interval.end).then_some((Interval::new(start, end), content))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_position_is_found_in_its_chunk() {
        let even_distances = Vec::from_iter((0..100).map(|index| 7 * index));
        for distances in [vec![0], even_distances, Vec::from_iter((0..40).map(|index| index * index * index))] {
            let (mut writer, mut bytes) = (ChunkWriter::default(), Vec::new());
            for (index, &distance) in (0u8..).zip(&distances) {
                writer.start_chunk(distance);
                writer.content.push(index);
            }
            writer.finish(&mut bytes);
            let table = ChunkTable::parse(Interval::new(50, 70_000), &bytes).unwrap();
            for position in 50..=70_000 {
                let index = table.find_chunk(position);
                let (interval, content) = table.get_chunk(index).unwrap();
                assert!(interval.contains(Interval::new(position, position)) && content == [index as u8], "{position}");
            }
        }
    }
}
