import {address, bytes, card, count, el, fileLink, lasting, pill, plural, principalLink, quiet, sessionCells, sessionHeadings, table} from "./dom.js";
import {graph, logarithmic, remember} from "./graph.js";

// Every write to a cached file waits a moment. Only a longer wait is news.
const slowSeconds = 0.1;
const tones = {master: "accent", follower: "good", ready: "good", hidden: "", unreachable: "bad", halted: "bad", refused: "bad", adrift: "bad"};
const state = text => pill(text, tones[text] ?? "warn");

export function overview({viewer, status, pulse, holdups, busiest}) {
  const seconds = remember(pulse, performance.now() / 1000);
  const current = holdups?.current.filter(h => h.waited_seconds >= slowSeconds) ?? [];
  return [
    verdict(status, pulse, current),
    el("div.row.four",
      graph("Changes", seconds, [{key: "changes", tone: "accent", label: "a second"}], count),
      graph("What changes wait for", seconds, [
        {key: "commit_p99_seconds", tone: "accent", label: "log, p99"},
        {key: "cachers_longest_seconds", tone: "warn", label: "cachers, max"},
      ], lasting, logarithmic),
      graph("Reads at the master", seconds, [{key: "reads", tone: "accent", label: "a second"}], count),
      graph("Sessions", seconds, [{key: "sessions", tone: "accent", label: "open"}], count)),
    el("div.row.two", replicas(status), proxies([...status.Proxies ?? [], ...status.MissingProxies ?? []])),
    status.Zones?.length > 0 && zones(status.Zones),
    holdups ? slowWrites(holdups, current) : pulse && card("Slow writes", null, quiet(`Only an administrator may see who holds them up. You are ${viewer}.`)),
    holdups && slowChanges(holdups),
    busiest && el("div.row.four",
      ranking("Most changed files", busiest.files_changed, fileLink),
      ranking("Busiest writers", busiest.principals_changing, principalLink),
      ranking("Most read files", busiest.files_read, fileLink),
      ranking("Busiest readers", busiest.principals_reading, principalLink)),
  ];
}

function verdict({Master, Spare, Replicas, MissingProxies, Refusals, Succession}, pulse, slow) {
  const say = (tone, headline, ...text) => el(`div.verdict.${tone}`, el("strong", headline), el("span", text),
    pulse && quiet(`${plural(pulse.nodes, "node")} · ${bytes(pulse.bytes)} · ${count(pulse.interests)} cached or watched`));
  if (Replicas?.some(r => r.State === "unverified")) return say("bad", "Not in a cell", "This server has yet to join a cell, and cannot tell how its own is. Ask a member.");
  if (!Master) return say("bad", "No master", "Requests wait, and clients keep their locks through the grace period.");
  const margin = `${Master} is master. The cell ${Spare ? `can take ${plural(Spare, "more failure")}` : "cannot take another failure"}.${Succession ? ` ${Succession}.` : ""}`;
  if (Refusals?.length) return say("warn", "A replica is refused", Refusals[0], ". ", margin);
  if (Replicas.some(r => r.State !== "master" && r.State !== "follower")) return say(Spare ? "warn" : "bad", "Degraded", margin);
  if (MissingProxies?.length) return say("warn", MissingProxies.length > 1 ? `${MissingProxies.length} proxies are unreachable` : "A proxy is unreachable", margin);
  if (slow.length > 0) return say("warn", "Writes are waiting", "for clients that cache ", fileLink(slow[0].name), ". ", margin);
  return say("good", "Healthy", margin);
}

function replicas({Replicas, Master, Epoch}) {
  const newest = Math.max(...Replicas.map(r => r.Applied));
  return card("Replicas", Master && `epoch ${Epoch}`, table(["Name", "State", "Address", "#Applied", "#Lag"], Replicas.map(r => {
    const known = r.State !== "unreachable";
    return [r.Name, [state(r.State), r.Detail && quiet(r.Detail)], address(r.Addr), known ? count(r.Applied) : "–", known ? count(newest - r.Applied) : "–"];
  })));
}

function proxies(list) {
  const most = Math.max(1, ...list.map(p => p.Clients));
  const bar = clients => {
    const filled = el("div");
    filled.style.width = `${100 * clients / most}%`;
    return el("div.bar", filled);
  };
  return card("Proxies", list.length > 0 && plural(list.reduce((sum, p) => sum + p.Clients, 0), "client"), el("div.scroll",
    table(["Address", "State", "", "#Clients"], list.map(p => [address(p.Addr), state(p.State), bar(p.Clients), count(p.Clients)]),
      "None. Clients connect to the replicas.")));
}

function zones(list) {
  return card("Zones", null, table(["Zone", "Replicas", "#Proxies", "If it is lost"], list.map(z =>
    [z.Name, z.Replicas?.join(", ") || "–", count(z.Proxies), `the cell would ${z.Survivable ? "" : "not "}survive`])));
}

function slowWrites(holdups, current) {
  const proxyCells = h => [`proxy ${h.proxies?.[0] || "with no known address"}`, ...sessionHeadings.slice(1).map(() => "")];
  const row = (h, cacher, when, outcome) => [when, fileLink(h.name), lasting(h.waited_seconds), count(h.changes), ...(cacher ? sessionCells(cacher.session) : proxyCells(h)), outcome];
  const now = current.flatMap(h => h.proxies?.length ? [row(h, null, pill("now", "warn"), "silent")] : h.cachers.slice(0, 1).map(c => row(h, c, pill("now", "warn"),
    `${h.silent > 1 || h.more_silent ? `silent, with ${h.more_silent ? "at least " : ""}${plural(h.silent - 1, "other")}` : "silent"}; lapses in ${lasting(c.lapses_in_seconds)}`)));
  const past = holdups.recent.map(h => row(h, h.cachers[0], quiet(`${lasting(Math.max(Math.round(h.ended_seconds_ago), 1))} ago`),
    quiet((h.lapsed ? "never answered" : "answered late") + (h.epoch !== holdups.epoch ? `; epoch ${h.epoch}` : ""))));
  const rows = [...now, ...past].slice(0, Math.max(now.length, 5));
  const isCut = holdups.more_current || rows.length < now.length + past.length;
  return card("Slow writes", `${isCut ? `only ${rows.length} are shown · ` : ""}waiting now: ${count(holdups.changes_waiting_for_cachers)} for cachers, ${count(holdups.changes_waiting_for_log)} for the log`,
    table(["When", "File", "#Waited", "#Changes", "Held up by", ...sessionHeadings.slice(1), ""], rows,
      "No client has held up a write lately."));
}

// slowChanges shows the latest few, and the worst few of the others.
function slowChanges(holdups) {
  const [recent, before] = [holdups.recent_changes ?? [], holdups.worst_changes ?? []];
  const others = [...recent.slice(4), ...before].sort((a, b) => b.waited_seconds - a.waited_seconds);
  const notes = c => [
    c.invalidation && `waited for ${c.invalidation.cachers.length ? `session ${c.invalidation.cachers[0].session.id}` : "a proxy"}`,
    c.refusal,
    c.slowest_sync_seconds > 0 && `the master's slowest sync took ${lasting(c.slowest_sync_seconds)}`,
    c.new_master && "the master was new",
    c.unfinished && "unfinished",
    c.epoch !== holdups.epoch && `epoch ${c.epoch}`,
  ].filter(Boolean).join("; ");
  const row = c => [quiet(`${lasting(Math.max(Math.round(c.ended_seconds_ago), 1))} ago`), c.name ? fileLink(c.name) : c.kind, c.principal, lasting(c.waited_seconds),
    count(c.changes), c.parts.map(p => `${p.cause} ${lasting(p.seconds)}`).join(", "), quiet(notes(c))];
  return card("Why changes were slow", others.length > 0 && "the latest, and then the worst of the day",
    table(["When", "Change", "Principal", "#Took", "#Alike", "Waited for", ""], [...recent.slice(0, 4), ...others.slice(0, 4)].map(row), "No change has taken 100 ms lately."));
}

function ranking(title, rates, linkTo) {
  return card(title, "a second", rates.length === 0 && quiet("None lately."), rates.slice(0, 5).map(rate => {
    const row = el("div.rank", el("span.name", linkTo(rate.name)), el("span.number", count(rate.per_second)));
    row.style.setProperty("--share", `${100 * rate.per_second / rates[0].per_second}%`);
    return row;
  }));
}
