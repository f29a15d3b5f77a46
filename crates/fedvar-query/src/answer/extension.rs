//! The fields of a stored answer that version 0.2 lacks.
//!
//! They precede the compressed document as a skippable frame (RFC 8878, section 3.1.2), so a coordinator of that
//! version still reads the document during an upgrade. For a variant or a region, it finds `lacks_genotypes` set instead.

use fedvar_protocol::codec::{self, DecodeError};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Answer;

const SKIPPABLE_FRAME_MAGIC: [u8; 4] = 0x184D_2A50_u32.to_le_bytes();

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct AnswerExtension {
    has_related_variants: bool,
    /// The ascending indexes of the variants with `is_filtered`.
    filtered_indexes: Vec<usize>,
    is_unverified: bool,
    /// The ascending indexes of the variants with `is_unverified`.
    unverified_indexes: Vec<usize>,
    /// The answer names or counts other variants than the queried ones, and only those of datasets that allow it.
    pub has_permitted_other_variants: bool,
}

impl AnswerExtension {
    pub fn from_answer(answer: &Answer) -> Self {
        let filtered_indexes = answer.target.get_variants().iter().positions(|variant| variant.is_filtered).collect();
        let unverified_indexes =
            answer.target.get_variants().iter().positions(|variant| variant.is_unverified).collect();
        Self {
            has_related_variants: answer.has_related_variants,
            filtered_indexes,
            is_unverified: answer.is_unverified,
            unverified_indexes,
            has_permitted_other_variants: answer.target.has_other_variants(),
        }
    }

    pub fn restore_fields(self, answer: &mut Answer) {
        answer.has_related_variants = self.has_related_variants;
        answer.is_unverified = self.is_unverified;
        for (index, variant) in answer.target.get_variants_mut().iter_mut().enumerate() {
            variant.is_unverified = self.unverified_indexes.binary_search(&index).is_ok();
            variant.is_filtered = self.filtered_indexes.binary_search(&index).is_ok();
        }
    }

    /// Returns no bytes if every field has its default.
    pub fn encode_frame(&self) -> Vec<u8> {
        if *self == Self::default() {
            return Vec::new();
        }
        let content = codec::encode_named(self);
        [&SKIPPABLE_FRAME_MAGIC[..], &(content.len() as u32).to_le_bytes(), &content].concat()
    }

    /// Reads the frame at the start of `frames`, if there is one.
    pub fn decode_frame(frames: &[u8]) -> Result<Self, DecodeError> {
        let content = frames.strip_prefix(&SKIPPABLE_FRAME_MAGIC).and_then(|bytes| {
            let (size, content) = bytes.split_first_chunk()?;
            content.get(..u32::from_le_bytes(*size) as usize)
        });
        content.map_or(Ok(Self::default()), codec::decode_named)
    }
}
