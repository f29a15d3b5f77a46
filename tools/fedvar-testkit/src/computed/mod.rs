//! What the profiles `full` and `consortium` share: summaries that a site computes on demand from one period.

mod region_counts;
pub(crate) mod summary;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fedvar_protocol::codec;
use fedvar_site::ObjectSource;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::consortium::ConsortiumSource;
use crate::full::ComputedSource;

pub(crate) const TEMPLATE_FILE_NAME: &str = "template.bin";
const TEMPLATE_VERSION: u32 = 8;
pub(crate) const VERSION_FILE_NAME: &str = "00000001.fvs";
pub(crate) const POINTER_FILE_NAME: &str = "latest";

/// Opens the `directory` of a site whose `is_computed` is set.
pub fn open_source(directory: &Path) -> Result<Arc<dyn ObjectSource>> {
    Ok(match directory.join(TEMPLATE_FILE_NAME).exists() {
        true => Arc::new(ComputedSource::open(directory)?),
        false => Arc::new(ConsortiumSource::open(directory)?),
    })
}

pub(crate) fn write_template(path: &Path, template: &impl Serialize) -> Result<()> {
    fs::write(path, codec::encode(&(TEMPLATE_VERSION, template)))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_template<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (version, content): (u32, _) = codec::split_prefix(&bytes)?;
    ensure!(
        version == TEMPLATE_VERSION,
        "{} has version {version}, expected {TEMPLATE_VERSION}; run `fedvar synth` again",
        path.display()
    );
    Ok(codec::decode(content)?)
}

/// Copies the part of `bytes` from `*offset` on into `output`, and advances both past it.
pub(crate) fn copy_part(bytes: &[u8], offset: &mut u64, output: &mut &mut [u8]) {
    let skipped_size = (*offset).min(bytes.len() as u64);
    *offset -= skipped_size;
    let bytes = &bytes[skipped_size as usize..];
    let size = bytes.len().min(output.len());
    output.split_off_mut(..size).unwrap_or_default().copy_from_slice(&bytes[..size]);
}
