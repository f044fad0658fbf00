//! `plan`.

pub(super) mod fence_text;
mod fencing;
mod figures;
pub(super) mod output;
mod radio_text;
mod text;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use quiet_mesh_core::reports::REPORT_BYTES;
use quiet_mesh_core::{Catalog, ScheduleKind};
use quiet_mesh_plan::{
    Batteries, BatteryQuestion, Commits, ENOUGH_COUNTED, Instead, PlanQuestions, PlanReport,
    SEASON_DAYS, counted_share, cover_backoff, covering_class, power_span_db,
};
use quiet_mesh_scenario::{RadioProfile, Scenario, Survey};
use serde_json::json;

use self::fencing::{BrokenFence, Fencing, Wishes};
use crate::commands::arguments::{metres, schedule_parser, share};
use crate::commands::meter::metered;
use crate::commands::terminal::{counted, drop_retired_relays, print, warned};

/// The options of `plan`.
#[derive(Debug, clap::Args)]
pub struct PlanOptions {
    /// A scenario folder, or a CSV, GeoJSON or GPX file of positions
    scenario: PathBuf,
    /// How far a radio is heard; needed with a file of positions
    #[arg(long, value_name = "METRES", value_parser = metres)]
    range: Option<f64>,
    /// With a file of positions: links as CSV, an edge list or NetJSON, in place of distance
    #[arg(long, value_name = "FILE")]
    links: Option<PathBuf>,
    /// With a file of positions: the canyon's centre lines as CSV, GeoJSON or GPX [default: a proposal]
    #[arg(long, value_name = "FILE")]
    ground: Option<PathBuf>,
    /// How wide the floor is along those lines [default: their width_m, or what holds the rovers]
    #[arg(long, value_name = "METRES", value_parser = metres, requires = "ground")]
    floor_width: Option<f64>,
    /// How much the terrain varies a link's range, such as 0.15; sets the covers' back-off
    #[arg(long, value_name = "SHARE", value_parser = share)]
    shadowing: Option<f64>,
    /// How high the antennas are, for the radios' reach [default: the scenario's, or 0.5]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    antenna: Option<f64>,
    /// Use the class and the covers' back-off that suit this mesh in place of the scenario's
    #[arg(long)]
    refit: bool,
    /// The fleet's radio [default: the scenario's, or reference]
    #[arg(long, ignore_case = true, value_parser = radio_parser())]
    radio: Option<&'static RadioProfile>,
    /// From one run's start to the next [default: the scenario's, or 600]
    #[arg(long, value_name = "SECONDS")]
    period: Option<u64>,
    /// Add a window in which rovers report to base camp, each with so many bytes of records, or 0 for none
    #[arg(long, value_name = "BYTES")]
    reports: Option<usize>,
    /// Who transmits when [default: cells with a fence, else the scenario's]
    #[arg(long, value_parser = schedule_parser())]
    schedule: Option<ScheduleKind>,
    /// What each run computes [default: the scenario's, or census]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    algorithms: Vec<String>,
    /// Size each station's battery for this draw of its computer and clock, such as 0.4
    #[arg(long, value_name = "WATTS", value_parser = amount)]
    idle_watts: Option<f64>,
    /// How long those batteries must last
    #[arg(long, value_name = "N", default_value_t = SEASON_DAYS, value_parser = amount, requires = "idle_watts")]
    days: f64,
    /// Also say how long a battery of this size lasts
    #[arg(long, value_name = "WH", value_parser = amount, requires = "idle_watts")]
    battery_wh: Option<f64>,
    /// The share of rovers and of relays down when commits and energy are measured
    #[arg(long, value_name = "SHARE", default_value_t = 0.05, value_parser = share)]
    down: f64,
    /// The runs to play, or 0 for none and no audit [default: up to 100, fewer for a large fleet]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=1_000_000))]
    runs: Option<u64>,
    /// The source of those runs' keys and faults
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Draw the map to this SVG file
    #[arg(long, value_name = "FILE")]
    map: Option<PathBuf>,
    /// Write the scenario as planned, its map, this report and the relays' places to a new or empty folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fencing: Fencing,
}

fn radio_parser() -> impl TypedValueParser<Value = &'static RadioProfile> {
    PossibleValuesParser::new(RadioProfile::ALL.iter().map(|it| it.name))
        .try_map(|name| RadioProfile::named(&name))
}

fn amount(text: &str) -> Result<f64, &'static str> {
    metres(text).or(Err("expected a number from 0 to 1000000"))
}

impl PlanOptions {
    pub fn run(&self, catalog: &Catalog) -> Result<ExitCode> {
        (self.map.as_deref()).map_or(Ok(()), output::check_map_path)?;
        self.out.as_deref().map_or(Ok(()), output::check_folder)?;
        let mut survey = self.survey(catalog)?;
        drop_retired_relays(&self.scenario, &mut survey.scenario);
        let (had_ground, has_old_fence) = (survey.scenario.ground.is_some(), survey.has_old_fence);
        let before = self.fencing.meant(&survey.scenario, &self.scenario);
        let unsurveyed = self.fencing.read_files(&mut survey, &self.scenario)?;
        let mut given = warned(survey);
        given.antenna_m = (given.antenna_m).or_else(|| output::antenna_m(&self.scenario));
        // A span that `plan` did not work out is the user's own.
        let own_span_db =
            (given.relays.power_span_db).filter(|&it| Some(it) != power_span_db(&given));
        self.adjust(&mut given)?;
        let algorithm = given.algorithm(catalog)?;
        let is_open = !self.scenario.is_dir();
        let radio = self.radio.map_or(given.class.radio, |it| it.radio);
        let errands = output::asked_moves(&self.scenario);
        let planned = |instead| {
            let (radio, fencing, schedule) = match instead {
                Instead::Radio(radio) => (radio, self.fencing.clone(), self.schedule),
                Instead::Schedule(schedule) => (radio, self.fencing.on(schedule), Some(schedule)),
            };
            let mut scenario = given.clone();
            scenario.class.radio = radio;
            let stated = own_span_db.filter(|_| radio == given.class.radio);
            let spans_db = stated.into_iter().chain(power_span_db(&scenario));
            scenario.relays.power_span_db = spans_db.reduce(f64::min);
            let wishes = Wishes {
                errands: &errands,
                schedule,
                has_old_fence,
                is_open,
            };
            let crew = fencing.apply(&mut scenario, &before, wishes)?;
            // Only now does the class know which stations are relays, and need no room for state.
            scenario.class.fit(&*algorithm);
            if self.refit || is_open {
                scenario.class = covering_class(&scenario);
            }
            anyhow::Ok((scenario, crew))
        };
        let laid = metered("Laying the fence", |_| planned(Instead::Radio(radio)));
        let (scenario, crew) = match laid {
            Ok(found) => found,
            Err(why) => return self.report_broken(why.downcast()?),
        };
        ensure!(
            scenario.class.reports == 0 || scenario.has_fence(),
            "reports need a fence, and this plan has none: give it a ground, or say --reports 0"
        );
        let own_span_db = own_span_db.filter(|_| radio == given.class.radio);
        warn_of(&scenario, &given, own_span_db);
        let mut report = metered("Playing runs and pricing choices", |bar| {
            let questions = PlanQuestions {
                algorithm: algorithm.clone(),
                down_share: self.down,
                runs: self.runs.unwrap_or_else(|| Commits::usual_runs(&scenario)),
                seed: self.seed,
                instead: &|it| Ok(planned(it)?.0),
                progress: bar.clone(),
            };
            PlanReport::of(&scenario, &questions)
        })?;
        report.crew = crew;
        report.batteries = self.idle_watts.map(|idle_watts| {
            let asked = BatteryQuestion {
                idle_watts,
                days: self.days,
                battery_wh: self.battery_wh,
            };
            Batteries::of(&scenario, &report.run, asked)
        });
        for (id, _) in scenario.names(|it| it.is_in_fence()) {
            let place = |it: &Scenario| Some(it.stations.get(usize::from(id))?.place);
            if unsurveyed.contains(&id) || place(&given) != place(&scenario) {
                report.crew.unsurveyed.push(id);
            }
        }
        if let Some(ground) = &mut report.ground {
            ground.proposed = !had_ground;
        }

        let map = report.map(&scenario);
        if let Some(folder) = &self.out {
            check_commits(&scenario, &report)?;
            let moves = self.fencing.still_asked(&before, &scenario, &self.scenario);
            output::write_folder(folder, &scenario, &report, &moves, &map)?;
        }
        if let Some(path) = &self.map {
            output::write_map(path, &map)?;
        }
        print(match self.json {
            true => serde_json::to_string_pretty(&report)?,
            false => format!("{}\n\n{}", text::of(&report), self.map_note()),
        })?;
        Ok(ExitCode::SUCCESS)
    }

    /// Such a fence has no figures, and makes no folder that could be provisioned.
    fn report_broken(&self, broken: BrokenFence) -> Result<ExitCode> {
        let fence = json!({"served_share": 0.0, "broken": format!("{:#}", broken.why)});
        print(match self.json {
            true => format!("{:#}", json!({"fence": fence, "crew": broken.work})),
            false => textwrap::fill(&broken.to_string(), text::WIDTH),
        })?;
        ensure!(
            self.out.is_none() && self.map.is_none(),
            "nothing is written until the fence is mended: {:#}",
            broken.why
        );
        Ok(ExitCode::SUCCESS)
    }

    fn survey(&self, catalog: &Catalog) -> Result<Survey> {
        let (path, area) = (&self.scenario, self.fencing.area.as_deref());
        let shown = path.display();
        let unreadable = || format!("cannot read {shown}");
        if !path.metadata().with_context(unreadable)?.is_dir() {
            let is_settings = path.ends_with("scenario.toml");
            ensure!(!is_settings, "give the folder that holds {shown}");
            let no_range = || format!("{shown} is a file of positions, so --range is needed");
            let range_m = self.range.with_context(no_range)?;
            let ground = self.ground.as_deref().map(|it| (it, self.floor_width));
            return Survey::of_positions_in(area, path, self.links.as_deref(), ground, range_m);
        }
        ensure!(
            self.links.is_none() && self.ground.is_none(),
            "--links and --ground go with a file of positions; a folder has links.csv and ground.csv"
        );
        Survey::to_plan_in(area, path, self.algorithms.is_empty().then_some(catalog))
    }

    /// Applies the options that override the scenario.
    fn adjust(&self, scenario: &mut Scenario) -> Result<()> {
        scenario.range_m = self.range.unwrap_or(scenario.range_m);
        ensure!(scenario.range_m > 0.0, "--range must be over 0");
        ensure!(self.antenna != Some(0.0), "--antenna must be over 0");
        scenario.antenna_m = self.antenna.or(scenario.antenna_m);
        let shadowing = self.shadowing.unwrap_or(scenario.impairments.shadowing);
        ensure!(shadowing <= 0.5, "--shadowing is 0.5 at most");
        let was_default = scenario.class.schedule == scenario.default_schedule();
        scenario.impairments.shadowing = shadowing;
        if was_default {
            scenario.class.schedule = scenario.default_schedule();
        }
        if self.refit || self.shadowing.is_some() {
            scenario.cover_backoff = cover_backoff(shadowing);
        }
        if !self.algorithms.is_empty() {
            // A comma before a number is inside a name, as in `quantiles:50,90`.
            let goes_on =
                |_: &String, next: &String| next.starts_with(|it: char| it.is_ascii_digit());
            let names = self.algorithms.chunk_by(goes_on);
            scenario.algorithms = names.map(|it| it.join(",")).collect();
        }
        scenario.class.reports = self.reports.unwrap_or(scenario.class.reports);
        let [least, most] = REPORT_BYTES;
        ensure!(
            self.reports
                .is_none_or(|it| it == 0 || (least..=most).contains(&it)),
            "--reports must be from {least} to {most}, or 0 for none"
        );
        scenario.class.period_s = self.period.unwrap_or(scenario.class.period_s);
        Ok(())
    }

    fn map_note(&self) -> String {
        let in_folder = self.out.as_ref().map(|folder| folder.join("map.svg"));
        match self.map.as_ref().or(in_folder.as_ref()) {
            Some(path) => format!("The map is {}.", path.display()),
            None => "--map FILE.svg draws the map, and --out DIR writes the scenario as planned."
                .to_owned(),
        }
    }
}

/// Refuses a fence that would not count its rovers or its floor with every station up.
fn check_commits(scenario: &Scenario, report: &PlanReport) -> Result<()> {
    let is_shown = (report.commits.as_ref()).is_some_and(|it| it.member_share >= ENOUGH_COUNTED);
    if scenario.has_fence() && scenario.has_floor() && !is_shown {
        let (unserved, rovers) = (scenario.strays().len(), scenario.rovers().len());
        ensure!(
            (rovers - unserved) as f64 >= ENOUGH_COUNTED * rovers as f64,
            "this fence serves no floor where {unserved} of the {rovers} rovers stand, so nothing is written: let relays stand nearer to them, or give the rovers' places on the served floor"
        );
        let share = counted_share(scenario, &[])?;
        ensure!(
            share >= ENOUGH_COUNTED,
            "with every station up, runs on this fence count {:.0}% of the floor, so nothing is written: give a longer --reach, or plan a fleet for each part of the floor",
            100.0 * share
        );
    }
    Ok(())
}

/// Says where the scenario as planned departs from what was asked.
fn warn_of(scenario: &Scenario, given: &Scenario, own_span_db: Option<f64>) {
    if let Some((own, left)) = own_span_db.zip(scenario.relays.power_span_db)
        && left < own
    {
        eprintln!(
            "warning: power_span_db was {own}, but at this range and antenna height the radio has only {left}"
        );
    }
    if !given.has_floor() && !scenario.areas.is_empty() {
        eprintln!(
            "warning: these rovers follow no canyon, so the fence takes their outline for its floor, which shows posts where they stood; give the floor with --area"
        );
    }
    let (wanted_m, reach_m) = (scenario.wanted_design().reach_m, scenario.relay_range_m());
    if given.has_fence()
        && scenario.relays.thin != given.relays.thin
        && reach_m > given.relay_range_m()
    {
        eprintln!(
            "warning: the relays were laid to reach {:.0} m, and must now reach {reach_m:.0} m; give --reach if theirs cannot",
            given.relay_range_m()
        );
    }
    let is_stated = scenario.has_fence() && scenario.relays.relay_range_m.is_some();
    let amplified = scenario.kit().filter(|it| it.amplifier_db > 0.0);
    if is_stated && let Some(kit) = amplified {
        let (needed, own) = (kit.output_dbm + kit.send_loss_db, kit.radio.sure_dbm());
        eprintln!(
            "warning: that reach takes {needed:.1} dBm with the losses, and a weak radio has {own}, so every relay needs an amplifier"
        );
    }
    if is_stated && reach_m < wanted_m {
        eprintln!(
            "warning: this radio, mast and region give a reach of {reach_m:.0} m, so the fence is laid for that and not for {wanted_m} m"
        );
    }
    if let dropped @ 1.. = given.moves.len() - scenario.moves.len() {
        eprintln!(
            "warning: a station of the fence stays in its place, so the scenario loses {}",
            counted(dropped, "move")
        );
    }
    let trespassers = scenario.trespassers();
    if !trespassers.is_empty() {
        eprintln!(
            "warning: these relays stand in a polygon to keep out of: {}",
            figures::list(trespassers.iter())
        );
    }
}
