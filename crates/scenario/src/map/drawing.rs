//! The SVG of a map.

use quiet_mesh_core::StationId;
use svg::node::element::path::Data;
use svg::node::element::{Circle, Group, Path, Rectangle, SVG, Text, Title};
use svg::{Document, Node};

use super::labels::{self, Labels};
use super::strips::{PAGE_WIDTH, Strips};
use super::{FLOOR, KEEP_OUT, Map};

const MARGIN: f64 = 12.0;

const AXIS_HEIGHT: f64 = 24.0;

const LINE_HEIGHT: f64 = 20.0;

/// More links than this would hide the stations and swell the file, so none is drawn.
const MAX_LINKS: usize = 40_000;

const INK: &str = "#444b54";

impl Map {
    /// The `<svg>` element, which serves as a file and inside HTML.
    pub fn svg(&self) -> String {
        let strips = self.strips();
        let mut layers = vec![Group::new(); strips.count];
        self.draw_ground(&strips, &mut layers);
        self.draw_links(&strips, &mut layers);
        self.draw_pins(&strips, &mut layers);
        self.draw_marks(&strips, &mut layers);

        let mut page = Group::new().set("transform", format!("translate({MARGIN})"));
        let mut top = MARGIN;
        if !self.title.is_empty() {
            page.append(
                text(&self.title, 0.0, top + 12.0)
                    .set("font-size", 15)
                    .set("font-weight", "bold"),
            );
            top += LINE_HEIGHT + 4.0;
        }
        for (index, layer) in layers.into_iter().enumerate() {
            let left = index as f64 * PAGE_WIDTH;
            let window = SVG::new()
                .set("class", "strip")
                .set("y", top)
                .set("width", PAGE_WIDTH)
                .set("height", strips.height);
            page.append(
                window
                    .set("viewBox", (left, 0, PAGE_WIDTH, strips.height))
                    .add(layer),
            );
            top += strips.height;
            for (x, label) in strips
                .ticks()
                .into_iter()
                .filter(|&(x, _)| strips.at(x) == index)
            {
                page.append(line([(x - left, top), (x - left, top + 5.0)], INK, 1.0));
                let anchor = match x - left {
                    ..20.0 => "start",
                    980.0.. => "end",
                    _ => "middle",
                };
                page.append(text(&label, x - left, top + 16.0).set("text-anchor", anchor));
            }
            top += AXIS_HEIGHT;
        }
        page.append(self.key(&strips, &mut top));
        let size = (
            0,
            0,
            PAGE_WIDTH + 2.0 * MARGIN,
            (top + LINE_HEIGHT + MARGIN).ceil(),
        );
        let paper = Rectangle::new()
            .set("width", "100%")
            .set("height", "100%")
            .set("fill", "white");
        let document = Document::new()
            .set("viewBox", size)
            .set("role", "img")
            .set("class", "map");
        let document = document
            .set("font-family", "sans-serif")
            .set("font-size", 11);
        document.add(paper).add(page).to_string()
    }

    /// The backdrop, the areas, the floor and the posts' ranges.
    fn draw_ground(&self, strips: &Strips, layers: &mut [Group]) {
        for (index, layer) in layers.iter_mut().enumerate() {
            let backdrop = Rectangle::new()
                .set("x", index as f64 * PAGE_WIDTH)
                .set("fill", "#f4f5f7");
            layer.append(
                backdrop
                    .set("width", PAGE_WIDTH)
                    .set("height", strips.height),
            );
            for (polygons, colour) in [(&self.areas, FLOOR), (&self.keep_out, KEEP_OUT)] {
                for corners in polygons {
                    let outline = line(corners.iter().map(|&it| strips.point(it)), colour, 1.0);
                    layer.append(outline.set("fill", colour));
                }
            }
        }
        let pieces = self.ground.lines.iter().flat_map(|line| line.windows(2));
        for ends in pieces {
            let [from, to] = [0, 1].map(|end| strips.point(ends[end].place));
            let width = (ends[0].width_m.midpoint(ends[1].width_m) * strips.pixels_per_m * 10.0)
                .ceil()
                / 10.0;
            for layer in &mut layers
                [strips.at(from.0.min(to.0) - width)..=strips.at(from.0.max(to.0) + width)]
            {
                layer.append(
                    line([from, to], FLOOR, width)
                        .set("stroke-linecap", "round")
                        .set("class", "floor"),
                );
            }
        }
        let radius = self.mesh.range_m * strips.pixels_per_m;
        for (&place, pin) in self.mesh.posts.iter().zip(&self.posts) {
            let (x, y) = strips.point(place);
            for layer in &mut layers[strips.at(x - radius)..=strips.at(x + radius)] {
                layer.append(dot((x, y), radius, pin.colour).set("fill-opacity", 0.13));
            }
        }
    }

    fn draw_links(&self, strips: &Strips, layers: &mut [Group]) {
        let hearers = self.mesh.hearers();
        let once = |&(a, b): &(StationId, StationId)| {
            a < b || hearers[usize::from(b)].binary_search(&a).is_err()
        };
        let every = (0..)
            .zip(&hearers)
            .flat_map(|(a, row)| row.iter().map(move |&b| (a, b)));
        let carries = |&(a, b): &(StationId, StationId)| {
            [a, b].iter().all(|&id| self.carriers[usize::from(id)])
        };
        let mut links: Vec<_> = every
            .filter(once)
            .filter(carries)
            .take(MAX_LINKS + 1)
            .collect();
        if links.len() > MAX_LINKS {
            links.clear();
        }
        for (links, colour, width) in [
            (&links, "#b4bdc8", 0.4),
            (&self.bold_links, Self::ALERT, 1.5),
        ] {
            let mut paths = vec![Data::new(); strips.count];
            for &(a, b) in links {
                let [from, to] = [a, b].map(|id| strips.point(self.mesh.stations[usize::from(id)]));
                for path in &mut paths[strips.at(from.0.min(to.0))..=strips.at(from.0.max(to.0))] {
                    *path = std::mem::take(path).move_to(from).line_to(to);
                }
            }
            for (layer, path) in layers
                .iter_mut()
                .zip(paths)
                .filter(|(_, path)| !path.is_empty())
            {
                layer.append(stroke(path, colour, width).set("class", "links"));
            }
        }
    }

    fn draw_pins(&self, strips: &Strips, layers: &mut [Group]) {
        let radius = (0.07 * self.mesh.range_m * strips.pixels_per_m).clamp(1.3, 5.0);
        for (id, (&place, pin)) in self.mesh.stations.iter().zip(&self.stations).enumerate() {
            let point = strips.point(place);
            let station = dot(point, radius, pin.colour)
                .set("class", "station")
                .set("data-station", id);
            layers[strips.at(point.0)].append(station.add(Title::new(&pin.tooltip)));
        }
        for (index, (&place, pin)) in self.mesh.posts.iter().zip(&self.posts).enumerate() {
            let (x, y) = strips.point(place);
            let triangle = line(
                [
                    (x, y - 5.0),
                    (x + 4.5, y + 3.5),
                    (x - 4.5, y + 3.5),
                    (x, y - 5.0),
                ],
                "white",
                0.7,
            );
            let post = triangle
                .set("fill", pin.colour)
                .set("class", "post")
                .set("data-post", index);
            layers[strips.at(x)].append(post.add(Title::new(&pin.tooltip)));
        }
    }

    fn draw_marks(&self, strips: &Strips, layers: &mut [Group]) {
        let mut labels = Labels::new(strips, self.marks.iter().map(|it| strips.point(it.0)));
        for (place, label) in &self.marks {
            let point = strips.point(*place);
            let layer = &mut layers[strips.at(point.0)];
            let ring = dot(point, labels::RING_RADIUS, "none").set("stroke", Self::ALERT);
            layer.append(ring.set("stroke-width", 1.5).add(Title::new(label)));
            if let Some(spot) = labels.place(point, label) {
                layer.append(line(spot.leader, Self::ALERT, 0.6));
                let label = fitted_text(label, spot.left, spot.baseline);
                layer.append(label.set("fill", Self::ALERT).set("font-weight", "bold"));
            }
        }
    }

    /// The legend, in as many lines as it needs, and an arrow to the north. Moves `top` to its last line.
    fn key(&self, strips: &Strips, top: &mut f64) -> Group {
        let mut key = Group::new();
        let (baseline, mut left) = (*top + 12.0, 0.0);
        for (colour, meaning) in &self.legend {
            if left + labels::width(meaning) > PAGE_WIDTH - 80.0 {
                (*top, left) = (*top + LINE_HEIGHT, 0.0);
            }
            key.append(dot((left + 4.0, *top + 8.0), 4.0, colour));
            key.append(text(meaning, left + 12.0, *top + 12.0));
            left += 24.0 + labels::width(meaning);
        }
        let arrow = line(
            [
                (0.0, 7.0),
                (0.0, -7.0),
                (-3.0, -2.0),
                (0.0, -7.0),
                (3.0, -2.0),
            ],
            INK,
            1.2,
        );
        let (x, degrees) = (PAGE_WIDTH - 8.0, strips.turn.to_degrees());
        key.append(arrow.set(
            "transform",
            format!("translate({x} {}) rotate({degrees:.0})", baseline - 4.0),
        ));
        key.add(text("north", x - 12.0, baseline).set("text-anchor", "end"))
    }
}

fn text(content: &str, x: f64, y: f64) -> Text {
    Text::new(content)
        .set("x", x as f32)
        .set("y", y as f32)
        .set("fill", INK)
}

/// Text that has the width that was set aside for it, in whatever font it is shown.
fn fitted_text(content: &str, x: f64, y: f64) -> Text {
    let text = text(content, x, y).set("textLength", labels::width(content));
    text.set("lengthAdjust", "spacingAndGlyphs")
}

fn dot((x, y): (f64, f64), radius: f64, fill: &str) -> Circle {
    Circle::new()
        .set("cx", x)
        .set("cy", y)
        .set("r", format!("{radius:.1}"))
        .set("fill", fill)
}

fn line(points: impl IntoIterator<Item = (f64, f64)>, colour: &str, width: f64) -> Path {
    let extend = |data: Data, point| {
        if data.is_empty() {
            data.move_to(point)
        } else {
            data.line_to(point)
        }
    };
    stroke(points.into_iter().fold(Data::new(), extend), colour, width)
}

fn stroke(data: Data, colour: &str, width: f64) -> Path {
    Path::new()
        .set("d", data)
        .set("fill", "none")
        .set("stroke", colour)
        .set("stroke-width", width)
}
