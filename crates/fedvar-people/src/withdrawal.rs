//! Which people are withdrawn, and which releases of a dataset are accepted beside them.
//!
//! Nothing guesses whether a new name is a withdrawn person under another name. Instead, the sheet must list every
//! person who is added while a withdrawal exists. `Id` is a hash of a person's name or of a file's path.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// As the `person` of a sites-only file, it states that the file is not that of one person.
pub const AGGREGATE_OWNER: &str = "aggregate";
const MAX_NAMED_LINE_COUNT: usize = 100;

/// The cell `withdrawn` of a sheet's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Consent {
    /// The cell is empty, which keeps an earlier withdrawal.
    Unstated,
    Given,
    Withdrawn,
    /// Withdrawn, and the name need not be in the data.
    Erased,
}

impl Consent {
    pub fn is_withdrawn(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Erased)
    }
}

#[derive(Clone, Copy)]
pub struct ConsentRow {
    pub consent: Consent,
    pub line_number: u64,
}

/// The rows of a sheet by person. It is empty without a sheet.
pub type ConsentSheet<Id> = HashMap<Id, ConsentRow>;

/// The people and files of one registration, or of one version of a summary.
#[derive(Clone, Default)]
pub struct Release<Id> {
    /// The samples and owners of its files, and the withdrawn people whom it leaves out.
    pub people: HashSet<Id>,
    /// The sites-only files without `person`.
    pub ownerless_files: HashSet<Id>,
    /// `ownerless_files` has the paths of all files, because a summary of version 0.2 does not tell them apart.
    pub lists_every_path: bool,
}

/// Why [`Withdrawals::accept_release`] refuses a release.
#[derive(Debug, PartialEq, Eq)]
pub enum ReleaseError<Id: Eq + Hash> {
    /// The sorted line numbers of new withdrawals whose names are in neither release.
    UnknownNames(Vec<u64>),
    PeopleWithoutRow(HashSet<Id>),
    /// Their cell `withdrawn` is empty, and [`Withdrawals::unidentified_count`] is not 0.
    PeopleWithoutConsent(HashSet<Id>),
    OwnerlessFiles(HashSet<Id>),
}

impl<Id: Eq + Hash> ReleaseError<Id> {
    /// `describe_first` names the first file that has one of the given people or paths, if it is known.
    pub fn format_message(&self, describe_first: impl Fn(&HashSet<Id>) -> Option<String>) -> String {
        let format_count = |ids: &HashSet<Id>| match describe_first(ids) {
            Some(location) => format!("count: {}; first: {location}", ids.len()),
            None => format!("count: {}", ids.len()),
        };
        match self {
            Self::UnknownNames(line_numbers) => format!(
                "in the sample sheet, the withdrawn sample of line {} is not in the dataset; spell it as the files do \
                 now, with any sample_prefix or as their person, or write erased in the column withdrawn if no file \
                 has that person any more",
                line_numbers.iter().take(MAX_NAMED_LINE_COUNT).join(", ")
            ),
            Self::PeopleWithoutRow(people) => format!(
                "added people have no row in the sample sheet ({}); once anybody is withdrawn, each added person needs \
                 one in the sheet of --samples, because a new name can belong to a withdrawn person",
                format_count(people)
            ),
            Self::PeopleWithoutConsent(people) => format!(
                "added people have an empty cell withdrawn in the sample sheet ({}); write yes or no, because the names \
                 of earlier withdrawals are unknown since a restore or an upgrade",
                format_count(people)
            ),
            Self::OwnerlessFiles(files) => format!(
                "added sites-only files have no person ({}); once anybody is withdrawn, set each one's person to its \
                 owner, or to {AGGREGATE_OWNER} if it is not the file of one person",
                format_count(files)
            ),
        }
    }
}

/// Everybody who has withdrawn from a dataset and was not reinstated, with or without data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals<Id: Ord> {
    pub people: BTreeSet<Id>,
    /// The further people whose names are unknown, as after a restore.
    pub unidentified_count: u32,
}

impl<Id: Copy + Ord + Hash> Withdrawals<Id> {
    pub fn is_empty(&self) -> bool {
        self.people.is_empty() && self.unidentified_count == 0
    }

    /// Returns whether `person` is withdrawn once `sheet` is accepted.
    pub fn is_withdrawn(&self, sheet: &ConsentSheet<Id>, person: &Id) -> bool {
        match sheet.get(person).map(|row| row.consent) {
            Some(Consent::Withdrawn | Consent::Erased) => true,
            Some(Consent::Given) => false,
            Some(Consent::Unstated) | None => self.people.contains(person),
        }
    }

    /// Adds the people whom `sheet` erases, or withdraws from `active`. It reinstates nobody, and cannot fail.
    pub fn add_known_people(&mut self, sheet: &ConsentSheet<Id>, active: &Release<Id>) {
        for (person, row) in sheet {
            if row.consent == Consent::Erased || (row.consent == Consent::Withdrawn && active.people.contains(person)) {
                self.people.insert(*person);
            }
        }
    }

    /// Records that `person` is one of [`Self::unidentified_count`].
    pub fn identify_person(&mut self, person: Id) {
        if self.people.insert(person) {
            self.unidentified_count = self.unidentified_count.saturating_sub(1);
        }
    }

    /// Returns the withdrawals once `next` has replaced `previous`, which is `None` for a dataset's first release.
    pub fn accept_release(
        &self,
        sheet: &ConsentSheet<Id>,
        previous: Option<&Release<Id>>,
        next: &Release<Id>,
    ) -> Result<Self, ReleaseError<Id>> {
        let was_known = |person: &Id| {
            self.people.contains(person) || previous.is_some_and(|release| release.people.contains(person))
        };
        let unknown_rows = sheet
            .iter()
            .filter(|(_, row)| row.consent == Consent::Withdrawn)
            .filter(|(person, _)| !was_known(person) && !next.people.contains(person));
        let line_numbers = unknown_rows.map(|(_, row)| row.line_number).sorted().collect_vec();
        if !line_numbers.is_empty() {
            return Err(ReleaseError::UnknownNames(line_numbers));
        }
        let people = self.people.iter().chain(sheet.keys()).filter(|person| self.is_withdrawn(sheet, person));
        let withdrawals = Self { people: people.copied().collect(), unidentified_count: self.unidentified_count };
        let Some(previous) = previous.filter(|_| !withdrawals.is_empty()) else { return Ok(withdrawals) };

        let select_added_people = |consent: Option<Consent>| {
            let added_people = next.people.iter().copied().filter(|person| !was_known(person));
            added_people.filter(|person| sheet.get(person).map(|row| row.consent) == consent).collect()
        };
        require_none(select_added_people(None), ReleaseError::PeopleWithoutRow)?;
        if self.unidentified_count > 0 {
            require_none(select_added_people(Some(Consent::Unstated)), ReleaseError::PeopleWithoutConsent)?;
        }
        // A known path can be that of a withdrawn person's file that has lost its sample column.
        let is_ambiguous = previous.lists_every_path && withdrawals.people.iter().any(|id| !next.people.contains(id));
        let is_added = |file: &Id| is_ambiguous || !previous.ownerless_files.contains(file);
        require_none(next.ownerless_files.iter().copied().filter(is_added).collect(), ReleaseError::OwnerlessFiles)?;
        Ok(withdrawals)
    }
}

fn require_none<Id, E>(ids: HashSet<Id>, create_error: impl Fn(HashSet<Id>) -> E) -> Result<(), E> {
    if ids.is_empty() { Ok(()) } else { Err(create_error(ids)) }
}

#[cfg(test)]
mod tests {
    use super::Consent::{Erased, Given, Unstated, Withdrawn};
    use super::*;

    fn create_sheet(rows: &[(char, Consent)]) -> ConsentSheet<char> {
        (2..).zip(rows).map(|(line_number, &(person, consent))| (person, ConsentRow { consent, line_number })).collect()
    }

    /// Each letter of `ids` is a person, and each digit an ownerless file.
    fn create_release(ids: &str) -> Release<char> {
        let (ownerless_files, people) = ids.chars().partition(char::is_ascii_digit);
        Release { people, ownerless_files, lists_every_path: false }
    }

    /// Replaces the release `AK1`, from which K has withdrawn, and returns the withdrawn people.
    fn replace_release(ids: &str, rows: &[(char, Consent)]) -> Result<String, ReleaseError<char>> {
        let withdrawals = Withdrawals { people: ['K'].into(), unidentified_count: 0 };
        let outcome =
            withdrawals.accept_release(&create_sheet(rows), Some(&create_release("AK1")), &create_release(ids));
        outcome.map(|withdrawals| withdrawals.people.into_iter().collect())
    }

    #[test]
    fn only_explicit_consent_reinstates() {
        assert_eq!(replace_release("AK", &[]), Ok("K".into()));
        assert_eq!(replace_release("A", &[('K', Unstated)]), Ok("K".into()));
        assert_eq!(replace_release("AKN2", &[('K', Given)]), Ok(String::new()));
    }

    #[test]
    fn addition_beside_a_withdrawal_needs_a_row_or_an_owner() {
        assert_eq!(replace_release("AN1", &[]), Err(ReleaseError::PeopleWithoutRow(['N'].into())));
        assert_eq!(replace_release("AN1", &[('N', Unstated)]), Ok("K".into()));
        assert_eq!(replace_release("A12", &[]), Err(ReleaseError::OwnerlessFiles(['2'].into())));
    }

    #[test]
    fn newly_withdrawn_name_is_in_a_release_or_erased() {
        assert_eq!(replace_release("N", &[('A', Withdrawn), ('K', Withdrawn), ('N', Withdrawn)]), Ok("AKN".into()));
        assert_eq!(replace_release("A", &[('A', Given), ('X', Withdrawn)]), Err(ReleaseError::UnknownNames(vec![3])));
        assert_eq!(replace_release("A", &[('X', Erased)]), Ok("KX".into()));
    }

    #[test]
    fn unidentified_withdrawal_needs_explicit_consent_of_added_people() {
        let withdrawals = Withdrawals { people: BTreeSet::new(), unidentified_count: 1 };
        let add_person = |consent| {
            withdrawals.accept_release(
                &create_sheet(&[('N', consent)]),
                Some(&create_release("A")),
                &create_release("AN"),
            )
        };
        assert_eq!(add_person(Unstated), Err(ReleaseError::PeopleWithoutConsent(['N'].into())));
        assert_eq!(add_person(Given).as_ref(), Ok(&withdrawals));
    }

    #[test]
    fn known_people_are_added_beside_an_unknown_name_and_nobody_is_reinstated() {
        let mut withdrawals = Withdrawals { people: ['K'].into(), unidentified_count: 0 };
        let sheet = create_sheet(&[('A', Withdrawn), ('K', Given), ('X', Withdrawn), ('E', Erased)]);
        withdrawals.add_known_people(&sheet, &create_release("ABK"));
        assert_eq!(String::from_iter(withdrawals.people), "AEK");
    }
}
