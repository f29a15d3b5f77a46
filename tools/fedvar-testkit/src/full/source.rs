//! The objects of a computed site.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use fedvar_formats::summary::{SourceIdentity, compute_sampled_digest, list_sampled_ranges};
use fedvar_site::{Object, ObjectSource};

use super::data::{DataLayout, copy_part};
use super::summary::SummaryBody;
use super::template::{Template, TemplateFile};

struct ComputedSite {
    template: Template,
    /// Identifies the template, and therefore the content of every object.
    version: String,
    pool: File,
    layout: DataLayout,
    file_indexes: HashMap<String, usize>,
    /// By file.
    indexes: Vec<OnceLock<Vec<u8>>>,
    /// By file.
    summary_heads: Vec<OnceLock<Vec<u8>>>,
    /// By number of periods.
    summary_bodies: HashMap<u64, SummaryBody>,
}

/// Serves each file of a template as `PATH`, `PATH.tbi` and `PATH.fvs`.
pub struct ComputedSource(Arc<ComputedSite>);

impl ComputedSource {
    /// Opens a site's `directory` of the `full` federation.
    pub fn open(directory: &Path) -> Result<Self> {
        let template = Template::read(directory)?;
        let pool_path = directory.join(&template.pool_path);
        let mut summary_bodies = HashMap::new();
        for period_count in template.files.iter().map(count_periods) {
            summary_bodies.entry(period_count).or_insert_with(|| SummaryBody::new(&template, period_count as usize));
        }
        Ok(Self(Arc::new(ComputedSite {
            version: blake3::hash(&fedvar_protocol::codec::encode(&template)).to_hex()[..16].into(),
            pool: File::open(&pool_path).with_context(|| format!("cannot read {}", pool_path.display()))?,
            layout: DataLayout::new(&template),
            file_indexes: template.files.iter().map(|file| file.path.clone()).zip(0..).collect(),
            indexes: vec![OnceLock::new(); template.files.len()],
            summary_heads: vec![OnceLock::new(); template.files.len()],
            summary_bodies,
            template,
        })))
    }
}

fn count_periods(file: &TemplateFile) -> u64 {
    file.periods.end - file.periods.start
}

impl ObjectSource for ComputedSource {
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>> {
        let (data_path, kind) = match path.rsplit_once('.') {
            Some((data_path, "tbi")) => (data_path, ObjectKind::Index),
            Some((data_path, "fvs")) => (data_path, ObjectKind::Summary),
            _ => (path, ObjectKind::Data),
        };
        let &file_index = self.0.file_indexes.get(data_path).ok_or(io::ErrorKind::NotFound)?;
        let object = ComputedObject { site: self.0.clone(), file_index, kind };
        if kind == ObjectKind::Summary && self.0.summary_heads[file_index].get().is_none() {
            let head = object.build_summary_head()?;
            self.0.summary_heads[file_index].get_or_init(|| head);
        }
        Ok(Arc::new(object))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ObjectKind {
    Data,
    Index,
    Summary,
}

struct ComputedObject {
    site: Arc<ComputedSite>,
    file_index: usize,
    kind: ObjectKind,
}

impl ComputedObject {
    fn get_template_file(&self) -> &TemplateFile {
        &self.site.template.files[self.file_index]
    }

    fn get_index(&self) -> &[u8] {
        self.site.indexes[self.file_index].get_or_init(|| self.site.layout.build_index(self.get_template_file()))
    }

    fn get_summary_head(&self) -> &[u8] {
        self.site.summary_heads[self.file_index].get().expect("opening a summary builds its head")
    }

    fn get_summary_body(&self) -> &SummaryBody {
        &self.site.summary_bodies[&count_periods(self.get_template_file())]
    }

    fn read_data(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.site.layout.read_range(&self.site.template, &self.site.pool, self.get_template_file(), offset, output)
    }

    fn build_summary_head(&self) -> io::Result<Vec<u8>> {
        let (template, file) = (&self.site.template, self.get_template_file());
        let size = self.site.layout.compute_file_size(file);
        let sampled_parts = list_sampled_ranges(size).into_iter().map(|range| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.read_data(range.start, &mut bytes).map(|()| bytes)
        });
        let source = SourceIdentity {
            size,
            index_digest: blake3::hash(self.get_index()).into(),
            sampled_digest: compute_sampled_digest(sampled_parts.collect::<io::Result<Vec<_>>>()?),
            sample_list_digest: template.sample_list_digest,
            sample_count: template.sample_count,
            reference_digest: Some(template.reference_digest),
        };
        Ok(self.get_summary_body().encode_head(template, file, source))
    }
}

impl Object for ComputedObject {
    fn get_size(&self) -> u64 {
        match self.kind {
            ObjectKind::Data => self.site.layout.compute_file_size(self.get_template_file()),
            ObjectKind::Index => self.get_index().len() as u64,
            ObjectKind::Summary => self.get_summary_head().len() as u64 + self.get_summary_body().size,
        }
    }

    fn get_etag(&self) -> String {
        format!("{}-{}-{:?}", self.site.version, self.file_index, self.kind)
    }

    fn read_range(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        match self.kind {
            ObjectKind::Data => self.read_data(offset, buffer)?,
            ObjectKind::Index => copy_part(self.get_index(), &mut offset, &mut buffer),
            ObjectKind::Summary => {
                copy_part(self.get_summary_head(), &mut offset, &mut buffer);
                self.get_summary_body().read_range(offset, buffer);
            }
        }
        Ok(())
    }
}
