//! An indexed FASTA file, read on demand through one small page for each thread.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use fedvar_consequence::{TranscriptModel, TranslationError};
use fedvar_genome::contig::{ContigKey, PaddedContigKey};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{PinnedReference, ReferenceContig};
use rayon::prelude::*;

use crate::ReferenceError;
use crate::fasta_file::FastaFile;
use crate::packed::PackedBases;
use crate::transcript_models::TranscriptModels;

const HASH_BUFFER_SIZE: u64 = 1 << 20;

/// The most bytes before a sequence that are searched for its header, and after it for the next one.
const MAX_HEADER_SIZE: u64 = 4096;

/// One line of the `.fai` file.
struct IndexedContig {
    name: String,
    base_count: u64,
    offset: u64,
    line_base_count: u64,
    line_size: u64,
    file: Arc<FastaFile>,
    packed_bases: PackedBases,
}

impl IndexedContig {
    fn parse(line: &str, file: &Arc<FastaFile>) -> anyhow::Result<Self> {
        let (name, numbers) = line.split_once('\t').context("expected five fields")?;
        let numbers = numbers.split('\t').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        let [base_count, offset, line_base_count, line_size] = numbers[..] else { bail!("expected five fields") };
        ensure!(numbers.iter().all(|&number| number <= file.size), "a number exceeds the size of the file");
        ensure!(base_count > 0 && line_base_count > 0, "the sequence is empty");
        ensure!((line_base_count..=line_base_count + 2).contains(&line_size), "the line lengths are inconsistent");
        let contig = Self {
            name: name.into(),
            base_count,
            offset,
            line_base_count,
            line_size,
            file: file.clone(),
            packed_bases: PackedBases::default(),
        };
        let end = contig.compute_offset(base_count - 1) + 1;
        ensure!(end <= file.size, "the file is truncated");
        let (mut prefix, mut suffix) = (Vec::new(), Vec::new());
        file.read_range(offset.saturating_sub(MAX_HEADER_SIZE)..offset, &mut prefix)?;
        file.read_range(end..end + MAX_HEADER_SIZE, &mut suffix)?;
        let header = prefix.strip_suffix(b"\n").and_then(|prefix| prefix.rsplit(|&byte| byte == b'\n').next());
        let header_name = header.and_then(|header| header.strip_prefix(b">")?.split(u8::is_ascii_whitespace).next());
        let is_followed_by_header = matches!(suffix.trim_ascii_start().first(), None | Some(b'>'));
        ensure!(header_name == Some(name.as_bytes()) && is_followed_by_header, "it does not match the file");
        Ok(contig)
    }

    fn compute_offset(&self, base_index: u64) -> u64 {
        self.offset + base_index / self.line_base_count * self.line_size + base_index % self.line_base_count
    }

    /// Hashes the upper-case bases.
    fn hash_bases(&self) -> anyhow::Result<Digest> {
        let mut hasher = blake3::Hasher::new();
        let (mut buffer, mut bases) = (Vec::new(), Vec::new());
        for start in (0..self.base_count).step_by(HASH_BUFFER_SIZE as usize) {
            let end = (start + HASH_BUFFER_SIZE).min(self.base_count);
            self.file.read_range(self.compute_offset(start)..self.compute_offset(end - 1) + 1, &mut buffer)?;
            let first_line_size = (self.line_size - start % self.line_base_count).min(buffer.len() as u64);
            let (first_line, other_lines) = buffer.split_at(first_line_size as usize);
            let first_base_count = (self.line_base_count - start % self.line_base_count).min(first_line_size);
            bases.clear();
            bases.extend_from_slice(&first_line[..first_base_count as usize]);
            for line in other_lines.chunks(self.line_size as usize) {
                bases.extend_from_slice(&line[..line.len().min(self.line_base_count as usize)]);
            }
            bases.make_ascii_uppercase();
            // A fold without an early exit is vectorized.
            let has_only_letters = bases.iter().fold(true, |result, base| result & base.is_ascii_uppercase());
            ensure!(has_only_letters, "contig {} has a byte that is not a base, or its index is stale", self.name);
            hasher.update(&bases);
        }
        Ok(hasher.finalize().into())
    }
}

impl ContigSequence for IndexedContig {
    fn base_count(&self) -> u64 {
        self.base_count
    }

    fn get_base(&self, position: u64) -> Option<u8> {
        let base_index = position.checked_sub(1).filter(|&index| index < self.base_count)?;
        let base =
            self.packed_bases.get_base(base_index as usize, |index, length| self.read_bases_after(index, length));
        Some(base.unwrap_or_else(|| self.file.read_byte(self.compute_offset(base_index)).to_ascii_uppercase()))
    }

    /// Panics like [`FastaFile::read_byte`].
    fn read_bases_after(&self, position: u64, length: usize) -> Vec<u8> {
        let end = position.saturating_add(length as u64).min(self.base_count);
        if position >= end {
            return Vec::new();
        }
        let mut bytes = self.file.read_bytes(self.compute_offset(position)..self.compute_offset(end - 1) + 1);
        bytes.make_ascii_uppercase();
        bytes.retain(u8::is_ascii_uppercase);
        bytes
    }
}

pub struct Reference {
    contigs: BTreeMap<ContigKey, IndexedContig>,
    digest: Digest,
    file: Arc<FastaFile>,
    transcript_models: TranscriptModels,
}

impl Reference {
    /// Opens and hashes the uncompressed FASTA file at `path`, with its index at `path` plus `.fai`.
    ///
    /// It keeps up to 256 MiB of the bases that are read, for a command that decodes many files.
    pub fn open_local(path: &Path) -> Result<Self, ReferenceError> {
        let reference = Self::open(path, &path.with_added_extension("fai"));
        let mut reference = reference.map_err(|cause| ReferenceError::new(path.display(), cause))?;
        let page_count = Arc::default();
        for contig in reference.contigs.values_mut() {
            contig.packed_bases = PackedBases::new(contig.base_count, Arc::clone(&page_count));
        }
        Ok(reference)
    }

    pub(crate) fn open(path: &Path, index_path: &Path) -> anyhow::Result<Self> {
        let file = Arc::new(FastaFile::open(path)?);
        let mut magic = Vec::new();
        std::fs::File::open(path)?.take(2).read_to_end(&mut magic)?;
        ensure!(magic != [0x1f, 0x8b], "it is compressed; decompress it (bgzip -d), and run samtools faidx");
        let index = std::fs::read_to_string(index_path).context("cannot read the .fai index (run samtools faidx)")?;
        let mut contigs = BTreeMap::new();
        for (line_index, line) in index.lines().enumerate() {
            let contig =
                IndexedContig::parse(line, &file).with_context(|| format!("invalid .fai line {}", line_index + 1))?;
            if let Some(other) = contigs.insert(ContigKey::new(&contig.name), contig) {
                bail!("two contigs are spellings of {}", other.name);
            }
        }
        ensure!(!contigs.is_empty(), "the .fai index is empty");
        let hashes =
            contigs.par_iter().map(|(_, contig)| Ok((PaddedContigKey::new(&contig.name), contig.hash_bases()?)));
        let mut hashes = hashes.collect::<anyhow::Result<Vec<_>>>()?;
        hashes.sort_unstable();
        let digest = blake3::hash(&fedvar_protocol::codec::encode(&hashes)).into();
        Ok(Self { contigs, digest, file, transcript_models: TranscriptModels::new() })
    }

    /// Returns whether the file has changed, so that its holder must open the reference again.
    pub fn is_stale(&self) -> bool {
        self.file.is_stale()
    }

    /// Returns whether a read or [`Self::is_stale`] has found that. It makes no system call.
    #[inline]
    pub fn is_known_stale(&self) -> bool {
        self.file.is_known_stale()
    }

    pub fn get_contig(&self, contig: &ContigKey) -> Option<&dyn ContigSequence> {
        self.contigs.get(contig).map(|contig| contig as _)
    }

    /// Returns `transcript` with its translation, or `None` if the reference lacks `contig`.
    pub fn translate_transcript(
        &self,
        contig: &ContigKey,
        transcript: &Transcript,
    ) -> Option<Result<Arc<TranscriptModel>, TranslationError>> {
        Some(self.transcript_models.get_model(contig, transcript, self.get_contig(contig)?))
    }

    /// Depends on the bases and contig keys only, not on their case, order or line length.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn pin(&self, url: &str) -> PinnedReference {
        let describe =
            |contig: &IndexedContig| ReferenceContig { name: contig.name.clone(), base_count: contig.base_count };
        let contigs = self.contigs.iter().map(|(key, contig)| (key.clone(), describe(contig))).collect();
        PinnedReference { url: url.into(), digest: self.digest, contigs }
    }
}
