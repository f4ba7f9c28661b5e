// Building and updating the page. Strings only ever become text nodes and attribute values.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Gives `parent` these children by the fewest changes, so that focus, selection and scrolling stay. */
export function update(parent, children) {
  const wanted = [children].flat().filter(Boolean);
  const present = [...parent.childNodes];
  wanted.forEach((next, index) => {
    const old = present[index];
    if (!old) return parent.append(next);
    if (old.isEqualNode(next)) return;
    if (old.nodeName !== next.nodeName || !old.attributes) return old.replaceWith(next);
    for (const { name } of [...old.attributes]) if (!next.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of next.attributes) {
      if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    update(old, [...next.childNodes]);
  });
  for (const extra of present.slice(wanted.length)) extra.remove();
}

export const none = "–";

export const count = (number) => (number == null ? none : Math.round(number).toLocaleString("en"));

export const counted = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

const brief = (number) => number.toFixed(number < 9.95 ? 1 : 0);

export function duration(seconds) {
  if (seconds == null) return none;
  if (seconds === 0) return "0";
  if (seconds < 0.9995) return `${brief(seconds * 1000)} ms`;
  if (seconds < 120) return `${brief(seconds)} s`;
  if (seconds < 7200) return `${brief(seconds / 60)} min`;
  return seconds < 172800 ? `${brief(seconds / 3600)} h` : `${brief(seconds / 86400)} days`;
}

export function size(bytes) {
  if (bytes == null) return none;
  const power = Math.min(Math.floor(Math.log2(bytes || 1) / 10), 4);
  return power === 0 ? `${bytes} B` : `${brief(bytes / 1024 ** power)} ${" KMGT"[power]}iB`;
}

/** Control characters become their pictures, so that a terminal's escapes show as what they are. */
export const visible = (text) =>
  text.replace(/\r\n/g, "\n")
    .replace(/[\0-\x08\x0b-\x1f]/g, (letter) => String.fromCharCode(0x2400 + letter.charCodeAt(0)));

export function route(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return `#/${path}${query.size ? `?${query}` : ""}`;
}

export const link = (text, path, parameters) => html("a", { href: route(path, parameters) }, text);

export const badge = (kind, text = kind) => html("span", { class: `badge ${kind}` }, text);

export const quiet = (...text) => html("span", { class: "quiet" }, text);

export const card = (id, title, aside, ...body) =>
  html("section", { id, class: "card" },
    html("div", { class: "card-head" }, html("h2", {}, title), html("div", { class: "aside" }, aside)),
    body);

export const cpu = (cores) => (cores == null ? none : `${Math.round(cores * 100)}%`);

/** Makes the heading of a column that the list at `path` can be sorted by. "" is its usual order. */
export const sorter = (path, parameters) => (heading, sort) =>
  html("a", { href: route(path, { ...parameters, page: "", sort }),
              class: sort === (parameters.sort ?? "") ? "sort chosen" : "sort" }, heading);

/** A column is [heading, row => cell, optional class, optional order for `sortable`]. */
export function table(columns, rows, ifEmpty, sortable) {
  if (rows.length === 0) return html("p", { class: "empty" }, ifEmpty);
  return html("div", { class: "scroller" }, html("table", {},
    html("thead", {}, html("tr", {}, columns.map(([heading, , kind, sort]) =>
      html("th", { class: kind }, sortable && sort != null ? sortable(heading, sort) : heading)))),
    html("tbody", {}, rows.map((row) =>
      html("tr", {}, columns.map(([, cell, kind]) => html("td", { class: kind }, cell(row))))))));
}
