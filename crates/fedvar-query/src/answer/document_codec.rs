//! The bytes of a stored document: a format version, the size of the body, and the body in Zstandard frames.

use std::cell::RefCell;

use bytes::Bytes;
use fedvar_evaluate::Reason;
use fedvar_protocol::codec;
use itertools::Itertools;
use zstd::bulk::{Compressor, Decompressor};

use super::{Answer, StoredDocument, format_2};
use crate::{QueryError, format_1};

/// Version 4 is the body of version 3, and then the indexes of the datasets with [`super::DatasetAnswer::may_hide_carriers`],
/// [`super::Answer::unknown_quality_carrier_count`], and [`Answer::list_withheld_indexes`].
/// The body is in postcard, so no type in it can gain a field without a new version.
const DOCUMENT_VERSION: u8 = 4;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    pub(super) static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid").into();
    pub(super) static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Answer {
    /// Returns the indexes of the variants with withheld calls, and those of such groups among all.
    fn list_withheld_indexes(&self) -> [Vec<usize>; 2] {
        let variants = self.target.get_variants().iter();
        let groups = self.groups.iter().chain(variants.clone().flat_map(|variant| &variant.groups));
        [
            variants.positions(|variant| variant.reasons.contains(Reason::WithheldCalls)).collect(),
            groups.positions(|group| group.has_withheld_calls).collect(),
        ]
    }

    fn mark_withheld_calls(&mut self, [variant_indexes, group_indexes]: [Vec<usize>; 2]) {
        let variants = self.target.get_variants_mut();
        for (index, variant) in variants.iter_mut().enumerate() {
            variant.reasons.extend(variant_indexes.binary_search(&index).ok().map(|_| Reason::WithheldCalls));
        }
        let groups = self.groups.iter_mut().chain(variants.iter_mut().flat_map(|variant| &mut variant.groups));
        for (index, group) in groups.enumerate() {
            group.has_withheld_calls = group_indexes.binary_search(&index).is_ok();
        }
    }
}

impl StoredDocument {
    /// Compresses the document, most of which is the IDs of sites and datasets.
    pub fn encode(&self) -> Bytes {
        let datasets = self.answer.iter().flat_map(|answer| &answer.sites).flat_map(|site| &site.datasets);
        let hiding_indexes =
            datasets.enumerate().filter(|(_, dataset)| dataset.may_hide_carriers).map(|(index, _)| index);
        let quality_count = self.answer.as_ref().ok().and_then(|answer| answer.unknown_quality_carrier_count);
        let withheld_indexes = self.answer.as_ref().map(Answer::list_withheld_indexes).unwrap_or_default();
        let body = codec::encode(&(self, Vec::from_iter(hiding_indexes), quality_count, withheld_indexes));
        let frames = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&body));
        let frames = Bytes::from(frames.expect("the output buffer has the worst-case size"));
        codec::encode(&(DOCUMENT_VERSION, body.len(), frames)).into()
    }

    /// Returns the uncompressed size of an encoded document.
    pub fn read_body_size(bytes: &[u8]) -> Result<usize, QueryError> {
        Ok(codec::decode_prefix::<(u8, usize)>(bytes)?.1)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, QueryError> {
        let (version, body_size, frames): (u8, usize, &[u8]) = codec::decode(bytes)?;
        let body = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frames, body_size));
        let body = body.map_err(QueryError::internal)?;
        let document: format_2::StoredDocument = match version {
            DOCUMENT_VERSION => {
                let (mut document, hiding_indexes, quality_count, withheld_indexes): (Self, Vec<usize>, _, _) =
                    codec::decode(&body)?;
                if let Ok(answer) = &mut document.answer {
                    answer.unknown_quality_carrier_count = quality_count;
                    answer.mark_withheld_calls(withheld_indexes);
                }
                let sites = document.answer.iter_mut().flat_map(|answer| &mut answer.sites);
                for (index, dataset) in sites.flat_map(|site| &mut site.datasets).enumerate() {
                    dataset.may_hide_carriers = hiding_indexes.binary_search(&index).is_ok();
                }
                return Ok(document);
            }
            3 => return Ok(codec::decode(&body)?),
            2 => codec::decode(&body)?,
            1 => codec::upgrade::<format_1::StoredDocument, _>(&body)?,
            _ => return Err(QueryError::internal(format!("stored document version {version} is unknown"))),
        };
        Ok(document.convert_to_current(frames)?)
    }
}
