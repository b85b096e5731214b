// Shows the view that the address names, as in #files?path=/a, and keeps it fresh.
import {breadcrumbs, files, history, historyLink, session, sessions} from "./browse.js";
import {el, name} from "./dom.js";
import {overview} from "./overview.js";

const views = new Map(Object.entries({
  overview: {source: "overview", draw: overview, every: 1000},
  files: {source: "node", draw: files, every: 3000, defaults: {path: "/"}, heading: breadcrumbs, absent: historyLink},
  history: {source: "history", draw: history, every: 3000, tab: "files", defaults: {path: "/"}, heading: breadcrumbs},
  sessions: {source: "sessions", draw: sessions, every: 3000, heading: q => el("h1", "Sessions", q.principal && [" of ", name(q.principal)])},
  session: {source: "session", draw: session, every: 1000, tab: "sessions", heading: q => el("h1", "Session ", name(q.id ?? ""))},
}));
const page = document.getElementById("view");
const trouble = document.getElementById("trouble");
let visit; // aborted when the viewer moves on

function show(...parts) {
  const next = el("div", parts).children;
  const same = next.length === page.children.length && [...next].every((part, i) => part.isEqualNode(page.children[i]));
  if (same) return;
  const scrolled = [...page.querySelectorAll(".scroll, pre")].map(box => box.scrollTop);
  page.replaceChildren(...next);
  page.querySelectorAll(".scroll, pre").forEach((box, i) => box.scrollTop = scrolled[i] ?? 0);
}

const complaint = (headline, text) => el("div.verdict.bad", el("strong", headline), el("span", text));

async function refresh(view, query, signal) {
  let failure;
  try {
    const response = await fetch(`/console/${view.source}?${new URLSearchParams(query)}`, {signal: AbortSignal.any([signal, AbortSignal.timeout(5000)])});
    const data = await response.json();
    if (response.status >= 500) throw new Error(data.error);
    const refusal = () => [complaint(response.status === 403 ? "Not permitted" : "Not found", data.error), response.status === 404 && view.absent?.(query)];
    show(view.heading?.(query), response.ok ? view.draw(data, query) : refusal());
  } catch (error) {
    failure = error;
  }
  if (signal.aborted) return;
  // What was last known stays, but must not pass for the present.
  page.classList.toggle("stale", Boolean(failure));
  trouble.replaceChildren(...failure ? [complaint("Out of touch", failure.message)] : []);
}

async function navigate() {
  visit?.abort();
  const {signal} = visit = new AbortController();
  const [wanted, search] = location.hash.slice(1).split("?");
  const which = views.has(wanted) ? wanted : "overview";
  const view = views.get(which), query = {...view.defaults, ...Object.fromEntries(new URLSearchParams(search))};
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab.hash === `#${view.tab ?? which}` ? "page" : null;
  getSelection().removeAllRanges();
  show(view.heading?.(query));
  while (!signal.aborted) {
    // Hold still while the viewer copies something, and spare the cell while nobody looks.
    if (getSelection().isCollapsed && !document.hidden) await refresh(view, query, signal);
    await new Promise(wake => setTimeout(wake, view.every));
  }
}

addEventListener("hashchange", navigate);
navigate();
