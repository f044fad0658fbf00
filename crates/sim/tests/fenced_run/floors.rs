//! Simple floors, and rovers on them.

use quiet_mesh_core::Place;

use crate::air::luck;

/// A floor's centre lines, each as points a metre apart.
pub type Floor = Vec<Vec<Place>>;

pub fn at(x_m: f64, y_m: f64) -> Place {
    Place { x_m, y_m }
}

/// A line that starts at `from`, and has this `heading` after each metre.
pub fn line(from: Place, length_m: usize, heading: impl Fn(f64) -> f64) -> Vec<Place> {
    let step = |it: &mut Place, metre| {
        let (sin, cos) = heading(metre as f64).sin_cos();
        Some(std::mem::replace(it, at(it.x_m + cos, it.y_m + sin)))
    };
    (0..length_m).scan(from, step).collect()
}

/// A floor of so many metres in all.
pub fn floor(shape: &str, length_m: usize) -> Floor {
    let (start, whole) = (at(0.0, 0.0), length_m as f64);
    match shape {
        "straight" => vec![line(start, length_m, |_| 0.0)],
        "winding" => vec![line(start, length_m, |it| 0.6 * (it / 900.0).sin())],
        "fork" => Vec::from_iter(
            [(0.0, 2), (2.4, 1), (-2.4, 1)]
                .map(|(heading, quarters)| line(start, length_m * quarters / 4, |_| heading)),
        ),
        "hairpin" => vec![line(start, length_m, |it| {
            ((it - whole / 3.0) / 400.0).clamp(0.0, std::f64::consts::PI)
        })],
        "loop" => vec![line(start, length_m, |it| {
            std::f64::consts::TAU * it / whole
        })],
        _ => panic!("no floor is called {shape}"),
    }
}

/// Rovers on a floor 100 m wide: `even`, in `camps` of 40, or in camps that are `packed` at one end.
pub fn scatter(floor: &Floor, rovers: usize, crowds: &str, seed: u64) -> Vec<Place> {
    let points = Vec::from_iter(floor.iter().flat_map(|it| it.iter().rev()));
    let anywhere = |nth: usize| (luck((seed, "along", nth)) * points.len() as f64) as usize;
    let place = |rover: usize| {
        let (camp, camps) = (rover / 40, rovers.div_ceil(40));
        let (metre, spread_m) = match crowds {
            "even" => (anywhere(rover), 70.0),
            "camps" => (
                camp * points.len() / camps + anywhere(camp) / (2 * camps),
                10.0,
            ),
            "packed" => (255 * camp + 100 + anywhere(0) % 255, 10.0),
            _ => panic!("no crowds are called {crowds}"),
        };
        let [dx, dy] = [0, 1].map(|it| spread_m * (luck((seed, "off", rover, it)) - 0.5));
        at(points[metre].x_m + dx, points[metre].y_m + dy)
    };
    (0..rovers).map(place).collect()
}
