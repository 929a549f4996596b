// Figures, as people read them.

const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);
export const exact = (number) => number.toLocaleString("en");
export const roughly = (number) => short.format(number < 100 ? Math.round(number) : number);
export const counted = (number, noun) => `${exact(number)} ${noun}${number === 1 ? "" : "s"}`;
export const byName = new Intl.Collator("en", { numeric: true }).compare;
export const moment = (ms) => new Date(ms).toISOString().replace("T", " ").replace(/\.\d+Z/, " UTC");

function scaled(number, step, units) {
  const power = Math.min(Math.floor(Math.log(Math.max(number, 1)) / Math.log(step)), units.length - 1);
  const figure = number / step ** power;
  return `${figure.toFixed(power && figure < 10 ? 1 : 0)} ${units[power]}`;
}

export const size = (bytes) => scaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB"]);
export const duration = (seconds) => (seconds > 0 ? scaled(seconds * 1e9, 1000, ["ns", "µs", "ms", "s"]) : "–");

export function ago(ms) {
  const seconds = Math.max((Date.now() - ms) / 1000, 0);
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([it]) => seconds >= it) ?? [1, "s"];
  return `${Math.floor(seconds / length)} ${unit} ago`;
}

/** A key, a value or a node's data, as the HTTP endpoints give it. */
export const stored = (value) => (value.hex == null ? String(value.real ?? value) : `0x${value.hex}`);
