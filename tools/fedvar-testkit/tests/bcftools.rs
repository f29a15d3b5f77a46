//! Compares the oracle with what bcftools reads from the generated files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;

use fedvar_cluster::federation::Federation;
use fedvar_genome::interval::Interval;
use fedvar_testkit::model::{Model, ModelOptions};
use fedvar_testkit::oracle::{Counts, Oracle, Row};
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;

fn run_shell(script: &str) -> String {
    let output = Command::new("bash").args(["-o", "pipefail", "-c", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn add_genotype(counts: &mut Counts, genotype: &str, fails_filter: bool) -> bool {
    let alleles: Vec<&str> = genotype.split(['/', '|']).collect();
    let copy_count = alleles.iter().filter(|&&allele| allele == "1").count() as u64;
    let called_count = alleles.iter().filter(|&&allele| allele != ".").count() as u64;
    let is_carrier = copy_count > 0;
    counts.carrier_count += u64::from(is_carrier);
    counts.allele_count += copy_count;
    counts.homozygous_count += u64::from(copy_count == 2);
    counts.hemizygous_count += u64::from(is_carrier && alleles.len() == 1);
    counts.filtered_carrier_count += u64::from(is_carrier && fails_filter);
    counts.called_sample_count += u64::from(called_count > 0);
    counts.allele_number += called_count;
    is_carrier
}

/// Returns the rows and the number of distinct carriers in a region, as bcftools splits and left-aligns them.
fn query_bcftools(model: &Model, directory: &Path, contig_index: usize, interval: Interval) -> (Vec<Row>, usize) {
    let federation = Federation::read_manifest(directory).unwrap();
    let contig = &model.contigs[contig_index];
    let mut variants: BTreeMap<_, (Counts, BTreeSet<usize>)> = BTreeMap::new();
    let mut carriers = BTreeSet::new();
    let manifest_datasets = federation.sites.iter().flat_map(|site| site.datasets.iter().map(move |item| (site, item)));
    for (dataset, (site, manifest_dataset)) in model.datasets.iter().zip(manifest_datasets) {
        let contig_name = contig.get_name(dataset.has_contig_prefix);
        let is_on_contig = |path: &str| path.contains("/all.") || path.contains(&format!("/{}.", contig.name));
        for file in manifest_dataset.files.iter().filter(|file| is_on_contig(&file.path)) {
            let text = run_shell(&format!(
                "cd {directory:?} && bcftools view -Ou -r {contig_name}:{}-{} {:?} \
                 | bcftools annotate -Ou -x FORMAT --rename-chrs <(echo {contig_name} {}) \
                 | bcftools norm -Ou -m- -f reference.fa \
                 | bcftools query -f '%POS %REF %ALT %END %FILTER[ %GT]\\n'",
                interval.start,
                interval.end + 100,
                site.directory.join(&file.path),
                contig.name,
            ));
            for line in text.lines() {
                let fields: Vec<&str> = line.split(' ').collect();
                let span = Interval::new(fields[0].parse().unwrap(), fields[3].parse().unwrap());
                if !span.overlaps(interval) {
                    continue;
                }
                let key = (span.start, fields[1].to_owned(), fields[2].to_owned(), span.end);
                let (counts, sites) = variants.entry(key).or_default();
                for (person, genotype) in dataset.people.clone().zip(&fields[5..]) {
                    if add_genotype(counts, genotype, fields[4] != "PASS") {
                        carriers.insert(person);
                        sites.insert(dataset.site_index);
                    }
                }
            }
        }
    }
    let rows =
        variants.into_iter().filter(|(_, (counts, _))| counts.carrier_count > 0).map(|(key, (counts, sites))| {
            let (position, reference, alternate, end) = key;
            Row {
                position,
                reference: reference.into(),
                alternate: alternate.into(),
                end,
                site_count: sites.len() as u64,
                counts,
            }
        });
    (rows.collect(), carriers.len())
}

#[test]
fn oracle_agrees_with_bcftools() {
    let directory = tempfile::tempdir().unwrap();
    let options =
        ModelOptions { seed: 7, site_count: 10, max_datasets_per_site: 2, scale: 0.5, ..ModelOptions::default() };
    let federation = generate_federation(&options, directory.path(), &ProgressBar::hidden()).unwrap();
    let model = Model::from_federation(&federation).unwrap();
    let oracle = Oracle::new(&model, &[]);
    let is_symbolic = |row: &Row| row.alternate == "<DEL>";
    let deletion = oracle.iter_rows(1, model.contigs[1].get_extent()).find(is_symbolic).unwrap();
    // An interval over a segment boundary, the last base of a symbolic deletion, X and Y.
    for (contig_index, start, end) in
        [(0, 450_000, 560_000), (1, deletion.end, deletion.end + 3000), (22, 1, 30_000), (23, 50_000, 90_000)]
    {
        let interval = Interval::new(start, end);
        let (expected_rows, carrier_count) = query_bcftools(&model, directory.path(), contig_index, interval);
        let mut rows = oracle.list_rows(contig_index, interval);
        // Coverage is no part of what bcftools reads.
        for row in &mut rows {
            (row.counts.unlisted_sample_count, row.counts.missing_sample_count) = (0, 0);
        }
        assert!(rows.len() > 10);
        rows.iter().zip(&expected_rows).for_each(|(row, expected_row)| assert_eq!(row, expected_row));
        assert_eq!(rows.len(), expected_rows.len());
        let totals = oracle.count_region(contig_index, interval);
        assert_eq!(totals.carriers.count_ones(..), carrier_count);
        assert_eq!(totals.variant_count, rows.len() as u64);
        assert_eq!(totals.allele_count, rows.iter().map(|row| row.counts.allele_count).sum::<u64>());
    }
}

#[test]
fn about_half_of_the_variants_are_singletons() {
    let model = Model::new(ModelOptions::default()).unwrap();
    let rows = Oracle::new(&model, &[]).list_rows(0, Interval::WHOLE_CONTIG);
    let singleton_count = rows.iter().filter(|row| row.counts.allele_count == 1).count();
    assert!((45..55).contains(&(100 * singleton_count / rows.len())), "{singleton_count} of {}", rows.len());
}
