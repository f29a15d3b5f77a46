//! The objects of a computed site.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use fedvar_site::{Object, ObjectSource};

use super::data::DataLayout;
use super::template::Template;
use crate::computed::summary::ComputedSummary;
use crate::computed::{POINTER_FILE_NAME, TEMPLATE_FILE_NAME, VERSION_FILE_NAME, copy_part, read_template};

/// The `summary_path` of a computed site's dataset.
pub const SUMMARY_PATH: &str = "summary";

struct ComputedSite {
    template: Template,
    /// Identifies the template, and therefore the content of every object.
    version: String,
    pool: File,
    layout: DataLayout,
    file_indexes: HashMap<String, usize>,
    /// By file.
    indexes: Vec<OnceLock<Vec<u8>>>,
    summary: Arc<ComputedSummary>,
}

/// Serves each file of a template as `PATH` and `PATH.tbi`, and their summary below [`SUMMARY_PATH`].
pub struct ComputedSource(Arc<ComputedSite>);

impl ComputedSource {
    /// Opens a site's `directory` of the `full` federation.
    pub fn open(directory: &Path) -> Result<Self> {
        let (template, summary): (Template, _) = read_template(&directory.join(TEMPLATE_FILE_NAME))?;
        let pool_path = directory.join(&template.pool_path);
        Ok(Self(Arc::new(ComputedSite {
            version: blake3::hash(&fedvar_protocol::codec::encode(&template)).to_hex()[..16].into(),
            pool: File::open(&pool_path).with_context(|| format!("cannot read {}", pool_path.display()))?,
            layout: DataLayout::new(&template),
            file_indexes: template.files.iter().map(|file| file.path.clone()).zip(0..).collect(),
            indexes: vec![OnceLock::new(); template.files.len()],
            summary: ComputedSummary::new(summary).into(),
            template,
        })))
    }
}

impl ObjectSource for ComputedSource {
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>> {
        let find_file = |path| self.0.file_indexes.get(path).copied().ok_or(io::ErrorKind::NotFound);
        let kind = match (path.split_once('/'), path.strip_suffix(".tbi")) {
            (Some((SUMMARY_PATH, VERSION_FILE_NAME)), _) => return Ok(self.0.summary.clone()),
            (Some((SUMMARY_PATH, POINTER_FILE_NAME)), _) => ObjectKind::Pointer,
            (_, Some(data_path)) => ObjectKind::Index(find_file(data_path)?),
            (_, None) => ObjectKind::Data(find_file(path)?),
        };
        Ok(Arc::new(ComputedObject { site: self.0.clone(), kind }))
    }
}

/// `Data` and `Index` hold the index of a file of the template.
#[derive(Clone, Copy, Debug)]
enum ObjectKind {
    Data(usize),
    Index(usize),
    Pointer,
}

struct ComputedObject {
    site: Arc<ComputedSite>,
    kind: ObjectKind,
}

impl ComputedSite {
    fn get_index(&self, file_index: usize) -> &[u8] {
        self.indexes[file_index].get_or_init(|| self.layout.build_index(&self.template.files[file_index]))
    }
}

impl Object for ComputedObject {
    fn get_size(&self) -> u64 {
        let site = &self.site;
        match self.kind {
            ObjectKind::Data(file_index) => site.layout.compute_file_size(&site.template.files[file_index]),
            ObjectKind::Index(file_index) => site.get_index(file_index).len() as u64,
            ObjectKind::Pointer => VERSION_FILE_NAME.len() as u64,
        }
    }

    fn get_etag(&self) -> String {
        format!("{}-{:?}", self.site.version, self.kind)
    }

    fn read_range(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let ComputedSite { template, pool, layout, .. } = &*self.site;
        match self.kind {
            ObjectKind::Data(index) => layout.read_range(template, pool, &template.files[index], offset, buffer)?,
            ObjectKind::Index(index) => copy_part(self.site.get_index(index), &mut offset, &mut buffer),
            ObjectKind::Pointer => copy_part(VERSION_FILE_NAME.as_bytes(), &mut offset, &mut buffer),
        }
        Ok(())
    }
}
