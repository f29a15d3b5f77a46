//! Request heads.

use std::io;
use std::ops::Range;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

const MAX_HEAD_SIZE: usize = 16 * 1024;

#[derive(Debug)]
pub(crate) struct Request {
    pub method: String,
    /// Percent-decoded, without the leading slashes and the query string.
    pub path: String,
    pub range: Option<String>,
    pub if_match: Option<String>,
    pub authorization: Option<String>,
    pub keep_alive: bool,
}

/// Reads one request head from `buffer` and `stream`.
pub(crate) async fn read_request(stream: &mut (impl AsyncRead + Unpin), buffer: &mut BytesMut) -> io::Result<Request> {
    loop {
        if let Some((request, head_size)) = parse_request(buffer)? {
            buffer.advance(head_size);
            return Ok(request);
        }
        if buffer.len() > MAX_HEAD_SIZE {
            return Err(io::Error::other(format!("request head exceeds {MAX_HEAD_SIZE} bytes")));
        }
        buffer.reserve(1024);
        if stream.read_buf(buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}

fn parse_request(bytes: &[u8]) -> io::Result<Option<(Request, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 48];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(head_size) = head.parse(bytes).map_err(io::Error::other)? else { return Ok(None) };
    let find_header = |name: &str| {
        let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        Some(String::from_utf8_lossy(header.value).into_owned())
    };
    let encoded_path = head.path.and_then(|target| target.split('?').next()).unwrap_or_default();
    // A request body is never read, so its connection cannot carry another request.
    let has_body =
        find_header("content-length").is_some_and(|length| length != "0") || find_header("transfer-encoding").is_some();
    let is_closing = find_header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
    let request = Request {
        method: head.method.unwrap_or_default().into(),
        path: percent_encoding::percent_decode_str(encoded_path).decode_utf8_lossy().trim_start_matches('/').into(),
        range: find_header("range"),
        if_match: find_header("if-match"),
        authorization: find_header("authorization"),
        keep_alive: head.version == Some(1) && !has_body && !is_closing,
    };
    Ok(Some((request, head_size)))
}

/// Resolves a single-range `Range` header (RFC 9110, section 14.1.2). Returns `None` if it is not satisfiable.
pub(crate) fn resolve_range(header: &str, size: u64) -> Option<Range<u64>> {
    let range = match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => size.saturating_sub(suffix_length.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1).min(size),
    };
    (!range.is_empty()).then_some(range)
}
