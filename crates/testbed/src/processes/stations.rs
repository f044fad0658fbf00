//! The station processes and their folders.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::StationId;
use quiet_mesh_station::Folder;
use rayon::prelude::*;
use rustix::process::Signal;
use tempfile::TempDir;

use super::child::{Child, Exit, wait_for};
use super::program::Program;
use crate::layout::{CHANNEL, FLEET, LOGS};
use quiet_mesh_sim::player::ProcessUsage;

pub(super) struct Stations {
    program: Program,
    out: PathBuf,
    /// By id. A dead station has none, and one that an epoch has added has no place.
    children: Vec<Option<Child>>,
    paused: Vec<bool>,
    /// What the dead have cost.
    spent: ProcessUsage,
}

/// A copy of a store, which is deleted when it is dropped.
pub(crate) struct Backup(TempDir);

impl Backup {
    fn file(&self) -> PathBuf {
        self.0.path().join("store")
    }
}

impl Stations {
    pub fn new(program: &Program, out: &Path, roster: usize) -> Self {
        Stations {
            program: program.for_stations(),
            out: out.to_owned(),
            children: (0..roster).map(|_| None).collect(),
            paused: vec![false; roster],
            spent: ProcessUsage::default(),
        }
    }

    pub fn folder(&self, id: StationId) -> Folder {
        Folder::of(&self.out.join(FLEET), id)
    }

    /// The stations that have been started, and neither killed nor stopped.
    pub fn up(&self) -> Vec<StationId> {
        let ids = (0..).take(self.children.len());
        ids.filter(|&id| self.is_up(id)).collect()
    }

    pub fn is_up(&self, id: StationId) -> bool {
        matches!(self.children.get(usize::from(id)), Some(Some(_))) && !self.paused[usize::from(id)]
    }

    /// Starts them side by side, from a pool whose threads last as long as this process.
    pub fn start(&mut self, ids: &[StationId]) -> Result<()> {
        let spawn = |&id: &StationId| {
            let mut command = self.program.command();
            command.arg("station").arg(self.folder(id).path());
            command.env(
                quiet_mesh_station::SCRATCH_VARIABLE,
                self.out.canonicalize()?,
            );
            command.arg("--channel").arg(self.out.join(CHANNEL));
            let log = self.out.join(LOGS).join(format!("station-{id}.log"));
            Ok((id, Child::spawn(&mut command, log)?))
        };
        for (id, child) in
            (self.program).start(|| ids.par_iter().map(spawn).collect::<Result<Vec<_>>>())?
        {
            self.children[usize::from(id)] = Some(child);
        }
        Ok(())
    }

    pub fn kill(&mut self, id: StationId) {
        self.paused[usize::from(id)] = false;
        if let Some(child) = self.children[usize::from(id)].take() {
            self.spent = self.spent.and(child.usage());
        }
    }

    pub fn set_paused(&mut self, id: StationId, paused: bool) -> Result<()> {
        self.paused[usize::from(id)] = paused;
        let signal = if paused { Signal::STOP } else { Signal::CONT };
        let child = self.children[usize::from(id)].as_mut();
        child.map_or(Ok(()), |child| child.signal(signal))
    }

    /// Whether the station is stopped or dead.
    pub fn is_still(&self, id: StationId) -> bool {
        let child = self.children[usize::from(id)].as_ref();
        child.is_none_or(Child::is_still)
    }

    /// How the station ended, if it has though nobody killed it.
    pub fn exit(&mut self, id: StationId) -> Option<Exit> {
        let exit = self.children.get_mut(usize::from(id))?.as_mut()?.exit()?;
        self.children[usize::from(id)] = None;
        Some(exit)
    }

    /// Stops the station for the copy, which so holds what a kill would have left.
    pub fn back_up(&mut self, id: StationId) -> Result<Backup> {
        let backup = Backup(TempDir::with_prefix_in("backup-", self.out.join(FLEET))?);
        let was_paused = self.paused[usize::from(id)];
        self.set_paused(id, true)?;
        wait_for(|| self.is_still(id));
        let copied = self.folder(id).back_up(&backup.file());
        copied.with_context(|| format!("copying the store of station {id}"))?;
        self.set_paused(id, was_paused)?;
        Ok(backup)
    }

    pub fn restore(&self, id: StationId, backup: Option<Backup>, keeps_log: bool) -> Result<()> {
        let (folder, file) = (self.folder(id), backup.as_ref().map(Backup::file));
        let replaced = match file {
            Some(file) if keeps_log && file.exists() => std::fs::rename(file, folder.store()),
            _ if keeps_log && folder.store().exists() => std::fs::remove_file(folder.store()),
            _ if keeps_log => Ok(()),
            Some(file) => folder.roll_back(&file),
            None => folder.wipe(),
        };
        replaced.with_context(|| format!("replacing the store of station {id}"))
    }

    /// The time of all stations so far, and the peak of the largest.
    pub fn usage(&self) -> ProcessUsage {
        let living = self.children.par_iter().flatten().map(Child::usage);
        self.spent
            .and(living.reduce(ProcessUsage::default, ProcessUsage::and))
    }

    /// Lets each station close its store and remove its socket.
    pub fn stop(&mut self) -> Result<()> {
        for child in self.children.iter_mut().flatten() {
            child.signal(Signal::TERM)?;
            child.signal(Signal::CONT)?;
        }
        wait_for(|| self.children.iter_mut().flatten().all(Child::has_ended));
        self.children.fill_with(|| None);
        Ok(())
    }
}

impl Drop for Stations {
    /// All are signalled before any is waited for.
    fn drop(&mut self) {
        for child in self.children.iter_mut().flatten() {
            let _ = child.signal(Signal::KILL);
        }
    }
}
