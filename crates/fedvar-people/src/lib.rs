//! The rules that protect the people of a dataset. They are pure functions, without I/O and without sample names.

pub mod withdrawal;
