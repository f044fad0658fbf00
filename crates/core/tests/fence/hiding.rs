//! Every speaker of a cell reaches the same bare ground. The stations' own plans say who sends and
//! how far. All else is worked out here, from where they truly stand.

use std::collections::BTreeMap;
use std::sync::Arc;

use quiet_mesh_core::{
    Cues, FULL_RANGE, Fence, Fleet, PATH_LOSS_EXPONENT, PhaseKind, Place, Plan, Planner,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{fleet, hairpin, towards};

const ROVERS: usize = 60;

/// The posts along the edge of each transmission.
const POSTS: u32 = 1_000;

/// A way to break the rules.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Control {
    None,
    FixBeyondItsBound,
    SurveyBeyondItsBound,
    OneStepTooQuiet,
    OneStepTooLoud,
    DeadGuardBelievedUp,
}

#[derive(Clone, Copy)]
struct Transmission {
    from: Place,
    reach_m: f64,
}

impl Transmission {
    fn reaches(&self, place: Place) -> bool {
        let (east, north) = (place.x_m - self.from.x_m, place.y_m - self.from.y_m);
        east * east + north * north <= self.reach_m * self.reach_m
    }

    /// Any sliver of ground lies along some edge, so this is where posts go.
    fn edge(self, beyond_m: f64) -> impl Iterator<Item = Place> {
        (0..POSTS).map(move |nth| {
            towards(
                self.from,
                f64::from(nth) / f64::from(POSTS),
                self.reach_m + beyond_m,
            )
        })
    }
}

/// Stations, each with the range in its plan.
type Senders = BTreeMap<usize, u16>;

/// The stations of one run, where they truly are.
struct Scene<'a> {
    fence: &'a Fence,
    control: Control,
    places: Vec<Place>,
    /// Who speaks under each set of covers, at any time. Under none, listeners echo.
    slots: BTreeMap<Senders, Senders>,
    echoes: Vec<Senders>,
}

#[derive(Debug, Default)]
struct Findings {
    speakers: usize,
    /// Those that some post hears without their listener, or the reverse.
    leaks: usize,
    /// Those that their listener cannot hear, or that cannot hear its echo.
    unheard: usize,
}

impl<'a> Scene<'a> {
    /// Up to 30% of the relays are down, rovers miss some of the roll call, and every fix and
    /// survey is out by all of its bound.
    fn play(fleet: &'a Arc<Fleet>, control: Control, rng: &mut SmallRng) -> Self {
        let fence = fleet.fence().unwrap().fence();
        let relays = fence.relays.len();
        let times = |broken| if control == broken { 4.0 } else { 1.0 };
        let survey_m = fence.survey_error_m * times(Control::SurveyBeyondItsBound);
        let fix_m = fence.fix_error_m * times(Control::FixBeyondItsBound);
        let down = *[0.0, 0.05, 0.3].choose(rng).unwrap();
        let answered: Vec<usize> = (0..relays).filter(|_| !rng.random_bool(down)).collect();
        let mut guards = answered.iter().filter(|&&it| !fence.relays[it].listens());
        let dead = guards
            .nth(5)
            .filter(|_| control == Control::DeadGuardBelievedUp);

        let (key, mut places, mut plans) = (rng.random(), Vec::new(), Vec::new());
        for id in 0..relays + ROVERS {
            let mut cues = Cues {
                contends: true,
                ..Cues::default()
            };
            let fix = match fence.relays.get(id) {
                Some(relay) => relay.place,
                None => {
                    let near = fence.relays.choose(rng).unwrap().place;
                    towards(
                        near,
                        rng.random(),
                        rng.random_range(0.0..0.6) * fence.range_m,
                    )
                }
            };
            places.push(towards(
                fix,
                rng.random(),
                if id < relays { survey_m } else { fix_m },
            ));
            if id < relays && (!answered.contains(&id) || dead == Some(&id)) {
                continue;
            }
            let missed = *[0.0, 0.2].choose(rng).unwrap();
            cues.up = answered
                .iter()
                .copied()
                .filter(|_| !rng.random_bool(missed))
                .collect();
            cues.heard = cues.up.iter().map(|&it| (it, it as u64)).collect();
            cues.heard
                .retain(|&(it, _)| fence.relays[it].place.distance(fix) < fence.range_m);
            plans.push((id, entries_of(fleet, id, &key, fix, cues)));
        }

        let (mut slots, mut echoes) = (BTreeMap::<_, Senders>::new(), Vec::new());
        for slot in 0..plans[0].1.len() {
            let senders = |speaking: bool| -> Senders {
                let sent = plans.iter().map(|(id, plan)| (*id, plan[slot]));
                let sent = sent.filter(|(_, (range, speaks))| *range > 0 && *speaks == speaking);
                sent.map(|(id, (range, _))| (id, range)).collect()
            };
            let (covers, speakers) = (senders(false), senders(true));
            if covers.is_empty() && speakers.keys().all(|&it| it < relays) {
                echoes.push(speakers);
            } else {
                slots.entry(covers).or_default().extend(speakers);
            }
        }
        Scene {
            fence,
            control,
            places,
            slots,
            echoes,
        }
    }

    /// A radio rounds its power down to a step.
    fn transmission(&self, (&id, &range): (&usize, &u16)) -> Transmission {
        let step = self.fence.power_step_db / (10.0 * PATH_LOSS_EXPONENT);
        let (full_m, slip) = match self.control {
            _ if id < self.fence.relays.len() => (self.fence.relay_range_m, 0.0),
            Control::OneStepTooQuiet => (self.fence.range_m, -1.0),
            Control::OneStepTooLoud => (self.fence.range_m, 1.0),
            _ => (self.fence.range_m, 0.0),
        };
        let mut share = f64::from(range) / f64::from(FULL_RANGE);
        if step > 0.0 {
            share = 10_f64.powf(step * ((share.log10() / step).floor() + slip));
        }
        Transmission {
            from: self.places[id],
            reach_m: share * full_m,
        }
    }

    fn judge(&self, findings: &mut Findings) {
        for (covers, speakers) in &self.slots {
            let covers: Vec<_> = covers.iter().map(|it| self.transmission(it)).collect();
            let is_bare = |post: &Place| !covers.iter().any(|it| it.reaches(*post));
            let edges = covers.iter().flat_map(|it| it.edge(0.001));
            let posts: Vec<Place> = edges.filter(is_bare).collect();
            let relays = self.fence.relays.len();
            let listeners = speakers
                .range(..relays)
                .map(|it| (*it.0, self.transmission(it)));
            let listeners: Vec<_> = listeners.collect();
            for rover in speakers.range(relays..).map(|it| self.transmission(it)) {
                findings.speakers += 1;
                let Some(&(id, listener)) = listeners.iter().find(|it| rover.reaches(it.1.from))
                else {
                    findings.leaks += 1;
                    continue;
                };
                let edges = [rover, listener].into_iter().flat_map(|it| it.edge(-0.001));
                let mut posts = posts.iter().copied().chain(edges.filter(is_bare));
                let calls = |post| listeners.iter().filter(|it| it.1.reaches(post)).count();
                let tells = |post| {
                    rover.reaches(post) != listener.reaches(post)
                        || rover.reaches(post) && calls(post) > 1
                };
                findings.leaks += usize::from(posts.any(tells));

                let echoes = self.echoes.iter().find(|it| it.contains_key(&id)).unwrap();
                let heard = echoes
                    .iter()
                    .filter(|&it| self.transmission(it).reaches(rover.from));
                let hears_echo = heard.map(|it| *it.0).eq([id]);
                findings.unheard += usize::from(!is_bare(&listener.from) || !hears_echo);
            }
        }
    }
}

/// A station's range in each slot for entries, and whether it speaks there.
fn entries_of(
    fleet: &Arc<Fleet>,
    id: usize,
    key: &[u8; 32],
    fix: Place,
    mut cues: Cues,
) -> Vec<(u16, bool)> {
    let (mut planner, mut plan) = (Planner::cells(fleet, id as u16, id as u64), Plan::default());
    planner.start_run(key);
    let blocks = (0..fleet.timing().blocks_per_run()).map(|it| fleet.timing().block(it));
    let mut slots = Vec::new();
    for block in blocks.filter(|it| it.kind == PhaseKind::Entries) {
        cues.block = block.index;
        planner.plan_cued(block.index, Some(fix), Some(&cues), &mut plan);
        let range = |slot: u32| plan.ranges.get(slot as usize).copied().unwrap_or(0);
        slots.extend((0..block.slots as u32).map(|it| (range(it), plan.speak.contains(&it))));
    }
    slots
}

fn findings(fence: Fence, control: Control, runs: usize) -> Findings {
    let (fleet, mut rng) = (fleet(fence, ROVERS).unwrap(), SmallRng::seed_from_u64(1));
    let mut findings = Findings::default();
    (0..runs).for_each(|_| Scene::play(&fleet, control, &mut rng).judge(&mut findings));
    findings
}

fn surveyed(fence: Fence) -> Fence {
    Fence {
        survey_error_m: 2.0,
        ..fence
    }
}

#[test]
fn every_speaker_reaches_the_same_bare_ground_as_its_listener() {
    let straight = || Fence::straight(1_200.0, 250.0, 0);
    let fences = [
        ("straight", straight()),
        ("surveyed", surveyed(straight())),
        ("hairpin", surveyed(hairpin())),
        (
            "masts",
            Fence {
                relay_range_m: 500.0,
                ..hairpin()
            },
        ),
        (
            "any power",
            Fence {
                power_step_db: 0.0,
                fix_error_m: 0.0,
                ..hairpin()
            },
        ),
        (
            "coarse steps",
            Fence {
                power_step_db: 4.0,
                power_span_db: 20.0,
                ..straight()
            },
        ),
        (
            "poor fixes",
            Fence {
                fix_error_m: 20.0,
                ..straight()
            },
        ),
        ("long range", Fence::straight(20_000.0, 4_000.0, 0)),
    ];
    for (name, fence) in fences {
        let found = findings(fence, Control::None, 30);
        println!("{name}: {found:?}");
        assert!(
            found.speakers > 300 && found.leaks == 0 && found.unheard == 0,
            "{name}: {found:?}"
        );
    }
}

#[test]
fn each_breach_of_the_rules_leaks() {
    for control in [
        Control::FixBeyondItsBound,
        Control::SurveyBeyondItsBound,
        Control::OneStepTooQuiet,
        Control::OneStepTooLoud,
        Control::DeadGuardBelievedUp,
    ] {
        let found = findings(surveyed(Fence::straight(1_200.0, 250.0, 0)), control, 30);
        println!("{control:?}: {found:?}");
        assert!(found.leaks > 0, "{control:?}: {found:?}");
    }
}
