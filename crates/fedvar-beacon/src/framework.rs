//! The Beacon's identity and its informational routes.

use fedvar_people::ColumnTypes;
use serde_json::{Value, json};

use crate::BeaconRequest;
use crate::filters::iter_filtering_terms;

pub(crate) const API_VERSION: &str = "v2.1.1";
const SPECIFICATION_URL: &str = "https://raw.githubusercontent.com/ga4gh-beacon/beacon-v2/v2.1.1";

pub(crate) struct EntryType {
    pub id: &'static str,
    pub schema_id: &'static str,
    name: &'static str,
    route: &'static str,
    schema_directory: &'static str,
    ontology_term: &'static str,
}

pub(crate) const GENOMIC_VARIANT: EntryType = EntryType {
    id: "genomicVariant",
    schema_id: "ga4gh-beacon-variant-v2.0.0",
    name: "Genomic variant",
    route: "g_variants",
    schema_directory: "genomicVariations",
    ontology_term: "SO:0001059",
};

pub(crate) const DATASET: EntryType = EntryType {
    id: "dataset",
    schema_id: "ga4gh-beacon-dataset-v2.0.0",
    name: "Dataset",
    route: "datasets",
    schema_directory: "datasets",
    ontology_term: "NCIT:C47824",
};

impl EntryType {
    pub fn get_schema_url(&self) -> String {
        format!("{SPECIFICATION_URL}/models/json/beacon-v2-default-model/{}/defaultSchema.json", self.schema_directory)
    }

    fn describe(&self) -> Value {
        json!({
            "id": self.id,
            "name": self.name,
            "partOfSpecification": format!("Beacon {API_VERSION}"),
            "ontologyTermForThisType": {"id": self.ontology_term},
            "nonFilteredQueriesAllowed": self.id == DATASET.id,
            "defaultSchema": {
                "id": self.schema_id,
                "name": format!("Default schema: {}", self.name),
                "referenceToSchemaDefinition": self.get_schema_url(),
            },
        })
    }
}

fn map_entry_types(describe: impl Fn(&EntryType) -> Value) -> Value {
    [GENOMIC_VARIANT, DATASET].iter().map(|entry_type| (entry_type.id, describe(entry_type))).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InformationalRoute {
    Info,
    ServiceInfo,
    Configuration,
    EntryTypes,
    Map,
}

impl InformationalRoute {
    /// Relative to `/beacon/v2`.
    pub const PATHS: [(&str, Self); 7] = [
        ("", Self::Info),
        ("/", Self::Info),
        ("/info", Self::Info),
        ("/service-info", Self::ServiceInfo),
        ("/configuration", Self::Configuration),
        ("/entry_types", Self::EntryTypes),
        ("/map", Self::Map),
    ];
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Beacon")]
pub struct Beacon {
    /// The Beacon's identifier, usually a reversed domain name.
    #[arg(long, default_value = "fedvar")]
    pub beacon_id: String,
    /// The name of the organization that runs the Beacon.
    #[arg(long, default_value = "fedvar")]
    pub beacon_organization: String,
    /// The email address that Variant Level Matching gives as the contact for a match.
    #[arg(long, value_name = "ADDRESS")]
    pub beacon_email: Option<String>,
    /// The origin that clients use, if a proxy changes the scheme or the Host header.
    #[arg(long)]
    pub public_url: Option<url::Url>,
    /// The origins of web pages that may call the Beacon routes from a browser, separated by commas.
    #[arg(long, value_name = "ORIGINS", value_delimiter = ',', value_parser = parse_origin)]
    pub beacon_cors_origins: Vec<String>,
}

/// Returns the origin as a browser spells it.
fn parse_origin(text: &str) -> Result<String, &'static str> {
    let origin = url::Url::parse(text).ok().map(|url| url.origin()).filter(url::Origin::is_tuple);
    origin.map(|origin| origin.ascii_serialization()).ok_or("expected an origin such as https://portal.example.org")
}

impl Beacon {
    /// Returns the origin that clients use. `request_origin` is the scheme and the host of a request.
    pub fn select_origin(&self, request_origin: String) -> String {
        self.public_url.as_ref().map_or(request_origin, |url| url.as_str().trim_end_matches('/').to_owned())
    }

    pub fn build_informational_response(&self, route: InformationalRoute, origin: &str) -> Value {
        let description = "Exact variant queries over the files that member sites keep in their own storage.";
        let response = match route {
            InformationalRoute::ServiceInfo => {
                return json!({
                    "id": self.beacon_id,
                    "name": self.beacon_organization,
                    "description": description,
                    "type": {"group": "org.ga4gh", "artifact": "beacon", "version": API_VERSION},
                    "organization": {"name": self.beacon_organization, "url": origin},
                    "version": env!("CARGO_PKG_VERSION"),
                });
            }
            InformationalRoute::Info => json!({
                "id": self.beacon_id,
                "name": self.beacon_organization,
                "description": description,
                "apiVersion": API_VERSION,
                "environment": "prod",
                "organization": {"id": self.beacon_id, "name": self.beacon_organization},
                "version": env!("CARGO_PKG_VERSION"),
                "welcomeUrl": origin,
            }),
            InformationalRoute::Configuration => json!({
                "$schema": format!("{SPECIFICATION_URL}/framework/json/configuration/beaconConfigurationSchema.json"),
                "maturityAttributes": {"productionStatus": "PROD"},
                "securityAttributes": {"defaultGranularity": "boolean", "securityLevels": ["REGISTERED", "CONTROLLED"]},
                "entryTypes": map_entry_types(EntryType::describe),
            }),
            InformationalRoute::EntryTypes => json!({"entryTypes": map_entry_types(EntryType::describe)}),
            InformationalRoute::Map => json!({
                "$schema": format!("{SPECIFICATION_URL}/framework/json/configuration/beaconMapSchema.json"),
                "endpointSets": map_entry_types(|entry_type| {
                    json!({"entryType": entry_type.id, "rootUrl": format!("{origin}/beacon/v2/{}", entry_type.route)})
                }),
            }),
        };
        self.wrap_information(response)
    }

    /// Lists all terms, unless `request` has `skip` or `limit`.
    pub fn build_filtering_terms_response(&self, request: &BeaconRequest, column_types: &ColumnTypes) -> Value {
        let (offset, page_size) =
            if request.has_pagination { request.pagination.compute_range() } else { (0, usize::MAX) };
        let mut response = self.wrap_information(json!({"resources": []}));
        response["response"]["filteringTerms"] =
            iter_filtering_terms(column_types).skip(offset).take(page_size).collect();
        response
    }

    fn wrap_information(&self, response: Value) -> Value {
        json!({
            "meta": {"beaconId": self.beacon_id, "apiVersion": API_VERSION, "returnedSchemas": []},
            "response": response,
        })
    }
}
