// Chooses the view that the address names, and keeps it fresh.
//
// A view is an async function of the address's parameters and the cluster's status, and gives
// elements. A live one is drawn again at every status. The others are drawn once, and need none,
// so they work for a user who may read data and not the cluster.

import { get } from "./api.js";
import { badge, empty, failure, h, patch, place } from "./dom.js";
import { history } from "./history.js";
import { nodes } from "./nodes.js";
import { overview, remember, verdict } from "./overview.js";
import { shard } from "./shard.js";
import { shards } from "./shards.js";
import { tables } from "./tables.js";
import { top } from "./top.js";
import { tree } from "./tree.js";

const PAUSE_MS = 2000;

const VIEWS = new Map([
  ["", { tab: "Overview", draw: overview, isLive: true }],
  ["top", { tab: "Top", draw: top, isLive: true }],
  ["nodes", { tab: "Nodes", draw: nodes, isLive: true }],
  ["shards", { tab: "Shards", draw: shards, isLive: true }],
  ["shard", { under: "shards", draw: shard, isLive: true }],
  ["history", { tab: "History", draw: history, isLive: true }],
  ["tables", { tab: "Tables", draw: tables }],
  ["tree", { tab: "Tree", draw: tree }],
]);

const [main, nav, pulse] = ["main", "nav", "#pulse"].map((it) => document.querySelector(it));
let status, trouble;
let drawings = 0;

function route() {
  const [, name = "", query] = location.hash.match(/^#\/([^?]*)\??(.*)/) ?? [];
  const view = VIEWS.get(name) ?? VIEWS.get("");
  return { name, view, parameters: Object.fromEntries(new URLSearchParams(query)) };
}

async function draw() {
  const [{ view, parameters }, drawing] = [route(), ++drawings];
  const isReady = status || !view.isLive;
  const content = isReady ? await view.draw(parameters, status).catch(failure) : !trouble && empty("Asking the nodes…");
  if (drawing !== drawings) return;
  const page = h("main", view.isLive && trouble && failure(trouble), content);
  // What an unreachable node last said stays, faded, so that nobody takes it for the present.
  main.classList.toggle("stale", Boolean(view.isLive && trouble));
  if (view.isLive) patch(main, page);
  else main.replaceChildren(...page.childNodes);
}

function drawPulse() {
  const { tone, word } = trouble ? { tone: "idle", word: "No status" } : verdict(status);
  patch(pulse, h("", status && h("span", `${status.cluster}, as ${status.node} sees it`), badge(tone, word)));
  document.title = `${word} · Stratum`;
}

function navigate() {
  const { name, view } = route();
  const tab = ([to, it]) => h("a", { href: place(to), "aria-current": to === (view.under ?? name) ? "page" : null }, it.tab);
  nav.replaceChildren(...[...VIEWS].filter(([, it]) => it.tab).map(tab));
  main.replaceChildren();
  draw();
}

async function poll() {
  if (!document.hidden || !status) {
    try {
      [status, trouble] = [await get("status"), null];
      remember(status);
    } catch (error) {
      trouble = error;
    }
    drawPulse();
    if (route().view.isLive) await draw();
  }
  setTimeout(poll, PAUSE_MS);
}

addEventListener("hashchange", navigate);
navigate();
poll();
