//! Applies today's rules to the catalog entry of a dataset that an earlier release registered or backed up.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::breakend_link::BreakendLink;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_GAP_LENGTH, RecordKinds};
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant_type::VariantType;
use serde::Deserialize;

use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetContig, DatasetFiles};
use crate::file::FileContig;
use crate::file_coverage::MIN_INDEL_FILE_RECORD_COUNT;
use crate::inspection::FileMeasurements;
use crate::survey::{FileSurvey, check_nuclear_contigs};
use crate::task::MIN_RIGHT_MARGIN;
use crate::version::run_with_version;
use crate::{Digest, codec};

const JUNCTION_TYPES: [Option<VariantType>; 3] =
    [Some(VariantType::Del), Some(VariantType::Dup), Some(VariantType::Inv)];

/// The first fields of a registration record of version 2 or 3.
#[derive(Deserialize)]
struct RecordPrefix {
    _key: Digest,
    _site_url: String,
    _people: Vec<[u8; 8]>,
    _paths: Vec<[u8; 8]>,
    measurements: Vec<Option<FileMeasurements>>,
}

/// Depends only on its arguments, and changes nothing in an entry that it has already upgraded.
pub(crate) fn upgrade_dataset(dataset: &mut Dataset, files: &mut Arc<DatasetFiles>, assembly: &Assembly) {
    // Version 0.1 stored no record.
    if files.registration_record.is_empty()
        && let Some(human) = HumanAssembly::from_name(&assembly.id)
    {
        move_contigs(dataset, Arc::make_mut(files), assembly, human);
    }
    if let [2, record @ ..] = &*files.registration_record
        && let Ok(RecordPrefix { measurements, .. }) = run_with_version(2, || codec::decode_prefix(record))
    {
        add_unknown_links(dataset, Arc::make_mut(files), &measurements);
        restrict_coverage(dataset, Arc::make_mut(files), assembly, measurements);
    }
    // Version 0.2 keeps the record in a backup, and drops `arrival` together with all links.
    if let [3, record @ ..] = &*files.registration_record
        && files.arrival.is_none()
        && files.iter_breakend_links().next().is_none()
        && let Ok(RecordPrefix { measurements, .. }) = run_with_version(3, || codec::decode_prefix(record))
        && (files.summary.is_some()
            || measurements.iter().flatten().any(|file| file.survey.kinds.shows_structural_caller()))
    {
        Arc::make_mut(files).summary_links = dataset.contigs.keys().flat_map(create_substitute_links).collect();
    }
}

/// Returns ranges that contain every mate and junction on contig `key`. Unlike [`BreakendLink::for_whole_contig`],
/// they apply to every query to which a dropped link did.
fn create_substitute_links(key: &ContigKey) -> [(ContigKey, BreakendLink); 3] {
    JUNCTION_TYPES.map(|junction_type| {
        (key.clone(), BreakendLink::for_range(key.clone(), Interval::new(1, MAX_POSITION), junction_type))
    })
}

/// Version 0.2 did not record the breakends of a structural caller's file, so without a summary of that file, a mate
/// can be on any contig, and a junction on each with such calls.
fn add_unknown_links(dataset: &Dataset, files: &mut DatasetFiles, measurements: &[Option<FileMeasurements>]) {
    let unsummarized_files = files.files.iter().zip(measurements).filter(|(file, _)| file.summary.is_none());
    let contigs = unsummarized_files.flat_map(|(_, file)| file).flat_map(|file| &file.survey.contigs);
    let contigs = contigs.filter(|contig| contig.survey.kinds.shows_structural_caller());
    let structural_keys = BTreeSet::from_iter(contigs.map(|contig| &contig.key));
    if structural_keys.is_empty() {
        return;
    }
    let list_links = |key: &ContigKey| {
        let junction_types: &[_] = match structural_keys.contains(key) {
            true => &JUNCTION_TYPES,
            false => &[None],
        };
        let link = BreakendLink::for_whole_contig(key.clone());
        junction_types
            .iter()
            .map(move |&junction_type| (link.mate_contig.clone(), BreakendLink { junction_type, ..link.clone() }))
    };
    files.summary_links = dataset.contigs.keys().flat_map(list_links).collect();
}

/// Moves the records that version 0.1 kept under a name such as `XY`, or in a pseudoautosomal region of Y, to the
/// contig on which queries now search them.
fn move_contigs(dataset: &mut Dataset, files: &mut DatasetFiles, assembly: &Assembly, human: HumanAssembly) {
    let (regions, x_key) = (PseudoautosomalRegion::list_regions(human), ContigKey::new("X"));
    for (key, layout) in std::mem::take(&mut dataset.contigs) {
        insert_layout(dataset, assembly.resolve_alias(key), layout);
    }
    for file in files.files.iter_mut().filter(|file| file.contigs.iter().all(|contig| contig.moved_region.is_none())) {
        let mut moved_contigs = Vec::new();
        for contig in &mut file.contigs {
            contig.key = assembly.resolve_alias(contig.key.clone());
            for region in regions.into_iter().filter(|_| contig.key.as_str() == "Y") {
                if let Some((extent, layout)) =
                    region.move_to_x(contig.extent).zip(dataset.contigs.get(&contig.key).cloned())
                {
                    insert_layout(dataset, x_key.clone(), DatasetContig { extent, is_summarized: false, ..layout });
                    moved_contigs.push(FileContig {
                        key: x_key.clone(),
                        extent,
                        moved_region: Some(region),
                        ..contig.clone()
                    });
                }
            }
        }
        file.contigs.extend(moved_contigs);
    }
    let Some(targets) = &mut dataset.targets else { return };
    for (key, intervals) in std::mem::take(targets) {
        let key = assembly.resolve_alias(key);
        for region in regions.into_iter().filter(|_| key.as_str() == "Y") {
            for interval in intervals.iter().filter_map(|&interval| region.move_to_x(interval)) {
                targets.entry(x_key.clone()).or_default().push(interval);
            }
        }
        targets.entry(key).or_default().extend(intervals);
    }
    targets.values_mut().for_each(|intervals| *intervals = merge_intervals(std::mem::take(intervals)));
}

fn insert_layout(dataset: &mut Dataset, key: ContigKey, mut layout: DatasetContig) {
    if ContigKey::new(&layout.name) != key {
        // Its indels were not aligned against this contig.
        (layout.name, layout.right_margin) = (key.to_string(), layout.right_margin.max(MIN_RIGHT_MARGIN));
    }
    if let Some(other) = dataset.contigs.remove(&key) {
        layout = DatasetContig {
            extent: other.extent.enclose(layout.extent),
            right_margin: other.right_margin.max(layout.right_margin),
            is_summarized: other.is_summarized && layout.is_summarized,
            ..std::cmp::max_by_key(layout, other, |layout| layout.compressed_size)
        };
    }
    dataset.contigs.insert(key, layout);
}

/// Derives the coverage of each file from the surveys that version 0.2 stored.
fn restrict_coverage(
    dataset: &Dataset,
    files: &mut DatasetFiles,
    assembly: &Assembly,
    mut measurements: Vec<Option<FileMeasurements>>,
) {
    for file in measurements.iter_mut().flatten().filter(|file| file.omits_clusters) {
        for distribution in file.survey.contigs.iter_mut().flat_map(|contig| &mut contig.survey.distribution) {
            distribution.clusters = vec![distribution.positions];
        }
    }
    let mut call_set_indexes = BTreeSet::new();
    for (index, file) in measurements.iter_mut().enumerate().filter(|_| dataset.variant_types.is_none()) {
        if let Some(file) = file.as_mut().filter(|file| is_structural_call_set(&file.survey)) {
            file.survey.kinds = RecordKinds::VARIANT;
            file.survey.kinds.insert(RecordKinds::STRUCTURAL_CALLER);
            call_set_indexes.insert(index);
        }
    }
    files.resolve_coverage(dataset, assembly, &measurements);
    let whole_contig = || vec![Interval::WHOLE_CONTIG];
    for (index, measurements) in measurements.iter().enumerate().take(files.files.len()) {
        let Some(FileMeasurements { survey, .. }) = measurements else { continue };
        for key in dataset.contigs.keys().filter(|_| call_set_indexes.contains(&index)) {
            let structural_gaps = files.get_file_gaps(&files.files[index], key)[1].to_vec();
            files.set_file_gaps(index, key, [whole_contig(), structural_gaps, whole_contig(), whole_contig()]);
        }
        // A file that today's check of REF refuses or ignores still gives its hits, and covers nobody.
        let keys: Vec<_> = match check_nuclear_contigs(&survey.contigs) {
            Ok(_) => {
                survey.contigs.iter().filter(|contig| !contig.fits_reference()).map(|contig| &contig.key).collect()
            }
            Err(_) => dataset.contigs.keys().collect(),
        };
        for key in keys {
            files.set_file_gaps(index, key, std::array::from_fn(|_| whole_contig()));
        }
    }
}

/// Version 0.2 did not record whether a short call has SVTYPE, so the lack of SNVs decides.
fn is_structural_call_set(file: &FileSurvey) -> bool {
    let distributions = file.contigs.iter().flat_map(|contig| &contig.survey.distribution);
    let content = file.kinds.to_content();
    content.covers_small
        && !content.has_reference_blocks
        && file.kinds.shows_structural_caller()
        && !fits_indel_caller(file)
        && file.contigs.iter().all(|contig| contig.survey.snv_extent.is_none())
        && distributions.map(|distribution| distribution.record_count).sum::<u64>() >= MIN_INDEL_FILE_RECORD_COUNT
}

/// Returns whether neither the span of a record nor the records' mean distance exceeds [`MIN_GAP_LENGTH`].
fn fits_indel_caller(file: &FileSurvey) -> bool {
    let distributions = file.contigs.iter().flat_map(|contig| &contig.survey.distribution);
    let record_count: u64 = distributions.clone().map(|distribution| distribution.record_count).sum();
    let base_count: u64 = distributions.map(|distribution| distribution.positions.base_count()).sum();
    file.contigs.iter().all(|contig| contig.survey.max_span_length <= MIN_GAP_LENGTH)
        && base_count <= record_count * MIN_GAP_LENGTH
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::CatalogChange;

    const TRAILING_GAP: Interval = Interval::new(299_826, MAX_POSITION);

    #[derive(Deserialize)]
    struct Backup {
        changes: Vec<CatalogChange>,
    }

    /// Checks the gaps of a file without SNVs that shows a structural caller.
    fn assert_small_gap(max_span_length: u64, expected_indel_gap: Interval) {
        let backup: Backup = codec::decode_named(include_bytes!("../tests/catalog-0.2.msgpack")).unwrap();
        let find_dataset = |change| match change {
            CatalogChange::PutDataset(dataset, files) => Some((dataset, Arc::unwrap_or_clone(files))),
            _ => None,
        };
        let (dataset, mut files) = backup.changes.into_iter().find_map(find_dataset).unwrap();
        let RecordPrefix { mut measurements, .. } =
            run_with_version(2, || codec::decode_prefix(&files.registration_record[1..])).unwrap();
        let survey = &mut measurements[2].as_mut().unwrap().survey;
        survey.kinds.insert(RecordKinds::STRUCTURAL_CALLER);
        survey.contigs[0].survey.snv_extent = None;
        survey.contigs[0].survey.max_span_length = max_span_length;
        let expected_gaps = [[TRAILING_GAP], [Interval::WHOLE_CONTIG], [expected_indel_gap]];
        for _ in 0..2 {
            restrict_coverage(&dataset, &mut files, &Assembly::default(), measurements.clone());
            assert_eq!(files.get_file_gaps(&files.files[2], &ContigKey::new("1"))[1..], expected_gaps);
        }
    }

    #[test]
    fn structural_call_set_of_version_0_2_covers_no_small_variant() {
        assert_small_gap(20_000, Interval::WHOLE_CONTIG);
    }

    #[test]
    fn indel_file_of_version_0_2_with_a_long_deletion_covers_indels() {
        assert_small_gap(1200, TRAILING_GAP);
    }
}
