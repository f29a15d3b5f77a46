//! The call with which a coordinator has a reader try a site.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::catalog::Site;
use crate::file::ObjectVersion;
use crate::method::Method;

/// Reads a few bytes of each object, one request at a time. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckSite {
    /// The settings to try, which can differ from the registered ones.
    pub site: Arc<Site>,
    /// Paths, each with its registered version if it has one.
    pub objects: Vec<(String, Option<ObjectVersion>)>,
    /// The URL is not at the site's registered server, and one request is reserved there, so no permit is needed.
    pub is_reserved: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteCheckReport {
    pub median_latency_ms: Option<f64>,
    /// The first problem, with its remedy.
    pub problem: Option<String>,
    /// The site may still be working on the last request.
    pub has_open_request: bool,
}

impl Method for CheckSite {
    const NAME: &'static str = "check_site";
    type Response = SiteCheckReport;
}
