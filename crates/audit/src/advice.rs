//! Why a mesh leaks, and what to do about it.

use itertools::Itertools;
use quiet_mesh_core::fence::Design;
use quiet_mesh_scenario::Channel;
use serde::Serialize;

use crate::world::{Receiver, Subject};

/// A thing that stands between a mesh and promise 4.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    Planted,
    /// On the scenario's channel powers add, so no cover hides a rover.
    PowersAdd,
    BetterReceiver,
    /// Paths are longer or shorter than they look.
    Shadowing,
    /// There is a fence, and the schedule is not `cells`.
    OtherSchedule,
    NoFence,
    OtherFence,
    /// Fixed stations are moved, or their powers drift.
    UnsteadyFence,
    /// More fixed stations lose power after a roll call than the fence is laid for.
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
            _ if scenario.impairments.channel == Channel::Sinr => Cause::PowersAdd,
            _ if conditions.receiver != Receiver::Packet => Cause::BetterReceiver,
            _ if scenario.impairments.deaf_db != 0.0 => Cause::BetterReceiver,
            _ if scenario.has_fence() && subject.fenced.is_none() => Cause::OtherSchedule,
            _ => return None,
        })
    }

    pub(crate) fn advice(self) -> &'static str {
        match self {
            Cause::Planted => "A control planted this leak.",
            Cause::PowersAdd => Channel::SINR_EXPOSURE,
            Cause::BetterReceiver => {
                "These posts' receiver is not the rovers'. Only against deafer ones can a fence be laid, with `plan --deaf-posts`."
            }
            Cause::Shadowing => {
                "Shadowing leaves spots that every cover misses, and posts that find them hear rovers. `plan` lays a fence with a margin for that."
            }
            Cause::OtherSchedule => "A fence hides only on the schedule `cells`.",
            Cause::NoFence => {
                "Rovers alone cannot keep the promise. A fence of relays closes the leak."
            }
            Cause::OtherFence => {
                "A fence is public, so it must be the same for both meshes. Give both one ground.csv before you lay it."
            }
            Cause::UnsteadyFence => {
                "A fixed station that is moved, or whose power drifts, can bare rovers. Survey it again."
            }
            Cause::SuddenSilence => {
                "Fixed stations that lose power bare the rovers near them, unless the fence is laid for three such."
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
        let lacks_one = meshes.iter().any(|it| it.fenced.is_none());
        let differs = |other: &&Subject| match lacks_one {
            // With no ground, a fence is laid around the rovers.
            true => first.ground.is_none() || first.ground != other.scenario.ground,
            false => first.fence() != other.scenario.fence(),
        };
        let any_fenced =
            |is: fn(&Subject) -> bool| meshes.iter().any(|it| it.fenced.is_some() && is(it));
        let is_unsteady = |it: &Subject| it.fenced.iter().any(|it| !it.1.is_steady());
        let is_sudden =
            |it: &Subject| it.conditions.sudden && it.scenario.design().k < Design::default().k;
        let causes = [
            lacks_one.then_some(Cause::NoFence),
            others.iter().any(differs).then_some(Cause::OtherFence),
            any_fenced(|it| it.scenario.impairments.shadowing > 0.0).then_some(Cause::Shadowing),
            any_fenced(is_unsteady).then_some(Cause::UnsteadyFence),
            any_fenced(is_sudden).then_some(Cause::SuddenSilence),
        ];
        causes.into_iter().flatten().collect()
    }

    pub(crate) fn causes(&self) -> impl Iterator<Item = Cause> {
        self.cause.iter().chain(&self.further_causes).copied()
    }

    /// Shell commands that close the leak in the scenarios at `paths`, and audit them again.
    pub(crate) fn commands(&self, paths: &[&str]) -> Vec<String> {
        let option = |cause| match cause {
            Cause::NoFence | Cause::OtherFence | Cause::Shadowing => Some("--fence new"),
            Cause::SuddenSilence => Some("--rule muffled --k 3"),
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
