//! Users who annotate the same few batches repeatedly.

use std::time::Duration;

use fedvar_api::annotation::{Annotation, AnnotationOptions};
use fedvar_client::{Client, Method, Request};
use fedvar_tables::annotation::decode_batch;
use futures::future::join_all;
use rand::RngExt;

use super::Recorder;
use crate::history::{AnnotationRecord, Event, Outcome};
use crate::scenario::{format_annotated_batch, generate_annotated_batches};

const FIRST_ANNOTATION_STREAM: u64 = 600;
const ANNOTATING_USER_COUNT: usize = 4;
const TIMEOUT_S: f64 = 8.0;

fn convert_annotation(annotation: Annotation) -> AnnotationRecord {
    AnnotationRecord {
        verdict: annotation.verdict,
        carrier_count: annotation.carrier_count,
        allele_count: annotation.allele_count,
        allele_frequency: annotation.allele_frequency,
        homozygous_count: annotation.homozygous_count,
        sample_count: annotation.sample_count,
        is_partial: annotation.is_partial,
    }
}

impl Recorder {
    pub(super) async fn run_annotations(&self, users: &[Client]) {
        let batches = generate_annotated_batches(&self.model);
        join_all(users.iter().take(ANNOTATING_USER_COUNT).zip(FIRST_ANNOTATION_STREAM..).map(
            async |(user, stream)| {
                let mut random = self.create_random(stream);
                while self.wait_for_next_step(&mut random, 0.5).await {
                    let batch_index = random.random_range(0..batches.len());
                    self.annotate_batch(user, batch_index, format_annotated_batch(&self.model, &batches[batch_index]))
                        .await;
                }
            },
        ))
        .await;
    }

    async fn annotate_batch(&self, user: &Client, batch_index: usize, body: String) {
        let sites = self.select_sites();
        let options = AnnotationOptions {
            assembly: self.federation.assembly.clone(),
            sites: sites.as_ref().map(|sites| sites.join(",")),
            timeout_s: Some(TIMEOUT_S),
            ..AnnotationOptions::default()
        };
        let request = Request {
            parameters: options.list_parameters(),
            body: Some(("text/plain", body.into())),
            timeout: Duration::from_secs_f64(2.0 * TIMEOUT_S),
            ..Request::new(Method::POST, &["v1", "annotations"])
        };
        let start_us = self.history.get_time_us();
        let outcome = match self.select_coordinator(user).1.fetch_bytes(&request).await.map(|body| decode_batch(&body))
        {
            Ok(Ok(batch)) => {
                let rows = batch.rows.into_iter().map(|row| row.map(convert_annotation).map_err(String::from));
                Outcome::Success((batch.status, rows.collect()))
            }
            Ok(Err(error)) => Outcome::Error { status: 0, code: "invalid_response".into(), message: error.to_string() },
            Err(error) => Outcome::from(&error),
        };
        self.history.append_event(start_us, Event::Annotate { batch_index, sites, outcome });
    }
}
