//! The `--config` option: a TOML file whose keys are the long options of the subcommand.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use toml::{Table, Value};

/// Returns `arguments` with the options that only their `--config` file sets, at the end or before `--`.
pub fn append_file_options(command: Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    // The file can hold a required option. Only `build` passes this setting to nested subcommands.
    let mut command = command.ignore_errors(true);
    command.build();
    let Ok(matches) = command.clone().try_get_matches_from(&arguments) else {
        return Ok(arguments);
    };
    let (mut command, mut matches) = (&command, &matches);
    while let Some((name, inner_matches)) = matches.subcommand() {
        (command, matches) = (command.find_subcommand(name).context("unknown subcommand")?, inner_matches);
    }
    if let Ok(Some(path)) = matches.try_get_one::<PathBuf>("config") {
        let read_options = || convert_table(&std::fs::read_to_string(path)?.parse()?, command, matches);
        let options = read_options().with_context(|| format!("cannot use --config {}", path.display()))?;
        let index = arguments.iter().position(|argument| argument == "--").unwrap_or(arguments.len());
        arguments.splice(index..index, options);
    }
    Ok(arguments)
}

fn convert_table(table: &Table, command: &Command, matches: &ArgMatches) -> Result<Vec<OsString>> {
    let mut options = Vec::new();
    for (key, value) in table {
        let name = key.replace('_', "-");
        let option = command.get_arguments().find(|option| option.get_long() == Some(&name) && name != "config");
        let option = option.with_context(|| format!("key {key:?} is not an option of `{}`", command.get_name()))?;
        if matches.value_source(option.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            match value {
                Value::Boolean(is_set) if !option.get_action().takes_values() => {
                    options.extend(is_set.then(|| format!("--{name}").into()));
                }
                Value::String(text) => options.push(format!("--{name}={text}").into()),
                Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => {
                    options.push(format!("--{name}={value}").into())
                }
                _ => bail!("key {key:?} must be a string, a number, a boolean or a list of these"),
            }
        }
    }
    Ok(options)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    fn list_appended_options(file_text: &str, options: &[&str]) -> Result<Vec<OsString>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, file_text)?;
        let prefix = ["fedvar", "coordinator", "--config", file.path().to_str().unwrap()];
        let arguments: Vec<_> = prefix.iter().chain(options).map(OsString::from).collect();
        Ok(append_file_options(crate::Arguments::command(), arguments.clone())?.split_off(arguments.len()))
    }

    #[test]
    fn command_line_overrides_the_file() {
        let text = "data_directory = '/data'\nlog_format = 'json'\npeers = ['a:1', 'b:1']\nretention_s = 5";
        let expected = ["--data-directory=/data", "--log-format=json", "--peers=a:1", "--peers=b:1"];
        assert_eq!(list_appended_options(text, &["--retention-s", "9"]).unwrap(), expected);
    }

    #[test]
    fn unknown_key_is_named() {
        assert!(format!("{:#}", list_appended_options("lisen = 'x'", &[]).unwrap_err()).contains("\"lisen\""));
    }
}
