//! Draws throughput and latency over time, with the faults marked.

use std::ops::Range;
use std::path::Path;

use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::marks::Mark;
use super::record::{Micros, SECOND};
use super::timeline::Timeline;

const SIZE: (u32, u32) = (1400, 860);
const STEPS_MAX: u64 = 600;
const STEP_MIN: Micros = SECOND / 10;
/// With more faults than this, only the first of each run of like ones is named.
const NAMES_MAX: usize = 40;
const NAME_ROWS: usize = 6;
const LETTER_WIDTH: i32 = 7;
const KINDS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(160, 90, 190)];
const FAULT: RGBColor = RGBColor(200, 30, 30);
const FONT: &str = "sans-serif";

struct Line {
    name: String,
    style: ShapeStyle,
    /// By seconds from the start. The line has a gap where there is no value.
    points: Vec<(f64, Option<f64>)>,
}

struct Chart<'a> {
    timeline: &'a Timeline,
    marks: &'a [Mark],
}

pub fn draw(path: &Path, title: &str, timeline: &Timeline, marks: &[Mark]) -> anyhow::Result<()> {
    let page = SVGBackend::new(path, SIZE).into_drawing_area();
    page.fill(&WHITE)?;
    let (upper, lower) = page.titled(title, (FONT, 24))?.split_vertically(SIZE.1 / 2);
    let chart = Chart { timeline, marks };
    let (rates, latencies) = (chart.rates(), chart.latencies());
    let top = highest(&rates) * 1.4;
    chart.panel(&upper, "answers a second", 0.0..top, 0.0..top, rates, true)?;
    let range = 0.05..highest(&latencies) * 2.0;
    chart.panel(&lower, "latency, ms", range.clone().log_scale(), range, latencies, false)?;
    Ok(page.present()?)
}

fn highest(lines: &[Line]) -> f64 {
    lines.iter().flat_map(|line| &line.points).filter_map(|point| point.1).fold(1.0, f64::max)
}

impl Chart<'_> {
    fn seconds(&self, time: Micros) -> f64 {
        let span = &self.timeline.span;
        (time.clamp(span.start, span.end) - span.start) as f64 / SECOND as f64
    }

    fn line(
        &self,
        name: &str,
        style: ShapeStyle,
        of: impl Fn(&Range<Micros>) -> Option<f64>,
    ) -> Line {
        let span = &self.timeline.span;
        let step = ((span.end - span.start) / STEPS_MAX).max(STEP_MIN);
        let starts = (span.start..span.end.saturating_sub(step)).step_by(step as usize);
        let points = starts.map(|at| (self.seconds(at + step / 2), of(&(at..at + step)))).collect();
        Line { name: name.into(), style, points }
    }

    fn rates(&self) -> Vec<Line> {
        let timeline = self.timeline;
        let answered = timeline.kinds().map(|kind| {
            let style = KINDS[kind as usize].stroke_width(2);
            self.line(kind.name(), style, |during| Some(timeline.rate(kind, during)))
        });
        let failed = self.line("given up", BLACK.stroke_width(1), |during| {
            let before = |time| timeline.failures.partition_point(|&it| it < time) as f64;
            let seconds = (during.end - during.start) as f64 / SECOND as f64;
            Some((before(during.end) - before(during.start)) / seconds)
        });
        answered.chain([failed]).collect()
    }

    fn latencies(&self) -> Vec<Line> {
        let lines = self.timeline.kinds().flat_map(|kind| {
            [("p99", 0.99, 1.0), ("p50", 0.5, 0.35)].map(|(name, quantile, opacity)| {
                let style = KINDS[kind as usize].mix(opacity).stroke_width(1);
                let name = format!("{} {name}", kind.name());
                self.line(&name, style, |during| self.timeline.latency(kind, during, quantile))
            })
        });
        lines.collect()
    }

    fn panel<Y>(
        &self,
        area: &DrawingArea<SVGBackend, Shift>,
        unit: &str,
        axis: Y,
        Range { start: low, end: high }: Range<f64>,
        lines: Vec<Line>,
        names_faults: bool,
    ) -> anyhow::Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let (area, legend) = area.split_horizontally(SIZE.0 - 190);
        let mut builder = ChartBuilder::on(&area);
        builder.margin(10).x_label_area_size(40).y_label_area_size(80);
        let length = self.seconds(Micros::MAX).max(1.0);
        let mut plot = builder.build_cartesian_2d(0.0..length, axis)?;
        let mut mesh = plot.configure_mesh();
        mesh.max_light_lines(0).bold_line_style(BLACK.mix(0.08)).label_style((FONT, 15));
        mesh.y_label_formatter(&f64::to_string).x_desc("seconds").y_desc(unit).draw()?;

        for Mark { during, .. } in self.marks {
            let (start, end) = (self.seconds(during.start), self.seconds(during.end));
            let band = Rectangle::new([(start, low), (end, high)], FAULT.mix(0.08).filled());
            plot.plotting_area().draw(&band)?;
            plot.draw_series(LineSeries::new([(start, low), (start, high)], FAULT.mix(0.4)))?;
        }
        for (row, Line { name, style, points }) in (1..).zip(lines) {
            for run in points.split(|(_, value)| value.is_none()) {
                let run = run.iter().filter_map(|&(at, value)| Some((at, value?.max(low))));
                plot.draw_series(LineSeries::new(run, style))?;
            }
            legend
                .draw(&PathElement::new([(0, row * 22), (20, row * 22)], style.stroke_width(3)))?;
            legend.draw(&Text::new(name, (26, row * 22 - 6), (FONT, 15)))?;
        }
        let mut row_ends = [0; NAME_ROWS];
        for mark in self.named_marks().filter(|_| names_faults) {
            let at = (self.seconds(mark.during.start), high);
            let (left, _) = plot.backend_coord(&at);
            // A name for which no row has room is left out.
            let Some(row) = row_ends.iter().position(|&end| end <= left) else { continue };
            row_ends[row] = left + LETTER_WIDTH * (mark.words.len() as i32 + 1);
            let below = (3, 2 + 14 * row as i32);
            let name = Text::new(mark.words.clone(), below, (FONT, 14).into_font().color(&FAULT));
            plot.plotting_area().draw(&(EmptyElement::at(at) + name))?;
        }
        Ok(())
    }

    fn named_marks(&self) -> impl Iterator<Item = &Mark> {
        let is_crowded = self.marks.len() > NAMES_MAX;
        let runs = self.marks.chunk_by(move |a, b| is_crowded && a.words == b.words);
        runs.map(|run| &run[0])
    }
}
