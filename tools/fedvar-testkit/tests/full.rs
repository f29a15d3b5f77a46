//! The computed files of the `full` profile agree with `summarize`, with bcftools and with the oracle.

use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, CallClass, Detail, Selection, visit_rows};
use fedvar_formats::summary::{Dosages, Page, PagedContig, PagedSummary, Section, TRAILER_SIZE};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_reference::Reference;
use fedvar_site::{DirectorySource, Object, ObjectSource};
use fedvar_summarize::{SummarizeOptions, summarize_file};
use fedvar_testkit::full::ComputedSource;
use fedvar_testkit::model::{Model, ModelOptions, Profile};
use fedvar_testkit::oracle::Oracle;
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;

/// Reads `range` in parts whose bounds fall anywhere in its blocks and pages.
fn read_range(object: &dyn Object, range: Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    for (index, part) in bytes.chunks_mut(1_009).enumerate() {
        object.read_range(range.start + 1_009 * index as u64, part).unwrap();
    }
    bytes
}

fn read_object(source: &ComputedSource, path: &str) -> Vec<u8> {
    let object = source.open_object(path).unwrap();
    read_range(&*object, 0..object.get_size())
}

/// The first contig of a summary.
struct SummaryContig {
    object: Arc<dyn Object>,
    contig: PagedContig,
}

impl SummaryContig {
    fn open(source: &dyn ObjectSource, path: &str) -> Self {
        let object = source.open_object(path).unwrap();
        let size = object.get_size();
        let head_range = PagedSummary::locate_head(&read_range(&*object, size - TRAILER_SIZE as u64..size), size);
        let mut head = PagedSummary::parse(&read_range(&*object, head_range.unwrap()), size).unwrap();
        Self { object, contig: head.contigs.remove(&ContigKey::new("1")).unwrap() }
    }

    fn read_page(&self, page: &Page) -> Vec<u8> {
        let content = read_range(&*self.object, page.location.range.clone());
        page.location.verify(&content).unwrap();
        content
    }

    /// Returns each selected variant with every person's call.
    fn list_rows(&self, selection: Selection) -> Vec<(Variant, Vec<(u32, CallClass)>)> {
        let pages = self.contig.index.list_pages(Section::Calls, selection.interval);
        let blocks: Vec<_> =
            pages.map(|page| Block::new(page.interval, Detail::Calls, self.read_page(&page).into())).collect();
        let (mut rows, mut decoder) = (Vec::new(), SetDecoder::default());
        let outcome = visit_rows(&blocks, selection, |row| {
            let mut calls = Vec::new();
            row.visit_people(&self.contig.strata, &mut decoder, |person, class| calls.push((person.0, class)))?;
            calls.sort_by_key(|&(person, _)| person);
            rows.push((row.key.to_variant(), calls));
            Ok(ControlFlow::Continue(()))
        });
        outcome.map(|()| rows).unwrap()
    }

    /// Checks the first and the last dosages of `interval` against the calls between them.
    fn check_dosages(&self, section: Section, interval: Interval) {
        let pages: Vec<_> = self.contig.index.list_pages(section, interval).collect();
        let [first, last] = [&pages[0], &pages[pages.len() - 1]];
        let [mut expected, actual] = [first, last]
            .map(|page| Dosages::decode(&self.read_page(page), self.contig.strata.number_count()).unwrap());
        let rows = self.list_rows(Selection::starting_in(Interval::new(first.interval.start, last.interval.start - 1)));
        for (person, class) in rows.into_iter().flat_map(|(_, calls)| calls) {
            expected.sums[person as usize] += u32::from(class.call.get_copy_count(section == Section::PassingDosages));
        }
        assert_eq!(actual, expected);
    }
}

fn count_alleles_with_bcftools(path: &Path, region: &str) -> u64 {
    let output = Command::new("bcftools").args(["query", "-f", "[%GT\n]", "-r", region]).arg(path).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout.iter().filter(|byte| matches!(byte, b'1' | b'2')).count() as u64
}

#[test]
fn computed_files_agree_with_summarize_and_the_oracle() {
    let options = ModelOptions {
        profile: Profile::Full,
        scale: 0.011,
        site_count: 4,
        people_per_site: Some(40),
        ..Default::default()
    };
    let directory = tempfile::tempdir().unwrap();
    let federation = generate_federation(&options, directory.path(), &ProgressBar::hidden()).unwrap();
    let reference = Reference::open_local(&directory.path().join(&federation.reference_path)).unwrap();
    let model = Model::new(options).unwrap();
    // Site 1 spells contigs without a prefix, and site 3 writes indels right-shifted.
    for (site_index, file_index) in [(3, 0), (1, 1)] {
        let site = &federation.sites[site_index];
        let source = ComputedSource::open(&directory.path().join(&site.directory)).unwrap();
        let file = &site.datasets[0].files[file_index];
        let [data_path, index_path, output_path] =
            &["a.vcf.gz", "a.vcf.gz.tbi", "a.fvs"].map(|name| directory.path().join(name));
        std::fs::write(data_path, read_object(&source, &file.path)).unwrap();
        std::fs::write(index_path, read_object(&source, &file.index_path)).unwrap();
        assert_eq!(data_path.metadata().unwrap().len(), file.size);
        let options =
            SummarizeOptions { data_path, index_path: None, output_path, reference: Some(&reference), thread_count: 2 };
        summarize_file(&options, drop).unwrap();
        let written = SummaryContig::open(&DirectorySource::new(directory.path()).unwrap(), "a.fvs");
        let computed = SummaryContig::open(&source, "summary/00000001.fvs");
        // No variant of another file overlaps these intervals, each of which spans three periods.
        let interval = [Interval::new(0, 300_000), Interval::new(2_340_000, 2_650_000)][file_index];
        let rows = written.list_rows(Selection::overlapping(interval));
        assert!(rows.len() > 10_000 && rows == computed.list_rows(Selection::overlapping(interval)));
        // Only a dataset has call sets.
        let profiles = computed.contig.strata.get_profiles(0).iter();
        let profiles =
            Vec::from_iter(profiles.map(|&profile| fedvar_evaluate::FileProfile { call_set: None, ..profile }));
        assert_eq!(profiles, written.contig.strata.get_profiles(0));
        computed.check_dosages(Section::Dosages, interval);
        computed.check_dosages(Section::PassingDosages, interval);
        if file_index == 1 {
            let expected = Oracle::new(&model, &[0, 2, 3]).count_region(0, interval).allele_count;
            let actual = count_alleles_with_bcftools(data_path, &format!("1:{}-{}", interval.start, interval.end));
            assert_eq!(actual, expected);
        }
    }
}
