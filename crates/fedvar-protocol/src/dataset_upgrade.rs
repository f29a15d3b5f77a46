//! Applies today's rules to the catalog entry of a dataset that an earlier release registered.

use std::sync::Arc;

use fedvar_genome::interval::Interval;
use serde::Deserialize;

use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetFiles};
use crate::inspection::FileMeasurements;
use crate::survey::check_nuclear_contigs;
use crate::version::run_with_version;
use crate::{Digest, codec};

/// The first fields of a registration record of version 2.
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
    if let [2, record @ ..] = &*files.registration_record
        && let Ok(RecordPrefix { measurements, .. }) = run_with_version(2, || codec::decode_prefix(record))
    {
        restrict_coverage(dataset, Arc::make_mut(files), assembly, measurements);
    }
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
    files.resolve_coverage(dataset, assembly, &measurements);
    // A file that today's check of REF refuses or ignores still gives its hits, and covers nobody.
    for (entry, measurements) in files.files.iter().zip(&measurements) {
        let Some(FileMeasurements { survey, .. }) = measurements else { continue };
        let keys: Vec<_> = match check_nuclear_contigs(&survey.contigs) {
            Ok(_) => {
                survey.contigs.iter().filter(|contig| !contig.fits_reference()).map(|contig| &contig.key).collect()
            }
            Err(_) => dataset.contigs.keys().collect(),
        };
        for key in keys {
            files
                .targets
                .entry(entry.compute_gaps_key())
                .or_default()
                .insert(key.clone(), vec![Interval::WHOLE_CONTIG]);
        }
    }
}
