//! The receivers of response bodies.

use std::fs::File;
use std::io::{self, Seek, Write};

/// Receives the body of each attempt of one request. An error of either method ends the request.
pub trait BodySink: Send {
    /// Precedes the first chunk of each attempt.
    fn restart_body(&mut self) -> io::Result<()>;

    fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()>;
}

impl BodySink for Vec<u8> {
    fn restart_body(&mut self) -> io::Result<()> {
        self.clear();
        Ok(())
    }

    fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.write_all(chunk)
    }
}

impl BodySink for File {
    fn restart_body(&mut self) -> io::Result<()> {
        self.set_len(0)?;
        self.rewind()
    }

    fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.write_all(chunk)
    }
}
