//! The rules that a dataset's sample sheet is subject to, as pure functions: who is withdrawn, and which of the other
//! people's values a query can see.
//!
//! ```
//! use fedvar_people::{ColumnTypes, PeopleTable};
//!
//! let mut table = PeopleTable::new(["sex", "ancestry"], &ColumnTypes::new());
//! for (person, ancestry) in (0..).zip(["AFR", "AFR", "EAS", "EUR"]) {
//!     table.add_person(person, ["female", ancestry]);
//! }
//! let (table, changed_counts) = table.generalize(2, |_| ());
//! assert_eq!(changed_counts, [0, 2]);
//! assert!(table.iter_values(1).eq(["AFR"]));
//! ```

mod cell;
pub mod column;
mod condition;
mod generalize;
pub mod hierarchy;
mod table;
#[cfg(test)]
mod tests;
pub mod withdrawal;

pub use column::{ColumnType, ColumnTypes};
pub use condition::{Condition, Truth};
pub use hierarchy::{Hierarchy, Ontology, TermDefinition};
pub use table::{GroupValues, PeopleTable};
