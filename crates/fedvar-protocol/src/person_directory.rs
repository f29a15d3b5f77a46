//! What a coordinator stores to withdraw people from a registered dataset without reading its files.

use std::collections::BTreeSet;

use fedvar_people::withdrawal::Withdrawals;
use serde::{Deserialize, Serialize};

use crate::{Digest, Name};

/// A hash of a person's name or of a path, under the key of the dataset's registration record.
pub type Pseudonym = [u8; 8];

/// Completes the registration record, which has the pseudonyms of the counted people in the order of their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PersonDirectory {
    /// Only a sheet's explicit `no` ends one of these.
    pub withdrawals: Withdrawals<Pseudonym>,
    /// The people whom the registered summary version withdraws. Its later versions can reinstate them.
    pub summary_withdrawals: Vec<Pseudonym>,
    /// The sorted numbers of the people who are withdrawn, or were removed from the summary.
    pub uncounted_numbers: Vec<u32>,
    pub file_owners: Vec<FileOwner>,
    /// The paths of the sites-only files without `person`.
    pub ownerless_files: Vec<Pseudonym>,
    /// See [`fedvar_people::withdrawal::Release::lists_every_path`].
    pub lists_every_path: bool,
    /// The dataset comes from a backup or from version 0.3, and some of its people have no pseudonym.
    pub is_incomplete: bool,
    /// If the dataset is withheld only because some of its people's names have withdrawn from another one, those people.
    #[serde(default)]
    pub undecided_people: BTreeSet<Pseudonym>,
}

/// A sample or the `person` of a file without genotypes. No mask of person numbers removes its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileOwner {
    pub person: Pseudonym,
    /// An index into [`crate::dataset::DatasetFiles::files`], or `None` in a dataset summary.
    pub file_index: Option<u32>,
}

/// The withdrawals from a removed dataset.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerWithdrawals {
    pub dataset: Name,
    /// That of the dataset's registration record.
    pub key: Digest,
    pub people: BTreeSet<Pseudonym>,
}

impl PersonDirectory {
    /// Returns whether a sites-only file without `person` can be that of a withdrawn person.
    pub fn may_have_withdrawn_owner(&self) -> bool {
        let has_withdrawal = !self.withdrawals.is_empty() || !self.summary_withdrawals.is_empty();
        has_withdrawal && !self.ownerless_files.is_empty() && !self.lists_every_path
    }

    /// Can repeat a person.
    pub fn iter_withdrawn_people(&self) -> impl Iterator<Item = Pseudonym> {
        self.withdrawals.people.iter().chain(&self.summary_withdrawals).copied()
    }

    /// Moves `summary_withdrawals` into `withdrawals`.
    pub fn adopt_summary_withdrawals(&mut self) {
        self.withdrawals.people.extend(self.summary_withdrawals.drain(..));
    }

    /// Removes every pseudonym of a person, and keeps the number of withdrawals.
    pub fn remove_people(&mut self) {
        self.adopt_summary_withdrawals();
        self.withdrawals.unidentified_count += std::mem::take(&mut self.withdrawals.people).len() as u32;
        self.undecided_people.clear();
        (self.file_owners, self.is_incomplete) = (Vec::new(), true);
    }
}
