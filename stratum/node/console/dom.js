// Builds the page. Strings only ever become text, so nothing that is stored can become markup.

/** `h("a.quiet", {href}, "text", [more])`. The attributes may be left out, and so may any child. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = ["svg", "path"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag || "div");
  element.classList.add(...classes.filter(Boolean));
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name.startsWith("--")) element.style.setProperty(name, value);
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** Makes `shown` hold what `wanted` does, in place, so that a click or a selection survives. */
export function patch(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeName !== child.nodeName || !old.attributes) old.replaceWith(child);
    else {
      for (const name of old.getAttributeNames()) if (!child.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of child.attributes) {
        if (name === "style") old.style.cssText = value;
        else old.setAttribute(name, value);
      }
      patch(old, child);
    }
  });
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
}

/** The address of a view. Whatever the parameters hold, it stays within this page. */
export function place(view, parameters = {}) {
  const query = String(new URLSearchParams(parameters));
  return `#/${view}${query && "?"}${query}`;
}

export const link = (view, parameters, ...text) => h("a", { href: place(view, parameters) }, text);
export const shardLink = (id) => link("shard", { id }, id);
export const nodeLink = (id) => (id ? link("nodes", { id }, id) : "–");
export const spaced = (items) => items.flatMap((item, index) => (index ? [" ", item] : [item]));
export const badge = (tone, text) => h(`span.badge.${tone}`, text);
export const empty = (...text) => h("p.empty", text);
export const failure = (error) => h("p.failure", { role: "alert" }, error.message);
export const bar = (share) => h("span.bar", { "--share": Math.min(share || 0, 1).toFixed(3) });

export function card(title, aside, ...body) {
  return h("section.card", h(".heading", h("h2", title), h(".aside", aside)), body);
}

export function tile(label, figure, below) {
  return h(".tile", h(".label", label), h(".figure", figure), h(".below", below));
}

/** A heading that begins with `>` is that of a column of figures. */
export function grid(headings, rows) {
  const cell = (tag, index, content) => h(headings[index][0] === ">" ? `${tag}.number` : tag, [content]);
  const head = h("tr", headings.map((text, index) => cell("th", index, text.replace(/^>/, ""))));
  const body = rows.map((row) => h("tr", row.map((content, index) => cell("td", index, content))));
  return h(".scroll", h("table", h("thead", head), h("tbody", body)));
}

export function sparkline(values) {
  const top = Math.max(...values, 1) * 1.1;
  const points = values.map((value, index) => `${(100 * index) / Math.max(values.length - 1, 1)},${20 - (19 * value) / top - 0.5}`);
  const line = `M${points.join("L")}`;
  const paths = values.length > 1 && [h("path.area", { d: `${line}V20H0Z` }), h("path.line", { d: line })];
  return h("svg.sparkline", { viewBox: "0 0 100 20", preserveAspectRatio: "none", "aria-hidden": true }, paths);
}
