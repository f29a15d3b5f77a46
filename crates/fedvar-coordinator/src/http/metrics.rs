//! Metrics of the HTTP server.

use std::time::Duration;

use axum::extract::MatchedPath;
use axum::response::Response;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ResponseLabels {
    route: String,
    status: u16,
}

pub struct HttpMetrics {
    pub open_connections: Gauge,
    responses: Family<ResponseLabels, Counter>,
    durations: Family<[(&'static str, String); 1], Histogram>,
}

impl HttpMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self {
            open_connections: Gauge::default(),
            responses: Family::default(),
            durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16))),
        };
        registry.register("http_connections", "Open client connections", metrics.open_connections.clone());
        registry.register("http_responses", "Responses by route and status code", metrics.responses.clone());
        registry.register(
            "http_request_duration_seconds",
            "Time from a request's head to its response's head",
            metrics.durations.clone(),
        );
        metrics
    }

    /// `default_route` applies unless the router has matched one.
    pub fn record_response(&self, response: &Response, default_route: &str, duration: Duration) {
        let route = response.extensions().get::<MatchedPath>().map_or(default_route, MatchedPath::as_str);
        self.responses.get_or_create(&ResponseLabels { route: route.into(), status: response.status().as_u16() }).inc();
        self.durations.get_or_create(&[("route", route.into())]).observe(duration.as_secs_f64());
    }
}
