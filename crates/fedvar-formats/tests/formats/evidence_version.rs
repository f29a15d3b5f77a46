//! Pins the decoded test corpus to [`EvidenceVersion::CURRENT`].

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use fedvar_evaluate::{FileColumns, FileProfile, Line, SampleNumbering, Strata};
use fedvar_formats::{FileRecords, RecordDecoder};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_reference::Reference;

use crate::fixture::IndexedFile;

const UPDATE_VARIABLE: &str = "FEDVAR_UPDATE_DIGESTS";

fn hash_text(text: &[u8]) -> String {
    blake3::hash(text).to_hex()[..12].into()
}

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path())
}

/// Returns what the records of `file` mean, in a form that does not depend on any stored encoding.
fn describe_records(file: &IndexedFile, reference: Option<&Reference>) -> Result<String, std::fmt::Error> {
    let (numbering, mut text) = (SampleNumbering::Consecutive { first_number: 0 }, String::new());
    let columns =
        FileColumns::new(numbering, file.header.sample_names.len() as u32, FileProfile::COHORT, &Strata::default());
    for (name, contig) in &file.contigs {
        let sequence = reference.and_then(|reference| reference.get_contig(&ContigKey::new(name)));
        let decoder = RecordDecoder { sequence, keeps_spans: true, measures_spans: true, ..file.create_decoder(name) };
        let Ok(records) = decoder.decode_range(contig.range, file.read_bytes(contig.range).unwrap()) else {
            writeln!(text, "invalid")?;
            continue;
        };
        for line in (FileRecords { records: &records, file: &columns }).iter_lines() {
            let (key, mut calls) = (line.key(), BTreeMap::new());
            let outcome = line.visit_columns(|column, call| {
                let genotypes = [false, true].map(|pass_only| {
                    let genotype = call.get_genotype(pass_only)?;
                    let flags = [genotype.is_exclusive, genotype.is_half_call, genotype.is_uncounted_evidence];
                    Some((genotype.copy_count, genotype.called_count, flags))
                });
                calls.insert(column, genotypes);
            });
            outcome.unwrap();
            let (attributes, evidence) = (key.attributes.to_bits(), line.sites_only_evidence().to_code());
            writeln!(text, "{:?} {attributes} {evidence} {calls:?}", key.sort_key())?;
        }
        for called in records.iter_spans() {
            writeln!(text, "{} {:?} {:?} {}", called.column, called.span, called.kind, called.ploidy)?;
        }
        for outline in &records.outlines {
            writeln!(text, "{:?} {:?} {:?}", outline.span, outline.row_extent, outline.kinds)?;
        }
    }
    Ok(text)
}

/// Returns the hash of the decoded records of each input, after its name and the hash of its text.
fn compute_digests(tests_directory: &Path) -> BTreeMap<String, String> {
    let mut digests = BTreeMap::new();
    for directory in ["cases", "rule-cases"].into_iter().flat_map(|name| list_entries(&tests_directory.join(name))) {
        let reference_path = directory.join("reference.fa");
        let reference = Reference::open_local(&reference_path).ok();
        for path in list_entries(&directory).filter(|path| path.extension().is_some_and(|name| name == "vcf")) {
            let input = fs::read(&path).unwrap();
            let Some(file) = IndexedFile::from_script(&input, "bgzip -c input > data; tabix -C -p vcf data") else {
                continue;
            };
            let input_hash = hash_text(&[input, fs::read(&reference_path).unwrap_or_default()].concat());
            let name = format!("{} {input_hash}", path.strip_prefix(tests_directory).unwrap().display());
            digests.insert(name, hash_text(describe_records(&file, reference.as_ref()).unwrap().as_bytes()));
        }
    }
    digests
}

/// An input that was added or edited since the last update is not compared.
#[test]
fn decoding_changes_only_with_the_evidence_version() {
    let tests_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests");
    let path = tests_directory.join(format!("fixtures/evidence-version-{}.txt", EvidenceVersion::CURRENT.0));
    let digests = compute_digests(&tests_directory);
    if std::env::var_os(UPDATE_VARIABLE).is_some() {
        fs::write(&path, String::from_iter(digests.iter().map(|(name, digest)| format!("{name} {digest}\n")))).unwrap();
    }
    let text = fs::read_to_string(&path).unwrap_or_default();
    let pinned_digests = text.lines().filter_map(|line| line.rsplit_once(' '));
    let compared_digests = Vec::from_iter(pinned_digests.filter(|(name, _)| digests.contains_key(*name)));
    let changed_inputs = Vec::from_iter(compared_digests.iter().filter(|(name, digest)| digests[*name] != *digest));
    assert!(
        changed_inputs.is_empty() && 2 * compared_digests.len() > digests.len(),
        "{} of {} inputs are pinned, and these are decoded differently: {changed_inputs:#?}\nIf {:?} is released, add \
         a version. Then run: {UPDATE_VARIABLE}=1 cargo nextest run --workspace --test formats evidence_version",
        compared_digests.len(),
        digests.len(),
        EvidenceVersion::CURRENT,
    );
}
