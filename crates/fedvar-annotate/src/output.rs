//! The second read of a file, which writes its copy.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fedvar_formats::bgzf::{EOF_MARKER, MAX_DATA_SIZE, compress_block};
use indicatif::ProgressBar;
use itertools::Itertools;

use crate::alleles::{Allele, Columns};
use crate::header::split_terminator;
use crate::input::Chunk;
use crate::{AnnotatedFile, ScannedFile, bcf, info};

const COMPRESSION_LEVEL: i32 = 4;
const CHANGED_FILE_MESSAGE: &str = "the file changed while it was annotated";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputFormat {
    Vcf,
    /// In BGZF, so that it can be indexed.
    CompressedVcf,
    Bcf,
}

impl OutputFormat {
    pub fn from_path(path: &Path) -> Result<Self> {
        match &*path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase() {
            "vcf" | "gvcf" => Ok(Self::Vcf),
            "gz" | "bgz" if path.with_extension("").extension().is_none_or(|inner| inner != "bcf") => {
                Ok(Self::CompressedVcf)
            }
            "bcf" => Ok(Self::Bcf),
            _ => bail!("output {} does not end in .vcf, .vcf.gz, .vcf.bgz or .bcf", path.display()),
        }
    }

    fn compress(self, content: Vec<u8>) -> Vec<u8> {
        if self == Self::Vcf {
            return content;
        }
        let mut blocks = Vec::new();
        content.chunks(MAX_DATA_SIZE).for_each(|data| compress_block(data, COMPRESSION_LEVEL, &mut blocks));
        blocks
    }
}

impl ScannedFile {
    fn annotate_chunk(&self, chunk: &Chunk) -> Result<Vec<u8>> {
        let Some(&[start, end]) = self.first_indexes.get(chunk.index..chunk.index + 2) else {
            bail!(CHANGED_FILE_MESSAGE)
        };
        let (header, mut stored_annotations) = (&self.header, self.store.read_annotations(start..end)?.into_iter());
        let (mut output, mut line_text, mut annotated_text, mut annotations) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        chunk.visit_records(|record| {
            let (line, terminator) = match (header.is_bcf, self.format) {
                (false, _) => split_terminator(record),
                (true, OutputFormat::Bcf) => (bcf::format_site(record, header, &mut line_text)?, &b""[..]),
                (true, _) => (bcf::format_record(record, header, &mut line_text)?, &b"\n"[..]),
            };
            let Some(columns) = Columns::parse(line)? else {
                ensure!(!header.is_bcf, "its contig's name starts with #");
                output.extend(if self.format == OutputFormat::Bcf { &[] } else { record });
                return Ok(());
            };
            annotations.clear();
            for allele in columns.list_alleles() {
                let is_sent = matches!(allele, Allele::Variant { .. });
                annotations.push(if is_sent { stored_annotations.next().context(CHANGED_FILE_MESSAGE)? } else { None });
            }
            annotated_text.clear();
            match (header.is_bcf, self.format) {
                (true, OutputFormat::Bcf) if annotations.is_empty() => output.extend(record),
                (true, OutputFormat::Bcf) => {
                    info::append_entries(&annotations, &mut annotated_text);
                    bcf::append_with_entries(record, header, &annotated_text, &mut output)?;
                }
                (false, OutputFormat::Bcf) => {
                    info::append_line(line, &columns, &annotations, &mut annotated_text);
                    let columns = Columns::parse(&annotated_text)?.expect("the line is a record");
                    bcf::encode_record(&columns, header, &mut output)
                        .context("BCF cannot hold it; write a VCF file")?;
                }
                _ => {
                    info::append_line(line, &columns, &annotations, &mut output);
                    output.extend(terminator);
                }
            }
            Ok(())
        })?;
        Ok(self.format.compress(output))
    }
}

impl AnnotatedFile {
    /// Returns what the values depend on, for the header.
    fn list_metadata(&self) -> Vec<(&'static str, String)> {
        let (summary, mut metadata) = (&self.summary, self.options.list_parameters());
        metadata.push(("state", if summary.incomplete_reasons.is_empty() { "complete" } else { "partial" }.into()));
        metadata.push(("matching", if summary.is_trimmed { "trimmed" } else { "normalized" }.into()));
        let id_lists = [
            ("incomplete_sites", summary.incomplete_reasons.keys().join(",")),
            ("stale_sites", summary.stale_ages_s.keys().join(",")),
            ("unconsulted_datasets", summary.unconsulted_reasons.keys().join(",")),
        ];
        metadata.extend(id_lists.into_iter().filter(|(_, ids)| !ids.is_empty()));
        metadata
    }

    /// Writes the whole copy. `progress` counts the bytes of the input.
    pub fn write(&mut self, mut output: impl Write, progress: &ProgressBar) -> Result<()> {
        let metadata = self.list_metadata();
        info::add_header_lines(&mut self.scanned.header, &metadata);
        let ScannedFile { input, header, format, .. } = &self.scanned;
        let encoded_header =
            if *format == OutputFormat::Bcf { header.encode_as_bcf()? } else { header.encode_as_vcf() };
        output.write_all(&format.compress(encoded_header))?;
        let (_, reader) = input.read_header(progress)?;
        reader.map_chunks(|chunk| self.scanned.annotate_chunk(chunk), |content| Ok(output.write_all(&content)?))?;
        if *format != OutputFormat::Vcf {
            output.write_all(&EOF_MARKER)?;
        }
        input.check_unchanged()
    }
}
