//! The stored form of a terminal state.
//!
//! It refers to nothing in the catalog, and every coordinator, the executor included, renders the
//! document from these bytes. A terminal document therefore never changes, except by
//! [`StoredDocument::withhold_restricted_variants`]. Earlier formats are converted by field names, so a new field
//! needs `#[serde(default)]`.

mod annotation;
mod consequence_columns;
mod counts;
mod document_codec;
mod filtering_frequency;
mod format_2;
mod list_datasets;
mod render;
mod row_codec;
mod row_columns;
mod row_store;
mod sites;

use std::sync::Arc;

use fedvar_api::query::{
    Calls, DatasetFrequency, DatasetRow, Matching, QueryFailure, QueryKind, QueryRequest, UnconsultedReason,
    VariantConsequence,
};
use fedvar_evaluate::{Coverage, Decision, HitCounts};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::AnswerDetail;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::render::{render_document, render_running_document};
pub(crate) use self::row_columns::compress_chunk;
pub(crate) use self::row_store::{EncodedRows, RowEncoder, RowIndex};
use self::sites::{SiteBuilder, list_sites};
use crate::findings::DatasetFindings;
use crate::merge::{GroupAnswer, Merger, VariantAnswer, VariantTotals};
use crate::plan::{Plan, Purpose, TargetForm};
use crate::progress::Timing;
use crate::request::as_json;
use crate::site_error::{FailureClass, SiteError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredDocument {
    pub catalog_version: u64,
    pub matching: Matching,
    #[serde(with = "as_json")]
    pub echo: QueryRequest,
    pub answer: Result<Answer, QueryFailure>,
    pub timing: Option<Timing>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Without `omitted_sites`.
    pub sites: Vec<SiteAnswer>,
    #[serde(default)]
    pub omitted_sites: OmittedSites,
    pub unconsulted_datasets: Arc<Vec<(Name, UnconsultedReason)>>,
    /// For each entry of `unconsulted_datasets`.
    pub unconsulted_details: Arc<Vec<Option<String>>>,
    pub target: TargetAnswer,
    pub contig_names: Vec<Name>,
    pub rows: RowIndex,
    pub has_read_site: bool,
    pub decision: Decision,
    /// Version 0.2 took related and overlapping variants from datasets that allow only `exists`, and did not record
    /// their datasets.
    pub may_name_restricted_variants: bool,
    /// For regions, and for `combine`.
    pub groups: Vec<GroupAnswer>,
    /// With `people`: for regions, and for `combine`.
    #[serde(default)]
    pub unknown_value_carrier_count: Option<u64>,
    /// With `calls: high_quality`: for regions, and for `combine`. It is stored after the document.
    #[serde(skip)]
    pub unknown_quality_carrier_count: Option<u64>,
    /// With `dataset_limit`: the first rows of each dataset of `sites`.
    pub dataset_rows: Vec<Vec<DatasetRow>>,
    /// With `include_consequences`: that of the variant, or of each entry of the list.
    #[serde(default)]
    pub consequences: Vec<VariantConsequence>,
    /// Only in the answer of a subquery, which is not stored.
    #[serde(skip)]
    pub findings: DatasetFindings,
}

/// The totals of the sites that `site_detail` hides, and that add nothing else to the document.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OmittedSites {
    pub site_count: u32,
    pub sample_count: u64,
    pub uncovered_dataset_count: usize,
    pub partly_covered_dataset_count: usize,
}

impl OmittedSites {
    /// Returns false, and adds nothing, if the document needs more of `site` than these totals.
    fn add_site(&mut self, site: &SiteAnswer) -> bool {
        let is_plain = |dataset: &DatasetAnswer| {
            let DatasetAnswer {
                hits,
                is_unverified,
                lift_index,
                may_hide_carriers,
                id: _,
                decision: _,
                coverage: _,
                sample_count: _,
            } = dataset;
            hits.is_none() && !is_unverified && lift_index.is_none() && !may_hide_carriers
        };
        if site.failure.is_some() || site.is_stale || site.has_hit() || !site.datasets.iter().all(is_plain) {
            return false;
        }
        self.site_count += 1;
        self.sample_count += site.other_datasets.sample_count;
        self.uncovered_dataset_count += site.other_datasets.uncovered_count as usize;
        self.partly_covered_dataset_count += site.other_datasets.partly_covered_count as usize;
        for dataset in &site.datasets {
            self.sample_count += u64::from(dataset.sample_count);
            self.uncovered_dataset_count += usize::from(dataset.coverage == Coverage::None);
            self.partly_covered_dataset_count += usize::from(dataset.coverage == Coverage::Part);
        }
        true
    }
}

/// The datasets of a complete site that add only these totals to the document.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OtherDatasets {
    pub hits: HitCounts,
    pub sample_count: u64,
    pub uncovered_count: u32,
    pub partly_covered_count: u32,
    /// If there are any, and the document shows the site: the IDs of all of its datasets.
    pub all_ids: Option<Arc<[Name]>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteAnswer {
    pub id: Name,
    /// Set if the site is incomplete, and then its datasets have no hits and no decision.
    pub failure: Option<String>,
    /// That of `failure`. Only the executor has it.
    #[serde(skip)]
    pub failure_class: FailureClass,
    /// Without `other_datasets`.
    pub datasets: SmallVec<[DatasetAnswer; 1]>,
    #[serde(default)]
    pub other_datasets: OtherDatasets,
    pub data_age_s: u64,
    /// Some of its data was past `cache_ttl_s`, and used under `stale_if_error_s`.
    #[serde(default)]
    pub is_stale: bool,
    /// For a variant's `count` with `include_datasets`, if the site's counts are known.
    #[serde(default)]
    pub totals: Option<Box<VariantTotals>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatasetAnswer {
    pub id: Name,
    pub coverage: Coverage,
    pub sample_count: u32,
    /// `None` if no queried variant exists in the dataset.
    pub hits: Option<DatasetHits>,
    /// `None` if the dataset neither covers the target nor can hold it.
    pub decision: Option<Decision>,
    pub is_unverified: bool,
    /// Set for a dataset of another assembly. See [`VariantAnswer::lift_failures`].
    pub lift_index: Option<usize>,
    /// Its index can hide a carrier of the regions, or it withholds calls, so it is uncounted even without a hit. It is
    /// stored after the document.
    #[serde(skip)]
    pub may_hide_carriers: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatasetHits {
    pub counts: HitCounts,
    pub variant_count: u64,
    #[serde(default)]
    pub frequency: Option<Box<DatasetFrequency>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TargetAnswer {
    Regions,
    Variant(Box<VariantAnswer>),
    /// Each entry is the request's text, and the index of its answer in `variants`.
    VariantList {
        entries: Vec<(String, Result<u32, QueryFailure>)>,
        variants: Vec<VariantAnswer>,
    },
}

impl TargetAnswer {
    fn get_variants(&self) -> &[VariantAnswer] {
        match self {
            Self::Regions => &[],
            Self::Variant(variant) => std::slice::from_ref(variant),
            Self::VariantList { variants, .. } => variants,
        }
    }

    fn get_variants_mut(&mut self) -> &mut [VariantAnswer] {
        match self {
            Self::Regions => &mut [],
            Self::Variant(variant) => std::slice::from_mut(variant),
            Self::VariantList { variants, .. } => variants,
        }
    }
}

impl StoredDocument {
    pub fn new(plan: &Plan, mut answer: Result<Answer, QueryFailure>) -> Self {
        if let Ok(Answer { sites, omitted_sites, .. }) = &mut answer
            && !plan.names_all_datasets()
        {
            sites.retain(|site| !omitted_sites.add_site(site));
        }
        Self {
            catalog_version: plan.catalog_version,
            matching: plan.matching,
            echo: plan.echo.clone(),
            answer,
            timing: None,
        }
    }

    /// Omits the related and overlapping variants if some may be of a dataset that allows only `exists`.
    pub fn withhold_restricted_variants(&mut self, catalog: &Catalog) {
        let Ok(answer) = &mut self.answer else { return };
        let is_restricted = |dataset: &DatasetAnswer| {
            catalog.datasets.get(&dataset.id).is_some_and(|dataset| dataset.max_detail < AnswerDetail::Count)
        };
        if self.echo.kind == QueryKind::Exists
            && answer.may_name_restricted_variants
            && answer.sites.iter().flat_map(|site| &site.datasets).any(is_restricted)
        {
            for variant in answer.target.get_variants_mut() {
                (variant.overlapping_variant_count, variant.related_variants) = (0, Vec::new());
            }
        }
    }
}

impl Answer {
    pub fn has_incomplete_site(&self) -> bool {
        self.sites.iter().any(|site| site.failure.is_some())
    }

    /// Returns the index and the error of each incomplete site.
    pub fn list_failures(&self) -> Vec<(usize, SiteError)> {
        let build_error = |site: &SiteAnswer| Some(SiteError::new(site.failure_class, site.failure.clone()?));
        self.sites.iter().enumerate().filter_map(|(index, site)| Some((index, build_error(site)?))).collect()
    }

    /// `variants` holds one answer for each locus of a variant target. A site that is still running is incomplete.
    pub fn new(
        plan: &Plan,
        merger: &Merger,
        mut variants: Vec<VariantAnswer>,
        rows: RowIndex,
        has_read_site: bool,
    ) -> Self {
        let decision = merger.decide_query(&variants);
        let target = match &plan.target.form {
            TargetForm::Regions => TargetAnswer::Regions,
            TargetForm::Variant => {
                TargetAnswer::Variant(VariantAnswer { rows: Vec::new(), ..variants.pop().unwrap_or_default() }.into())
            }
            TargetForm::VariantList(entries) => {
                let entries = entries.iter().map(|(text, locus)| (text.clone(), locus.clone().map_err(Into::into)));
                TargetAnswer::VariantList { entries: entries.collect(), variants }
            }
        };
        let builder = SiteBuilder::new(plan, merger, &target);
        let (sites, dataset_rows) = (builder.build_sites(), builder.list_dataset_rows());
        let contigs = plan.target.contigs.iter().filter(|_| rows.row_count() > 0);
        let contig_names = contigs.map(|contig| contig.name.clone()).collect();
        let has_quality_count =
            plan.echo.calls == Some(Calls::HighQuality) && !matches!(target, TargetAnswer::Variant(_));
        Self {
            sites,
            omitted_sites: OmittedSites::default(),
            unconsulted_datasets: plan.unconsulted_datasets.reasons.clone(),
            unconsulted_details: plan.unconsulted_datasets.details.clone(),
            target,
            contig_names,
            rows,
            has_read_site,
            decision,
            may_name_restricted_variants: false,
            groups: merger.merge_groups(),
            consequences: plan.target.consequences.entries.clone(),
            unknown_value_carrier_count: (plan.echo.people.is_some() && plan.echo.has_single_verdict())
                .then(|| merger.count_unknown_value_carriers()),
            unknown_quality_carrier_count: has_quality_count.then(|| merger.count_unknown_quality_carriers()),
            dataset_rows,
            findings: if plan.purpose == Purpose::Subquery { merger.list_findings() } else { DatasetFindings::new() },
        }
    }
}
