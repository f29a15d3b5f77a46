//! Files against the reference: indels in long repeats, and files of another assembly.

use std::fs;

use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TestCluster, TestSite, format_vcf, run_script};

/// The assembly `test` has 200,000 `A`, and then a `GT` repeat of 40,000 bases.
async fn start_cluster() -> (TestCluster, TestSite) {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    let sequence = format!("{}{}C", "A".repeat(200_000), "GT".repeat(20_000));
    cluster.add_assembly("test", Some(&site.write_reference(&sequence))).await;
    (cluster, site)
}

#[tokio::test(flavor = "multi_thread")]
async fn region_finds_a_deletion_at_the_far_end_of_a_tandem_repeat() {
    let (cluster, site) = start_cluster().await;
    // The SNVs make the file exceed 4 MiB, so that registration does not measure its largest shift.
    let snvs = (1..=150_000).map(|position| ("chr1", position, "A", "C", ["0/1", "0/0"]));
    let text = format_vcf(snvs.chain([("chr1", 239_998, "TGT", "T", ["0/1", "1/1"])]));
    fs::write(site.directory.join("input"), text).unwrap();
    run_script(&site.directory, r#"bgzip -l 0 -c input > "$0"; tabix -p vcf "$0""#, "data");
    cluster.add_dataset("dataset", "site", "test", &["data"]).await.unwrap();
    let query = json!({"kind": "count", "assembly": "test", "region": "chr1:199990-200001"});
    assert_eq!(cluster.fetch_result(query).await["allele_count"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_another_assembly_is_rejected() {
    let (cluster, site) = start_cluster().await;
    // The first three files are scanned, and the last is sampled.
    for (record_count, bases, is_rejected) in [
        (100, ["A", "A", "A", "G"], true),
        (100, ["N"; 4], false),
        (100, ["A", "G", "T", "G"], true),
        (150_000, ["G"; 4], true),
    ] {
        let records =
            (1..=record_count).map(|position| ("chr1", position, bases[position as usize % 4], "C", ["0/1", "0/0"]));
        fs::write(site.directory.join("input"), format_vcf(records)).unwrap();
        let path = format!("{}{record_count}", bases.concat());
        run_script(&site.directory, r#"bgzip -l 0 -c input > "$0"; tabix -p vcf "$0""#, &path);
        let error = cluster.add_dataset(&path, "site", "test", &[&path]).await.err().map(|error| error.to_string());
        assert_eq!(error.is_some(), is_rejected, "{path}: {error:?}");
        assert!(error.is_none_or(|error| error.contains("REF contradicts the reference")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn file_with_at_most_two_percent_of_wrong_reference_bases_is_accepted() {
    let (cluster, site) = start_cluster().await;
    for (wrong_count, is_accepted) in [(20, true), (21, false)] {
        let select_base = |position| if position % 40 == 0 && position / 40 <= wrong_count { "G" } else { "A" };
        let records = (1..=1000).map(|position| ("chr1", position, select_base(position), "C", ["0/1", "0/0"]));
        let path = format!("wrong{wrong_count}");
        site.write_file(&path, format_vcf(records), "vcf.gz+tbi");
        let error = cluster.add_dataset(&path, "site", "test", &[&path]).await.err().map(|error| error.to_string());
        assert_eq!(error.is_none(), is_accepted, "{path}: {error:?}");
        assert!(error.is_none_or(|error| error.contains("REF contradicts the reference")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_another_assembly_with_few_records_on_each_contig_is_rejected() {
    let (cluster, site) = start_cluster().await;
    let list_records = |contig| (1..=2).map(move |position| (contig, position, "G", "C", ["0/1", "0/0"]));
    site.write_file("data", format_vcf(["chr1", "chr2"].into_iter().flat_map(list_records)), "vcf.gz+tbi");
    let error = cluster.add_dataset("dataset", "site", "test", &["data"]).await.unwrap_err().to_string();
    assert!(error.contains("REF contradicts the reference in 4 of 4"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn reference_that_is_rewritten_in_place_changes_no_answer() {
    let options = fedvar_cluster::ClusterOptions { coordinators: Some(1), workers: Some(1), ..Default::default() };
    let test = TestCluster::start_with_options(options).await;
    let site = test.add_site("s1", Default::default()).await;
    let sequence = format!("{}GCACACACAT", "T".repeat(49_990)).repeat(2);
    let path = site.write_reference(&sequence);
    test.add_assembly("test", Some(&path)).await;
    let records = [49_997, 99_997].map(|position| ("chr1", position, "ACA", "A", ["0/1", "0/0"]));
    site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
    for position in [49_991, 99_991] {
        let body = json!({"kind": "count", "assembly": "test", "variant": format!("chr1:{position}:GCA:G")});
        assert_eq!(test.fetch_result(body).await["carrier_count"], 1, "{position}");
        std::fs::write(&path, format!(">1\n{sequence}\n>2\n{sequence}\n")).unwrap();
        let index = "1\t100000\t3\t100000\t100001\n2\t100000\t100007\t100000\t100001\n";
        std::fs::write(path.with_added_extension("fai"), index).unwrap();
    }
}
