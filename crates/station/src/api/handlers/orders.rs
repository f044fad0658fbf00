//! Orders, and how they stand.

use std::time::Duration;

use quiet_mesh_client::{NewOrder, OrderReport, OrderStatus};
use quiet_mesh_core::{OrderId, Sending};

use super::{Answer, Handlers, SAVE_PATIENCE};
use crate::api::cause::{Cause, Failure};
use crate::api::http::Response;
use crate::api::orders;
use crate::daemon::State;

impl Handlers {
    pub(super) async fn order(&self, order: NewOrder) -> Answer {
        self.check_store()?;
        self.check_is_in_force()?;
        let (has_key, is_withdrawn) = (order.key.is_some(), order.withdrawn);
        let sending = match has_key && !order.first && !is_withdrawn {
            true => Sending::MayBeRepeat,
            false => Sending::First,
        };
        let order = orders::order(order);
        let id = order.id;
        {
            let state = self.shared.lock();
            if let Some(it) = (state.shut_out_of_next_run()).filter(|_| !state.node.has_order(id)) {
                return Err(Cause::ShutOut.because(it));
            }
        }
        // An urgent order goes out whatever the disk can keep.
        if !order.is_urgent && !self.shared.lock().node.has_order(id) {
            self.check_both_logs("the order is not taken, since a lost store would lose it")?;
        }
        let is_unsaved = |status| status == OrderStatus::NoRecord;
        let take = |state: &mut State| {
            let taken = state.node.order_as(order, sending);
            taken.inspect(|()| {
                if is_withdrawn {
                    state.node.withdraw(id)
                }
            })
        };
        if has_key {
            if !self.shared.lock().node.has_order(id) {
                self.confirm_run().await?;
            }
            self.shared.update(take)?;
            let is_old = |it: OrderStatus| is_unsaved(it) || is_withdrawn && it.is_offered();
            let response = self.saved_order(id, is_old).await?;
            if orders::report(&self.shared.lock().node, id)
                .status
                .is_open()
            {
                self.check_both_logs(
                    "the order is taken, but a lost store would undo that: send it again",
                )?;
            }
            return Ok(response);
        }
        // Nothing would tell its client's next attempt from a second order, and a write that has
        // begun may land. So it is refused before it is taken, or not at all.
        self.try_disk().await?;
        self.confirm_run().await?;
        self.shared.update(take)?;
        loop {
            match orders::report(&self.shared.lock().node, id) {
                report if is_unsaved(report.status) => {}
                report => return Ok(Response::json(&report)),
            }
            self.news.notified().await;
        }
    }

    pub(super) async fn withdraw(&self, id: OrderId) -> Answer {
        self.shared.update(|state| state.node.withdraw(id));
        let response = self.saved_order(id, OrderStatus::is_offered).await?;
        if orders::report(&self.shared.lock().node, id).status == OrderStatus::Withdrawing {
            self.check_both_logs(
                "the order is no longer offered, but a lost store would undo that",
            )?;
        }
        Ok(response)
    }

    /// Waits for a write to succeed, if the station can take an order.
    async fn try_disk(&self) -> Result<(), Failure> {
        let saves = |state: &State| state.counts.writes - state.counts.failed_writes;
        let before = self.shared.update(|state| {
            let may_take = state.in_step && state.identity.fleet.is_rover(state.identity.id());
            may_take.then(|| {
                state.node.save_orders();
                saves(state)
            })
        });
        let has_saved = || Ok(Some(saves(&self.shared.lock())) > before);
        match self.watch(SAVE_PATIENCE, has_saved, |&it| it).await? {
            true => Ok(()),
            false => Err(Cause::NotSaved.because(format!(
                "{}, so the order was not taken",
                self.disk_trouble()
            ))),
        }
    }

    async fn saved_order(&self, id: OrderId, is_unsaved: impl Fn(OrderStatus) -> bool) -> Answer {
        match self.order_unless(id, &is_unsaved, SAVE_PATIENCE).await? {
            report if is_unsaved(report.status) => Err(self.not_saved_yet()),
            report => Ok(Response::json(&report)),
        }
    }

    /// How an order stands as soon as it has ended, or after `wait`. A wait that no run can end is refused.
    pub(super) async fn order_fate(&self, id: OrderId, wait: Duration) -> Answer {
        let look = || {
            let state = self.shared.lock();
            let report = orders::report(&state.node, id);
            match state.shut_out_for_good() {
                Some(it) if report.status.is_open() && !wait.is_zero() => {
                    Err(Cause::ShutOut.because(format!(
                        "{it}. The order is not known to have arrived, and is offered again only if \
                         an epoch takes this hardware back: withdraw it, and give it at another rover"
                    )))
                }
                _ => Ok(report),
            }
        };
        let report = self.watch(wait, look, |it| !it.status.is_open()).await?;
        let mut report = serde_json::to_value(report).expect("plain data");
        if let Some(text) = self
            .shared
            .lock()
            .node
            .order_text(id)
            .filter(|_| wait.is_zero())
        {
            report["text"] = text.into();
        }
        Ok(Response::json(&report))
    }

    /// How an order stands as soon as that `is_old` no longer, or after `wait`.
    async fn order_unless(
        &self,
        id: OrderId,
        is_old: impl Fn(OrderStatus) -> bool,
        wait: Duration,
    ) -> Result<OrderReport, Failure> {
        let look = || Ok(orders::report(&self.shared.lock().node, id));
        self.watch(wait, look, |it| !is_old(it.status)).await
    }
}
