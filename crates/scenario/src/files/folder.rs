//! The files of a scenario folder, found whatever their letter case.

use anyhow::{Context, Result, bail};

use super::text::{Source, fold, is_among, is_slip, quote};

pub struct Folder<'a> {
    folder: &'a Source,
    names: Vec<String>,
}

impl<'a> Folder<'a> {
    pub fn list(folder: &'a Source) -> Result<Self> {
        if folder.path.is_file() {
            bail!("{folder} is a file, but a scenario is the folder that holds scenario.toml");
        }
        let unreadable = || format!("cannot read the scenario folder {folder}");
        let mut names = Vec::new();
        for entry in folder.path.read_dir().with_context(unreadable)? {
            let entry = entry?;
            if !entry.path().is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(Folder { folder, names })
    }

    /// The one file called `stem` in any of `formats`. A file that only comes close is an error,
    /// since leaving it out would play another scenario than its author meant.
    pub fn find(&self, stem: &str, formats: &[&str]) -> Result<Option<Source>> {
        let accepted: Vec<String> = formats.iter().map(|it| format!("{stem}.{it}")).collect();
        let (folder, usual, names) = (self.folder, &accepted[0], || self.names.iter());
        let mut found = names().filter(|name| accepted.contains(&name.to_lowercase()));
        let close = names().find(|it| comes_close(it, stem)).map(|it| quote(it));
        match (found.next(), found.next(), close) {
            (Some(one), Some(other), _) => bail!("{folder} has both {one} and {other}; keep one"),
            (Some(one), ..) => Ok(Some(folder.beside(&folder.path.join(one)))),
            (.., Some(name)) => bail!(
                "{folder}: {name} would not be read; save it as {usual}, or move it out of the folder"
            ),
            _ => Ok(None),
        }
    }

    pub fn require(&self, stem: &str, formats: &[&str]) -> Result<Source> {
        let missing = || format!("{} has no {stem}.{}", self.folder, formats[0]);
        self.find(stem, formats)?.with_context(missing)
    }
}

/// Backups such as `faults.csv.bak` and `faults-old.csv` are set aside on purpose.
fn comes_close(name: &str, stem: &str) -> bool {
    let data = "csv tsv txt json geojson toml xlsx xls ods gpx kml kmz shp gpkg";
    let typed = name.split(['.', '(']).next().unwrap_or_default();
    let (_, ending) = name.rsplit_once('.').unwrap_or_default();
    is_among(&ending.to_lowercase(), data) && is_slip(&fold(typed), stem, 1)
}
