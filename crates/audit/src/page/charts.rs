//! The report's charts, each an SVG element.

use std::ops::Range;

use anyhow::Result;
use itertools::izip;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::two_meshes::{Attempt, LIMIT, PoolScore};

/// Mesh A, mesh B, and three more. The template's legends use the same.
pub const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(150, 80, 160),
    RGBColor(70, 70, 70),
];
const FAINT: RGBColor = RGBColor(232, 234, 237);

type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// An axis's title, its range, and the label for a value on it.
struct Scale<'a>(&'a str, Range<f64>, &'a dyn Fn(&f64) -> String);

fn chart(x: Scale, y: Scale, draw: impl FnOnce(&mut Chart) -> Result<()>) -> Result<String> {
    let (Scale(x_title, x_range, x_label), Scale(y_title, y_range, y_label)) = (x, y);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (540, 240)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(10)
            .x_label_area_size(40)
            .y_label_area_size(56)
            .build_cartesian_2d(x_range, y_range)?;
        (chart.configure_mesh())
            .max_light_lines(0)
            .bold_line_style(FAINT)
            .label_style(("sans-serif", 15))
            .y_labels(6)
            .x_desc(x_title)
            .y_desc(y_title)
            .x_label_formatter(x_label)
            .y_label_formatter(y_label)
            .draw()?;
        draw(&mut chart)?;
        area.present()?;
    }
    Ok(svg)
}

fn line(chart: &mut Chart, points: Vec<(f64, f64)>, colour: RGBColor, dot: u32) -> Result<()> {
    let style = colour.filled().stroke_width(2);
    chart.draw_series(LineSeries::new(points, style).point_size(dot))?;
    Ok(())
}

fn number(value: &f64) -> String {
    ((value * 100.0).round() / 100.0).to_string()
}

/// One value for each post, in both meshes.
pub fn by_post(title: &str, post_ids: &[u32], values: [Vec<f64>; 2]) -> Result<String> {
    let most = values.iter().flatten().copied().fold(1.0, f64::max);
    let id = |&index: &f64| match post_ids.get(index as usize) {
        Some(id) if index >= 0.0 && index.fract() == 0.0 => id.to_string(),
        _ => String::new(),
    };
    let x = Scale("post", -0.5..post_ids.len() as f64 - 0.5, &id);
    chart(x, Scale(title, 0.0..1.2 * most, &number), |chart| {
        // A's dots are larger, so that they show behind B's when the two agree.
        izip!(values, COLOURS, [4, 2]).try_for_each(|(values, colour, dot)| {
            let points = (0..).map(f64::from).zip(values);
            line(chart, points.collect(), colour, dot)
        })
    })
}

/// Each classifier's accuracy against the runs pooled, over the band that chance gives.
pub fn pooling(attempts: &[Attempt]) -> Result<String> {
    let pools = &attempts[0].pooled;
    let position = |runs: usize| (runs as f64).log10();
    let end = (pools.iter().map(|it| position(it.runs))).fold(1.0, f64::max);
    let decade = |&power: &f64| match (power - power.round()).abs() < 1e-9 {
        true => 10f64.powf(power.round()).to_string(),
        false => String::new(),
    };
    let x = Scale("runs pooled", 0.0..end, &decade);
    chart(x, Scale("accuracy, %", 0.0..102.0, &number), |chart| {
        let point = |pool: &PoolScore, share: f64| (position(pool.runs), 100.0 * share);
        let edge = |side: usize| pools.iter().map(move |it| point(it, it.chance[side]));
        let band: Vec<_> = edge(0).chain(edge(1).rev()).collect();
        chart.draw_series([Polygon::new(band, BLACK.mix(0.1))])?;
        let limit = [0.0, end].map(|x| (x, 100.0 * LIMIT));
        chart.draw_series(DashedLineSeries::new(limit, 5, 4, BLACK.into()))?;
        for (attempt, colour) in attempts.iter().zip(COLOURS) {
            let points = attempt.pooled.iter().map(|it| point(it, it.score.accuracy));
            line(chart, points.collect(), colour, 3)?;
        }
        Ok(())
    })
}
