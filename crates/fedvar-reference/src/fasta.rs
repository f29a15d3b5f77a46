//! An indexed FASTA file, mapped into memory so that the nodes of a machine share its pages.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use fedvar_core::Digest;
use fedvar_core::catalog::{PinnedReference, ReferenceContig};
use fedvar_core::contig::ContigKey;
use fedvar_core::normalize::ContigSequence;
use memmap2::Mmap;
use rayon::prelude::*;

use crate::ReferenceError;

const HASH_BUFFER_SIZE: u64 = 1 << 20;

/// One line of the `.fai` file.
struct MappedContig {
    name: String,
    base_count: u64,
    offset: u64,
    line_base_count: u64,
    line_size: u64,
    map: Arc<Mmap>,
}

impl MappedContig {
    fn parse(line: &str, map: &Arc<Mmap>) -> anyhow::Result<Self> {
        let (name, numbers) = line.split_once('\t').context("expected five fields")?;
        let numbers = numbers.split('\t').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        let [base_count, offset, line_base_count, line_size] = numbers[..] else { bail!("expected five fields") };
        ensure!(numbers.iter().all(|&number| number <= map.len() as u64), "a number exceeds the size of the file");
        ensure!(base_count > 0 && line_base_count > 0, "the sequence is empty");
        ensure!((line_base_count..=line_base_count + 2).contains(&line_size), "the line lengths are inconsistent");
        let contig = Self { name: name.into(), base_count, offset, line_base_count, line_size, map: map.clone() };
        let suffix = map.get(contig.compute_offset(base_count - 1) as usize + 1..).context("the file is truncated")?;
        let header =
            map[..offset as usize].strip_suffix(b"\n").and_then(|prefix| prefix.rsplit(|&byte| byte == b'\n').next());
        let header_name = header.and_then(|header| header.strip_prefix(b">")?.split(u8::is_ascii_whitespace).next());
        let is_followed_by_header = matches!(suffix.trim_ascii_start().first(), None | Some(b'>'));
        ensure!(header_name == Some(name.as_bytes()) && is_followed_by_header, "it does not match the file");
        Ok(contig)
    }

    fn compute_offset(&self, base_index: u64) -> u64 {
        self.offset + base_index / self.line_base_count * self.line_size + base_index % self.line_base_count
    }

    /// Hashes the upper-case bases. It reads `file`, so that the map does not become resident.
    fn hash_bases(&self, file: &File) -> anyhow::Result<Digest> {
        let mut hasher = blake3::Hasher::new();
        let (mut buffer, mut bases) = (Vec::new(), Vec::new());
        for start in (0..self.base_count).step_by(HASH_BUFFER_SIZE as usize) {
            let end = (start + HASH_BUFFER_SIZE).min(self.base_count);
            buffer.resize((self.compute_offset(end - 1) + 1 - self.compute_offset(start)) as usize, 0);
            file.read_exact_at(&mut buffer, self.compute_offset(start))?;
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

impl ContigSequence for MappedContig {
    fn base_count(&self) -> u64 {
        self.base_count
    }

    fn get_base(&self, position: u64) -> Option<u8> {
        let base_index = position.checked_sub(1).filter(|&index| index < self.base_count)?;
        Some(self.map[self.compute_offset(base_index) as usize].to_ascii_uppercase())
    }
}

pub struct Reference {
    contigs: BTreeMap<ContigKey, MappedContig>,
    digest: Digest,
}

impl Reference {
    /// Opens and hashes the uncompressed FASTA file at `path`, with its index at `path` plus `.fai`.
    pub fn open_local(path: &Path) -> Result<Self, ReferenceError> {
        Self::open(path, &path.with_added_extension("fai")).map_err(|cause| ReferenceError::new(path.display(), cause))
    }

    pub(crate) fn open(path: &Path, index_path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        let index = std::fs::read_to_string(index_path).context("cannot read the .fai index (run samtools faidx)")?;
        // SAFETY: The operator must not modify a registered reference in place. The store checks
        // the modification time, and all bytes are valid values for the code that reads the map.
        let map = Arc::new(unsafe { Mmap::map(&file) }?);
        let mut contigs = BTreeMap::new();
        for (line_index, line) in index.lines().enumerate() {
            let contig =
                MappedContig::parse(line, &map).with_context(|| format!("invalid .fai line {}", line_index + 1))?;
            if let Some(other) = contigs.insert(ContigKey::new(&contig.name), contig) {
                bail!("two contigs are spellings of {}", other.name);
            }
        }
        ensure!(!contigs.is_empty(), "the .fai index is empty");
        let hashes = contigs.par_iter().map(|(key, contig)| Ok((key, contig.hash_bases(&file)?)));
        let digest = blake3::hash(&fedvar_core::codec::encode(&hashes.collect::<anyhow::Result<Vec<_>>>()?)).into();
        Ok(Self { contigs, digest })
    }

    pub fn get_contig(&self, contig: &ContigKey) -> Option<&dyn ContigSequence> {
        self.contigs.get(contig).map(|contig| contig as _)
    }

    /// Depends on the bases and contig keys only, not on their case, order or line length.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn pin(&self, url: &str) -> PinnedReference {
        let describe =
            |contig: &MappedContig| ReferenceContig { name: contig.name.clone(), base_count: contig.base_count };
        let contigs = self.contigs.iter().map(|(key, contig)| (key.clone(), describe(contig))).collect();
        PinnedReference { url: url.into(), digest: self.digest, contigs }
    }
}
