//! Reads the intact batches of a damaged fjall journal. fjall's own recovery ends at the first damaged byte.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::WriteSequence;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const BLOCK_SIZE: usize = 64 << 10;

/// Returns the content of `path`, with one zero byte for each unreadable or zeroed block. A journal is a sparse file.
pub fn read_journal(path: &Path) -> io::Result<Vec<u8>> {
    let (file, mut content) = (fs::File::open(path)?, Vec::new());
    let (file_size, mut buffer, zeros) = (file.metadata()?.len() as usize, vec![0; BLOCK_SIZE], vec![0; BLOCK_SIZE]);
    for offset in (0..file_size).step_by(BLOCK_SIZE) {
        let block = &mut buffer[..BLOCK_SIZE.min(file_size - offset)];
        let has_data = file.read_exact_at(block, offset as u64).is_ok() && !zeros.starts_with(block);
        content.extend_from_slice(if has_data { block } else { &[0] });
    }
    Ok(content)
}

/// Returns the writes and the size of the batch at the start of `content`, if its checksum is correct.
fn parse_batch(content: &[u8]) -> Option<(WriteSequence, usize)> {
    // The item count and the sequence number are outside the checksum.
    let payload = content.strip_prefix(&[START_TAG])?.get(12..)?;
    let (mut rest, mut items) = (payload, Vec::new());
    while let Some(mut item) = rest.strip_prefix(&[ITEM_TAG]) {
        let (is_removal, is_compressed) = (item.try_get_u8().ok()? != 0, item.try_get_u8().ok()? != 0);
        let (_keyspace_id, key_size) = (item.try_get_u64_le().ok()?, item.try_get_u16_le().ok()? as usize);
        let (value_size, stored_size) = (item.try_get_u32_le().ok()? as usize, item.try_get_u32_le().ok()? as usize);
        let (key, value) = (item.split_off(..key_size)?, item.split_off(..stored_size)?);
        items.push((key, (!is_removal).then_some(value), is_compressed.then_some(value_size)));
        rest = item;
    }
    let payload = &payload[..payload.len() - rest.len()];
    rest = rest.strip_prefix(&[END_TAG])?;
    let checksum = rest.try_get_u64_le().ok()?;
    rest = rest.strip_prefix(b"FJL\x03").filter(|_| xxh3_64(payload) == checksum)?;
    let mut writes = WriteSequence::new();
    for (key, value, uncompressed_size) in items {
        let value = match value.zip(uncompressed_size) {
            Some((value, size)) => Some(lz4_flex::decompress(value, size).ok()?.into()),
            None => value.map(Bytes::copy_from_slice),
        };
        writes.push((Bytes::copy_from_slice(key), value));
    }
    Some((writes, content.len() - rest.len()))
}

/// Returns one sequence for each range of adjacent intact batches, with the writes to all tables.
pub fn parse_journal(content: &[u8]) -> Vec<WriteSequence> {
    let (mut sequences, mut offset) = (Vec::new(), 0);
    while offset < content.len() {
        let mut sequence = WriteSequence::new();
        while let Some((writes, size)) = parse_batch(&content[offset..]) {
            sequence.extend(writes);
            offset += size;
        }
        sequences.extend((!sequence.is_empty()).then_some(sequence));
        offset += 1;
    }
    sequences
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, FjallDisk, Table};

    #[test]
    fn flipped_bit_removes_only_its_batch_and_splits_the_sequence() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallDisk::new(directory.path()).unwrap().open_store("log", &[Table::Log]).unwrap();
        // fjall compresses the second value.
        let values = [Some(Bytes::from("value")), Some(vec![7; 5_000].into()), None];
        let writes: WriteSequence = ["a", "b", "c"].map(Bytes::from).into_iter().zip(values).collect();
        for (key, value) in writes.clone() {
            store.write(vec![(Table::Log, key, value)]).unwrap();
        }
        store.sync().unwrap();
        let mut content = read_journal(&directory.path().join("log/0.jnl")).unwrap();
        content.truncate(content.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        let mut results = std::collections::BTreeSet::new();
        for bit_index in 0..8 * content.len() {
            let mut content = content.clone();
            content[bit_index / 8] ^= 1 << (bit_index % 8);
            let mut sequences = parse_journal(&content);
            sequences.iter_mut().for_each(|sequence| sequence.retain(|(key, _)| key.len() == 1));
            results.insert(sequences);
        }
        let expected = [vec![&writes[..]], vec![&writes[1..]], vec![&writes[..1], &writes[2..]], vec![&writes[..2]]];
        assert_eq!(results, expected.map(|sequences| Vec::from_iter(sequences.into_iter().map(<[_]>::to_vec))).into());
    }
}
