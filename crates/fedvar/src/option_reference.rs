//! Generates the manual's page of commands and options, and checks that the committed one is current.

use std::collections::HashMap;
use std::fmt::Write;

use clap::{Arg, Command, CommandFactory};
use itertools::Itertools;

const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/options.md");
/// Only `--help` describes the options of these commands, which are for developers.
const TOOLS: [&str; 4] = ["bench", "history", "site", "synth"];

#[derive(Default)]
struct Page {
    text: String,
    /// The first command that has each option.
    first_commands: HashMap<String, String>,
}

fn format_name(argument: &Arg) -> String {
    let value_name = argument.get_value_names().map_or(String::new(), |names| names.iter().join(" "));
    let name = match argument.get_long() {
        Some(long) if argument.get_action().takes_values() => format!("--{long} {value_name}"),
        Some(long) => format!("--{long}"),
        None => value_name,
    };
    format!("`{}`", name.trim_end())
}

fn format_row(argument: &Arg) -> Option<String> {
    let mut meaning = argument.get_help()?.to_string();
    if let ([default], true) = (argument.get_default_values(), argument.get_action().takes_values()) {
        write!(meaning, " [default: {}]", default.display()).unwrap();
    }
    if let Some(variable) = argument.get_env() {
        write!(meaning, " [`{}`]", variable.display()).unwrap();
    }
    Some(format!("| {} | {} |\n", format_name(argument).replace('|', "\\|"), meaning.replace('|', "\\|")))
}

impl Page {
    fn add_command(&mut self, path: &str, command: &Command) {
        let about = command.get_about().map_or(String::new(), |about| format!("{about}."));
        let is_tool = TOOLS.contains(&command.get_name()) && path.split(' ').count() == 2;
        if is_tool || !command.has_subcommands() || command.get_arguments().next().is_some() {
            write!(self.text, "\n## {path}\n\n{about}").unwrap();
        }
        if is_tool {
            self.text += " `--help` lists its options.\n";
            return;
        }
        self.add_arguments(path, command);
        for subcommand in command.get_subcommands().filter(|subcommand| !subcommand.is_hide_set()) {
            self.add_command(&format!("{path} {}", subcommand.get_name()), subcommand);
        }
    }

    fn add_arguments(&mut self, path: &str, command: &Command) {
        let (mut rows, mut other_names) = (String::new(), Vec::new());
        for argument in command.get_arguments().filter(|argument| !argument.is_hide_set()) {
            match format_row(argument) {
                Some(row) if self.first_commands.entry(row.clone()).or_insert(path.into()) == path => rows += &row,
                _ if argument.get_help_heading() == Some("Connection") => {}
                Some(_) if let Some(long) = argument.get_long() => other_names.push(format!("`--{long}`")),
                _ => other_names.push(format_name(argument)),
            }
        }
        if !other_names.is_empty() {
            let adverb = if rows.is_empty() { "" } else { "also " };
            write!(self.text, " It {adverb}takes {}.", other_names.join(", ")).unwrap();
        }
        if !self.text.ends_with('\n') {
            self.text.push('\n');
        }
        if !rows.is_empty() {
            write!(self.text, "\n| Option | Meaning |\n| --- | --- |\n{rows}").unwrap();
        }
    }
}

#[test]
fn option_reference_is_current() {
    let introduction = "# Commands and options\n\n`scripts/update-reference` generates this page. An option is described \
        where it first occurs. Every command that calls the service takes `--url`, `--token` and `--server-ca-file`.\n";
    let mut page = Page { text: introduction.into(), ..Page::default() };
    page.add_command("fedvar", &crate::Arguments::command());
    if std::env::var_os("FEDVAR_UPDATE_REFERENCE").is_some() {
        std::fs::write(PAGE_PATH, &page.text).unwrap();
    }
    assert!(std::fs::read_to_string(PAGE_PATH).unwrap() == page.text, "run scripts/update-reference");
}
