//! Encodes, indexes and summarizes the files of a case.

use std::fs;
use std::path::Path;
use std::process::Command;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use super::{Case, DataSource, Runner};
use crate::harness::list_directory;

/// Replaces the content of `directory` with the files of `case`.
pub fn write_case_files(case: &Case, directory: &Path) {
    for path in list_directory(directory) {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
    }
    for path in list_directory(&case.directory) {
        fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
    }
    if let Some(length) = case.definition["padding_length"].as_u64() {
        let (path, mut random) = (directory.join("input.vcf"), rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let mut pad_line = |line: &str| {
            line.replace("TEXT=PADDING", &format!("TEXT={}", Alphanumeric.sample_string(&mut random, length as usize)))
        };
        let text: String = fs::read_to_string(&path).unwrap().split_inclusive('\n').map(&mut pad_line).collect();
        fs::write(path, text).unwrap();
    }
}

/// Writes the file at `path` and its index from the VCF of the same name, unless the case has it.
fn encode_file(runner: &Runner, path: &str) {
    let ((stem, extension), directory) = (path.split_once('.').unwrap(), runner.get_directory());
    if directory.join(path).exists() {
        return;
    }
    let source_path = directory.join(format!("{stem}.vcf"));
    // htslib warns where it drops or changes a value.
    let is_convertible =
        || Command::new("bcftools").args(["view", "-Ou"]).arg(&source_path).output().unwrap().stderr.is_empty();
    let encoding = match extension {
        "vcf.gz" if runner.path.source != DataSource::BcfFiles || !is_convertible() => "vcf.gz+tbi",
        "vcf.bgz" => "vcf.gz+csi",
        _ => "bcf+csi",
    };
    runner.site.write_file(path, fs::read(source_path).unwrap(), encoding);
}

async fn run_summarize(runner: &Runner, case: &Case, arguments: &[&str]) -> Result<(), String> {
    let mut command = runner.cluster.create_command(&["summarize"]);
    command
        .args(arguments)
        .args(case.definition["reference"].as_str().into_iter().flat_map(|name| ["--reference", name]));
    let output = command.current_dir(runner.get_directory()).output().await.unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}

/// Writes what `body` needs, and returns the request for the runner's source, or the error of `fedvar summarize`.
pub async fn prepare_dataset_body(runner: &Runner, case: &Case, id: &str, body: &Value) -> Result<Value, String> {
    let mut body = body.clone();
    body["assembly"] = case.definition["assembly"].clone();
    if let Some(manifest_path) = body["manifest_path"].as_str() {
        let manifest = fs::read_to_string(runner.get_directory().join(manifest_path)).unwrap();
        manifest.split_whitespace().filter(|cell| cell.ends_with(".vcf.gz")).for_each(|path| encode_file(runner, path));
        return Ok(body);
    }
    let columns = ["path", "person", "sample_prefix", "targets_path", "targets_format", "call_set", "assay"];
    let mut manifest_lines = vec![columns.join("\t")];
    for file in body["files"].as_array_mut().unwrap() {
        let path = file["path"].as_str().unwrap().to_owned();
        encode_file(runner, &path);
        manifest_lines.push(columns.map(|column| file[column].as_str().unwrap_or_default().to_owned()).join("\t"));
        if runner.path.source == DataSource::FileSummaries {
            let summary_path = format!("{path}.fvs");
            if !runner.get_directory().join(&summary_path).exists() {
                run_summarize(runner, case, &[&path]).await?;
            }
            file["summary_path"] = json!(summary_path);
        }
    }
    if matches!(runner.path.source, DataSource::DatasetSummary | DataSource::DatasetSummaryWithSheet) {
        // Registrations that start with the same file update one summary, so two datasets of it conflict.
        let output = format!("{}.summary", body["files"][0]["path"].as_str().unwrap());
        let manifest_path = format!("{id}.manifest.tsv");
        fs::write(runner.get_directory().join(&manifest_path), manifest_lines.join("\n")).unwrap();
        let mut arguments = vec!["--manifest", &manifest_path, "--output", &output];
        if runner.path.source == DataSource::DatasetSummaryWithSheet {
            arguments.extend(body["samples_path"].as_str().into_iter().flat_map(|path| ["--samples", path]));
        }
        run_summarize(runner, case, &arguments).await?;
        body.as_object_mut().unwrap().remove("files");
        body["summary_path"] = json!(output);
    }
    Ok(body)
}
