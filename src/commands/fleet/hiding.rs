//! Whether an epoch's fence hides its rovers.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use quiet_mesh_scenario::{Flaw, Scenario};
use quiet_mesh_station::Roster;

const UNFENCED: &str = "this fleet has no fence. A post then hears nothing where no rover is in \
    range, so posts can tell which ground the rovers are on. Well-placed ones also find where the \
    mesh is dense or narrow, and which rovers are down, and what they learn adds up over runs.";

const ADD_GUARDS: &str = "Put relays back where any have gone, or put a guard about a range and a half \
    outside the floor near each of those places. Survey each as `new` for `quiet-mesh fleet move --built`, \
    which says where more are needed.";

/// Judges the fence that the stations of `roster` will play, on the floor of `scenario`, and returns
/// the warnings.
///
/// Given the scenario's folder as `may_refuse`, it fails on a flaw that the `last` epoch did not have.
/// A thief must always be shut out, so an epoch that takes hardware away never fails for its relays.
pub(super) fn check_hiding(
    scenario: &Scenario,
    roster: &Roster,
    last: Option<&Roster>,
    may_refuse: Option<&Path>,
) -> Result<Vec<String>> {
    let flaws_of = |it: &Roster| (it.fence.as_ref()).map_or_else(Vec::new, |it| scenario.flaws(it));
    let flaws = flaws_of(roster);
    if let Some(folder) = may_refuse.filter(|_| !flaws.is_empty()) {
        let old = last.map_or_else(Vec::new, flaws_of);
        let shuts_out = last.is_some_and(|it| roster.shuts_out_hardware_of(it));
        let is_taken = |flaw: &&Flaw| {
            shuts_out && matches!(flaw, Flaw::Exposed { .. })
                || old.iter().any(|it| it.is_as_bad_as(flaw))
        };
        if let Some(flaw) = flaws.iter().find(|it| !is_taken(it)) {
            let cure = (flaw.cure()).map_or(String::new(), |options| {
                let path = folder.display();
                format!("To mend it: quiet-mesh plan {path}{options} --out FOLDER\n")
            });
            bail!("{flaw}\n{cure}To take it as it is, say --unfenced");
        }
    }
    let warning = |flaw: Flaw| match flaw {
        Flaw::Exposed { .. } => format!("{flaw} {ADD_GUARDS}"),
        _ => flaw.to_string(),
    };
    Ok(flaws.into_iter().map(warning).collect())
}

/// Fails if `roster`, from the scenario in `folder`, is the fleet's first with no fence, unless that `is_meant`.
pub(super) fn check_is_fenced(
    roster: &Roster,
    last: Option<&Roster>,
    folder: &Path,
    is_meant: bool,
) -> Result<Option<String>> {
    let loses_it = !is_fenced(roster) && last.is_none_or(is_fenced);
    ensure!(
        is_meant || !loses_it,
        "{UNFENCED}\nTo get a fence: quiet-mesh plan {} --out FOLDER\nTo do without, say --unfenced",
        folder.display()
    );
    Ok(loses_it.then(|| UNFENCED.into()))
}

pub(super) fn is_fenced(roster: &Roster) -> bool {
    roster.fence.is_some() || roster.lost_cover().is_some()
}
