//! Reads one source file or a slice of it, surveys it, and adds its calls to a run.

use anyhow::{Context, Result};
use fedvar_coverage::survey::SurveyedContig;
use fedvar_evaluate::{FileColumns, FileProfile, SampleNumbering, Strata};
use fedvar_formats::FileRecords;
use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::{RangeAssembler, RecordDecoder, Records, VirtualRange, decode_consecutive_ranges};
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::survey::RecordOutline;
use rayon::ThreadPool;

use crate::assembly::Assembly;
use crate::parallel::map_in_order;
use crate::run::{LoggedRecords, RunWriter};
use crate::source_file::{SourceContig, SourceFile};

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
    pub keeps_spans: bool,
    /// Only a slice has them.
    pub logged_records: Vec<LoggedRecords>,
}

impl ScannedFile {
    /// The next records are those of contig `name`, or those in its `moved_region`, which are on X.
    pub fn start_contig(&mut self, assembly: Assembly<'_>, name: &str, moved_region: Option<PseudoautosomalRegion>) {
        if let Some(region) = moved_region {
            for contig in self.contigs.iter_mut().filter(|contig| contig.name == name) {
                contig.survey.occupied_regions.retain(|&interval| interval != region.on_y);
            }
        }
        let name = moved_region.map_or(name, |_| "X");
        let key = assembly.resolve_key(name);
        self.contigs.push(SurveyedContig { name: name.into(), key, survey: Default::default() });
    }

    pub fn add_records(&mut self, outlines: &[RecordOutline], links: &[IntervalLink]) {
        let survey = &mut self.contigs.last_mut().expect("a contig was started").survey;
        survey.add_records(outlines);
        survey.interval_links.extend_from_slice(links);
        self.kinds.insert(survey.kinds);
    }

    pub fn finish_contigs(&mut self, file: &SourceFile) {
        self.contigs.retain(|contig| contig.survey.distribution.is_some());
        let declared_lengths = file.header.collect_contig_lengths();
        for SurveyedContig { name, survey, .. } in &mut self.contigs {
            survey.details.get_or_insert_default().declared_length = declared_lengths.get(name.as_str()).copied();
        }
    }
}

impl Scanner<'_> {
    /// Reads all of `file`, or only its `slice`. `report_offset` receives the offset up to which records are decoded.
    pub fn scan_file(
        &self,
        file: &SourceFile,
        slice: Option<VirtualRange>,
        writer: &mut RunWriter,
        report_offset: &dyn Fn(u64),
    ) -> Result<ScannedFile> {
        let sample_count = file.header.sample_names.len() as u32;
        let (sliced_contigs, is_slice) = (slice.map(|range| file.slice_contigs(range)), slice.is_some());
        let contigs = sliced_contigs.as_ref().unwrap_or(&file.contigs);
        // The files of a lab come from one pipeline. Spans that are kept in vain are ignored.
        let keeps_spans = sample_count == 1 && (writer.has_blocks || is_slice);
        let mut mode = DecodingMode { has_people: true, keeps_spans };
        loop {
            let column_count = if mode.has_people { sample_count } else { 0 };
            let numbering = SampleNumbering::Consecutive { first_number: 0 };
            let columns = &FileColumns::new(numbering, column_count, FileProfile::COHORT, &Strata::default());
            let (number, keeps_spans) = (writer.create_file_number(), mode.keeps_spans);
            let output = ScannedFile { number, column_count, keeps_spans, ..ScannedFile::default() };
            let mut scan = FileScan { scanner: self, file, columns, mode, is_slice, writer, report_offset, output };
            let (outcome, output) = (scan.read_contigs(contigs), scan.output);
            writer.has_blocks = output.kinds.to_content().has_blocks();
            match outcome {
                Err(error) => mode = error.downcast()?,
                Ok(()) if !is_slice && column_count > 0 && output.kinds.lacks_genotypes() => mode.has_people = false,
                Ok(()) => return Ok(output),
            }
        }
    }
}

struct FileScan<'a> {
    scanner: &'a Scanner<'a>,
    file: &'a SourceFile,
    columns: &'a FileColumns,
    mode: DecodingMode,
    is_slice: bool,
    writer: &'a mut RunWriter,
    report_offset: &'a dyn Fn(u64),
    output: ScannedFile,
}

impl<'a> FileScan<'a> {
    fn read_contigs(&mut self, all_contigs: &'a [SourceContig]) -> Result<()> {
        let mut contigs = all_contigs;
        while let [first, ..] = contigs {
            let max_offset = first.range.start.block_offset() + self.file.get_read_size();
            let small_count = contigs.partition_point(|contig| contig.range.end.block_offset() < max_offset);
            match small_count {
                0 => self.read_in_pieces(first, None).with_context(|| format!("contig {}", first.name))?,
                _ => self.read_at_once(&contigs[..small_count])?,
            }
            contigs = &contigs[small_count.max(1)..];
        }
        self.move_pseudoautosomal_records(all_contigs)?;
        self.output.finish_contigs(self.file);
        Ok(())
    }

    fn move_pseudoautosomal_records(&mut self, contigs: &'a [SourceContig]) -> Result<()> {
        let Scanner { assembly, moves_regions, .. } = *self.scanner;
        let Some(human_assembly) = assembly.find_human_assembly().filter(|_| moves_regions) else { return Ok(()) };
        for (index, contig) in contigs.iter().enumerate() {
            for region in PseudoautosomalRegion::list_regions(human_assembly) {
                let SurveyedContig { key, survey, .. } = &self.output.contigs[index];
                if key.as_str() == "Y" && survey.occupied_regions.contains(&region.on_y) {
                    self.read_in_pieces(contig, Some(region))?;
                }
            }
        }
        Ok(())
    }

    fn create_decoder(
        &self,
        contig: &'a SourceContig,
        moved_region: Option<PseudoautosomalRegion>,
    ) -> RecordDecoder<'a> {
        let key = self.scanner.assembly.resolve_key(moved_region.map_or(&contig.name, |_| "X"));
        RecordDecoder {
            sequence: self.scanner.assembly.get_sequence(&key),
            is_autosome: key.is_autosome(),
            has_people: self.mode.has_people,
            keeps_spans: self.mode.keeps_spans,
            measures_spans: true,
            judges_reference_calls: true,
            moved_region,
            ..self.file.create_decoder(contig)
        }
    }

    /// Reads consecutive contigs, and inflates the blocks that they share only once.
    fn read_at_once(&mut self, contigs: &'a [SourceContig]) -> Result<()> {
        let (start, end) = (contigs[0].range.start.block_offset(), contigs[contigs.len() - 1].range.end.block_offset());
        let bytes = self.file.read_bytes(start..end + MAX_BLOCK_SIZE as u64)?;
        let decoders = Vec::from_iter(contigs.iter().map(|contig| self.create_decoder(contig, None)));
        let ranges = decoders.iter().zip(contigs.iter().map(|contig| contig.range));
        for (records, decoder) in decode_consecutive_ranges(ranges, &bytes)?.into_iter().zip(&decoders) {
            self.output.start_contig(self.scanner.assembly, decoder.contig_name, None);
            self.add_records(decoder, &records)?;
        }
        (self.report_offset)(end);
        Ok(())
    }

    fn read_in_pieces(&mut self, contig: &'a SourceContig, moved_region: Option<PseudoautosomalRegion>) -> Result<()> {
        let (decoder, mut assembler) = (self.create_decoder(contig, moved_region), RangeAssembler::default());
        let (pieces, scanner) = (self.file.iter_pieces(contig.range), self.scanner);
        self.output.start_contig(scanner.assembly, &contig.name, moved_region);
        let decode_piece = |(piece, end_offset)| (decoder.decode_piece(piece), end_offset);
        map_in_order(scanner.pool, scanner.get_piece_limit, pieces, decode_piece, |(piece, end_offset)| {
            assembler.push_piece(&decoder, piece)?;
            (self.report_offset)(end_offset);
            self.add_records(&decoder, &assembler.take_records())
        })?;
        assembler.finish()?;
        Ok(())
    }

    fn add_records(&mut self, decoder: &RecordDecoder<'_>, records: &Records) -> Result<()> {
        self.output.add_records(&records.outlines, &records.interval_links);
        if !self.mode.keeps_spans && self.output.kinds.to_content().has_blocks() {
            return Err(DecodingMode { keeps_spans: true, ..self.mode }.into());
        }
        if self.is_slice {
            let location = self.writer.write_value(&(&records.outlines, &records.interval_links))?;
            let (contig_name, moved_region) = (decoder.contig_name.into(), decoder.moved_region);
            self.output.logged_records.push(LoggedRecords { contig_name, moved_region, location });
        }
        let key = &self.output.contigs.last().expect("a contig was started").key;
        let records = FileRecords { records, file: self.columns };
        let number = self.output.number + u32::from(decoder.moved_region.is_some());
        self.output.has_sites_only_evidence |= self.writer.add_records(key, number, records)?;
        Ok(())
    }
}
