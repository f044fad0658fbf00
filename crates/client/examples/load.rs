//! Times one station's API: `load FOLDER submit|status|result|export CLIENTS SECONDS`.

use std::error::Error;
use std::thread;
use std::time::{Duration, Instant};

use quiet_mesh_client::{Client, Submission};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, kind, clients, seconds] = &arguments[..] else {
        return Err("usage: load FOLDER submit|status|result|export CLIENTS SECONDS".into());
    };
    let (clients, seconds): (usize, u64) = (clients.parse()?, seconds.parse()?);
    let station = Client::new(folder);
    let before = tally(&station)?;
    let end = Instant::now() + Duration::from_secs(seconds);
    let ask = |key: String| match &**kind {
        "submit" => station.submit(&Submission::add(1).key(key)).map(drop),
        "result" => station.latest_run().map(drop),
        "export" => station.runs(0).map(drop),
        _ => station.status().map(drop),
    };
    let client = |number: usize| {
        let mut times = Vec::new();
        while Instant::now() < end {
            let started = Instant::now();
            ask(format!("{end:?} {number} {}", times.len())).expect("an answer");
            times.push(started.elapsed());
        }
        times
    };
    let mut times: Vec<Duration> = thread::scope(|scope| {
        let threads: Vec<_> = (0..clients)
            .map(|it| scope.spawn(move || client(it)))
            .collect();
        threads
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    if kind == "submit" {
        assert_eq!(tally(&station)? - before, times.len() as u32);
    }
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    let rate = times.len() as u64 / seconds;
    println!(
        "{kind}, {clients} clients: {rate}/s, median {:.2?}, 99% {:.2?}",
        at(50),
        at(99)
    );
    Ok(())
}

fn tally(station: &Client) -> Result<u32, Box<dyn Error>> {
    let input = station.status()?.input;
    let tally = input.iter().find(|it| it.field == "tally");
    Ok(tally
        .and_then(|it| it.value)
        .ok_or("the station has no tally")?)
}
