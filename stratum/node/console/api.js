// Calls the node that served the page. The console only reads.

const PATIENCE_MS = 15_000;

/** Integers that a double would round are kept as their digits. */
function keepDigits(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

async function call(path, options, reviver) {
  const response = await fetch(`v1/${path}`, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error("This node does not answer. Every other node serves the same console.");
  });
  const text = await response.text();
  if (response.ok) return JSON.parse(text, reviver);
  throw new Error(response.headers.get("content-type") === "application/json" ? JSON.parse(text).error : text);
}

export const get = (path) => call(path, {});
export const getRows = (path) => call(path, {}, keepDigits);

export function post(path, body) {
  const headers = { "content-type": "application/json" };
  return call(path, { method: "POST", headers, body: JSON.stringify(body) }, keepDigits);
}
