//! The parts of a dataset's definition that its site holds: a manifest, a listing and targets.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use fedvar_genome::bed::parse_bed;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::inspection::{FilePaths, ListObjects, ReadObject};
use tokio::task::spawn_blocking;

use super::definition::{FileSource, MAX_FILE_COUNT, check_files};
use super::readers::SiteReaders;
use crate::error::{ApiError, ApiResult};

/// The largest manifest or BED file, also after decompression.
const MAX_TEXT_SIZE: u64 = 48 << 20;
const MAX_TARGET_COUNT: usize = 1_000_000;

/// Enough for an index and a summary beside each of the most files.
const MAX_OBJECT_COUNT: usize = 4 * MAX_FILE_COUNT;
const DATA_EXTENSIONS: [&str; 3] = [".vcf.gz", ".vcf.bgz", ".bcf"];

type Targets = BTreeMap<ContigKey, Vec<Interval>>;

fn reject_file(field: &str, path: &str, cause: impl ToString) -> ApiError {
    ApiError::unprocessable("invalid_dataset", format!("{field} {path:?}: {}", cause.to_string()))
}

/// Fetches the UTF-8 file at `path`, which is gzip if it ends with `.gz`, and parses it on a blocking thread.
async fn read_text_file<T: Send + 'static>(
    readers: &SiteReaders<'_>,
    field: &'static str,
    path: &str,
    parse: fn(&str) -> Result<T, String>,
) -> ApiResult<T> {
    let request = ReadObject { site: readers.site.id.clone(), path: path.into(), max_size: MAX_TEXT_SIZE };
    let content = readers.call_with_retries(&request).await;
    let content = content.map_err(|error| ApiError { message: format!("{field}: {}", error.message), ..error })?;
    let parse_content = move || {
        let reader: Box<dyn Read> = match request.path.ends_with(".gz") {
            true => Box::new(flate2::read::MultiGzDecoder::new(&content[..])),
            false => Box::new(&content[..]),
        };
        let text = std::io::read_to_string(reader.take(MAX_TEXT_SIZE + 1)).map_err(|error| error.to_string())?;
        if text.len() as u64 > MAX_TEXT_SIZE {
            return Err(format!("the text exceeds the limit of {MAX_TEXT_SIZE} bytes"));
        }
        parse(text.trim_start_matches('\u{feff}'))
    };
    spawn_blocking(parse_content).await?.map_err(|cause| reject_file(field, path, cause))
}

/// Each line has a path and, after tabs, an optional index path and summary path. `#` starts a comment line.
fn parse_manifest(text: &str) -> Result<Vec<FilePaths>, String> {
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty() && !line.starts_with('#'));
    let parse_line = |(line, line_number): (&str, u64)| {
        let mut columns = line.split('\t').map(|column| Some(column.to_owned()).filter(|path| !path.is_empty()));
        let [path, index_path, summary_path, extra_column] = std::array::from_fn(|_| columns.next().flatten());
        match (path, extra_column) {
            (Some(path), None) => Ok(FilePaths { path, index_path, summary_path }),
            _ => Err(format!("line {line_number} must have a path, and at most an index path and a summary path")),
        }
    };
    lines.take(MAX_FILE_COUNT + 1).map(parse_line).collect()
}

/// Returns the data files among `paths`, each with the index and the summary that is beside it.
fn select_data_files(paths: &BTreeSet<String>) -> Vec<FilePaths> {
    let data_paths = paths.iter().filter(|path| DATA_EXTENSIONS.iter().any(|extension| path.ends_with(extension)));
    let describe_file = |path: &String| {
        let find_sibling = |extension: &str| paths.get(&format!("{path}.{extension}")).cloned();
        FilePaths {
            path: path.clone(),
            index_path: find_sibling("tbi").or_else(|| find_sibling("csi")),
            summary_path: find_sibling("fvs"),
        }
    };
    data_paths.map(describe_file).collect()
}

async fn list_objects(readers: &SiteReaders<'_>, prefix: String) -> ApiResult<BTreeSet<String>> {
    let request = ListObjects { site: readers.site.id.clone(), prefix, max_count: MAX_OBJECT_COUNT };
    Ok(readers.call_with_retries(&request).await?.into_iter().collect())
}

pub async fn list_files(readers: &SiteReaders<'_>, source: FileSource) -> ApiResult<Vec<FilePaths>> {
    let (field, files) = match source {
        FileSource::List(files) => return Ok(files),
        FileSource::Manifest(path) => {
            ("manifest_path", read_text_file(readers, "manifest_path", &path, parse_manifest).await?)
        }
        FileSource::Prefix(prefix) => {
            let paths = list_objects(readers, prefix).await?;
            ("prefix", spawn_blocking(move || select_data_files(&paths)).await?)
        }
    };
    spawn_blocking(move || check_files(field, &files).map(|()| files)).await?
}

fn parse_targets(text: &str) -> Result<Targets, String> {
    let lines = parse_bed(text).map_err(|error| error.to_string())?;
    if !(1..=MAX_TARGET_COUNT).contains(&lines.len()) {
        return Err(format!("the file has {} intervals, and must have 1 to {MAX_TARGET_COUNT}", lines.len()));
    }
    let mut targets = Targets::new();
    for (contig_name, interval) in lines {
        targets.entry(ContigKey::new(contig_name)).or_default().push(interval);
    }
    Ok(targets.into_iter().map(|(contig, intervals)| (contig, merge_intervals(intervals))).collect())
}

pub async fn read_targets(readers: &SiteReaders<'_>, path: &str) -> ApiResult<Targets> {
    read_text_file(readers, "targets_path", path, parse_targets).await
}

/// Refuses targets that belong to another dataset or name the contigs differently.
pub fn check_targets(dataset: &Dataset) -> ApiResult<()> {
    match dataset.targets.as_ref().zip(dataset.targets_path.as_ref()) {
        Some((targets, path))
            if !dataset.contigs.is_empty() && !dataset.contigs.keys().any(|key| targets.contains_key(key)) =>
        {
            Err(reject_file("targets_path", path, "no interval is on a contig where the dataset has a record"))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_paths(path: &str, index_path: Option<&str>, summary_path: Option<&str>) -> FilePaths {
        FilePaths {
            path: path.into(),
            index_path: index_path.map(Into::into),
            summary_path: summary_path.map(Into::into),
        }
    }

    #[test]
    fn manifest_has_optional_columns() {
        let files = parse_manifest("# cohort\r\na b.vcf.gz\r\n\nb.bcf\t\tb.fvs\nc.bcf\tc.csi").unwrap();
        let expected = [
            create_paths("a b.vcf.gz", None, None),
            create_paths("b.bcf", None, Some("b.fvs")),
            create_paths("c.bcf", Some("c.csi"), None),
        ];
        assert_eq!(files, expected);
        assert!(parse_manifest("a\n\tb").unwrap_err().contains("line 2"));
        assert!(parse_manifest("a\tb\tc\td").is_err());
    }

    #[test]
    fn listing_pairs_data_files_with_their_siblings() {
        let paths = ["a.vcf.gz", "a.vcf.gz.csi", "a.vcf.gz.fvs", "a.vcf.gz.tbi", "b.bcf", "notes.txt"];
        let expected =
            [create_paths("a.vcf.gz", Some("a.vcf.gz.tbi"), Some("a.vcf.gz.fvs")), create_paths("b.bcf", None, None)];
        assert_eq!(select_data_files(&paths.map(String::from).into()), expected);
    }
}
