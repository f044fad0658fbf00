//! A [`PlanReport`] for the terminal.

use quiet_mesh_core::{Class, FenceKind, Place, ScheduleKind};
use quiet_mesh_plan::{PlanReport, ScheduleCost};
use quiet_mesh_scenario::degrees;

use super::figures::{MAX_LISTED, duration, figure, list, name, percent, rate};
use super::radio_text;
use crate::commands::terminal::counted;

const WIDTH: usize = 100;
/// The most often that posts may tell two meshes apart.
const PROMISED: f64 = 0.55;

pub(super) fn of(report: &PlanReport) -> String {
    let sections = [
        ("Mesh", vec![format!("{}.", report.mesh)]),
        ("Ground", ground_lines(report)),
        ("Class", class_lines(report)),
        ("Run", run_lines(report)),
        ("Schedule", schedule_lines(report)),
        ("Radio", radio_text::lines(report)),
        ("Commits", commit_lines(report)),
        ("Decoys", decoy_lines(report)),
        ("Exposed", exposure_lines(report)),
    ];
    let mut text = String::new();
    for (title, paragraphs) in sections {
        let (first, indent) = (format!("{title:<9}"), " ".repeat(9));
        for (nth, paragraph) in paragraphs.iter().enumerate() {
            let options = textwrap::Options::new(WIDTH)
                .word_splitter(textwrap::WordSplitter::NoHyphenation)
                .initial_indent(if nth == 0 { &first } else { &indent })
                .subsequent_indent(&indent);
            text += &(textwrap::fill(paragraph, options) + "\n");
        }
    }
    let (period_s, table) = (report.class.period_s, radio_text::table(report).trim_fmt());
    format!("{text}\nOne run at one rover, and whether it fits {period_s} s:\n{table}")
}

fn ground_lines(report: &PlanReport) -> Vec<String> {
    let Some(ground) = &report.ground else {
        return Vec::new();
    };
    let mut lines = vec![format!(
        "{} km of floor on {}, up to {:.0} m wide.",
        figure(ground.length_m / 1e3),
        counted(ground.lines, "line"),
        ground.widest_m
    )];
    lines.extend(ground.proposed.then(|| {
        "It is a proposal from the rovers' positions. Check it on the map, and make it cover what they will work and no more: posts hear where a ground ends, and which of it is empty.".to_owned()
    }));
    if report.class.schedule != ScheduleKind::Apertures {
        return lines;
    }
    if ground.fence == FenceKind::Sides && ground.rovers_off_floor > 0 {
        lines.push(format!(
            "The fence at the sides can deafen {} off the floor. Give a camp its own line of ground.",
            counted(ground.rovers_off_floor, "rover")
        ));
    }
    let (own, advised) = (ground.cover_backoff, ground.advised_cover_backoff);
    lines.push(match ground.shadowing {
        0.0 if own == 1.0 => "Covers go their whole range, as on open ground. In rough terrain, --shadowing sets their back-off.".to_owned(),
        shadowing if own == advised => format!("Covers back off to {own}, as advised for shadowing of {shadowing}."),
        shadowing => format!("Shadowing of {shadowing} calls for cover_backoff = {advised}, and it is {own}. --refit sets it."),
    });
    lines
}

fn schedule_lines(report: &PlanReport) -> Vec<String> {
    let line = |schedule: &ScheduleCost| {
        let ScheduleCost { cost, duty, .. } = schedule;
        let energy = cost.joules.map_or(String::new(), |joules| {
            let watt_hours_a_day = joules * 24.0 / cost.cycle_seconds;
            format!(
                ": at most {} J, {} Wh a day",
                figure(joules),
                figure(watt_hours_a_day)
            )
        });
        let audit = schedule.told_apart.map_or(String::new(), |it| {
            format!(
                " By a rough audit, posts at random tell this mesh from another in {:.0}% of runs, and spaced posts in {:.0}%; chance is 50%, give or take 6 in so few runs.",
                100.0 * it.random, 100.0 * it.spaced
            )
        });
        format!(
            "{}: in a run of {} a rover transmits {} ({}; as {} at full power) and listens {}{energy}.{audit}",
            name(schedule),
            duration(cost.air_seconds),
            duration(cost.transmit_seconds),
            percent(duty.transmit_share),
            duration(cost.full_power_seconds),
            duration(cost.listen_seconds),
        )
    };
    let mut scores = report
        .schedules
        .iter()
        .filter_map(|it| it.told_apart)
        .peekable();
    let all_leak = scores.peek().is_some() && scores.all(|it| it.random.max(it.spaced) > PROMISED);
    let advice = match report.recommended_schedule {
        ScheduleKind::Apertures if all_leak => {
            "Recommended: apertures, though as planned it misses the promised 55%. A fence hides more, and `quiet-mesh audit` says where the leak is."
        }
        ScheduleKind::Apertures => {
            "Recommended: apertures, since the rival chooses where its posts stand. one-speaker hides exactly, but only from posts that share no station."
        }
        _ if report.schedules.iter().any(|it| it.told_apart.is_some()) => {
            "Recommended: one-speaker, which hides this mesh better. Try apertures with --fence floor too."
        }
        _ => {
            "Recommended: one-speaker, since the mesh follows no canyon that apertures could be laid on."
        }
    };
    report
        .schedules
        .iter()
        .map(line)
        .chain([advice.to_owned()])
        .collect()
}

fn class_lines(report: &PlanReport) -> Vec<String> {
    let mut lines = vec![format!(
        "{} stations, {}.",
        report.class.stations,
        bounds(&report.class)
    )];
    lines.extend(
        report
            .outside_class
            .iter()
            .map(|how| format!("Runs may abort: {how}.")),
    );
    lines.extend(
        report
            .outside_class
            .is_empty()
            .then(|| "The mesh is inside it.".to_owned()),
    );
    if report.covering_class != report.class {
        let (class, air) = (
            bounds(&report.covering_class),
            duration(report.covering_air_seconds),
        );
        lines.push(format!(
            "--refit takes the class that suits this fleet: {class}, with a run of {air}."
        ));
    }
    lines
}

fn run_lines(report: &PlanReport) -> Vec<String> {
    let ScheduleCost {
        cost,
        slots_per_run,
        frame_len,
        bits_per_s_needed,
        ..
    } = &report.schedules[0];
    let (period, overhead) = (report.class.period_s, cost.radio.overhead_us);
    let mut lines = vec![format!(
        "{} on the {} radio ({}, {overhead} µs a slot): {slots_per_run} slots of {frame_len} bytes, {}.",
        duration(cost.air_seconds),
        cost.name.unwrap_or("given"),
        rate(cost.radio.bits_per_s),
        name(&report.schedules[0]),
    )];
    if !cost.fits_frame {
        lines.push(format!(
            "This radio cannot send a frame of {frame_len} bytes."
        ));
    }
    let fit = match cost.fits_period {
        true => format!("It fits the period of {period} s"),
        false => format!(
            "It does not fit the period of {period} s, so runs start every {}",
            duration(cost.cycle_seconds)
        ),
    };
    lines.push(match bits_per_s_needed {
        Some(needed) => format!("{fit}. That period needs {} or more.", rate(*needed)),
        None => format!("{fit}. No rate would fit at that overhead."),
    });
    lines
}

fn commit_lines(report: &PlanReport) -> Vec<String> {
    let down = format!("With {} of {} rovers down", report.down, report.mesh.rovers);
    let splits = &report.splits;
    let mut lines = vec![
        match &report.commits {
            Some(it) => format!(
                "{down}, {} of {} runs commit, and {} of the rovers that stay up commit as members.",
                it.committed,
                it.runs,
                percent(it.member_share)
            ),
            None => format!("{down}: no run was played. --runs N plays some."),
        },
        format!(
            "In {} draws of who is down, the rest stay in one piece in {} and hold a quorum in {}.",
            splits.draws,
            percent(splits.whole_share),
            percent(splits.quorum_share)
        ),
    ];
    let long = &report.long_links;
    if !long.links.is_empty() {
        let links = long.links.iter().map(|it| {
            format!(
                "{} to {} {}",
                it.ends.0,
                it.ends.1,
                place_text(report, it.middle)
            )
        });
        lines.push(format!(
                "Only links over {:.0} m, which apertures seldom carry, join {} to the rest. Put a relay at: {}.",
                report.long_links.bound * report.range_m,
                counted(long.rovers_beyond, "rover"),
                list(links)
            ));
    }
    lines.extend(splits.weak_spots.iter().map(|spot| {
        let (place, share) = (place_text(report, spot.place), percent(spot.share));
        format!("It splits at station {} {place} in {share}.", spot.station)
    }));
    lines
}

fn decoy_lines(report: &PlanReport) -> Vec<String> {
    let Some(area) = &report.area else {
        let ground = report
            .ground
            .as_ref()
            .filter(|_| report.class.schedule == ScheduleKind::Apertures);
        return vec![match ground.map(|it| (it.fence, it.decoys)) {
                None => "--area or --rectangle places decoys so that posts cannot find the mesh's edge.".to_owned(),
                Some((FenceKind::None, _)) => "--fence floor places decoys against posts on the floor, and --fence sides against those beside it too.".to_owned(),
                Some((fence, decoys)) => {
                    let sides = if fence == FenceKind::Sides { " and its sides" } else { "" };
                    format!("{decoys} decoys fence the floor{sides}. Every figure here includes them.")
                }
            }];
    };
    if area.decoys.is_empty() {
        return vec!["The fleet covers the whole area. It needs no more decoys.".to_owned()];
    }
    let (bare, count) = (percent(area.bare_share), area.decoys.len());
    let places = match count {
        ..=MAX_LISTED => list(area.decoys.iter().map(|decoy| {
            place_text(
                report,
                Place {
                    x_m: decoy.x_m,
                    y_m: decoy.y_m,
                },
            )
        })),
        _ => "--out and --json list them".to_owned(),
    };
    vec![format!(
        "The fleet leaves {bare} of the area uncovered. Every figure here includes {count} more decoys that cover it: {places}."
    )]
}

fn exposure_lines(report: &PlanReport) -> Vec<String> {
    if report.class.schedule == ScheduleKind::Aloha {
        return vec![
                "The mesh's shape: with aloha, every post counts the stations in its range and sees each crash. Inputs and results stay hidden.".to_owned(),
            ];
    }
    let exposure = &report.exposure;
    let findings = [
        (
            &exposure.silent_posts,
            "hear no station, and learn that the mesh is not there",
        ),
        (
            &exposure.fragile_posts,
            "hear few rovers and no decoy, and would notice those fail",
        ),
        (
            &exposure.overlapping_posts,
            "share stations with another post",
        ),
        (
            &exposure.beside_posts,
            "stand beside the floor, where only --fence sides hides the rovers",
        ),
    ];
    let found = findings.iter().filter(|(posts, _)| !posts.is_empty());
    let mut lines: Vec<String> = found
        .map(|(posts, what)| {
            format!(
                "{} of {} posts {what}: {}.",
                posts.len(),
                exposure.posts,
                list(posts.iter())
            )
        })
        .collect();
    if lines.is_empty() && exposure.posts > 0 && report.class.schedule == ScheduleKind::OneSpeaker {
        lines.push(format!(
            "Nothing to these {} posts: each hears a live station, and no two share one.",
            exposure.posts
        ));
    }
    lines.push(defence_line(report));
    if !exposure.stray_stations.is_empty() {
        lines.push(format!(
            "{} stations are too far from the ground, so they stay silent and are excluded: {}.",
            exposure.stray_stations.len(),
            list(exposure.stray_stations.iter())
        ));
    }
    lines.push("A receiver that detects energy counts the transmitters in its range. The class is public. Inputs, results and commits are hidden from all.".to_owned());
    lines
}

fn defence_line(report: &PlanReport) -> String {
    let ground = report
        .ground
        .as_ref()
        .filter(|_| report.class.schedule == ScheduleKind::Apertures);
    match ground.map(|it| it.fence) {
        Some(FenceKind::None) => "Apertures hide approximately: posts that overlap hear a little of where the rovers stand, and more on a wide floor. `quiet-mesh audit` measures how much.".to_owned(),
        Some(_) => "The fence draws the edge of what posts hear. `quiet-mesh audit` measures what is left.".to_owned(),
        None => format!(
            "Posts under {:.0} m apart can share stations, count the rovers near them and so find the chokepoints. Apertures, which need a ground, shrink that.",
            2.0 * report.range_m
        ),
    }
}

fn place_text(report: &PlanReport, place: Place) -> String {
    match report.origin.map(|it| degrees(it, place)) {
        Some((lat, lon)) => format!("(lat {lat:.5}, lon {lon:.5})"),
        None => format!("({:.0}, {:.0})", place.x_m, place.y_m),
    }
}

fn bounds(class: &Class) -> String {
    let Class {
        max_diameter,
        min_degree,
        max_degree,
        min_cut,
        ..
    } = class;
    format!("{max_diameter} hops, degree {min_degree} to {max_degree}, cut {min_cut}")
}
