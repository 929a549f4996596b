// Health at a glance.

import { get } from "./api.js";
import { badge, card, h, link, nodeLink, sparkline, tile } from "./dom.js";
import { eventList } from "./history.js";
import { nodeMap } from "./nodes.js";
import { shardList } from "./shards.js";
import { counted, exact, roughly, size, sum } from "./words.js";

const READINGS_MAX = 60;
const readings = [];

export function remember({ shards }) {
  const total = (name) => sum(shards, (shard) => shard.load[name]);
  readings.push({ reads: total("reads_per_second"), writes: total("writes_per_second") });
  if (readings.length > READINGS_MAX) readings.shift();
}

export function verdict({ findings }) {
  const verdicts = {
    down: { tone: "down", word: "Down", sentence: "Some or all clients are being refused" },
    warning: { tone: "warning", word: "Needs attention", sentence: "Serving, and in need of attention" },
  };
  return verdicts[findings[0]?.severity] ?? { tone: "good", word: "Healthy", sentence: "The cluster is healthy" };
}

function finding({ severity, what, details, advice }) {
  const detailList = details.length > 0 && h("ul", details.map((detail) => h("li", detail)));
  const steps = advice.split("`").map((part, index) => (index % 2 ? h("code", part) : part));
  return h(".finding", badge(severity, severity), h("", h("strong", what), detailList), h("p", steps));
}

function tiles({ nodes, shards, meta_store }) {
  const of = (some, all) => [exact(some.length), h("small", ` of ${exact(all.length)}`)];
  const rate = (label, name) => tile(label, roughly(readings.at(-1)[name]), sparkline(readings.map((it) => it[name])));
  const zones = new Set(nodes.map((node) => node.zone).filter(Boolean)).size;
  return h(".tiles",
    tile("Nodes that answer", of(nodes.filter((it) => it.answers), nodes), zones ? `in ${counted(zones, "zone")}` : ""),
    tile("Shards that serve", of(shards.filter((it) => !it.down), shards), `${shards.filter((it) => it.moving).length} moving`),
    rate("Reads a second", "reads"),
    rate("Writes a second", "writes"),
    tile("Stored", size(sum(shards, (it) => it.load.bytes)), counted(new Set(shards.flatMap((it) => it.tables)).size, "table")),
    tile("MetaStore leader", nodeLink(meta_store.leader), `${counted(meta_store.members.length, "member")}, term ${meta_store.term}`),
  );
}

export async function overview(_, status) {
  const [{ tone, sentence }, events] = [verdict(status), await get("history").catch(() => [])];
  return [
    h(`section.card.verdict.${tone}`, h("h1", sentence), status.findings.map(finding)),
    tiles(status),
    card("Nodes", link("nodes", {}, "By disk, or by shards"), nodeMap(status)),
    h(".halves",
      card("Shards, troubled and busy first", link("shards", {}, "All"), shardList(status, { limit: 6 })),
      card("Recent reconfigurations", link("history", {}, "All"), eventList(events.slice(0, 6))),
    ),
  ];
}
