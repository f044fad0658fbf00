//! A rover's records and condition, and the windows that its gateway reads. All work that depends on them is done
//! on this thread, so none can make a plan late.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use quiet_mesh_client::{RecordReport, Reporting, Window, Windows};
use quiet_mesh_core::reports::{
    Acknowledgement, Alarms, Condition, Form, Heard, Position, RecordFate, RecordRefusal,
    ReportKey, Reporter,
};
use quiet_mesh_core::{Fix, Run};
use serde_json::json;
use tokio::sync::Mutex;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::timeout;

use super::{Answer, Handlers, SAVE_PATIENCE};
use crate::Folder;
use crate::api::cause::{Cause, Failure, bad_request};
use crate::api::http::Response;
use crate::fleet::{Identity, random_secret};
use crate::store::{Eraser, Queue};
use crate::uptime::Uptime;

/// Windows wait for a gateway while they take no more than this, which is over a day of 800 rovers' 128 bytes.
const KEPT_BYTES: usize = 32 << 20;
/// However small they are, it keeps no more than the second, and however large, no fewer than the first.
const KEPT_WINDOWS: [usize; 2] = [16, 1024];
const WINDOWS_A_PAGE: usize = 4;

/// For so long, what a client has said goes before the radio's fix and the battery's file.
const TOLD_S: u32 = 3_600;

pub(super) struct Reports {
    reporter: RefCell<Reporter>,
    /// The public key of the base camp that the reporter's own key is for. An epoch by hand changes both.
    keyed_for: Cell<Option<[u8; 32]>>,
    queue: Queue,
    eraser: Cell<Eraser>,
    /// Held from a record's admission until it is added.
    saving: Arc<Mutex<()>>,
    windows: RefCell<VecDeque<Window>>,
    /// The last window that has made way.
    dropped: Cell<Option<Run>>,
    position: Cell<Option<(Position, Uptime)>>,
    /// A level is dropped once either clock calls it old.
    battery: Cell<Option<(u8, Uptime, Timestamp)>>,
}

impl Reports {
    fn open(folder: &Folder, identity: &Identity) -> anyhow::Result<Reports> {
        let (station, queue) = (identity.id(), Queue::of(folder, identity));
        let found = queue.load();
        let records = found.records.clone();
        let mut reporter = Reporter::new(station, *random_secret()?, found.records, found.progress);
        reporter.has_lost |= found.has_lost;
        if !records.is_empty() {
            let queue = queue.clone();
            std::thread::Builder::new().spawn(move || {
                (queue.mend(&records))
                    .unwrap_or_else(|it| log::error!("some records have one copy: {it}"));
            })?;
        }
        Ok(Reports {
            dropped: Cell::default(),
            reporter: reporter.into(),
            keyed_for: Cell::default(),
            eraser: queue.erase(found.forgotten, None).into(),
            queue,
            saving: Arc::default(),
            windows: RefCell::default(),
            position: Cell::default(),
            battery: Cell::default(),
        })
    }
}

impl Handlers {
    /// They, and base camp's public key. A fleet that has never had them reads no queue.
    fn reports(&self) -> Result<(&Rc<Reports>, [u8; 32]), Failure> {
        let identity = self.shared.lock().identity.clone();
        let camp = identity.card.roster.camp.ok_or_else(|| {
            Cause::NoReports.because("this fleet has no reports: plan it with `--reports BYTES`")
        })?;
        if !identity.fleet.is_rover(identity.id()) {
            return Err(Cause::NotARover.because("only a rover sends or reads reports"));
        }
        if self.reports.get().is_none() {
            let opened = Reports::open(&self.folder, &identity);
            _ = self
                .reports
                .set(opened.map_err(|it| Cause::Busy.because(it))?.into());
        }
        let reports = self.reports.get().expect("they are open");
        if reports.keyed_for.get() != Some(camp) {
            let key = identity
                .report_key()
                .map_err(|it| Cause::Busy.because(it))?;
            reports.reporter.borrow_mut().key = key.unwrap_or_default();
            reports.keyed_for.set(Some(camp));
        }
        Ok((reports, camp))
    }

    pub(super) fn reporting(&self) -> Option<Reporting> {
        let reporter = self.reports().ok()?.0.reporter.borrow();
        let (waiting, waiting_bytes) = reporter.waiting();
        Some(Reporting {
            bytes: self.shared.lock().identity.fleet.class().reports,
            waiting,
            waiting_bytes,
            last_heard_run: reporter.last_heard,
        })
    }

    pub(super) fn lost_records(&self) -> Option<String> {
        let alarm = "a record was damaged or missing in both identity/records and state/records when the station started: send again each record that is `unknown`, remove any damaged file, and restart once none waits";
        (self.reports.get()?.reporter.borrow().has_lost).then(|| alarm.to_owned())
    }

    pub(super) fn uncopied_records(&self) -> Option<String> {
        let alarm = "the rover will soon forget delivered records that no backup has, and base camp's history will then be their only copy: run `quiet-mesh backup` there, to another disk";
        (self.reports.get()?.reporter.borrow().needs_backup()).then(|| alarm.to_owned())
    }

    /// Gives the node a fresh report for its next window.
    pub(super) fn offer_report(&self) -> Option<()> {
        let (reports, camp) = self.reports().ok()?;
        let (condition, fleet) = (
            self.condition(reports),
            self.shared.lock().identity.fleet.clone(),
        );
        let offer = (reports.reporter.borrow_mut()).offer(&fleet, &camp, condition)?;
        self.shared.lock().node.offer_report(offer);
        Some(())
    }

    fn condition(&self, reports: &Reports) -> Condition {
        let fix = self.shared.last_fix().map(|(fix, at)| match fix {
            Fix::Degrees { lat, lon } => (Position::Degrees { lat, lon }, at),
            Fix::Metres(it) => (
                Position::Metres {
                    x_m: it.x_m,
                    y_m: it.y_m,
                },
                at,
            ),
        });
        let rank = |(it, at), lead: u32| (i64::from(age_s(at)) - i64::from(lead), it, at);
        let positions = [
            reports.position.get().map(|it| rank(it, TOLD_S)),
            fix.map(|it| rank(it, 0)),
        ];
        let position = positions.into_iter().flatten().min_by_key(|it| it.0);
        let (told, gauge) = (reports.battery.get(), self.batteries.borrow().own);
        let by_wall = |at| Timestamp::now().duration_since(at).as_secs();
        let told = told.filter(|it| age_s(it.1) < TOLD_S && by_wall(it.2) < TOLD_S.into());
        let (has_clock_alarm, state) = (self.clock_alarm().is_some(), self.shared.lock());
        let node = state.node.status();
        Condition {
            position: position.map(|it| it.1),
            position_age_s: position.map_or(0, |it| age_s(it.2)),
            battery: told.map(|it| it.0).or(gauge),
            alarms: Alarms::of([
                state.radio_trouble.is_some(),
                has_clock_alarm,
                state.faults.any()
                    || self.shared.store.condemned().is_some()
                    || state.saves.are_late(state.save_time(), state.last_run),
                node.dropped > 0,
                node.recovering && state.has_lost_store,
                state.announcement_error.is_some() || state.shut_out.is_some(),
                reports.reporter.borrow().has_lost,
                reports.reporter.borrow().needs_backup(),
            ]),
            waiting: 0,
        }
    }

    pub(super) fn hear_window(&self, heard: Heard) -> Option<()> {
        let (reports, fleet) = (
            self.reports().ok()?.0,
            self.shared.lock().identity.fleet.clone(),
        );
        let mut reporter = reports.reporter.borrow_mut();
        let (before, forgotten) = (reporter.progress(), reporter.hear(&fleet, &heard));
        if reporter.progress() != before {
            drop(reports.queue.note(reporter.progress()));
            (reports.eraser).set(reports.queue.erase(forgotten, reports.eraser.take()));
        }
        let (run, mut windows) = (heard.run, reports.windows.borrow_mut());
        windows.retain(|it| it.run < run);
        if !heard.reports.is_empty() {
            let window_bytes = fleet.rovers() * fleet.class().report_row_len();
            let [least, most] = KEPT_WINDOWS;
            while windows.len() >= (KEPT_BYTES / window_bytes).clamp(least, most) {
                reports.dropped.set(windows.pop_front().map(|it| it.run));
            }
            let form = Form::of(&fleet, run, reporter.key != ReportKey::default());
            let reports = heard.reports;
            windows.push_back(Window { run, reports, form });
        }
        drop(reporter);
        self.offer_report()
    }

    pub(super) async fn record(&self, key: String, data: Vec<u8>, wait: Duration) -> Answer {
        let saved = timeout(SAVE_PATIENCE, self.save_record(key.clone(), data)).await;
        let is_repeat = saved.map_err(|_| not_saved("it is slow"))??;
        self.offer_report();
        self.record_fate(key, is_repeat, wait).await
    }

    /// Returns whether the rover had it already.
    async fn save_record(&self, key: String, data: Vec<u8>) -> Result<bool, Failure> {
        let reports = self.reports()?.0.clone();
        let turn = reports.saving.clone().lock_owned().await;
        let (run, has_clock) = {
            let state = self.shared.lock();
            (state.node.keys().run(), state.in_step)
        };
        let admit = if has_clock {
            Reporter::admit
        } else {
            Reporter::admit_undated
        };
        let Some(queued) = admit(&reports.reporter.borrow(), key, data, run)? else {
            return Ok(true);
        };
        if let Some(it) = self.shared.lock().shut_out_of_next_run() {
            return Err(Cause::ShutOut.because(it));
        }
        // It goes on without its client, so that the reporter has all that the disk has.
        let saving = spawn_local(async move {
            let (_turn, queue) = (turn, reports.queue.clone());
            let queued = spawn_blocking(move || queue.save(&queued).map(|()| queued));
            let queued = queued.await??;
            reports.reporter.borrow_mut().add(queued);
            std::io::Result::Ok(false)
        });
        saving.await.map_err(not_saved)?.map_err(not_saved)
    }

    pub(super) async fn record_fate(&self, key: String, repeat: bool, wait: Duration) -> Answer {
        let look = || {
            // What was delivered stays so, though a change has ended the reports.
            let known = self
                .reports()
                .map(|it| it.0)
                .or_else(|it| self.reports.get().ok_or(it));
            let (fate, bytes) = known?.reporter.borrow().fate(&key);
            if fate == RecordFate::Waiting {
                self.reports()?;
                if let Some(it) = self.shared.lock().shut_out_for_good() {
                    let advice =
                        "The record is not known to have arrived: hand it to another rover";
                    return Err(Cause::ShutOut.because(format!("{it}. {advice}")));
                }
            }
            Ok((fate, bytes))
        };
        let (fate, bytes) = self
            .watch(wait, look, |it| it.0 != RecordFate::Waiting)
            .await?;
        Ok(Response::json(&RecordReport {
            key,
            bytes,
            fate,
            repeat,
        }))
    }

    pub(super) fn set_condition(&self, position: Option<Position>, battery: Option<u8>) -> Answer {
        let (reports, now) = (self.reports()?.0, Uptime::now());
        reports
            .position
            .update(|last| position.map(|it| (it, now)).or(last));
        reports
            .battery
            .update(|last| battery.map(|it| (it, now, Timestamp::now())).or(last));
        self.offer_report();
        Ok(Response::json(&json!({})))
    }

    pub(super) async fn windows(&self, from: Run, wait: Duration) -> Answer {
        if !std::mem::replace(&mut self.reports()?.0.reporter.borrow_mut().is_camp, true) {
            self.offer_report();
        }
        let look = || {
            let (reports, camp) = self.reports()?;
            let windows = reports.windows.borrow();
            let windows = windows
                .iter()
                .filter(|it| it.run >= from)
                .take(WINDOWS_A_PAGE);
            let windows = windows.cloned().collect();
            Ok(Windows {
                camp,
                windows,
                dropped: reports.dropped.get(),
            })
        };
        let found = self.watch(wait, look, |it| !it.windows.is_empty()).await?;
        Ok(Response::json(&found))
    }

    pub(super) fn acknowledge(&self, acknowledgement: Acknowledgement) -> Answer {
        let (reports, camp) = self.reports()?;
        if !acknowledgement.is_from(&camp) {
            return Err(bad_request("this is not signed with the fleet's camp key"));
        }
        reports.reporter.borrow_mut().acknowledge(acknowledgement);
        self.offer_report();
        Ok(Response::json(&json!({})))
    }
}

fn age_s(since: Uptime) -> u32 {
    since.elapsed().as_secs_f64() as u32
}

fn not_saved(why: impl std::fmt::Display) -> Failure {
    Cause::NotSaved.because(format!(
        "the disk has not saved the record ({why}): send it again"
    ))
}

impl From<RecordRefusal> for Failure {
    fn from(refusal: RecordRefusal) -> Self {
        let cause = match refusal {
            RecordRefusal::TooLong => Cause::TooLong,
            RecordRefusal::Full(_) => Cause::QueueFull,
            RecordRefusal::KeyReused => Cause::KeyReused,
        };
        cause.because(refusal)
    }
}
