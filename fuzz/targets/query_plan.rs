//! Any request through validation and `build_plan`, on small genes of both strands, on X and in the mitochondrion.
//! No request is an internal error.
//!
//! The first byte selects the fields. Then follow the target and a second text, with a line feed between them.

#![no_main]

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::strand::reverse_complement;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange, Principal, Role, Site};
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_query::{ErrorKind, QueryError, plan_standalone};
use fedvar_reference::ReferenceStore;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

const CONTIG_NAMES: [&str; 3] = ["chr1", "chrX", "chrM"];
/// Two exons, at 1-27 and 48-79. They code for `MDKKKWYLAE*` at 11-27 and 48-63.
const GENE_BASES: &str = "CCCCCGCACCATGGATAAAAAGAAATGGTAAGTCCCCCCTTTTTCAGGTACCTGGCTGAATAACCATGACTAGCTAACCG";
/// Each gene has a main transcript, and one with these attributes and this last coding base.
const OTHER_TRANSCRIPTS: [(&str, u64); 3] = [(";tag=cds_start_NF", 75), (";partial=true", 62), (";tag=cds_end_NF", 58)];

struct Fixture {
    runtime: Runtime,
    references: ReferenceStore,
    catalog: Catalog,
    _directory: tempfile::TempDir,
}

/// Returns the FASTA and the GFF3 text. Each contig has one gene on each strand, and they are `GENE1` to `GENE6`.
fn format_genome() -> (String, String) {
    let (mut fasta, mut annotation) = (String::new(), "##gff-version 3\n".to_owned());
    let mirror = 2 * GENE_BASES.len() as u64 + 1;
    for (contig_index, contig) in CONTIG_NAMES.into_iter().enumerate() {
        writeln!(fasta, ">{contig}\n{GENE_BASES}{}", reverse_complement(GENE_BASES)).unwrap();
        for (number, strand) in (2 * contig_index + 1..).zip(['+', '-']) {
            let mut add_line = |kind: &str, (start, end): (u64, u64), attributes: &str| {
                let (start, end) = if strand == '+' { (start, end) } else { (mirror - end, mirror - start) };
                writeln!(annotation, "{contig}\t.\t{kind}\t{start}\t{end}\t.\t{strand}\t0\t{attributes}").unwrap();
            };
            add_line("gene", (1, 79), &format!("ID=g{number};Name=GENE{number}"));
            for (prefix, (tags, last_base)) in [("NM", (";tag=MANE_Select", 63)), ("XM", OTHER_TRANSCRIPTS[number % 3])]
            {
                let id = format!("{prefix}_{number}.1");
                add_line("mRNA", (1, 79), &format!("ID={id};Parent=g{number};transcript_id={id}{tags}"));
                for (kind, span) in [("exon", (1, 27)), ("exon", (48, 79)), ("CDS", (11, 27)), ("CDS", (48, last_base))]
                {
                    add_line(kind, span, &format!("Parent={id}"));
                }
            }
        }
    }
    (fasta, annotation)
}

fn create_dataset() -> Dataset {
    let create_contig = |name: &str| DatasetContig {
        name: name.into(),
        extent: Interval::new(5, 150),
        compressed_size: 1000,
        point_read_size: 1000,
        point_read_count: 1,
        shard_shift: 6,
        right_margin: 10,
        is_summarized: false,
        gaps: vec![Interval::new(90, 100)],
        is_targets_only: false,
    };
    Dataset {
        id: "lab".into(),
        site: "a".into(),
        assembly: "example".into(),
        sample_count: 10,
        contigs: CONTIG_NAMES.into_iter().map(|name| (ContigKey::new(name), create_contig(name))).collect(),
        is_verified: true,
        evidence_version: EvidenceVersion::CURRENT,
        queryable_columns: vec!["status".into()],
        ..Dataset::default()
    }
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (directory, (fasta, annotation)) = (tempfile::tempdir().unwrap(), format_genome());
    let write_file = |name: &str, text: String| {
        std::fs::write(directory.path().join(name), text).unwrap();
        format!("file://{}/{name}", directory.path().display())
    };
    let base_count = 2 * GENE_BASES.len();
    let format_index_line = |name: &&str| {
        let offset = fasta.find(&format!(">{name}\n")).unwrap() + name.len() + 2;
        format!("{name}\t{base_count}\t{offset}\t{base_count}\t{}\n", base_count + 1)
    };
    write_file("reference.fa.fai", CONTIG_NAMES.iter().map(format_index_line).collect());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let references = ReferenceStore::new(directory.path().join("cache"));
    let reference = runtime.block_on(references.pin_reference(&write_file("reference.fa", fasta))).unwrap();
    let url = write_file("genes.gff3", annotation);
    let annotation = runtime.block_on(references.pin_annotation(&url, "example", Some(&reference))).unwrap();
    let assembly = Assembly {
        id: "example".into(),
        reference: Some(reference),
        annotation: Some(annotation),
        ..Assembly::default()
    };
    let mut catalog = Catalog::default();
    let site = Site { id: "a".into(), max_concurrent_reads: 10, ..Site::default() };
    catalog.apply_change(1, CatalogChange::PutSite(site.into()));
    catalog.apply_change(2, CatalogChange::PutAssembly(assembly.into()));
    catalog.apply_change(3, CatalogChange::PutDataset(create_dataset().into(), Arc::default()));
    Fixture { runtime, references, catalog, _directory: directory }
});

fn build_request(selector: u8, text: &str) -> Option<Value> {
    let (target, other) = text.split_once('\n').unwrap_or((text, ""));
    let mut request = match selector % 8 {
        0 => json!({"target": target}),
        1 => json!({"target": target, "transcript": other, "include_consequences": true}),
        2 => json!({"target": target, "filter": {"consequences": other.split(',').collect::<Vec<_>>()}}),
        3 => json!({"gene": target, "filter": {"protein_change": other}}),
        4 => json!({"variants": [target, other], "include_consequences": true}),
        5 => json!({"variants": [target, other], "combine": "all"}),
        6 => json!({"regions": [target, other], "filter": {"consequences": ["lof"], "max_carrier_frequency": 0.01}}),
        _ => Value::Object(serde_json::from_str(text).ok()?),
    };
    request["assembly"] = "example".into();
    request["kind"] = ["count", "exists", "records"][usize::from(selector / 8 % 3)].into();
    Some(request)
}

/// Returns `None` if `text` gives no request.
fn plan_request(selector: u8, text: &str) -> Option<Result<(), QueryError>> {
    let request = serde_json::from_value(build_request(selector, text)?).ok()?;
    let Fixture { runtime, references, catalog, .. } = &*FIXTURE;
    let principal = Principal { user: "user".into(), role: Role::Researcher, groups: Vec::new() };
    Some(runtime.block_on(plan_standalone(&request, &principal, catalog, references)).map(drop))
}

/// A fixture that refuses every request would hide the planner.
fn check_fixture() {
    (1..=6).for_each(|number| plan_request(0, &format!("GENE{number} p.Trp6Leu")).unwrap().unwrap());
}

libfuzzer_sys::fuzz_target!(init: check_fixture(), |input: &[u8]| {
    let Some((&selector, text)) = input.split_first() else { return };
    if let Some(Err(error)) = str::from_utf8(text).ok().and_then(|text| plan_request(selector, text)) {
        assert!(error.kind != ErrorKind::Internal, "{error}");
    }
});
