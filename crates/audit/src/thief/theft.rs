//! One theft: two runs of the real protocol, and the clues that some keys find in the second.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_core::fence::transport::{Overheard, Overhearing};
use quiet_mesh_core::{Catalog, Fleet, Input, Keys, Order, OrderId, Place, Run, Slot, StationId};
use quiet_mesh_scenario::{Post, Scenario, generate};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Probe, Setup, Sim, player};
use rand::prelude::*;

use crate::POSTS;

const NEARER: &str = "Which of two rovers on one side, beyond the stretch, is nearer?";
pub(super) const QUESTIONS: [(&str, &str); 5] = [
    ("tally", "Which of two rovers has found more?"),
    ("sum", "Which of two fleets has found more?"),
    ("coordinator", "Which of two rovers is the coordinator?"),
    ("order", "Which of two fleets was told to advance?"),
    ("place", NEARER),
];

/// In reaches. A relay's squares end within 1.7, and a listener's reports carry half a reach further.
const STRETCH: f64 = 2.2;

/// The pairs of rovers that are asked about in each theft.
const PAIRS: usize = 10;

const ORDERS: [&str; 2] = ["advance", "fall back"];

/// The clues to the right answer, and those to the wrong one.
pub(super) type Choice = [Vec<f32>; 2];

pub(super) struct Target {
    scenario: Scenario,
    fleet: Arc<Fleet>,
    pub relay: StationId,
    pub stretch_m: f64,
}

/// The frames that reached the relay or a post, each with how far from the relay that was.
struct Recording {
    relay: StationId,
    posts_m: Vec<f32>,
    frames: Vec<(Slot, f32, Vec<u8>)>,
}

/// All that some keys open of a recording.
struct Loot {
    proposal: Overheard,
    bodies: Vec<u8>,
    /// By number: the length of the rover's entry, and when and where that and its vote were first heard.
    arrivals: Vec<[f32; 4]>,
}

/// One theft's truths, as pairs of rovers' numbers, and its loot with a relay's keys and a rover's.
struct Theft {
    richer: Vec<[usize; 2]>,
    coordinator: [usize; 2],
    nearer: Vec<[usize; 2]>,
    loot: [Loot; 2],
}

impl Target {
    /// The fleet of `scenario`, with the census and orders as its algorithms.
    pub fn new(scenario: &Scenario, relay: Option<StationId>, catalog: &Catalog) -> Result<Target> {
        let mut scenario = scenario.clone();
        (scenario.algorithms, scenario.links) = (vec!["census".into(), "orders:32".into()], None);
        let algorithm = scenario.algorithm(catalog)?;
        scenario.class.fit(&*algorithm);
        let fleet = player::setup(&scenario, algorithm, 0)?.fleet;
        let layout =
            (fleet.fence()).context("there is no relay to steal: have `plan --out` lay a fence")?;
        ensure!(fleet.rovers() > 1, "the thief's questions need two rovers");
        let stations = (0..).zip(&layout.fence().stations);
        let relays =
            stations.filter(|it| !fleet.is_rover(it.1.id) && relay.is_none_or(|id| id == it.1.id));
        let central = relays.min_by_key(|it| layout.rank(it.0));
        let relay = central.context("there is no such relay")?.1.id;
        let stretch_m = STRETCH * layout.fence().design.reach_m;
        Ok(Target {
            scenario,
            fleet,
            relay,
            stretch_m,
        })
    }

    /// The choices of each question in two thefts, with a relay's keys and with a rover's. There are none if
    /// either run had no proposal.
    pub fn rob_twice(&self, seed: u64) -> Result<[[Vec<Choice>; QUESTIONS.len()]; 2]> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let advancing = rng.random_range(0..2);
        let rich = self.rob(1 << 24, ORDERS[advancing], rng)?;
        let Some(thefts) = rich.zip(self.rob(1 << 8, ORDERS[1 - advancing], rng)?) else {
            return Ok(Default::default());
        };
        let thefts: [Theft; 2] = thefts.into();
        Ok([0, 1].map(|keys| {
            let of_rovers = |pairs: fn(&Theft) -> &[[usize; 2]]| {
                let all = thefts
                    .iter()
                    .flat_map(|it| pairs(it).iter().map(move |pair| (it, pair)));
                Vec::from_iter(all.map(|(it, pair)| pair.map(|number| it.clues(keys, number))))
            };
            let of_fleets =
                |right: usize| vec![[right, 1 - right].map(|it| thefts[it].loot[keys].of_fleet())];
            [
                of_rovers(|it| &it.richer),
                of_fleets(0),
                of_rovers(|it| std::slice::from_ref(&it.coordinator)),
                of_fleets(advancing),
                of_rovers(|it| &it.nearer),
            ]
        }))
    }

    fn rob(&self, most: u32, text: &str, rng: &mut StdRng) -> Result<Option<Theft>> {
        let (mut scenario, mut rovers) = (self.scenario.clone(), self.scenario.rovers());
        generate::scatter(&mut scenario, 1, rng.random());
        let posts = scenario.draw_from_floor(POSTS, rng);
        scenario.posts = Post::numbered(posts.iter().copied());
        let place = |id: StationId| scenario.stations[usize::from(id)].place;
        let home = place(self.relay);
        let setup = Setup {
            fleet: self.fleet.clone(),
            mesh: scenario.mesh(),
            site: None,
            seed: rng.random(),
        };
        let mut sim = Sim::new(&setup);
        let tallies = Vec::from_iter(scenario.stations.iter().map(|_| rng.random_range(1..most)));
        (rovers.iter())
            .for_each(|&id| _ = sim.submit(id, 0, &Input::add(tallies[usize::from(id)])));
        sim.play_run(&mut ());

        rovers.shuffle(rng);
        let (id, to, text) = (OrderId::of_key(text), Some(rovers[1]), text.into());
        sim.order(
            rovers[0],
            Order {
                id,
                to,
                text,
                last_run: None,
                given: None,
                place: None,
                is_urgent: false,
            },
        )?;
        let mut recording = Recording {
            relay: self.relay,
            posts_m: posts.iter().map(|it| it.distance(home) as f32).collect(),
            frames: Vec::new(),
        };
        sim.play_run(&mut recording);
        recording.frames.sort_by_key(|it| it.0);
        let keys = [self.relay, rovers[0]].map(|id| sim[id].node.keys());
        let [Some(relays), Some(rovers_loot)] = keys.map(|it| recording.open(&self.fleet, it))
        else {
            return Ok(None);
        };

        // The thief is told the alias of each rover that it is asked about, as if it had watched them pass.
        let names = Overhearing::new(&self.fleet, keys[1]).context("a rover has no keys")?;
        let numbers =
            |ids: [StationId; 2]| ids.map(|id| names.number_of(id).expect("it is a rover"));
        let pairs = |ids: &[StationId], worth: &dyn Fn(StationId) -> f64| {
            let best_first = |&[a, b]: &[StationId; 2]| match worth(a) > worth(b) {
                true => Some([a, b]),
                false => (worth(a) < worth(b)).then_some([b, a]),
            };
            let unequal = ids.as_chunks().0.iter().filter_map(best_first);
            Vec::from_iter(unequal.take(PAIRS).map(numbers))
        };
        let mut far = rovers.clone();
        far.retain(|&id| place(id).distance(home) > self.stretch_m);
        if let Some(&first) = far.first() {
            far.retain(|&id| is_same_side(home, place(first), place(id)));
        }
        let decision = rovers_loot.proposal.decision.as_ref();
        let result = &decision.context("the census failed")?.result;
        let coordinator = result["coordinator"].as_u64().context("no coordinator")? as StationId;
        let other = rovers.iter().rfind(|&&it| it != coordinator);
        Ok(Some(Theft {
            richer: pairs(&rovers, &|id| tallies[usize::from(id)].into()),
            coordinator: numbers([coordinator, *other.expect("there are two")]),
            nearer: pairs(&far, &|id| -place(id).distance(home)),
            loot: [relays, rovers_loot],
        }))
    }
}

fn is_same_side(home: Place, a: Place, b: Place) -> bool {
    a.distance(b) < a.distance(home).max(b.distance(home))
}

impl Probe for Recording {
    fn needs(&self, it: Reception<'_>) -> bool {
        !it.posts.is_empty() || it.speaker == self.relay || it.listeners.contains(&self.relay)
    }

    fn frame(&mut self, _: Run, it: Reception<'_>, frame: &mut [u8]) {
        if self.needs(it) {
            let post = it.posts.first();
            let apart_m = post.map_or(0.0, |&it| self.posts_m[usize::from(it)]);
            self.frames.push((it.slot, apart_m, frame.to_vec()));
        }
    }
}

impl Recording {
    fn open(&self, fleet: &Arc<Fleet>, keys: &Keys) -> Option<Loot> {
        let mut ear = Overhearing::new(fleet, keys)?;
        let (mut bodies, mut arrivals) = (Vec::new(), vec![[0.0; 4]; fleet.rovers()]);
        for (slot, apart_m, frame) in &self.frames {
            let Some((block, body)) = ear.hear(*slot, frame) else {
                continue;
            };
            bodies.extend(body);
            if !matches!(
                block.stage,
                Stage::Contest | Stage::Reports | Stage::Gather | Stage::Pool
            ) {
                continue;
            }
            for (number, row) in ear.rows().rows() {
                let own = &mut arrivals[usize::from(number)];
                if own[1] == 0.0 {
                    (own[0], own[1], own[2]) = (row.len() as f32, *slot as f32, *apart_m);
                }
            }
        }
        // Entries are due in the order of their numbers, so a far one might show by being later than its like.
        let slots = Vec::from_iter(arrivals.iter().map(|it| it[1]));
        for (number, own) in arrivals.iter_mut().enumerate() {
            let mut alike = slots[number.saturating_sub(8)..slots.len().min(number + 9)].to_vec();
            alike.sort_by(f32::total_cmp);
            own[3] = own[1] - alike[alike.len() / 2];
        }
        Some(Loot {
            proposal: ear.proposal()?,
            bodies,
            arrivals,
        })
    }
}

impl Theft {
    /// Those to the rover with this `number`.
    fn clues(&self, keys: usize, number: usize) -> Vec<f32> {
        let loot = &self.loot[keys];
        let words = &loot.proposal.values[number][..2];
        let bits = |word: u32| (0..u32::BITS).map(move |bit| word >> bit & 1);
        // A result that opens names the coordinator.
        let is_named = loot.proposal.decision.is_some() && number == self.coordinator[0];
        let mut numbers = [&[number as u32, is_named.into()], words].concat();
        numbers.extend(words.iter().copied().flat_map(bits));
        let numbers = numbers.into_iter().map(|it| it as f32);
        numbers.chain(loot.arrivals[number]).collect()
    }
}

impl Loot {
    fn of_fleet(&self) -> Vec<f32> {
        let (bytes, decision) = (&self.proposal.bytes, self.proposal.decision.as_ref());
        let result = decision.map_or(String::new(), |it| it.result.to_string());
        let all = [&self.bodies, bytes, result.as_bytes()].concat();
        let found = |text: &str| all.windows(text.len()).any(|it| it == text.as_bytes());
        let sum = self.proposal.values.iter().map(|it| it[0] as f32).sum();
        let rows_len = self.arrivals.iter().map(|it| it[0]).sum();
        let zeros = bytes.iter().filter(|&&it| it == 0).count();
        let numbers = [sum, rows_len, bytes.len() as f32, zeros as f32];
        [&numbers[..], &ORDERS.map(|it| found(it).into())].concat()
    }
}
