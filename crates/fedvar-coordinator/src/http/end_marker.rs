//! Proof that a streamed response is whole, which does not depend on how a proxy frames it.

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use fedvar_api::export::END_MARKER_HEADER;
use futures::{StreamExt, stream};

/// Appends the value of [`END_MARKER_HEADER`] to a successful response. An error in the body aborts it before that.
pub async fn append_end_marker(request: Request, next: Next) -> Response {
    let marker = request.headers().get(END_MARKER_HEADER).cloned();
    let mut response = next.run(request).await;
    let Some(marker) = marker.filter(|_| response.status().is_success()) else { return response };
    let last_chunk = Bytes::copy_from_slice(marker.as_bytes());
    response.headers_mut().insert(END_MARKER_HEADER, marker);
    response.map(|body| Body::from_stream(body.into_data_stream().chain(stream::iter([Ok(last_chunk)]))))
}
