//! Why a mesh leaks, and what to do about it.

use itertools::Itertools;
use serde::Serialize;

use crate::world::{Receiver, Subject};

/// The first thing that stands between a mesh and promise 4.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// A control planted the leak.
    Planted,
    /// The posts hear more than the stations do.
    BetterReceiver,
    /// Paths are longer or shorter than they look.
    Shadowing,
    /// Rovers alone cannot keep the promise.
    NoFence,
    /// Two meshes have different fences.
    OtherFence,
    /// Fixes are up to this many metres out, which is more than the fence allows for.
    WideFixes(f64),
    /// Radios do not play out their phase.
    SuddenSilence,
}

impl Cause {
    pub(crate) fn of(meshes: &[&Subject]) -> Option<Cause> {
        let fence = |subject: &Subject| Some(subject.cells.as_ref()?.map.fence().clone());
        let cause = |subject: &&Subject| {
            let (conditions, radio) = (&subject.conditions, subject.scenario.impairments);
            Some(match fence(subject) {
                _ if conditions.control.is_some() => Cause::Planted,
                _ if conditions.receiver != Receiver::Packet => Cause::BetterReceiver,
                _ if conditions.reach != 1.0 => Cause::BetterReceiver,
                _ if radio.shadowing > 0.0 => Cause::Shadowing,
                None => Cause::NoFence,
                own if own != fence(meshes[0]) => Cause::OtherFence,
                Some(it) if radio.position_error_m > it.fix_error_m => {
                    Cause::WideFixes(radio.position_error_m)
                }
                _ => conditions.sudden.then_some(Cause::SuddenSilence)?,
            })
        };
        meshes.iter().find_map(cause)
    }

    /// What to do, in words.
    pub(crate) fn advice(self) -> &'static str {
        match self {
            Cause::Planted => "A control planted this leak.",
            Cause::BetterReceiver => {
                "No schedule hides from posts whose receiver is not the stations' own."
            }
            Cause::Shadowing => "No schedule hides under shadowing, with a fence or without.",
            Cause::NoFence => {
                "Rovers alone cannot keep the promise. A fence of relays closes the leak."
            }
            Cause::OtherFence => {
                "The fences differ, and a fence is public. Give both meshes one ground.csv, and lay them again."
            }
            Cause::WideFixes(_) => {
                "Fixes are further out than the fence allows for. A wider margin closes the leak."
            }
            Cause::SuddenSilence => {
                "Use radios that play out the phase whose roll call they answered."
            }
        }
    }

    /// Shell commands that close the leak in the scenarios at `paths`, and audit them again.
    pub(crate) fn commands(self, paths: &[&str]) -> Vec<String> {
        let option = match self {
            Cause::NoFence | Cause::OtherFence => "--fence sides".to_owned(),
            Cause::WideFixes(error_m) => format!("--fix-error {error_m}"),
            _ => return Vec::new(),
        };
        let quoted = |path: &str, ending: &str| {
            let path = format!("{}{ending}", path.trim_end_matches('/'));
            shell_words::quote(&path).into_owned()
        };
        let fenced = |path: &&str| quoted(path, "-fenced");
        let plan = |path: &&str| {
            let (from, to) = (quoted(path, ""), fenced(path));
            format!("quiet-mesh plan {from} {option} --out {to}")
        };
        let all = paths.iter().map(fenced).join(" ");
        let audit = format!(
            "quiet-mesh audit {all} --out {}",
            quoted(paths[0], "-fenced-audit")
        );
        paths.iter().map(plan).dedup().chain([audit]).collect()
    }
}
