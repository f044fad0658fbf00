//! A [`PlanReport`] for the terminal.

use quiet_mesh_core::fence::Design;
use quiet_mesh_core::{Class, ScheduleKind};
use quiet_mesh_plan::PlanReport;
use quiet_mesh_scenario::{Channel, Located};

use super::figures::{duration, figure, list, name, percent};
use super::{fence_text, radio_text};
use crate::commands::terminal::counted;

pub(super) const WIDTH: usize = 100;
/// The most often that posts may tell two meshes apart.
const PROMISED: f64 = 0.55;

pub(super) fn of(report: &PlanReport) -> String {
    let sections = [
        ("Mesh", vec![format!("{}.", report.mesh)]),
        ("Ground", ground_lines(report)),
        ("Fence", fence_text::lines(report)),
        ("Crew", fence_text::crew_lines(&report.crew)),
        ("Class", class_lines(report)),
        ("Run", run_lines(report)),
        ("Reports", report_lines(report)),
        ("Schedule", schedule_lines(report)),
        ("Radio", radio_text::lines(report)),
        ("Choice", vec![radio_text::advice(report)]),
        ("Parts", radio_text::part_lines(report)),
        ("Energy", radio_text::energy_lines(report)),
        ("Commits", commit_lines(report)),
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
    format!(
        "{text}\nEach fence, with the energy of one run:\n{}\n\n\
         Each radio, with the fence that it needs and its energy for a season:\n{}",
        fence_text::table(report),
        radio_text::table(report)
    )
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
    let (own, advised) = (ground.cover_backoff, ground.advised_cover_backoff);
    lines.push(match report.shadowing {
        0.0 if own == 1.0 => "Covers go their whole range, as on open ground. In rough terrain, --shadowing sets their back-off.".to_owned(),
        shadowing if own == advised => format!("Covers back off to {own}, as advised for shadowing of {shadowing}."),
        shadowing => format!("Shadowing of {shadowing} calls for cover_backoff = {advised}, and it is {own}. --refit sets it."),
    });
    lines
}

fn schedule_lines(report: &PlanReport) -> Vec<String> {
    let (mut lines, mut all_leak) = (Vec::new(), true);
    for option in &report.fences {
        let Some(score) = option.told_apart else {
            continue;
        };
        all_leak &= score.random.max(score.spaced) > PROMISED;
        lines.push(format!(
            "{}: by a rough audit, posts at random tell this mesh from another in {:.0}% of runs, and spaced posts in {:.0}%; chance is 50%, give or take 6 in so few runs.",
            name(option.cost.schedule), 100.0 * score.random, 100.0 * score.spaced
        ));
    }
    let advice = match report.recommended_schedule {
        ScheduleKind::Cells => return lines,
        ScheduleKind::Apertures if all_leak && !lines.is_empty() => {
            "For rovers alone: apertures, though as planned it misses the promised 55%. A fence keeps it, and `quiet-mesh audit` says where the leak is."
        }
        ScheduleKind::Apertures => {
            "For rovers alone: apertures, since the rival chooses where its posts stand. one-speaker hides exactly, but only from posts that share no station."
        }
        _ => &format!(
            "For rovers alone: one-speaker, which hides only from posts that share no station. Apertures do not suit: {}.",
            report.obstacle_to_apertures.as_deref().unwrap_or_default()
        ),
    };
    lines.push(advice.to_owned());
    lines
}

fn class_lines(report: &PlanReport) -> Vec<String> {
    let (class, suited, broken) = (&report.class, &report.covering_class, &report.outside_class);
    if let Some(fence) = &report.fence {
        let (most, cell_m) = (class.max_degree, report.range_m * fence.design.hearing(0));
        let mut lines = vec![format!(
            "{} stations. Up to {most} other rovers may stand within {cell_m:.0} m of one. For a larger camp, raise max_degree in scenario.toml, which lengthens a run.",
            class.stations
        )];
        lines.extend((broken.iter()).map(|how| format!("Rovers may be left out: {how}.")));
        if suited.max_degree > class.max_degree {
            lines.push(format!(
                "So many rovers on this floor need a max_degree of {}, which --refit sets.",
                suited.max_degree
            ));
        }
        return lines;
    }
    let mut lines = vec![format!("{} stations, {}.", class.stations, bounds(class))];
    lines.extend(broken.iter().map(|how| format!("Runs may abort: {how}.")));
    if broken.is_empty() {
        lines.push("The mesh is inside it.".to_owned());
    }
    if suited != class {
        let (class, air) = (bounds(suited), duration(report.covering_air_seconds));
        lines.push(format!(
            "--refit takes the class that suits this fleet: {class}, with a run of {air}."
        ));
    }
    lines
}

fn run_lines(report: &PlanReport) -> Vec<String> {
    let (cost, period) = (&report.run, report.class.period_s);
    let (air, radio) = (duration(cost.air_seconds), cost.name.unwrap_or("given"));
    let fit = match cost.fits_period {
        true => format!("fits the period of {period} s (--period)"),
        false => format!(
            "does not fit the period of {period} s, so runs start every {}. Take a faster --radio or a longer --period",
            duration(cost.cycle_seconds)
        ),
    };
    let retries = (cost.retry_seconds > 0.0).then(|| duration(cost.retry_seconds));
    let retries = retries.map_or(String::new(), |it| {
        format!(" A flood may add {it} of retries.")
    });
    vec![format!(
        "A run {fit}. It is on the air for {air} on the {radio} radio.{retries}"
    )]
}

fn report_lines(report: &PlanReport) -> Vec<String> {
    let joules =
        |it: Option<f64>| it.map_or("an unknown energy".into(), |it| format!("{} J", figure(it)));
    Vec::from_iter(report.reports.iter().map(|it| {
        format!(
            "A window of {} follows each run. It gives a rover {} bytes, or {} kB a day, and takes {} of a rover and {} of a relay. The energy below includes that.",
            duration(it.window_seconds),
            it.bytes,
            figure(it.bytes_a_day / 1e3),
            joules(it.rover_joules),
            joules(it.relay_joules),
        )
    }))
}

fn commit_lines(report: &PlanReport) -> Vec<String> {
    let (down, rovers) = (report.down, report.mesh.rovers);
    let down = match report.fence {
        Some(_) => format!("With {down} of {rovers} rovers and that share of the relays down"),
        None => format!("With {down} of {rovers} rovers down"),
    };
    let mut lines = vec![match &report.commits {
        Some(it) => format!(
            "{down}, {} of {} runs commit, and {} of the rovers that stay up commit as members.",
            it.committed,
            it.runs,
            percent(it.member_share)
        ),
        None => format!("{down}: no commits were counted. --runs N counts some."),
    }];
    let Some(splits) = &report.splits else {
        return lines;
    };
    lines.push(format!(
        "In {} draws of who is down, the rest stay in one piece in {} and hold a quorum in {}.",
        splits.draws,
        percent(splits.whole_share),
        percent(splits.quorum_share)
    ));
    let locate = |place| Located::new(place, report.origin);
    let long = &report.long_links;
    if !long.links.is_empty() {
        let links = (long.links.iter())
            .map(|it| format!("{} to {} {}", it.ends.0, it.ends.1, locate(it.middle)));
        lines.push(format!(
                "Only links over {:.0} m, which apertures seldom carry, join {} to the rest. Put a rover at: {}.",
                report.long_links.bound * report.range_m,
                counted(long.rovers_beyond, "rover"),
                list(links)
            ));
    }
    lines.extend(splits.weak_spots.iter().map(|spot| {
        let (place, share) = (locate(spot.place), percent(spot.share));
        format!("It splits at station {} {place} in {share}.", spot.station)
    }));
    lines
}

fn exposure_lines(report: &PlanReport) -> Vec<String> {
    if report.class.schedule == ScheduleKind::Aloha {
        return vec![
                "The mesh's shape: with aloha, every post counts the stations in its range and sees each crash. Inputs and results stay hidden.".to_owned(),
            ];
    }
    let exposure = &report.exposure;

    let mut lines = Vec::new();
    for (posts, what) in exposure
        .findings()
        .into_iter()
        .filter(|it| !it.0.is_empty())
    {
        let (count, all, ids) = (posts.len(), exposure.posts, list(posts.iter()));
        lines.push(format!("{count} of {all} posts {what}: {ids}."));
    }
    let powers_add = report.channel == Channel::Sinr;
    if lines.is_empty()
        && !powers_add
        && exposure.posts > 0
        && report.class.schedule == ScheduleKind::OneSpeaker
    {
        lines.push(format!(
            "Nothing to these {} posts: each hears a live station, and no two share one.",
            exposure.posts
        ));
    }
    lines.push(match powers_add && report.fence.is_none() {
        true => format!("{} `quiet-mesh audit` measures both. `provision` takes such a fleet only with --unfenced.", Channel::SINR_EXPOSURE),
        false => defence_line(report),
    });
    if !exposure.stray_stations.is_empty() {
        lines.push(format!(
            "{} stations are too far from the floor, so they stay silent and are excluded: {}. Widen the ground, or give their camp with --area.",
            exposure.stray_stations.len(),
            list(exposure.stray_stations.iter())
        ));
    }
    lines.extend((!powers_add).then(|| "A receiver that detects energy counts the transmitters in its range. The class is public. Inputs, results and commits are hidden from all.".to_owned()));
    lines
}

fn defence_line(report: &PlanReport) -> String {
    if let Some(flaw) = report.fence.as_ref().and_then(|it| it.flaw.as_ref()) {
        return format!(
            "Where rovers are: {flaw} `provision` takes such a fleet only with --unfenced."
        );
    }
    if let Some(Design { k, deaf_db, .. }) = report.fence.as_ref().map(|it| it.design) {
        return format!(
            "The fence, and which relays are down. If posts decode only a lone transmitter and take a collision for silence, as no known packet radio does, they hear nothing of the rovers anywhere. That also needs the survey to keep its bound, and at most {k} relays round a cell to lose power in mid-run. Pairs of posts that are over {deaf_db} dB deafer than a rover can hear rovers beside a listener (--deaf-posts). `quiet-mesh audit` measures all that."
        );
    }
    match report.class.schedule {
        ScheduleKind::Apertures => "Apertures hide approximately: posts that overlap hear a little of where the rovers stand, and more on a wide floor. `quiet-mesh audit` measures how much.".to_owned(),
        _ => format!(
            "Posts under {:.0} m apart can share stations, count the rovers near them and so find the chokepoints. Apertures, which need a ground, shrink that.",
            2.0 * report.range_m
        ),
    }
}

fn bounds(class: &Class) -> String {
    format!(
        "{} hops, degree {} to {}, cut {}",
        class.max_diameter, class.min_degree, class.max_degree, class.min_cut
    )
}
