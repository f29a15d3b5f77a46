//! The `--tuning` option.

use anyhow::{Context, Result};
use fedvar_protocol::tuning::Tuning;
use serde_json::Value;

#[derive(Clone, clap::Args)]
pub struct TuningArguments {
    /// Selects an alternative design. The option can be repeated.
    #[arg(long = "tuning", value_name = "SECTION.NAME=VALUE")]
    pub assignments: Vec<String>,
}

impl TuningArguments {
    pub fn build_tuning(&self) -> Result<Tuning> {
        self.assignments.iter().try_fold(Tuning::default(), |tuning, assignment| {
            apply_assignment(&tuning, assignment).with_context(|| format!("invalid --tuning {assignment}"))
        })
    }
}

/// The value is JSON, or a string without quotes.
fn apply_assignment(tuning: &Tuning, assignment: &str) -> Result<Tuning> {
    let (path, text) = assignment.split_once('=').context("expected SECTION.NAME=VALUE")?;
    let (section, name) = path.split_once('.').context("expected SECTION.NAME=VALUE")?;
    let mut document = serde_json::to_value(tuning)?;
    document[section][name] = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
    Ok(serde_json::from_value(document)?)
}
