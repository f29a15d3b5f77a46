//! The stored form of a terminal state.
//!
//! It refers to nothing in the catalog, and every coordinator, the executor included, renders the
//! document from these bytes. A terminal document therefore never changes, except by
//! [`StoredDocument::withhold_restricted_variants`].

mod counts;
mod extension;
mod list_datasets;
mod render;
mod row_codec;
mod row_columns;
mod row_store;

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_api::query::{Combine, DatasetRow, Matching, QueryFailure, QueryKind, QueryRequest, UnconsultedReason};
use fedvar_evaluate::Coverage;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::AnswerDetail;
use fedvar_protocol::{Name, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zstd::bulk::{Compressor, Decompressor};

use self::extension::AnswerExtension;
pub(crate) use self::render::{render_document, render_running_document};
pub(crate) use self::row_columns::compress_chunk;
pub(crate) use self::row_store::{RowEncoder, RowIndex};
use crate::QueryError;
use crate::merge::{Evidence, GroupAnswer, Merger, VariantAnswer};
use crate::plan::{Plan, TargetForm};
use crate::progress::Timing;
use crate::request::{FORMAT_VERSION, as_json, strip_format_version};

const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredDocument {
    pub catalog_version: u64,
    pub matching: Matching,
    #[serde(with = "as_json")]
    pub echo: QueryRequest,
    pub answer: Result<Answer, QueryFailure>,
    #[serde(default)]
    pub timing: Option<Timing>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub sites: Vec<SiteAnswer>,
    pub unconsulted_datasets: Arc<Vec<(Name, UnconsultedReason)>>,
    /// For each entry of `unconsulted_datasets`.
    #[serde(default)]
    pub unconsulted_details: Arc<Vec<Option<String>>>,
    pub target: TargetAnswer,
    pub contig_names: Vec<Name>,
    pub rows: RowIndex,
    pub has_read_site: bool,
    /// For regions without a hit: nobody is called or assumed to be reference.
    #[serde(default)]
    pub lacks_genotypes: bool,
    /// For regions without a hit: the filter leaves out a variant that may be one that it keeps.
    /// With `combine: all`: an entry with a hit has a related variant, whose carriers may carry the other entries.
    #[serde(skip)]
    pub has_related_variants: bool,
    /// For regions: an unverified dataset was searched.
    #[serde(skip)]
    pub is_unverified: bool,
    /// For regions, and for `combine`.
    #[serde(default)]
    pub groups: Vec<GroupAnswer>,
    /// With `dataset_limit`: the first rows of each dataset of `sites`.
    #[serde(default)]
    pub dataset_rows: Vec<Vec<DatasetRow>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteAnswer {
    pub id: Name,
    /// Set if the site is incomplete, and then its datasets have no evidence.
    pub failure: Option<String>,
    pub datasets: SmallVec<[DatasetAnswer; 1]>,
    #[serde(default)]
    pub data_age_s: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatasetAnswer {
    pub id: Name,
    pub coverage: Coverage,
    pub sample_count: u32,
    /// `None` if no queried variant exists in the dataset.
    pub evidence: Option<Evidence>,
    /// Without a hit, its site is not absent. A dataset that merely covers nothing does not have this.
    #[serde(default)]
    pub is_inconclusive: bool,
    #[serde(default)]
    pub is_unverified: bool,
    /// Set for a dataset of another assembly. See [`VariantAnswer::lift_failures`].
    #[serde(default)]
    pub lift_index: Option<usize>,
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

    fn has_other_variants(&self) -> bool {
        self.get_variants()
            .iter()
            .any(|variant| variant.overlapping_variant_count > 0 || !variant.related_variants.is_empty())
    }
}

impl StoredDocument {
    pub fn new(plan: &Plan, answer: Result<Answer, QueryFailure>) -> Self {
        Self {
            catalog_version: plan.catalog_version,
            matching: plan.matching,
            echo: plan.echo.clone(),
            answer,
            timing: None,
        }
    }

    /// Compresses the document, most of which is the IDs of sites and datasets.
    pub fn encode(&self) -> Bytes {
        let body = codec::encode(self);
        let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&body));
        let mut frames = self.answer.as_ref().map(AnswerExtension::from_answer).unwrap_or_default().encode_frame();
        frames.extend(compressed.expect("the output buffer has the worst-case size"));
        codec::encode_after(vec![FORMAT_VERSION], &(body.len(), Bytes::from(frames))).into()
    }

    /// Omits the related and overlapping variants if version 0.2 may have taken some from a dataset that allows only
    /// `exists`. It did not record their datasets. `bytes` is the encoding of this document.
    pub fn withhold_restricted_variants(&mut self, bytes: &[u8], catalog: &Catalog) -> Result<(), QueryError> {
        let Ok(answer) = &mut self.answer else { return Ok(()) };
        if self.echo.kind != QueryKind::Exists || !answer.target.has_other_variants() {
            return Ok(());
        }
        let (_, frames): (usize, &[u8]) = codec::decode(strip_format_version(bytes)?)?;
        let is_restricted = |dataset: &DatasetAnswer| {
            catalog.datasets.get(&dataset.id).is_some_and(|dataset| dataset.max_detail < AnswerDetail::Count)
        };
        if !AnswerExtension::decode_frame(frames)?.has_permitted_other_variants
            && answer.sites.iter().flat_map(|site| &site.datasets).any(is_restricted)
        {
            for variant in answer.target.get_variants_mut() {
                (variant.overlapping_variant_count, variant.related_variants) = (0, Vec::new());
            }
        }
        Ok(())
    }

    /// Returns the uncompressed size of an encoded document.
    pub fn read_body_size(bytes: &[u8]) -> Result<usize, QueryError> {
        Ok(codec::decode_prefix(strip_format_version(bytes)?)?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, QueryError> {
        let (body_size, compressed): (usize, &[u8]) = codec::decode(strip_format_version(bytes)?)?;
        let body = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(compressed, body_size));
        let body = body.map_err(QueryError::internal)?;
        let mut document: Self = match bytes[0] {
            1 => codec::upgrade::<crate::format_1::StoredDocument, _>(&body)?,
            _ => codec::decode(&body)?,
        };
        if let Ok(answer) = &mut document.answer {
            AnswerExtension::decode_frame(compressed)?.restore_fields(answer);
        }
        Ok(document)
    }
}

impl Answer {
    /// `variants` holds one answer for each locus of a variant target. A site that is still running is incomplete.
    pub fn new(
        plan: &Plan,
        merger: &Merger,
        mut variants: Vec<VariantAnswer>,
        rows: RowIndex,
        has_read_site: bool,
    ) -> Self {
        let has_related_carriers = plan.echo.combine == Some(Combine::All)
            && variants.iter().any(|variant| variant.has_hit() && variant.has_related_variants);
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
        let mut sites = list_sites(plan);
        for (site_index, (site, planned)) in sites.iter_mut().zip(&plan.sites).enumerate() {
            if !merger.is_complete(site_index) {
                site.failure =
                    Some(merger.get_failure(site_index).unwrap_or("the site is still being read").to_owned());
                continue;
            }
            for (dataset, dataset_index) in site.datasets.iter_mut().zip(planned.datasets.clone()) {
                let totals = merger.get_totals(dataset_index);
                dataset.evidence = Some(merger.get_evidence(dataset_index)).filter(Evidence::exists);
                dataset.coverage = dataset.coverage.min(totals.coverage.unwrap_or_default());
                dataset.sample_count = if plan.datasets[dataset_index].adds_counts { totals.sample_count } else { 0 };
                site.data_age_s = site.data_age_s.max(totals.data_age_ms / 1000);
                // An entry that does not lift, or whose contig the dataset lacks, has no lookup.
                let lacks_entry = matches!(plan.target.form, TargetForm::VariantList(_))
                    && plan.datasets[dataset_index].coverage != Coverage::Whole;
                dataset.is_inconclusive = totals.has_possible_hit
                    || plan.datasets[dataset_index].may_hide_target()
                    || dataset.coverage != Coverage::None && (totals.is_inconclusive || lacks_entry);
            }
        }
        let dataset_indexes = 0..plan.echo.dataset_limit.map_or(0, |_| plan.datasets.len());
        let contigs = plan.target.contigs.iter().filter(|_| rows.row_count() > 0);
        let contig_names = contigs.map(|contig| contig.name.clone()).collect();
        let is_unverified = matches!(plan.target.form, TargetForm::Regions) && plan.has_unverified_dataset();
        let genotypes = merger.merge_genotypes();
        Self {
            sites,
            unconsulted_datasets: plan.unconsulted_datasets.reasons.clone(),
            unconsulted_details: plan.unconsulted_datasets.details.clone(),
            target,
            contig_names,
            rows,
            has_read_site,
            lacks_genotypes: match plan.target.form {
                TargetForm::Regions => is_unverified || !genotypes.supports_absent(),
                _ => merger.has_unknown_carriers(),
            },
            has_related_variants: genotypes.has_related_variant() || has_related_carriers,
            is_unverified,
            groups: merger.merge_groups(),
            dataset_rows: dataset_indexes.map(|index| merger.get_totals(index).first_rows.clone()).collect(),
        }
    }
}

/// Returns the sites of `plan` without any evidence.
fn list_sites(plan: &Plan) -> Vec<SiteAnswer> {
    let sites = plan.sites.iter().map(|site| {
        let datasets = plan.datasets[site.datasets.clone()].iter().map(|planned| DatasetAnswer {
            id: planned.dataset.id.clone(),
            coverage: planned.coverage,
            sample_count: if planned.coverage == Coverage::None || !planned.adds_counts {
                0
            } else {
                planned.dataset.count_people()
            },
            evidence: None,
            is_inconclusive: false,
            is_unverified: planned.dataset.is_unverified(),
            lift_index: planned.lift_index,
        });
        SiteAnswer { id: site.site.id.clone(), failure: None, datasets: datasets.collect(), data_age_s: 0 }
    });
    sites.collect()
}
