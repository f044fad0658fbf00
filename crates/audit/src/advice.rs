//! Why a mesh leaks, and what to do about it.

use itertools::Itertools;
use quiet_mesh_core::MAX_SPARES;
use serde::Serialize;

use crate::world::{Receiver, Subject};

/// A thing that stands between a mesh and promise 4.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// A control planted the leak.
    Planted,
    /// The posts hear more than the stations do.
    BetterReceiver,
    /// Paths are longer or shorter than they look.
    Shadowing,
    /// There is a fence, and the schedule is not `cells`.
    OtherSchedule,
    /// Rovers alone cannot keep the promise.
    NoFence,
    /// Two meshes have different fences.
    OtherFence,
    /// Fixes are up to this many metres out, which is more than the fence allows for.
    WideFixes(f64),
    /// Relays lose power, and some have too few spares.
    SuddenSilence,
}

/// All that is known of why meshes leak.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Diagnosis {
    /// The first thing in the way of promise 4.
    pub cause: Option<Cause>,
    /// What must be mended besides.
    pub further_causes: Vec<Cause>,
    /// The options that an audit of the mended meshes must keep, such as those that placed the posts.
    #[serde(skip)]
    pub options: Vec<String>,
}

impl Cause {
    /// A cause that no fence would mend.
    fn past_mending(subject: &Subject) -> Option<Cause> {
        let (conditions, scenario) = (&subject.conditions, &subject.scenario);
        Some(match () {
            _ if conditions.control.is_some() => Cause::Planted,
            _ if conditions.receiver != Receiver::Packet => Cause::BetterReceiver,
            _ if conditions.reach != 1.0 => Cause::BetterReceiver,
            _ if scenario.impairments.shadowing > 0.0 => Cause::Shadowing,
            _ if scenario.has_fence() && subject.cells.is_none() => Cause::OtherSchedule,
            _ => return None,
        })
    }

    /// What to do, in words.
    pub(crate) fn advice(self) -> &'static str {
        match self {
            Cause::Planted => "A control planted this leak.",
            Cause::BetterReceiver => {
                "No schedule hides from posts whose receiver is not the stations' own."
            }
            Cause::Shadowing => "No schedule hides under shadowing, with a fence or without.",
            Cause::OtherSchedule => "A fence hides only on the schedule `cells`.",
            Cause::NoFence => {
                "Rovers alone cannot keep the promise. A fence of relays closes the leak."
            }
            Cause::OtherFence => {
                "A fence is public, so it must be the same for both meshes. Give both one ground.csv before you lay it."
            }
            Cause::WideFixes(_) => {
                "Fixes are further out than the fence allows for, so it needs a wider margin."
            }
            Cause::SuddenSilence => {
                "A relay that loses power bares the rovers near it, unless it has two spares."
            }
        }
    }
}

impl Diagnosis {
    pub(crate) fn of(meshes: &[&Subject]) -> Self {
        let mut causes = match meshes.iter().find_map(|it| Cause::past_mending(it)) {
            Some(cause) => vec![cause],
            None => Self::of_fences(meshes),
        }
        .into_iter();
        Diagnosis {
            cause: causes.next(),
            further_causes: causes.collect(),
            options: Vec::new(),
        }
    }

    fn of_fences(meshes: &[&Subject]) -> Vec<Cause> {
        let (first, others) = (&meshes[0].scenario, &meshes[1..]);
        let lacks_one = meshes.iter().any(|it| it.cells.is_none());
        let differs = |other: &&Subject| match lacks_one {
            // With no ground, a fence is laid around the rovers.
            true => first.ground.is_none() || first.ground != other.scenario.ground,
            false => first.fence() != other.scenario.fence(),
        };
        let wide_fixes = (meshes.iter().map(|it| &it.scenario))
            .filter(|it| it.impairments.position_error_m > it.fix_error_m())
            .map(|it| it.impairments.position_error_m);
        let lacks_spares = |it: &Subject| {
            it.cells
                .iter()
                .any(|it| it.map.spares().relays_lacking() > 0)
        };
        let is_sudden = meshes
            .iter()
            .any(|it| it.conditions.sudden && lacks_spares(it));
        let causes = [
            lacks_one.then_some(Cause::NoFence),
            others.iter().any(differs).then_some(Cause::OtherFence),
            wide_fixes.reduce(f64::max).map(Cause::WideFixes),
            is_sudden.then_some(Cause::SuddenSilence),
        ];
        causes.into_iter().flatten().collect()
    }

    pub(crate) fn causes(&self) -> impl Iterator<Item = Cause> {
        self.cause.iter().chain(&self.further_causes).copied()
    }

    /// Shell commands that close the leak in the scenarios at `paths`, and audit them again.
    pub(crate) fn commands(&self, paths: &[&str]) -> Vec<String> {
        let option = |cause| match cause {
            Cause::NoFence | Cause::OtherFence => Some("--fence sides".to_owned()),
            Cause::WideFixes(error_m) => Some(format!("--fix-error {error_m}")),
            Cause::SuddenSilence => Some(format!("--spares {MAX_SPARES}")),
            _ => None,
        };
        let options = self.causes().filter_map(option).dedup().join(" ");
        if options.is_empty() {
            return Vec::new();
        }
        let quoted = |path: &str, ending: &str| {
            let path = format!("{}{ending}", path.trim_end_matches('/'));
            shell_words::quote(&path).into_owned()
        };
        let fenced = |path: &&str| quoted(path, "-fenced");
        let plan = |path: &&str| {
            let (from, to) = (quoted(path, ""), fenced(path));
            format!("quiet-mesh plan {from} {options} --out {to}")
        };
        let kept = self.options.iter().map(|it| shell_words::quote(it).into());
        let audit = format!(
            "quiet-mesh audit {} --out {}",
            paths.iter().map(fenced).chain(kept).join(" "),
            quoted(paths[0], "-fenced-audit")
        );
        paths.iter().map(plan).dedup().chain([audit]).collect()
    }
}
