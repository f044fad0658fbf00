//! Whether an epoch's fence hides its rovers.

use std::path::Path;

use anyhow::{Result, bail};
use quiet_mesh_scenario::{Flaw, Scenario};
use quiet_mesh_station::Roster;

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
        let shuts_out = last.is_some_and(|last| {
            let has_keys = |it: &Roster, id| it.has_stayed_since(last.epoch, id);
            (last.ids()).any(|id| has_keys(last, id) && !has_keys(roster, id))
        });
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
