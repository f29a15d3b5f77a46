//! Real single-sample VCFs and gVCFs, summarized together, against `bcftools merge`.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde_json::json;

use super::Lab;
use crate::harness::{get_repository_path, run_script};

/// Their assemblies differ, so records whose REF contradicts an earlier file's are left out.
const PATHS: [&str; 5] = [
    "deepvariant/golden.haploid_chr20.postprocess_gvcf_output.g.vcf",
    "deepvariant/test_nist.b37_chr20_100kbp_at_10mb.vcf.gz",
    "bio2zarr/CEUTrio.20.21.gatk3.4.g.bcf",
    "truvari/giab.vcf.gz",
    "deepvariant/HG002_GRCh38_1_22_v4.2.1_benchmark.chr20.vcf.gz",
];

/// Returns the file's contig 20 as `chr20`. `bases` holds the REF bases of the earlier files.
fn convert_file(text: &str, bases: &mut BTreeMap<usize, u8>) -> String {
    let mut output = String::new();
    for line in text.replace("\n20\t", "\nchr20\t").replace("<ID=20,", "<ID=chr20,").lines() {
        let fields = line.split('\t').collect_vec();
        let list_bases = || (fields[1].parse::<usize>().unwrap()..).zip(fields[3].bytes());
        if line.starts_with('#') {
            output.extend([line, "\n"]);
        } else if fields[0] == "chr20"
            && list_bases().all(|(position, base)| bases.get(&position).is_none_or(|&other| other == base))
        {
            bases.extend(list_bases());
            output.extend([line, "\n"]);
        }
    }
    output
}

fn trim_alleles(mut position: u64, mut reference: &str, mut alternate: &str) -> (u64, String, String) {
    while reference.len().min(alternate.len()) > 1 && reference.bytes().last() == alternate.bytes().last() {
        (reference, alternate) = (&reference[..reference.len() - 1], &alternate[..alternate.len() - 1]);
    }
    while reference.len().min(alternate.len()) > 1 && reference[..1] == alternate[..1] {
        (position, reference, alternate) = (position + 1, &reference[1..], &alternate[1..]);
    }
    (position, reference.into(), alternate.into())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ../shared/data/public; scripts/test runs it if that exists"]
async fn public_patient_files_agree_with_bcftools_merge() {
    let public_directory = get_repository_path("../shared/data/public");
    let (lab, mut bases, mut manifest) = (Lab::start().await, BTreeMap::new(), "path\tperson\n".to_owned());
    for (index, path) in PATHS.iter().enumerate() {
        let text =
            run_script(&lab.site.directory, r#"bcftools view "$0""#, public_directory.join(path).to_str().unwrap());
        lab.site.write_file(
            &format!("{index}.vcf.gz"),
            convert_file(&String::from_utf8_lossy(&text), &mut bases),
            "vcf.gz+tbi",
        );
        manifest += &format!("{index}.vcf.gz\tperson{index}\n");
    }
    lab.write_text("files.tsv", &manifest);
    lab.run_command("summarize --manifest files.tsv --output summary").await.unwrap();
    lab.cluster.add_assembly("lab", None).await;
    lab.register_dataset("lab", json!({"summary_path": "summary"})).await;

    let script = r"for file in ?.vcf.gz; do bcftools annotate -x INFO,FORMAT -Oz -o gt$file $file; tabix gt$file; done
        bcftools merge --force-samples gt?.vcf.gz | bcftools query -f '%POS %REF,%ALT[ %GT]\n'";
    let mut dosages = BTreeMap::<_, [u64; PATHS.len()]>::new();
    for line in String::from_utf8(run_script(&lab.site.directory, script, "")).unwrap().lines() {
        let fields = line.split(' ').collect_vec();
        let alleles = fields[1].split(',').collect_vec();
        for (person, genotype) in fields[2..].iter().enumerate() {
            let allele_indexes = genotype.split(['/', '|']).filter_map(|allele| allele.parse::<usize>().ok());
            for (index, copy_count) in
                allele_indexes.filter(|&index| index > 0 && alleles[index].starts_with(char::is_alphabetic)).counts()
            {
                let dosage = &mut dosages
                    .entry(trim_alleles(fields[0].parse().unwrap(), alleles[0], alleles[index]))
                    .or_default()[person];
                *dosage = (*dosage).max(copy_count as u64);
            }
        }
    }
    let result = lab
        .cluster
        .fetch_result(json!({"kind": "records", "assembly": "lab", "region": "chr20", "limit": 100_000}))
        .await;
    let rows = result["records"].as_array().unwrap();
    for (row, ((position, reference, alternate), dosages)) in rows.iter().zip_eq(dosages) {
        let (carrier_count, allele_count) =
            (dosages.iter().filter(|&&dosage| dosage > 0).count(), dosages.iter().sum::<u64>());
        let actual = json!(["position", "ref", "alt", "carrier_count", "allele_count"].map(|field| &row[field]));
        assert_eq!(actual, json!([position, reference, alternate, carrier_count, allele_count]));
    }
    let shared_count = rows.iter().filter(|row| row["carrier_count"].as_u64() > Some(1)).count();
    assert!(rows.len() > 80_000 && shared_count > 50, "{} rows, of which {shared_count} are shared", rows.len());
}
