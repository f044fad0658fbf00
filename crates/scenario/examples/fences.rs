//! Prints what fences cost, and how they bear failures.
//!
//!     cargo run --release -p quiet-mesh-scenario --example fences -- TABLE [GROUND.csv]...
//!
//! `TABLE` is `grounds`, `colours`, `designs`, `failures` or `kits`. The grounds are files with the columns
//! `line,x_m,y_m,width_m`, or else generated ones. With `RAYON_NUM_THREADS=1`, the time is the CPU's.

use std::time::Instant;

use anyhow::{Result, bail};
use quiet_mesh_core::fence::Design;
use quiet_mesh_core::{Ground, GroundPoint, Place};
use quiet_mesh_scenario::RadioProfile;
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::placer::{Aim, Disaster, Kit, Region, Terrain, Trial, walk_m};

/// The placer judges by seed 0.
const FRESH: Trial = Trial {
    down_share: 0.05,
    disaster: None,
    laid_within_m: 5.0,
    layings: 40,
    seed: 1,
};

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let table = args.next().unwrap_or_default();
    let mut grounds = args
        .map(|path| Ok((read(&path)?, path)))
        .collect::<Result<Vec<_>>>()?;
    if grounds.is_empty() {
        grounds = generated();
        grounds.truncate(if table == "grounds" { usize::MAX } else { 1 });
    }
    let (design, aim) = (Design::default(), Aim::default());
    let radio = |reach_m, step_db| Design {
        reach_m,
        ..design.with_steps_of(step_db)
    };
    for (terrain, name) in &grounds {
        match table.as_str() {
            "grounds" => row(name, terrain, design, &aim)?,
            "colours" => {
                for (design, rule) in [(design, "muffled"), (Design::reference(2), "plain")] {
                    for colours in 5..=12 {
                        let aim = Aim {
                            colours: colours..=colours,
                            ..aim.clone()
                        };
                        row(&format!("{name}, {rule}"), terrain, design, &aim)?;
                    }
                }
            }
            "designs" => {
                for reach_m in [1_500.0, 1_000.0, 750.0, 500.0] {
                    for step_db in [0.25, 0.5, 1.0] {
                        row(
                            &format!("{name}, {reach_m} m by {step_db} dB"),
                            terrain,
                            radio(reach_m, step_db),
                            &aim,
                        )?;
                    }
                }
                for deaf_db in [2.25, 3.0] {
                    row(
                        &format!("{name}, posts {deaf_db} dB deaf"),
                        terrain,
                        Design { deaf_db, ..design },
                        &aim,
                    )?;
                }
                row(
                    &format!("{name}, for 15% down"),
                    terrain,
                    design,
                    &Aim {
                        down_share: 0.15,
                        served_share: 0.98,
                        ..aim.clone()
                    },
                )?;
            }
            "failures" => {
                for design in [design, radio(1_000.0, 0.5)] {
                    failures(&format!("{name}, {} m", design.reach_m), terrain, design)?;
                }
            }
            "kits" => kits(terrain, design)?,
            _ => bail!("choose a table: grounds, colours, designs, failures or kits"),
        }
    }
    Ok(())
}

fn row(name: &str, terrain: &Terrain, design: Design, aim: &Aim) -> Result<()> {
    let start = Instant::now();
    let laid = terrain.lay(design, aim)?;
    let (seconds, stations) = (start.elapsed().as_secs_f64(), &laid.fence.stations);
    let verdict = terrain.try_fence(
        &laid.fence,
        &Trial {
            down_share: aim.down_share,
            ..FRESH
        },
    );
    println!(
        "{name}: {} stations, {} listen, {} colours, {:.2}% served, {:.0} m² unserved with all up, {seconds:.1} s",
        stations.len(),
        stations.iter().filter(|it| it.colour.is_some()).count(),
        laid.fence.colours(),
        100.0 * verdict.served_share,
        laid.unserved.area_m2(),
    );
    Ok(())
}

fn failures(name: &str, terrain: &Terrain, design: Design) -> Result<()> {
    use Disaster::{Cut, Flood, Rockfall};
    let fence = terrain.lay(design, &Aim::default())?.fence;
    let by_chance = [0.0, 0.01, 0.05, 0.1, 0.15].map(|down_share| Trial {
        down_share,
        ..FRESH
    });
    let disasters = [
        Rockfall(500.0),
        Rockfall(1_000.0),
        Flood(1_500.0),
        Cut(500.0),
        Cut(1_000.0),
    ];
    for trial in by_chance.into_iter().chain(disasters.map(|it| Trial {
        disaster: Some(it),
        ..FRESH
    })) {
        let verdict = terrain.try_fence(&fence, &trial);
        println!(
            "{name}, {:.0}% down{}: {:.2}% served, {:.2}% joined, breaks in {:.2}%",
            100.0 * trial.down_share,
            trial
                .disaster
                .map_or(String::new(), |it| format!(" and {it:?}")),
            100.0 * verdict.served_share,
            100.0 * verdict.joined_share,
            100.0 * verdict.break_chance,
        );
    }
    Ok(())
}

fn kits(terrain: &Terrain, design: Design) -> Result<()> {
    for radio in RadioProfile::ALL {
        for (region, tallest_m) in [Region::Europe, Region::UnitedStates]
            .into_iter()
            .flat_map(|it| [(it, 0.5), (it, 30.0)])
        {
            let Some(kit) = Kit::of(radio, design, region, 0.5, tallest_m) else {
                continue;
            };
            print!(
                "{}, {region:?}: {:.0} m at {:.1} dBm from {:.1} m up: ",
                radio.name, kit.design.reach_m, kit.output_dbm, kit.mast_m
            );
            match terrain.lay(kit.design, &Aim::default()) {
                Err(why) => println!("{why}"),
                Ok(laid) => {
                    let draws_mw = kit.draws_mw(&laid.fence).unwrap_or_default();
                    let mean_mw = draws_mw.iter().sum::<f64>() / draws_mw.len() as f64;
                    let most_mw = draws_mw.into_iter().fold(0.0, f64::max);
                    println!(
                        "a walk of {:.0} km, and {mean_mw:.0} mW, or {most_mw:.0} at most",
                        walk_m(&laid.fence) / 1e3
                    );
                    kit.parts(&laid.fence)
                        .iter()
                        .for_each(|it| println!("    {} × {}", it.count, it.name));
                }
            }
        }
    }
    Ok(())
}

fn generated() -> Vec<(Terrain, String)> {
    let straight = CanyonRecipe {
        ground_seed: 41,
        ..CanyonRecipe::new(800)
    };
    let winding = CanyonRecipe {
        winding: true,
        ..straight.clone()
    };
    let like = || winding.clone();
    let canyons = [
        (like(), "winding"),
        (straight, "straight"),
        (
            CanyonRecipe {
                branches: 2,
                ..like()
            },
            "two branches",
        ),
        (
            CanyonRecipe {
                hairpins: true,
                ..like()
            },
            "hairpins",
        ),
        (
            CanyonRecipe {
                floor_m: 300.0,
                ..like()
            },
            "300 m wide",
        ),
        (
            CanyonRecipe {
                length_m: 150_000.0,
                ..like()
            },
            "150 km",
        ),
    ];
    let mut all = Vec::from(
        canyons.map(|(it, name)| (Terrain::new(Some(&it.ground()), &[], &[]), name.into())),
    );
    let basin =
        [[0.0, 0.0], [3e3, 0.0], [3e3, 3e3], [0.0, 3e3]].map(|[x_m, y_m]| Place { x_m, y_m });
    all.push((
        Terrain::new(None, &[basin.into()], &[]),
        "basin of 3 km".into(),
    ));
    all
}

fn read(path: &str) -> Result<Terrain> {
    let mut reader = csv::Reader::from_path(path)?;
    let rows: Vec<(u32, f64, f64, f64)> = reader.deserialize().collect::<Result<_, _>>()?;
    let point = |&(_, x_m, y_m, width_m): &_| GroundPoint {
        place: Place { x_m, y_m },
        width_m,
    };
    let lines = rows
        .chunk_by(|a, b| a.0 == b.0)
        .map(|it| it.iter().map(point).collect());
    let ground = Ground {
        lines: lines.collect(),
    };
    ground.validate()?;
    Ok(Terrain::new(Some(&ground), &[], &[]))
}
