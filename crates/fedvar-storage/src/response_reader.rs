//! Reads one HTTP/1.1 response to a GET (RFC 9112). An expected body is received in the buffer that its caller gets.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_LENGTH, TRANSFER_ENCODING};
use http::response::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Version};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, Sleep};

use crate::connection::{INACTIVITY_TIMEOUT, Progress, Response};

/// An unexpected body up to this size is read to its end, so that its permit need not be withheld.
const MAX_DISCARDED_SIZE: usize = 16 << 20;
const MAX_ERROR_BODY_SIZE: usize = 4 << 10;
/// It also bounds all chunk extensions and trailers of a response together.
const MAX_HEAD_SIZE: usize = 128 << 10;
const TYPICAL_HEAD_SIZE: usize = 1 << 10;
/// A larger body gets its memory once its head has arrived.
const MAX_FIRST_BODY_SIZE: usize = 64 << 10;
/// The size of a read that does not go into the final buffer.
const COPIED_READ_SIZE: usize = 32 << 10;
/// A chunk's size and the line breaks around it.
const PLAIN_CHUNK_LINE_SIZE: usize = 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ResponseError {
    #[error("the connection closed before the end of the response")]
    Closed,
    #[error("no response bytes for {INACTIVITY_TIMEOUT:?}")]
    Timeout,
    #[error("invalid HTTP response: {0}")]
    Invalid(String),
    #[error("connection error: {0}")]
    Io(io::Error),
}

impl From<io::Error> for ResponseError {
    /// TLS reports a FIN without `close_notify` as an unexpected end.
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}

fn describe_invalid_response(cause: impl ToString) -> ResponseError {
    ResponseError::Invalid(cause.to_string())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Framing {
    Length(usize),
    Chunked,
    UntilClose,
}

/// Returns the comma-separated elements of all headers with `name`.
pub(crate) fn list_elements(head: &Parts, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let values = head.headers.get_all(name).into_iter();
    values.flat_map(|value| value.as_bytes().split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

fn parse_size(digits: &[u8], radix: u32) -> Option<usize> {
    let add_digit = |size: usize, &digit: &u8| {
        size.checked_mul(radix as usize)?.checked_add(char::from(digit).to_digit(radix)? as usize)
    };
    digits.iter().try_fold(0, add_digit).filter(|_| !digits.is_empty())
}

fn select_framing(head: &Parts) -> Result<Framing, ResponseError> {
    if matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) {
        return Ok(Framing::Length(0));
    }
    if let Some(coding) = list_elements(head, TRANSFER_ENCODING).last() {
        return match (head.version, coding.eq_ignore_ascii_case(b"chunked")) {
            (Version::HTTP_10, _) => Err(describe_invalid_response("HTTP/1.0 has no Transfer-Encoding")),
            (_, true) => Ok(Framing::Chunked),
            (_, false) => Ok(Framing::UntilClose),
        };
    }
    let mut lengths = list_elements(head, CONTENT_LENGTH).map(|digits| parse_size(digits, 10));
    match lengths.next() {
        None => Ok(Framing::UntilClose),
        Some(Some(length)) if lengths.all(|other| other == Some(length)) => Ok(Framing::Length(length)),
        Some(_) => Err(describe_invalid_response("Content-Length is not one number")),
    }
}

fn is_persistent(head: &Parts) -> bool {
    let has_option = |option: &[u8]| list_elements(head, CONNECTION).any(|other| other.eq_ignore_ascii_case(option));
    !has_option(b"close") && (head.version == Version::HTTP_11 || has_option(b"keep-alive"))
}

/// Returns the head at the start of `bytes` and its size, or `None` if it is incomplete.
fn parse_head(bytes: &[u8]) -> Result<Option<(Parts, usize)>, ResponseError> {
    let lines = bytes.split(|&byte| byte == b'\n').skip_while(|line| line.trim_ascii().is_empty());
    let line_count = lines.take_while(|line| !matches!(*line, b"" | b"\r")).count();
    let (mut parsed, mut headers) = (httparse::Response::new(&mut []), vec![MaybeUninit::uninit(); line_count]);
    let status = httparse::ParserConfig::default()
        .allow_obsolete_multiline_headers_in_responses(true)
        .parse_response_with_uninit_headers(&mut parsed, bytes, &mut headers);
    let httparse::Status::Complete(size) = status.map_err(describe_invalid_response)? else { return Ok(None) };
    let (mut head, ()) = http::Response::new(()).into_parts();
    head.status = StatusCode::from_u16(parsed.code.unwrap_or(0)).map_err(describe_invalid_response)?;
    head.version = if parsed.version == Some(1) { Version::HTTP_11 } else { Version::HTTP_10 };
    head.headers = HeaderMap::try_with_capacity(parsed.headers.len()).map_err(describe_invalid_response)?;
    // The values share one copy, so that they do not hold the memory of the body.
    // A line break within a value is a fold, which counts as a space (RFC 9112, section 5.2).
    let text: Bytes =
        bytes[..size].iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }).collect();
    for header in parsed.headers {
        let start = header.value.as_ptr().addr() - bytes.as_ptr().addr();
        let value = HeaderValue::from_maybe_shared(text.slice(start..start + header.value.len()));
        let name = HeaderName::from_bytes(header.name.as_bytes()).map_err(describe_invalid_response)?;
        head.headers.try_append(name, value.map_err(describe_invalid_response)?).map_err(describe_invalid_response)?;
    }
    Ok(Some((head, size)))
}

pub(crate) struct ResponseReader<'a, S> {
    socket: &'a mut S,
    /// It runs out [`INACTIVITY_TIMEOUT`] after the request, and then after the last bytes of the body.
    timer: Pin<&'a mut Sleep>,
    max_body_size: usize,
    buffer: Vec<u8>,
    /// The start of the unconsumed part of `buffer`.
    offset: usize,
    /// The bytes of chunk extensions and trailers so far.
    metadata_size: usize,
}

impl<'a, S: AsyncRead + Unpin> ResponseReader<'a, S> {
    pub fn new(socket: &'a mut S, timer: Pin<&'a mut Sleep>, max_body_size: usize) -> Self {
        let first_body_size = if max_body_size <= MAX_FIRST_BODY_SIZE { max_body_size } else { 0 };
        let buffer = Vec::with_capacity(TYPICAL_HEAD_SIZE + first_body_size);
        Self { socket, timer, max_body_size, buffer, offset: 0, metadata_size: 0 }
    }

    fn get_unconsumed_bytes(&self) -> &[u8] {
        &self.buffer[self.offset..]
    }

    /// Appends at least one byte to the buffer, and returns false if the site has closed the connection in order.
    async fn read_bytes(&mut self) -> Result<bool, ResponseError> {
        if self.buffer.len() == self.buffer.capacity() {
            self.buffer.drain(..std::mem::take(&mut self.offset));
            self.buffer.reserve(COPIED_READ_SIZE);
        }
        tokio::select! {
            biased;
            byte_count = self.socket.read_buf(&mut self.buffer) => Ok(byte_count? > 0),
            () = self.timer.as_mut() => Err(ResponseError::Timeout),
        }
    }

    async fn require_bytes(&mut self) -> Result<(), ResponseError> {
        self.read_bytes().await?.then_some(()).ok_or(ResponseError::Closed)
    }

    fn record_progress(&mut self, progress: &Progress, has_body: bool) {
        let now = Instant::now();
        self.timer.as_mut().reset(now + INACTIVITY_TIMEOUT);
        *progress.response_time.lock() = Some(now);
        if has_body {
            *progress.body_time.lock() = Some(now);
        }
    }

    /// Returns the head of the final response.
    pub async fn read_head(&mut self) -> Result<Parts, ResponseError> {
        let (mut skipped_size, mut searched_size) = (0, 0);
        loop {
            let bytes = self.get_unconsumed_bytes();
            // Parsing only after an empty line keeps the cost linear if a head arrives in many parts.
            let has_empty_line = || bytes[searched_size..].windows(2).any(|pair| matches!(pair, b"\n\r" | b"\n\n"));
            let can_be_complete = !bytes.is_empty() && (searched_size == 0 || has_empty_line());
            match can_be_complete.then(|| parse_head(bytes)).transpose()?.flatten() {
                _ if skipped_size + searched_size > MAX_HEAD_SIZE => {
                    return Err(describe_invalid_response(format!("its head exceeds {MAX_HEAD_SIZE} bytes")));
                }
                Some((head, _)) if head.status == StatusCode::SWITCHING_PROTOCOLS => {
                    return Err(describe_invalid_response("it switches protocols"));
                }
                Some((head, size)) => {
                    self.offset += size;
                    if !head.status.is_informational() {
                        return Ok(head);
                    }
                    (skipped_size, searched_size) = (skipped_size + size, 0);
                }
                None => {
                    searched_size = bytes.len().saturating_sub(2);
                    self.require_bytes().await?;
                }
            }
        }
    }

    /// Returns the response of `head`, and whether the connection can take another request.
    pub async fn read_body(mut self, head: Parts, progress: &Progress) -> Result<(Response, bool), ResponseError> {
        let (framing, is_persistent) = (select_framing(&head)?, is_persistent(&head));
        let is_success = matches!(head.status, StatusCode::OK | StatusCode::PARTIAL_CONTENT);
        let mut response =
            Response { head, body: None, error_body: Vec::new(), is_complete: true, head_time: Instant::now() };
        let has_surplus_bytes = match framing {
            Framing::Length(size) if is_success && size <= self.max_body_size => {
                let end = self.offset + size;
                // After a read that fills the buffer, Tokio would try another one.
                self.buffer.reserve_exact((end + 1).saturating_sub(self.buffer.len()));
                self.record_progress(progress, self.buffer.len() > self.offset);
                while self.buffer.len() < end {
                    self.require_bytes().await?;
                    self.record_progress(progress, true);
                }
                let has_surplus_bytes = self.buffer.len() > end;
                response.body = Some(Bytes::from(self.buffer).slice(self.offset..end));
                has_surplus_bytes
            }
            _ => {
                Box::pin(self.copy_body(framing, is_success, &mut response, progress)).await?;
                !self.get_unconsumed_bytes().is_empty()
            }
        };
        let is_reusable = is_persistent && response.is_complete && framing != Framing::UntilClose && !has_surplus_bytes;
        Ok((response, is_reusable))
    }

    /// Reads a body whose size is unknown or unexpected, or that of an error.
    async fn copy_body(
        &mut self,
        framing: Framing,
        is_success: bool,
        response: &mut Response,
        progress: &Progress,
    ) -> Result<(), ResponseError> {
        let (mut body, mut byte_count) = (Vec::new(), 0);
        let (declared_size, mut remaining_size) = match framing {
            Framing::Length(size) => (size, size),
            Framing::Chunked => (0, 0),
            Framing::UntilClose => (0, usize::MAX),
        };
        response.is_complete = false;
        while declared_size.max(byte_count) <= self.max_body_size.saturating_add(MAX_DISCARDED_SIZE) {
            self.record_progress(progress, !body.is_empty());
            if remaining_size == 0 && framing == Framing::Chunked {
                remaining_size = self.read_chunk_size(byte_count == 0).await?;
            }
            if remaining_size > 0 && self.get_unconsumed_bytes().is_empty() {
                match framing {
                    Framing::UntilClose if !self.read_bytes().await? => remaining_size = 0,
                    Framing::UntilClose => {}
                    _ => self.require_bytes().await?,
                }
            }
            if remaining_size == 0 {
                (response.body, response.is_complete) = ((byte_count <= self.max_body_size).then(|| body.into()), true);
                break;
            }
            let bytes = &self.buffer[self.offset..];
            let bytes = &bytes[..bytes.len().min(remaining_size)];
            (self.offset, remaining_size) = (self.offset + bytes.len(), remaining_size - bytes.len());
            byte_count += bytes.len();
            if is_success && byte_count <= self.max_body_size {
                body.extend_from_slice(bytes);
            } else if !is_success {
                response.error_body.extend(bytes.iter().take(MAX_ERROR_BODY_SIZE - response.error_body.len()));
            }
        }
        Ok(())
    }

    /// Returns the size of the next chunk. After the last one, whose size is 0, it also consumes the trailers.
    async fn read_chunk_size(&mut self, is_first: bool) -> Result<usize, ResponseError> {
        if !is_first && !self.read_line().await?.is_empty() {
            return Err(describe_invalid_response("a chunk exceeds its size"));
        }
        let digits = self.read_line().await?.split(|&byte| byte == b';').next().unwrap_or_default();
        let size = parse_size(digits.trim_ascii_end(), 16);
        let size = size.ok_or_else(|| describe_invalid_response("a chunk has no size"))?;
        while size == 0 && !self.read_line().await?.is_empty() {
            self.metadata_size += PLAIN_CHUNK_LINE_SIZE;
        }
        Ok(size)
    }

    /// Returns the next line without its CRLF.
    async fn read_line(&mut self) -> Result<&[u8], ResponseError> {
        let mut size = 0;
        loop {
            let bytes = self.get_unconsumed_bytes();
            size += bytes[size..].iter().take_while(|&&byte| byte != b'\n').count();
            let (is_complete, metadata_size) = (size < bytes.len(), size.saturating_sub(PLAIN_CHUNK_LINE_SIZE));
            if self.metadata_size + metadata_size > MAX_HEAD_SIZE {
                return Err(describe_invalid_response(format!(
                    "its chunks have over {MAX_HEAD_SIZE} bytes of metadata"
                )));
            }
            if is_complete {
                let start = self.offset;
                (self.offset, self.metadata_size) = (start + size + 1, self.metadata_size + metadata_size);
                let line = self.buffer[start..start + size].strip_suffix(b"\r");
                return line.ok_or_else(|| describe_invalid_response("a chunk's line does not end with CRLF"));
            }
            self.require_bytes().await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::io::{AsyncWriteExt, duplex};
    use tokio::time::sleep;

    use super::*;

    const MAX_BODY_SIZE: usize = 5;

    /// Describes the response in `text`, which arrives in parts of `part_size` bytes before the connection closes.
    async fn describe_response(text: &str, part_size: usize) -> String {
        let ((mut socket, mut peer), timer) = (duplex(part_size), pin!(sleep(INACTIVITY_TIMEOUT)));
        let bytes = text.as_bytes().to_vec();
        tokio::spawn(async move { peer.write_all(&bytes).await });
        let mut reader = ResponseReader::new(&mut socket, timer, MAX_BODY_SIZE);
        let outcome = match reader.read_head().await {
            Ok(head) => reader.read_body(head, &Progress::default()).await,
            Err(error) => Err(error),
        };
        let (response, is_reusable) = match outcome {
            Ok(outcome) => outcome,
            Err(ResponseError::Invalid(_)) => return "invalid".into(),
            Err(error) => return format!("{error:?}"),
        };
        let body = response.body.map_or("none".into(), |body| [&body[..], &response.error_body].concat());
        let state = if is_reusable {
            "reusable"
        } else if response.is_complete {
            "complete"
        } else {
            "incomplete"
        };
        format!("{} {} {state}", response.head.status.as_u16(), String::from_utf8(body).unwrap())
    }

    #[tokio::test]
    async fn every_framing_gives_one_outcome_however_the_bytes_arrive() {
        let format_response = |headers: &str, body: &str| format!("HTTP/1.1 206 Partial\r\n{headers}\r\n{body}");
        let format_chunks = |body: &str| format_response("Transfer-Encoding: chunked\r\nContent-Length: 1\r\n", body);
        let (length, long_text) = ("Content-Length: 5\r\n", "x".repeat(2 * MAX_HEAD_SIZE));
        let cases = [
            (format_response(length, "hello"), "206 hello reusable"),
            (format_response(&format!("X: {}\r\nY:\r\n{length}", &long_text[..5000]), "hello"), "206 hello reusable"),
            (format_response(&format!("X: a;\r\n b\r\n{length}"), "hello"), "206 hello reusable"),
            (format_response(&format!("{}{length}", "X: a\r\n".repeat(300)), "hello"), "206 hello reusable"),
            (format_response(&"X:\n".repeat(40_000), "hello"), "invalid"),
            (format_response(&format!("{length}content-length: 5, 5\r\n"), "hello"), "206 hello reusable"),
            (format!("HTTP/1.1 103 Hints\r\nA: b\r\n\r\n{}", format_response(length, "hello")), "206 hello reusable"),
            (format_response(&format!("{length}Connection: a, Close\r\n"), "hello"), "206 hello complete"),
            (format!("HTTP/1.0 200 OK\r\n{length}\r\nhello"), "200 hello complete"),
            (format!("HTTP/1.0 200 OK\n{length}Connection: keep-alive\n\nhello"), "200 hello reusable"),
            (format!("HTTP/1.1 404 \r\n{length}\r\nerror"), "404 error reusable"),
            (format!("HTTP/1.1 304 Not Modified\r\n{length}\r\n"), "304  reusable"),
            (format_response("", "hello"), "206 hello complete"),
            (format_response("Content-Length: 6\r\n", "hello!"), "206 none reusable"),
            (format_response("Content-Length: 99999999\r\n", "hello"), "206 none incomplete"),
            (format_response(length, "hell"), "Closed"),
            ("HTTP/1.1 206 Partial\r\nA: b\r\n".into(), "Closed"),
            (format_chunks("2;a=b\r\nhe\r\n3 \r\nllo\r\n0\r\nA: b\r\n\r\n"), "206 hello reusable"),
            (format_chunks("A\r\nhellohello\r\n0\r\n\r\n"), "206 none reusable"),
            (format_chunks("5\r\nhello\r\n0\r\n"), "Closed"),
            (format_chunks("4\r\nhello\r\n0\r\n\r\n"), "invalid"),
            (format_chunks("\r\n\r\n"), "invalid"),
            (format_chunks("+5\r\nhello\r\n0\r\n\r\n"), "invalid"),
            (format_chunks("5\nhello\n0\n\n"), "invalid"),
            (format_chunks("10000000000000000\r\n"), "invalid"),
            (format_chunks(&format!("5;{long_text}")), "invalid"),
            (format_chunks(&format!("0\r\n{}", "A: b\r\n".repeat(10_000))), "invalid"),
            (format_response(&format!("{length}Content-Length: 4\r\n"), "hello"), "invalid"),
            (format_response("Content-Length: +5\r\n", "hello"), "invalid"),
            (format_response(&format!("X: {long_text}\r\n"), ""), "invalid"),
            ("HTTP/1.1 100 Continue\r\n\r\n".repeat(10_000), "invalid"),
            ("HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n".into(), "invalid"),
            ("HTTP/1.1 101 Switching Protocols\r\n\r\n".into(), "invalid"),
            ("SSH-2.0-OpenSSH\r\n".into(), "invalid"),
        ];
        for (text, expected) in cases {
            for part_size in [1, 2, 3, 7, 4096].into_iter().filter(|&size| size > 3 || text.len() < 10_000) {
                let start = &text[..text.len().min(150)];
                assert_eq!(describe_response(&text, part_size).await, expected, "{start:?} in parts of {part_size}");
            }
        }
        assert_eq!(describe_response(&format_response(length, "hello!"), 4096).await, "206 hello complete");
    }
}
