// The pieces that views are made of. A string only ever becomes a text node.

function fill(element, attributes, children) {
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children.flat(Infinity).filter(child => child || child === 0));
  return element;
}

// el("td.number", ...) makes an element with classes. It leaves out children that are false or null.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  return fill(document.createElement(tag), classes.length ? {class: classes.join(" ")} : {}, children);
}

export const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Every link is to a view of this page, so no name can make it lead elsewhere.
export const link = (view, query, ...children) => fill(el("a"), {href: `#${view}?${new URLSearchParams(query)}`}, children);

export const quiet = (...children) => el("span.quiet", children);
export const name = text => el("span.name", text);
export const address = text => el("span.name.address", text);
export const pill = (text, tone = "") => el(`span.pill.${tone}`, text);
export const card = (title, aside, ...children) => el("section.card", el("h2", title, aside && quiet(aside)), children);

// A listing's name ends in a slash; its directory's does not.
export const fileLink = path => link("files", {path: path.replace(/(.)\/$/, "$1")}, name(path));
export const principalLink = principal => principal && link("sessions", {principal}, name(principal));
export const sessionCells = s => [link("session", {id: s.id}, s.id), principalLink(s.principal), address(s.address)];
export const sessionHeadings = ["Session", "Principal", "Address"];

// A heading that begins with # is over numbers. Without rows there is only the text for none.
export function table(headings, rows, none) {
  if (rows.length === 0) return el("p.quiet", none);
  const cell = tag => (content, i) => el(headings[i].startsWith("#") ? `${tag}.number` : tag, content);
  return el("table", el("tr", headings.map(h => h.replace("#", "")).map(cell("th"))), rows.map(row => el("tr", row.map(cell("td")))));
}

export const count = n => Number(n).toLocaleString("en", {maximumFractionDigits: n < 10 ? 2 : 0});
export const plural = (n, noun) => `${count(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

export function lasting(seconds) {
  if (seconds >= 120) return `${count(Math.round(seconds / 60))} min`;
  const [n, unit] = seconds >= 1 ? [seconds, "s"] : [seconds * 1000, "ms"];
  return `${Number(n.toFixed(n < 10 ? 1 : 0))} ${unit}`;
}

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 3);
  return `${Number((n / 1024 ** power).toFixed(1))} ${["B", "KiB", "MiB", "GiB"][power]}`;
}
