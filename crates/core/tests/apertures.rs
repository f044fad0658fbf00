//! The aperture schedule's geometry, and what listeners hear of it.

use quiet_mesh_core::{
    ApertureDuty, ApertureRules, ApertureRun, ApertureTuning, Class, FULL_RANGE, FleetPlanner,
    Ground, GroundError, GroundPoint, Place, Plan, Planner, Role, ScheduleKind, Site, SiteError,
    Timing, Unsuited,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const RANGE_M: f64 = 250.0;

fn at(x_m: f64, y_m: f64) -> Place {
    Place { x_m, y_m }
}

fn line(width_m: f64, places: impl IntoIterator<Item = Place>) -> Vec<GroundPoint> {
    let point = |place| GroundPoint { place, width_m };
    places.into_iter().map(point).collect()
}

fn site(lines: Vec<Vec<GroundPoint>>) -> Site {
    Site {
        ground: Ground { lines },
        range_m: RANGE_M,
        secret: [1; 32],
        cover_backoff: 1.0,
        longest_link: 0.9,
        shortest_cover: 0.12,
    }
}

fn straight(width_m: f64) -> Site {
    site(vec![line(width_m, [at(0.0, 0.0), at(3e3, 0.0)])])
}

/// A winding line, and a branch with a square corner.
fn forked() -> Site {
    let main = (0..=80).map(|it| at(50.0 * f64::from(it), 200.0 * (f64::from(it) / 9.0).sin()));
    let branch = [at(1414.0, 0.0), at(1414.0, 900.0), at(2400.0, 900.0)];
    site(vec![line(100.0, main), line(80.0, branch)])
}

fn class(stations: usize) -> Class {
    Class {
        schedule: ScheduleKind::Apertures,
        ..Class::new(stations, 20, 4, 40)
    }
}

/// Places at random within `off_m` of the floor.
fn scatter(site: &Site, count: usize, off_m: f64, seed: u64) -> Vec<Place> {
    let mut rng = StdRng::seed_from_u64(seed);
    std::iter::repeat_with(|| at(rng.random_range(-6e2..5e3), rng.random_range(-1e3..2e3)))
        .filter(|&place| site.ground.distance_m(place) <= off_m)
        .take(count)
        .collect()
}

fn reaches(range: u16, from: Place, to: Place) -> bool {
    range > 0 && from.distance(to) <= f64::from(range) / f64::from(FULL_RANGE) * RANGE_M
}

/// How many frames five posts hear of a fleet at `places`, in the first 50,000 slots of a run.
fn frames_heard(rules: ApertureRules, places: &[Place]) -> usize {
    let (class, roles) = (class(places.len()), vec![Role::Rover; places.len()]);
    let mut planner = FleetPlanner::with_rules(&class, &roles, rules);
    let (mut plans, mut frames) = (vec![Plan::default(); places.len()], 0);
    planner.start_run(&[2; 32]);
    for block in 0..50_000 / Timing::of(&class).block_slots {
        planner.plan(block, |id| Some(places[usize::from(id)]), &mut plans);
        for post in [0.5e3, 1e3, 1.5e3, 2e3, 2.5e3].map(|x_m| at(x_m, 10.0)) {
            let mut near = Vec::from_iter(plans.iter().zip(places));
            near.retain(|it| reaches(FULL_RANGE, *it.1, post));
            for slot in 0..plans[0].ranges.len() {
                let mut on = (near.iter()).filter(|it| reaches(it.0.ranges[slot], *it.1, post));
                if let (Some((plan, _)), None) = (on.next(), on.next()) {
                    frames += usize::from(plan.speak.contains(&(slot as u32)));
                }
            }
        }
    }
    frames
}

fn duties(rules: &ApertureRules, run: &ApertureRun, place: Place) -> Vec<ApertureDuty> {
    rules.duties(run, &rules.standpoint(Role::Rover, place).unwrap())
}

/// One station's planner on a straight floor, and its plan for a `block` of the run with this `key`.
fn plan_alone(role: Role, fix: Option<Place>, key: [u8; 32], block: u64) -> (Planner, Plan) {
    let mut planner = Planner::apertures(&class(9), 3, role, &straight(100.0));
    let mut plan = Plan::default();
    planner.start_run(&key);
    planner.plan(block, fix, &mut plan);
    (planner, plan)
}

#[test]
fn one_of_any_crowd_speaks_alone_equally_often() {
    for max_degree in [4, 40, 400] {
        let rules = ApertureRules::new(&Class::new(500, 20, 4, max_degree), &straight(100.0));
        let alone = |n: i32| -> f64 {
            let levels = rules.levels().iter().map(|it| (it.share, it.probability));
            levels
                .map(|(share, p)| share * f64::from(n) * p * (1.0 - p).powi(n - 1))
                .sum()
        };
        for n in 2..=max_degree as i32 {
            assert!(
                (alone(n) / alone(1) - 1.0).abs() < 0.04,
                "{n} of {max_degree}"
            );
        }
        assert!((alone(16) / alone(1) - 1.0).abs() < 1e-9);
        assert!(alone(1) > 0.13);
    }
}

#[test]
fn posts_hear_as_many_frames_of_a_sparse_mesh_as_of_a_dense_one() {
    let site = straight(100.0);
    let frames = |tuning, count| {
        let rules = ApertureRules::tuned(&class(count), &site, tuning);
        frames_heard(rules, &scatter(&site, count, 0.0, 5)) as f64
    };
    let ratio = |tuning| (frames(tuning, 70) / frames(tuning, 200)).ln().abs();
    let mut tuning = ApertureTuning::for_links(site.longest_link);
    assert!(ratio(tuning) < 0.04);
    tuning.fixed_cover = Some(0.4);
    assert!(ratio(tuning) > 0.04);
}

#[test]
fn no_cover_touches_a_listener_and_every_contender_reaches_it() {
    // Under a longer bound, a speaker may fall short of a far corner.
    let mut site = forked();
    site.longest_link = 0.8;
    let rules = ApertureRules::new(&class(300), &site);
    let (run, places) = (rules.run(&[3; 32]), scatter(&site, 300, 0.0, 7));
    let duties = Vec::from_iter(places.iter().map(|&it| (it, duties(&rules, &run, it))));
    let (mut pairs, mut faults) = (0, 0);
    for packing in 0..rules.tuning().packings {
        let all = || duties.iter().map(|(place, it)| (*place, it[packing]));
        for (listener, own) in all().filter(|it| it.1.listens) {
            for (place, duty) in all().filter(|it| it.0.distance(listener) < 2.0 * RANGE_M) {
                let in_range = reaches(FULL_RANGE, place, listener);
                let fellow = duty.contends.is_some() && duty.contends == own.contends;
                pairs += 1;
                faults += usize::from(reaches(duty.cover, place, listener) || fellow && !in_range);
            }
        }
    }
    // An aperture is only roughly the floor at the square corner.
    assert!(faults < pairs / 1_000, "{faults} of {pairs}");
    assert!(pairs > 100_000);
}

#[test]
fn open_apertures_are_two_ranges_apart_and_none_starves() {
    let rules = ApertureRules::new(&class(9), &forked());
    let run = rules.run(&[4; 32]);
    let all = || run.apertures.iter().zip(&run.openings);
    for packing in 0..rules.tuning().packings as u16 {
        let open = all().filter(|it| it.1.contains(&packing));
        let open = Vec::from_iter(open.map(|it| it.0.corners()));
        assert!(open.len() >= 4);
        for (index, corners) in open.iter().enumerate() {
            for (a, &b) in open[..index].iter().flat_map(|it| corners.iter().zip(it)) {
                assert!(a.distance(b) > 1.7 * RANGE_M);
            }
        }
    }
    assert!(run.openings.iter().all(|it| !it.is_empty()));
}

#[test]
fn a_station_plans_alone_what_the_fleet_plans_as_it_drives() {
    let (site, class) = (forked(), class(40));
    let roles = [Role::Rover, Role::Relay].repeat(20);
    let mut fleet = FleetPlanner::apertures(&class, &roles, &site);
    let planner = |(id, &role)| Planner::apertures(&class, id, role, &site);
    let mut planners: Vec<Planner> = (0..).zip(&roles).map(planner).collect();
    let (mut plans, mut plan) = (vec![Plan::default(); 40], Plan::default());
    let starts = scatter(&site, 40, 600.0, 8);
    for key in [[5; 32], [6; 32]] {
        fleet.start_run(&key);
        planners.iter_mut().for_each(|it| it.start_run(&key));
        for (block, driven_m) in (0..).zip([0.0, 0.0, 10.0, 30.0, 400.0, 0.0]) {
            let driven = |start: Place| at(start.x_m + driven_m, start.y_m);
            let fix = |id: u16| Some(driven(starts[usize::from(id)]));
            fleet.plan(block, fix, &mut plans);
            for ((id, planner), expected) in (0..).zip(&mut planners).zip(&plans) {
                planner.plan(block, fix(id), &mut plan);
                assert!(plan == *expected, "station {id}, block {block}");
            }
            assert!(plans.iter().filter(|it| !it.speak.is_empty()).count() > 20);
        }
    }
}

#[test]
fn a_station_near_the_floor_takes_part_and_one_beyond_it_sleeps() {
    let part = |role, fix| {
        let (planner, plan) = plan_alone(role, fix, [7; 32], 0);
        let [sends, listens] = [plan.transmit, plan.listen].map(|it| it.iter().any(|&it| it != 0));
        let speaks = !plan.speak.is_empty();
        [planner.is_on_ground(fix), sends, speaks, listens]
    };
    for (fix, is_near) in [
        (Some(at(900.0, 0.0)), true),
        (Some(at(900.0, -549.0)), true),
        (Some(at(-540.0, 0.0)), true),
        (Some(at(3300.0, 300.0)), true),
        (None, false),
        (Some(at(900.0, 551.0)), false),
        (Some(at(f64::NAN, 0.0)), false),
        (Some(at(0.0, f64::INFINITY)), false),
    ] {
        assert_eq!(part(Role::Rover, fix), [is_near; 4], "{fix:?}");
    }
    let retired = part(Role::Retired, Some(at(900.0, 0.0)));
    assert_eq!(retired, [true, false, false, false]);
}

#[test]
fn a_bad_site_is_refused() {
    use GroundError::*;
    let good = || line(100.0, [at(0.0, 0.0), at(0.0, 0.0), at(9.0, 0.0)]);
    assert_eq!(site(vec![good()]).validate(), Ok(()));
    for (lines, fault) in [
        (vec![], Empty),
        (vec![good(), vec![]], Short(1)),
        (vec![line(9.0, [at(1.0, 1.0); 2])], Short(0)),
        (vec![line(0.0, [at(1.0, 1.0)])], Width(0, 0)),
        (vec![line(9.0, [at(f64::NAN, 1.0)])], Place(0, 0)),
    ] {
        assert_eq!(site(lines).ground.validate(), Err(fault));
    }
    let refusal = |range_m, cover_backoff| {
        let mut site = straight(9.0);
        (site.range_m, site.cover_backoff) = (range_m, cover_backoff);
        site.validate()
    };
    assert_eq!(refusal(0.0, 1.0), Err(SiteError::Range(0.0)));
    assert_eq!(refusal(250.0, 1.5), Err(SiteError::Backoff(1.5)));
    assert_eq!(refusal(0.25, 1.0), Err(SiteError::Long(12e3)));
}

#[test]
fn a_plan_follows_the_duty_of_each_slots_packing() {
    let (site, place, key) = (straight(100.0), at(700.0, 20.0), [8; 32]);
    let rules = ApertureRules::new(&class(9), &site);
    let duties = duties(&rules, &rules.run(&key), place);
    let (_, plan) = plan_alone(Role::Rover, Some(place), key, 5);
    for (slot, &range) in plan.ranges.iter().enumerate() {
        let duty = duties[usize::from(rules.packing_at(&key, 5, slot))];
        let speaks = plan.speak.contains(&(slot as u32));
        let is_set = |mask: &[u64]| mask[slot / 64] >> (slot % 64) & 1 == 1;
        assert!(!speaks || duty.contends.is_some());
        assert_eq!(range, if speaks { FULL_RANGE } else { duty.cover });
        assert_eq!(is_set(&plan.transmit), range > 0);
        assert!(
            range == 0 || f64::from(range) / f64::from(FULL_RANGE) > 0.99 * site.shortest_cover
        );
        assert_eq!(is_set(&plan.listen), duty.listens && !speaks);
    }
}

/// The share of the links of this length, anywhere on the floor, for which a run has no aperture.
fn unserved_links(site: &Site, link_m: f64) -> f64 {
    unserved_under(ApertureRules::new(&class(9), site), site, link_m)
}

fn unserved_under(rules: ApertureRules, site: &Site, link_m: f64) -> f64 {
    let places = scatter(site, 100, 0.0, 9);
    let mut rng = StdRng::seed_from_u64(10);
    let (mut links, mut unserved) = (0.0, 0.0);
    for key in 0..5 {
        let run = rules.run(&[key; 32]);
        let duties = |place| duties(&rules, &run, place);
        for &listener in &places {
            let angles = (0..40).map(|_| rng.random_range(0.0..6.3f64).sin_cos());
            let around =
                angles.map(|(y, x)| at(listener.x_m + link_m * x, listener.y_m + link_m * y));
            let on_floor = around.filter(|&it| site.ground.distance_m(it) == 0.0);
            for speaker in on_floor.take(4) {
                let mut both = duties(speaker).into_iter().zip(duties(listener));
                links += 1.0;
                unserved += f64::from(!both.any(|it| it.0.contends.is_some() && it.1.listens));
            }
        }
    }
    unserved / links
}

#[test]
fn links_are_served_at_ends_and_forks_and_on_wide_floors() {
    let short = site(vec![line(100.0, [at(0.0, 0.0), at(400.0, 0.0)])]);
    for site in [short, forked(), straight(400.0)] {
        assert!(unserved_links(&site, 0.7 * RANGE_M) < 0.01);
    }
}

#[test]
fn cuts_are_as_close_as_the_bound_on_links_needs() {
    let bounded = |longest_link| Site {
        longest_link,
        ..straight(100.0)
    };
    for bound in [0.6, 0.7, 0.8, 0.9] {
        let site = bounded(bound);
        let [within, beyond] = [0.0, 0.1].map(|it| unserved_links(&site, (bound + it) * RANGE_M));
        assert!(within < 0.05 && beyond > 0.1, "{bound}: {within}, {beyond}");
    }
    assert_eq!(bounded(0.95).validate(), Err(SiteError::Link(0.95)));
}

#[test]
fn smoothing_serves_a_sharp_bend_and_survives_a_tiny_loop() {
    let bend = site(vec![line(
        100.0,
        [at(700.0, 0.0), at(0.0, 0.0), at(536.0, 450.0)],
    )]);
    assert!(unserved_links(&bend, 0.5 * RANGE_M) < 0.02);
    let there_and_back = site(vec![line(50.0, [at(0.0, 0.0), at(9.0, 0.0), at(0.0, 0.0)])]);
    let rules = ApertureRules::new(&class(9), &there_and_back);
    assert!(rules.standpoint(Role::Rover, at(5.0, 0.0)).is_some());
    assert!(!rules.run(&[1; 32]).apertures.is_empty());
}

#[test]
fn one_hairpin_unsuits_a_long_ground_and_a_corner_does_not() {
    let suits = |turns: &[(f64, f64)]| {
        let places = [(-2e4, 0.0), (0.0, 0.0)].iter().chain(turns);
        let places = places.map(|&(x_m, y_m)| at(x_m, y_m));
        site(vec![line(100.0, places)])
            .ground
            .suits_apertures(RANGE_M)
    };
    assert_eq!(suits(&[(0.0, 2e3)]), Ok(()));
    for hairpin in [
        &[(0.0, 200.0), (-1e3, 200.0)][..],
        &[(0.0, 450.0), (200.0, 450.0), (200.0, 0.0), (3e3, 0.0)],
    ] {
        assert_eq!(suits(hairpin), Err(Unsuited::Winding));
    }
}

#[test]
fn square_ends_serve_more_long_links_inside_a_bend() {
    let turns = (0..=60).map(|step| (f64::from(step) * 50.0 / 565.0).sin_cos());
    let arc = turns.map(|(sin, cos)| at(1e3 + 565.0 * sin, 1e3 - 565.0 * cos));
    let site = site(vec![line(100.0, arc)]);
    let unserved = |tuning| {
        let rules = ApertureRules::tuned(&class(9), &site, tuning);
        unserved_under(rules, &site, 0.9 * RANGE_M)
    };
    let mut tuning = ApertureTuning::for_links(0.9);
    let square = unserved(tuning);
    tuning.facing = 0.7;
    assert!(square < 0.5 * unserved(tuning), "{square}");
}
