//! Compares a terminal document and its rows with the model.

use anyhow::{Result, ensure};
use fedvar_api::query::{QueryDocument, QueryKind, QueryState, Row, SiteState};
use serde_json::json;

use super::model::{ASSEMBLY, BASE_SAMPLE_COUNT, CONTIG_LENGTH, SITE_COUNT, create_variant, get_carriers, get_site_id};

#[derive(Clone, Debug)]
pub struct Question {
    pub kind: QueryKind,
    pub start: u64,
    pub end: u64,
    /// For each site, the last generation that was acknowledged before the query was first sent.
    pub min_generations: [u32; SITE_COUNT],
}

impl Question {
    pub fn draw(min_generations: [u32; SITE_COUNT]) -> Self {
        let kind = [QueryKind::Exists, QueryKind::Count, QueryKind::Records][rand::random_range(0..3)];
        let length = [0, 0, 3, 20, 600, CONTIG_LENGTH - 500][rand::random_range(0..6)];
        let start = rand::random_range(1..=CONTIG_LENGTH - length);
        Self { kind, start, end: start + length, min_generations }
    }

    pub fn to_json(&self) -> String {
        let mut request = json!({"kind": self.kind, "assembly": ASSEMBLY, "limit": 5, "timeout_s": 8});
        match self.start == self.end && self.kind != QueryKind::Records {
            true => request["variant"] = json!(format!("1:{}:A:{}", self.start, create_variant(self.start).alternate)),
            false => request["region"] = json!(format!("1:{}-{}", self.start, self.end)),
        }
        request.to_string()
    }

    /// Returns, for each complete site, the carriers of each position.
    fn list_carriers(&self, document: &QueryDocument) -> Vec<Vec<u32>> {
        let sites = document.sites.iter().filter(|site| site.state == SiteState::Complete);
        let positions = self.start..=self.end;
        sites
            .map(|site| {
                positions.clone().map(|position| get_carriers(&site.id, site.sample_count as u32, position)).collect()
            })
            .collect()
    }

    /// Returns the position, the carrier count and the site count of each row.
    fn list_rows(&self, document: &QueryDocument) -> Vec<(u64, Option<u64>, u32)> {
        let sites = self.list_carriers(document);
        let rows = (self.start..=self.end).enumerate().map(|(offset, position)| {
            let counts = sites.iter().map(|carriers| u64::from(carriers[offset].count_ones()));
            (position, Some(counts.clone().sum()), counts.filter(|count| *count > 0).count() as u32)
        });
        rows.filter(|(_, _, site_count)| *site_count > 0).collect()
    }

    pub fn check_document(&self, document: &QueryDocument) -> Result<()> {
        let Some(result) = &document.result else {
            let code = document.error.as_ref().map(|error| &*error.code);
            ensure!(matches!(code, Some("cancelled" | "disk_full")), "unexpected failure");
            return Ok(());
        };
        ensure!(
            document.sites.iter().map(|site| site.id.clone()).eq((0..SITE_COUNT).map(get_site_id)),
            "a site is missing"
        );
        let incomplete_sites = document.sites.iter().filter(|site| site.state != SiteState::Complete);
        ensure!(incomplete_sites.map(|site| &site.id).eq(&document.incomplete_sites), "wrong incomplete_sites");
        let is_complete = document.incomplete_sites.is_empty();
        ensure!(is_complete == (document.state == QueryState::Complete), "wrong state");
        for (site, min_generation) in document.sites.iter().zip(self.min_generations) {
            let is_current = site.sample_count >= u64::from(BASE_SAMPLE_COUNT + min_generation);
            ensure!(is_current || site.state != SiteState::Complete, "missed a registration at site {}", site.id);
        }
        let rows = self.list_rows(document);
        // Every tenth variant is a structural insertion, which is related to the others within 100 bases.
        let neighborhood = Self {
            start: self.start.saturating_sub(100).max(1),
            end: CONTIG_LENGTH.min(self.end + 100),
            ..self.clone()
        };
        let has_related_variants = document.query.variant.is_some()
            && self.start.is_multiple_of(10)
            && neighborhood.list_rows(document).iter().any(|row| row.0.is_multiple_of(10));
        let exists = if rows.is_empty() { (is_complete && !has_related_variants).then_some(false) } else { Some(true) };
        ensure!(result.exists == exists, "expected exists {exists:?}");
        if self.kind == QueryKind::Count {
            let count_people =
                |carriers: Vec<u32>| u64::from(carriers.into_iter().fold(0, |all, set| all | set).count_ones());
            let carrier_count: u64 = self.list_carriers(document).into_iter().map(count_people).sum();
            let allele_count: u64 = rows.iter().filter_map(|row| row.1).sum();
            let counts = (result.carrier_count.flatten(), result.allele_count.flatten());
            ensure!(
                counts == (Some(carrier_count), Some(allele_count)),
                "expected {carrier_count} carriers and {allele_count} alleles"
            );
        }
        Ok(())
    }

    pub fn check_rows(&self, document: &QueryDocument, rows: &[Row]) -> Result<()> {
        let expected_rows = self.list_rows(document);
        let is_equal =
            rows.iter().map(|row| (row.position, row.carrier_count, row.site_count)).eq(expected_rows.iter().copied());
        ensure!(is_equal, "the {} rows differ from the {} expected ones", rows.len(), expected_rows.len());
        Ok(())
    }
}
