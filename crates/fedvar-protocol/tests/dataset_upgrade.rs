//! A dataset that an earlier release registered is converted.

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange};
use fedvar_protocol::codec;
use fedvar_protocol::dataset::{DatasetContig, DatasetFiles};
use fedvar_protocol::file::FileContig;

#[derive(serde::Deserialize)]
struct Backup {
    changes: Vec<CatalogChange>,
}

/// Release 4ad21c7 wrote this body of a backup. Its dataset has the first and the third shard of two people, a third
/// person's file without a gap, and a fourth person's three records, all of which contradict the reference.
fn load_catalog() -> Catalog {
    let backup: Backup = codec::decode_named(include_bytes!("catalog-0.2.msgpack")).unwrap();
    let mut catalog = Catalog::default();
    backup.changes.into_iter().for_each(|change| catalog.apply_change(1, change));
    catalog
}

#[test]
fn dataset_of_version_0_2_is_unverified() {
    let mut catalog = load_catalog();
    let (dataset, files) = (catalog.datasets["lab"].clone(), catalog.dataset_files["lab"].clone());
    assert!(dataset.is_unverified());

    catalog.apply_change(2, CatalogChange::PutDataset(dataset, files.clone()));
    assert_eq!(catalog.dataset_files["lab"], files);
}

#[test]
fn dataset_of_version_0_1_gets_its_aliases_and_pseudoautosomal_records_on_x() {
    let mut catalog = load_catalog();
    catalog.apply_change(2, CatalogChange::PutAssembly(Assembly { id: "GRCh38".into(), ..Default::default() }.into()));
    let (mut dataset, mut file) = ((*catalog.datasets["lab"]).clone(), catalog.dataset_files["lab"].files[0].clone());
    let (layout, contig) = (dataset.contigs.pop_first().unwrap().1, file.contigs.remove(0));
    for (name, extent) in [("XY", Interval::new(700_000, 700_000)), ("chrY", Interval::new(630_000, 57_000_000))] {
        dataset.contigs.insert(ContigKey::new(name), DatasetContig { name: name.into(), extent, ..layout.clone() });
        file.contigs.push(FileContig { key: ContigKey::new(name), name: name.into(), extent, ..contig.clone() });
    }
    dataset.assembly = "GRCh38".into();
    let mut change =
        CatalogChange::PutDataset(dataset.into(), DatasetFiles { files: vec![file], ..Default::default() }.into());
    for version in [3, 4] {
        catalog.apply_change(version, change);
        let (dataset, files) = (catalog.datasets["lab"].clone(), catalog.dataset_files["lab"].clone());
        let contigs = files.files[0].contigs.iter().map(|contig| (contig.key.as_str(), contig.extent.end));
        assert_eq!(Vec::from_iter(contigs), [("X", 700_000), ("Y", 57_000_000), ("X", 2_781_479), ("X", 155_813_480)]);
        let extents =
            dataset.contigs.iter().map(|(key, contig)| (key.as_str(), contig.extent.start, contig.extent.end));
        assert_eq!(Vec::from_iter(extents), [("X", 630_000, 155_813_480), ("Y", 630_000, 57_000_000)]);
        change = CatalogChange::PutDataset(dataset, files);
    }
}
