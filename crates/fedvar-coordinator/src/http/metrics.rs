//! Metrics of the HTTP server.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct HttpMetrics {
    pub open_connections: Gauge,
    responses: Family<[(&'static str, u16); 1], Counter>,
    durations: Histogram,
}

impl HttpMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self {
            open_connections: Gauge::default(),
            responses: Family::default(),
            durations: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
        };
        registry.register("http_connections", "Open client connections", metrics.open_connections.clone());
        registry.register("http_responses", "Responses by status code", metrics.responses.clone());
        registry.register(
            "http_request_duration_seconds",
            "Time from a request's head to its response's head",
            metrics.durations.clone(),
        );
        metrics
    }

    pub fn record_response(&self, status: StatusCode, duration: Duration) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
        self.durations.observe(duration.as_secs_f64());
    }
}
