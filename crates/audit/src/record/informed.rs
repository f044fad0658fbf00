//! A rival that needs no training, and so can use a failure that is too rare to be learned.
//!
//! It knows both meshes, and stands beside listeners that have rovers in the first alone. When all at
//! such a place fall silent as the entries begin, any frame there is proof of the first mesh.

use quiet_mesh_core::{Place, StationId};
use quiet_mesh_scenario::FenceLayout;
use quiet_mesh_scenario::generate::CanyonRecipe;

use super::{Posts, Recorder};
use crate::features::Heard;
use crate::world::{Conditions, Subject};

const POSTS: usize = 50;
const POOL: usize = 300;

/// How often it names the mesh from one run, and from [`POOL`] runs, in percent.
fn scores(rovers: usize, spares: usize, runs: usize) -> [f64; 2] {
    let meshes = [0.0..0.75, 0.25..1.0].map(|stretch| {
        let recipe = CanyonRecipe {
            stretch,
            ..CanyonRecipe::new(rovers)
        };
        let mut scenario = recipe.generate(1).unwrap().scenario;
        scenario.relays.spares = Some(spares);
        scenario.lay_fence(FenceLayout::Sides).unwrap();
        scenario.staff_spares().unwrap();
        scenario
    });
    let mut listeners = meshes[0].fence().unwrap().relays;
    listeners.retain(|it| it.listens());
    listeners.sort_by(|a, b| a.place.x_m.total_cmp(&b.place.x_m));
    listeners.truncate(POSTS);
    let places: Vec<Place> = listeners.iter().map(|it| it.place).collect();
    let ids: Vec<StationId> = listeners.iter().map(|it| it.id).collect();
    let has_proof = |run: &Heard| {
        let mut silent =
            (run.failures.iter()).filter(|it| it.is_sudden && it.station == ids[it.post]);
        silent.any(|it| run.counts.all[it.post][0] > 0)
    };
    let [first, second] = meshes.map(|scenario| {
        let conditions = Conditions::parse(&["failing=entries"]).unwrap();
        let subject = Subject::new(scenario, conditions, 1, 0).unwrap();
        let posts = [Posts::new(places.clone(), &subject)];
        let heard = Recorder::default().record(&[(&subject, &posts)], 0..runs);
        Vec::from_iter(heard.unwrap()[0].iter().map(has_proof))
    });
    [1, POOL].map(|pool| {
        let share = |runs: &[bool]| {
            let proved = runs.chunks(pool).filter(|it| it.contains(&true));
            proved.count() as f64 / runs.len().div_ceil(pool) as f64
        };
        50.0 + 50.0 * (share(&first) - share(&second))
    })
}

#[test]
#[should_panic(expected = "pooled runs name the mesh")]
fn known_issue_pooled_runs_show_rovers_where_a_relay_and_both_its_spares_lose_power() {
    let [one, pooled] = scores(800, 2, 2 * POOL);
    assert!(one <= 55.0, "one run does: {one}");
    assert!(pooled <= 55.0, "pooled runs name the mesh: {pooled}");
}

#[test]
#[ignore = "it measures the figures of docs/audit.md"]
fn print_what_an_informed_rival_learns() {
    for (spares, pools) in [(0, 10), (1, 30), (2, 50)] {
        let [one, pooled] = scores(800, spares, pools * POOL);
        println!("{spares} spares: {one:.1} from one run, {pooled:.0} from each of {pools} pools");
    }
}
