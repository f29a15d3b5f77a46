//! Version 0.4 stored only the echo of a watch's request. This derives the nearest request from it.

use fedvar_api::query::{QueryFailure, QueryRequest};
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_query::QueryEngine;

use crate::alleles::{repair_variant, selects_consequences};
use crate::format::Definition;

pub fn repair_echo(mut query: QueryRequest) -> QueryRequest {
    query.regions.take_if(|_| query.region.is_some());
    query.variant.iter_mut().chain(query.variants.iter_mut().flatten()).for_each(repair_variant);
    query.include_consequences = false;
    query.transcript = query.transcript.take().filter(|_| selects_consequences(&query));
    query
}

/// The echo of a gene has its main transcript in the version of that time. Returns the request with today's version,
/// if `definition` has only such an echo.
pub async fn update_transcript(
    engine: &QueryEngine,
    definition: &Definition,
    principal: Principal,
    catalog: &Catalog,
) -> Option<QueryRequest> {
    let request = definition.request.is_none().then(|| definition.build_request())?;
    let QueryRequest { kind, assembly, gene, filter, .. } = request.clone();
    let gene_request = QueryRequest { kind, assembly, gene: Some(gene?), filter, ..QueryRequest::default() };
    let main_id = engine.resolve_request(gene_request, principal, catalog).await.ok()?.normalized_request.transcript?;
    let is_same_accession = main_id.split('.').next() == request.transcript.as_ref()?.split('.').next();
    is_same_accession.then_some(QueryRequest { transcript: Some(main_id), ..request })
}

/// Returns the standing error of a list whose filter can have needed the transcripts of its entries.
pub fn check_echo(query: &QueryRequest) -> Option<QueryFailure> {
    let message = "version 0.4 did not store the transcripts of this list's entries, so its filter judges each on the main \
        transcript; create the watch again";
    (query.variants.is_some() && query.transcript.is_none() && selects_consequences(query))
        .then(|| QueryFailure { code: "outdated_watch".into(), message: message.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_indel_after_an_unknown_base_is_rewritten() {
        for (echo, expected) in [
            ("chr1:1000:NATA:N", "chr1:g.1001_1003del"),
            ("NC_000001.11-1000-R-RTT", "NC_000001.11:g.1000_1001insTT"),
            ("chr1:1000:CATA:C", "chr1:1000:CATA:C"),
            ("chr1:1000:N:<DEL> END=2000", "chr1:1000:N:<DEL> END=2000"),
            ("chr1:1000:N:N[chr2:5[", "chr1:1000:N:N[chr2:5["),
        ] {
            let query = repair_echo(QueryRequest { variant: Some(echo.into()), ..QueryRequest::default() });
            assert_eq!(query.variant.unwrap(), expected);
        }
    }
}
