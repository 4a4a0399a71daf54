// A job's largest loans as a tree, from its keepers on the left. It stays one size at any scale.

import { toneOf } from "./campuses.js";
import { count, duration, html, note, short, svg, whole } from "./dom.js";

const WIDTH = 820;
const ROW = 42;
const BOX_HEIGHT = 34;
const WIDEST_BOX = 168;
const GAP = 26;
const MIN_ROWS = 5;
const MAX_ROWS = 10;
const LETTER_WIDTH = 7;

const sizeOf = (parts) => parts.reduce((sum, part) => sum + 1 + sizeOf(part.parts), 0);

/** Takes parts, the largest first, while there are rows. An only child needs no row of its own. */
function prune(status) {
  const root = { level: 0, children: [] };
  const nodes = [root];
  const offered = status.parts.map((part) => ({ part, parent: root }));
  let rows = 1;
  while (offered.length) {
    offered.sort((a, b) => b.part.cpu_s - a.part.cpu_s);
    const { part, parent } = offered.shift();
    const extraRows = Math.min(1, parent.children.length);
    if (rows + extraRows <= MAX_ROWS) {
      rows += extraRows;
      const node = { part, parent, level: parent.level + 1, children: [] };
      parent.children.push(node);
      nodes.push(node);
      offered.push(...part.parts.map((child) => ({ part: child, parent: node })));
    }
  }
  return { nodes, rows };
}

/** By holder and not by size, so that boxes do not swap places from one second to the next. */
function place(node, top) {
  const keyOf = (it) => it.part.holder?.key ?? "";
  node.children.sort((a, b) => keyOf(a).localeCompare(keyOf(b)));
  const bottom = node.children.length ? node.children.reduce((y, child) => place(child, y), top) : top + ROW;
  node.y = (top + bottom) / 2;
  return bottom;
}

function drawBox(node, width, { name, detail, title, isBusy, style }) {
  const letters = [...name];
  const room = Math.floor((width - 30) / LETTER_WIDTH);
  const fitted = letters.length > room ? `${letters.slice(0, room - 1).join("")}…` : name;
  return svg(
    "g",
    { transform: `translate(${node.x} ${node.y})`, style },
    svg("title", {}, title),
    svg("rect", { y: -BOX_HEIGHT / 2, width, height: BOX_HEIGHT, rx: 8 }),
    svg("circle", { cx: 13, r: 4.5, class: isBusy ? "busy" : "" }),
    svg("text", { x: 25, y: -2 }, fitted),
    svg("text", { x: 25, y: 11, class: "note" }, detail),
  );
}

function drawPart(node, width, totalCpuS) {
  const { part, parent } = node;
  const holder = part.holder ?? { owner: "an unknown peer", campus: "" };
  const style = toneOf(holder.campus);
  const middle = (parent.x + width + node.x) / 2;
  const edge = svg("path", {
    d: `M${parent.x + width} ${parent.y}C${middle} ${parent.y} ${middle} ${node.y} ${node.x} ${node.y}`,
    "stroke-width": 1.5 + 7 * Math.min(1, part.cpu_s / totalCpuS),
    style,
  });
  const title =
    `${holder.owner}, ${holder.campus}: a task at depth ${part.depth}\n` +
    `${whole(part.tasks_done)} done, ${whole(part.running)} running, ${whole(part.ready)} ready\n` +
    `${duration(part.cpu_s)} of CPU; ${count(part.recoveries, "part")} taken back`;
  const done = `${short(part.tasks_done)} done`;
  const detail = width < WIDEST_BOX ? done : `depth ${part.depth} · ${done}`;
  return [edge, drawBox(node, width, { name: holder.owner, detail, title, isBusy: part.running > 0, style })];
}

export function drawTree(status) {
  const { nodes, rows } = prune(status);
  const [root, ...parts] = nodes;
  const levels = Math.max(3, ...nodes.map((node) => node.level));
  const width = Math.min(WIDEST_BOX, (WIDTH - 2 - levels * GAP) / (levels + 1));
  const height = Math.max(MIN_ROWS, rows) * ROW;
  nodes.forEach((node) => (node.x = 1 + (node.level * (WIDTH - 2 - width)) / levels));
  place(root, (height - rows * ROW) / 2);
  const keepers = drawBox(root, width, {
    name: "keepers",
    detail: `${status.keepers_answering === status.keepers ? "all" : `${status.keepers_answering} of`} ${status.keepers} answer`,
    title: "The peers that hold the job and decide its result",
    isBusy: true,
    style: {},
  });
  const picture = svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": "Who holds the job's parts" },
    parts.flatMap((node) => drawPart(node, width, Math.max(1e-6, status.progress.cpu_s))),
    keepers,
  );
  const left = sizeOf(status.parts) - parts.length;
  return [
    html("div", { class: "tree" }, picture),
    note(
      "The largest subtrees on loan, and who holds them. Colour is campus; a line's width is CPU time." +
        (left ? ` ${count(left, "smaller part")} not shown.` : ""),
    ),
  ];
}
