// Reconfigurations, and their reasons.

import { get } from "./api.js";
import { card, empty, grid, h, shardLink } from "./dom.js";
import { ago, moment } from "./words.js";

export function eventList(events) {
  if (!events.length) return empty("None since this node started.");
  const row = ({ at, shard, what, why }) => [
    h("time", { title: moment(at) }, ago(at)),
    [shard && [shardLink(shard), " "], what],
    h("span.quiet", why),
  ];
  return grid(["When", "What", "Why"], events.map(row));
}

export async function history(_, status) {
  return card("Reconfigurations", `The latest that ${status.node} has heard of since it started`, eventList(await get("history")));
}
