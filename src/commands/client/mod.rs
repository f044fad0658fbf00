//! The commands that talk to a running station.

mod dropped;
mod export;
mod fence;
mod names;
mod order;
mod record;
mod result;
mod season;
mod status;
mod submit;

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::{Arg, Args};
use quiet_mesh_client::{API_LOCK, Client, Error, SOCKET, Status, VERSION};
use quiet_mesh_core::Catalog;
use quiet_mesh_station::Folder;

use crate::commands::terminal::print;

/// How long an input or an order is offered when no `--timeout` is given.
const OFFER_S: u64 = 30;

/// How long a client command waits before it asks again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

const STALE: &str = "the station cannot confirm the time, so later runs may have ended";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Change a running station's input
    Submit(submit::Submit),
    /// List, send again or dismiss the inputs that a running station has dropped
    Dropped(dropped::Dropped),
    /// Have a run carry a message to the fleet or to one rover
    Order(order::SendOrder),
    /// List the orders that have reached a running station
    Inbox(order::Inbox),
    /// Show, wait for or export a station's outcomes
    Result(result::Outcomes),
    /// Show a running station's state
    Status(status::ShowStatus),
}

impl Command {
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        match self {
            Command::Submit(command) => command.run(),
            Command::Dropped(command) => command.run(catalog),
            Command::Order(command) => command.run(),
            Command::Inbox(command) => command.run(),
            Command::Result(command) => command.run(catalog),
            Command::Status(command) => command.run(),
        }
    }
}

/// A client of the station in `folder`, which has just answered.
fn connect(folder: &Path) -> Result<(Client, Status)> {
    greet(folder, Client::new(folder), Client::status)
}

/// The same, but until the `limit` it waits for a station that is down or restarts.
fn connect_within(folder: &Path, limit: Limit) -> Result<(Client, Status)> {
    connect_asking(folder, limit, Client::status)
}

fn connect_asking(
    folder: &Path,
    limit: Limit,
    mut ask: impl FnMut(&Client) -> Result<Status, Error>,
) -> Result<(Client, Status)> {
    greet(
        folder,
        limit.bind(&Client::new(folder)),
        |client| match check_folder(folder) {
            Ok(()) => limit.persist(|| ask(client)),
            Err(_) => client.status(),
        },
    )
}

/// Fails if no station could come to answer there.
fn check_folder(folder: &Path) -> Result<()> {
    let folder = folder
        .parent()
        .filter(|_| folder.ends_with(SOCKET))
        .unwrap_or(folder);
    let folder = if folder == "" { ".".as_ref() } else { folder };
    // A station shares its API here, or may be about to.
    let has_api = [SOCKET, API_LOCK].iter().any(|it| folder.join(it).exists());
    match has_api || folder.read_dir().is_ok_and(|it| it.count() <= 1) {
        true => Ok(()),
        false => Folder::new(folder).check(),
    }
}

fn greet(
    folder: &Path,
    client: Client,
    ask: impl FnOnce(&Client) -> Result<Status, Error>,
) -> Result<(Client, Status)> {
    match ask(&client) {
        Err(error) if error.is_down() => {
            check_folder(folder)?;
            bail!("no station is running in {}", folder.display())
        }
        status => Ok((client, warn_of_version(status?))),
    }
}

fn warn_of_version(status: Status) -> Status {
    if status.version != VERSION {
        eprintln!(
            "warning: the station is of {}, and this program of {VERSION}",
            status.version
        );
    }
    status
}

/// The end of a `--timeout`, if there is one.
#[derive(Clone, Copy)]
struct Limit(Option<Instant>);

impl Limit {
    fn after(seconds: Option<u64>) -> Self {
        Limit(seconds.and_then(|it| Instant::now().checked_add(Duration::from_secs(it))))
    }

    /// A client that waits for no answer beyond the limit.
    fn bind(self, client: &Client) -> Client {
        client.clone().with_deadline(self.0)
    }

    fn left(self) -> Duration {
        let left = |end: Instant| end.saturating_duration_since(Instant::now());
        self.0.map_or(Duration::MAX, left)
    }

    /// Asks until the answer is final, through restarts of the station, and says why it waits.
    fn persist<T>(self, mut ask: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        let mut said = String::new();
        loop {
            match ask() {
                Err(error) if error.is_temporary() && !self.left().is_zero() => {
                    if said != error.to_string() {
                        said = error.to_string();
                        remark(format!("{said}; trying again"));
                    }
                    std::thread::sleep(RETRY_PAUSE);
                }
                answer => return answer,
            }
        }
    }
}

/// Prints a line on stderr, if that can be written.
fn remark(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Prints what the station has done. An error here would read as if it had not, and a script would
/// send the same again.
fn tell(text: impl Display) {
    if let Err(error) = print(&text) {
        remark(format!(
            "warning: cannot write the output ({error}): {text}"
        ));
    }
}

/// Lets advice be added to a command that has those options already. Any other is refused if it
/// comes twice, since one of its values would be dropped.
fn last_one_counts(arg: Arg) -> Arg {
    let id = arg.get_id().clone();
    match id.as_str() {
        "key" | "receipt" | "given" | "wait" | "timeout" | "json" => arg.overrides_with(id),
        _ => arg,
    }
}

/// A key may begin with a hyphen. One of the command's own options would make repeats of new inputs.
fn parse_key<Options: Args>(text: &str) -> Result<String> {
    let options = Options::augment_args(clap::Command::default());
    let name = text.split('=').next().and_then(|it| it.strip_prefix("--"));
    let mut names = options.get_arguments().filter_map(Arg::get_long);
    ensure!(
        names.all(|it| Some(it) != name),
        "this is an option, so the key is missing"
    );
    Ok(text.to_owned())
}

/// The option that names `key`, as a shell reads it.
fn key_option(key: &str) -> String {
    format!("--key {}", shell_words::quote(key))
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    Ok(print(serde_json::to_string(value)?)?)
}

fn verdict(is_good: bool) -> ExitCode {
    ExitCode::from(u8::from(!is_good))
}
