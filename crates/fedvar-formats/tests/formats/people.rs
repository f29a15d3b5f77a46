//! The counts of people equal the model's: from files, from their summaries, and from the summary of their dataset.

use std::cell::Cell;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_coverage::{CallSet, CallSetId};
use fedvar_evaluate::{
    ContigCoverage, Coverage, Declarations, EvaluationOptions, FileColumns, FileProfile, Group, Operation,
    PersonNumber, RegionAnswer, SampleNumbering, SampleSet, Selection, Strata, StrataBuilder, TaskAnswer,
    VariantCounts,
};
use fedvar_evaluate::{KeyPage, Probe, search_keys};
use fedvar_formats::summary::{PagedSummary, Section};
use fedvar_formats::{
    BgzfWriter, FileRecords, Header, RecordDecoder, Records, SortedLines, VirtualOffset, VirtualRange,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage_class::{ClassSet, CoverageClass};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::evaluation::{Query, create_lookup, write_summary};
use crate::people_model::{BASE_COUNT, File, Model, PERSON_COUNT};
use crate::properties::for_each_seed;

fn decode_file(file: &File) -> Records {
    decode_text(&file.format_vcf(), file.people.len() as u32, file.content.has_blocks())
}

pub fn decode_text(text: &str, sample_count: u32, keeps_spans: bool) -> Records {
    let mut writer = BgzfWriter::new(Vec::new(), 0);
    writer.write_all(text.as_bytes()).unwrap();
    let bytes = Bytes::from(writer.finish().unwrap());
    let header = Header::parse(&bytes).unwrap().unwrap();
    let decoder = RecordDecoder::new(&header.layout, sample_count, "1", 0);
    let decoder = RecordDecoder { keeps_spans, ..decoder };
    let range = VirtualRange::new(header.end, VirtualOffset::new(bytes.len() as u64, 0));
    decoder.decode_range(range, bytes.slice(header.end.block_offset() as usize..)).unwrap()
}

/// Returns the call set of the files with these [`File::covered_classes`].
fn create_call_set(covered_classes: [bool; 2]) -> CallSet {
    let mut call_set = CallSet::default();
    call_set.id = CallSetId::new(&format!("{covered_classes:?}"));
    let classes = [ClassSet::SMALL, CoverageClass::CopyNumber.into()].into_iter().zip(covered_classes);
    call_set.inferred_classes =
        classes.filter(|entry| entry.1).map(|entry| entry.0).fold(ClassSet::NONE, ClassSet::union);
    call_set
}

fn create_profile(file: &File) -> FileProfile {
    let (has_records, targets) = (!file.records.is_empty(), file.targets.map(|index| [index as u8; 32]));
    FileProfile {
        has_records,
        call_set: Some(create_call_set(file.covered_classes).id),
        content: file.content,
        is_single_sample: file.is_single_sample(),
        targets,
    }
}

/// Returns the strata of `files`, each with its people, and the columns of those that have records.
pub fn build_strata(files: &[(FileProfile, Vec<u32>)], excluded: &SampleSet) -> (Arc<Strata>, Vec<FileColumns>) {
    let mut builder = StrataBuilder::default();
    for (profile, people) in files {
        match people.is_empty() {
            true => builder.add_sites_only_file(*profile),
            false => builder.add_people(*profile, people.iter().copied().map(PersonNumber)),
        }
    }
    let (strata, mut columns) = (builder.finish(excluded), Vec::new());
    for (profile, people) in files.iter().filter(|(profile, _)| profile.has_records) {
        let numbering = match people.is_sorted_by(|left, right| left + 1 == *right) {
            true => SampleNumbering::Consecutive { first_number: people.first().copied().unwrap_or(0) },
            false => SampleNumbering::Explicit(people.clone()),
        };
        columns.push(FileColumns::new(numbering, people.len() as u32, *profile, &strata));
    }
    (Arc::new(strata), columns)
}

pub fn sort_lines<'a>(records: &'a [Records], columns: &'a [FileColumns]) -> SortedLines<'a> {
    SortedLines::new(
        records.iter().zip(columns).map(|(records, file)| FileRecords { records, file }),
        Default::default(),
    )
}

fn summarize(random: &mut ChaCha8Rng, files: &[(FileProfile, Vec<u32>)], records: &[Records]) -> (Arc<Strata>, Bytes) {
    let (strata, columns) = build_strata(files, &SampleSet::default());
    let part_starts: Vec<u64> = (1..BASE_COUNT).filter(|_| random.random_bool(0.004)).collect();
    let page_sizes = [(); 2].map(|()| *[1, 30, 300].choose(random).unwrap());
    let summary =
        write_summary(&ContigKey::new("1"), &strata, &sort_lines(records, &columns), &part_starts, page_sizes);
    (strata, summary)
}

/// A model in each of the forms that workers read.
pub struct Dataset {
    pub model: Model,
    /// The people of each group of the query, without the withdrawn ones.
    groups: Vec<Vec<u32>>,
    /// Of the files with records, as are `columns` and `file_summaries`.
    records: Vec<Records>,
    columns: Vec<FileColumns>,
    file_summaries: Vec<Bytes>,
    /// Its strata exclude the withdrawn people.
    file_query: Query,
    pub summary: Bytes,
    /// Its groups exclude the withdrawn people.
    pub summary_query: Query,
}

impl Dataset {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let mut model = Model::generate(random);
        for file in &mut model.files {
            if random.random_bool(0.3) {
                file.add_lines_without_variants(random);
            }
        }
        let withdrawal_rate = *[0.0, 0.0, 0.2].choose(random).unwrap();
        let withdrawn: SampleSet = (0..PERSON_COUNT).filter(|_| random.random_bool(withdrawal_rate)).collect();
        withdrawn.as_members().for_each(|person| model.withdrawn_people.push(person));
        let (group_count, value_count) = *[(1, 1), (1, 1), (1, 2), (3, 4)].choose(random).unwrap();
        let mut groups = vec![Vec::new(); value_count];
        for person in (0..PERSON_COUNT).filter(|&person| !withdrawn.contains(person)) {
            groups[random.random_range(0..value_count)].push(person);
        }
        groups.truncate(group_count);
        let files: Vec<_> = model.files.iter().map(|file| (create_profile(file), file.people.clone())).collect();
        let (mut records, mut file_summaries) = (Vec::new(), Vec::new());
        for file in model.files.iter().filter(|file| !file.records.is_empty()) {
            records.push(decode_file(file));
            let sole_file = (create_profile(file), (0..file.people.len() as u32).collect());
            file_summaries.push(summarize(random, &[sole_file], &records[records.len() - 1..]).1);
        }
        let (file_strata, columns) = build_strata(&files, &withdrawn);
        let (summary_strata, summary) = summarize(random, &files, &records);
        let [file_query, summary_query] =
            [file_strata, summary_strata].map(|strata| create_query(&model, strata, &groups));
        Self { model, groups, records, columns, file_summaries, file_query, summary, summary_query }
    }

    /// Returns the answer of each form, with its query.
    fn list_answers(&self, random: &mut ChaCha8Rng, operation: &Operation) -> [(&Query, TaskAnswer); 3] {
        let (query, lines) = (&self.file_query, sort_lines(&self.records, &self.columns));
        let evaluator = query.create_evaluator();
        let own_interval = evaluator.list_intervals(operation).into_iter().reduce(Interval::enclose).unwrap();
        let interval = *[own_interval, Interval::WHOLE_CONTIG].choose(random).unwrap();
        let layout = (*[1, 100, usize::MAX].choose(random).unwrap(), random.random());
        let answer = query.answer_from_lines(&lines, interval, layout, operation);
        let summaries = std::slice::from_ref(&self.summary);
        [
            (query, answer),
            (query, query.answer_from_summaries(&self.file_summaries, Some(&self.columns), operation).unwrap().0),
            (&self.summary_query, self.summary_query.answer_from_summaries(summaries, None, operation).unwrap().0),
        ]
    }

    fn check_lookups(&self, random: &mut ChaCha8Rng, variants: &[Variant]) {
        let (model, people) = (&self.model, self.groups.concat());
        let operation = Operation::Lookup(variants.iter().cloned().map(create_lookup).collect());
        for (form, (_, answer)) in self.list_answers(random, &operation).into_iter().enumerate() {
            let TaskAnswer::Lookup(results) = answer else { panic!("{answer:?}") };
            let results = results.into_vec();
            assert_eq!(results.len(), variants.len());
            for (variant, result) in variants.iter().zip(results) {
                let is_match = &|other: &Variant| {
                    (other.position, &other.reference) == (variant.position, &variant.reference)
                        && other.alternate.starts_with(variant.alternate.trim_end_matches('>'))
                };
                let context = format!("{variant:?} in form {form}");
                let variant = &model.extend_query(&people, variant, is_match);
                assert_eq!(
                    clamp_evidence(result.counts),
                    clamp_evidence(model.count_people(&people, variant, is_match)),
                    "{context}"
                );
                if !result.counts.exists() {
                    assert_eq!(result.has_witness, model.has_witness(&people, variant, is_match), "{context}");
                }
                let covered_people = people.iter().filter(|&&person| model.count_person(person, variant, is_match).1);
                assert_eq!(result.covered_sample_count as usize, covered_people.count(), "{context}");
                let group_counts = result.details.unwrap_or_default().group_counts.into_iter().map(clamp_evidence);
                let groups = self.groups.iter().filter(|_| self.groups.len() > 1);
                let expected: Vec<_> =
                    groups.map(|people| clamp_evidence(model.count_people(people, variant, is_match))).collect();
                assert_eq!(group_counts.collect::<Vec<_>>(), expected, "{context}");
            }
        }
    }

    /// Where the keys decide a lookup, they agree with the blocks. Returns how often they do.
    fn check_keys(&mut self, variants: &[Variant]) -> usize {
        let (head, mut decided_count) = (PagedSummary::parse(&self.summary, self.summary.len() as u64).unwrap(), 0);
        let mut lookups: Vec<_> = variants.iter().cloned().map(create_lookup).collect();
        lookups.sort_by_key(|lookup| lookup.interval.start);
        let (mut cases, summary) = (Vec::new(), self.summary.clone());
        let modes = [(false, 1), (false, usize::MAX), (true, usize::MAX)];
        for ((is_existence_test, task_size), has_counts) in
            modes.into_iter().flat_map(|mode| [(mode, false), (mode, true)])
        {
            self.summary_query.options.is_existence_test = is_existence_test;
            let (index, mut results) = (&head.contigs[&self.summary_query.contig].index, Vec::new());
            let find_page = |position| {
                let find_content = |section| {
                    let page = index.list_pages(section, Interval::new(position, position)).next()?;
                    Some((
                        page.interval,
                        &summary[page.location.range.start as usize..page.location.range.end as usize],
                    ))
                };
                let ((interval, keys), (_, counts)) = (find_content(Section::Keys)?, find_content(Section::KeyCounts)?);
                Some(KeyPage { interval, keys, counts: has_counts.then_some(counts) })
            };
            for lookups in lookups.chunks(task_size) {
                search_keys(find_page, &self.summary_query.create_evaluator(), lookups, |length, probe| {
                    results.extend(std::iter::repeat_n(probe, length));
                });
            }
            assert_eq!(results.len(), lookups.len());
            cases.extend(
                lookups.iter().zip(results).map(|(lookup, result)| (lookup.clone(), is_existence_test, result)),
            );
        }
        for (lookup, is_existence_test, result) in cases {
            let Probe::Answer(actual) = result else { continue };
            self.summary_query.options.is_existence_test = is_existence_test;
            let query = &self.summary_query;
            let operation = Operation::Lookup(vec![lookup]);
            let (answer, _) =
                query.answer_from_summaries(std::slice::from_ref(&self.summary), None, &operation).unwrap();
            let TaskAnswer::Lookup(expected) = answer else { panic!("{answer:?}") };
            let mut expected = expected.into_vec();
            if is_existence_test {
                let describe = |counts: VariantCounts| {
                    (
                        counts.carrier_count > 0,
                        counts.has_uncounted_evidence(),
                        counts.exists() || counts.called_sample_count > 0,
                        counts.exists() || counts.has_genotypes(),
                    )
                };
                assert_eq!(describe(actual.counts), describe(expected[0].counts), "{operation:?}");
                if actual.counts.exists() {
                    expected[0].has_witness = actual.has_witness;
                }
                (expected[0].counts, expected[0].details) = (actual.counts, actual.details.clone());
            }
            assert_eq!(actual, expected[0], "{operation:?}");
            decided_count += 1;
        }
        decided_count
    }

    fn check_region(&self, random: &mut ChaCha8Rng, selection: Selection) {
        let (model, people) = (&self.model, self.groups.concat());
        let variants = model.list_variants().into_iter().filter(|variant| selection.selects(variant.span()));
        let mut rows: Vec<_> = variants
            .map(|variant| (model.count_people(&people, &variant, &|other| *other == variant), variant))
            .collect();
        rows.retain(|(counts, _)| counts.exists());
        for operation in [Operation::Exists, Operation::Count, Operation::Rows].map(|create| create(selection)) {
            for (form, (query, mut answer)) in self.list_answers(random, &operation).into_iter().enumerate() {
                query.create_evaluator().finish_answer(&operation, &[selection.interval], &mut answer);
                let TaskAnswer::Region(answer) = answer else { panic!("{answer:?}") };
                let context = format!("{operation:?} in form {form}");
                assert_eq!(answer.has_hit(), !rows.is_empty(), "{context}");
                assert_eq!(
                    answer.evidence.counts.has_carrier,
                    rows.iter().any(|(counts, _)| counts.carrier_count > 0),
                    "{context}"
                );
                if rows.is_empty() && selection.min_position == 0 {
                    let has_base = |expected| {
                        model.list_base_witnesses(&people, selection.interval, false).any(|value| value == expected)
                    };
                    assert_eq!(answer.evidence.witnesses.has_witness, has_base(true), "{context}");
                    assert_eq!(answer.has_missing_base, has_base(false), "{context}");
                }
                if let Operation::Rows(_) = operation {
                    check_rows(query.list_rows(selection.interval, &answer), &rows, &context);
                }
                self.check_groups(&operation, &rows, *answer, &context);
            }
        }
    }

    /// Compares the count of a dataset's only task with that from sets. Returns whether RegionCounts pages gave it.
    fn check_region_counts(&self, selection: Selection) -> bool {
        let (query, operation) = (&self.summary_query, Operation::Count(selection));
        let actual = query.answer_only_task(&self.summary, &operation).unwrap();
        let has_counts = matches!(&actual, TaskAnswer::Region(answer) if answer.carrier_counts.is_some());
        let expected = query.answer_from_summaries(std::slice::from_ref(&self.summary), None, &operation).unwrap().0;
        let [actual, expected] = [actual, expected].map(|mut answer| {
            query.create_evaluator().finish_answer(&operation, &[selection.interval], &mut answer);
            let TaskAnswer::Region(mut answer) = answer else { panic!("{answer:?}") };
            answer.count_people(false);
            answer
        });
        assert_eq!(actual, expected, "{selection:?}");
        assert!(!has_counts || actual.coverage != Some(Coverage::None), "an uncovered region is read once");
        has_counts
    }

    fn check_groups(
        &self,
        operation: &Operation,
        rows: &[(VariantCounts, Variant)],
        answer: RegionAnswer,
        context: &str,
    ) {
        let (model, interval) = (&self.model, operation.get_selection().unwrap().interval);
        assert_eq!(answer.groups.len(), self.groups.len());
        for (people, mut totals) in self.groups.iter().zip(answer.groups) {
            let files = || model.files.iter().filter(|file| model.covers_interval(file, interval));
            let covered_people =
                people.iter().copied().filter(|person| files().any(|file| file.people.contains(person)));
            assert_eq!(totals.covered_people, covered_people.collect(), "{context}");
            let (mut carriers, mut allele_count) = (SampleSet::default(), 0);
            for (_, variant) in rows.iter().filter(|_| !matches!(operation, Operation::Exists(_))) {
                for &person in people {
                    let (counts, _) = model.count_person(person, variant, &|other| other == variant);
                    allele_count += counts.allele_count as u64;
                    (0..counts.carrier_count).for_each(|_| carriers.insert(person));
                }
            }
            match operation {
                Operation::Count(_) => assert_eq!(totals.allele_count, allele_count, "{context}"),
                Operation::Rows(_) => [&mut carriers, &mut totals.carriers]
                    .into_iter()
                    .for_each(|set| set.insert_all(&totals.covered_people)),
                _ => continue,
            }
            assert_eq!(totals.carriers, carriers, "{context}");
        }
    }
}

/// Returns the rows in `interval` of a new dataset.
pub fn generate_rows(random: &mut ChaCha8Rng, interval: Interval) -> RegionAnswer {
    let operation = Operation::Rows(Selection::overlapping(interval));
    let dataset = Dataset::generate(random);
    let [.., (query, mut answer)] = dataset.list_answers(random, &operation);
    query.create_evaluator().finish_answer(&operation, &[interval], &mut answer);
    let TaskAnswer::Region(answer) = answer else { panic!("{answer:?}") };
    *answer
}

/// The model has no qualities.
fn clear_qualities(counts: VariantCounts) -> VariantCounts {
    VariantCounts { low_quality_carrier_count: 0, unknown_quality_carrier_count: 0, ..counts }
}

fn clamp_evidence(counts: VariantCounts) -> VariantCounts {
    VariantCounts { uncounted_evidence_count: counts.uncounted_evidence_count.min(1), ..clear_qualities(counts) }
}

/// A row without counts starts so early that a worker must be asked for its position separately.
fn check_rows(actual: Vec<(Variant, Option<VariantCounts>)>, expected: &[(VariantCounts, Variant)], context: &str) {
    let mut expected = expected.iter().peekable();
    for (variant, counts) in actual {
        let expected_counts = expected.next_if(|(_, other)| *other == variant).map(|(counts, _)| *counts);
        if counts.is_some() {
            let counts = counts.filter(VariantCounts::exists).map(clear_qualities);
            assert_eq!(counts, expected_counts, "{variant:?} of {context}");
        }
    }
    assert_eq!(expected.next(), None, "{context}");
}

pub fn create_query(model: &Model, strata: Arc<Strata>, groups: &[Vec<u32>]) -> Query {
    let declarations = Declarations {
        call_sets: &[[true, false], [false, true], [true, true]].map(create_call_set),
        targets: model.dataset_targets.as_deref(),
        variant_types: model
            .declares_structural
            .map(|is_structural| if is_structural { TypeSet::STRUCTURAL } else { TypeSet::SMALL }),
        gaps: &model.gaps,
        has_only_carriers: false,
        is_mitochondrial: false,
    };
    let create_group = |people: &Vec<u32>| Group::new(people.iter().copied().collect(), &strata);
    let withdrawn = Some(Arc::new(create_group(&model.withdrawn_people)));
    let groups: Vec<_> = groups.iter().map(|people| create_group(people).with_withdrawn(withdrawn.clone())).collect();
    Query {
        contig: ContigKey::new("1"),
        coverage: ContigCoverage::new(&strata, declarations, |digest| &model.target_sets[usize::from(digest[0])]),
        groups: Some(groups).filter(|groups| groups.len() > 1 || !groups[0].is_everybody(&strata)),
        strata,
        options: EvaluationOptions { pass_only: model.pass_only, ..EvaluationOptions::default() },
    }
}

#[test]
fn counts_of_mixed_datasets_equal_the_model() {
    let decided_count = Cell::new(0);
    for_each_seed(150, |random| {
        let mut dataset = Dataset::generate(random);
        let variants: Vec<_> = dataset.model.list_variants().into_iter().collect();
        let create_snv = |position| Variant { position, reference: "A".into(), alternate: "T".into(), end: position };
        let start = random.random_range(1..BASE_COUNT);
        let adjacent_snvs: Vec<_> = (start..start + 60).map(create_snv).collect();
        dataset.check_keys(&adjacent_snvs);
        dataset.check_lookups(random, &adjacent_snvs);
        for _ in 0..6 {
            let mut generate_variant = |_| {
                let position =
                    variants.choose(random).map_or(9, |variant| variant.position) + random.random_range(0..4) / 3;
                let (reference, alternate) =
                    *[("A", "C"), ("A", "G"), ("ATTT", "A"), ("A", "<DUP>"), ("A", "<DEL>")].choose(random).unwrap();
                let end = position + reference.len() as u64 - 1;
                Variant { position, reference: reference.into(), alternate: alternate.into(), end }
            };
            let variants = [(); 24].map(&mut generate_variant);
            dataset.check_lookups(random, &variants[..3]);
            decided_count.set(decided_count.get() + dataset.check_keys(&variants));
            let start = random.random_range(1..BASE_COUNT);
            let interval = Interval::new(start, start + [0, 3, 20, 400].choose(random).unwrap());
            let min_position = *[0, 0, start, start / 2].choose(random).unwrap();
            dataset.check_region(random, Selection { interval, min_position });
        }
    });
    assert!(decided_count.get() > 0);
}

#[test]
fn region_counts_of_mixed_datasets_equal_the_counts_from_sets() {
    let counted_region_count = Cell::new(0);
    for_each_seed(150, |random| {
        let dataset = Dataset::generate(random);
        for _ in 0..40 {
            let start = random.random_range(1..BASE_COUNT);
            let interval = Interval::new(start, start + [0, 3, 20, 100, 400].choose(random).unwrap());
            let min_position = *[0, 0, 0, start].choose(random).unwrap();
            let has_counts = dataset.check_region_counts(Selection { interval, min_position });
            counted_region_count.set(counted_region_count.get() + usize::from(has_counts));
        }
    });
    assert!(counted_region_count.get() > 100, "{counted_region_count:?}");
}

/// Returns a dataset without groups whose summary has several pages in each section.
fn find_paged_dataset(first_seed: u64) -> (Dataset, PagedSummary) {
    let datasets = (first_seed..).map(|seed| Dataset::generate(&mut ChaCha8Rng::seed_from_u64(seed)));
    let mut datasets = datasets.map(|dataset| {
        let head = PagedSummary::parse(&dataset.summary, dataset.summary.len() as u64).unwrap();
        (dataset, head)
    });
    let is_suitable = |(dataset, head): &(Dataset, PagedSummary)| {
        let index = &head.contigs[&dataset.summary_query.contig].index;
        index.count_pages(Section::Dosages) > 3
            && dataset.summary.len() < 4_000
            && dataset.summary_query.groups.is_none()
    };
    datasets.find(is_suitable).unwrap()
}

#[test]
fn baseline_joins_equal_lines_without_alternate_allele() {
    let measure_baseline = |line_count| {
        let mut text =
            String::from("##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\n");
        text.extend((1..=line_count).map(|position| format!("1\t{position}\t.\tA\t.\t.\t.\t.\tGT\t0/0\t./.\n")));
        let profile = FileProfile {
            has_records: true,
            call_set: None,
            content: Default::default(),
            is_single_sample: false,
            targets: None,
        };
        let (strata, columns) = build_strata(&[(profile, vec![0, 1])], &SampleSet::default());
        let (records, interval) = ([decode_text(&text, 2, false)], Interval::new(1, line_count));
        let (lines, operation) = (sort_lines(&records, &columns), Operation::Rows(Selection::overlapping(interval)));
        match Query::new("1", strata, false).answer_from_lines(&lines, interval, (usize::MAX, false), &operation) {
            TaskAnswer::Region(answer) => answer.baseline.byte_count(),
            answer => panic!("{answer:?}"),
        }
    };
    assert_ne!(measure_baseline(1), 0);
    // The offset of the correction before the last base is a varint of two bytes for both counts.
    assert_eq!(measure_baseline(8_000), measure_baseline(200));
    // The offsets of the two last steps and of that correction each get a third byte.
    assert!(measure_baseline(20_000) <= measure_baseline(200) + 3, "only varints grow with the number of lines");
}

/// Returns whether the head and every page of `summary` are valid.
fn is_intact(summary: &[u8]) -> bool {
    let Ok(head) = PagedSummary::parse(summary, summary.len() as u64) else { return false };
    let sections = [
        Section::Keys,
        Section::KeyCounts,
        Section::Counts,
        Section::Calls,
        Section::Dosages,
        Section::PassingDosages,
        Section::RegionCounts,
        Section::PassingRegionCounts,
    ];
    let mut pages =
        head.contigs.values().flat_map(|contig| sections.map(|section| contig.index.iter_pages(section, 0))).flatten();
    pages.all(|page| {
        page.location.verify(&summary[page.location.range.start as usize..page.location.range.end as usize]).is_ok()
    })
}

#[test]
fn damaged_truncated_and_foreign_parts_of_a_summary_are_errors() {
    let (summary, other_summary) = (find_paged_dataset(0).0.summary, find_paged_dataset(1000).0.summary);
    assert!(is_intact(&summary));
    for offset in fedvar_formats::summary::PREFIX_SIZE..summary.len() {
        let [mut flipped, mut shortened, mut foreign] = [(); 3].map(|()| summary.to_vec());
        flipped[offset] ^= 1 << (offset % 8);
        shortened.remove(offset);
        foreign.iter_mut().zip(&other_summary).skip(offset).take(200).for_each(|(byte, other)| *byte = *other);
        assert!(!is_intact(&flipped) && !is_intact(&shortened) && !is_intact(&summary[..offset]), "offset {offset}");
        assert_eq!(is_intact(&foreign), foreign == summary, "offset {offset}");
    }
}
