use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use quiet_mesh_client::{CarriedOrder, Error, NewOrder, OrderReport, OrderStatus};
use quiet_mesh_core::Run;

use super::names::Names;
use super::{
    Limit, OFFER_S, STALE, connect, connect_within, key_option, last_one_counts, parse_key, print,
    print_json, remark, tell, verdict,
};
use crate::commands::terminal::quoted;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "With --wait, the exit code is 1 unless the order has arrived. With \
                        --withdraw, it is 1 if the order had arrived or is not known, and with \
                        both until a run has committed the withdrawal."
)]
#[command(mut_args = last_one_counts)]
pub struct SendOrder {
    /// The sending station's folder
    folder: PathBuf,
    /// The message
    #[arg(required_unless_present = "withdraw")]
    text: Option<String>,
    /// The rover that it is for, by name or id [default: all]
    #[arg(long, value_name = "ROVER")]
    to: Option<String>,
    /// The last run that may carry it [default: no limit]
    #[arg(long, value_name = "RUN")]
    last_run: Option<Run>,
    /// Send it ahead of all others, also where no run can commit. It may have 200 bytes
    #[arg(long)]
    urgent: bool,
    /// An idempotency key: the same command again then sends nothing more [default: random]
    #[arg(long, allow_hyphen_values = true, value_parser = parse_key::<SendOrder>)]
    key: Option<String>,
    /// Go on with an earlier order, which printed this: it keeps its age if a disk has lost it
    #[arg(long, value_name = "RUN", requires = "key")]
    given: Option<Run>,
    /// Stop offering the order that has --key
    #[arg(long, requires = "key", conflicts_with_all = ["text", "to", "last_run", "urgent"])]
    withdraw: bool,
    /// Wait until its addressee has the order, and send it again if the disk loses it. With --withdraw, wait
    /// until a run has committed that
    #[arg(long)]
    wait: bool,
    /// Give up after this long [default: 30 for the acknowledgement, and no limit on --wait]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Inbox {
    /// The station's folder
    folder: PathBuf,
    /// The first run to look in
    #[arg(long, value_name = "RUN", default_value_t = 0)]
    from: Run,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl SendOrder {
    pub(super) fn run(self) -> Result<ExitCode> {
        let limit = Limit::after(self.timeout);
        let offering = Limit::after(self.timeout.or(Some(OFFER_S)));
        let (client, status) = connect_within(&self.folder, offering)?;
        let has_key = self.key.is_some();
        let to =
            (self.to).map(|to| anyhow::Ok(Names(offering.persist(|| client.roster())?).find(&to)?));
        let mut order = NewOrder::new(self.text.unwrap_or_default(), to.transpose()?);
        (order.key, order.last_run) = (self.key.or(order.key), self.last_run);
        (order.given, order.urgent) = (self.given, self.urgent);
        let key = order.key.clone().unwrap_or_default();
        if !has_key {
            remark(format!("offering the order with {}", options(&order)));
        }
        let explain = |answer: Result<_, Error>, order: &NewOrder| match answer {
            Err(error) if error.is_temporary() => {
                Err(error).context(format!("it is safe to try again with {}", options(order)))
            }
            answer => Ok(answer?),
        };
        let answer = offering.persist(|| match self.withdraw {
            true => client.withdraw_key(&key),
            false => client.offer_order(&mut order),
        });
        let mut report = explain(answer, &order)?;
        if self.wait && report.status.is_offered() {
            let (station, id, options) = (status.station, report.id, options(&order));
            remark(format!("station {station} saved order {id} with {options}"));
        }
        let client = limit.bind(&client);
        let is_awaited = |it: OrderStatus| it.is_open() || !self.withdraw && !it.is_over();
        while self.wait && is_awaited(report.status) && !limit.left().is_zero() {
            let answer = limit.persist(|| match self.withdraw {
                true => client.wait_for_order(report.id, limit.left()),
                false => client.advance_order(&mut order, limit.left()),
            });
            report = explain(answer, &order)?;
        }
        if self.json {
            let mut fields = serde_json::to_value(report)?;
            fields["key"] = key.into();
            tell(fields);
        } else {
            tell(format!(
                "order {} {}",
                report.id,
                describe(report, &options(&order))
            ));
        }
        Ok(verdict(match report.status {
            OrderStatus::Delivered { .. } => !self.withdraw,
            OrderStatus::Withdrawn | OrderStatus::Expired => self.withdraw,
            OrderStatus::Withdrawing => self.withdraw && !self.wait,
            status => status.is_offered() && !self.wait,
        }))
    }
}

/// What goes on with this order.
fn options(order: &NewOrder) -> String {
    let given = order.given.map(|run| format!(" --given {run}"));
    key_option(order.key.as_deref().unwrap_or_default()) + &given.unwrap_or_default()
}

fn describe(report: OrderReport, options: &str) -> String {
    let again = format!("to ask again, add {options}");
    match report.status {
        OrderStatus::Waiting => match report.heard {
            Some(run) => {
                format!("was spread by run {run}, and is repeated until a run commits it; {again}")
            }
            None => format!("is saved and waits for a run; {again}"),
        },
        OrderStatus::Carried { run } => {
            format!("is in the result of run {run}, but is not known to have arrived; {again}")
        }
        OrderStatus::Delivered {
            run,
            unconfirmed: 0,
        } => format!("was delivered by run {run}"),
        OrderStatus::Delivered { run, unconfirmed } => {
            format!(
                "was delivered by run {run}, but {unconfirmed} of the rovers did not confirm it"
            )
        }
        OrderStatus::Expired | OrderStatus::Withdrawn if let Some(run) = report.heard => {
            format!(
                "is no longer sent, but run {run} had spread it, so the rovers in reach may have it"
            )
        }
        OrderStatus::Expired => "has passed its last run, and is not known to have arrived".into(),
        OrderStatus::Withdrawing => {
            format!("is no longer offered, but is not withdrawn until a run confirms that; {again}")
        }
        OrderStatus::Withdrawn => "is withdrawn, and is not known to have arrived".into(),
        OrderStatus::NoRecord => format!("is not on the station's disk under {options}"),
        OrderStatus::Unknown => "may have arrived: it came back with an old disk, or its receipt \
                                 was not kept. It is not sent again under this key"
            .into(),
    }
}

impl Inbox {
    pub(super) fn run(self) -> Result<ExitCode> {
        let client = connect(&self.folder)?.0;
        let orders = client.inbox(self.from)?;
        if orders.iter().any(|it| it.stale) {
            remark(format!(
                "warning: {STALE}, and these orders may be older or have expired"
            ));
        }
        if self.json {
            print_json(&orders)?;
        } else if orders.is_empty() {
            print("no orders")?;
        } else {
            let names = Names(client.roster()?);
            (orders.iter()).try_for_each(|order| print(line(order, &names)))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn line(order: &CarriedOrder, names: &Names) -> String {
    let (run, from, text) = (order.run, names.label(order.from), quoted(&order.text));
    let to = order.to.map_or("all".to_owned(), |to| names.label(to));
    let or_more = if order.stale { " or more" } else { "" };
    let age = (order.given.zip(order.age))
        .map(|(given, age)| format!(" (given before run {given}, {age}{or_more} ended since)"));
    let end = order.last_run.map(|last| match order.expired {
        true => format!(" EXPIRED after run {last}"),
        false if order.stale => format!(" until run {last}, which MAY HAVE PASSED"),
        false => format!(" until run {last}"),
    });
    let (age, end) = (age.unwrap_or_default(), end.unwrap_or_default());
    let urgent = if order.urgent { "URGENT " } else { "" };
    format!("run {run}, {urgent}from {from} to {to}: {text}{age}{end}")
}
