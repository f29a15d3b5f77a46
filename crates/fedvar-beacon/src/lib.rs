//! Translation between GA4GH Beacon v2.1 and native queries, without I/O.

#![forbid(unsafe_code)]

mod filters;
mod framework;
mod matching;
mod request;
mod response;
mod translate;

pub use framework::{Beacon, InformationalRoute};
pub use matching::translate_match_request;
pub use request::{BeaconRequest, Granularity};
pub use response::{VariantAnswer, build_dataset_entry};
pub use translate::VariantQueries;

/// An HTTP status and a message, which becomes a Beacon error response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BeaconError {
    pub status: u16,
    pub message: String,
}

impl BeaconError {
    fn invalid(message: impl ToString) -> Self {
        Self { status: 400, message: message.to_string() }
    }
}
