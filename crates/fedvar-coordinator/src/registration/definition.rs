//! The checks of a dataset request that need neither the catalog nor the site.

use std::collections::HashSet;

use bytes::Bytes;
use fedvar_api::admin::{DatasetFile, DatasetRequest};
use fedvar_api::query::QueryKind;
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_genome::variant_type::VariantType;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::{AnswerDetail, Dataset};
use fedvar_protocol::inspection::FilePaths;
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::error::{ApiError, ApiResult};
use crate::http::parse_json;
use crate::validation::{MAX_GROUP_COUNT, check_list_length, parse_groups};

pub const MAX_FILE_COUNT: usize = 500_000;
const MAX_TYPE_COUNT: usize = 64;

pub enum FileSource {
    List(Vec<FilePaths>),
    Manifest(String),
    Prefix(String),
}

impl Default for FileSource {
    fn default() -> Self {
        Self::List(Vec::new())
    }
}

pub struct Definition {
    /// Without the fields that come from the site.
    pub dataset: Dataset,
    pub source: FileSource,
    pub full_scan: bool,
    /// The JSON text from which the other fields were parsed.
    pub request: String,
}

fn check_path(field: &str, path: &str) -> ApiResult<()> {
    fedvar_storage::validate_path(path).map_err(|error| ApiError::malformed(format!("{field}: {error}")))
}

/// Checks the list that `field` of the request holds or names.
pub fn check_files(field: &str, files: &[FilePaths]) -> ApiResult<()> {
    check_list_length(field, files.len(), MAX_FILE_COUNT)?;
    if files.is_empty() {
        return Err(ApiError::unprocessable("invalid_dataset", format!("{field} lists no variant file")));
    }
    let mut seen_paths = HashSet::new();
    for file in files {
        [&file.path]
            .into_iter()
            .chain(&file.index_path)
            .chain(&file.summary_path)
            .try_for_each(|path| check_path(field, path))?;
        if !seen_paths.insert(&file.path) {
            return Err(ApiError::invalid_field(&format!("{field}: path"), &file.path, "is listed twice"));
        }
    }
    Ok(())
}

fn parse_variant_types(names: &[String]) -> ApiResult<Vec<VariantType>> {
    if names.is_empty() {
        return Err(ApiError::malformed("variant_types is empty; omit it if the dataset covers every type"));
    }
    let types = names.iter().map(|name| name.parse()).process_results(|types| types.sorted().dedup().collect());
    types.map_err(|error: <VariantType as std::str::FromStr>::Err| {
        ApiError::malformed(format!("variant_types: {error}"))
    })
}

/// The lists of a request without their entries, which can take several times the size of their JSON.
#[derive(Default, Deserialize)]
#[serde(default)]
struct ListLengths {
    files: Vec<IgnoredAny>,
    groups: Vec<IgnoredAny>,
    variant_types: Option<Vec<IgnoredAny>>,
}

impl Definition {
    pub fn parse(id: Name, body: Bytes) -> ApiResult<Self> {
        let lists: ListLengths = parse_json(&body)?;
        check_list_length("files", lists.files.len(), MAX_FILE_COUNT)?;
        check_list_length("groups", lists.groups.len(), MAX_GROUP_COUNT)?;
        check_list_length("variant_types", lists.variant_types.unwrap_or_default().len(), MAX_TYPE_COUNT)?;
        let request: DatasetRequest = parse_json(&body)?;
        let source = match (request.files.is_empty(), request.manifest_path, request.prefix) {
            (false, None, None) => {
                let convert =
                    |DatasetFile { path, index_path, summary_path }| FilePaths { path, index_path, summary_path };
                let files: Vec<_> = request.files.into_iter().map(convert).collect();
                check_files("files", &files).map(|()| FileSource::List(files))?
            }
            (true, Some(path), None) => check_path("manifest_path", &path).map(|()| FileSource::Manifest(path))?,
            // A prefix is valid if a path can start with it.
            (true, None, Some(prefix)) => {
                check_path("prefix", &format!("{prefix}_")).map(|()| FileSource::Prefix(prefix))?
            }
            _ => {
                return Err(ApiError::malformed(
                    "a dataset needs exactly one of files (not empty), manifest_path and prefix",
                ));
            }
        };
        request.targets_path.iter().try_for_each(|path| check_path("targets_path", path))?;
        let dataset = Dataset {
            id,
            site: request.site.into(),
            assembly: resolve_assembly_name(&request.assembly),
            targets_path: request.targets_path,
            variant_types: request.variant_types.as_deref().map(parse_variant_types).transpose()?,
            groups: parse_groups(&request.groups)?,
            max_detail: match request.max_detail {
                Some(QueryKind::Exists) => AnswerDetail::Exists,
                Some(QueryKind::Count) => AnswerDetail::Count,
                Some(QueryKind::Records) | None => AnswerDetail::Records,
            },
            ..Dataset::default()
        };
        Ok(Self {
            dataset,
            source,
            full_scan: request.full_scan,
            request: String::from_utf8(body.into()).map_err(ApiError::malformed)?,
        })
    }
}
