//! The computed files of `full` and `consortium` agree with `summarize`, with bcftools and with the oracle.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, CallClass, CallQuality, Callability, Detail, Genotype, Selection, visit_rows};
use fedvar_formats::bgzf::BgzfWriter;
use fedvar_formats::summary::{Dosages, Page, PagedContig, PagedSummary, RegionCountsPlan, Section, TRAILER_SIZE};
use fedvar_formats::{IndexFormat, IndexWriter, VirtualRange};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::variant::Variant;
use fedvar_reference::Reference;
use fedvar_site::{DirectorySource, Object, ObjectSource};
use fedvar_summarize::{DatasetOptions, SummarizeOptions, summarize_dataset, summarize_file};
use fedvar_testkit::computed::open_source;
use fedvar_testkit::consortium::calls::{CohortCalls, HETEROZYGOUS, HOMOZYGOUS};
use fedvar_testkit::consortium::genome::{Allele, PERIOD, list_population_variants};
use fedvar_testkit::consortium::layout::{Assay, Cohort};
use fedvar_testkit::full::ComputedSource;
use fedvar_testkit::model::genome::Contig;
use fedvar_testkit::model::{Model, ModelOptions, Profile};
use fedvar_testkit::oracle::Oracle;
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;
use itertools::Itertools;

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

/// A stratum, a callability, and the genotypes without and with `pass_only`.
type ReducedClass = (u32, Callability, [Option<Genotype>; 2]);

/// Computed summaries have neither qualities nor phases.
fn reduce_class(class: CallClass) -> ReducedClass {
    let reduce_genotype = |genotype| Genotype { quality: CallQuality::Unknown, haplotype_index: None, ..genotype };
    let genotypes = [false, true].map(|pass_only| class.call.get_genotype(pass_only).map(reduce_genotype));
    (class.stratum, class.callability, genotypes)
}

/// One contig of a summary.
struct SummaryContig {
    object: Arc<dyn Object>,
    contig: PagedContig,
}

impl SummaryContig {
    fn open(source: &dyn ObjectSource, path: &str) -> Self {
        Self::open_contig(source, path, "1")
    }

    fn open_contig(source: &dyn ObjectSource, path: &str, contig_name: &str) -> Self {
        let object = source.open_object(path).unwrap();
        let size = object.get_size();
        let head_range = PagedSummary::locate_head(&read_range(&*object, size - TRAILER_SIZE as u64..size), size);
        let mut head = PagedSummary::parse(&read_range(&*object, head_range.unwrap()), size).unwrap();
        Self { object, contig: head.contigs.remove(&ContigKey::new(contig_name)).unwrap() }
    }

    fn read_page(&self, page: &Page) -> Vec<u8> {
        let content = read_range(&*self.object, page.location.range.clone());
        page.location.verify(&content).unwrap();
        content
    }

    /// Returns each selected variant with every person's call.
    fn list_rows(&self, selection: Selection) -> Vec<(Variant, Vec<(u32, ReducedClass)>)> {
        let pages = self.contig.index.list_pages(Section::Calls, selection.interval);
        let blocks: Vec<_> =
            pages.map(|page| Block::new(page.interval, Detail::Calls, self.read_page(&page).into())).collect();
        let (mut rows, mut decoder) = (Vec::new(), SetDecoder::default());
        let outcome = visit_rows(&blocks, selection, |row| {
            let mut calls = Vec::new();
            row.visit_people(&self.contig.strata, &mut decoder, |person, class| {
                calls.push((person.0, reduce_class(class)))
            })?;
            calls.sort_by_key(|&(person, _)| person);
            rows.push((row.key.to_variant(), calls));
            Ok(ControlFlow::Continue(()))
        });
        outcome.map(|()| rows).unwrap()
    }

    /// Checks the counts of regions with many lengths in `interval` against the calls.
    fn check_region_counts(&self, interval: Interval, pass_only: bool) {
        let rows = self.list_rows(Selection::overlapping(interval));
        // An indel can extend along a repeat, so no region starts in or shortly after one.
        let indel_spans = rows.iter().filter(|(variant, _)| variant.reference.len() != variant.alternate.len());
        let indel_spans = merge_intervals(indel_spans.map(|row| row.0.span().extend_right(50)).collect());
        let starts = rows.iter().map(|(variant, _)| variant.position).filter(|&start| start >= interval.start);
        let starts = starts.filter(|&start| !overlaps_any(&indel_spans, Interval::new(start, start))).collect_vec();
        assert!(!starts.is_empty());
        let lengths = [1, 300, 5_000, 100_000, 200_000];
        for (&start, length) in starts.iter().step_by(starts.len().div_ceil(10)).cartesian_product(lengths) {
            let region = Interval::new(start, interval.end.min(start + length - 1));
            let (mut carriers, mut allele_count) = (BTreeSet::<&u32>::new(), 0);
            let calls = rows.iter().filter(|(variant, _)| variant.span().overlaps(region)).flat_map(|row| &row.1);
            for (person, (_, _, genotypes)) in calls {
                let copy_count = genotypes[usize::from(pass_only)].map_or(0, |genotype| genotype.copy_count);
                carriers.extend((copy_count > 0).then_some(person));
                allele_count += u64::from(copy_count);
            }
            let plan = RegionCountsPlan::new(&self.contig, region, pass_only).unwrap();
            let pages = plan.iter_pages().map(|page| (&page.location, self.read_page(page))).collect_vec();
            let totals = plan.count_region(|page| &pages.iter().find(|entry| entry.0 == page).unwrap().1).unwrap();
            let carrier_count: u32 = totals.carrier_counts.iter().sum();
            assert_eq!((carrier_count as usize, totals.allele_count), (carriers.len(), allele_count), "{region:?}");
        }
    }

    /// Checks the first and the last dosages of `interval` against the calls between them.
    fn check_dosages(&self, section: Section, interval: Interval) {
        let pages: Vec<_> = self.contig.index.list_pages(section, interval).collect();
        let [first, last] = [&pages[0], &pages[pages.len() - 1]];
        let [mut expected, actual] = [first, last]
            .map(|page| Dosages::decode(&self.read_page(page), self.contig.strata.number_count()).unwrap());
        let rows = self.list_rows(Selection::starting_in(Interval::new(first.interval.start, last.interval.start - 1)));
        for (person, (_, _, genotypes)) in rows.into_iter().flat_map(|(_, calls)| calls) {
            let genotype = genotypes[usize::from(section == Section::PassingDosages)];
            expected.sums[person as usize] += genotype.map_or(0, |genotype| u32::from(genotype.copy_count));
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
        [false, true].into_iter().for_each(|pass_only| computed.check_region_counts(interval, pass_only));
        if file_index == 1 {
            let expected = Oracle::new(&model, &[0, 2, 3]).count_region(0, interval).allele_count;
            let actual = count_alleles_with_bcftools(data_path, &format!("1:{}-{}", interval.start, interval.end));
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn computed_summary_has_no_missing_calls_after_the_last_period() {
    let options = ModelOptions {
        profile: Profile::Full,
        scale: 0.002,
        site_count: 4,
        people_per_site: Some(200),
        ..Default::default()
    };
    let directory = tempfile::tempdir().unwrap();
    let federation = generate_federation(&options, directory.path(), &ProgressBar::hidden()).unwrap();
    let (model, mut period_counts) = (Model::new(options).unwrap(), BTreeSet::new());
    for (site, contig) in federation.sites.iter().cartesian_product(&model.contigs) {
        let source = ComputedSource::open(&directory.path().join(&site.directory)).unwrap();
        let summary = SummaryContig::open_contig(&source, "summary/00000001.fvs", &contig.name);
        let end = contig.last_locus_position;
        let (last_period, later_bases) = (Interval::new(end - 1000, end), Interval::new(end + 1, end + 64));
        let pages = summary.contig.index.list_pages(Section::Counts, last_period);
        let blocks =
            pages.map(|page| Block::new(page.interval, Detail::Counts, summary.read_page(&page).into())).collect_vec();
        let mut intervals = Block::list_track_intervals(&blocks).unwrap();
        // An indel that starts in the last period can have missing calls after it.
        let rows = summary.list_rows(Selection::overlapping(later_bases));
        intervals.retain(|interval| interval.overlaps(later_bases) && (rows.is_empty() || interval.start > end));
        assert_eq!(intervals, [], "{} of {}", contig.name, site.directory.display());
        period_counts.insert(end / contig.period);
    }
    assert!(period_counts.contains(&1) && period_counts.len() > 1, "{period_counts:?}");
}

/// Writes an indexed VCF of `records`, each of which is a span and the columns from REF on.
fn write_vcf(path: &Path, contig: &Contig, samples: &[String], mut records: Vec<(Interval, String)>) {
    let (mut writer, mut index_writer) = (BgzfWriter::new(Vec::new(), 1), IndexWriter::new(IndexFormat::Tbi));
    let columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
    let contig_line = format!("##contig=<ID={},length={}>", contig.name, contig.length);
    writeln!(writer, "##fileformat=VCFv4.2\n{contig_line}\n{columns}\t{}", samples.join("\t")).unwrap();
    writer.flush_block().unwrap();
    records.sort_by_key(|(span, _)| span.start);
    for (span, text) in records {
        let start = writer.get_virtual_offset();
        writeln!(writer, "{}\t{}\t.\t{text}", contig.name, span.start).unwrap();
        index_writer.add_record(0, span, VirtualRange { start, end: writer.get_virtual_offset() });
    }
    std::fs::write(path, writer.finish().unwrap()).unwrap();
    std::fs::write(path.with_added_extension("tbi"), index_writer.finish_vcf(&[&*contig.name])).unwrap();
}

/// Writes the files of `cohort` on `contig` to `directory`, and returns their names.
fn write_cohort_files(directory: &Path, contig: &Contig, cohort: &Cohort, calls: &CohortCalls) -> Vec<String> {
    let format_genotype = |genotype| match genotype {
        HETEROZYGOUS => "0/1",
        HOMOZYGOUS => "1/1",
        _ => "./.",
    };
    let format_line = |allele: Allele, period_index, genotypes: &str| {
        let variant = allele.build_variant(contig, period_index);
        (variant.span(), format!("{}\t{}\t.\tPASS\t.\tGT\t{genotypes}", variant.reference, variant.alternate))
    };
    let names = Vec::from_iter((0..cohort.person_count).map(|person| cohort.format_person_name(person)));
    if !cohort.has_reference_blocks {
        let mut records = Vec::new();
        for (allele, record) in &calls.records {
            let mut genotypes = vec!["0/0"; names.len()];
            record.calls.iter().for_each(|call| genotypes[call.sample_index as usize] = format_genotype(call.genotype));
            records.extend(cohort.iter_periods(contig).map(|index| format_line(*allele, index, &genotypes.join("\t"))));
        }
        write_vcf(&directory.join("cohort.vcf.gz"), contig, &names, records);
        return vec!["cohort.vcf.gz".into()];
    }
    let write_person = |(person, person_calls): (u32, Vec<_>)| {
        let (mut records, name) = (Vec::new(), &names[person as usize]);
        for index in cohort.iter_periods(contig) {
            records.extend(
                person_calls.iter().map(|&(allele, genotype)| format_line(allele, index, format_genotype(genotype))),
            );
            for block in calls.list_blocks(person, &person_calls, &cohort.list_targets(0)) {
                let span = Interval::new(block.start + index * PERIOD, block.end + index * PERIOD);
                let base = char::from(contig.get_base(span.start));
                records.push((span, format!("{base}\t<NON_REF>\t.\t.\tEND={}\tGT:DP\t0/0:30", span.end)));
            }
        }
        write_vcf(&directory.join(format!("{name}.vcf.gz")), contig, std::slice::from_ref(name), records);
        format!("{name}.vcf.gz")
    };
    (0..).zip(calls.transpose_records()).map(write_person).collect()
}

#[test]
fn computed_summaries_of_the_consortium_agree_with_summarize() {
    let options = ModelOptions {
        profile: Profile::Consortium,
        scale: 0.035,
        site_count: 12,
        people_scale: Some(0.002),
        ..Default::default()
    };
    let directory = tempfile::tempdir().unwrap();
    let federation = generate_federation(&options, directory.path(), &ProgressBar::hidden()).unwrap();
    let reference = Reference::open_local(&directory.path().join(&federation.reference_path)).unwrap();
    let model = Model::new(options).unwrap();
    let (contig, cohorts) = (&model.contigs[0], &model.consortium.as_ref().unwrap().layout.cohorts);
    let population = list_population_variants(model.options.seed, contig);
    for kind in [Assay::Genome, Assay::Exome, Assay::Panel].into_iter().cartesian_product([false, true]) {
        let has_kind = |cohort: &&Cohort| (cohort.assay, cohort.has_reference_blocks) == kind;
        // A panel that lacks a period of the contig.
        let period_count = if kind.0 == Assay::Panel { 1..3 } else { 3..4 };
        let has_periods = |cohort: &&Cohort| period_count.contains(&cohort.iter_periods(contig).count());
        let cohort =
            cohorts.iter().filter(has_kind).find(has_periods).unwrap_or_else(|| panic!("no dataset is {kind:?}"));
        let root_directory = &directory.path().join(&cohort.id);
        std::fs::create_dir(root_directory).unwrap();
        let calls = CohortCalls::new(model.options.seed, &population, cohort);
        let rows =
            write_cohort_files(root_directory, contig, cohort, &calls).into_iter().map(|path| path + "\tcohort\n");
        let (manifest_path, output_directory) = (&root_directory.join("files.tsv"), &root_directory.join("summary"));
        std::fs::write(manifest_path, format!("path\tcall_set\n{}", rows.format(""))).unwrap();
        let options = DatasetOptions {
            manifest_path,
            root_directory,
            output_directory,
            reference: Some(&reference),
            samples_path: None,
            rebuilds: false,
            thread_count: 2,
            max_request_count: 1,
        };
        summarize_dataset(&options, drop).unwrap();

        let path = format!("{}/summary/00000001.fvs", cohort.id);
        let written = SummaryContig::open(&DirectorySource::new(directory.path()).unwrap(), &path);
        let site_directory = directory.path().join(&federation.sites[cohort.site_index].directory);
        let computed = SummaryContig::open(&*open_source(&site_directory).unwrap(), &path);
        let selection = Selection::overlapping(contig.get_extent());
        let rows = written.list_rows(selection);
        assert_eq!(rows.len(), calls.records.len() * cohort.iter_periods(contig).count(), "{}", cohort.id);
        assert!(rows == computed.list_rows(selection), "the rows of {} differ", cohort.id);
        assert_eq!(computed.contig.strata.get_profiles(0), written.contig.strata.get_profiles(0), "{}", cohort.id);
        computed.check_dosages(Section::Dosages, contig.get_extent());
        [computed, written].iter().for_each(|summary| summary.check_region_counts(contig.get_extent(), false));
    }
}
