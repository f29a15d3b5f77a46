//! Beacon responses. Beacon has no partial state, so an incomplete answer is a bare hit or an error.

use std::collections::BTreeMap;

use fedvar_api::query::{DatasetResult, QueryDocument, QueryResult, QueryState, Row};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::parse_variant;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantType};
use fedvar_protocol::dataset::Dataset;
use serde_json::{Value, json};

use crate::framework::{API_VERSION, DATASET, EntryType, GENOMIC_VARIANT};
use crate::request::{ResultSets, VariantParameters};
use crate::{Beacon, BeaconError, BeaconRequest, Granularity};

/// The terminal documents of the queries for one request.
pub struct VariantAnswer {
    pub main: QueryDocument,
    pub carriers: Option<QueryDocument>,
    /// By dataset.
    pub rows: BTreeMap<String, QueryDocument>,
}

impl Beacon {
    fn build_meta(&self, request: &BeaconRequest, granularity: Granularity, entry_type: Option<&EntryType>) -> Value {
        let schemas =
            Vec::from_iter(entry_type.map(|entry| json!({"entityType": entry.id, "schema": entry.schema_id})));
        json!({
            "beaconId": self.beacon_id,
            "apiVersion": API_VERSION,
            "returnedSchemas": schemas,
            "returnedGranularity": granularity,
            "receivedRequestSummary": {
                "apiVersion": API_VERSION,
                "requestedSchemas": [],
                "pagination": request.pagination,
                "requestedGranularity": request.granularity.unwrap_or(granularity),
                "includeResultsetResponses": request.get_result_sets(),
                "requestParameters": {"g_variant": request.received_parameters},
            },
        })
    }

    pub fn build_error_response(&self, request: &BeaconRequest, error: &BeaconError) -> Value {
        json!({
            "meta": self.build_meta(request, Granularity::Boolean, None),
            "error": {"errorCode": error.status, "errorMessage": error.message},
        })
    }

    /// `datasets` are results of [`build_dataset_entry`].
    pub fn build_datasets_response(&self, request: &BeaconRequest, datasets: &[Value]) -> Result<Value, BeaconError> {
        if request.parameters != VariantParameters::default() {
            return Err(BeaconError::invalid("/datasets has no request parameters"));
        }
        let (offset, page_size) = request.pagination.compute_range();
        Ok(json!({
            "meta": self.build_meta(request, Granularity::Record, Some(&DATASET)),
            "responseSummary": {"exists": !datasets.is_empty(), "numTotalResults": datasets.len()},
            "response": {"collections": datasets.iter().skip(offset).take(page_size).collect::<Vec<_>>()},
        }))
    }

    pub fn build_variants_response(
        &self,
        request: &BeaconRequest,
        answer: &VariantAnswer,
    ) -> Result<Value, BeaconError> {
        let documents = || [&answer.main].into_iter().chain(&answer.carriers).chain(answer.rows.values());
        let failure = documents().find_map(|document| document.error.as_ref());
        let (Some(result), None) = (&answer.main.result, failure) else {
            let cause = failure.map_or("it has no result", |failure| &failure.message);
            return Err(BeaconError { status: 503, message: format!("the query failed: {cause}") });
        };
        let sites = documents().flat_map(|document| &document.sites);
        let incomplete_sites: BTreeMap<_, _> =
            sites.filter_map(|site| Some((&site.id, site.reason.as_ref()?))).collect();
        let is_complete = documents().all(|document| document.state == QueryState::Complete);
        let exists = result.exists == Some(true);
        if !is_complete && !exists {
            let reasons: Vec<_> = incomplete_sites.iter().map(|(site, reason)| format!("{site} ({reason})")).collect();
            let message = format!("the answer is unknown, because these sites are incomplete: {}", reasons.join("; "));
            return Err(BeaconError { status: 503, message });
        }

        let granularity = request.granularity.filter(|_| is_complete).unwrap_or_default();
        let mut response = json!({
            "meta": self.build_meta(request, granularity, Some(&GENOMIC_VARIANT)),
            "responseSummary": {"exists": exists},
            "info": {
                "queryId": answer.main.id,
                "state": if is_complete { "complete" } else { "partial" },
                "incompleteSites": incomplete_sites.keys().collect::<Vec<_>>(),
                "matching": answer.main.matching,
                "sampleCount": result.sample_count,
                "uncoveredDatasets": result.uncovered_datasets,
                "partlyCoveredDatasets": result.partly_covered_datasets,
                "uncountedDatasets": result.uncounted_datasets,
                "unconsultedDatasets": result.unconsulted_datasets,
            },
        });
        if granularity != Granularity::Boolean {
            response["responseSummary"]["numTotalResults"] = json!(result.variant_count.unwrap_or(exists.into()));
            // A dataset that allows counts and not rows would make the two denominators differ.
            let counts = answer.carriers.as_ref().and_then(|document| document.result.as_ref()).unwrap_or(result);
            if let QueryResult { carrier_count: Some(carrier_count), allele_count: Some(allele_count), .. } = counts
                && counts.sample_count == result.sample_count
            {
                response["info"]["carrierCount"] = json!(carrier_count);
                response["info"]["alleleCount"] = json!(allele_count);
            }
        }
        if granularity == Granularity::Record || is_complete && request.get_result_sets() != ResultSets::None {
            let is_included = |dataset: &&DatasetResult| match request.get_result_sets() {
                ResultSets::Hit => dataset.exists,
                ResultSets::Miss => !dataset.exists,
                selection => selection == ResultSets::All,
            };
            let datasets = result.datasets.iter().flatten().filter(is_included);
            response["response"]["resultSets"] =
                datasets.map(|dataset| build_result_set(request, answer, dataset)).collect();
        }
        Ok(response)
    }
}

fn build_result_set(request: &BeaconRequest, answer: &VariantAnswer, dataset: &DatasetResult) -> Value {
    let query = &answer.main.query;
    let rows = match answer.rows.get(&dataset.id).and_then(|document| document.result.as_ref()?.records.clone()) {
        Some(rows) => rows,
        None if request.granularity == Some(Granularity::Record)
            && dataset.exists
            && dataset.variant_count.is_none() =>
        {
            Vec::from_iter(query.variant.as_deref().and_then(|text| build_variant_row(text, dataset)))
        }
        None => Vec::new(),
    };
    let records = rows.iter().skip(request.pagination.compute_range().0).map(|row| build_record(&query.assembly, row));
    let mut info = json!({"site": dataset.site, "sampleCount": dataset.sample_count});
    if let Some(carrier_count) = dataset.carrier_count {
        info["carrierCount"] = json!(carrier_count);
    }
    json!({
        "id": dataset.id,
        "setType": "dataset",
        "exists": dataset.exists,
        "resultsCount": dataset.variant_count.unwrap_or(dataset.exists.into()),
        "results": records.collect::<Vec<_>>(),
        "info": info,
    })
}

/// Builds the row of a single-variant count from the query's normalized target.
fn build_variant_row(text: &str, dataset: &DatasetResult) -> Option<Row> {
    let parsed = parse_variant(text).ok()?;
    let variant = parsed.normalize(None).ok()?;
    Some(Row {
        contig: parsed.contig.into(),
        position: variant.position,
        end: variant.end,
        reference: variant.reference.into(),
        alternate: variant.alternate.into(),
        carrier_count: dataset.carrier_count.flatten(),
        allele_count: dataset.allele_count.flatten(),
        ..Row::default()
    })
}

/// Builds a `LegacyVariation` whose location is the span, anchor base included.
fn build_record(assembly: &str, row: &Row) -> Value {
    use VariantType::*;
    let Row { contig, position, end, reference, alternate, .. } = row;
    let variant = Variant { position: *position, reference: reference.into(), alternate: alternate.into(), end: *end };
    let is_type = |name: &VariantType| {
        TypeSet::from_types(&[*name]).contains(TypeSet::from_variant(&variant, Default::default()))
    };
    let variant_type = [Snv, Mnv, Ins, Del, Indel, Dup, Inv, Cnv, Bnd].into_iter().find(is_type).unwrap_or(Sv);
    let accession =
        HumanAssembly::from_name(assembly).and_then(|assembly| assembly.get_accession(&ContigKey::new(contig)));
    let is_sequence = classify_allele(alternate) == AlleleKind::Sequence;
    json!({
        "variantInternalId": format!("{assembly}:{contig}:{position}-{end}:{reference}:{alternate}"),
        "variation": {
            "variantType": variant_type,
            "referenceBases": reference,
            "alternateBases": if is_sequence { alternate } else { "" },
            "location": {
                "type": "SequenceLocation",
                "sequence_id": accession.map_or_else(|| format!("{assembly}:{contig}"), |accession| format!("refseq:{accession}")),
                "interval": {
                    "type": "SequenceInterval",
                    "start": {"type": "Number", "value": position.saturating_sub(1)},
                    "end": {"type": "Number", "value": end},
                },
            },
        },
        "info": {"alt": alternate, "carrierCount": row.carrier_count, "alleleCount": row.allele_count},
    })
}

/// The entry has no `info`, because v2.1.1 defines that property by a reference that does not resolve.
pub fn build_dataset_entry(dataset: &Dataset) -> Value {
    json!({
        "id": dataset.id,
        "name": dataset.id,
        "version": dataset.version.to_string(),
        "site": dataset.site,
        "assemblyId": dataset.assembly,
        "sampleCount": dataset.sample_count,
    })
}
