//! The options of a request, and the form in which the ledger stores it.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use fedvar_api::people::PeopleCondition;
use fedvar_api::query::{MAX_GROUPED_LIST_LENGTH, MAX_LIST_LENGTH, QueryKind, QueryRequest};
use fedvar_protocol::catalog::Principal;
use fedvar_protocol::{Digest, codec};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::plan::matches_stored_entry;
use crate::{QueryError, format_1};

pub const MAX_PAGE_ROW_COUNT: u32 = 100_000;
pub const DEFAULT_PAGE_ROW_COUNT: u32 = 1000;
/// The limits of `people` and `group_by`, which every task carries.
const MAX_COLUMN_COUNT: usize = 8;
const MAX_VALUE_COUNT: usize = 256;
const MAX_VALUE_SIZE: usize = 256;
const MAX_PEOPLE_SIZE: usize = 32 << 10;
/// Every task also carries `filter.ref` and `filter.alt`.
const MAX_PATTERN_LENGTH: usize = 10_000;
const MAX_PADDING: u32 = 100_000;
pub const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const MAX_WAITING_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
const DEFAULT_WAITING_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// The first byte of a stored request, document or row chunk.
pub(crate) const FORMAT_VERSION: u8 = 2;
/// The first byte of an annotation's audit record: a request without `variants`, and then an [`AnnotationRecord`].
const ANNOTATION_FORMAT: u8 = 0x82;
/// The first byte of a later plan's audit record: a [`crate::LaterPlanRecord`], and then a stored request.
pub(crate) const LATER_PLAN_FORMAT: u8 = 0x83;

/// Checks everything that does not depend on the catalog.
pub(crate) fn validate_request(request: &QueryRequest) -> Result<(), QueryError> {
    let targets = [
        ("variant", request.variant.is_some()),
        ("region", request.region.is_some()),
        ("regions", request.regions.is_some()),
        ("gene", request.gene.is_some()),
        ("variants", request.variants.is_some()),
        ("target", request.target.is_some()),
    ];
    let given: Vec<_> = targets.iter().filter(|target| target.1).map(|target| target.0).collect();
    if given.len() != 1 {
        return Err(QueryError::malformed(format!(
            "expected exactly one of variant, region, regions, gene, variants and target, but got {given:?}"
        )));
    }
    for (field, list) in [
        ("variants", &request.variants),
        ("regions", &request.regions),
        ("sites", &request.sites),
        ("exclude_sites", &request.exclude_sites),
        ("skipped_sites", &request.skipped_sites),
        ("datasets", &request.datasets),
    ] {
        match list.as_ref().map(Vec::len) {
            Some(0) if field != "exclude_sites" => {
                return Err(QueryError::malformed(format!("{field} is an empty list")));
            }
            Some(length) if length > MAX_LIST_LENGTH => {
                return Err(QueryError::too_large(format!(
                    "{field} has {length} entries, and the limit is {MAX_LIST_LENGTH}"
                )));
            }
            _ => {}
        }
    }
    validate_questions(request)?;
    validate_condition_sizes(request)?;
    let max_timeout_s = if request.wait_for_sites { MAX_WAITING_TIMEOUT } else { MAX_TIMEOUT }.as_secs_f64();
    if let Some(timeout_s) = request.timeout_s
        && !(timeout_s > 0.0 && timeout_s <= max_timeout_s)
    {
        return Err(QueryError::malformed(format!("timeout_s {timeout_s} is not above 0 and at most {max_timeout_s}")));
    }
    resolve_limit(request.limit).map(drop)
}

fn validate_questions(request: &QueryRequest) -> Result<(), QueryError> {
    let refuse = |message: &str| Err(QueryError::malformed(message));
    if request.combine.is_some() && (request.kind != QueryKind::Count || request.variants.is_none()) {
        return refuse("combine requires kind \"count\" and variants");
    }
    if request.min_dosage.is_some() && (request.kind != QueryKind::Count || request.variants.is_some()) {
        return refuse("min_dosage requires kind \"count\" and a region or a gene");
    }
    if request.min_dosage == Some(0) {
        return refuse("min_dosage is 0; it must be at least 1");
    }
    if let Some(padding) = request.padding.filter(|&padding| padding > MAX_PADDING) {
        return refuse(&format!("padding {padding} is greater than {MAX_PADDING}; query a region"));
    }
    if request.dataset_limit.is_some() && (request.kind != QueryKind::Records || !request.include_datasets) {
        return refuse("dataset_limit requires kind \"records\" and include_datasets");
    }
    if let Some(columns) = &request.group_by {
        if request.kind != QueryKind::Count {
            return refuse("group_by requires kind \"count\"");
        }
        if !(1..=MAX_COLUMN_COUNT).contains(&columns.len()) || !columns.iter().all_unique() {
            return refuse(&format!("group_by must have 1 to {MAX_COLUMN_COUNT} different columns"));
        }
        if request.variants.as_ref().is_some_and(|variants| variants.len() > MAX_GROUPED_LIST_LENGTH) {
            return Err(QueryError::too_large(format!(
                "with group_by, variants can have {MAX_GROUPED_LIST_LENGTH} entries"
            )));
        }
    }
    let is_valid_length = |condition: &PeopleCondition| {
        let operators = condition.to_operators();
        let value_count = operators.iter_values().count() + usize::from(operators.has_bound());
        (1..=MAX_VALUE_COUNT).contains(&value_count)
            && operators.iter_values().all(|value| value.len() <= MAX_VALUE_SIZE)
    };
    if let Some(people) = &request.people
        && !((1..=MAX_COLUMN_COUNT).contains(&people.len()) && people.values().all(is_valid_length))
    {
        return refuse(&format!(
            "people must have 1 to {MAX_COLUMN_COUNT} columns, each with a bound, or 1 to {MAX_VALUE_COUNT} values of up to {MAX_VALUE_SIZE} bytes"
        ));
    }
    Ok(())
}

fn validate_condition_sizes(request: &QueryRequest) -> Result<(), QueryError> {
    let patterns = request.filter.iter().flat_map(|filter| {
        [("ref", &filter.reference), ("alt", &filter.alternate), ("protein_change", &filter.protein_change)]
    });
    for (field, pattern) in patterns {
        if let Some(length) = pattern.as_ref().map(String::len).filter(|&length| length > MAX_PATTERN_LENGTH) {
            return Err(QueryError::too_large(format!(
                "filter.{field} has {length} bases, and the limit is {MAX_PATTERN_LENGTH}; query it as a variant, or use \
                 filter.min_length"
            )));
        }
    }
    let people =
        request.people.iter().flatten().map(|(column, condition)| (column, condition.to_operators())).collect_vec();
    let texts = people.iter().flat_map(|(column, operators)| operators.iter_values().chain([*column]));
    match texts.chain(request.group_by.iter().flatten()).map(String::len).sum() {
        ..=MAX_PEOPLE_SIZE => Ok(()),
        size => Err(QueryError::too_large(format!(
            "people and group_by have {size} bytes in total, and the limit is {MAX_PEOPLE_SIZE}; list fewer values"
        ))),
    }
}

/// For a request with `wait_for_sites`.
pub(crate) fn get_waiting_timeout(request: &QueryRequest) -> Duration {
    request.timeout_s.map_or(DEFAULT_WAITING_TIMEOUT, Duration::from_secs_f64)
}

pub(crate) fn resolve_limit(limit: Option<u32>) -> Result<u32, QueryError> {
    match limit.unwrap_or(DEFAULT_PAGE_ROW_COUNT) {
        limit @ ..=MAX_PAGE_ROW_COUNT => Ok(limit),
        limit => Err(QueryError::malformed(format!("limit {limit} is greater than {MAX_PAGE_ROW_COUNT}"))),
    }
}

pub(crate) fn encode_versioned(request: &StoredRequest) -> Bytes {
    codec::encode_after(vec![FORMAT_VERSION], request).into()
}

/// Returns `variants`, or the text of `variant` or `target` as the only entry.
fn get_entries_mut(request: &mut QueryRequest) -> &mut [String] {
    match (&mut request.variants, &mut request.variant) {
        (Some(entries), _) => entries,
        (_, Some(entry)) => std::slice::from_mut(entry),
        _ => request.target.as_mut_slice(),
    }
}

/// Encodes `request` with each of `redacted_entries` at its index.
pub(crate) fn encode_redacted(request: &StoredRequest, redacted_entries: &[(usize, String)]) -> Bytes {
    let mut request = Cow::Borrowed(request);
    if !redacted_entries.is_empty() {
        replace_entries(&mut request.to_mut().request, redacted_entries);
    }
    encode_versioned(&request)
}

/// Puts each of `entries` at its index.
pub(crate) fn replace_entries(request: &mut QueryRequest, entries: &[(usize, String)]) {
    entries.iter().for_each(|(index, entry)| get_entries_mut(request)[*index].clone_from(entry));
}

/// Returns the entries at `indexes`, each with its index.
pub(crate) fn list_entries(request: &QueryRequest, indexes: impl Iterator<Item = usize>) -> Vec<(usize, String)> {
    let single_entry = request.variant.as_ref().or(request.target.as_ref());
    let get_entry = |index: usize| request.variants.as_ref().map_or(single_entry, |entries| entries.get(index));
    indexes.filter_map(|index| Some((index, get_entry(index)?.clone()))).collect()
}

pub(crate) fn strip_format_version(bytes: &[u8]) -> Result<&[u8], QueryError> {
    match bytes.split_first() {
        Some((1..=FORMAT_VERSION, body)) => Ok(body),
        _ => Err(QueryError::internal(format!("stored format version {:?} is not {FORMAT_VERSION}", bytes.first()))),
    }
}

pub(crate) fn decode_versioned(bytes: &[u8]) -> Result<StoredRequest, QueryError> {
    Ok(match bytes {
        [1, body @ ..] => codec::upgrade::<format_1::StoredRequest, _>(body)?,
        [ANNOTATION_FORMAT, body @ ..] => codec::decode_prefix(body)?,
        _ => codec::decode_prefix(strip_format_version(bytes)?)?,
    })
}

/// All that is stored of an annotation's variants, because they identify a patient.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnnotationRecord {
    pub variant_count: usize,
    /// The BLAKE3 hash of the request's body.
    pub digest: Digest,
}

pub(crate) fn encode_annotation(request: &StoredRequest, record: AnnotationRecord) -> Bytes {
    assert!(request.request.variants.is_none(), "the variants of an annotation are not stored");
    codec::encode_after(vec![ANNOTATION_FORMAT], &(request, record)).into()
}

/// Returns `None` unless the `request` of an audit record is that of an annotation.
pub fn decode_annotation_record(stored_request: &[u8]) -> Result<Option<AnnotationRecord>, QueryError> {
    let [ANNOTATION_FORMAT, body @ ..] = stored_request else { return Ok(None) };
    Ok(Some(codec::decode::<(StoredRequest, _)>(body)?.1))
}

/// Appends the catalog version of a running query's first plan.
pub(crate) fn append_catalog_version(encoded_request: &[u8], catalog_version: u64) -> Bytes {
    codec::encode_after(encoded_request.to_vec(), &catalog_version).into()
}

/// Returns the version that [`append_catalog_version`] appended to `encoded_request`, if any.
pub(crate) fn decode_catalog_version(encoded_request: &[u8]) -> Option<u64> {
    let (_, suffix) =
        codec::split_prefix::<(Principal, &str)>(encoded_request.strip_prefix(&[FORMAT_VERSION])?).ok()?;
    codec::decode(suffix).ok()
}

/// Embeds a value as JSON text, because postcard cannot encode omitted fields.
pub(crate) mod as_json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        serde_json::from_str(<&str>::deserialize(input)?).map_err(de::Error::custom)
    }
}

/// All that a coordinator needs to plan the query again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredRequest {
    pub principal: Principal,
    #[serde(with = "as_json")]
    pub request: QueryRequest,
}

/// Decodes the `request` of a ledger record or an audit record.
pub fn decode_request(stored_request: &[u8]) -> Result<QueryRequest, QueryError> {
    Ok(decode_versioned(stored_request)?.request)
}

/// Refuses `request` unless it equals the stored request that first used its idempotency key.
pub(crate) fn check_repeated_request(first_request: &[u8], request: &QueryRequest) -> Result<(), QueryError> {
    // Both pass through the same encoding, so that the rounding of a number cannot make them differ.
    let mut repeated: QueryRequest =
        serde_json::to_vec(request).and_then(|json| serde_json::from_slice(&json)).map_err(QueryError::internal)?;
    let mut first = decode_request(first_request)?;
    for (stored_entry, entry) in get_entries_mut(&mut first).iter_mut().zip(get_entries_mut(&mut repeated)) {
        if matches_stored_entry(stored_entry, entry) {
            stored_entry.clone_from(entry);
        }
    }
    if first != repeated {
        let message = "this Idempotency-Key was used for a query with another body; send a new key";
        return Err(QueryError::unanswerable("idempotency_key_reused", message));
    }
    Ok(())
}
