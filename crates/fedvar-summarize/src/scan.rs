//! Reads one source file whole, surveys it, and adds its calls to a run.

use anyhow::{Context, Result};
use fedvar_coverage::survey::SurveyedContig;
use fedvar_evaluate::{FileColumns, FileProfile, SampleNumbering, Strata};
use fedvar_formats::FileRecords;
use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::{RangeAssembler, RecordDecoder, Records, decode_consecutive_ranges};
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use rayon::ThreadPool;

use crate::assembly::Assembly;
use crate::local_file::{LocalContig, LocalFile};
use crate::parallel::map_in_order;
use crate::run::RunWriter;

/// How a file is decoded. Only its records show which mode is right, so a wrong guess starts the file again.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the file must be decoded in another mode")]
struct DecodingMode {
    has_people: bool,
    keeps_spans: bool,
}

pub struct Scanner<'a> {
    pub assembly: Assembly<'a>,
    pub pool: &'a ThreadPool,
    /// Returns how many pieces of the file may be in progress.
    pub get_piece_limit: &'a (dyn Fn() -> usize + Sync),
    /// Records in the pseudoautosomal regions of Y are also added to X.
    pub moves_regions: bool,
}

#[derive(Default)]
pub struct ScannedFile {
    /// Identifies its entries in the run.
    pub number: u32,
    /// Those with a record.
    pub contigs: Vec<SurveyedContig>,
    pub kinds: RecordKinds,
    /// 0 for a file that is read as sites-only.
    pub column_count: u32,
    pub has_sites_only_evidence: bool,
}

impl Scanner<'_> {
    /// `report_offset` receives the offset in `file` up to which records are decoded.
    pub fn scan_file(
        &self,
        file: &LocalFile,
        writer: &mut RunWriter,
        report_offset: &dyn Fn(u64),
    ) -> Result<ScannedFile> {
        let sample_count = file.header.sample_names.len() as u32;
        // The files of a lab come from one pipeline. Spans that are kept in vain are ignored.
        let mut mode = DecodingMode { has_people: true, keeps_spans: sample_count == 1 && writer.has_blocks };
        loop {
            let column_count = if mode.has_people { sample_count } else { 0 };
            let numbering = SampleNumbering::Consecutive { first_number: 0 };
            let columns = &FileColumns::new(numbering, column_count, FileProfile::COHORT, &Strata::default());
            let output = ScannedFile { number: writer.create_file_number(), column_count, ..ScannedFile::default() };
            let mut scan = FileScan { scanner: self, file, columns, mode, writer, report_offset, output };
            let (outcome, output) = (scan.read_contigs(), scan.output);
            writer.has_blocks = output.kinds.to_content().has_blocks();
            match outcome {
                Err(error) => mode = error.downcast()?,
                Ok(()) if column_count > 0 && output.kinds.lacks_genotypes() => mode.has_people = false,
                Ok(()) => return Ok(output),
            }
        }
    }
}

struct FileScan<'a> {
    scanner: &'a Scanner<'a>,
    file: &'a LocalFile,
    columns: &'a FileColumns,
    mode: DecodingMode,
    writer: &'a mut RunWriter,
    report_offset: &'a dyn Fn(u64),
    output: ScannedFile,
}

impl<'a> FileScan<'a> {
    fn read_contigs(&mut self) -> Result<()> {
        let mut contigs = self.file.contigs.as_slice();
        while let [first, ..] = contigs {
            let max_offset = first.range.start.block_offset() + self.file.get_read_size();
            let small_count = contigs.partition_point(|contig| contig.range.end.block_offset() < max_offset);
            match small_count {
                0 => self.read_in_pieces(first, None).with_context(|| format!("contig {}", first.name))?,
                _ => self.read_at_once(&contigs[..small_count])?,
            }
            contigs = &contigs[small_count.max(1)..];
        }
        self.move_pseudoautosomal_records()?;
        self.output.contigs.retain(|contig| contig.survey.distribution.is_some());
        let declared_lengths = self.file.header.collect_contig_lengths();
        for SurveyedContig { name, survey, .. } in &mut self.output.contigs {
            survey.details.get_or_insert_default().declared_length = declared_lengths.get(name.as_str()).copied();
        }
        Ok(())
    }

    fn move_pseudoautosomal_records(&mut self) -> Result<()> {
        let Scanner { assembly, moves_regions, .. } = *self.scanner;
        let Some(human_assembly) = assembly.find_human_assembly().filter(|_| moves_regions) else { return Ok(()) };
        for (index, contig) in self.file.contigs.iter().enumerate() {
            for region in PseudoautosomalRegion::list_regions(human_assembly) {
                let SurveyedContig { key, survey, .. } = &mut self.output.contigs[index];
                if key.as_str() == "Y" && survey.occupied_regions.contains(&region.on_y) {
                    survey.occupied_regions.retain(|&interval| interval != region.on_y);
                    self.read_in_pieces(contig, Some(region))?;
                }
            }
        }
        Ok(())
    }

    fn create_decoder(&self, contig: &'a LocalContig, name: &str) -> (RecordDecoder<'a>, SurveyedContig) {
        let key = self.scanner.assembly.resolve_key(name);
        let decoder = RecordDecoder {
            sequence: self.scanner.assembly.get_sequence(&key),
            is_autosome: key.is_autosome(),
            has_people: self.mode.has_people,
            keeps_spans: self.mode.keeps_spans,
            measures_spans: true,
            judges_reference_calls: true,
            ..self.file.create_decoder(contig)
        };
        (decoder, SurveyedContig { name: name.into(), key, survey: Default::default() })
    }

    /// Reads consecutive contigs, and inflates the blocks that they share only once.
    fn read_at_once(&mut self, contigs: &'a [LocalContig]) -> Result<()> {
        let (start, end) = (contigs[0].range.start.block_offset(), contigs[contigs.len() - 1].range.end.block_offset());
        let bytes = self.file.read_bytes(start..end + MAX_BLOCK_SIZE as u64)?;
        let (decoders, surveys): (Vec<_>, Vec<_>) =
            contigs.iter().map(|contig| self.create_decoder(contig, &contig.name)).unzip();
        let ranges = decoders.iter().zip(contigs.iter().map(|contig| contig.range));
        for (records, mut surveyed) in decode_consecutive_ranges(ranges, &bytes)?.into_iter().zip(surveys) {
            self.add_records(&mut surveyed, &records)?;
            self.output.contigs.push(surveyed);
        }
        (self.report_offset)(end);
        Ok(())
    }

    fn read_in_pieces(&mut self, contig: &'a LocalContig, moved_region: Option<PseudoautosomalRegion>) -> Result<()> {
        let (decoder, mut surveyed) = self.create_decoder(contig, moved_region.map_or(&contig.name, |_| "X"));
        let (decoder, mut assembler) = (RecordDecoder { moved_region, ..decoder }, RangeAssembler::default());
        let (pieces, scanner) = (self.file.iter_pieces(contig.range), self.scanner);
        let decode_piece = |(piece, end_offset)| (decoder.decode_piece(piece), end_offset);
        map_in_order(scanner.pool, scanner.get_piece_limit, pieces, decode_piece, |(piece, end_offset)| {
            assembler.push_piece(&decoder, piece)?;
            (self.report_offset)(end_offset);
            self.add_records(&mut surveyed, &assembler.take_records())
        })?;
        assembler.finish()?;
        self.output.contigs.push(surveyed);
        Ok(())
    }

    fn add_records(&mut self, contig: &mut SurveyedContig, records: &Records) -> Result<()> {
        contig.survey.add_records(&records.outlines);
        contig.survey.interval_links.extend_from_slice(&records.interval_links);
        self.output.kinds.insert(contig.survey.kinds);
        if !self.mode.keeps_spans && self.output.kinds.to_content().has_blocks() {
            return Err(DecodingMode { keeps_spans: true, ..self.mode }.into());
        }
        let records = FileRecords { records, file: self.columns };
        self.output.has_sites_only_evidence |= self.writer.add_records(&contig.key, self.output.number, records)?;
        Ok(())
    }
}
