// The nodes by zone and rack, each a square that stays legible among a thousand.

import { badge, card, empty, h, place, tile } from "./dom.js";
import { shardList } from "./shards.js";
import { byName, counted, roughly } from "./words.js";

/** With more nodes than this, squares have no room for names. */
const NAMED_MAX = 100;

const SHADES = new Map([
  ["load", { figure: (node, loads) => loads.get(node.id) ?? 0, say: (it) => `${roughly(it)} requests/s` }],
  ["disk", { figure: (node) => node.disk.used_percent ?? 0, say: (it) => `${it}% of the disk`, top: 100 }],
  ["shards", { figure: (node) => node.shards.length, say: (it) => counted(it, "shard") }],
]);

/** Every replica applies each write. Reads are put down to the sequencer, which serves most. */
function loadsOf(shards) {
  const loads = new Map();
  const add = (node, load) => loads.set(node, (loads.get(node) ?? 0) + load);
  for (const { replicas, sequencer, load } of shards) {
    replicas.forEach(({ node }) => add(node, load.writes_per_second));
    add(sequencer ?? replicas[0]?.node, load.reads_per_second);
  }
  return loads;
}

function condition({ state, answers, disk }) {
  if (state === "drained") return { tone: "idle", word: "drained" };
  if (state === "lost") return { tone: "lost", word: "lost" };
  if (!answers) return { tone: "down", word: "does not answer" };
  if (disk.failure) return { tone: "down", word: "cannot write" };
  if (state === "draining") return { tone: "warning", word: "draining" };
  return { tone: "good", word: "up" };
}

function grouped(nodes, field) {
  const groups = new Map(nodes.map((node) => [node[field] ?? "", []]));
  nodes.forEach((node) => groups.get(node[field] ?? "").push(node));
  return [...groups].sort(([a], [b]) => byName(a, b));
}

export function nodeMap({ nodes, shards }, { by, id } = {}) {
  by = SHADES.has(by) ? by : "load";
  const [{ figure, say, top }, loads] = [SHADES.get(by), loadsOf(shards)];
  const most = top ?? Math.max(...nodes.map((node) => figure(node, loads)));
  const isNamed = nodes.length <= NAMED_MAX;
  const square = (node) => {
    const [{ tone, word }, value] = [condition(node), figure(node, loads)];
    const title = `${node.id}: ${word}, ${say(value)}`;
    const kind = `a.node.${tone}.${node.is_meta_member ? "member" : ""}.${node.id === id ? "chosen" : ""}`;
    const attributes = { href: place("nodes", { id: node.id, by }), title, "--shade": (value / (most || 1)).toFixed(2) };
    return h(kind, attributes, isNamed && node.id);
  };
  const rack = ([name, nodes]) => h(".rack", name && h("span", { title: name }, name), h(".squares", nodes.map(square)));
  const zone = ([name, nodes]) => {
    const up = nodes.filter((node) => node.answers).length;
    const tally = h(up < nodes.length ? "span.short" : "span", `${up} of ${nodes.length}`);
    return h(".zone", h("h3", name || "No zone", tally), grouped(nodes, "rack").map(rack));
  };
  const key = (kind, text, shade = 0) => h("span", h(`i.node.${kind}`, { "--shade": shade }), text);
  return [
    h(isNamed ? ".zones.named" : ".zones", grouped(nodes, "zone").map(zone)),
    h(".legend",
      key("good", say(0)), most > 0 && key("good", say(most), 1), key("good.member", "MetaStore member"),
      key("down", "down"), key("lost", "lost"), key("warning", "draining"), key("idle", "drained"),
    ),
  ];
}

function details(node, status) {
  const { tone, word } = condition(node);
  const shards = status.shards.filter((shard) => node.shards.includes(shard.id));
  return [
    h("h1", node.id, badge(tone, word)),
    node.disk.failure && h("p.failure", node.disk.failure),
    h(".tiles",
      tile("Zone", node.zone || "–", node.rack ? `rack ${node.rack}` : ""),
      tile("Disk used", node.disk.used_percent == null ? "–" : `${node.disk.used_percent}%`),
      tile("Shards", shards.length, `it orders ${shards.filter((it) => it.sequencer === node.id).length}`),
      tile("MetaStore", status.meta_store.leader === node.id ? "leader" : node.is_meta_member ? "member" : "–"),
      tile("Peer address", h("small", node.address)),
    ),
    card("Its shards", "", shardList({ ...status, shards })),
  ];
}

export async function nodes({ id, by = "load" }, status) {
  const node = status.nodes.find((it) => it.id === id);
  const choice = (name) => h("a", { href: place("nodes", { ...(id && { id }), by: name }), "aria-current": name === by ? "true" : null }, name);
  return [
    card(counted(status.nodes.length, "node"), h(".choices", [...SHADES.keys()].map(choice)), nodeMap(status, { by, id })),
    node ? details(node, status) : empty("Choose a node to see what it holds."),
  ];
}
