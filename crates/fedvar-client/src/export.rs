//! Downloads of whole answers.

use fedvar_api::export::ExportFormat;
use reqwest::Method;

use crate::{BodySink, Client, ClientError, Request, generate_idempotency_key};

impl Client {
    pub async fn download_export(
        &self,
        id: &str,
        format: ExportFormat,
        sink: &mut dyn BodySink,
    ) -> Result<(), ClientError> {
        let request =
            Request::new(Method::GET, &["v1", "queries", id, "export"]).with_parameter("format", format.name());
        self.download_file(request, sink).await
    }

    /// Writes the export that `request` names to `sink`, and succeeds only if an end marker proves it whole.
    pub async fn download_file(&self, request: Request, sink: &mut dyn BodySink) -> Result<(), ClientError> {
        self.fetch_body(&Request { end_marker: Some(generate_idempotency_key()), ..request }, sink).await
    }
}
