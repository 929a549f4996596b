// A browser for the namespace. ACLs apply to it as to a client who has not authenticated.

import { post } from "./api.js";
import { badge, card, empty, failure, grid, h, link } from "./dom.js";
import { counted, exact, moment, size, stored } from "./words.js";

function trail(path) {
  const names = path.split("/").filter(Boolean);
  const step = (name, index) => [h("span.quiet", "/"), link("tree", { path: `/${names.slice(0, index + 1).join("/")}` }, name)];
  return h("h1", link("tree", {}, "Tree"), names.map(step));
}

function facts(stat) {
  const zxid = (number) => `0x${number.toString(16)}`;
  return grid(["", "When", "zxid", ">Version"], [
    ["Created", moment(stat.ctime), zxid(stat.czxid), ""],
    ["Data changed", moment(stat.mtime), zxid(stat.mzxid), exact(stat.version)],
    ["Children changed", "", zxid(stat.pzxid), exact(stat.cversion)],
  ]);
}

function show(path, { data, stat, children, next }) {
  const child = (name) => link("tree", { path: `${path.replace(/\/$/, "")}/${name}` }, name);
  const owner = stat.ephemeral_owner > 0 && badge("note", `ephemeral, of session 0x${stat.ephemeral_owner.toString(16)}`);
  return h(".browser",
    card("Children", exact(stat.num_children),
      children.length ? h(".entries", children.map(child)) : empty("It has none."),
      next && h("p.more", link("tree", { path, from: next }, `${counted(stat.num_children - next, "other")}`)),
    ),
    h(".column",
      card("Data", size(stat.data_length), data ? h("pre", stored(data)) : empty("It has none.")),
      card("Stat", owner, facts(stat)),
    ),
  );
}

export async function tree({ path = "/", from = 0 }) {
  return [trail(path), await post("tree", { path, from: Number(from) }).then((node) => show(path, node), failure)];
}
