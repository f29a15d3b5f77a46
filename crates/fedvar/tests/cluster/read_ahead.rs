//! A worker that often misses the pages of a sparse dataset reads their neighbors too.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_formats::summary::{PagedSummary, Section};
use fedvar_genome::contig::ContigKey;
use fedvar_site::{Behavior, FaultKind};
use serde_json::json;

use crate::harness::{EXECUTABLE, TestCluster, format_vcf, run_script};

const ROW_COUNT: u64 = 3_000;
const ROW_DISTANCE: u64 = 500;
/// It exceeds the misses after which a worker reads ahead.
const OTHER_CONTIG_COUNT: usize = 20;

#[tokio::test(flavor = "multi_thread")]
async fn neighbors_of_a_page_answer_without_a_read_and_a_damaged_one_fails_no_other_query() {
    let tuning = vec!["query.hot_block_query_count=1000000".into()];
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), tuning, ..Default::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let site = cluster.add_site("a", Behavior::default()).await;
    cluster.add_assembly("test", None).await;
    let other_contigs = Vec::from_iter((2..2 + OTHER_CONTIG_COUNT).map(|number| format!("chr{number}")));
    let rows = (1..=ROW_COUNT).map(|number| ("chr1", number * ROW_DISTANCE));
    let rows = rows.chain(other_contigs.iter().map(|contig| (contig.as_str(), ROW_DISTANCE)));
    let text = format_vcf(rows.map(|(contig, position)| (contig, position, "A", "C", ["0/1", "0/0"])));
    site.write_file("a.vcf.gz", text, "vcf.gz+tbi");
    let script = r#"echo a.vcf.gz > files.tsv; "$0" summarize --manifest files.tsv --output summary --root ."#;
    run_script(&site.directory, script, EXECUTABLE);

    let path = site.directory.join("summary/00000001.fvs");
    let mut bytes = fs::read(&path).unwrap();
    let head = PagedSummary::parse(&bytes, bytes.len() as u64).unwrap();
    let pages = Vec::from_iter(head.contigs[&ContigKey::new("1")].index.iter_pages(Section::RegionCounts, 0));
    assert!(pages.len() >= 4, "{}", pages.len());
    bytes[pages[1].location.range.start as usize] ^= 1;
    fs::write(path, bytes).unwrap();
    let request = json!({"site": "a", "assembly": "test", "summary_path": "summary"});
    cluster.client.register_dataset("d", &serde_json::from_value(request).unwrap(), |_| {}).await.unwrap();

    let count_alleles = async |contig: &str, start: u64, row_count: u64| {
        let region = format!("{contig}:{start}-{}", start + row_count * ROW_DISTANCE - 1);
        let result = cluster.fetch_result(json!({"kind": "count", "assembly": "test", "region": region})).await;
        assert_eq!((&result["carrier_count"], &result["allele_count"]), (&json!(1), &json!(row_count)), "{region}");
    };
    for contig in &other_contigs {
        count_alleles(contig, 1, 1).await;
    }
    count_alleles("chr1", 1_001, 10).await;
    // A count from cached pages waits for the confirmation of the summary's version.
    count_alleles("chr1", 1_001, 11).await;
    site.server.set_fault(Some(FaultKind::RefuseConnections.into())).await;
    for page in &pages[2..] {
        count_alleles("chr1", page.interval.start + 1, 5).await;
    }
}
