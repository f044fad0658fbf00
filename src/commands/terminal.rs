//! What every command's output needs.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{Algorithm, Catalog};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::OperatorFolder;

/// Prints a line on stdout. A reader that has gone, as `head` does, is no error.
pub fn print(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        printed => printed,
    }
}

/// A user's text as it was given, less what could steer a terminal or reorder the rest of the line.
pub fn inert(text: &str) -> String {
    String::from_iter(text.chars().map(|it| {
        match it.is_control() || matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            true => it.escape_default().to_string(),
            false => it.to_string(),
        }
    }))
}

/// The same between quotes, which it cannot end.
pub fn quoted(text: &str) -> String {
    format!(
        "\"{}\"",
        inert(&text.replace('\\', r"\\").replace('"', "\\\""))
    )
}

/// Keeps a spreadsheet from running text as a formula.
pub fn as_text(text: &str) -> String {
    let guard = |part: &str| {
        let is_formula = part
            .trim_start()
            .trim_start_matches('"')
            .starts_with(['=', '+', '-', '@']);
        match part.starts_with(['\t', '\r']) || is_formula {
            true => format!("'{part}"),
            false => part.to_owned(),
        }
    };
    // In much of Europe, a spreadsheet begins a cell at each semicolon.
    Vec::from_iter(text.split(';').map(guard)).join(";")
}

/// "1 post" or "2 posts".
pub fn counted(count: impl Display, noun: &str) -> String {
    match count.to_string() {
        one if one == "1" => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

/// A survey's scenario, once its warnings are on stderr.
pub fn warned(survey: Survey) -> Scenario {
    for warning in &survey.warnings {
        eprintln!("warning: {warning}");
    }
    survey.scenario
}

/// Reads a scenario folder, shows its warnings, and looks up its algorithms.
pub fn open_scenario(folder: &Path, catalog: &Catalog) -> Result<(Scenario, Arc<dyn Algorithm>)> {
    let mut scenario = warned(Survey::of_folder(folder, Some(catalog))?);
    let algorithm = scenario.algorithm(catalog)?;
    Ok((scenario, algorithm))
}

/// An epoch's scenario keeps a retired relay's place, for new hardware to take. If `folder` is one, this
/// leaves out those that the epoch's roster has retired, and says whether there were any.
pub fn drop_retired_relays(folder: &Path, scenario: &mut Scenario) -> bool {
    let folder = folder.canonicalize().unwrap_or_default();
    let epoch = (folder.parent()).filter(|_| folder.ends_with(OperatorFolder::SCENARIO));
    let Some(Ok(epoch)) = epoch.map(OperatorFolder::open) else {
        return false;
    };
    let gone = scenario.retire_from_fence(epoch.roster.retired.iter().copied());
    if !gone.is_empty() {
        eprintln!(
            "warning: this epoch has retired relays {gone:?}, so the fence is taken without them"
        );
    }
    !gone.is_empty()
}

/// A scenario with the fence that stands, to be audited.
pub fn open_as_it_stands(folder: &Path, catalog: &Catalog) -> Result<Scenario> {
    let mut scenario = open_scenario(folder, catalog)?.0;
    if drop_retired_relays(folder, &mut scenario) {
        scenario.fit_fence()?;
    }
    Ok(scenario)
}

#[test]
fn a_text_keeps_its_marks_and_loses_its_controls() {
    assert_eq!(quoted("लौटें ⚠️"), "\"लौटें ⚠️\"");
    assert_eq!(quoted("\"\n\u{9b}\u{202e}"), r#""\"\n\u{9b}\u{202e}""#);
}
