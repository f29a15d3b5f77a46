//! Slices: consecutive records of one large file, which different machines read.
//!
//! A survey depends on the order of all records, so each slice keeps their outlines, and the merge replays them.

use anyhow::{Result, ensure};
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::survey::RecordOutline;

use crate::run::{LoggedRecords, Run, RunSlice};
use crate::scan::{ScannedFile, Scanner};
use crate::source_file::SourceFile;

impl Scanner<'_> {
    /// Returns what [`Self::scan_file`] would, from `runs`, which have the slices of `file` in order.
    ///
    /// Returns `None` if a slice was decoded in another mode than the whole file needs.
    pub fn join_slices(&self, file: &SourceFile, runs: &[Run]) -> Result<Option<ScannedFile>> {
        let slices = || runs.iter().filter_map(|run| Some((run, run.footer.slice.as_ref()?)));
        let mut offset = file.get_record_range().start;
        let is_next =
            |(_, slice): (&Run, &RunSlice)| std::mem::replace(&mut offset, slice.range.end) == slice.range.start;
        let is_tiled = slices().all(is_next) && offset == file.get_record_range().end;
        ensure!(is_tiled, "its parts have read it with another index; run the parts again");
        let column_count = file.header.sample_names.len() as u32;
        let mut scanned = ScannedFile { column_count, ..ScannedFile::default() };
        let entries = slices().flat_map(|(run, slice)| slice.records.iter().map(move |entry| (run, entry)));
        let (moved_entries, entries): (Vec<_>, Vec<_>) = entries.partition(|(_, entry)| entry.moved_region.is_some());
        let mut last_source = None;
        for (run, LoggedRecords { contig_name, moved_region, location }) in entries.into_iter().chain(moved_entries) {
            if last_source.replace((contig_name, moved_region)) != Some((contig_name, moved_region)) {
                scanned.start_contig(self.assembly, contig_name, *moved_region);
            }
            let (outlines, links): (Vec<RecordOutline>, Vec<IntervalLink>) = run.read_value(location.clone())?;
            let contig = scanned.contigs.last().expect("the contig was started");
            let last_position = contig.survey.distribution.as_ref().map_or(0, |records| records.positions.end);
            ensure!(
                outlines.first().is_none_or(|outline| outline.span.start >= last_position),
                "contig {contig_name}: a record follows one at position {last_position}; the file must be sorted"
            );
            scanned.add_records(&outlines, &links);
        }
        scanned.has_sites_only_evidence = slices().any(|(_, slice)| slice.has_sites_only_evidence);
        scanned.finish_contigs(file);
        let lacks_spans = scanned.kinds.to_content().has_blocks() && slices().any(|(_, slice)| !slice.keeps_spans);
        let lacks_people = column_count > 0 && scanned.kinds.lacks_genotypes();
        Ok((!lacks_spans && !lacks_people).then_some(scanned))
    }
}
