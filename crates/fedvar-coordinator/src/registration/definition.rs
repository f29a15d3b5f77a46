//! The checks of a dataset request that need no site, and the settings that it inherits.

use std::collections::HashSet;

use bytes::Bytes;
use fedvar_api::admin::{DatasetFile, DatasetRequest};
use fedvar_api::query::{Nullable, QueryKind};
use fedvar_coverage::{MAX_CALL_SET_COUNT, check_call_set_name};
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_genome::coverage_class::ClassSet;
use fedvar_genome::variant_type::VariantType;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::{AnswerDetail, Dataset};
use fedvar_protocol::inspection::{FileDefinition, InspectionOptions};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::error::{ApiError, ApiResult};
use crate::http::parse_json;
use crate::validation::{MAX_GROUP_COUNT, check_list_length, parse_groups, parse_label};

pub const MAX_FILE_COUNT: usize = 500_000;
const MAX_DECLARATIONS_SIZE: usize = 256 * MAX_CALL_SET_COUNT;
const MAX_TYPE_COUNT: usize = 64;
const MAX_QUERYABLE_COLUMN_COUNT: usize = 64;
const MAX_DESCRIPTION_SIZE: usize = 4096;

pub enum FileSource {
    List(Vec<FileDefinition>),
    Manifest(String),
    Prefix(String),
    /// [`Dataset::summary_path`].
    Summary(String),
}

pub struct Definition {
    /// Without the fields that come from the site.
    pub dataset: Dataset,
    pub source: FileSource,
    pub options: InspectionOptions,
    pub is_whole_genome: bool,
    pub limits_removals: bool,
    pub allows_shared_names: bool,
    /// The JSON text from which another coordinator can start again. It is empty if it would name a person.
    pub stored_request: String,
    pub request_size: usize,
}

fn parse_path(field: &str, path: String) -> ApiResult<String> {
    check_path(field, &path).map(|()| path)
}

fn check_path(field: &str, path: &str) -> ApiResult<()> {
    fedvar_storage::validate_path(path).map_err(|error| ApiError::malformed(format!("{field}: {error}")))
}

/// Checks the list that `field` of the request holds or names.
pub fn check_files(field: &str, files: &[FileDefinition]) -> ApiResult<()> {
    check_list_length(field, files.len(), MAX_FILE_COUNT)?;
    if files.is_empty() {
        return Err(ApiError::unprocessable("invalid_dataset", format!("{field} lists no variant file")));
    }
    let mut seen_paths = HashSet::new();
    for file in files {
        let other_paths = [&file.index_path, &file.summary_path, &file.targets_path].into_iter().flatten();
        other_paths.chain([&file.path]).try_for_each(|path| check_path(field, path))?;
        let refuse = |requirement| Err(ApiError::invalid_field(&format!("{field}: path"), &file.path, requirement));
        if !seen_paths.insert(&file.path) {
            return refuse("is listed twice");
        }
        if file.person.is_some() && file.sample_prefix.is_some() {
            return refuse("has both person and sample_prefix; keep one of them");
        }
        if file.person.iter().chain(&file.sample_prefix).any(|label| label.trim().is_empty()) {
            return refuse("has an empty person or sample_prefix");
        }
    }
    Ok(())
}

fn parse_file(file: DatasetFile) -> ApiResult<FileDefinition> {
    let DatasetFile {
        path,
        index_path,
        summary_path,
        person,
        sample_prefix,
        targets_path,
        targets_format,
        call_set,
        assay,
    } = file;
    let mut file =
        FileDefinition { path, index_path, summary_path, person, sample_prefix, targets_path, ..Default::default() };
    match file.declare_coverage(targets_format.as_deref(), call_set, assay.as_deref()) {
        Ok(()) => Ok(file),
        Err(cause) => Err(ApiError::invalid_field("files: path", &file.path, format!("is invalid: {cause}"))),
    }
}

fn parse_classes((name, class_names): (String, Vec<String>)) -> ApiResult<(String, ClassSet)> {
    check_call_set_name(&name).map_err(|error| ApiError::malformed(format!("call_set_classes: {error}")))?;
    let parse_class = |name: &String| {
        let requirement = || format!("is not one of {}", ClassSet::ALL.list_names().join(", "));
        let class = ClassSet::ALL.iter().find(|class| class.as_str().eq_ignore_ascii_case(name));
        class.ok_or_else(|| ApiError::invalid_field("call_set_classes: class", name, requirement()))
    };
    Ok((name, class_names.iter().map(parse_class).collect::<ApiResult<_>>()?))
}

fn parse_source(request: &mut DatasetRequest) -> ApiResult<FileSource> {
    let files = Some(std::mem::take(&mut request.files)).filter(|files| !files.is_empty());
    match (files, request.manifest_path.take(), request.prefix.take(), request.summary_path.take()) {
        (Some(files), None, None, None) => {
            let files: Vec<_> = files.into_iter().map(parse_file).try_collect()?;
            check_files("files", &files).map(|()| FileSource::List(files))
        }
        (None, Some(path), None, None) => parse_path("manifest_path", path).map(FileSource::Manifest),
        // A prefix is valid if a path can start with it.
        (None, None, Some(prefix), None) => {
            check_path("prefix", &format!("{prefix}_")).map(|()| FileSource::Prefix(prefix))
        }
        (None, None, None, Some(path)) => {
            parse_path("summary_path", path.trim_end_matches('/').into()).map(FileSource::Summary)
        }
        _ => Err(ApiError::malformed(
            "a dataset needs exactly one of files (not empty), manifest_path, prefix and summary_path",
        )),
    }
}

fn parse_variant_types(names: Vec<String>) -> ApiResult<Option<Vec<VariantType>>> {
    if names.is_empty() {
        return Err(ApiError::malformed("variant_types is empty; set it to null if the files decide the types"));
    }
    let types = names.iter().map(|name| name.parse::<VariantType>());
    let types = types.process_results(|types| Some(types.sorted().dedup().collect()));
    types.map_err(|error| ApiError::malformed(format!("variant_types: {error}")))
}

fn parse_description(text: String) -> ApiResult<Option<String>> {
    if text.len() > MAX_DESCRIPTION_SIZE || text.contains(|character: char| character.is_control() && character != '\n')
    {
        let requirement = format!("must have at most {MAX_DESCRIPTION_SIZE} bytes and no control character");
        return Err(ApiError::invalid_field("description", text, requirement));
    }
    Ok(Some(text))
}

/// Keeps `setting` if `value` is omitted, and resets it if `value` is `null`.
fn update_setting<T, U: Default>(
    setting: &mut U,
    value: Nullable<T>,
    parse: impl FnOnce(T) -> ApiResult<U>,
) -> ApiResult<()> {
    if let Some(value) = value {
        *setting = value.map(parse).transpose()?.unwrap_or_default();
    }
    Ok(())
}

/// Returns a dataset with only those fields of `previous` that a request keeps by omitting them.
pub fn extract_settings(previous: Option<&Dataset>) -> Dataset {
    previous.map_or_else(Dataset::default, |previous| Dataset {
        targets_path: previous.targets_path.clone(),
        targets_format: previous.targets_format.clone(),
        variant_types: previous.variant_types.clone(),
        assay: previous.assay,
        call_set_classes: previous.call_set_classes.clone(),
        groups: previous.groups.clone(),
        max_detail: previous.max_detail,
        samples_path: previous.samples_path.clone(),
        queryable_columns: previous.queryable_columns.clone(),
        sex_column: previous.sex_column.clone(),
        min_cohort_size: previous.min_cohort_size,
        trusted_groups: previous.trusted_groups.clone(),
        name: previous.name.clone(),
        description: previous.description.clone(),
        contact: previous.contact.clone(),
        ..Dataset::default()
    })
}

fn update_settings(dataset: &mut Dataset, request: DatasetRequest) -> ApiResult<()> {
    if request.targets_path.as_ref().is_some_and(|path| *path != dataset.targets_path) {
        dataset.targets_format = None;
    }
    update_setting(&mut dataset.targets_path, request.targets_path, |path| parse_path("targets_path", path).map(Some))?;
    update_setting(&mut dataset.samples_path, request.samples_path, |path| parse_path("samples_path", path).map(Some))?;
    update_setting(&mut dataset.targets_format, request.targets_format, |text| {
        text.parse().map(Some).map_err(ApiError::malformed)
    })?;
    if dataset.targets_format.is_some() && dataset.targets_path.is_none() {
        return Err(ApiError::malformed(
            "targets_format requires targets_path; for a file's own targets, set it in that file's entry",
        ));
    }
    update_setting(&mut dataset.assay, request.assay, |text| text.parse().map(Some).map_err(ApiError::malformed))?;
    update_setting(&mut dataset.call_set_classes, request.call_set_classes, |entries| {
        entries.into_iter().map(parse_classes).collect()
    })?;
    update_setting(&mut dataset.variant_types, request.variant_types, parse_variant_types)?;
    update_setting(&mut dataset.groups, request.groups, |groups| parse_groups(&groups))?;
    update_setting(&mut dataset.trusted_groups, request.trusted_groups, |groups| parse_groups(&groups))?;
    update_setting(&mut dataset.min_cohort_size, request.min_cohort_size, |size| match size {
        0 => Err(ApiError::malformed("min_cohort_size is 0; set it to 1 to show every value")),
        _ => Ok(Some(size)),
    })?;
    update_setting(&mut dataset.name, request.name, |name| Ok(Some(parse_label("name", &name)?.into())))?;
    update_setting(&mut dataset.contact, request.contact, |contact| {
        Ok(Some(parse_label("contact", &contact)?.into()))
    })?;
    update_setting(&mut dataset.description, request.description, parse_description)?;
    update_setting(&mut dataset.max_detail, request.max_detail, |kind| {
        Ok(match kind {
            QueryKind::Exists => AnswerDetail::Exists,
            QueryKind::Count => AnswerDetail::Count,
            QueryKind::Records => AnswerDetail::Records,
        })
    })?;
    if dataset.samples_path.is_none() {
        (dataset.queryable_columns, dataset.sex_column) = (Vec::new(), None);
    }
    update_setting(&mut dataset.sex_column, request.sex_column, |column| parse_label("sex_column", &column).map(Some))?;
    update_setting(&mut dataset.queryable_columns, request.queryable_columns, |columns| {
        columns.iter().unique().map(|column| parse_label("queryable_columns", column)).collect()
    })?;
    if dataset.samples_path.is_none() && dataset.has_sheet_columns() {
        let field = if dataset.queryable_columns.is_empty() { "sex_column" } else { "queryable_columns" };
        return Err(ApiError::malformed(format!("{field} requires samples_path")));
    }
    Ok(())
}

/// The lists of a request without their entries, which can take several times the size of their JSON.
#[derive(Default, Deserialize)]
#[serde(default)]
struct ListLengths {
    files: Vec<IgnoredAny>,
    groups: Option<Vec<IgnoredAny>>,
    trusted_groups: Option<Vec<IgnoredAny>>,
    variant_types: Option<Vec<IgnoredAny>>,
    queryable_columns: Option<Vec<IgnoredAny>>,
    call_set_classes: Option<Box<RawValue>>,
}

impl Definition {
    /// `previous` is the dataset that the request replaces.
    pub fn parse(id: Name, body: Bytes, previous: Option<&Dataset>) -> ApiResult<Self> {
        let lists: ListLengths = parse_json(&body)?;
        check_list_length("files", lists.files.len(), MAX_FILE_COUNT)?;
        check_list_length("groups", lists.groups.unwrap_or_default().len(), MAX_GROUP_COUNT)?;
        check_list_length("trusted_groups", lists.trusted_groups.unwrap_or_default().len(), MAX_GROUP_COUNT)?;
        check_list_length("variant_types", lists.variant_types.unwrap_or_default().len(), MAX_TYPE_COUNT)?;
        if lists.call_set_classes.is_some_and(|value| value.get().len() > MAX_DECLARATIONS_SIZE) {
            return Err(ApiError::malformed(format!("call_set_classes exceeds {MAX_DECLARATIONS_SIZE} bytes")));
        }
        let column_count = lists.queryable_columns.unwrap_or_default().len();
        check_list_length("queryable_columns", column_count, MAX_QUERYABLE_COLUMN_COUNT)?;
        let mut request: DatasetRequest = parse_json(&body)?;
        if request.trust_index && request.full_scan {
            return Err(ApiError::malformed("trust_index cannot be combined with full_scan"));
        }
        let names_person = request.files.iter().any(|file| file.person.is_some() || file.sample_prefix.is_some());
        let (site, assembly) = (Name::new(&request.site), resolve_assembly_name(&request.assembly));
        if request.targets_path.is_none()
            && previous.is_some_and(|previous| previous.assembly != assembly && previous.targets_path.is_some())
        {
            let message = "the dataset's targets are those of its former assembly; set targets_path (--targets) again, or reset it";
            return Err(ApiError::unprocessable("invalid_dataset", message));
        }
        let mut definition = Self {
            dataset: Dataset { id, site, assembly, ..extract_settings(previous) },
            source: parse_source(&mut request)?,
            options: InspectionOptions {
                trusts_index: request.trust_index,
                compares_content: request.full_scan,
                is_dry_run: false,
            },
            is_whole_genome: request.whole_genome,
            limits_removals: request.limit_removals,
            allows_shared_names: request.allow_shared_names,
            request_size: body.len(),
            stored_request: if names_person { String::new() } else { String::from_utf8_lossy(&body).into() },
        };
        update_settings(&mut definition.dataset, request)?;
        Ok(definition)
    }
}
