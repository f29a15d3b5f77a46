//! Continues a repeated download on a stream that cannot be rewound.

use std::io::{self, Write};

use blake3::Hasher;
use fedvar_client::BodySink;

/// Skips the bytes that an earlier attempt wrote, and continues only if they are the same.
pub struct ResumableWriter<W> {
    writer: W,
    written_hash: Hasher,
    /// The hash of the current attempt, until it has repeated all written bytes.
    repeated_hash: Option<Hasher>,
}

impl<W> ResumableWriter<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, written_hash: Hasher::new(), repeated_hash: None }
    }

    /// Fails unless the current attempt started with all written bytes.
    pub fn check_repetition(&self) -> io::Result<()> {
        if self.repeated_hash.as_ref().is_some_and(|hash| hash.finalize() != self.written_hash.finalize()) {
            return Err(io::Error::other("the download was interrupted, and its repetition has other content"));
        }
        Ok(())
    }
}

impl<W: Write + Send> BodySink for ResumableWriter<W> {
    fn restart_body(&mut self) -> io::Result<()> {
        self.repeated_hash = Some(Hasher::new());
        Ok(())
    }

    fn write_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        if let Some(hash) = &mut self.repeated_hash {
            let remaining_size = self.written_hash.count() - hash.count();
            let repeated_bytes;
            (repeated_bytes, chunk) = chunk.split_at(chunk.len().min(remaining_size as usize));
            hash.update(repeated_bytes);
            if chunk.is_empty() {
                return Ok(());
            }
            self.check_repetition()?;
            self.repeated_hash = None;
        }
        self.written_hash.update(chunk);
        self.writer.write_all(chunk)?;
        self.writer.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_attempts(attempts: &[&str]) -> io::Result<Vec<u8>> {
        let mut sink = ResumableWriter::new(Vec::new());
        for attempt in attempts {
            sink.restart_body()?;
            attempt.as_bytes().chunks(2).try_for_each(|chunk| sink.write_chunk(chunk))?;
        }
        sink.check_repetition().map(|()| sink.writer)
    }

    #[test]
    fn only_an_equal_repetition_continues() {
        assert_eq!(write_attempts(&["abc", "a", "abcd", "abcdef", "abcdef"]).unwrap(), b"abcdef");
        for repetition in ["xbcdef", "abx", "ab", ""] {
            assert!(write_attempts(&["abc", repetition]).is_err(), "{repetition}");
        }
    }
}
