//! The genes and the contigs of an assembly. Any other word in their place can name a person, and is not sent.

use std::cell::Cell;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ListError;
use crate::pattern::declare_patterns;

declare_patterns! {
    /// These name no person, so most lists of coordinates need no request for the names.
    CHROMOSOME = "^{chromosome}$";
}

/// The body of `GET /v1/names`. Names are in upper case, and contigs lack the prefix `CHR`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AssemblyNames {
    pub genes: BTreeSet<String>,
    pub contigs: BTreeSet<String>,
}

pub(crate) struct NameLookup<'a> {
    names: Option<&'a AssemblyNames>,
    is_used: Cell<bool>,
}

impl<'a> NameLookup<'a> {
    pub fn new(names: Option<&'a AssemblyNames>) -> Self {
        Self { names, is_used: Cell::new(false) }
    }

    fn get_names(&self) -> Option<&AssemblyNames> {
        self.is_used.set(true);
        self.names
    }

    /// An identifier can have a version.
    pub fn has_gene(&self, name: &str) -> bool {
        let name = name.to_ascii_uppercase();
        let versioned = name.rsplit_once('.').filter(|(_, version)| version.parse::<u8>().is_ok());
        let identifier = versioned.map_or(name.as_str(), |(identifier, _)| identifier);
        self.get_names().is_some_and(|names| names.genes.contains(&name) || names.genes.contains(identifier))
    }

    pub fn has_contig(&self, name: &str) -> bool {
        if CHROMOSOME.is_match(name) {
            return true;
        }
        let name = name.to_ascii_uppercase();
        self.get_names().is_some_and(|names| names.contigs.contains(name.strip_prefix("CHR").unwrap_or(&name)))
    }

    /// Fails if a lookup had no names, because its result then means nothing.
    pub fn check_lookups(&self) -> Result<(), ListError> {
        if self.is_used.get() && self.names.is_none() { Err(ListError::NamesRequired) } else { Ok(()) }
    }
}
