//! The objects of a site: its stored sheets and targets, and the computed summary of each dataset.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use fedvar_site::{DirectorySource, Object, ObjectSource};

use super::template::format_summary_path;
use crate::computed::summary::ComputedSummary;
use crate::computed::{TEMPLATE_FILE_NAME, VERSION_FILE_NAME, read_template};

pub struct ConsortiumSource {
    files: DirectorySource,
    /// By path.
    summaries: HashMap<String, Arc<dyn Object>>,
}

impl ConsortiumSource {
    /// Opens a site's `directory`, which has a subdirectory for each dataset.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut summaries = HashMap::<_, Arc<dyn Object>>::new();
        for entry in directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))? {
            let path = entry?.path();
            let summary = ComputedSummary::new(read_template(&path.join(TEMPLATE_FILE_NAME))?);
            let summary_path = format_summary_path(&path.file_name().unwrap_or_default().to_string_lossy());
            summaries.insert(format!("{summary_path}/{VERSION_FILE_NAME}"), Arc::new(summary));
        }
        Ok(Self { files: DirectorySource::new(directory)?, summaries })
    }
}

impl ObjectSource for ConsortiumSource {
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>> {
        self.summaries.get(path).cloned().map_or_else(|| self.files.open_object(path), Ok)
    }
}
