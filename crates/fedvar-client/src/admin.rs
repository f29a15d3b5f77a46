//! Administration. `collection` is the path segment after `/v1`, such as `sites`.

use std::time::Duration;

use fedvar_api::admin::{
    AssemblyDocument, AssemblyRequest, CreatedToken, DatasetDocument, DatasetRequest, DatasetState,
    INTERRUPTED_REGISTRATION_CODE, RegistrationEstimate, SiteDocument, SiteRequest, SiteUpdate, TokenRequest,
};
use fedvar_api::people::TermList;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Client, ClientError, Request};

/// Pinning a reference reads all of it, and a lower cap waits for the reads in flight.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Request {
    /// Returns a request whose timeout allows for a change that takes minutes.
    pub fn build_change(method: Method, path_segments: &[&str]) -> Self {
        Self { timeout: CHANGE_TIMEOUT, ..Self::new(method, path_segments) }
    }
}

impl Client {
    /// Returns a whole collection, or a single document such as `status`.
    pub async fn get_collection<T: DeserializeOwned>(&self, collection: &str) -> Result<T, ClientError> {
        self.fetch_json(&Request::new(Method::GET, &["v1", collection])).await
    }

    pub async fn get_resource<T: DeserializeOwned>(&self, collection: &str, id: &str) -> Result<T, ClientError> {
        self.fetch_json(&Request::new(Method::GET, &["v1", collection, id])).await
    }

    /// Fails with 404 only if the resource did not exist before, and not if a retry follows its own deletion.
    pub async fn delete_resource(&self, collection: &str, id: &str) -> Result<(), ClientError> {
        let path_segments = ["v1", collection, id];
        let was_present = match self.fetch_bytes(&Request::new(Method::GET, &path_segments)).await {
            Err(error) if error.is_retryable() => return Err(error),
            result => result.is_ok(),
        };
        match self.fetch_bytes(&Request::build_change(Method::DELETE, &path_segments)).await {
            Err(ClientError::Api { error, .. }) if was_present && error.code == "not_found" => Ok(()),
            result => result.map(drop),
        }
    }

    pub async fn put_resource<T: DeserializeOwned>(
        &self,
        collection: &str,
        id: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.fetch_json(&Request::build_change(Method::PUT, &["v1", collection, id]).with_json(body)).await
    }

    pub async fn create_token(&self, request: &TokenRequest) -> Result<CreatedToken, ClientError> {
        self.fetch_json(&Request::new(Method::POST, &["v1", "tokens"]).with_json(request)).await
    }

    pub async fn put_assembly(&self, id: &str, request: &AssemblyRequest) -> Result<AssemblyDocument, ClientError> {
        self.put_resource("assemblies", id, request).await
    }

    pub async fn search_terms(&self, column: &str, text: &str) -> Result<TermList, ClientError> {
        self.fetch_json(&Request::new(Method::GET, &["v1", "columns", column, "terms"]).with_parameter("search", text))
            .await
    }

    pub async fn put_site(&self, id: &str, request: &SiteRequest) -> Result<SiteDocument, ClientError> {
        self.put_resource("sites", id, request).await
    }

    pub async fn update_site(&self, id: &str, update: &SiteUpdate) -> Result<SiteDocument, ClientError> {
        self.fetch_json(&Request::build_change(Method::PATCH, &["v1", "sites", id]).with_json(update)).await
    }

    /// Returns what [`Self::register_dataset`] would read.
    pub async fn estimate_registration(
        &self,
        id: &str,
        request: &DatasetRequest,
    ) -> Result<RegistrationEstimate, ClientError> {
        self.fetch_json(&Request::build_change(Method::POST, &["v1", "datasets", id, "estimate"]).with_json(request))
            .await
    }

    /// Registers or replaces a dataset, and returns once the registration is acknowledged.
    /// `report_progress` gets each `validating` document.
    pub async fn register_dataset(
        &self,
        id: &str,
        request: &DatasetRequest,
        mut report_progress: impl FnMut(&DatasetDocument),
    ) -> Result<DatasetDocument, ClientError> {
        let mut document: DatasetDocument = self.put_resource("datasets", id, request).await?;
        let mut registration_id = document.registration_id.clone();
        while document.state == DatasetState::Validating {
            report_progress(&document);
            tokio::time::sleep(POLL_INTERVAL).await;
            document = self.get_resource("datasets", id).await?;
            // A coordinator of version 0.2 states no ID.
            if registration_id
                .as_ref()
                .zip(document.registration_id.as_ref())
                .is_some_and(|(own, latest)| own != latest)
            {
                return Err(ClientError::RegistrationSuperseded(id.into()));
            }
            if document.error.as_ref().is_some_and(|error| error.code == INTERRUPTED_REGISTRATION_CODE) {
                document = self.put_resource("datasets", id, request).await?;
                registration_id = document.registration_id.clone();
            }
        }
        match document.error {
            Some(error) => Err(ClientError::DatasetRejected { id: id.into(), error }),
            None => Ok(document),
        }
    }
}
