//! A scenario as a folder of files.
//!
//! Every format is first read into a [`table::Table`], so one set of rules and messages serves
//! CSV, GeoJSON, GPX, NetJSON and edge lists.

mod built;
mod changes;
mod crew;
mod crs;
mod delimited;
mod doubts;
mod events;
mod feet;
mod folder;
mod frame;
mod geojson;
mod gpx;
mod ground;
mod json;
mod links;
mod netjson;
mod numbers;
mod polygons;
mod precision;
mod roster;
mod runs;
mod save;
mod settings;
mod shapes;
mod sources;
mod summaries;
mod table;
mod text;

use std::cell::RefCell;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Catalog, Class, ClassError, ScheduleKind};

use self::folder::Folder;
use self::frame::Frame;
pub use self::frame::{Located, degrees};
use self::ground::Width;
pub use self::polygons::PolygonUse;
use self::roster::{Ids, Roster};
pub use self::save::create_private;
use self::settings::Settings;
use self::shapes::Shapes;
use self::table::{Schema, Table};
use crate::{Measures, Scenario};

/// A scenario as it was read, with what its files say beyond it.
#[derive(Clone, Debug)]
pub struct Survey {
    /// The scenario.
    pub scenario: Scenario,
    frame: Frame,
    ground_file: Option<PathBuf>,
    /// Whether an earlier release laid its relays, whose places then make no fence.
    pub has_old_fence: bool,
    /// What was left unread or looks unintended.
    pub warnings: Vec<String>,
}

impl Scenario {
    /// Reads a folder, with its class sized for the census. [`Survey::of_folder`] gives the warnings too.
    pub fn load(folder: impl AsRef<Path>) -> Result<Self> {
        Ok(Survey::of_folder(folder.as_ref(), None)?.scenario)
    }
}

impl Survey {
    /// Reads a scenario folder. With a `catalog`, the inputs must suit the algorithms.
    pub fn of_folder(path: &Path, catalog: Option<&Catalog>) -> Result<Self> {
        let mut survey = Self::to_plan(path, catalog)?;
        survey.check_floor()?;
        let shown = path.display();
        let advice = format!("quiet-mesh plan {shown} --out NEW");
        ensure!(
            !survey.has_old_fence,
            "an earlier release laid the fence of {shown}, which must be laid again: {advice}"
        );
        let scenario = &mut survey.scenario;
        if scenario.has_fence() || scenario.class.schedule == ScheduleKind::Cells {
            let no_fence =
                || format!("{shown} has no working fence, and `{advice}` lays or mends one");
            ensure!(scenario.has_fence(), no_fence());
            scenario
                .fit_fence()
                .map_err(|it| match it.is::<ClassError>() {
                    true => it.context(shown.to_string()),
                    false => it.context(no_fence()),
                })?;
        }
        Ok(survey)
    }

    /// As [`Self::of_folder`], for a scenario whose fence may yet have to be laid or mended.
    /// Call [`Self::check_floor`] once it has all its areas.
    pub fn to_plan(path: &Path, catalog: Option<&Catalog>) -> Result<Self> {
        let folder = Folder::list(path)?;
        if let Some(places) = folder.find("places", PLACE_FORMATS)? {
            bail!(
                "{}: planned places are gone, and without them one-speaker hides less. Move this file \
                 away, and fence the fleet: quiet-mesh plan {} --fence new --out NEW",
                places.display(),
                path.display()
            );
        }
        let reader = Reader::default();
        let settings = Settings::read(&folder.require("scenario", &["toml"])?)?;
        let stations = folder.require("stations", PLACE_FORMATS)?;
        let ground_file = folder.find("ground", PLACE_FORMATS)?;
        let roster = settings.roster(&reader, &stations, ground_file.as_deref())?;
        let width = match settings.is_saved() {
            true => Width::Saved,
            false => Width::Stated,
        };
        let ground = (ground_file.as_ref()).map(|path| ground::read(&reader, path, &roster, width));
        let mut scenario = settings.scenario(&roster, &stations, ground.transpose()?)?;
        for (stem, purpose) in [
            ("areas", PolygonUse::Area),
            ("keep-out", PolygonUse::KeepOut),
        ] {
            if let Some(path) = folder.find(stem, PLACE_FORMATS)? {
                polygons::add(&reader, &path, roster.frame, &mut scenario, purpose)?;
            }
        }
        let algorithm = catalog.map(|it| scenario.algorithm(it)).transpose();
        let algorithm = algorithm.map_err(|it| settings.error("algorithms", it.root_cause()))?;
        let fields = algorithm.map(|it| it.fields());

        if let Some(path) = folder.find("links", LINK_FORMATS)? {
            scenario.links = Some(links::read(&reader, &path, &roster)?);
        }
        if let Some(path) = folder.find("soundings", &["csv"])? {
            let is_fixed = |id: usize| scenario.stations[id].is_in_fence();
            scenario.soundings = links::soundings(&reader, &path, &roster, is_fixed)?;
            scenario
                .fit_fence()
                .with_context(|| path.display().to_string())?;
        }
        match folder.find("posts", PLACE_FORMATS)? {
            Some(path) => scenario.posts = roster::posts(&reader, &path, roster.frame)?,
            None => reader.warn(path, "there is no posts.csv, so no post listens"),
        }
        match folder.find("inputs", TABLE_FORMATS)? {
            Some(path) => scenario.inputs = events::inputs(&reader, &path, &roster, fields)?,
            None => reader.warn(path, "there is no inputs.csv, so every input is 0"),
        }
        if let Some(path) = folder.find("faults", TABLE_FORMATS)? {
            scenario.faults = events::faults(&reader, &path, &roster)?;
        }
        if let Some(path) = folder.find("moves", PLACE_FORMATS)? {
            scenario.moves = events::moves(&reader, &path, &roster)?;
        }
        if let Some(site) = scenario
            .site()
            .filter(|_| scenario.class.schedule == ScheduleKind::Apertures)
        {
            site.validate()
                .with_context(|| path.display().to_string())?;
            let starts = scenario.strays().into_iter().map(|station| (0, station));
            let moves = scenario
                .moves
                .iter()
                .filter(|step| !site.is_on_ground(step.place));
            if let Some((run, station)) = starts.chain(moves.map(|it| (it.run, it.station))).next()
            {
                reader.warn(path, &format!("in run {run}, station {station} is beyond the ground, where it stays silent"));
            }
        }
        Ok(Survey {
            has_old_fence: settings.has_old_fence(&roster),
            ..reader.finish(scenario, &roster, ground_file)
        })
    }

    /// Reads a file of positions, and perhaps one of links and one of a ground, with or without
    /// the floor's width. The class is the tightest that holds the mesh.
    /// An id of N or more takes a free number, and is kept as a name.
    /// Call [`Self::check_floor`] once it has all its areas.
    pub fn of_positions(
        path: &Path,
        links: Option<&Path>,
        ground: Option<(&Path, Option<f64>)>,
        range_m: f64,
    ) -> Result<Self> {
        ensure!(
            settings::RANGE_M.contains(&range_m),
            "the range {}",
            settings::RANGE_RULE
        );
        let reader = Reader::default();
        let roster = Roster::read(
            &reader,
            path,
            Ids::Any,
            None,
            ground.map(|it| it.0),
            range_m,
        )?;
        let mut scenario = Scenario::new(Class::new(roster.stations.len(), 1, 1, 1), range_m, []);
        scenario.stations.clone_from(&roster.stations);
        scenario.links = links
            .map(|it| links::read(&reader, it, &roster))
            .transpose()?;
        scenario.origin = roster.frame.origin;
        scenario.set_ground(
            ground
                .map(|(path, width_m)| {
                    ground::read(
                        &reader,
                        path,
                        &roster,
                        width_m.map_or(Width::StatedOrFitted, Width::Given),
                    )
                })
                .transpose()?,
        );
        scenario.class = Measures::of(&scenario).tightest(&scenario.class);
        Ok(reader.finish(scenario, &roster, ground.map(|it| it.0.to_owned())))
    }

    /// Refuses a floor that misses most rovers, as one in other units does.
    pub fn check_floor(&self) -> Result<()> {
        (self.ground_file.iter()).try_for_each(|it| ground::check_reach(it, &self.scenario))
    }

    /// Adds the polygons of a file in this survey's frame to the scenario's.
    pub fn add_polygons(&mut self, path: &Path, purpose: PolygonUse) -> Result<()> {
        let reader = Reader::default();
        polygons::add(&reader, path, self.frame, &mut self.scenario, purpose)?;
        self.warnings.extend(reader.warnings.take());
        Ok(())
    }
}

const TABLE_FORMATS: &[&str] = &["csv", "tsv"];
const PLACE_FORMATS: &[&str] = &["csv", "tsv", "geojson", "json", "gpx"];
const LINK_FORMATS: &[&str] = &["csv", "tsv", "txt", "edgelist", "json", "netjson"];

/// Reads tables and keeps the warnings.
#[derive(Default)]
struct Reader {
    warnings: RefCell<Vec<String>>,
}

impl Reader {
    /// Reads a CSV file, or the points of a GeoJSON or GPX file.
    fn table(&self, path: &Path, schema: Schema) -> Result<Table> {
        self.shapes(path, schema, Shapes::Points, false)
    }

    /// GeoJSON's coordinates are degrees, unless `in_metres`.
    fn shapes(
        &self,
        path: &Path,
        schema: Schema,
        wanted: Shapes,
        in_metres: bool,
    ) -> Result<Table> {
        let text = || text::read(path, schema.max_rows);
        let rows =
            |in_metres, features| shapes::rows(self, path, schema, (wanted, in_metres), features);
        let cells = match text::extension(path).as_str() {
            "geojson" | "json" | "netjson" => rows(
                in_metres,
                geojson::features(path, &text()?, schema, in_metres)?,
            )?,
            "gpx" => {
                let bytes = text::bytes(path, schema.max_rows)?;
                rows(false, gpx::features(path, &bytes, wanted)?)?
            }
            _ => delimited::csv(path, &text()?, schema)?,
        };
        Table::new(self, path, schema, cells)
    }

    fn warn(&self, path: &Path, message: &str) {
        let warning = format!("{}: {message}", path.display());
        self.warnings.borrow_mut().push(warning);
    }

    fn finish(self, scenario: Scenario, roster: &Roster, ground_file: Option<PathBuf>) -> Survey {
        Survey {
            scenario,
            ground_file,
            frame: roster.frame,
            has_old_fence: roster.has_old_duties,
            warnings: self.warnings.into_inner(),
        }
    }
}
