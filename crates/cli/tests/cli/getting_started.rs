//! Runs the commands of the guides, and compares their output with the guides'.

use std::path::Path;
use std::process::Command;

use crate::support::{EXECUTABLE, TestDirectory};
use bursa_server::find_free_base_port;

/// Stops the nodes that the guide started, even if one of its commands fails.
const PRELUDE: &str = "set -e; trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait' EXIT\n";

#[test]
fn the_tutorial_leads_from_an_empty_directory_to_a_clean_audit() {
    assert_guide(include_str!("../../../../docs/tutorial.md"));
}

#[test]
fn the_wallet_guide_leads_from_sign_up_to_a_clean_audit() {
    assert_guide(include_str!("../../../../docs/wallet.md"));
}

fn assert_guide(guide: &str) {
    let (mut script, mut expected_lines) = (PRELUDE.to_owned(), Vec::new());
    let blocks = guide.split("```console\n").skip(1).flat_map(|rest| rest.split("```").next());
    for line in blocks.flat_map(str::lines) {
        match line.strip_prefix("$ ").or(line.strip_prefix("> ")) {
            Some(command) => script.extend([command, "\n"]),
            None => expected_lines.push(line),
        }
    }
    let init = format!("bursa init --base-port {}", find_free_base_port(3).unwrap());
    let script = script.replace("bursa init", &init);

    let directory = TestDirectory::create();
    let binary_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let output = Command::new("bash")
        .args(["-c", &script])
        .current_dir(directory.get_path())
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env_remove("BURSA_CONFIG")
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}\n{}", output.stderr.escape_ascii());

    // In the guide, "..." stands for text that differs between runs.
    let mut rest = &stdout[..];
    for fragment in expected_lines.iter().flat_map(|line| line.split("...")) {
        let (_, after) =
            rest.split_once(fragment).unwrap_or_else(|| panic!("no {fragment:?} in:\n{rest}"));
        rest = after;
    }
    assert!(expected_lines.contains(&"audit      ok"));
}
