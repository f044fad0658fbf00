//! The SVG of a map.

use quiet_mesh_core::{Place, StationId};
use svg::node::element::path::Data;
use svg::node::element::{Circle, Group, Path, Rectangle, SVG, Text, Title};
use svg::{Document, Node};

use super::labels::{self, Labels};
use super::strips::{PAGE_WIDTH, Strips};
use super::{FLOOR, KEEP_OUT, Map};
use crate::Post;

const MARGIN: f64 = 12.0;
const AXIS_HEIGHT: f64 = 24.0;
const LINE_HEIGHT: f64 = 20.0;
/// More links than this would hide the stations and swell the file, so none is drawn.
const MAX_LINKS: usize = 40_000;
const INK: &str = "#444b54";

type Point = (f64, f64);

/// What each strip holds.
struct Layers<'a> {
    strips: &'a Strips,
    groups: Vec<Group>,
}

impl Layers<'_> {
    /// Draws a shape in each strip that comes within `reach` pixels of its `points`.
    fn add(&mut self, points: &[Point], reach: f64, shape: impl Node + Clone) {
        for group in &mut self.groups[self.strips.across(points, reach)] {
            group.append(Clone::clone(&shape));
        }
    }
}

impl Map {
    /// The `<svg>` element, which serves as a file and inside HTML.
    pub fn svg(&self) -> String {
        let strips = &self.strips;
        let groups = vec![Group::new(); strips.count];
        let mut layers = Layers { strips, groups };
        self.draw_ground(&mut layers);
        self.draw_links(&mut layers, &self.links(), "#b4bdc8", 0.4);
        self.draw_links(&mut layers, &self.bold_links, Self::ALERT, 1.5);
        self.draw_pins(&mut layers);
        self.draw_marks(&mut layers);

        let mut page = Group::new().set("transform", format!("translate({MARGIN})"));
        let mut top = MARGIN;
        if !self.title.is_empty() {
            let title = text(&self.title, 0.0, top + 12.0).set("font-size", 15);
            page.append(title.set("font-weight", "bold"));
            top += LINE_HEIGHT + 4.0;
        }
        for (index, group) in layers.groups.into_iter().enumerate() {
            let left = index as f64 * PAGE_WIDTH;
            page.append(paper(PAGE_WIDTH, strips.height, "#f4f5f7").set("y", top));
            let window = SVG::new()
                .set("class", "strip")
                .set("y", top)
                .set("width", PAGE_WIDTH)
                .set("height", strips.height)
                .set("viewBox", (left, 0, PAGE_WIDTH, strips.height));
            page.append(window.add(group));
            top += strips.height;
            for (x, label) in strips.ticks().filter(|it| strips.at(it.0) == index) {
                page.append(line(&[(x - left, top), (x - left, top + 5.0)], INK, 1.0));
                let anchor = match x - left {
                    ..20.0 => "start",
                    980.0.. => "end",
                    _ => "middle",
                };
                page.append(text(&label, x - left, top + 16.0).set("text-anchor", anchor));
            }
            top += AXIS_HEIGHT;
        }
        page.append(self.key(&mut top));
        let (width, height) = (PAGE_WIDTH + 2.0 * MARGIN, top + LINE_HEIGHT + MARGIN);
        let document = Document::new()
            .set("viewBox", (0, 0, width, height.ceil()))
            .set("role", "img")
            .set("class", "map")
            .set("font-family", "sans-serif")
            .set("font-size", 11)
            .add(paper(width, height.ceil(), "white"))
            .add(page);
        // XML cannot hold these even as references, and a name may have them.
        let is_barred =
            |it: char| it < ' ' && !"\t\n\r".contains(it) || matches!(it, '\u{fffe}' | '\u{ffff}');
        document.to_string().replace(is_barred, "\u{fffd}")
    }

    fn points(&self, places: impl IntoIterator<Item = Place>) -> Vec<Point> {
        places.into_iter().map(|it| self.strips.point(it)).collect()
    }

    /// The areas, the floor and the posts' ranges.
    fn draw_ground(&self, layers: &mut Layers) {
        let (scenario, scale) = (&self.scenario, self.strips.pixels_per_m);
        for (polygons, colour) in [(&scenario.areas, FLOOR), (&scenario.keep_out, KEEP_OUT)] {
            for corners in polygons.iter().map(|it| self.points(it.clone())) {
                let filled = line(&corners, colour, 1.0).set("fill", colour);
                layers.add(&corners, 0.0, filled);
            }
        }
        let lines = scenario.ground.iter().flat_map(|it| &it.lines);
        for piece in lines.flat_map(|line| line.windows(2)) {
            let ends = self.points(piece.iter().map(|it| it.place));
            let width = (piece[0].width_m.midpoint(piece[1].width_m) * scale * 10.0).ceil() / 10.0;
            let floor = line(&ends, FLOOR, width).set("stroke-linecap", "round");
            layers.add(&ends, width, floor.set("class", "floor"));
        }
        for (post, colour) in scenario.posts.iter().zip(&self.posts) {
            let (point, radius) = (self.strips.point(post.place), scenario.range_m * scale);
            // Ranges that overlap must not add up to a blot.
            let overlaps = |it: &&Post| it.place.distance(post.place) < 2.0 * scenario.range_m;
            let crowd = scenario.posts.iter().filter(overlaps).count();
            let opacity = (0.4 / crowd as f64).min(0.13);
            let range = dot(point, radius, colour).set("fill-opacity", format!("{opacity:.3}"));
            layers.add(&[point], radius, range);
        }
    }

    /// The links between rovers alone, each once. A fence's are so long that they would hide the floor.
    fn links(&self) -> Vec<(StationId, StationId)> {
        if self.scenario.has_fence() {
            return Vec::new();
        }
        let carries = |id: StationId| self.scenario.station(id).is_free_rover();
        let rows = (0..).zip(self.scenario.mesh().hearers());
        let every = rows.flat_map(|(a, row)| row.into_iter().map(move |b| (b.min(a), b.max(a))));
        let mut links = Vec::from_iter(every.filter(|it| carries(it.0) && carries(it.1)));
        links.sort_unstable();
        links.dedup();
        if links.len() > MAX_LINKS {
            links.clear();
        }
        links
    }

    fn draw_links(&self, layers: &mut Layers, links: &[(u16, u16)], colour: &str, width: f64) {
        let mut paths = vec![Data::new(); self.strips.count];
        for &(a, b) in links {
            let ends = self.points([a, b].map(|id| self.scenario.station(id).place));
            for path in &mut paths[self.strips.across(&ends, 0.0)] {
                *path = std::mem::take(path).move_to(ends[0]).line_to(ends[1]);
            }
        }
        for (group, path) in layers.groups.iter_mut().zip(paths) {
            group.append(stroke(path, colour, width).set("class", "links"));
        }
    }

    fn draw_pins(&self, layers: &mut Layers) {
        let radius = (0.07 * self.scenario.range_m * self.strips.pixels_per_m).clamp(1.3, 5.0);
        for (id, station) in self.scenario.stations.iter().enumerate() {
            let name = station.name.as_ref().map(|it| format!(": {it}"));
            let tooltip = Title::new(format!("station {id}{}", name.unwrap_or_default()));
            let point = self.strips.point(station.place);
            let pin = dot(point, radius, self.stations[id]).set("class", "station");
            layers.add(&[point], 0.0, pin.set("data-station", id).add(tooltip));
        }
        for (index, post) in self.scenario.posts.iter().enumerate() {
            let (x, y) = self.strips.point(post.place);
            let corners = [(0.0, -5.0), (4.5, 3.5), (-4.5, 3.5), (0.0, -5.0)];
            let pin = line(&corners.map(|it| (x + it.0, y + it.1)), "white", 0.7)
                .set("fill", self.posts[index])
                .set("class", "post")
                .set("data-post", index)
                .add(Title::new(format!("post {}", post.id)));
            layers.add(&[(x, y)], 0.0, pin);
        }
    }

    fn draw_marks(&self, layers: &mut Layers) {
        let points = self.points(self.marks.iter().map(|it| it.0));
        let mut labels = Labels::new(&self.strips, &points);
        for (&point, (_, label)) in points.iter().zip(&self.marks) {
            let group = &mut layers.groups[self.strips.at(point.0)];
            let ring = dot(point, labels::RING_RADIUS, "none").set("stroke", Self::ALERT);
            group.append(ring.set("stroke-width", 1.5).add(Title::new(label)));
            if let Some(spot) = labels.place(point, label) {
                group.append(line(&spot.leader, Self::ALERT, 0.6));
                // It has the width that was set aside for it, in whatever font it is shown.
                let label = text(label, spot.left, spot.baseline)
                    .set("textLength", labels::width(label))
                    .set("lengthAdjust", "spacingAndGlyphs");
                group.append(label.set("fill", Self::ALERT).set("font-weight", "bold"));
            }
        }
    }

    /// The legend, in as many lines as it needs, and an arrow to the north. Moves `top` to its last line.
    fn key(&self, top: &mut f64) -> Group {
        let (x, y, degrees) = (PAGE_WIDTH - 8.0, *top + 8.0, self.strips.turn.to_degrees());
        let arrow = Data::parse("M0,7 V-7 L-3,-2 M0,-7 L3,-2").expect("it is a path");
        let turn = format!("translate({x} {y}) rotate({degrees:.0})");
        let mut key = Group::new().add(stroke(arrow, INK, 1.2).set("transform", turn));
        key.append(text("north", x - 12.0, y + 4.0).set("text-anchor", "end"));
        let mut left = 0.0;
        for (colour, meaning) in &self.legend {
            if left + labels::width(meaning) > PAGE_WIDTH - 80.0 {
                (*top, left) = (*top + LINE_HEIGHT, 0.0);
            }
            key.append(dot((left + 4.0, *top + 8.0), 4.0, colour));
            key.append(text(meaning, left + 12.0, *top + 12.0));
            left += 24.0 + labels::width(meaning);
        }
        key
    }
}

fn paper(width: f64, height: f64, fill: &str) -> Rectangle {
    let sheet = Rectangle::new().set("width", width);
    sheet.set("height", height).set("fill", fill)
}

fn text(content: &str, x: f64, y: f64) -> Text {
    let text = Text::new(content).set("fill", INK);
    text.set("x", x as f32).set("y", y as f32)
}

fn dot((x, y): Point, radius: f64, fill: &str) -> Circle {
    let dot = Circle::new().set("cx", x).set("cy", y);
    dot.set("r", format!("{radius:.1}")).set("fill", fill)
}

fn line(points: &[Point], colour: &str, width: f64) -> Path {
    let start = Data::new().move_to(points[0]);
    let data = points[1..].iter().fold(start, |data, &it| data.line_to(it));
    stroke(data, colour, width)
}

fn stroke(data: Data, colour: &str, width: f64) -> Path {
    let path = Path::new().set("d", data).set("fill", "none");
    path.set("stroke", colour).set("stroke-width", width)
}
