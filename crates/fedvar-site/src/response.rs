//! The status, headers and body range that answer a request.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;

use crate::request::{Request, resolve_range};
use crate::{FaultKind, Object, ObjectSource};

/// Linux takes modification times from a clock that ticks at least every 10 ms.
pub(crate) const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);

pub(crate) struct Response {
    pub head: String,
    pub body: Option<(Arc<dyn Object>, Range<u64>)>,
    /// The object is so new that its next version could get the same modification time, and so the same ETag.
    pub is_version_ambiguous: bool,
}

impl Response {
    /// Each line of `headers` ends with CR LF.
    fn format_head(status: StatusCode, content_length: u64, headers: &str) -> String {
        format!("HTTP/1.1 {status}\r\nContent-Length: {content_length}\r\n{headers}\r\n")
    }

    pub(crate) fn build_empty(status: StatusCode, headers: &str) -> Self {
        Self { head: Self::format_head(status, 0, headers), body: None, is_version_ambiguous: false }
    }
}

fn get_error_status(request: &Request, fault: Option<FaultKind>) -> Option<StatusCode> {
    Some(match fault {
        Some(FaultKind::Throttle) => StatusCode::TOO_MANY_REQUESTS,
        Some(FaultKind::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
        Some(FaultKind::ServerError) => StatusCode::INTERNAL_SERVER_ERROR,
        Some(FaultKind::Forbidden) => StatusCode::FORBIDDEN,
        Some(FaultKind::NotFound) => StatusCode::NOT_FOUND,
        _ if request.method != "GET" && request.method != "HEAD" => StatusCode::METHOD_NOT_ALLOWED,
        _ if request.path.split('/').any(|segment| segment == "..") => StatusCode::BAD_REQUEST,
        _ => return None,
    })
}

pub(crate) fn build_response(source: &dyn ObjectSource, request: &Request, fault: Option<FaultKind>) -> Response {
    if let Some(status) = get_error_status(request, fault) {
        return Response::build_empty(status, "");
    }
    if fault == Some(FaultKind::Redirect) {
        return Response::build_empty(StatusCode::FOUND, "Location: /redirected\r\n");
    }
    let object = match source.open_object(&request.path) {
        Ok(object) => object,
        Err(error) => {
            let status = match error.kind() {
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::InvalidInput => StatusCode::NOT_FOUND,
                ErrorKind::PermissionDenied => StatusCode::FORBIDDEN,
                _ => StatusCode::INTERNAL_SERVER_ERROR,
            };
            return Response::build_empty(status, "");
        }
    };

    let is_changed = matches!(fault, Some(FaultKind::ChangedEtag | FaultKind::ChangedEtagUnconditional));
    let etag = format!("\"{}{}\"", object.get_etag(), if is_changed { "-changed" } else { "" });
    if let Some(condition) = &request.if_match
        && fault != Some(FaultKind::ChangedEtagUnconditional)
        && !condition.split(',').map(str::trim).any(|candidate| candidate == "*" || candidate == etag)
    {
        return Response::build_empty(StatusCode::PRECONDITION_FAILED, "");
    }

    let size = object.get_size();
    let mut headers = format!("ETag: {etag}\r\nAccept-Ranges: bytes\r\nContent-Type: application/octet-stream\r\n");
    if let Some(time) = object.get_modification_time() {
        headers += &format!("Last-Modified: {}\r\n", httpdate::HttpDate::from(time));
    }
    let (status, mut range) = match request.range.as_ref().filter(|_| fault != Some(FaultKind::IgnoreRange)) {
        None => (StatusCode::OK, 0..size),
        Some(header) => {
            let Some(mut range) = resolve_range(header, size) else {
                let content_range = format!("Content-Range: bytes */{size}\r\n");
                return Response::build_empty(StatusCode::RANGE_NOT_SATISFIABLE, &content_range);
            };
            if fault == Some(FaultKind::WrongRange) {
                range = match range.start {
                    0 => 1.min(size - 1)..size.min(range.end + 1),
                    start => 0..range.end - start,
                };
            }
            headers += &format!("Content-Range: bytes {}-{}/{size}\r\n", range.start, range.end - 1);
            (StatusCode::PARTIAL_CONTENT, range)
        }
    };
    let mut content_length = range.end - range.start;
    if matches!(fault, Some(FaultKind::ShortBody | FaultKind::TruncatedBody)) {
        range.end = range.start + content_length / 2;
    }
    if fault == Some(FaultKind::ShortBody) {
        content_length /= 2;
    }
    let has_body = request.method == "GET" && !range.is_empty();
    let age = object.get_modification_time().and_then(|time| time.elapsed().ok());
    Response {
        head: Response::format_head(status, content_length, &headers),
        is_version_ambiguous: age.is_some_and(|age| age < TIMESTAMP_RESOLUTION),
        body: has_body.then_some((object, range)),
    }
}
