// The grid by campus, the liars, and the search for a peer. Their size does not grow with the grid's.

import { call } from "./api.js";
import { button, byId, clip, count, html, moment, note, whole } from "./dom.js";
import { show } from "./screen.js";

const MAX_DOTS = 50;
const MAX_CAMPUSES = 60;
const MAX_LIARS = 6;
const FIRST_FOUND = 8;
const MORE_FOUND = 100;
const MAX_FOUND = 10000;
const TYPING_PAUSE_MS = 150;
const GOLDEN_ANGLE = 137.5;
const places = new Map();
let listing = { search: "", limit: FIRST_FOUND };
let offline = false;
/** Once the button has been pressed, an empty search lists everyone. */
let listsAll = false;

/** A campus keeps its colour for as long as the page is open. */
export function toneOf(campus) {
  if (!places.has(campus)) places.set(campus, places.size);
  // The hues near red are left to liars.
  const hue = 65 + ((180 + places.get(campus) * GOLDEN_ANGLE * (270 / 360)) % 270);
  return { "--tone": `oklch(${places.get(campus) % 2 ? 0.68 : 0.58} 0.13 ${hue})` };
}

function peersPerDot(largest) {
  for (let power = 1; ; power *= 10) {
    const scale = [power, 2 * power, 5 * power].find((it) => largest / it <= MAX_DOTS);
    if (scale) return scale;
  }
}

function drawCampus(campus, scale, isSmall) {
  const dots = Math.ceil(campus.peers / scale);
  const red = Math.round(campus.liars / scale);
  return html(
    "div",
    { class: "campus", style: toneOf(campus.name) },
    html("p", {}, html("button", { class: "clip", title: `List ${campus.name}`, onclick: () => list(campus.name) }, campus.name), html("b", {}, whole(campus.peers))),
    html(
      "div",
      { class: isSmall ? "dots" : "dots many" },
      Array.from({ length: dots }, (_, i) => html("i", i < dots - red ? {} : { class: "liar" })),
    ),
  );
}

function list(campus) {
  listing = { search: campus, campus, limit: FIRST_FOUND };
  byId("search").value = campus;
  byId("search").dispatchEvent(new Event("input"));
}

function drawLost(campus) {
  return html(
    "div",
    { class: "campus lost" },
    html("p", {}, clip(campus.name), html("b", {}, "lost")),
    note(`Last seen ${moment(campus.last_seen)}; it had up to ${count(campus.most_peers, "peer")}`),
  );
}

function drawLiar(liar) {
  const owner = html("b", { class: "clip", title: `Proof ${liar.proof}` }, liar.owner);
  return html("div", { class: "row" }, owner, clip(liar.campus, "note"), note(moment(liar.caught)));
}

export function showGrid(grid) {
  const largest = Math.max(1, ...grid.campuses.map((campus) => campus.peers));
  const scale = peersPerDot(largest);
  const left = grid.campuses.length - MAX_CAMPUSES;
  show("grid-name", grid.name);
  show("peer-count", whole(grid.peers));
  const lost = grid.lost_campuses.length ? `; ${whole(grid.lost_campuses.length)} lost` : "";
  show("campus-count", `on ${count(grid.campuses.length, "campus", "campuses")}${lost}`);
  show("liar-count", whole(grid.liars_caught));
  show("dot-scale", `a dot is ${count(scale, "peer")}; red lied`);
  show("campuses", [grid.campuses, grid.lost_campuses], ([campuses, lostOnes]) => [
    ...lostOnes.slice(0, MAX_CAMPUSES).map(drawLost),
    ...campuses.slice(0, MAX_CAMPUSES).map((campus) => drawCampus(campus, scale, largest <= 12)),
    left > 0 && note(`and ${whole(left)} more`),
  ]);
  show("liars", [grid.liars.slice(0, MAX_LIARS), grid.liars_caught], ([liars, total]) => [
    ...liars.map(drawLiar),
    total === 0 && note("Nobody is shunned."),
    total > liars.length && note(`and ${whole(total - liars.length)} earlier`),
  ]);
}

function drawPeer(peer) {
  const where = peer.shunned ? "shunned" : peer.address || "through relays";
  return html("div", { class: "row" }, clip(peer.owner), clip(peer.campus, "note"), note(where));
}

function findMore() {
  listing.limit = Math.min(MAX_FOUND, listing.limit + MORE_FOUND);
  // The next poll reports a failure.
  findPeers().catch(() => {});
}

const drawFound = (found) => [
  ...found.peers.map(drawPeer),
  note(`${count(found.total, "peer")} ${offline ? "offline" : found.complete ? "found" : "found so far"}`),
  offline && !found.complete && note("A large grid forgets its casual peers. The operator sees all with: quarry members --offline"),
  found.peers.length < Math.min(found.total, MAX_FOUND) && button("more-peers", "Show more", findMore),
];

/** Turns the search to the peers that have left or gone silent, or back. */
export function toggleOffline() {
  offline = !offline;
  listsAll = true;
  byId("offline").textContent = offline ? "Who is here" : "Who has left";
}

export async function findPeers() {
  const asked = offline;
  const typed = () => byId("search").value.trim();
  const search = typed();
  await new Promise((resolve) => setTimeout(resolve, TYPING_PAUSE_MS));
  if (search !== typed()) return;
  if (search !== listing.search) listing = { search, limit: FIRST_FOUND };
  const found = (listsAll || search) && (await call(`peers?${new URLSearchParams({ ...listing, offline: asked })}`));
  if (search === typed() && asked === offline) show("found", [found, asked], () => found && drawFound(found));
}
