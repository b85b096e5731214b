import {address, bytes, card, count, el, fileLink, lasting, link, name, pill, plural, principalLink, quiet, sessionCells, sessionHeadings, table} from "./dom.js";

const claimHeadings = ["State", "Mode", "Sequencer"];
const claimCells = c => [pill(c.state, c.state === "held" ? "good" : "warn"), c.mode, c.number !== "0" && c.number];
const shownOf = (list, total) => list.length < total && `${count(list.length)} of ${count(total)}`;

export function breadcrumbs({path}) {
  const parts = path.split("/").filter(part => part);
  return el("h1", link("files", {path: "/"}, "Files"),
    parts.map((part, i) => [quiet("/"), link("files", {path: `/${parts.slice(0, i + 1).join("/")}`}, name(part))]));
}

export function files({file, entries, more, lock}, {path}) {
  const shown = shownOf(lock.claims, lock.holders + lock.waiters);
  const claims = card("Lock", lock.claims.length > 0 && `${count(lock.holders)} holding, ${count(lock.waiters)} waiting${shown ? ` · ${shown} are shown` : ""}`,
    el("div.scroll", table([...claimHeadings, ...sessionHeadings], lock.claims.map(c => [...claimCells(c), ...sessionCells(c.session)]), "Nobody holds it.")));
  if (!file) return [lock.claims.length > 0 && claims, directory(path, entries ?? [], more), historyLink({path})];
  const facts = [bytes(file.size), `generation ${file.generation}`, file.ephemeral && "ephemeral", file.cut && "only the start is shown"];
  return [claims, card("Contents", facts.filter(fact => fact).join(" · "), file.size > 0 ? el("pre", file.preview) : quiet("Empty.")), historyLink({path})];
}

export const historyLink = ({path}) => el("p", link("history", {path}, "History"), quiet(": who changed or locked it, and when"));

export function history({events}) {
  const facts = e => [e.op === "put" && bytes(e.size), e.grant !== "0" && `grant ${e.grant}`, e.until !== "0" && `until ${e.until}`, e.detail].filter(fact => fact).join(" · ");
  return [card("History", "the latest first, here and below; 'bastion history' has them all", table(["Time", "Revision", "Event", "Path", "Principal", "Session", "Detail"],
    events.toReversed().map(e => [
      e.time, e.revision, pill(e.op, ["gap", "purge", "expire"].includes(e.op) ? "warn" : ""), link("history", {path: e.path}, name(e.path)),
      name(e.principal), e.session !== "0" && e.session, facts(e),
    ]), "Nothing has happened here."))];
}

function directory(path, entries, more) {
  return card("Entries", more && link("files", {path, after: entries.at(-1).name}, "next page"), table(["Name", "Kind", "Lock"], entries.map(e => [
    link("files", {path: `${path === "/" ? "" : path}/${e.name}`}, name(e.dir ? `${e.name}/` : e.name)),
    quiet(e.dir ? "directory" : e.ephemeral ? "ephemeral file" : "file"),
    [e.holders > 0 && pill(plural(e.holders, "holder"), "good"), e.waiters > 0 && pill(`${count(e.waiters)} waiting`, "warn")],
  ]), "None."));
}

const lease = s => [s.evicted && pill("evicted", "bad"), lasting(s.expires_in_seconds)];

export function sessions({sessions, more}) {
  return [card("Open", more ? `the first ${sessions.length}; 'bastion sessions' lists them all` : count(sessions.length),
    table([...sessionHeadings, "#Locks", "#Ephemeral files", "#Cached or watched", "#Lease"],
      sessions.map(s => [...sessionCells(s), count(s.locks), count(s.ephemerals), count(s.interests), lease(s)]), "None."))];
}

export function session({session: s, claims, ephemerals, interests}) {
  const paths = (title, list, total) => card(title, shownOf(list, total), table(["Name"], list.map(path => [fileLink(path)]), "None."));
  return [
    el("section.card", table(["Principal", "Last connected from", "#Lease"], [[principalLink(s.principal), address(s.address), lease(s)]])),
    card("Locks", shownOf(claims, s.locks), table(["Path", ...claimHeadings], claims.map(c => [fileLink(c.path), ...claimCells(c)]), "None.")),
    el("div.row.two", paths("Ephemeral files", ephemerals, s.ephemerals), paths("Cached or watched", interests, s.interests)),
  ];
}
