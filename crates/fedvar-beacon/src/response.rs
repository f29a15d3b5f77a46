//! Beacon responses. Beacon has no partial state, so an incomplete answer is a hit without totals, or an error.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_api::query::{DatasetFrequency, DatasetResult, DatasetRow, QueryDocument, QueryResult, QueryState, Verdict};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{parse_normalized_end, split_normalized_variant};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantType};
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset::Dataset;
use serde_json::{Value, json};

use crate::framework::{API_VERSION, DATASET, EntryType, GENOMIC_VARIANT};
use crate::request::{ResultSets, VariantParameters};
use crate::{Beacon, BeaconError, BeaconRequest, Granularity};

/// The terminal documents of the queries for one request.
pub struct VariantAnswer {
    /// The assembly of `main`, if it is still registered.
    pub assembly: Option<Arc<Assembly>>,
    /// That of the page.
    pub url: String,
    pub main: QueryDocument,
    pub carriers: Option<QueryDocument>,
}

impl Beacon {
    fn build_meta(&self, request: &BeaconRequest, granularity: Granularity, entry_type: Option<&EntryType>) -> Value {
        let schemas =
            Vec::from_iter(entry_type.map(|entry| json!({"entityType": entry.id, "schema": entry.schema_id})));
        let filters = request.filters.iter().map(ToString::to_string);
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
                "filters": Vec::from_iter(filters),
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
        if request.parameters != VariantParameters::default() || request.has_filters() {
            return Err(BeaconError::invalid("/datasets has no request parameters and no filters"));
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
        let ConclusiveAnswer { result, is_complete, info } =
            ConclusiveAnswer::new(&answer.main, answer.carriers.as_ref())?;
        let exists = result.exists == Some(true);
        // A hit has an unknown number of variants if its datasets allow no rows, or if a short form names a position.
        let has_known_hit_count = result.variant_count.map_or(answer.main.query.variant.is_some(), |count| count > 0);
        let has_total = is_complete && (!exists || has_known_hit_count);
        // A portal reads only the result sets, and those of the complete sites are exact.
        let granularity =
            request.granularity.filter(|&level| has_total || level == Granularity::Record).unwrap_or_default();
        let mut response = json!({
            "meta": self.build_meta(request, granularity, Some(&GENOMIC_VARIANT)),
            "responseSummary": {"exists": exists},
            "info": info,
        });
        if granularity != Granularity::Boolean && has_total {
            response["responseSummary"]["numTotalResults"] = json!(result.variant_count.unwrap_or(exists.into()));
            // A dataset that allows counts and not rows would make the two denominators differ. Either query
            // can also have been planned again on a later catalog.
            let carriers =
                answer.carriers.as_ref().filter(|other| other.catalog_version == answer.main.catalog_version);
            let counts = carriers.and_then(|document| document.result.as_ref()).unwrap_or(result);
            if counts.sample_count == result.sample_count {
                add_counts(&mut response["info"], counts);
            }
        }
        if granularity == Granularity::Record || request.get_result_sets() != ResultSets::None {
            let is_included = |dataset: &&DatasetResult| match request.get_result_sets() {
                ResultSets::Hit => dataset.exists,
                ResultSets::Miss => !dataset.exists,
                selection => selection == ResultSets::All,
            };
            let is_exact = |dataset: &&DatasetResult| !answer.main.incomplete_sites.contains(&dataset.site);
            let datasets = result.datasets.iter().flatten().filter(is_exact).filter(is_included);
            response["response"]["resultSets"] =
                datasets.map(|dataset| build_result_set(request, answer, dataset)).collect::<Result<_, _>>()?;
        }
        Ok(response)
    }
}

/// A hit, or a complete answer without one.
pub(crate) struct ConclusiveAnswer<'a> {
    pub result: &'a QueryResult,
    pub is_complete: bool,
    /// What the answer covers, which sites it lacks, and which have answered from stale data.
    pub info: Value,
}

impl<'a> ConclusiveAnswer<'a> {
    /// Fails for any other answer, which a client would take for "no".
    pub fn new(main: &'a QueryDocument, carriers: Option<&QueryDocument>) -> Result<Self, BeaconError> {
        let documents = || [main].into_iter().chain(carriers);
        let failure = documents().find_map(|document| document.error.as_ref());
        let (Some(result), None) = (&main.result, failure) else {
            let cause = failure.map_or("it has no result", |failure| &failure.message);
            let status = if failure.is_some_and(|failure| failure.code == "unknown_value") { 422 } else { 503 };
            return Err(BeaconError { status, message: format!("the query failed: {cause}") });
        };
        let sites = documents().flat_map(|document| &document.sites);
        let incomplete_sites: BTreeMap<_, _> =
            sites.filter_map(|site| Some((&site.id, site.reason.as_ref()?))).collect();
        let is_complete = documents().all(|document| document.state == QueryState::Complete);
        if !is_complete && result.exists != Some(true) {
            let reasons: Vec<_> = incomplete_sites.iter().map(|(site, reason)| format!("{site} ({reason})")).collect();
            let message = format!("the answer is unknown, because these sites are incomplete: {}", reasons.join("; "));
            return Err(BeaconError { status: 503, message });
        }
        if result.verdict == Verdict::Inconclusive {
            return Err(BeaconError { status: 422, message: describe_inconclusive_result(result) });
        }
        Ok(Self {
            result,
            is_complete,
            info: json!({
                "queryId": main.id,
                "state": if is_complete { "complete" } else { "partial" },
                "verdict": result.verdict,
                "target": main.query.get_target_name(),
                "scope": BTreeMap::from_iter(main.query.list_scope()),
                "incompleteSites": incomplete_sites.keys().collect::<Vec<_>>(),
                "staleSites": describe_stale_sites(documents()),
                "matching": main.matching,
                "sampleCount": result.sample_count,
                "uncoveredDatasets": result.uncovered_datasets,
                "partlyCoveredDatasets": result.partly_covered_datasets,
                "uncountedDatasets": result.uncounted_datasets,
                "unconsultedDatasets": result.unconsulted_datasets,
                "unverifiedDatasets": result.unverified_datasets,
                "liftedDatasets": result.lifted_datasets,
            }),
        })
    }
}

/// Lists each stale site of `documents` once, with its highest age.
fn describe_stale_sites<'a>(documents: impl Iterator<Item = &'a QueryDocument>) -> Value {
    let mut ages_s = BTreeMap::new();
    for site in documents.flat_map(|document| &document.stale_sites) {
        let age_s = ages_s.entry(&site.id).or_default();
        *age_s = site.data_age_s.max(*age_s);
    }
    ages_s.into_iter().map(|(id, age_s)| json!({"id": id, "dataAgeS": age_s})).collect()
}

fn describe_inconclusive_result(result: &QueryResult) -> String {
    let reasons = result.verdict_reasons.iter().map(ToString::to_string);
    let related_variants = result.related_variants.iter().flatten().map(|related| format!("related: {related}"));
    format!("the answer is inconclusive: {}", Vec::from_iter(reasons.chain(related_variants)).join("; "))
}

/// Adds the counts that the kind and the target of `result` have.
pub(crate) fn add_counts(info: &mut Value, result: &QueryResult) {
    for (name, value) in [
        ("carrierCount", result.carrier_count.map(Value::from)),
        ("alleleCount", result.allele_count.map(Value::from)),
        ("homozygousCount", result.homozygous_count.map(Value::from)),
        ("hemizygousCount", result.hemizygous_count.map(Value::from)),
        ("unknownZygosityCarrierCount", result.unknown_zygosity_carrier_count.map(Value::from)),
        ("offTargetCarrierCount", result.off_target_carrier_count.map(Value::from)),
        ("unknownValueCarrierCount", result.unknown_value_carrier_count.map(Value::from)),
        ("calledSampleCount", result.called_sample_count.map(Value::from)),
        ("missingSampleCount", result.missing_sample_count.map(Value::from)),
        ("unlistedSampleCount", result.unlisted_sample_count.map(Value::from)),
        ("alleleNumber", result.allele_number.map(Value::from)),
        ("carrierFrequency", result.carrier_frequency.map(Value::from)),
        ("alleleFrequency", result.allele_frequency.map(Value::from)),
    ] {
        if let Some(value) = value {
            info[name] = value;
        }
    }
    if let Some(related_variants) = &result.related_variants {
        let entries = related_variants
            .iter()
            .map(|related| json!({"variant": related.variant, "carrierCount": related.carrier_count}));
        info["relatedVariants"] = entries.collect();
    }
}

fn build_result_set(
    request: &BeaconRequest,
    answer: &VariantAnswer,
    dataset: &DatasetResult,
) -> Result<Value, BeaconError> {
    let row_count = dataset.variant_count.unwrap_or(0).min(request.get_row_limit().unwrap_or(0).into());
    if (dataset.records.len() as u64) < row_count {
        return Err(BeaconError::invalid(format!(
            "skip {} and limit {} reach past the rows that one response can hold; narrow the range",
            request.pagination.skip, request.pagination.limit
        )));
    }
    let variant = answer.main.query.variant.as_deref().filter(|_| dataset.exists && request.get_row_limit().is_some());
    let variant_row = variant.and_then(|text| build_variant_row(text, dataset));
    let rows = if variant.is_some() { variant_row.as_slice() } else { &dataset.records };
    let records =
        rows.iter().skip(request.pagination.compute_range().0).map(|row| build_record(answer, &dataset.id, row));
    let mut info = json!({"site": dataset.site, "sampleCount": dataset.sample_count});
    if let Some(carrier_count) = dataset.carrier_count {
        info["carrierCount"] = json!(carrier_count);
    }
    Ok(json!({
        "id": dataset.id,
        "setType": "dataset",
        "exists": dataset.exists,
        // The field is required, so a hit that cannot be listed has its lower bound.
        "resultsCount": dataset.variant_count.unwrap_or(0).max(dataset.exists.into()),
        "results": records.collect::<Vec<_>>(),
        "info": info,
    }))
}

/// Builds the row of a single-variant count from the query's normalized target.
fn build_variant_row(text: &str, dataset: &DatasetResult) -> Option<DatasetRow> {
    let (contig, position, reference, alternate) = split_normalized_variant(text)?;
    Some(DatasetRow {
        contig: contig.into(),
        position,
        end: parse_normalized_end(text).unwrap_or(position + reference.len() as u64 - 1),
        reference: reference.into(),
        alternate: alternate.into(),
        carrier_count: dataset.carrier_count.flatten(),
        allele_count: dataset.allele_count.flatten(),
        frequency: dataset.frequency,
    })
}

/// Returns none for UCSC hg19's chrM, which is not `NC_012920.1`.
fn find_accession(assembly: &Assembly, contig: &ContigKey) -> Option<String> {
    let human_assembly = HumanAssembly::from_name(&assembly.id)?;
    let in_reference = assembly.reference.as_ref().and_then(|reference| reference.contigs.get(contig));
    let conflict = in_reference.and_then(|known| human_assembly.find_conflicting_assembly(contig, known.base_count));
    human_assembly.get_accession(contig).filter(|_| conflict.is_none())
}

/// Builds a `LegacyVariation` whose location is the span, anchor base included.
fn build_record(answer: &VariantAnswer, dataset_id: &str, row: &DatasetRow) -> Value {
    use VariantType::*;
    let DatasetRow { contig, position, end, reference, alternate, .. } = row;
    let variant = Variant { position: *position, reference: reference.into(), alternate: alternate.into(), end: *end };
    let is_type = |name: &VariantType| {
        TypeSet::from_types(&[*name]).contains(TypeSet::from_variant(&variant, Default::default()))
    };
    let variant_type = [Snv, Mnv, Ins, Del, Indel, Dup, Inv, Cnv, Bnd].into_iter().find(is_type).unwrap_or(Sv);
    let assembly = &answer.main.query.assembly;
    let accession = answer.assembly.as_ref().and_then(|assembly| find_accession(assembly, &ContigKey::new(contig)));
    let is_sequence = classify_allele(alternate) == AlleleKind::Sequence;
    let mut record = json!({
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
    });
    if let Some(frequency) = row.frequency {
        let entry = json!({"source": dataset_id, "sourceReference": answer.url, "frequencies": [describe_frequency(frequency)]});
        record["frequencyInPopulations"] = json!([entry]);
    }
    record
}

/// The fields beyond the first two are those of the GDI portal, whose counts by zygosity are of people.
fn describe_frequency(DatasetFrequency { alleles, zygosity }: DatasetFrequency) -> Value {
    let mut entry = json!({
        "population": "Total",
        "alleleFrequency": alleles.numerator as f64 / alleles.denominator as f64,
        "alleleCount": alleles.numerator,
        "alleleNumber": alleles.denominator,
    });
    if let Some(counts) = zygosity {
        entry["alleleCountHomozygous"] = counts.homozygous_count.into();
        entry["alleleCountHeterozygous"] = counts.heterozygous_count.into();
        entry["alleleCountHemizygous"] = counts.hemizygous_count.into();
    }
    entry
}

/// The entry has no `info`, because v2.1.1 defines that property by a reference that does not resolve.
pub fn build_dataset_entry(dataset: &Dataset) -> Value {
    json!({
        "id": dataset.id,
        "name": dataset.name.as_deref().unwrap_or(&dataset.id),
        "description": dataset.description.as_deref().unwrap_or_default(),
        "contact": dataset.contact,
        "version": dataset.version.to_string(),
        "site": dataset.site,
        "assemblyId": dataset.assembly,
        "sampleCount": dataset.count_people(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_of_another_catalog_are_omitted() {
        let create_document = |catalog_version: u64, carrier_count: Option<u64>| {
            let mut result = QueryResult { carrier_count: carrier_count.map(Some), ..QueryResult::default() };
            result.variant_count = carrier_count.is_none().then_some(1);
            result.set_decision(fedvar_api::query::Decision::Present);
            let document = json!({
                "id": "", "state": "complete", "catalog_version": catalog_version, "matching": "trimmed", "result": result,
                "query": {"kind": "count", "assembly": "GRCh38"}, "sites": [], "incomplete_sites": [],
            });
            serde_json::from_value::<QueryDocument>(document).unwrap()
        };
        let matches = <Beacon as clap::Args>::augment_args(clap::Command::new("test")).get_matches_from(["test"]);
        let beacon = <Beacon as clap::FromArgMatches>::from_arg_matches(&matches).unwrap();
        let request = BeaconRequest { granularity: Some(Granularity::Count), ..BeaconRequest::default() };
        for (catalog_version, expected) in [(1, json!(7)), (2, Value::Null)] {
            let carriers = Some(create_document(catalog_version, Some(7)));
            let answer = VariantAnswer { assembly: None, url: String::new(), main: create_document(1, None), carriers };
            assert_eq!(beacon.build_variants_response(&request, &answer).unwrap()["info"]["carrierCount"], expected);
        }
    }
}
