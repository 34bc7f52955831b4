//! Extracts the options that affect compilation from the arguments of `cargo test` or `cargo nextest run`.

use std::process::Command;

use lexopt::{Arg, Parser, ValueExt};
use relaysim_build::BuildOptions;

use crate::Result;

pub(crate) fn parse_arguments(arguments: &[String]) -> Result<BuildOptions> {
    let mut options = BuildOptions::default();
    let mut subcommand = add_options(&mut options, arguments)?;
    // Cargo has already rejected an alias that refers to itself.
    while !["test", "nextest"].contains(&subcommand.as_str())
        && let Some(expansion) = expand_alias(&subcommand)?
    {
        subcommand = add_options(&mut options, &expansion)?;
    }
    Ok(options)
}

/// Returns the subcommand. Ignores test filters and unknown options.
fn add_options(options: &mut BuildOptions, arguments: &[String]) -> Result<String> {
    use Arg::{Long, Short, Value};
    let mut parser = Parser::from_args(arguments.iter().take_while(|argument| *argument != "--"));
    let mut subcommand = None;
    while let Some(argument) = parser.next()? {
        match argument {
            Long("manifest-path") => options.manifest_path = Some(parser.value()?.into()),
            Long("package") | Short('p') => options.packages.push(parser.value()?.string()?),
            Long("workspace" | "all") => options.workspace = true,
            Long("exclude") => options.excluded_packages.push(parser.value()?.string()?),
            Long("features") | Short('F') => {
                options.features.push(parser.value()?.string()?);
                // Cargo lists an alias without the quotes around "a dependency/b". No test's name contains a slash.
                let words = parser.values().into_iter().flatten().filter_map(|word| word.into_string().ok());
                options.features.extend(words.filter(|word| word.contains('/')));
            }
            Long("all-features") => options.all_features = true,
            Long("no-default-features") => options.no_default_features = true,
            Long("release") | Short('r') => options.release = true,
            Long("target") => options.target = Some(parser.value()?.string()?),
            Long("target-dir") => options.target_directory = Some(parser.value()?.into()),
            Long("config") => options.config_overrides.push(parser.value()?.string()?),
            Long("offline" | "frozen") => options.offline = true,
            Long("color") | Short('j' | 'Z' | 'C' | 'E' | 'P') => drop(parser.value()?),
            Long(_) => drop(parser.optional_value()),
            Short(_) => {}
            Value(value) => subcommand = subcommand.or(Some(value.string()?)),
        }
    }
    Ok(subcommand.unwrap_or_default())
}

fn expand_alias(name: &str) -> Result<Option<Vec<String>>> {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    let list = String::from_utf8(command.args(["--color=never", "--list"]).output()?.stdout)?;
    let alias = list.lines().filter_map(|line| line.split_once(" alias: ")).find(|(alias, _)| alias.trim() == name);
    Ok(alias.map(|(_, expansion)| expansion.split(' ').map(String::from).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn features_of_dependencies_survive_the_split_of_an_alias() {
        let (mut options, words) = (BuildOptions::default(), "test --features a b dependency/c filter --release");
        add_options(&mut options, &Vec::from_iter(words.split(' ').map(String::from))).unwrap();
        assert!(options.features == ["a", "dependency/c"] && options.release, "{:?}", options.features);
    }

    #[test]
    fn selection_is_extracted_from_other_arguments() {
        let command =
            "nextest run -qprelay -j4 -Epackage(a) --retries=2 -F a/b --test sim filter --features=c -- --workspace";
        let options = parse_arguments(&Vec::from_iter(command.split(' ').map(String::from))).unwrap();
        assert_eq!(options.packages, ["relay"]);
        assert_eq!(options.features, ["a/b", "c"]);
        assert!(!options.workspace && !options.release);
    }
}
