//! The `fedvar` command.

fn main() {}
