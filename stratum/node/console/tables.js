// A browser for tables. It shows what its user has the right to read.

import { get, getRows } from "./api.js";
import { card, empty, failure, grid, h, link, place } from "./dom.js";
import { byName, counted, moment, stored } from "./words.js";

const PAGE_ROWS = 100;
const LETTERS_MAX = 120;

/** A key as it is typed: `0x…` is bytes. Text that looks like that is linked to by its bytes. */
const isHex = (text) => /^0x([0-9a-f]{2})+$/i.test(text);
const hexOf = (text) => [...new TextEncoder().encode(text)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
const typeKey = (key) => (typeof key === "string" && isHex(key) ? `0x${hexOf(key)}` : stored(key));
const escapeKey = (typed) => (isHex(typed) ? typed.slice(2).replace(/../g, "%$&") : encodeURIComponent(typed));

function cell(value) {
  if (value === undefined) return "";
  const [text, kind] = [stored(value), typeof value === "string" ? "" : "literal"];
  if (text.length <= LETTERS_MAX) return h(`code.${kind}`, text);
  return h("details", h("summary", h("code", `${text.slice(0, LETTERS_MAX)}…`)), h("pre", text));
}

function rowList(table, rows) {
  const names = [...new Set(rows.flatMap((row) => Object.keys(row.columns)))].sort(byName);
  const expires = rows.some((row) => row.expires_at_ms);
  const cells = (row) => [
    link("tables", { table, partition: typeKey(row.partition) }, h("code", stored(row.partition))),
    cell(row.sort),
    ...names.map((name) => cell(Object.hasOwn(row.columns, name) ? row.columns[name] : undefined)),
    ...(expires ? [row.expires_at_ms && moment(row.expires_at_ms)] : []),
    h("span.quiet", row.version),
  ];
  return grid(["Partition", "Sort", ...names.map((name) => ` ${name}`), ...(expires ? ["Expires"] : []), ">Version"], rows.map(cells));
}

/** A page may be short, or empty, and still not be the last. */
async function readPage(table, partition, from = "") {
  const path = `tables/${encodeURIComponent(table)}/rows${partition && "/"}${escapeKey(partition)}`;
  const page = { rows: [], next: from };
  do {
    const more = await getRows(`${path}?${new URLSearchParams({ page: page.next, limit: PAGE_ROWS - page.rows.length })}`);
    page.rows.push(...more.rows);
    page.next = more.next;
  } while (page.next && page.rows.length < PAGE_ROWS);
  return page;
}

async function browse({ table, partition = "", from }) {
  const { shards, indexes, feed_retention_ms } = await get(`tables/${encodeURIComponent(table)}`);
  const facts = [
    counted(shards, "shard"),
    ...indexes.map(({ column, ready }) => `index on ${column}${ready ? "" : " (being built)"}`),
    ...(feed_retention_ms ? ["change feed"] : []),
  ];
  const input = h("input", { value: partition, placeholder: "Partition key, or nothing for all rows", "aria-label": "Partition key" });
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = place("tables", { table, partition: input.value });
  };
  const show = ({ rows, next }) => [
    rows.length ? rowList(table, rows) : empty("There are no rows here."),
    next && h("p.more", link("tables", { table, partition, from: next }, "Next page")),
  ];
  const page = await readPage(table, partition, from).then(show, failure);
  return card(table, facts.join(" · "), h("form", { onsubmit }, input, h("button", "Show")), page);
}

export async function tables(parameters) {
  const names = (await get("tables")).tables;
  if (!names.length) return empty("There are no tables that you may read. Make one with ", h("code", "stratum table create"), ".");
  const table = parameters.table ?? names[0];
  const entry = (name) => h("a", { href: place("tables", { table: name }), "aria-current": name === table ? "true" : null }, name);
  return h(".browser", card("Tables", "", h(".entries", names.map(entry))), await browse({ ...parameters, table }).catch(failure));
}
