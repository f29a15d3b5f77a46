//! The stored form of a head of version 5: a MessagePack map, so that it can gain fields and sections.
//!
//! A reader ignores the names that it does not know, unless the head lists them as required features.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{Strata, StrataGaps};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::codec;
use fedvar_protocol::evidence_version::EvidenceVersion;
use serde::{Deserialize, Serialize};

use super::head::describe_invalid_summary;
use super::{ContigIndex, PageLocation, PagedContig, PagedSummary, Section};
use crate::Result;

/// The names in [`StoredHead::required_features`] that this release implements.
const SUPPORTED_FEATURES: [&str; 2] = [REPEAT_ROWS_FEATURE, "haploid-quality"];
const REPEAT_ROWS_FEATURE: &str = "repeat-rows";

#[derive(Serialize, Deserialize)]
struct StoredHead {
    /// The encodings and rules without which a reader would misread the summary.
    required_features: BTreeSet<String>,
    evidence_version: EvidenceVersion,
    number_count: u32,
    contigs: BTreeMap<ContigKey, StoredContig>,
    other_strata: StoredStrata,
    /// The compact encoding of [`super::TargetSets`].
    targets: Bytes,
    long_intervals: BTreeMap<ContigKey, PageLocation>,
    description: PageLocation,
    update_state: PageLocation,
}

#[derive(Serialize, Deserialize)]
struct StoredContig {
    strata: StoredStrata,
    extent: Option<Interval>,
    /// The result of [`ContigIndex::encode_sections`].
    sections: BTreeMap<String, Bytes>,
    files_page: Option<PageLocation>,
}

#[derive(Serialize, Deserialize)]
struct StoredStrata {
    definition: Arc<Strata>,
    gaps: StrataGaps,
}

impl StoredStrata {
    fn new(strata: &Arc<Strata>) -> Self {
        let gaps = if strata.gaps.is_empty() { StrataGaps::default() } else { strata.gaps.clone() };
        Self { definition: strata.clone(), gaps }
    }

    fn into_strata(mut self) -> Result<Arc<Strata>> {
        if !self.gaps.is_valid() {
            return Err(describe_invalid_summary("its gaps are malformed"));
        }
        Arc::make_mut(&mut self.definition).gaps = self.gaps;
        Ok(self.definition)
    }
}

impl StoredContig {
    fn new(contig: &PagedContig) -> Self {
        Self {
            strata: StoredStrata::new(&contig.strata),
            extent: contig.extent,
            sections: contig.index.encode_sections(),
            files_page: contig.files_page.clone(),
        }
    }

    fn into_contig(self) -> Result<PagedContig> {
        Ok(PagedContig {
            extent: self.extent,
            index: ContigIndex::decode_sections(&self.sections).map_err(describe_invalid_summary)?,
            files_page: self.files_page,
            ..PagedContig::new(self.strata.into_strata()?)
        })
    }
}

pub(super) fn encode_head(summary: &PagedSummary) -> Vec<u8> {
    let has_haploid_calls = |contig: &PagedContig| contig.index.count_pages(Section::HaploidHighQualityCalls) > 0;
    let are_used = [summary.has_repeat_rows, summary.contigs.values().any(has_haploid_calls)];
    let features = SUPPORTED_FEATURES.into_iter().zip(are_used).filter(|&(_, is_used)| is_used);
    codec::encode_named(&StoredHead {
        required_features: features.map(|(name, _)| name.into()).collect(),
        evidence_version: EvidenceVersion::CURRENT,
        number_count: summary.number_count,
        contigs: summary.contigs.iter().map(|(key, contig)| (key.clone(), StoredContig::new(contig))).collect(),
        other_strata: StoredStrata::new(&summary.other_strata),
        targets: codec::encode(&summary.targets).into(),
        long_intervals: summary.long_intervals.clone(),
        description: summary.description.clone(),
        update_state: summary.update_state.clone(),
    })
}

pub(super) fn decode_head(content: &[u8]) -> Result<PagedSummary> {
    let head: StoredHead = codec::decode_named(content).map_err(describe_invalid_summary)?;
    if let Some(name) = head.required_features.iter().find(|name| !SUPPORTED_FEATURES.contains(&name.as_str())) {
        return Err(describe_invalid_summary(format!("it needs the feature {name:?} of a later release")));
    }
    let contigs = head.contigs.into_iter().map(|(key, contig)| Ok((key, contig.into_contig()?)));
    Ok(PagedSummary {
        evidence_version: head.evidence_version,
        has_repeat_rows: head.required_features.contains(REPEAT_ROWS_FEATURE),
        number_count: head.number_count,
        contigs: contigs.collect::<Result<_>>()?,
        other_strata: head.other_strata.into_strata()?,
        targets: codec::decode(&head.targets).map_err(describe_invalid_summary)?,
        long_intervals: head.long_intervals,
        description: head.description,
        update_state: head.update_state,
        ..PagedSummary::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_names_are_ignored_unless_they_are_required() {
        #[derive(Serialize)]
        struct LaterHead {
            #[serde(flatten)]
            head: StoredHead,
            quality_threshold: u32,
        }
        let contigs = [(ContigKey::new("1"), PagedContig::new(Arc::default()))].into();
        let content = encode_head(&PagedSummary { number_count: 7, contigs, ..PagedSummary::default() });
        let mut later = LaterHead { head: codec::decode_named(&content).unwrap(), quality_threshold: 20 };
        for contig in later.head.contigs.values_mut() {
            contig.sections.insert("quality".into(), "any content".into());
        }
        assert_eq!(encode_head(&decode_head(&codec::encode_named(&later)).unwrap()), content);
        later.head.required_features.insert("quality".into());
        let error = decode_head(&codec::encode_named(&later)).unwrap_err();
        assert!(error.to_string().contains("the feature \"quality\""), "{error}");
    }
}
