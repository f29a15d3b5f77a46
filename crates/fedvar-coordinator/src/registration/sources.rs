//! The parts of a dataset's definition that its site holds: a manifest, a listing and targets.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_formats::tables::{MAX_TEXT_SIZE, parse_manifest, parse_targets};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::targets_format::TargetsFormat;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset::Targets;
use fedvar_protocol::file::is_data_path;
use fedvar_protocol::inspection::{FileDefinition, ListObjects, ReadObject};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::definition::{MAX_FILE_COUNT, check_files};
use super::readers::SiteReaders;
use crate::error::{ApiError, ApiResult};

/// Enough for an index and a summary beside each of the most files.
const MAX_OBJECT_COUNT: usize = 4 * MAX_FILE_COUNT;

/// The cells of a table can take over 12 times the size of its text, so one is parsed at a time.
static PARSER_PERMITS: Semaphore = Semaphore::const_new(1);

pub fn reject_file(field: &str, path: &str, cause: impl ToString) -> ApiError {
    ApiError::unprocessable("invalid_dataset", format!("{field} {path:?}: {}", cause.to_string()))
}

/// Fetches the file at `path`, which is the value of `field`, and parses it on a blocking thread.
pub async fn read_file<T: Send + 'static, E: ToString + Send + 'static>(
    readers: &SiteReaders<'_>,
    field: &'static str,
    path: &str,
    parse: impl FnOnce(Bytes) -> Result<T, E> + Send + 'static,
) -> ApiResult<T> {
    let request = ReadObject { site: readers.site.id.clone(), path: path.into(), max_size: MAX_TEXT_SIZE };
    let content = readers.call_with_retries(&request).await;
    let content = content.map_err(|error| ApiError { message: format!("{field}: {}", error.message), ..error })?;
    let permit = PARSER_PERMITS.acquire().await;
    let parse_content = move || {
        let _permit = permit;
        parse(content)
    };
    spawn_blocking(parse_content).await?.map_err(|cause| reject_file(field, path, cause))
}

pub async fn read_manifest(readers: &SiteReaders<'_>, path: &str) -> ApiResult<Vec<FileDefinition>> {
    let files = read_file(readers, "manifest_path", path, |bytes| parse_manifest(&bytes)).await?;
    spawn_blocking(move || check_files("manifest_path", &files).map(|()| files)).await?
}

/// Returns the data files among `paths`, each with the index and the summary that is beside it.
fn select_data_files(paths: &BTreeSet<String>) -> Vec<FileDefinition> {
    let data_paths = paths.iter().filter(|path| is_data_path(path));
    let describe_file = |path: &String| {
        let find_sibling = |extension: &str| paths.get(&format!("{path}.{extension}")).cloned();
        FileDefinition {
            path: path.clone(),
            index_path: find_sibling("tbi").or_else(|| find_sibling("csi")),
            summary_path: find_sibling("fvs"),
            ..FileDefinition::default()
        }
    };
    data_paths.map(describe_file).collect()
}

pub async fn list_files(readers: &SiteReaders<'_>, prefix: String) -> ApiResult<Vec<FileDefinition>> {
    let request = ListObjects { site: readers.site.id.clone(), prefix, max_count: MAX_OBJECT_COUNT };
    let paths = readers.call_with_retries(&request).await?;
    let select_files = move || {
        let files = select_data_files(&paths.into_iter().collect());
        check_files("prefix", &files).map(|()| files)
    };
    spawn_blocking(select_files).await?
}

pub async fn read_targets(
    readers: &SiteReaders<'_>,
    assembly: &Arc<Assembly>,
    path: &str,
    format: Option<TargetsFormat>,
) -> ApiResult<Targets> {
    let assembly = assembly.clone();
    let parse = move |bytes: Bytes| {
        let resolve_key = |name: &str| assembly.resolve_alias(fedvar_genome::contig::ContigKey::new(name));
        match parse_targets(&bytes, format.as_ref(), resolve_key, HumanAssembly::from_name(&assembly.id)) {
            Ok(targets) if targets.keys().any(|key| assembly.can_have_contig(key)) => Ok(targets),
            Ok(_) => Err(format!("no interval is on a contig of the reference of assembly {}", assembly.id)),
            Err(error) => Err(error.to_string()),
        }
    };
    read_file(readers, "targets_path", path, parse).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_pairs_data_files_with_their_siblings() {
        let paths = ["a.vcf.gz", "a.vcf.gz.csi", "a.vcf.gz.fvs", "a.vcf.gz.tbi", "b.bcf", "notes.txt"];
        let files = select_data_files(&paths.map(String::from).into());
        let paths = files.iter().map(|file| (&*file.path, file.index_path.as_deref(), file.summary_path.as_deref()));
        assert!(paths.eq([("a.vcf.gz", Some("a.vcf.gz.tbi"), Some("a.vcf.gz.fvs")), ("b.bcf", None, None)]));
    }

    #[test]
    fn prefix_selects_gvcf_files_and_any_letter_case() {
        let paths = ["a.gvcf.gz", "a.gvcf.gz.tbi", "b.VCF.GZ", "c.bed.gz"].map(String::from).into();
        assert!(select_data_files(&paths).iter().map(|file| &file.path).eq(["a.gvcf.gz", "b.VCF.GZ"]));
    }
}
