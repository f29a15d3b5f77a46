//! Query planning, dispatch and merging.
//!
//! A request becomes a `Plan` of tasks, `dispatch` sends them to the readers of each site, `merge`
//! counts each result once, and `answer` is the terminal state that the ledger stores. The engine
//! uses only Tokio's clock and no blocking thread, so it also runs in a simulation.

#![forbid(unsafe_code)]

mod admission;
mod answer;
mod budget;
mod config;
mod dataset_pages;
mod dispatch;
mod engine;
mod error;
mod execute;
mod execute_annotation;
mod findings;
mod format_1;
mod hot;
mod interim;
mod merge;
mod metrics;
mod outages;
mod pauses;
mod plan;
mod progress;
mod request;
mod result_size;
mod round;
mod row_buffer;
mod site_error;

pub use budget::Reservation;
pub use config::QueryConfig;
pub use engine::{
    CRASH_BACKOFF, LaterPlanRecord, MAX_CRASH_COUNT, MIN_DELAYED_CRASH_COUNT, MIN_SERIALIZED_CRASH_COUNT, QueryEngine,
    QuerySubmission, ResolvedRequest, Subquery, TOO_MANY_ATTEMPTS_CODE, split_later_plan_record,
};
pub use error::{ErrorKind, QueryError};
pub use findings::{Finding, Findings};
pub use outages::SiteOutages;
#[doc(hidden)]
pub use plan::plan_standalone;
pub use request::{
    AnnotationRecord, DEFAULT_PAGE_ROW_COUNT, MAX_PAGE_ROW_COUNT, MAX_TIMEOUT, decode_annotation_record, decode_request,
};
pub use site_error::FailureClass;
