// One shard: its chain of segments, its stack of layers and its replicas.

import { get } from "./api.js";
import { badge, bar, card, empty, grid, h, link, nodeLink, spaced, tile } from "./dom.js";
import { eventList } from "./history.js";
import { condition, contents } from "./shards.js";
import { duration, exact, roughly, size, sum } from "./words.js";

const SEGMENTS_SHOWN = 4;
const READINGS_MAX = 4;

/** Replicas give running totals. Rates and means are over the last few readings of those. */
let readings = [];

function read(shard, replicas) {
  const now = performance.now() / 1000;
  readings = [...readings.filter((it) => it.shard === shard), { shard, now, replicas }].slice(-READINGS_MAX);
  return replicas.map((replica) => {
    const same = (reading) => reading.replicas.find((it) => it.node === replica.node);
    const first = readings.find(same);
    const growth = (total) => Math.max(total(replica) - (total(same(first)) ?? Infinity), 0);
    const timings = (of) => ({ count: growth((it) => of(it)?.count), seconds: growth((it) => of(it)?.seconds) });
    const rate = (total) => growth(total) / (now - first.now) || 0;
    const levels = replica.levels.map((level, at) => ({
      ...level,
      rate: rate((it) => it.levels[at]?.applied),
      took: mean([timings((it) => it.levels[at]?.apply_times)]),
    }));
    return { ...replica, levels, entryRate: rate((it) => it.applied), answers: timings((it) => it.answer_times) };
  });
}

const lag = (seconds) => (seconds ? duration(seconds) : "none");
const mean = (timings) => sum(timings, (it) => it.seconds) / sum(timings, (it) => it.count);

function chainOf({ segments, trimmed }, shard) {
  const segment = ({ number, start, config, reason }, index) => {
    const next = segments[index + 1];
    const server = (node) => h(node === config.sequencer ? "b" : "span", { title: node === config.sequencer ? "sequencer" : null }, nodeLink(node));
    return h(next ? ".segment" : ".segment.live",
      h("h3", `Segment ${number}`, next ? badge("idle", "sealed") : badge("good", "live")),
      h(".positions", `${exact(Math.max(start, trimmed))} → ${exact(next?.start ?? Math.max(shard.committed, start))}`),
      h("", `${config.kind} `, spaced(config.servers.map(server))),
      h(".reason", reason),
    );
  };
  const hidden = segments.length - SEGMENTS_SHOWN;
  const before = [trimmed > 0 && h("", "trimmed before"), trimmed > 0 && h("", exact(trimmed)), hidden > 0 && h("", `${hidden} older kept`)];
  return h(".chain", before.some(Boolean) && h(".segment.trimmed", before), segments.map(segment).slice(-SEGMENTS_SHOWN));
}

function stackOf(levels) {
  const most = Math.max(...levels.map((level) => level.rate));
  const row = ({ name, is_database, is_on, rate, took }) => [
    h(`span.level.${is_database ? "database" : ""}.${is_on ? "" : "off"}`, name, !is_on && " (off)"),
    bar(rate / most),
    rate ? roughly(rate) : "–",
    duration(took),
  ];
  return h(".stack", grid(["From the top", "", ">Applied/s", ">Each, with all above"], levels.map(row).reverse()));
}

function replicaList(shard, replicas) {
  const roles = (node) => spaced([shard.sequencer === node && "sequencer", shard.leaseholders.includes(node) && "lease"].filter(Boolean).map((it) => badge("note", it)));
  const front = Math.max(...replicas.map((it) => it.committed));
  const row = (it) => [
    spaced([nodeLink(it.node), roles(it.node)]),
    exact(front - it.applied),
    lag(it.lag_seconds),
    roughly(it.reads_per_second),
    duration(mean([it.answers])),
  ];
  return grid(["Node", ">Entries behind", ">Lag", ">Reads/s", ">Write latency"], replicas.map(row));
}

export async function shard({ id }, status) {
  const shard = status.shards.find((it) => it.id === id);
  if (!shard) return empty("There is no such shard.");
  const ask = (path) => get(path).catch(() => null);
  const [chain, figures, events] = await Promise.all([ask(`shards/${id}/chain`), ask(`shards/${id}/figures`), ask("history")]);
  const replicas = read(id, figures ?? []);
  const leader = replicas.find((it) => it.node === shard.sequencer) ?? replicas[0];
  const [{ tone, word }, { load, moving }] = [condition(shard), shard];
  const problems = [
    shard.down,
    ...Object.entries(shard.problems).map(([node, problem]) => `${node}: ${problem}`),
    moving && `It is moving to ${moving.to.servers.join(", ")} (${moving.reason}).`,
  ].filter(Boolean);
  return [
    h("h1", link("shards", {}, "Shards"), h("span.quiet", "/"), id, badge(tone, word), h("small", contents(shard))),
    problems.length > 0 && h(`section.card.verdict.${tone}`, problems.map((problem) => h("", problem))),
    h(".tiles",
      tile("Reads a second", roughly(load.reads_per_second)),
      tile("Writes a second", roughly(load.writes_per_second), `and ${roughly(leader?.entryRate ?? 0)} log entries`),
      tile("Write latency", duration(mean(replicas.map((it) => it.answers))), "mean, from append to answer"),
      tile("Worst lag", replicas.length ? lag(Math.max(...replicas.map((it) => it.lag_seconds))) : "–", "from commit to apply"),
      tile("Stored", size(load.bytes), shard.parent && `split from ${shard.parent}`),
    ),
    card("Chain of segments", "Oldest first; sequencers are in bold", chain ? chainOf(chain, shard) : empty("This node cannot say.")),
    h(".halves",
      card("Stack of layers", leader && `on ${leader.node}`, leader ? stackOf(leader.levels) : empty("No replica is playing one.")),
      h(".column",
        card("Replicas", "", replicaList(shard, replicas)),
        card("Reconfigurations", "", eventList((events ?? []).filter((it) => it.shard === id).slice(0, 8))),
      ),
    ),
  ];
}
