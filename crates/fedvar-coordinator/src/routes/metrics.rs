//! Prometheus metrics of this coordinator and of the workers.

use std::collections::BTreeMap;
use std::fmt::Write;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use fedvar_protocol::monitoring::FetchMetrics;
use itertools::Itertools;
use utoipa_axum::routes;

use super::ApiRouter;
use super::status::call_workers;
use crate::auth::Observer;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_metrics)).routes(routes!(get_worker_metrics))
}

/// Get this coordinator's Prometheus metrics (admin or monitor)
#[utoipa::path(get, path = "/metrics", tag = "operation",
    responses((status = OK, description = "OpenMetrics text", body = str)))]
async fn get_metrics(State(state): State<SharedState>, Observer(caller): Observer) -> ApiResult<impl IntoResponse> {
    caller.require_monitor()?;
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &state.registry).map_err(ApiError::internal)?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

/// Get the Prometheus metrics of all workers, with a `worker` label (admin or monitor)
#[utoipa::path(get, path = "/metrics/workers", tag = "operation",
    responses((status = OK, description = "OpenMetrics text", body = str)))]
async fn get_worker_metrics(
    State(state): State<SharedState>,
    Observer(caller): Observer,
) -> ApiResult<impl IntoResponse> {
    caller.require_monitor()?;
    let texts = call_workers(&state, &state.ledger.get_local_grants(), &FetchMetrics).await;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], merge_expositions(&texts)))
}

#[derive(Default)]
struct MetricFamily<'a> {
    metadata_lines: Vec<&'a str>,
    samples: String,
}

/// Merges the OpenMetrics texts of workers, by address. The format requires each family to be contiguous.
fn merge_expositions(texts: &BTreeMap<String, Option<String>>) -> String {
    let mut output = "# HELP fedvar_worker_up Whether the worker answered.\n# TYPE fedvar_worker_up gauge\n".to_owned();
    let mut families = BTreeMap::<&str, MetricFamily<'_>>::new();
    for (address, text) in texts {
        let label = format!("worker={address:?}");
        let _ = writeln!(output, "fedvar_worker_up{{{label}}} {}", u8::from(text.is_some()));
        let mut family_name = "";
        for line in text.iter().flat_map(|text| text.lines()).take_while(|line| *line != "# EOF") {
            let metadata_name = line.strip_prefix("# ").and_then(|metadata| metadata.split(' ').nth(1));
            family_name = metadata_name.unwrap_or(family_name);
            let family = families.entry(family_name).or_default();
            if metadata_name.is_some() {
                family.metadata_lines.push(line);
            } else if let Some(name_length) = line.find(['{', ' ']) {
                let (name, rest) = line.split_at(name_length);
                let _ = match rest.strip_prefix('{') {
                    Some(labels) => writeln!(family.samples, "{name}{{{label},{labels}"),
                    None => writeln!(family.samples, "{name}{{{label}}}{rest}"),
                };
            }
        }
    }
    for family in families.values().filter(|family| !family.samples.is_empty()) {
        output.extend(family.metadata_lines.iter().unique().flat_map(|line| [line, "\n"]));
        output.push_str(&family.samples);
    }
    output + "# EOF\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_of_one_family_are_contiguous_and_labelled() {
        let text = "# TYPE reads counter\nreads_total{site=\"s1\"} 3\n# TYPE size gauge\nsize 7\n# EOF\n";
        let texts = [("a:1", Some(text)), ("b:1", None), ("c:1", Some(text))];
        let output = merge_expositions(&texts.map(|(address, text)| (address.into(), text.map(Into::into))).into());
        let expected = [
            "fedvar_worker_up{worker=\"a:1\"} 1",
            "fedvar_worker_up{worker=\"b:1\"} 0",
            "fedvar_worker_up{worker=\"c:1\"} 1",
            "# TYPE reads counter",
            "reads_total{worker=\"a:1\",site=\"s1\"} 3",
            "reads_total{worker=\"c:1\",site=\"s1\"} 3",
            "# TYPE size gauge",
            "size{worker=\"a:1\"} 7",
            "size{worker=\"c:1\"} 7",
            "# EOF",
        ];
        assert_eq!(output.lines().skip(2).collect::<Vec<_>>(), expected);
    }
}
