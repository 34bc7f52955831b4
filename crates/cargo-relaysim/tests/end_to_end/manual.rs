//! The examples and links of `README.md` and `docs/`.

use crate::fixture::{Project, TRACING_DEPENDENCY, format_package, get_repository_root, run_command};
use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{env, fs};

#[derive(Default)]
struct Page {
    path: PathBuf,
    /// The language and text of each fenced block.
    code_blocks: Vec<(String, String)>,
    links: Vec<String>,
    anchors: Vec<String>,
}

/// The README is first.
static PAGES: LazyLock<Vec<Page>> = LazyLock::new(|| {
    let paths = fs::read_dir(get_repository_root().join("docs")).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "md"));
    [get_repository_root().join("README.md")].into_iter().chain(paths).map(parse_page).collect()
});

fn parse_page(path: PathBuf) -> Page {
    let markdown = fs::read_to_string(&path).unwrap();
    let (mut page, mut language, mut text) = (Page { path, ..Page::default() }, String::new(), String::new());
    for event in Parser::new_ext(&markdown, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                page.links.push(dest_url.to_string())
            }
            Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(name))) => {
                (language, text) = (name.to_string(), String::new())
            }
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text += &part,
            Event::End(TagEnd::CodeBlock) => page.code_blocks.push((std::mem::take(&mut language), text.clone())),
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|character| character.is_alphanumeric() || " -_".contains(character));
                page.anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    page
}

/// Returns each block of `language`, with an identifier that names its page.
fn list_examples(language: &str) -> Vec<(String, &'static str)> {
    let mut examples = Vec::new();
    for page in &*PAGES {
        let page_name = page.path.file_stem().unwrap().to_string_lossy().to_lowercase().replace('-', "_");
        let blocks = page.code_blocks.iter().filter(|block| block.0 == language).enumerate();
        examples.extend(blocks.map(|(index, (_, text))| (format!("{page_name}_{index}"), text.as_str())));
    }
    assert!(!examples.is_empty(), "the manual has no {language} block");
    examples
}

/// Completes an example that is only a part of a set-up function.
fn format_example_test(example: &str) -> String {
    if example.contains("#[relaysim::test") {
        return example.replace("/* ... */", "add_relays(sim); add_viewers(sim);");
    }
    let adds_relay = example.contains("add_program(") || example.contains("add_host(") && !example.contains("Redis");
    let relays = if adds_relay { "" } else { "add_relays(sim);" };
    let viewers = if example.contains("add_client(") { "" } else { "add_viewers(sim);" };
    let state = "let leaders = Rc::new(RefCell::new([\"edge-0\"]));";
    format!("#[relaysim::test]\nfn example(sim: &mut Sim) {{\n{state} {relays} {viewers}\n{example}}}\n")
}

#[test]
fn rust_examples_and_schedules_pass_under_the_nightly_script() {
    let project = Project::new("manual");
    project.append_to_file("Cargo.toml", TRACING_DEPENDENCY);
    let services_directory = get_repository_root().join("crates/relaysim-services");
    project.append_to_file("Cargo.toml", &format!("relaysim-services.path = {services_directory:?}\n"));
    project.append_to_file("Cargo.toml", "[lib]\nname = \"relay\"\n");
    project.write_file("src/lib.rs", include_str!("sources/manual_library.rs"));
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\nprograms = [\"relay\"]\n");
    let main = "#[tokio::main] async fn main() { relay::run(std::env::args().nth(2).unwrap().leak()).await.unwrap() }";
    project.write_file("src/bin/relay.rs", main);
    project.write_file("config/relay.toml", "").write_file("tests/sim.rs", include_str!("sources/manual_prelude.rs"));
    let examples = list_examples("rust");
    for (name, example) in &examples {
        let module = format!("mod {name} {{\nuse super::*;\n{}}}\n", format_example_test(example));
        project.append_to_file("tests/sim.rs", &module);
    }

    let (_, script) = list_examples("sh").into_iter().find(|(name, _)| name == "ci_0").unwrap();
    let cli_directory = Path::new(env!("CARGO_BIN_EXE_cargo-relaysim")).parent().unwrap();
    let mut command = project.create_command("sh", &["-c", script, "nightly", "--message-format=json"]);
    command.env("SEED_COUNT", "3").env("PATH", format!("{}:{}", cli_directory.display(), env::var("PATH").unwrap()));
    let verdicts = run_command(&mut command).assert_passed(3 * (examples.len() + 1)).parse_verdicts();
    assert!(project.read_file("nightly/junit.xml").contains("viewer_survives_faults"));

    let executable = format!("--executable=nightly/builds/{}", verdicts[0]["build_id"].as_str().unwrap());
    for (name, schedule) in list_examples("toml").into_iter().filter(|(_, text)| is_schedule(text)) {
        project.write_file(&name, schedule);
        let output = project.run_campaign(&["schedule_target", &executable, "--seeds=0", "--schedule", &name]);
        assert_eq!(output.assert_passed(1).parse_verdicts()[0]["fault_count"], schedule.matches("[[fault]]").count());
    }
}

/// Follows the blocks of the tutorial in order. [`Project::new`] replaces its `sh` block, to share compiled dependencies.
#[test]
fn tutorial_leads_from_a_failure_to_its_fix() {
    let project = Project::new("manual-tutorial");
    project.append_to_file("Cargo.toml", "[lib]\nname = \"directory\"\n");
    let mut exit_codes = Vec::new();
    for (language, text) in parse_page(get_repository_root().join("docs/tutorial.md")).code_blocks {
        if let Some(path) = language.strip_prefix("rust write=") {
            project.write_file(path, text);
        } else if let Some(path) = language.strip_prefix("rust append=") {
            project.append_to_file(path, &text);
        } else if language == "console" {
            exit_codes.extend(text.split("$ ").skip(1).map(|transcript| check_transcript(&project, transcript)));
        }
    }
    // Only the first campaign with faults fails, and the regression test before the fix.
    assert_eq!(exit_codes, [0, 1, 0, 0, 0, 0, 1, 0, 0]);
}

/// Runs the command on the first line of `transcript`, compares its output with the others, and returns its exit code.
///
/// Seeds, times and paths depend on the build, so a line is compared only up to its first digit or period.
fn check_transcript(project: &Project, transcript: &str) -> i32 {
    let (command, expected_output) = transcript.split_once('\n').unwrap();
    let bundles = fs::read_dir(project.root.join(".relaysim/failures")).into_iter().flatten();
    let bundle_path = bundles.map(|entry| entry.unwrap().path().display().to_string()).min().unwrap_or_default();
    let arguments = command.split_once("relaysim ").unwrap().1.split(' ');
    let arguments = arguments.map(|argument| if argument.starts_with(".relaysim/") { &bundle_path } else { argument });
    let mut output = project.run_relaysim(&arguments.collect::<Vec<_>>());
    for line in expected_output.lines() {
        let prefix = line.split(|character: char| character.is_numeric() || character == '.').next().unwrap();
        output = output.assert_contains(prefix.trim());
    }
    output.exit_code.unwrap()
}

fn is_schedule(text: &str) -> bool {
    text.contains("[[fault]]")
}

#[test]
fn manifest_examples_build_without_unused_keys() {
    let project = Project::new("manual-manifest");
    for (name, example) in list_examples("toml").into_iter().filter(|(_, text)| !is_schedule(text)) {
        if example.starts_with("[[cause]]") {
            assert_eq!(example.parse::<relaysim_report::KnownFailures>().unwrap().causes.len(), 1);
            continue;
        }
        project.write_file("Cargo.toml", format_package("manual-manifest") + example);
        let profile = if example.contains("[profile.relaysim") { "relaysim" } else { "dev" };
        let output = project.run_cargo(&["build", "--profile", profile]).assert_exit_code(0);
        assert!(!output.stderr.contains("unused manifest key"), "{name}: {}", output.stderr);
    }
}

#[test]
fn relative_links_resolve() {
    let mut broken_links = Vec::new();
    for page in &*PAGES {
        for link in page.links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.path.clone() } else { page.path.with_file_name(file) };
            if !target.exists() || !(anchor.is_empty() || parse_page(target).anchors.iter().any(|name| name == anchor))
            {
                broken_links.push((&page.path, link));
            }
        }
    }
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
fn manual_links_to_every_example() {
    let page = parse_page(get_repository_root().join("docs/examples.md"));
    for entry in fs::read_dir(get_repository_root().join("examples")).unwrap() {
        let directory = Path::new("../examples").join(entry.unwrap().file_name());
        let is_linked = page.links.iter().any(|link| Path::new(link).starts_with(&directory));
        assert!(is_linked, "docs/examples.md does not link to {}", directory.display());
    }
}

#[test]
fn readme_links_to_every_page() {
    for page in &PAGES[1..] {
        let link = page.path.strip_prefix(get_repository_root()).unwrap().display().to_string();
        assert!(PAGES[0].links.contains(&link), "README.md does not link to {link}");
    }
}
