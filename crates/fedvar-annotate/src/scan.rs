//! The first read of a file, which finds its variants.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use fedvar_lists::{ListError, StatedAssembly, identify_header_assembly};
use indicatif::ProgressBar;

use crate::alleles::{Allele, Columns};
use crate::header::{Header, LineKind, split_terminator};
use crate::input::{Chunk, InputFile};
use crate::sorter::{SentVariant, VariantSorter};
use crate::store::AnnotationStore;
use crate::{OutputFormat, bcf};

pub struct ScannedFile {
    pub(crate) input: InputFile,
    /// For an output in BCF, it also declares what only the records name.
    pub(crate) header: Header,
    pub(crate) format: OutputFormat,
    /// By [`SentVariant::contig_index`].
    pub(crate) contig_names: Vec<String>,
    pub(crate) variants: VariantSorter,
    pub(crate) store: AnnotationStore,
    /// The index of each chunk's first variant, and then the number of variants.
    pub(crate) first_indexes: Vec<u64>,
    pub(crate) invalid_allele_count: u64,
    pub stated_assembly: StatedAssembly,
}

#[derive(Default)]
struct ScannedChunk {
    /// Each run of variants on one contig. They lack their indexes.
    runs: Vec<(String, Vec<SentVariant>)>,
    invalid_allele_count: u64,
    undeclared_ids: BTreeSet<(LineKind, Vec<u8>)>,
    /// A genotype of a BCF file has a phased first allele.
    has_leading_phase: bool,
}

impl ScannedChunk {
    fn add_variants(&mut self, columns: &Columns<'_>) {
        for (alternate_index, allele) in columns.list_alleles().enumerate() {
            self.invalid_allele_count += u64::from(matches!(allele, Allele::Invalid));
            let Allele::Variant { position, reference, alternate } = allele else { continue };
            let alleles = columns.format_alleles(alternate_index, position, reference, alternate);
            let variant = SentVariant { contig_index: 0, position, index: 0, alleles };
            match self.runs.last_mut().filter(|(name, _)| name.as_bytes() == columns.contig) {
                Some((_, variants)) => variants.push(variant),
                None => self.runs.push((String::from_utf8_lossy(columns.contig).into(), vec![variant])),
            }
        }
    }
}

fn scan_chunk(chunk: &Chunk, header: &Header, format: OutputFormat) -> Result<ScannedChunk> {
    let (mut scanned, mut site_text) = (ScannedChunk::default(), Vec::new());
    chunk.visit_records(|record| {
        let line =
            if header.is_bcf { bcf::format_site(record, header, &mut site_text)? } else { split_terminator(record).0 };
        let Some(columns) = Columns::parse(line)? else { return Ok(()) };
        if !header.is_bcf && line.len() == record.len() && header.sample_count > 0 {
            let column_count = memchr::memchr_iter(b'\t', columns.samples).count();
            ensure!(column_count > header.sample_count, "it lacks columns and a line break, so the file is truncated");
        }
        scanned.add_variants(&columns);
        if format != OutputFormat::Bcf && header.is_bcf && header.has_leading_phase && !scanned.has_leading_phase {
            scanned.has_leading_phase = bcf::has_leading_phase(record, header)?;
        }
        if format == OutputFormat::Bcf && !header.is_bcf {
            let ids = bcf::list_ids(&columns).filter(|&(kind, id)| header.find_definition(kind, id).is_none());
            scanned.undeclared_ids.extend(ids.map(|(kind, id)| (kind, id.to_vec())));
        }
        Ok(())
    })?;
    Ok(scanned)
}

impl ScannedFile {
    /// Reads all of `path`. Its temporary files in `temporary_directory` have no names, so no failure leaves them.
    pub fn scan(path: &Path, format: OutputFormat, temporary_directory: &Path, progress: &ProgressBar) -> Result<Self> {
        let create_file = || {
            let file = tempfile::tempfile_in(temporary_directory);
            file.with_context(|| format!("cannot create a file in {}", temporary_directory.display()))
        };
        let (mut variants, store) = (VariantSorter::new(create_file()?), AnnotationStore(create_file()?));
        let input = InputFile::open(path, temporary_directory)?;
        let (mut header, reader) = input.read_header(progress)?;
        let stated_assembly = identify_header_assembly(header.list_lines()).map_err(|error| match error {
            ListError::AmbiguousAssembly(first, second) => {
                anyhow!("its header names assemblies {first} and {second}; state the right one in ##reference alone")
            }
            error => error.into(),
        })?;
        let (mut contig_names, mut contig_indexes) = (Vec::new(), BTreeMap::new());
        let (mut first_indexes, mut index, mut invalid_allele_count) = (vec![0], 0, 0);
        let (mut undeclared_ids, mut has_leading_phase) = (BTreeSet::new(), false);
        let add_chunk = |chunk: ScannedChunk| {
            for (name, run) in chunk.runs {
                let contig_index = *contig_indexes.entry(name).or_insert_with_key(|name: &String| {
                    contig_names.push(name.clone());
                    contig_names.len() as u32 - 1
                });
                for variant in run {
                    variants.push_variant(SentVariant { contig_index, index, ..variant })?;
                    index += 1;
                }
            }
            first_indexes.push(index);
            invalid_allele_count += chunk.invalid_allele_count;
            undeclared_ids.extend(chunk.undeclared_ids);
            has_leading_phase |= chunk.has_leading_phase;
            Ok(())
        };
        reader.map_chunks(|chunk| scan_chunk(chunk, &header, format), add_chunk)?;
        variants.write_run()?;
        // htslib before 1.22 never phases a first allele, whatever the version in the header.
        header.has_leading_phase &= has_leading_phase || !header.is_bcf;
        for (kind, id) in undeclared_ids {
            header.append_line(&kind.format_default_line(&String::from_utf8_lossy(&id)));
        }
        Ok(Self {
            input,
            header,
            format,
            contig_names,
            variants,
            store,
            first_indexes,
            invalid_allele_count,
            stated_assembly,
        })
    }

    /// Returns the number of variants that will be sent.
    pub fn count_variants(&self) -> u64 {
        *self.first_indexes.last().expect("it starts with 0")
    }
}
