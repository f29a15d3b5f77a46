//! Validated byte-range reads from sites, under permits.
#![allow(unused_variables)]

mod error;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use error::ReadError;
use fedvar_core::catalog::Site;
use fedvar_core::file::PinnedObject;
use fedvar_core::task::{UserKey, WorkClass};
use fedvar_core::tuning::StorageTuning;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct StorageConfig {}

#[derive(Clone, Copy, Debug)]
pub struct ReadContext {
    pub class: WorkClass,
    pub user: UserKey,
}

#[derive(Clone)]
pub struct Storage {}

impl Storage {
    pub fn new(config: &StorageConfig, tuning: &StorageTuning, registry: &mut Registry) -> Self {
        todo!()
    }

    pub fn get_reader(&self, site: &str) -> Result<SiteReader, ReadError> {
        todo!()
    }
}

#[derive(Clone)]
pub struct SiteReader {}

impl SiteReader {
    pub fn get_site(&self) -> Arc<Site> {
        todo!()
    }

    pub fn get_permit_count(&self) -> u32 {
        todo!()
    }

    pub async fn read_range(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
        context: ReadContext,
    ) -> Result<Bytes, ReadError> {
        todo!()
    }

    pub async fn pin_object(&self, path: &str, context: ReadContext) -> Result<PinnedObject, ReadError> {
        todo!()
    }

    pub async fn verify_object(&self, object: &PinnedObject, context: ReadContext) -> Result<(), ReadError> {
        todo!()
    }

    pub async fn list_objects(
        &self,
        prefix: &str,
        max_count: usize,
        context: ReadContext,
    ) -> Result<Vec<String>, ReadError> {
        todo!()
    }
}

pub fn validate_path(path: &str) -> Result<(), ReadError> {
    todo!()
}
