//! The `consortium` federation: uneven sites with genomes, exomes and panels, at the density of real cohorts.
//!
//! The genome repeats one period, which holds one gene. Each dataset has its own calls in that period, from which its
//! site computes a summary on demand, and from which the generator derives the expected answers.

pub mod calls;
pub mod expected;
pub mod genome;
pub mod layout;
mod source;
mod template;

use std::path::Path;

use anyhow::Result;

use self::expected::ExpectedTable;
use self::layout::Layout;
pub use self::source::ConsortiumSource;
pub(crate) use self::template::write_sites;

const EXPECTED_FILE_NAME: &str = "expected.bin";

pub struct Consortium {
    pub layout: Layout,
    table: Option<ExpectedTable>,
}

impl Consortium {
    pub(crate) fn new(layout: Layout) -> Self {
        Self { layout, table: None }
    }

    pub(crate) fn load_table(&mut self, federation_directory: &Path) -> Result<()> {
        let totals = crate::computed::read_template(&federation_directory.join(EXPECTED_FILE_NAME))?;
        self.table = Some(ExpectedTable::new(&self.layout, totals));
        Ok(())
    }

    /// # Panics
    /// Unless the model came from [`crate::model::Model::open`].
    pub fn get_table(&self) -> &ExpectedTable {
        self.table.as_ref().expect("`Model::open` loads the expected answers")
    }
}
