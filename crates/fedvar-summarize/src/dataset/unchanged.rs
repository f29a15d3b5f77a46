//! Recognizes a file whose content is unchanged although its times or its ETag are new.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::sources::Source;
use crate::content_digest::{ContentDigest, ContentHasher};
use crate::state::{FileIdentity, Fingerprint};
use crate::storage::{Location, ObjectReader};

const CACHE_NAME: &str = ".digests";

/// The digests of the files that were hashed, by their fingerprints at that time.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestCache(BTreeMap<Fingerprint, ContentDigest>);

fn hash_source(source: &Source) -> Result<ContentDigest> {
    let reader = ObjectReader::open(&source.location, Some(&source.version))?;
    let digest = ContentHasher::new(0..reader.version.size, reader.version.size).finish(&reader)?;
    source.require_unchanged()?;
    Ok(digest)
}

impl DigestCache {
    /// A missing or damaged cache is empty.
    pub fn read(output_directory: &Location) -> Self {
        let content = output_directory.join(CACHE_NAME).read_content().ok().flatten();
        content.and_then(|content| postcard::from_bytes(&content).ok()).unwrap_or_default()
    }

    /// A local cache gets the permissions of `version`.
    pub fn write(&self, output_directory: &Location, version: &Location) -> Result<()> {
        if self.0.is_empty() || *self == Self::read(output_directory) {
            return Ok(());
        }
        output_directory.join(CACHE_NAME).publish_content(&postcard::to_vec(self)?, version)
    }

    pub fn insert_all(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Gives each of `sources` the fingerprint of one of `known_files` with the same content, if it has none of theirs.
    ///
    /// It hashes only files with a known key and size. Returns the digests that it used.
    pub fn adopt_fingerprints<'a>(
        &self,
        sources: impl Iterator<Item = &'a mut Source>,
        known_files: &[FileIdentity],
    ) -> Result<Self> {
        let known_fingerprints: HashSet<_> = known_files.iter().map(|file| file.fingerprint).collect();
        let files_by_key = known_files.iter().into_group_map_by(|file| file.key);
        let candidates = sources.filter(|source| {
            !known_fingerprints.contains(&source.fingerprint) && files_by_key.contains_key(&source.key)
        });
        let adopt_fingerprint = |source: &mut Source| {
            let (own_fingerprint, cached_digest) = (source.fingerprint, self.0.get(&source.fingerprint).copied());
            let digest = cached_digest.map_or_else(|| hash_source(source), Ok);
            let digest = digest.with_context(|| source.location.describe_read_error())?;
            if let Some(file) = files_by_key[&source.key].iter().find(|file| file.content_digest == digest) {
                source.fingerprint = file.fingerprint;
            }
            Ok((own_fingerprint, digest))
        };
        candidates.collect_vec().into_par_iter().map(adopt_fingerprint).collect::<Result<_>>().map(Self)
    }
}
