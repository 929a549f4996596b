// The busiest keys, tables and clients, and the last hour's traffic.

import { get } from "./api.js";
import { chart } from "./chart.js";
import { bar, card, empty, failure, grid, h, place } from "./dom.js";
import { duration, roughly, size, stored } from "./words.js";

const ROWS_MAX = 10;
const FIGURES = [">Calls/s", ">Bytes/s", ">Writes/s", ">Errors/s", ">Read p99", ">Write p99"];

const rate = (number) => (number > 0 && number < 10 ? number.toFixed(1) : roughly(number));
/** As a quota counts it. */
const load = ({ calls, bytes }) => calls + bytes / 4096;
const escaped = (letter) => `\\x${letter.charCodeAt(0).toString(16).padStart(2, "0")}`;
const name = (text) => h("bdi.name", text.replace(/\p{Cc}/gu, escaped));
const collection = ({ database, table }) => [h("span.quiet", database), " ", name(table)];

function figures({ calls, bytes, writes, errors, read_p99, write_p99 }) {
  return [rate(calls), size(Math.round(bytes)), rate(writes), h(errors ? "strong.errors" : "span", rate(errors)), duration(read_p99), duration(write_p99)];
}

function keyName({ key, is_cut, row }) {
  if (key == null) return h("span.quiet", { title: "You may not read this key" }, "hidden");
  const mostly = row != null && [h("span.quiet", " mostly row "), h("code", name(stored(row)))];
  return [h("code", name(stored(key)), is_cut && "…"), mostly];
}

function list(headings, items, row) {
  return items.length ? grid(headings, items.slice(0, ROWS_MAX).map(row)) : empty("No calls.");
}

/** An hour is far more to fetch than the rest, and gains a point only once in each step. */
let last = {};
async function traffic(database) {
  if (last.database !== database || Date.now() > last.until) {
    const { points, step_seconds } = await get(database ? `traffic/${encodeURIComponent(database)}` : "traffic");
    last = { database, points, until: Date.now() + 1000 * step_seconds };
  }
  return last.points;
}

function charts(points, chosen, { shards }) {
  const choice = (database) =>
    h("a", { href: place("top", database ? { database } : {}), "aria-current": database === chosen ? "true" : null }, database || "all");
  const databases = new Set(["", ...shards.flatMap((it) => it.databases).map((it) => it.split("/")[0])]);
  const all = h(".charts",
    chart("Calls a second", points, { reads: "reads", writes: "writes" }, rate),
    chart("p99", points, { read_p99: "reads", write_p99: "writes" }, duration),
    chart("Errors a second", points, { errors: "errors" }, rate),
  );
  return card("The last hour", h(".choices", [...databases].map(choice)), all);
}

export async function top({ database = "" }, status) {
  const [{ seconds, silent, all, keys, tables, clients }, points] = await Promise.all([get("top"), traffic(database)]);
  const share = (it) => bar(load(it) / load(all));
  const client = (it) => [name(it.client), h("span.quiet", ` ${Math.round(100 * it.client_share)}%`)];
  return [
    silent.length > 0 && failure({ message: `This leaves out the calls at ${silent.join(", ")}, which did not answer.` }),
    charts(points, database, status),
    card("Hottest keys", `Of ${rate(all.calls)} calls a second, sampled over the last ${seconds} s`,
      list(["Key", "In", "Busiest client", "Share of the load", ...FIGURES], keys, (it) => [keyName(it), collection(it), client(it), share(it), ...figures(it)])),
    h(".halves",
      card("Tables and instances", "",
        list(["Name", ">On disk", ...FIGURES], tables, (it) => [collection(it), it.disk_bytes == null ? "–" : size(it.disk_bytes), ...figures(it)])),
      card("Clients", "", list(["Name", ...FIGURES], clients, (it) => [name(it.client), ...figures(it)])),
    ),
  ];
}
