// Lines over time.

import { h } from "./dom.js";
import { ago } from "./words.js";

/** `series` maps each field of the points to its name, which is also its colour's class. */
export function chart(title, points, series, words) {
  const fields = Object.keys(series);
  const peak = Math.max(0, ...points.flatMap((point) => fields.map((field) => point[field] ?? 0)));
  const spot = (value, index) => `${((100 * index) / Math.max(points.length - 1, 1)).toFixed(2)},${(100 - (100 * value) / (peak || 1)).toFixed(2)}`;
  // A missing value leaves a gap, and a lone one between gaps is a dot.
  const step = (field) => (point, index) => {
    if (point[field] == null) return "";
    return points[index - 1]?.[field] == null ? `M${spot(point[field], index)}h0` : `L${spot(point[field], index)}`;
  };
  const lines = fields.map((field) => h(`path.${series[field]}`, { d: points.map(step(field)).join("") }));
  const legend = fields.map((field) => h(`span.${series[field]}`, `${series[field]} ${words(points.at(-1)?.[field] ?? 0)}`));
  return h(".chart",
    h("h3", title, h("span.series", legend)),
    h(".axis", `peak ${words(peak)}`),
    h("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title }, lines),
    h(".axis", h("span", points.length ? ago(points[0].at) : "no calls yet"), h("span", "now")),
  );
}
