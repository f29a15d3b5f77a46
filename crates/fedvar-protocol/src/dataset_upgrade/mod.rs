//! Converts the catalog entry of a dataset that an earlier release registered or backed up.

mod record_3;

use std::sync::Arc;

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::merge_intervals;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;

use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetContig, DatasetFiles};
use crate::evidence_version::EvidenceVersion;
use crate::file::FileContig;
use crate::person_directory::PersonDirectory;
use crate::task::MIN_RIGHT_MARGIN;

/// Depends only on its arguments, and changes nothing in an entry that it has already upgraded.
pub(crate) fn upgrade_dataset(dataset: &mut Dataset, files: &mut Arc<DatasetFiles>, assembly: Option<&Assembly>) {
    if let Some(record) = record_3::convert_record(&files.registration_record) {
        let files = Arc::make_mut(files);
        files.registration_record = record.bytes.into();
        for (file, version) in files.files.iter_mut().zip(record.file_versions) {
            // Summaries 1 and 2 start with their head.
            if file.summary.as_ref().is_none_or(|summary| summary.head_offset > 0) {
                file.evidence_version = version;
            }
        }
        let file_versions = files.files.iter().map(|file| file.evidence_version);
        dataset.evidence_version = file_versions.min().unwrap_or(record.summary_version);
    }
    dataset.declared_build = assembly.and_then(Assembly::find_unnamed_reference_build).or(dataset.declared_build);
    dataset.has_withdrawn_owner |=
        files.person_directory.as_ref().is_some_and(PersonDirectory::may_have_withdrawn_owner);
    if dataset.evidence_version > EvidenceVersion::BEFORE_0_3 {
        return;
    }
    remove_old_file_summaries(dataset, Arc::make_mut(files));
    // Version 0.1 stored no record.
    if files.registration_record.is_empty()
        && let Some(assembly) = assembly
        && let Some(human) = HumanAssembly::from_name(&assembly.id)
    {
        move_contigs(dataset, Arc::make_mut(files), assembly, human);
    }
}

/// Makes queries read each file in place of its summary of version 1 to 3.
fn remove_old_file_summaries(dataset: &mut Dataset, files: &mut DatasetFiles) {
    for file in files.files.iter_mut().filter(|file| file.evidence_version == EvidenceVersion::BEFORE_0_3) {
        if file.summary.take().is_none() {
            continue;
        }
        for contig in &file.contigs {
            if let Some(layout) = dataset.contigs.get_mut(&contig.key) {
                layout.is_summarized = false;
                layout.compressed_size += contig.compressed_size;
            }
        }
    }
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
