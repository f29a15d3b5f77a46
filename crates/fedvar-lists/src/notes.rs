//! The assembly that the lines around a file's rows state, such as a VCF header or a BED file's track line.

use crate::ListError;
use crate::assembly::AssemblySet;
use crate::pattern::declare_patterns;
use crate::row::{METADATA, clean_cell};

const MAX_PATH_DEPTH: usize = 64;

declare_patterns! {
    DECLARATION = "^#* ?(?:{assembly_key}|reference|contig)(?: ?[=:]| version)";
    ANNOTATOR_ASSEMBLY = "^##vep=.* (assembly=[^ ]+)";
    TRACK_DATABASE = "(?:^| )db=([^ ]+)";
    HG19_NAME = "hg[ _-]?19";
    CAMBRIDGE_ASSEMBLY_NAME = "grch ?37|hs37d5|{before}(?:b37|g1k){after}|rcrs";
}

/// Among adjacent notes, only those of the highest priority count.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Priority {
    #[default]
    Comment,
    Declaration,
    Coordinate,
}

#[derive(Default)]
pub(crate) struct Notes {
    /// From the finished blocks.
    assemblies: AssemblySet,
    /// From the adjacent notes since the last valid row.
    block: (Priority, AssemblySet),
}

impl Notes {
    pub fn add_note(&mut self, text: &str) {
        // An annotation's other lines name datasets, whose IDs can name any assembly.
        let text = match text.strip_prefix("##fedvar_annotate_") {
            Some(entry) if entry.starts_with("assembly=") => entry,
            Some(_) => return,
            None => text,
        };
        self.add_to_block(Priority::Coordinate, AssemblySet::from_contig_header(text));
        let database = TRACK_DATABASE.capture_group(text).unwrap_or_default();
        self.add_to_block(Priority::Declaration, AssemblySet::from_text(database));
        // The last name of a path is the file's own.
        let parts = text.rsplitn(if text.contains(' ') { 1 } else { MAX_PATH_DEPTH }, '/');
        let named = parts.map(AssemblySet::from_text).find(|assemblies| !assemblies.is_empty());
        let priority = if DECLARATION.is_match(text) { Priority::Declaration } else { Priority::Comment };
        self.add_to_block(priority, named.unwrap_or_else(|| AssemblySet::from_accession(text)));
    }

    /// `text` has the titles of the queried columns.
    pub fn add_titles(&mut self, text: &str) {
        self.add_to_block(Priority::Coordinate, AssemblySet::from_text(text));
        self.add_note(text);
    }

    fn add_to_block(&mut self, priority: Priority, assemblies: AssemblySet) {
        if !assemblies.is_empty() && priority > self.block.0 {
            self.block = (priority, assemblies);
        } else if priority == self.block.0 {
            self.block.1 |= assemblies;
        }
    }

    pub fn finish_block(&mut self) {
        self.assemblies |= std::mem::take(&mut self.block).1;
    }

    /// Returns a set of at most one assembly.
    pub fn find_assembly(&self) -> Result<AssemblySet, ListError> {
        let assemblies = self.assemblies | self.block.1;
        let mut names = assemblies.list_names();
        match (names.next(), names.next()) {
            (Some(first), Some(second)) => Err(ListError::AmbiguousAssembly(first, second)),
            _ => Ok(assemblies),
        }
    }
}

/// Returns whether `text` names GRCh37 only as hg19, whose chrM has other positions than the rCRS.
pub(crate) fn names_only_hg19(text: &str) -> bool {
    HG19_NAME.is_match(text) && !CAMBRIDGE_ASSEMBLY_NAME.is_match(text)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatedAssembly {
    /// The usual name, such as `GRCh37`.
    pub name: Option<&'static str>,
    /// The header names GRCh37 only as hg19, whose chrM has other positions than the rCRS.
    pub is_hg19: bool,
}

/// Returns the assembly that the header `lines` of a VCF or BED file state, in a declaration or a free comment.
///
/// The only error is [`ListError::AmbiguousAssembly`].
pub fn identify_header_assembly(lines: impl IntoIterator<Item = impl AsRef<str>>) -> Result<StatedAssembly, ListError> {
    let (mut notes, mut content) = (Notes::default(), String::new());
    for line in lines {
        let line = clean_cell(line.as_ref());
        // A command line or a sample's name can mention any assembly.
        if !METADATA.is_match(&line) || DECLARATION.is_match(&line) || line.starts_with("##fedvar_annotate_") {
            notes.add_note(&line);
        } else if let Some(declaration) = ANNOTATOR_ASSEMBLY.capture_group(&line) {
            // A later lift keeps VEP's line, so any other declaration overrides it.
            notes.add_to_block(Priority::Comment, AssemblySet::from_text(declaration));
        }
        content.extend([&line, "\n"]);
    }
    let name = notes.find_assembly()?.list_names().next();
    Ok(StatedAssembly { name, is_hg19: name == Some("GRCh37") && names_only_hg19(&content) })
}
