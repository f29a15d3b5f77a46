//! Downloads of whole answers.

use std::time::Duration;

use fedvar_api::export::ExportFormat;
use reqwest::{Method, Response};

use crate::{Client, ClientError, Request};

const EXPORT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

impl Client {
    /// Returns a response whose body is the file. An error while it is read means a truncated file.
    pub async fn open_export(&self, id: &str, format: ExportFormat) -> Result<Response, ClientError> {
        let request =
            Request::new(Method::GET, &["v1", "queries", id, "export"]).with_parameter("format", format.name());
        self.open_download(request).await
    }

    /// Sends `request`, whose response can take long to read.
    pub async fn open_download(&self, request: Request) -> Result<Response, ClientError> {
        self.send_request(&Request { timeout: EXPORT_TIMEOUT, ..request }, |response| async { Ok(response) }).await
    }
}
