//! The medium against the channel rule read literally, one slot and one listener at a time.

use quiet_mesh_core::fence::range_ratio;
use quiet_mesh_core::{Place, Plan, Slot, StationId};
use quiet_mesh_scenario::{Channel, Link, Mesh};
use quiet_mesh_sim::air::Medium;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A slot, its speaker, the stations that receive it and the posts that do.
type Heard = (Slot, StationId, Vec<u16>, Vec<u16>);

fn bit(mask: &[u64], slot: u32) -> bool {
    mask[slot as usize / 64] >> (slot % 64) & 1 == 1
}

fn naive(mesh: &Mesh, cuts: &[Vec<StationId>], plans: &[Option<Plan>], slots: u32) -> Vec<Heard> {
    let ids = || 0..plans.len() as StationId;
    let plan = |id: StationId| plans[usize::from(id)].as_ref();
    let place = |id: StationId| mesh.stations[usize::from(id)];
    let range_m = |id: StationId| mesh.full_range_m(id.into());
    let is_uncut = |a, b| cuts.iter().all(|cut| cut.contains(&a) == cut.contains(&b));
    let is_linked = |from: StationId, to: StationId| {
        let joins = |link: &Link| {
            (link.a, link.b) == (from, to) || !link.one_way && (link.b, link.a) == (from, to)
        };
        match &mesh.links {
            Some(links) => links.iter().any(joins),
            None => place(from).distance(place(to)) <= range_m(from),
        }
    };
    let share = |parts: u16| f64::from(parts) / f64::from(u16::MAX);
    let spans = |from: StationId, to: Place, slot: u32, hearing: f64| {
        let range = plan(from).unwrap().ranges.get(slot as usize);
        let needed = (place(from).distance(to) / range_m(from) * 65_535.0)
            .ceil()
            .max(1.0);
        share(needed as u16) <= hearing * range.map_or(1.0, |&it| share(it))
    };
    let hearing = |id: StationId, slot| {
        let muffled = plan(id).filter(|it| !it.muffled.is_empty() && bit(&it.muffled, slot));
        muffled.map_or(1.0, |it| share(it.hearing))
    };
    let mut heard = Vec::new();
    for slot in 0..slots {
        let on = |&id: &StationId| plan(id).is_some_and(|plan| bit(&plan.transmit, slot));
        let on_air: Vec<StationId> = ids().filter(on).collect();
        for &speaker in &on_air {
            // `linked` is None across a cut.
            let hears = |to: Place, hearing: f64, linked: &dyn Fn(StationId) -> Option<bool>| {
                let reaches = |id| linked(id) == Some(true) && spans(id, to, slot, hearing);
                if mesh.impairments.channel == Channel::Collisions {
                    return on_air.iter().all(|&id| reaches(id) == (id == speaker));
                }
                let power = |&id: &StationId| {
                    let range = plan(id).unwrap().ranges.get(slot as usize);
                    let path = match (linked(id), place(id).distance(to) / range_m(id)) {
                        (Some(true), path) => path.clamp(share(1), 1.0),
                        (Some(false), path) if 1.0 < path && path <= 8.0 => path,
                        _ => return 0.0,
                    };
                    (hearing * range.map_or(1.0, |&it| share(it)) / path).powf(3.3)
                };
                let others: f64 = on_air.iter().filter(|&&id| id != speaker).map(power).sum();
                reaches(speaker) && 1.0001 * power(&speaker) >= 1.0 + 1.259 * others
            };
            let listeners: Vec<u16> = ids()
                .filter(|id| !on(id) && plan(*id).is_some_and(|plan| bit(&plan.listen, slot)))
                .filter(|&id| {
                    let linked = |from| is_uncut(from, id).then(|| is_linked(from, id));
                    hears(place(id), hearing(id, slot), &linked)
                })
                .collect();
            let posts: Vec<u16> = (0..)
                .zip(&mesh.posts)
                .filter(|(_, post)| {
                    hears(**post, 1.0, &|id| {
                        Some(place(id).distance(**post) <= range_m(id))
                    })
                })
                .map(|(index, _)| index)
                .collect();
            if plan(speaker).unwrap().speak.contains(&slot) && listeners.len() + posts.len() > 0 {
                heard.push((slot.into(), speaker, listeners, posts));
            }
        }
    }
    heard
}

fn resolve(medium: &mut Medium, run: u64, plans: &[Option<Plan>]) -> Vec<Heard> {
    let plans: Vec<Option<&Plan>> = plans.iter().map(Option::as_ref).collect();
    let receptions = medium.resolve(run, 0, &plans).iter();
    receptions
        .map(|d| (d.slot, d.speaker, d.listeners.into(), d.posts.into()))
        .collect()
}

fn random_plan(rng: &mut StdRng, slots: u32, [ranged, muffled]: [bool; 2]) -> Plan {
    let mask = |rng: &mut StdRng, share: f64| -> Vec<u64> {
        let mut mask = vec![0; slots.div_ceil(64) as usize];
        for slot in 0..slots as usize {
            mask[slot / 64] |= u64::from(rng.random_bool(share)) << (slot % 64);
        }
        mask
    };
    let share = rng.random_range(0.0..0.4);
    let transmit = mask(rng, share);
    let ranged = ranged && rng.random_bool(0.9);
    let range = |slot| match bit(&transmit, slot) {
        true => rng.random_range(1..100_000u32).min(u16::MAX.into()) as u16,
        false => 0,
    };
    Plan {
        ranges: (0..slots).filter(|_| ranged).map(range).collect(),
        listen: mask(rng, 0.8),
        speak: (0..slots)
            .filter(|&slot| bit(&transmit, slot) && rng.random())
            .collect(),
        transmit,
        muffled: if muffled && rng.random() {
            mask(rng, 0.5)
        } else {
            Vec::new()
        },
        hearing: rng.random(),
    }
}

#[test]
fn blocks_resolve_as_the_rule_says() {
    blocks_resolve(Channel::Collisions);
    blocks_resolve(Channel::Sinr);
}

fn blocks_resolve(channel: Channel) {
    let mut deliveries = 0;
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (stations, slots): (u16, u32) = (rng.random_range(1..20), rng.random_range(1..1200));
        // On a grid, so that some distances are exactly the range.
        let place = |rng: &mut StdRng| Place {
            x_m: rng.random_range(-8..8).into(),
            y_m: rng.random_range(-3..3).into(),
        };
        let link = |rng: &mut StdRng| Link {
            a: rng.random_range(0..stations),
            b: rng.random_range(0..stations),
            loss: 0.0,
            one_way: rng.random(),
        };
        let mast = |rng: &mut StdRng| if rng.random() { 10.0 } else { 5.0 };
        let mut mesh = Mesh {
            ranges_m: (0..stations)
                .filter(|_| seed % 5 < 2)
                .map(|_| mast(rng))
                .collect(),
            range_m: 5.0,
            stations: (0..stations).map(|_| place(rng)).collect(),
            links: (seed % 3 == 0).then(|| (0..2 * stations).map(|_| link(rng)).collect()),
            posts: (0..4).map(|_| place(rng)).collect(),
            ..Mesh::default()
        };
        mesh.impairments.channel = channel;
        let mut medium = Medium::new(mesh.clone(), seed);
        for cut_count in [0, 2, 1] {
            let cut = |_| (0..stations).filter(|_| rng.random()).collect();
            let cuts: Vec<Vec<StationId>> = (0..cut_count).map(cut).collect();
            medium.set_cuts(&cuts);
            let plan = |_| {
                rng.random_bool(0.9)
                    .then(|| random_plan(rng, slots, [seed % 2 == 0, seed % 7 < 3]))
            };
            let plans: Vec<Option<Plan>> = (0..stations).map(plan).collect();
            let heard = resolve(&mut medium, 0, &plans);
            assert!(heard == naive(&mesh, &cuts, &plans, slots), "seed {seed}");
            deliveries += heard.len();

            mesh.stations[0] = place(rng);
            medium.move_station(0, mesh.stations[0]);
        }
    }
    assert!(deliveries > 10_000);
}

#[test]
fn a_lossy_link_loses_its_share_and_still_collides() {
    lossy_link(Channel::Collisions);
    lossy_link(Channel::Sinr);
}

fn lossy_link(channel: Channel) {
    const SLOTS: u32 = 64 * 200;
    let link = |a, loss| Link {
        a,
        b: 0,
        loss,
        one_way: false,
    };
    let mut mesh = Mesh {
        range_m: 1.0,
        stations: vec![Place::default(); 3],
        links: Some(vec![link(1, 0.25), link(2, 1.0)]),
        ..Mesh::default()
    };
    mesh.impairments.channel = channel;
    let plan = |speaks: bool| Plan {
        transmit: vec![if speaks { !0 } else { 0 }; SLOTS as usize / 64],
        listen: vec![!0; SLOTS as usize / 64],
        speak: (0..SLOTS).filter(|_| speaks).collect(),
        ..Plan::default()
    };
    let play = |seed, run, speaks: [bool; 3]| {
        let mut medium = Medium::new(mesh.clone(), seed);
        resolve(&mut medium, run, &speaks.map(|speaks| Some(plan(speaks))))
    };
    let heard = play(1, 0, [false, true, false]);
    assert!((heard.len() as f64 / f64::from(SLOTS) - 0.75).abs() < 0.02);
    assert!(heard == play(1, 0, [false, true, false]));
    assert!(heard != play(2, 0, [false, true, false]));
    assert!(heard != play(1, 1, [false, true, false]));
    assert!(play(1, 0, [false, true, true]).is_empty());
}

/// ns-3 goes from no frames to all within 4 dB, and the rule's sharp threshold is at the top of that.
#[test]
fn powers_add_as_they_do_in_ns3() {
    // Decoded by both, by neither, on the slope, kept from ns-3 by an earlier frame, and missed by collisions.
    let mut counts = [0; 5];
    for case in include_str!("../ns-3/cases.csv").lines() {
        let fields = Vec::from_iter(case.split(','));
        let number = |text: &str| text.parse::<f64>().unwrap();
        let (decoded, senders) = (number(fields[0]), fields[2..].chunks(3));
        let plan = |sender: &[&str]| Plan {
            transmit: vec![1],
            speak: Vec::from_iter((sender[0] == "frame").then_some(0)),
            ..Plan::default()
        };
        let receiver = Plan {
            listen: vec![1],
            muffled: vec![1],
            hearing: (65_535.0 * range_ratio(-number(fields[1]))) as u16,
            ..Plan::default()
        };
        let plans = Vec::from_iter(senders.clone().map(plan).chain([receiver]).map(Some));
        let decodes = |channel, louder_db| {
            let places = senders.clone().map(|it| number(it[1])).chain([0.0]);
            let mut mesh = Mesh {
                stations: places.map(|x_m| Place { x_m, y_m: 0.0 }).collect(),
                ranges_m: senders.clone().map(|it| number(it[2])).collect(),
                ..Mesh::default()
            };
            mesh.ranges_m[0] *= range_ratio(louder_db);
            mesh.impairments.channel = channel;
            (resolve(&mut Medium::new(mesh, 0), 0, &plans).iter()).any(|it| it.1 == 0)
        };
        // ns-3 stays with the first frame that it detects, though a stronger one follows.
        let is_second = senders.clone().any(|it| {
            let (away_m, heard_m) = (number(it[1]), range_ratio(5.0) * number(it[2]));
            it[0] == "frame" && away_m < number(fields[3]).min(heard_m)
        });
        let (kind, expected) = match [0.0, 4.0].map(|it| decodes(Channel::Sinr, it)) {
            [true, _] if is_second => (3, 0.0..=0.0),
            [true, _] => (0, 0.98..=1.0),
            [_, false] => (1, 0.0..=0.05),
            _ => (2, 0.0..=1.0),
        };
        assert!(expected.contains(&decoded), "{case}");
        assert!(decoded < 0.99 || decodes(Channel::Sinr, 1.0), "{case}");
        counts[kind] += 1;
        counts[4] += usize::from(kind == 0 && !decodes(Channel::Collisions, 0.0));
    }
    assert_eq!(counts, [63, 47, 40, 2, 38]);
}
