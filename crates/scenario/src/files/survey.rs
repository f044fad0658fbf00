//! Reads a scenario from its folder, or from a file of positions.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Catalog, Class, ClassError, ScheduleKind};

use super::folder::Folder;
use super::formats::Shapes;
use super::formats::{LINKS, PLACES, TABLES};
use super::ground::{self, Width};
use super::ids::Ids;
use super::keys::{RANGE_M, RANGE_RULE};
use super::places::frame::Frame;
use super::polygons::PolygonUse::{Area, KeepOut};
use super::polygons::{self, PolygonUse};
use super::roster::{self, Roster};
use super::settings::Settings;
use super::text::Source;
use super::{events, links};
use crate::{Measures, Scenario};

/// A scenario as it was read, with what its files say beyond it.
#[derive(Clone, Debug)]
pub struct Survey {
    pub scenario: Scenario,
    pub(super) frame: Frame,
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
        let survey = Self::to_plan(path, catalog)?;
        survey.check_floor()?;
        survey.fenced(path)
    }

    /// The same for a fleet in the field, whose floor may have moved on from where its rovers began.
    pub fn of_fleet(path: &Path, catalog: &Catalog) -> Result<Self> {
        Self::to_plan(path, Some(catalog))?.fenced(path)
    }

    fn fenced(mut self, path: &Path) -> Result<Self> {
        let shown = path.display();
        let advice = format!("quiet-mesh plan {shown} --out NEW");
        ensure!(
            !self.has_old_fence,
            "an earlier release laid the fence of {shown}, which must be laid again: {advice}"
        );
        let scenario = &mut self.scenario;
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
        Ok(self)
    }

    /// As [`Self::of_folder`], for a scenario whose fence may yet have to be laid or mended.
    /// Call [`Self::check_floor`] once it has all its areas.
    pub fn to_plan(path: &Path, catalog: Option<&Catalog>) -> Result<Self> {
        Self::to_plan_in(None, path, catalog)
    }

    /// The same for one that is to get the polygons of the file `area`.
    pub fn to_plan_in(area: Option<&Path>, path: &Path, catalog: Option<&Catalog>) -> Result<Self> {
        let whole = Source::new(path);
        let folder = Folder::list(&whole)?;
        if let Some(places) = folder.find("places", PLACES)? {
            bail!(
                "{places}: planned places are gone, and without them one-speaker hides less. Move this file \
                 away, and fence the fleet: quiet-mesh plan {whole} --fence new --out NEW"
            );
        }
        let settings = Settings::read(folder.require("scenario", &["toml"])?)?;
        let stations = folder.require("stations", PLACES)?;
        let ground_file = folder.find("ground", PLACES)?;
        let (origin, range_m) = (settings.keys.origin, settings.keys.range_m);
        let floor = ground_file.as_ref();
        let area = folder.find("areas", PLACES)?.or(area.map(Source::new));
        let middle = surveyed(floor, area.as_ref());
        let roster = Roster::read(&stations, Ids::FromZero, origin, middle, range_m)?;
        let width = match settings.is_saved() {
            true => Width::Saved,
            false => Width::Stated,
        };
        let ground = floor.map(|it| ground::read(it, &roster.stations, roster.frame, width));
        let mut scenario = settings.scenario(&roster, &stations, ground.transpose()?)?;
        for (stem, purpose) in [("areas", Area), ("keep-out", KeepOut)] {
            if let Some(file) = folder.find(stem, PLACES)? {
                polygons::add(&file, roster.frame, &mut scenario, purpose)?;
            }
        }
        let algorithm = catalog.map(|it| scenario.algorithm(it)).transpose();
        let algorithm = algorithm.map_err(|it| settings.error("algorithms", it.root_cause()))?;
        let fields = algorithm.map(|it| it.fields());

        if let Some(file) = folder.find("links", LINKS)? {
            scenario.links = Some(links::read(&file, &roster)?);
        }
        if let Some(file) = folder.find("soundings", &["csv"])? {
            scenario.soundings = links::soundings(&file, &roster)?;
            scenario.fit_fence().with_context(|| file.to_string())?;
        }
        match folder.find("posts", PLACES)? {
            Some(file) => scenario.posts = roster::posts(&file, roster.frame)?,
            None => whole.warn("there is no posts.csv, so no post listens"),
        }
        match folder.find("inputs", TABLES)? {
            Some(file) => scenario.inputs = events::inputs(&file, &roster, fields)?,
            None => whole.warn("there is no inputs.csv, so every input is 0"),
        }
        if let Some(file) = folder.find("faults", TABLES)? {
            scenario.faults = events::faults(&file, &roster)?;
        }
        if let Some(file) = folder.find("moves", PLACES)? {
            scenario.moves = events::moves(&file, &roster)?;
        }
        if let Some(site) = scenario.site_in_use() {
            site.validate().with_context(|| whole.to_string())?;
            let starts = scenario.strays().into_iter().map(|station| (0, station));
            let moves = (scenario.moves.iter()).filter(|step| !site.is_on_ground(step.place));
            if let Some((run, id)) = starts.chain(moves.map(|it| (it.run, it.station))).next() {
                whole.warn(format!(
                    "in run {run}, station {id} is beyond the ground, where it stays silent"
                ));
            }
        }
        Ok(Survey {
            scenario,
            frame: roster.frame,
            ground_file: ground_file.map(|it| it.path),
            has_old_fence: settings.has_old_fence(&roster),
            warnings: whole.take_warnings(),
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
        Self::of_positions_in(None, path, links, ground, range_m)
    }

    /// The same for a fleet that is to get the polygons of the file `area`.
    pub fn of_positions_in(
        area: Option<&Path>,
        path: &Path,
        links: Option<&Path>,
        ground: Option<(&Path, Option<f64>)>,
        range_m: f64,
    ) -> Result<Self> {
        ensure!(RANGE_M.contains(&range_m), "the range {RANGE_RULE}");
        let file = Source::new(path);
        let floor = ground.map(|it| file.beside(it.0));
        let area = area.map(Source::new);
        let middle = surveyed(floor.as_ref(), area.as_ref());
        let roster = Roster::read(&file, Ids::Any, None, middle, range_m)?;
        let mut scenario = Scenario::new(Class::new(roster.stations.len(), 1, 1, 1), range_m, []);
        scenario.stations.clone_from(&roster.stations);
        scenario.origin = roster.frame.origin;
        if let Some(path) = links {
            scenario.links = Some(links::read(&file.beside(path), &roster)?);
        }
        let width = (ground.and_then(|it| it.1)).map_or(Width::StatedOrFitted, Width::Given);
        let read = floor.map(|it| ground::read(&it, &roster.stations, roster.frame, width));
        scenario.set_ground(read.transpose()?);
        scenario.class = Measures::of(&scenario).tightest(&scenario.class);
        Ok(Survey {
            scenario,
            frame: roster.frame,
            ground_file: ground.map(|it| it.0.to_owned()),
            has_old_fence: roster.has_old_duties,
            warnings: file.take_warnings(),
        })
    }

    /// Refuses a floor that misses most rovers, as one in other units does.
    pub fn check_floor(&self) -> Result<()> {
        let mut files = self.ground_file.iter().map(|it| Source::new(it));
        files.try_for_each(|it| ground::check_reach(&it, &self.scenario))
    }

    /// Adds the polygons of a file in this survey's frame to the scenario's.
    pub fn add_polygons(&mut self, path: &Path, purpose: PolygonUse) -> Result<()> {
        let file = Source::new(path);
        polygons::add(&file, self.frame, &mut self.scenario, purpose)?;
        self.warnings.extend(file.take_warnings());
        Ok(())
    }
}

/// The file of the floor at whose middle degrees are laid on a plane.
fn surveyed<'a>(
    ground: Option<&'a Source>,
    area: Option<&'a Source>,
) -> Option<(&'a Source, Shapes)> {
    (ground.zip(Some(Shapes::Lines))).or(area.zip(Some(Shapes::Outlines)))
}
