//! What a worker needs to take the registered sexes from a sample sheet that was edited. It holds no sex.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::dataset::SEXES;
use crate::inspection::NameHash;

/// An index into [`SEXES`], or `None` if the sex is unknown.
pub type Sex = Option<u8>;

pub fn parse_sex(value: Option<&str>) -> Sex {
    (0..).zip(SEXES).find(|(_, sex)| value.is_some_and(|value| value.eq_ignore_ascii_case(sex))).map(|(index, _)| index)
}

/// Describes the rows of a sheet that have a person number, in their order. A backup omits it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedSexes {
    /// A hash of each row's name, whose key is the sheet's digest.
    name_hashes: Vec<u64>,
    /// One hash of all names with their sexes.
    digest: Digest,
}

fn hash_name(sheet_digest: &Digest, name: &NameHash) -> u64 {
    u64::from_le_bytes(*blake3::keyed_hash(sheet_digest, name).as_bytes().first_chunk().expect("a digest has 32 bytes"))
}

fn hash_rows(rows: &[(NameHash, Sex)]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    rows.iter().for_each(|(name, sex)| _ = hasher.update(name).update(&[sex.unwrap_or(u8::MAX)]));
    hasher.finalize().into()
}

impl PinnedSexes {
    pub fn new(sheet_digest: &Digest, rows: &[(NameHash, Sex)]) -> Self {
        Self {
            name_hashes: rows.iter().map(|(name, _)| hash_name(sheet_digest, name)).collect(),
            digest: hash_rows(rows),
        }
    }

    /// Returns the sex of each pinned row, unless `edited_rows` lack one of those people or give one another sex.
    pub fn find_sexes(
        &self,
        sheet_digest: &Digest,
        edited_rows: impl Iterator<Item = (NameHash, Sex)>,
    ) -> Option<Vec<Sex>> {
        let rows_by_hash: HashMap<_, _> = edited_rows.map(|row| (hash_name(sheet_digest, &row.0), row)).collect();
        let rows = self.name_hashes.iter().map(|hash| rows_by_hash.get(hash).copied()).collect::<Option<Vec<_>>>()?;
        (hash_rows(&rows) == self.digest).then(|| rows.into_iter().map(|(_, sex)| sex).collect())
    }
}
