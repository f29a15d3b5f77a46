//! What the driver records of each query. Outcomes are compressed into temporary files, so that a run of any length
//! needs bounded memory, and checking costs the timed window nothing.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use fedvar_protocol::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::traffic::Arrival;

/// A larger document costs less to fetch again than to compress.
const MAX_RECORDED_SIZE: usize = 32 << 10;
const COMPRESSION_LEVEL: i32 = -1;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The body of a 200 response.
    Terminal(Bytes),
    /// A large body, which the checks fetch again.
    TerminalDigest { id: String, digest: u128 },
    /// The body of a 429 response, without the numbers that make equal causes differ.
    Busy(String),
    /// Another status, a transport error or the end of the run.
    Error(String),
}

/// Returns the ID of a query document, which is its first field unless a peer wrote it.
pub fn find_document_id(body: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Document {
        id: String,
    }
    match body.strip_prefix(br#"{"id":""#) {
        Some(text) => Some(String::from_utf8_lossy(text.split(|&byte| byte == b'"').next()?).into()),
        None => serde_json::from_slice::<Document>(body).ok().map(|document| document.id),
    }
}

impl Answer {
    pub fn from_terminal_document(body: Bytes) -> Self {
        match (body.len() > MAX_RECORDED_SIZE).then(|| find_document_id(&body)).flatten() {
            Some(id) => Self::TerminalDigest { id, digest: xxh3_128(&body) },
            None => Self::Terminal(body),
        }
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub arrival: Arrival,
    pub answer: Answer,
    /// From the scheduled send time to the last byte of the response.
    pub latency: Duration,
    /// How much later than scheduled the request was sent.
    pub send_delay: Duration,
    /// The ID of a 202 response.
    pub running_id: Option<String>,
}

impl Outcome {
    /// Returns the first ID that was acknowledged for the query.
    pub fn find_id(&self) -> Option<String> {
        self.running_id.clone().or_else(|| match &self.answer {
            Answer::Terminal(body) => find_document_id(body),
            Answer::TerminalDigest { id, .. } => Some(id.clone()),
            Answer::Busy(_) | Answer::Error(_) => None,
        })
    }
}

pub struct OutcomeWriter(zstd::Encoder<'static, BufWriter<File>>);

impl OutcomeWriter {
    /// Creates an unnamed file in `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory);
        let file = file.with_context(|| format!("cannot create a temporary file in {}", directory.display()))?;
        Ok(Self(zstd::Encoder::new(BufWriter::new(file), COMPRESSION_LEVEL)?))
    }

    pub fn write_outcome(&mut self, outcome: &Outcome) -> Result<()> {
        let bytes = codec::encode(outcome);
        self.0.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
        Ok(self.0.write_all(&bytes)?)
    }

    pub fn finish(self) -> Result<OutcomeReader> {
        let mut file = self.0.finish()?.into_inner()?;
        file.rewind()?;
        Ok(OutcomeReader(BufReader::new(zstd::Decoder::new(file)?)))
    }
}

/// Yields the outcomes of one writer in the order of their ends.
pub struct OutcomeReader(BufReader<zstd::Decoder<'static, BufReader<File>>>);

impl OutcomeReader {
    fn read_outcome(&mut self) -> Result<Option<Outcome>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut size = [0; size_of::<u32>()];
        self.0.read_exact(&mut size)?;
        let mut bytes = vec![0; u32::from_le_bytes(size) as usize];
        self.0.read_exact(&mut bytes)?;
        Ok(Some(codec::decode(&bytes)?))
    }
}

impl Iterator for OutcomeReader {
    type Item = Result<Outcome>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_outcome().transpose()
    }
}
