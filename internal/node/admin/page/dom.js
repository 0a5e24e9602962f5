// Everything on the page is built here. Strings become text nodes and attribute
// values, never markup, so tenants, reasons and errors stay text.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...shown(children));
  return element;
}

// Children may be nested arrays, and false stands for nothing.
const shown = (children) => children.flat(Infinity).filter((child) => child !== false && child != null);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show fills a section, or hides it if there is nothing to put there. A section that
// has not changed is left alone, so that a command can be selected and copied.
export function show(id, ...children) {
  const section = document.getElementById(id);
  const next = section.cloneNode();
  next.append(...shown(children));
  next.hidden = !next.hasChildNodes();
  if (!next.isEqualNode(section)) section.replaceWith(next);
}

export const figure = (value, label, tone) => html("div", { class: tone || "" }, html("b", {}, value), label);

export const table = (headings, rows) =>
  html("div", { class: "scroll" }, html("table", {},
    html("tr", {}, headings.map((heading) => html("th", {}, heading))),
    rows.map((cells) => html("tr", {}, cells.map((cell) => html("td", {}, cell))))));

// The address's fragment says which node's parts and which part's lineage are shown.
export const selection = () => new URLSearchParams(location.hash.slice(1));

export function linkTo(name, value) {
  const next = selection();
  next.set(name, value);
  return `#${next}`;
}

export const partLink = (id) => html("a", { href: linkTo("part", id), class: "id" }, id);

export const number = (n) => n.toLocaleString("en");

export const count = (n, noun, plural = `${noun}s`) => `${number(n)} ${n === 1 ? noun : plural}`;

export function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 5);
  const scaled = bytes / 1000 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const time = (text) => `${text.slice(0, 19).replace("T", " ")} UTC`;

// keys shows a range to a few digits past those that its ends share.
export function keys(first, last) {
  let digits = 0;
  while (digits < first.length && first[digits] === last[digits]) digits++;
  return `${first.slice(0, digits + 4)}–${last.slice(0, digits + 4)}`;
}

export const keysOf = (extent) => (extent.length ? keys(extent[0].keys.first, extent.at(-1).keys.last) : "none");

// writes counts an extent's distinct writes, since spans repeat one another's runs.
export function writes(extent) {
  const reach = new Map();
  let total = 0;
  for (const run of extent.flatMap((span) => span.ids).sort((a, b) => a.first - b.first)) {
    const counted = reach.get(run.stream) ?? -1;
    total += Math.max(run.last - Math.max(run.first - 1, counted), 0);
    reach.set(run.stream, Math.max(run.last, counted));
  }
  return total;
}
