//! Compares the annotation of a step's variant with its `count`.

use fedvar_annotate::fetch_batch;
use fedvar_api::annotation::{Annotation, AnnotationOptions};
use fedvar_api::query::UnconsultedReason;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster};

/// Does nothing for a step whose query has no variant, or has a field that an annotation lacks.
pub async fn check_annotation_step(cluster: &TestCluster, assembly: &Value, step: &Value) -> Result<(), String> {
    let mut body = step["query"].clone();
    (body["kind"], body["assembly"], body["timeout_s"]) = (json!("count"), assembly.clone(), json!(TIMEOUT.as_secs()));
    let mut fields = body.as_object().unwrap().clone();
    fields.remove("kind");
    let (Some(Value::String(variant)), Ok(options)) =
        (fields.remove("variant"), serde_json::from_value::<AnnotationOptions>(fields.into()))
    else {
        return Ok(());
    };
    let (batch, document) =
        tokio::join!(fetch_batch(&cluster.client, &options, format!("{variant}\n")), cluster.run_query(body));
    let expected = match document.map(|document| document.result.unwrap()) {
        Ok(result) => Ok(Annotation {
            verdict: result.verdict,
            carrier_count: result.exists.and(result.carrier_count.unwrap()).map(|count| count as u32),
            allele_count: result.exists.and(result.allele_count.unwrap()).map(|count| count as u32),
            allele_frequency: result.exists.and(result.allele_frequency.unwrap()),
            homozygous_count: (result.exists.and(result.carrier_count.unwrap()))
                .map(|_| json!(result.homozygous_count).as_u64().unwrap() as u32),
            sample_count: result.sample_count as u32,
            is_partial: false,
            is_unlifted: (result.unconsulted_datasets.iter().flatten())
                .filter(|dataset| dataset.reason == UnconsultedReason::OtherAssembly)
                .any(|dataset| dataset.detail.as_ref().is_some_and(|detail| !detail.contains("has no reference"))),
        }),
        Err(error) => Err(error.get_detail().ok_or_else(|| error.to_string())?.code.as_str().into()),
    };
    // The last digit of a frequency does not survive the JSON parser.
    let round_frequency = |row: Annotation| Annotation {
        allele_frequency: row.allele_frequency.map(|frequency| (frequency as f32).into()),
        ..row
    };
    let actual = batch.map_err(|error| format!("cannot annotate {variant}: {error:#}"))?.rows.remove(0);
    let [actual, expected] = [actual, expected].map(|row| row.map(round_frequency));
    if actual == expected {
        Ok(())
    } else {
        Err(format!("{variant} is annotated with {actual:?}, expected {expected:?}"))
    }
}
