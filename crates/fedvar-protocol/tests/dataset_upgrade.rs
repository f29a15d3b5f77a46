//! A dataset that an earlier release registered gets today's coverage.

use std::collections::BTreeMap;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::codec;

#[derive(serde::Deserialize)]
struct Backup {
    changes: Vec<CatalogChange>,
}

/// Release 4ad21c7 wrote this body of a backup. Its dataset has the first and the third shard of two people, a third
/// person's file without a gap, and a fourth person's three records, all of which contradict the reference.
#[test]
fn dataset_of_version_0_2_gets_the_gaps_of_each_file() {
    let backup: Backup = codec::decode_named(include_bytes!("catalog-0.2.msgpack")).unwrap();
    let mut catalog = Catalog::default();
    backup.changes.into_iter().for_each(|change| catalog.apply_change(1, change));
    let (dataset, files) = (catalog.datasets["lab"].clone(), catalog.dataset_files["lab"].clone());
    let gaps: Vec<_> = files.files.iter().map(|file| files.targets.get(&file.compute_gaps_key()).cloned()).collect();
    let missing_shard = Some(Interval::new(100_001, 199_999));
    let expected = [missing_shard, missing_shard, None, Some(Interval::WHOLE_CONTIG)];
    assert_eq!(gaps, expected.map(|gap| Some(BTreeMap::from([(ContigKey::new("1"), vec![gap?])]))));
    assert!(dataset.is_verified);

    catalog.apply_change(2, CatalogChange::PutDataset(dataset, files.clone()));
    assert_eq!(catalog.dataset_files["lab"], files);
}
