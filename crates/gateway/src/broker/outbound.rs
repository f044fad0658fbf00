//! What goes to the broker.
//!
//! The archive is the queue of results, and two cursors point into it. That of
//! `result` is in the store, and moves once the broker has sent the results back. That of `runs/N` is retained
//! at the broker, behind those runs: a broker that forgets them forgets it too, and gets them again.
//!
//! Other rovers' gateways share the topics of the fleet. One that is behind leaves them be, and one
//! that hears an older run there says its own again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::{Run, RunReport, RunStatus, Timestamp};
use rumqttc::QoS;
use serde_json::{Value, json};

use super::Session;
use crate::archive;
use crate::open_requests::Set;
use crate::request::{Kind, Request};
use crate::view::Part;
use crate::wire::Message;

/// The most reports that one cursor moves by at a time, and the most answers between them.
const BATCH: usize = 64;

/// If another gateway insists on its own word for a topic, the two take turns no faster than this.
const SAY_AGAIN: Duration = Duration::from_secs(1);

/// The console changes with the time too, so it is drawn this often.
const REDRAW: Duration = Duration::from_secs(1);

impl Session<'_> {
    /// Sees whether a message on a retained topic is behind this gateway's.
    pub(super) fn compare(&mut self, message: &Message) -> Option<()> {
        if message.topic.strip_prefix(self.fleet)? == "/result" {
            let it: RunReport = serde_json::from_slice(&message.payload).ok()?;
            if it.status == RunStatus::Committed {
                let own = self.results.newest.as_ref();
                self.has_retained &=
                    own.is_none_or(|own| it.run >= own.run || it.station == own.station);
                if self.later_run(&it).is_none() {
                    if self
                        .published
                        .as_ref()
                        .is_none_or(|last| last.run != it.run)
                    {
                        self.published_at = message.at;
                    }
                    self.published = Some(it);
                } else if self.has_retained && own.is_some_and(|own| own.station == it.station) {
                    (self.has_displaced, self.has_retained) = (true, false);
                }
            }
            return Some(());
        }
        let said = self.said.get(&message.topic)?;
        let heard: Value = serde_json::from_slice(&message.payload).unwrap_or_default();
        // A bridge that reconnects brings the far side's old word, and an earlier connection's will may come late.
        let is_wrong = match message.topic.starts_with(&self.own) {
            true => !message.is_echo && !message.is_retained && heard != *said,
            false => said["run"].as_u64() > heard["run"].as_u64(),
        };
        if is_wrong {
            self.overwritten.insert(message.topic.clone());
            if message.topic == self.topic("cursor") {
                // The runs behind it may have gone back too.
                self.next_run = self
                    .next_run
                    .min(self.place_of_cursor(&message.payload).ok()?);
            }
        }
        Some(())
    }

    /// The newest run that is published, if it is later than `report`. Last year's fleet has a higher
    /// number too, but an earlier time, and a run that this one has yet to reach. Its clock may have been
    /// another, but no run of this fleet starts after a later one has been heard of.
    pub(super) fn later_run(&self, report: &RunReport) -> Option<Run> {
        let other = self.published.as_ref().filter(|it| it.run > report.run)?;
        let is_older = other
            .started_at
            .zip(report.started_at)
            .is_some_and(|it| it.0 < it.1)
            || (report.started_at)
                .is_some_and(|it| (self.published_at..Timestamp::now()).contains(&it));
        (!is_older || other.run < self.gateway.dates().latest().map_or(0, |it| it.since().run))
            .then_some(other.run)
    }

    /// The first requests whose answers are not what this connection has said.
    fn next_news(&mut self) -> Vec<Request> {
        let (mut open, mut news) = (self.gateway.requests.lock(), Vec::new());
        for place in open.take_changed() {
            match open.contains_key(&place) {
                true => _ = self.unanswered.insert(place),
                false => _ = self.answered.remove(&place),
            }
        }
        while news.len() < BATCH
            && let Some(place) = self.unanswered.pop_first()
        {
            let told = self.answered.get(&place);
            let is_new = |it: &&Request| told.is_none_or(|told| !it.was_told(told));
            news.extend(open.get(&place).filter(is_new).cloned());
        }
        // The answer of one that is over becomes final with the time alone.
        if self.unanswered.is_empty() {
            let over = Kind::ALL.map(|kind| open.places(Set::Over(kind)));
            self.unanswered.extend(over.into_iter().flatten());
        }
        news
    }

    /// Returns whether there may be more. Thousands of answers must not hold up a result.
    pub(super) fn publish_fates(&mut self) -> Result<bool> {
        let (news, mut over) = (self.next_news(), Vec::new());
        let is_behind = news.len() == BATCH;
        // A reading that is sent after this answer must be dated after it.
        if news
            .iter()
            .any(|it| it.reading().is_some() && !it.is_unsent())
        {
            self.gateway.ask_the_time()?;
            self.publish_date()?;
        }
        for request in news {
            let is_final = request.is_final();
            self.answer(request.answer_with(request.news.clone(), is_final))?;
            over.extend((is_final && request.is_over).then_some(request.place));
            self.answered
                .insert(request.place, (request.news, is_final));
        }
        if !over.is_empty() && self.link.has_all(&self.topic("fate"))? {
            self.gateway.requests.close(&over)?;
            over.iter().for_each(|it| _ = self.answered.remove(it));
        }
        Ok(is_behind)
    }

    /// Returns whether there may be more.
    pub(super) fn publish_results(&mut self) -> Result<bool> {
        let topic = format!("{}/result", self.fleet);
        if std::mem::take(&mut self.has_displaced)
            && let Some(newer) = &self.published
            && (self.results.newest.as_ref()).is_none_or(|own| own.run < newer.run)
        {
            self.link
                .publish(&topic, true, serde_json::to_vec(newer)?)?;
        }
        let reports = archive::read(&self.gateway.store, self.results.next, BATCH)?;
        for report in reports.iter().filter(|it| it.decision().is_some()) {
            // A result that is learned late must not take the place of a newer one.
            let newest = self.results.newest.as_ref().map(|it| it.run);
            let is_newest = report.status == RunStatus::Committed && Some(report.run) >= newest;
            let retain = is_newest && self.later_run(report).is_none();
            (self.link).publish(&topic, retain, serde_json::to_vec(report)?)?;
            if is_newest {
                (self.results.newest, self.has_retained) = (Some(report.clone()), retain);
            }
        }
        if let Some(newest) = self.results.newest.as_ref().filter(|_| !self.has_retained)
            && self.later_run(newest).is_none()
        {
            self.link
                .publish(&topic, true, serde_json::to_vec(newest)?)?;
            self.has_retained = true;
        }
        self.results.next += reports.len();
        if !reports.is_empty() && self.link.has_all(&topic)? {
            self.gateway.store.set(&self.mark, &self.results)?;
        }
        Ok(!reports.is_empty())
    }

    /// Returns whether there may be more.
    pub(super) fn publish_runs(&mut self) -> Result<bool> {
        let reports = archive::read(&self.gateway.store, self.next_run, BATCH)?;
        if reports.is_empty() {
            return Ok(false);
        }
        // What is sent after these reports must not be dated before them.
        self.gateway.ask_the_time()?;
        self.publish_date()?;
        // A subscription to them all would bring every run that is retained.
        let runs = self.topic("runs");
        let topic = |it: &RunReport| format!("{runs}/{}", it.run);
        let topics = Vec::from_iter(BTreeSet::from_iter(reports.iter().map(topic)));
        self.link.subscribe(&topics, QoS::AtMostOnce)?;
        // What is retained there comes before the answer to this.
        self.link
            .subscribe(&[self.topic("cursor")], QoS::AtMostOnce)?;
        for report in &reports {
            // A rover that has lost its store learns runs that it had committed.
            let kept = self
                .link
                .inbox
                .iter()
                .rfind(|it| it.is_retained && it.topic == topic(report));
            let kept = kept.and_then(|it| serde_json::from_slice::<RunReport>(&it.payload).ok());
            if report.status == RunStatus::NoRecord
                && self.link.has_session
                && kept.is_some_and(|it| {
                    it.status == RunStatus::Committed && it.decision() == report.decision()
                })
            {
                continue;
            }
            self.link
                .publish(&topic(report), true, serde_json::to_vec(report)?)?;
        }
        self.next_run += reports.len();
        if self.link.has_all(&runs)? {
            self.said.remove(&self.topic("cursor"));
            self.say(
                self.topic("cursor"),
                json!(archive::cursor(&self.gateway.store, self.next_run)?),
            )?;
        }
        topics.iter().for_each(|it| self.link.wire.unsubscribe(it));
        Ok(true)
    }

    pub(super) fn publish_state(&mut self) -> Result<()> {
        if !self.overwritten.is_empty()
            && self.said_again_at.is_none_or(|it| it.elapsed() > SAY_AGAIN)
        {
            let cursor = self.topic("cursor");
            // The cursor follows the runs that are published again.
            for topic in self.overwritten.drain().filter(|it| *it != cursor) {
                self.said.remove(&topic);
            }
            (self.view_edition, self.said_again_at) = (None, Some(Instant::now()));
        }
        let view = self.gateway.view();
        if self.view_edition.replace(view.edition) == Some(view.edition) {
            return Ok(());
        }
        let fence = view.fence.as_ref().map(|fence| {
            let mut fence = json!(fence);
            (fence["batteries"], fence["visit"]) = (json!(view.batteries), json!(view.visits()));
            fence
        });
        let state = [
            (format!("{}/rows", self.fleet), json!(view.rows)),
            (format!("{}/fence", self.fleet), json!(fence)),
            (self.topic("alarms"), json!(view.alarms())),
            (
                self.topic("online"),
                (view.is_up(Part::Station) == Some(true)).into(),
            ),
        ];
        drop(view);
        let later_run = (self.results.newest.as_ref()).and_then(|it| self.later_run(it));
        for (topic, value) in state.into_iter().filter(|it| !it.1.is_null()) {
            let is_old = value["run"].as_u64().is_some_and(|it| Some(it) < later_run);
            if !is_old {
                self.say(topic, value)?;
            }
        }
        Ok(())
    }

    pub(super) fn publish_console(&mut self) -> Result<()> {
        if self.console_at.is_some_and(|it| it.elapsed() < REDRAW) {
            return Ok(());
        }
        self.console_at = Some(Instant::now());
        let mut console = self.gateway.console_for(true)?;
        // An access list of a fleet that has never had one need not know the topic.
        if !console.urgent.is_empty() || !self.gateway.view().inbox.cleared.is_empty() {
            self.say(self.topic("urgent"), json!(console.urgent))?;
        }
        for rover in console
            .rovers
            .iter()
            .filter(|it| it.report.is_some() && self.gateway.has_camp_key)
        {
            let mut report = json!(rover.report);
            (report["station"], report["name"]) = (json!(rover.station), json!(rover.name));
            report["position"] = json!(rover.position.as_ref().filter(|it| it.kind != "planned"));
            self.say(
                format!("{}/rover/{}/report", self.fleet, rover.station),
                report,
            )?;
        }
        if !self.gateway.shares_rovers {
            console = console.without_secrets();
        }
        self.say(self.topic("console"), json!(console))
    }

    /// Has the broker retain a `value`, unless this connection already has.
    pub(super) fn say(&mut self, topic: String, value: Value) -> Result<()> {
        if self.said.get(&topic) != Some(&value) {
            self.link.publish(&topic, true, value.to_string())?;
            self.said.insert(topic, value);
        }
        Ok(())
    }
}
