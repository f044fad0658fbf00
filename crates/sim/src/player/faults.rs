//! Strikes and heals faults, which may overlap on one station.

use std::sync::Arc;

use crate::Power;
use anyhow::Result;
use quiet_mesh_check::{RecordedEvent, RecordedFault};
use quiet_mesh_core::{Role, StationId};
use quiet_mesh_scenario::FaultKind;

use super::{Backend, Epoch, Player};

/// What has been done to one station.
pub(super) struct Condition {
    power: Power,
    /// The faults in force that keep it dead, and that keep it stopped.
    deaths: u32,
    pauses: u32,
    pub lost_disk: bool,
    /// The latest epoch in which it is known to have played.
    pub epoch: Arc<Epoch>,
    /// The epoch in which the hardware in its folder joined.
    pub hardware: u32,
    /// Whether the fleet goes by other hardware under its id.
    pub is_stranger: bool,
}

impl Condition {
    pub fn new(role: Role, epoch: Arc<Epoch>) -> Self {
        let retired = role == Role::Retired;
        Condition {
            power: if retired { Power::Down } else { Power::Up },
            deaths: retired.into(),
            pauses: 0,
            lost_disk: false,
            epoch,
            hardware: 0,
            is_stranger: false,
        }
    }

    pub fn is_up(&self) -> bool {
        self.power == Power::Up && !self.is_stranger
    }

    /// A dead station stays dead until every fault on it has ended.
    fn due(&self) -> Power {
        match (self.deaths, self.pauses, self.power) {
            (0, 0, _) => Power::Up,
            (0, _, Power::Up | Power::Paused) => Power::Paused,
            _ => Power::Down,
        }
    }
}

impl<S: Backend> Player<'_, S> {
    pub(super) fn back_up(&mut self, fault: usize) -> Result<()> {
        for &station in &self.script.faults[fault].stations {
            let backup = self.backend.back_up(station)?;
            self.backups.insert((fault, station), backup);
        }
        Ok(())
    }

    pub(super) fn strike(&mut self, index: usize) -> Result<()> {
        let fault = self.script.faults[index].clone();
        self.history
            .fault(recorded(fault.kind), &fault.stations, false);
        if fault.kind == FaultKind::Cut {
            self.cuts.push(index);
            self.note_moment();
            return self.apply_cuts();
        }
        for &station in &fault.stations {
            let loses_disk = matches!(
                recorded(fault.kind),
                RecordedFault::Wipe | RecordedFault::Rollback
            );
            let condition = &mut self.conditions[usize::from(station)];
            condition.lost_disk |= loses_disk;
            match fault.kind {
                FaultKind::Pause => condition.pauses += 1,
                _ => condition.deaths += 1,
            }
            self.switch(station)?;
            if fault.kind == FaultKind::Outage {
                self.backend.cut_power(station)?;
            }
            if loses_disk {
                let backup = self.backups.remove(&(index, station));
                let keeps_log = matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback);
                self.backend.restore(station, backup, keeps_log)?;
                if keeps_log {
                    self.history.event(RecordedEvent::LogKept { station });
                }
            }
        }
        self.note_moment();
        Ok(())
    }

    pub(super) fn heal(&mut self, index: usize) -> Result<()> {
        let fault = self.script.faults[index].clone();
        // Before the restart, so that no acknowledgement from the new disk is recorded ahead of it.
        self.history
            .fault(recorded(fault.kind), &fault.stations, true);
        if fault.kind == FaultKind::Cut {
            self.cuts.retain(|&cut| cut != index);
            return self.apply_cuts();
        }
        for &station in &fault.stations {
            let condition = &mut self.conditions[usize::from(station)];
            match fault.kind {
                FaultKind::Pause => condition.pauses -= 1,
                _ => condition.deaths -= 1,
            }
            let outlasts_a_death = fault.kind == FaultKind::Pause
                && (condition.power, condition.due()) == (Power::Down, Power::Up);
            if outlasts_a_death {
                self.history.fault(RecordedFault::Crash, &[station], true);
            }
            self.switch(station)?;
        }
        self.note_moment();
        Ok(())
    }

    /// Records a death that nobody planned. The station stays down.
    pub(super) fn mourn(&mut self, station: StationId, how: &str) -> Result<()> {
        self.observer.warn(&format!("station {station} {how}"));
        self.conditions[usize::from(station)].deaths += 1;
        self.history.fault(RecordedFault::Crash, &[station], false);
        self.switch(station)?;
        self.note_moment();
        Ok(())
    }

    fn apply_cuts(&mut self) -> Result<()> {
        let sides = self.sides();
        self.backend.set_cuts(&sides)?;
        self.board.lock().cuts = sides;
        Ok(())
    }

    /// The stations that each cut in force parts from the rest.
    pub(super) fn sides(&self) -> Vec<Vec<StationId>> {
        let side = |&cut: &usize| self.script.faults[cut].stations.clone();
        self.cuts.iter().map(side).collect()
    }

    fn switch(&mut self, station: StationId) -> Result<()> {
        let condition = &mut self.conditions[usize::from(station)];
        let due = condition.due();
        self.board.lock().power[usize::from(station)] = due;
        match (std::mem::replace(&mut condition.power, due), due) {
            (before, _) if before == due => Ok(()),
            (_, Power::Down) => self.backend.kill(station),
            (Power::Down, _) => {
                if let Some(held) = self.backend.epochs(&[station]).remove(0) {
                    self.follow_hardware(station, &held);
                }
                self.backend.restart(station)
            }
            _ => self.backend.set_paused(station, due == Power::Paused),
        }
    }
}

fn recorded(kind: FaultKind) -> RecordedFault {
    match kind {
        FaultKind::Crash | FaultKind::Outage => RecordedFault::Crash,
        FaultKind::Pause => RecordedFault::Pause,
        FaultKind::Wipe | FaultKind::WipeAll => RecordedFault::Wipe,
        FaultKind::Rollback | FaultKind::RollbackAll => RecordedFault::Rollback,
        FaultKind::Cut => RecordedFault::Cut,
    }
}
