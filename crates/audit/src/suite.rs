//! Fixed sets of audits, each with the verdict that it should get.

use std::fmt;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Place};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, PostLayout, PostPattern};
use serde::Serialize;

use crate::judge::{Report, Verdict};
use crate::posts::lay_out;
use crate::side::{Side, by_distance};

/// A set of audits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Suite {
    /// Other shapes, aborts, inputs, faults and moves, which must all pass
    Promise,
    /// Planted leaks, which must all be caught
    Controls,
    /// Footprints and a rockfall, with and without decoys
    Decoys,
    /// Posts and receivers that the promise does not cover
    Limits,
}

/// The meshes that a suite is made from. They share their class and their posts.
pub struct Meshes {
    pub canyon: Scenario,
    pub other: Scenario,
    pub ladder: Scenario,
}

impl Meshes {
    pub fn generate(stations: usize, seed: u64) -> Self {
        let canyon = generate::canyon(stations, seed).scenario;
        let posts = lay_out(&canyon, PostLayout::Spaced, None, seed);
        let with_posts = |scenario| Scenario {
            posts: posts.clone(),
            ..scenario
        };
        let canyon = with_posts(canyon);
        // Two small canyons can be nearly alike, which would hide a leak.
        let earshots = canyon.mesh().earshots();
        let unlikeness = |other: &Scenario| -> usize {
            let pairs = other.mesh().earshots().into_iter().zip(&earshots);
            pairs.map(|(a, b)| a.len().abs_diff(b.len())).sum()
        };
        let others = (1..=8).map(|step| generate::canyon(stations, seed.wrapping_add(step)));
        let other = others
            .map(|other| with_posts(other.scenario))
            .max_by_key(unlikeness);
        Meshes {
            canyon,
            other: other.expect("there are candidates"),
            ladder: with_posts(generate::ladder(stations, seed)),
        }
    }
}

/// One audit of a suite.
pub struct Case {
    /// Also the name of its folder.
    pub name: String,
    /// None where the result is only measured.
    pub expected: Option<Verdict>,
    pub sides: [Side; 2],
}

/// A mesh's name, the mesh, and its conditions with spaces between them.
type Spec<'a> = (&'a str, &'a Scenario, &'a str);

const PASS: Option<Verdict> = Some(Verdict::Pass);
const LEAK: Option<Verdict> = Some(Verdict::Leak);

struct Builder<'a> {
    meshes: &'a Meshes,
    settings: &'a [String],
    seed: u64,
    catalog: &'a Catalog,
    cases: Vec<Case>,
}

impl Suite {
    /// Its audits, with `settings` applied to every side.
    pub fn cases(
        self,
        meshes: &Meshes,
        settings: &[String],
        seed: u64,
        catalog: &Catalog,
    ) -> Result<Vec<Case>> {
        let mut builder = Builder {
            meshes,
            settings,
            seed,
            catalog,
            cases: Vec::new(),
        };
        match self {
            Suite::Promise => builder.promise()?,
            Suite::Controls => builder.controls()?,
            Suite::Decoys => builder.decoys()?,
            Suite::Limits => builder.limits()?,
        }
        Ok(builder.cases)
    }
}

impl Builder<'_> {
    /// Adds an audit whose sides both have the conditions `both`.
    fn add(
        &mut self,
        name: &str,
        expected: Option<Verdict>,
        both: &str,
        specs: [Spec; 2],
    ) -> Result<()> {
        let [a, b] = specs.map(|(name, scenario, own)| {
            let words = ["script=off", both, own]
                .into_iter()
                .flat_map(str::split_whitespace);
            let settings: Vec<String> = self
                .settings
                .iter()
                .cloned()
                .chain(words.map(String::from))
                .collect();
            Side::new(name, scenario.clone(), &settings, self.seed, self.catalog)
        });
        self.cases.push(Case {
            name: name.to_owned(),
            expected,
            sides: [a?, b?],
        });
        Ok(())
    }

    /// Audits that change what the rovers hold or decide, and nothing else.
    fn secrets(&mut self, prefix: &str, both: &str, mesh: &Scenario) -> Result<()> {
        let [first, last] = [0, mesh.posts.len() - 1].map(|post| top_beside(mesh, post));
        let usual = ("canyon", mesh, first.as_str());
        let changes = [
            ("abort", "split=on"),
            ("top-rover", &last),
            ("inputs", "inputs=huge"),
        ];
        for (name, change) in changes {
            self.add(
                &format!("{prefix}-{name}"),
                PASS,
                both,
                [usual, ("canyon", mesh, change)],
            )?;
        }
        Ok(())
    }

    fn promise(&mut self) -> Result<()> {
        let Meshes {
            canyon,
            other,
            ladder,
        } = self.meshes;
        let top = top_beside(canyon, 0);
        let (usual, other) = (
            ("canyon", canyon, top.as_str()),
            ("other canyon", other, ""),
        );
        for down in [0, 5, 20] {
            let (prefix, both) = (format!("down-{down}"), format!("down={down}"));
            self.add(&format!("{prefix}-other"), PASS, &both, [usual, other])?;
            self.add(
                &format!("{prefix}-ladder"),
                PASS,
                &both,
                [usual, ("ladder", ladder, "")],
            )?;
            self.secrets(&prefix, &both, canyon)?;
        }
        self.add("moving", PASS, "drift=100", [usual, other])?;
        self.add("planned-moving", PASS, "plan=on drift=100", [usual, other])?;
        for down in [5, 20] {
            let [none, some] = [0, down].map(|down| format!("{top} down={down}"));
            let sides = [("canyon", canyon, none.as_str()), ("canyon", canyon, &some)];
            self.add(&format!("down-0-against-{down}"), PASS, "", sides)?;
        }
        Ok(())
    }

    fn controls(&mut self) -> Result<()> {
        let Meshes { canyon, other, .. } = self.meshes;
        let (usual, other) = (("canyon", canyon, ""), ("other canyon", other, ""));
        self.add("no-leak", PASS, "", [usual, other])?;
        for control in ["aloha", "mixture", "turns", "late", "clear-byte"] {
            self.add(control, LEAK, &format!("control={control}"), [usual, other])?;
        }
        self.add(
            "bias",
            LEAK,
            "",
            [usual, ("canyon", canyon, "control=bias")],
        )?;
        self.add(
            "quiet",
            LEAK,
            "control=quiet",
            [usual, ("canyon", canyon, "split=on")],
        )
    }

    fn decoys(&mut self) -> Result<()> {
        let (mut long, mut short) = (self.meshes.canyon.clone(), shortened(&self.meshes.other));
        for (suffix, expected) in [("bare", LEAK), ("decoys", PASS)] {
            if expected == PASS {
                let decoys = decoy_row(&long);
                long.add_decoys(&decoys);
                short.add_decoys(&decoys);
            }
            let usual = ("canyon", &long, "");
            self.add(
                &format!("footprint-{suffix}"),
                expected,
                "",
                [usual, ("short canyon", &short, "")],
            )?;
            self.add(
                &format!("rockfall-{suffix}"),
                expected,
                "",
                [usual, ("canyon", &long, "rockfall=40")],
            )?;
        }
        Ok(())
    }

    fn limits(&mut self) -> Result<()> {
        let Meshes { canyon, other, .. } = self.meshes;
        let relaid = |layout| {
            let posts = lay_out(canyon, layout, Some(canyon.posts.len()), self.seed);
            [canyon, other].map(|mesh| Scenario {
                posts: posts.clone(),
                ..mesh.clone()
            })
        };
        let usual = || [canyon.clone(), other.clone()];
        let listeners = [
            ("random-posts", "", relaid(PostLayout::Random)),
            ("clusters", "", relaid(PostPattern::Clusters.layout(None)?)),
            ("empty-posts", "", [shortened(canyon), other.clone()]),
            ("energy", "receiver=energy", usual()),
            ("capture", "receiver=capture", usual()),
            ("fading", "receiver=fading", usual()),
        ];
        for (name, both, [canyon, other]) in &listeners {
            let top = top_beside(canyon, 0);
            let shapes = [
                ("canyon", canyon, top.as_str()),
                ("other canyon", other, ""),
            ];
            self.add(&format!("{name}-shape"), None, both, shapes)?;
            self.secrets(name, both, canyon)?;
        }
        Ok(())
    }
}

/// The condition that makes the rover nearest a post the top rover.
fn top_beside(mesh: &Scenario, post: usize) -> String {
    format!("top={}", by_distance(mesh, mesh.posts[post].place)[0])
}

/// The same rovers in the western four fifths of the canyon.
fn shortened(canyon: &Scenario) -> Scenario {
    let mut short = canyon.clone();
    for station in &mut short.stations {
        station.place.x_m *= 0.8;
    }
    short
}

/// Decoys down the canyon's middle, one in range of every point of it. They take no account of
/// the posts, whose places an operator does not know.
fn decoy_row(canyon: &Scenario) -> Vec<Place> {
    let length_m = canyon
        .positions()
        .iter()
        .map(|place| place.x_m)
        .fold(0.0, f64::max);
    let spacing_m = 1.6 * canyon.range_m;
    let place = |step: u32| Place {
        x_m: (f64::from(step) + 0.5) * spacing_m,
        y_m: 0.0,
    };
    (0..(length_m / spacing_m).ceil() as u32)
        .map(place)
        .collect()
}

/// How one audit of a suite came out.
#[derive(Serialize)]
pub struct Outcome {
    pub name: String,
    pub expected: Option<Verdict>,
    pub report: Report,
}

/// How a suite came out.
#[derive(Serialize)]
pub struct Table {
    pub cases: Vec<Outcome>,
}

impl Outcome {
    fn as_expected(&self) -> bool {
        self.expected
            .is_none_or(|verdict| verdict == self.report.verdict)
    }
}

impl Table {
    pub fn as_expected(&self) -> bool {
        self.cases.iter().all(Outcome::as_expected)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "audit                     best  upper 95%  verdict       strongest clue"
        )?;
        for case in &self.cases {
            let Report {
                best,
                verdict,
                clues,
                ..
            } = &case.report;
            let clue = clues
                .first()
                .map(|clue| format!("{} ({})", clue.feature, clue.strongest));
            let line = format!(
                "{:<23} {:>5.1}% {:>9.1}%  {verdict:<13} {}{}",
                case.name,
                100.0 * best.accuracy,
                100.0 * best.upper,
                clue.unwrap_or_default(),
                if case.as_expected() {
                    ""
                } else {
                    "  UNEXPECTED"
                },
            );
            writeln!(f, "{}", line.trim_end())?;
        }
        let wrong = self.cases.iter().filter(|case| !case.as_expected()).count();
        writeln!(
            f,
            "\n{wrong} of {} audits did not come out as they should",
            self.cases.len()
        )
    }
}
