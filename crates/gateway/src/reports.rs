//! Opens each window's reports with base camp's key, and acknowledges them once the history has them.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use quiet_mesh_client::Error;
use quiet_mesh_core::reports::{Acknowledgement, CampKey};

use crate::Gateway;
use crate::history::History;
use crate::loss::Loss;
use crate::store::Fatal;
use crate::view::Part;

const WAIT: Duration = Duration::from_secs(2);

/// Goes on until the station or the history fails. It begins with all that the station keeps, since the
/// history may have been put back.
pub(crate) fn receive(gateway: &Gateway, key: &CampKey) -> Result<()> {
    let (mut from, mut wait, mut window_before) = (0, Duration::ZERO, 0);
    // A change of the fleet that puts the key out of date must not end the census at base camp too.
    let useless = |why: &'static str| match gateway.view().has_opened_reports {
        true => anyhow!(why),
        false => Fatal(why.into()).into(),
    };
    loop {
        let status = gateway.status()?;
        // A station that goes back from a wrong clock plays those runs again.
        from = from.min(status.last_run.map_or(0, |it| it + 2));
        let heard = match gateway.station.reports(from, wait) {
            Err(Error::Refused(it)) if it.error == "no-reports" => bail!(useless(
                "this fleet has no reports: leave out --camp-key, or plan a fleet with --reports"
            )),
            heard => heard?,
        };
        if heard.camp != key.public() {
            let why = "--camp-key is not this fleet's: give the camp-key that `provision` wrote for it, or for its last epoch by hand";
            bail!(useless(why));
        }
        gateway.view().has_opened_reports = true;
        for window in heard.windows {
            from = window.run + 1;
            // It may have been moved away or put back since the last.
            let history = History::create(&gateway.history)?;
            history.claim(&status.fleet)?;
            if let Some(run) = heard.dropped.filter(|&it| it >= window_before)
                && !history.has_window(status.station, run)?
            {
                gateway.note_loss(Loss::Reports)?;
            }
            window_before = window.run;
            // Only the last answers are sent.
            if Some(window.run) < status.last_run
                && history.has_window(status.station, window.run)?
            {
                continue;
            }
            let reports = Vec::from_iter(
                window
                    .reports
                    .iter()
                    .filter_map(|it| key.open(it, &window.form)),
            );
            let answers = history.add_window(status.station, window.run, &reports)?;
            let nonce = uuid::Uuid::new_v4().as_u128() as u32;
            let acknowledgement = Acknowledgement::new(
                (key, status.station),
                (window.form, nonce),
                history.backed_up()?,
                answers,
            );
            gateway.station.acknowledge(&acknowledgement)?;
        }
        gateway.view().report(Part::Reports, None);
        wait = WAIT;
    }
}
