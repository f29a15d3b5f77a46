//! Hashes the whole source file behind the decoder, while its bytes are in the page cache.

use std::sync::OnceLock;
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result};
use fedvar_formats::summary::{compute_sampled_digest, list_content_chunks};
use fedvar_protocol::Digest;
use rayon::ThreadPool;

use crate::SourceFile;

/// Hashes each chunk on `pool` once one of `decoded_offsets` has passed it. The last must be `file_size`.
pub fn compute_content_digest(
    file: &SourceFile,
    file_size: u64,
    pool: &ThreadPool,
    decoded_offsets: Receiver<u64>,
) -> Result<Digest> {
    let digests: Vec<OnceLock<Result<Digest>>> = list_content_chunks(file_size).map(|_| OnceLock::new()).collect();
    pool.in_place_scope_fifo(|tasks| {
        let mut decoded_offset = 0;
        for (range, digest) in list_content_chunks(file_size).zip(&digests) {
            while decoded_offset < range.end {
                match decoded_offsets.recv() {
                    Ok(offset) => decoded_offset = offset,
                    // The summary has failed, so the digest is not needed.
                    Err(_) => return,
                }
            }
            tasks
                .spawn_fifo(move |_| drop(digest.set(file.read_bytes(range).map(|bytes| blake3::hash(&bytes).into()))));
        }
    });
    let digests = digests.into_iter().map(|digest| digest.into_inner().context("a chunk was not hashed")?);
    Ok(compute_sampled_digest(digests.collect::<Result<Vec<_>>>()?))
}
