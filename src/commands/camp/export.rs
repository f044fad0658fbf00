//! `quiet-mesh export`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use quiet_mesh_client::{StationId, Timestamp};
use quiet_mesh_core::{Role, find_station};
use quiet_mesh_gateway::console::{Console, Position, time_zone};
use quiet_mesh_gateway::history::{Decided, History, Moment, Period, Span, Timeline};
use quiet_mesh_private::create_private;

use super::formats::{Cell, Format, Table, label, maybe, place, time, whole};
use super::reports::{Choice, RECORD, REPORT};

const TALLY: &str = "tally";
const SPAN: &str = "season day first_run last_run time time_is_estimated runs exact";
const POSITION: &str = "position position_time x_m y_m lat lon";

#[derive(Debug, clap::Args)]
#[command(
    after_help = "For example: export fleet/station-0 --by rover,day --since today --out today.csv"
)]
pub struct Export {
    /// The folder of the gateway's rover, its --state, or a backup
    folder: PathBuf,
    /// What each line is of. A period alone gives the fleet's totals, `rover` alone has a line for each season, `report` has each position and battery, or with a period the last, `record` each sample record, and `relay` the fence as it stands
    #[arg(long, value_delimiter = ',', default_value = "rover,day")]
    by: Vec<By>,
    /// Only this rover, by its name or id. Repeat it for several
    #[arg(long, value_name = "ROVER")]
    rover: Vec<String>,
    /// Only this season, from 0
    #[arg(long, value_name = "N")]
    season: Option<u32>,
    /// The first day: YYYY-MM-DD, today or yesterday
    #[arg(long, value_name = "DAY")]
    since: Option<String>,
    /// The last day
    #[arg(long, value_name = "DAY")]
    until: Option<String>,
    /// The zone of the days [default: the gateway's]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    /// [default: by the ending of --out, or csv]
    #[arg(long)]
    format: Option<Format>,
    /// Write a file that only you can read, in the place of stdout
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum By {
    Rover,
    Run,
    Day,
    Season,
    Report,
    Record,
    Relay,
}

impl Export {
    pub(super) fn run(self) -> Result<()> {
        let path = History::locate(&self.folder);
        let history = History::open(&path)?;
        let console = Console::saved(&path, Timestamp::now())?;
        let zone = match (&self.time_zone, history.zone()) {
            (Some(name), _) => time_zone(Some(name))?,
            (None, Ok(Some(zone))) => zone,
            (None, Err(error)) => bail!(
                "this machine cannot use the gateway's time zone, so give --time-zone: {error}"
            ),
            (None, Ok(None)) => {
                eprintln!(
                    "warning: the history does not say its gateway's time zone, so the days are this machine's: give --time-zone"
                );
                TimeZone::system()
            }
        };
        let is_placed = |it: &Position| it.lat.is_some();
        let has_places = match self.by.contains(&By::Relay) {
            true => console.relays.iter().any(|it| is_placed(&it.position)),
            false => {
                self.is_by_rover()
                    && (console.rovers.iter().flat_map(|it| &it.position)).any(is_placed)
            }
        };
        ensure!(
            has_places || self.format() != Format::Gpx,
            "GPX holds only places on Earth, and these lines have none: it needs --by rover, report, record or relay, and positions in degrees or a fleet that was planned in them"
        );
        ensure!(
            self.out
                .as_ref()
                .is_none_or(|it| History::open(it).is_err()),
            "--out is a history, which the export would destroy"
        );
        let table = match self.by.contains(&By::Relay) {
            true => self.relays(&console, &zone),
            false => self.periods(&history, &console, &zone),
        };
        let done = table.and_then(|table| {
            if table.lines == 0 {
                eprintln!("warning: the history has nothing that matches");
            } else if table.unplaced > 0 && self.format() != Format::Csv {
                let (count, lines) = (table.unplaced, table.lines);
                eprintln!("warning: {count} of {lines} lines have no place on Earth: GeoJSON gives them no geometry, and GPX leaves them out");
            }
            let damaged = table.damaged;
            table.finish()?;
            ensure!(
                damaged == 0,
                "{damaged} records are not what their rovers sent, and are left out: `restore` a sound backup"
            );
            Ok(())
        });
        done.or_else(|it| if has_no_reader(&it) { Ok(()) } else { Err(it) })
    }

    fn is_by_rover(&self) -> bool {
        [By::Rover, By::Report, By::Record]
            .iter()
            .any(|it| self.by.contains(it))
            || !self.rover.is_empty()
    }

    fn format(&self) -> Format {
        let ending = self.out.as_ref().and_then(|it| it.extension()?.to_str());
        let named = ending.and_then(|it| clap::ValueEnum::from_str(it, true).ok());
        self.format.or(named).unwrap_or(Format::Csv)
    }

    fn begin(&self, columns: &[&str], more: Vec<String>) -> Result<Table> {
        let out: Box<dyn Write> = match &self.out {
            Some(path) => Box::new(
                create_private(path).with_context(|| format!("cannot write {}", path.display()))?,
            ),
            None => Box::new(io::stdout().lock()),
        };
        let columns = columns
            .iter()
            .flat_map(|it| it.split(' '))
            .map(str::to_owned);
        Table::new(
            self.format(),
            columns.chain(more).collect(),
            out,
            self.out.is_none() && io::stdout().is_terminal(),
        )
    }

    fn relays(&self, console: &Console, zone: &TimeZone) -> Result<Table> {
        ensure!(
            self.by.len() == 1
                && self.rover.is_empty()
                && (self.season, &self.since, &self.until) == (None, &None, &None),
            "--by relay gives the fence as it was last heard, and takes no period or rover"
        );
        let columns = "station name state visit run time current battery battery_run";
        let mut table = self.begin(&[columns, POSITION], Vec::new())?;
        let (run, at) = console
            .fence
            .as_ref()
            .map(|it| (it.moment.run, time(it.moment.at, zone)))
            .unzip();
        for it in &console.relays {
            let facts = [
                whole(it.station),
                Cell::Text(it.name.as_deref()),
                Cell::Word(Some(&it.state)),
                Cell::Word(it.visit.as_deref()),
                maybe(run),
                Cell::Word(at.as_ref().and_then(Option::as_deref)),
                Cell::Flag(console.fence.as_ref().is_some_and(|it| it.is_current)),
                maybe(it.battery.as_ref().map(|it| it.percent)),
                maybe(it.battery.as_ref().map(|it| it.moment.run)),
            ];
            let name = it.name.clone().unwrap_or(format!("relay {}", it.station));
            let position = Some(&it.position);
            table.add(
                &name,
                position,
                &[&facts[..], &place(position, None)].concat(),
            )?;
        }
        Ok(table)
    }

    fn periods(&self, history: &History, console: &Console, zone: &TimeZone) -> Result<Table> {
        let periods = [
            (By::Run, Period::Run),
            (By::Day, Period::Day),
            (By::Season, Period::Season),
            (By::Report, Period::Run),
        ];
        let period = periods
            .iter()
            .find(|it| self.by.contains(&it.0))
            .map_or(Period::Season, |it| it.1);
        let [since, until] =
            [&self.since, &self.until].map(|it| it.as_deref().map(|it| day(it, zone)).transpose());
        let roster = history
            .roster()?
            .into_iter()
            .map(|it| it.1)
            .filter(|it| it.role != Role::Relay);
        let names = BTreeMap::from_iter(roster.map(|it| (it.station, it.name)));
        let choice = Choice {
            history,
            timeline: Timeline::load(history, zone)?,
            zone,
            origin: console.origin,
            period,
            days: [since?, until?],
            season: self.season,
            rovers: self.chosen(&names)?,
            names,
        };
        if let count @ 1.. = choice.timeline.misdated() {
            eprintln!(
                "warning: the clock of base camp's computer was wrong in {count} runs, whose times follow from the runs around them"
            );
        }
        match [By::Report, By::Record].map(|it| self.by.contains(&it)) {
            [true, true] => bail!("reports and records have other columns: export each by itself"),
            [false, false] => {}
            [is_of_reports, _] => {
                let [head, rest] = if is_of_reports { REPORT } else { RECORD };
                let mut table = self.begin(&[head, rest, POSITION], Vec::new())?;
                let add = if is_of_reports {
                    Choice::reports
                } else {
                    Choice::records
                };
                return add(&choice, &mut table).map(|()| table);
            }
        }
        let spans = |needs_rows| {
            let spans = choice
                .timeline
                .spans(period, choice.days, needs_rows)
                .into_iter();
            Vec::from_iter(spans.filter(|it| self.season.is_none() || it.end.season == self.season))
        };
        let texts = |it: &Span| {
            let day = it.end.day.filter(|_| period != Period::Season);
            [day.map(|it| it.to_string()), time(it.end.moment.at, zone)]
        };
        if self.is_by_rover() {
            let (of_rovers, all) = (spans(true), spans(false).len());
            if of_rovers.len() < all {
                let count = all - of_rovers.len();
                eprintln!(
                    "warning: the gateway has no rows of {count} of the {all} periods. Their samples are in the next lines of their season, if it has any"
                );
            }
            return self.rovers(&choice, console, of_rovers.iter().map(|it| (it, texts(it))));
        }
        let mut table = self.begin(&[SPAN, "found season_total counted missing"], Vec::new())?;
        for span in spans(false) {
            let (census, texts) = (span.end.census, texts(&span));
            let totals = [
                Cell::Whole(span.found()),
                maybe(census.map(|it| it.total())),
                maybe(census.map(|it| it.count)),
                whole(span.end.excluded.len()),
            ];
            table.add("", None, &[&head(&span, &texts)[..], &totals].concat())?;
        }
        Ok(table)
    }

    /// The rovers that are asked for, of all that the fleet has had.
    fn chosen(&self, names: &BTreeMap<StationId, Option<String>>) -> Result<BTreeSet<StationId>> {
        let names = || names.iter().map(|(&id, name)| (id, name.as_deref()));
        Ok(self
            .rover
            .iter()
            .map(|it| find_station(it, names()))
            .collect::<Result<_, _>>()?)
    }

    fn rovers<'a>(
        &self,
        choice: &Choice,
        console: &Console,
        spans: impl Iterator<Item = (&'a Span<'a>, [Option<String>; 2])>,
    ) -> Result<Table> {
        let history = choice.history;
        // A rover's latest report says nothing of an earlier period.
        let lasting = console.rovers.iter().filter_map(|it| {
            let position = it.position.clone().filter(|it| it.kind != "reported")?;
            Some((it.station, (time(position.at, choice.zone), position)))
        });
        let lasting = BTreeMap::from_iter(lasting);
        let mut fields = history.fields()?;
        fields.retain(|it| it != TALLY);
        let more = fields.iter().map(|it| format!("input.{it}")).collect();
        let mut table = self.begin(
            &[
                SPAN,
                "station name found tally missed_runs",
                POSITION,
                "battery",
            ],
            more,
        )?;
        let read = |field: &str, it: &Decided| {
            history
                .counted(field, it.moment.run)
                .map(Option::unwrap_or_default)
        };
        let value = |all: &[Option<u32>], id: StationId| {
            all.get(usize::from(id)).copied().flatten().map(u64::from)
        };
        for (span, texts) in spans {
            let base = span
                .base
                .map(|it| read(TALLY, it))
                .transpose()?
                .unwrap_or_default();
            let tallies = read(TALLY, span.end)?;
            let others = fields
                .iter()
                .map(|it| read(it, span.end))
                .collect::<Result<Vec<_>>>()?;
            let excluded = || {
                span.runs
                    .iter()
                    .flat_map(|it| &*it.excluded)
                    .map(|&it| usize::from(it))
            };
            let lens = others.iter().chain([&tallies]).map(Vec::len);
            let mut missed = vec![0; lens.chain(excluded().map(|it| it + 1)).max().unwrap_or(0)];
            excluded().for_each(|id| missed[id] += 1);
            let head = head(span, &texts);
            let reports = history
                .reports_in(span.runs[0].moment.run..=span.runs[span.runs.len() - 1].moment.run)?;
            for (id, name) in (0..missed.len() as StationId).filter_map(|id| choice.rover(id)) {
                let (tally, missed) = (value(&tallies, id), missed[usize::from(id)]);
                // Otherwise it was not on the roster then.
                if tally.is_none() && missed == 0 && others.iter().all(|it| value(it, id).is_none())
                {
                    continue;
                }
                let reported = choice.position(reports.get(id));
                let (position, at) = match (&reported, lasting.get(&id)) {
                    ((None, _), Some((at, position))) => (Some(position), at.as_deref()),
                    ((position, at), _) => (position.as_ref(), at.as_deref()),
                };
                let found = Cell::Whole(span.growth(value(&base, id), tally));
                let own = [
                    whole(id),
                    Cell::Text(name),
                    found,
                    maybe(tally),
                    whole(missed),
                ];
                let battery = [maybe(reports.get(id).and_then(|it| Some(it.battery?.1)))];
                let mut line = [&head[..], &own, &place(position, at), &battery].concat();
                line.extend(others.iter().map(|it| maybe(value(it, id))));
                table.add(&label(id, name), position, &line)?;
            }
        }
        Ok(table)
    }
}

fn head<'a>(span: &Span, [day, time]: &'a [Option<String>; 2]) -> [Cell<'a>; 8] {
    let Moment {
        run, is_estimated, ..
    } = span.end.moment;
    [
        maybe(span.end.season),
        Cell::Word(day.as_deref()),
        whole(span.runs[0].moment.run),
        whole(run),
        Cell::Word(time.as_deref()),
        Cell::Flag(is_estimated),
        whole(span.runs.len()),
        Cell::Flag(span.is_exact),
    ]
}

fn day(text: &str, zone: &TimeZone) -> Result<Date> {
    let today = zone.to_datetime(Timestamp::now()).date();
    match text {
        "today" => Ok(today),
        "yesterday" => Ok(today.yesterday()?),
        _ => Date::strptime("%F", text)
            .with_context(|| format!("{text:?} is not YYYY-MM-DD, today or yesterday")),
    }
}

/// A reader that has gone, as `head` does, is no error.
fn has_no_reader(error: &anyhow::Error) -> bool {
    let of_json = error
        .downcast_ref()
        .and_then(serde_json::Error::io_error_kind);
    error.downcast_ref().map(io::Error::kind).or(of_json) == Some(io::ErrorKind::BrokenPipe)
}
