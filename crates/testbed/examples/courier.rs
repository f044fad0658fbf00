//! Delivers one input or order with the Rust client, for the season in `faults/`:
//! `courier FOLDER input|order BODY [RECEIPT]`. It prints each answer as a line of JSON.

use std::time::Duration;

use anyhow::{Result, bail};
use quiet_mesh_client::{Client, Delivery, Error, NewOrder};
use serde_json::{from_str, json};

/// How soon an acknowledgement is printed.
const PATIENCE: Duration = Duration::from_millis(200);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let end = match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [folder, "order", body] => order(&Client::new(folder), from_str(body)?),
        [folder, "input", body] => input(&Client::new(folder), Delivery::new(from_str(body)?)),
        [folder, "input", body, receipt] => {
            let delivery =
                Delivery::resume(from_str(body)?, serde_json::from_value(json!(receipt))?);
            input(&Client::new(folder), delivery)
        }
        _ => bail!("usage: courier FOLDER input|order BODY [RECEIPT]"),
    };
    match end {
        Err(Error::Refused(it)) if !it.retry => {
            let refusal = json!({"fate": "refused", "error": it.error, "message": it.message});
            println!("{refusal}");
        }
        end => end?,
    }
    Ok(())
}

fn input(client: &Client, mut delivery: Delivery) -> Result<(), Error> {
    let mut told = None;
    while !delivery.is_over() {
        match client.deliver(&mut delivery, PATIENCE) {
            Err(error) if error.is_temporary() => {}
            end => end?,
        }
        let receipt = delivery.ack().and(delivery.resume_with());
        if receipt.is_some() && receipt != told {
            println!("{}", json!({"fate": "waiting", "receipt": receipt}));
            told = receipt;
        }
    }
    println!("{}", json!(delivery.fate()));
    Ok(())
}

fn order(client: &Client, mut order: NewOrder) -> Result<(), Error> {
    let mut told = None;
    loop {
        let report = match client.deliver_order(&order, PATIENCE) {
            Err(error) if error.is_temporary() => continue,
            report => report?,
        };
        order.given = order.given.or(report.given);
        if told.replace(report) != Some(report) {
            println!("{}", json!(report));
        }
        if report.status.is_over() {
            return Ok(());
        }
    }
}
