// The list of shards.

import { badge, bar, card, empty, grid, h, nodeLink, shardLink } from "./dom.js";
import { byName, counted, roughly, size } from "./words.js";

/** A lower rank is more in need of a look. */
export function condition({ down, problems, moving, splitting }) {
  if (down) return { rank: 0, tone: "down", word: "down" };
  if (moving) return { rank: 1, tone: "note", word: moving.reason === "repair" ? "in repair" : "moving" };
  if (Object.keys(problems).length) return { rank: 1, tone: "warning", word: "impaired" };
  if (splitting) return { rank: 2, tone: "note", word: "splitting" };
  return { rank: 3, tone: "good", word: "serving" };
}

export function contents({ purpose, databases, tables }) {
  if (purpose.bare != null) return `the log ${purpose.bare}`;
  const names = [...databases.filter((name) => name !== "table"), ...tables];
  return names.slice(0, 5).join(", ") + (names.length > 5 ? ` and ${names.length - 5} more` : "");
}

/** With a `limit` it is a brief list, of those that matter most. */
export function shardList({ nodes, shards }, { limit } = {}) {
  if (!shards.length) return empty("There are none.");
  const working = new Set(nodes.filter((it) => it.answers && !it.disk.failure).map((it) => it.id));
  const busy = ({ load }) => load.reads_per_second + load.writes_per_second;
  const busiest = Math.max(...shards.map(busy));
  const order = (a, b) => condition(a).rank - condition(b).rank || (limit && busy(b) - busy(a)) || byName(a.id, b.id);
  const copy = (node) => h(working.has(node) ? "i.good" : "i.down", { title: node });
  const columns = [
    ["Shard", (it) => shardLink(it.id)],
    ["State", (it) => badge(condition(it).tone, condition(it).word)],
    ["Copies", (it) => (it.log_servers.length ? h("span.copies", it.log_servers.map(copy)) : it.loglet)],
    !limit && ["Sequencer", (it) => nodeLink(it.sequencer)],
    !limit && ["Holds", contents],
    [">Reads/s", (it) => roughly(it.load.reads_per_second)],
    [">Writes/s", (it) => roughly(it.load.writes_per_second)],
    !limit && ["Load", (it) => bar(busy(it) / busiest)],
    [">Size", (it) => size(it.load.bytes)],
  ].filter(Boolean);
  const rows = [...shards].sort(order).slice(0, limit).map((shard) => columns.map(([, cell]) => cell(shard)));
  return grid(columns.map(([heading]) => heading), rows);
}

export async function shards(_, status) {
  return card(counted(status.shards.length, "shard"), "Those in trouble come first", shardList(status));
}
