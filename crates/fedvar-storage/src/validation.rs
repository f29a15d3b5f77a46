//! The checks of a response against its request and the registered version of its object.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use http::StatusCode;
use http::header::{
    CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, DATE, ETAG, HeaderName, LAST_MODIFIED, RETRY_AFTER,
    TRANSFER_ENCODING,
};

use crate::ReadError;
use crate::attempt::{Failure, FailureKind};
use crate::connection::Response;
use crate::response_reader::list_elements;
use crate::service_error::{explain_error, is_archived};

const MAX_VALIDATOR_SIZE: usize = 256;
/// Apache and object stores label stored bytes so. An encoding in transit fails the check of the length.
const STORED_CODINGS: [&str; 5] = ["", "identity", "gzip", "x-gzip", "aws-chunked"];

fn is_strong_etag(etag: &str) -> bool {
    !etag.starts_with("W/")
}

/// Returns whether `response` proves that the site has stopped working on its request.
///
/// A gateway answers 502 or 504, or ends a body early, while the store behind it works on.
pub(crate) fn has_site_finished(response: &Response) -> bool {
    let has_header = |name| response.head.headers.contains_key(name);
    response.is_complete
        && match (response.head.status, &response.body) {
            (StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT, _) => false,
            (StatusCode::OK | StatusCode::PARTIAL_CONTENT, body) => match (parse_extent(response), body) {
                (Ok((range, _)), Some(body)) => body.len() as u64 >= range.end.saturating_sub(range.start),
                _ => has_header(CONTENT_LENGTH) || has_header(TRANSFER_ENCODING),
            },
            _ => true,
        }
}

/// Returns the body if it is exactly `range` of the registered version of `object`.
pub(crate) fn validate_range(response: Response, object: &PinnedObject, range: &Range<u64>) -> Result<Bytes, Failure> {
    let report_change = |difference| Failure::Final(ReadError::Changed { path: object.path.clone(), difference });
    if response.head.status == StatusCode::RANGE_NOT_SATISFIABLE {
        return Err(report_change("it is shorter".into()));
    }
    validate_status(&response, &object.path)?;
    let (actual_range, size) = parse_extent(&response)?;
    let expected = &object.version;
    if size != expected.size {
        return Err(report_change(format!("its size is {size}, not {}", expected.size)));
    }
    let has_strong_etag = expected.etag.as_deref().is_some_and(is_strong_etag);
    let last_modified = expected.last_modified.as_deref().filter(|_| !has_strong_etag);
    for (name, label, expected) in
        [(ETAG, "ETag", expected.etag.as_deref()), (LAST_MODIFIED, "Last-Modified", last_modified)]
    {
        match (expected, get_header(&response, name)) {
            (Some(_), None) => return Err(reject_response(format!("it has no {label}"))),
            // Apache marks an ETag as weak during the first second after a change.
            (Some(expected), Some(actual)) if actual != expected && Some(actual) != expected.strip_prefix("W/") => {
                let is_azure = response.head.headers.contains_key("x-ms-request-id");
                let hint =
                    if is_azure { ", which in Azure also follows a change of its metadata or properties" } else { "" };
                return Err(report_change(format!("its {label} differs{hint}")));
            }
            _ => {}
        }
    }
    extract_body(response, &actual_range, range)
}

/// Returns the version in the response to a request for the first byte of `path`.
pub(crate) fn validate_probe(response: Response, path: &str) -> Result<ObjectVersion, Failure> {
    let copy_header =
        |name| get_header(&response, name).filter(|value| value.len() <= MAX_VALIDATOR_SIZE).map(Into::into);
    let (etag, last_modified) = (copy_header(ETAG), copy_header(LAST_MODIFIED));
    if response.head.status == StatusCode::RANGE_NOT_SATISFIABLE {
        return Ok(ObjectVersion { size: 0, etag, last_modified });
    }
    validate_status(&response, path)?;
    let (actual_range, size) = parse_extent(&response)?;
    extract_body(response, &actual_range, &(0..size.min(1)))?;
    Ok(ObjectVersion { size, etag, last_modified })
}

pub(crate) fn validate_status(response: &Response, path: &str) -> Result<(), Failure> {
    let status = response.head.status;
    let kind = match status.as_u16() {
        200 | 206 => {
            let is_label =
                |coding: &[u8]| STORED_CODINGS.iter().any(|name| coding.eq_ignore_ascii_case(name.as_bytes()));
            if list_elements(&response.head, CONTENT_ENCODING).all(is_label) {
                return Ok(());
            }
            let cause = "it has a Content-Encoding other than gzip; turn compression off at the server";
            return Err(reject_response(cause.into()));
        }
        404 | 410 => return Err(Failure::Final(ReadError::NotFound { path: path.into() })),
        403 | 409 if is_archived(response) => return Err(Failure::Final(ReadError::Archived { path: path.into() })),
        429 | 503 => FailureKind::Throttled { retry_after: parse_retry_after(response) },
        408 | 500..=599 => FailureKind::Transient,
        _ => FailureKind::Rejected,
    };
    Err(Failure::Retryable(kind, format!("the site answered {status}{}", explain_error(response))))
}

/// A date is relative to the response's `Date`, so that the site's clock does not matter.
fn parse_retry_after(response: &Response) -> Option<Duration> {
    let parse_date = |name| httpdate::parse_http_date(get_header(response, name)?).ok();
    match get_header(response, RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => parse_date(RETRY_AFTER)?.duration_since(parse_date(DATE).unwrap_or_else(SystemTime::now)).ok(),
    }
}

fn extract_body(response: Response, actual_range: &Range<u64>, range: &Range<u64>) -> Result<Bytes, Failure> {
    if actual_range != range && response.head.status == StatusCode::OK {
        return Err(Failure::Retryable(
            FailureKind::Rejected,
            "the site ignored the Range header and answered 200; enable byte ranges at the server".into(),
        ));
    }
    if actual_range != range {
        return Err(reject_response(format!("its Content-Range is {actual_range:?}, not {range:?}")));
    }
    let size = range.end - range.start;
    let body = response.body.filter(|body| body.len() as u64 == size);
    body.ok_or_else(|| reject_response(format!("its body does not have {size} bytes")))
}

/// Returns the range that the response claims to hold, and the size of its object.
fn parse_extent(response: &Response) -> Result<(Range<u64>, u64), Failure> {
    if response.head.status == StatusCode::OK {
        let size = get_header(response, CONTENT_LENGTH).and_then(|value| value.parse().ok());
        return size
            .map(|size| (0..size, size))
            .ok_or_else(|| reject_response("it has status 200 and no length".into()));
    }
    let extent = get_header(response, CONTENT_RANGE).and_then(|value| {
        let (range, size) =
            value.split_once(' ').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?.1.split_once('/')?;
        let (first, last) = range.split_once('-')?;
        Some((first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?, size.parse().ok()?))
    });
    extent.ok_or_else(|| reject_response("its Content-Range is missing or malformed".into()))
}

fn get_header(response: &Response, name: HeaderName) -> Option<&str> {
    response.head.headers.get(name)?.to_str().ok()
}

pub(crate) fn reject_response(cause: String) -> Failure {
    Failure::Retryable(FailureKind::Transient, format!("the site's response is invalid: {cause}"))
}
