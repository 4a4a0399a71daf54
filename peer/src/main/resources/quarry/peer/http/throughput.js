// Throughput over time. No peer collects this, so the page works it out from the counts it polls.

import { byId, duration, short, svg } from "./dom.js";
import { show } from "./screen.js";

const SHORTEST_SPAN_MS = 30000;
const LONGEST_SPAN_MS = 600000;

/** Counts arrive in bursts, as they travel up the loans. */
const SMOOTHING_MS = 4000;

const [HEIGHT, LEFT, TOP, BOTTOM] = [150, 44, 8, 20];

class Series {
  points = [];
  #highest = new Map();
  #total = 0;

  /** Takes the running totals by source. A source's first total is its base, not its rate. */
  add(totals) {
    const timeMs = Date.now();
    for (const [source, total] of totals) {
      const before = this.#highest.get(source) ?? total;
      this.#total += Math.max(0, total - before);
      totals.set(source, Math.max(total, before));
    }
    this.#highest = totals;
    const base = this.points.findLast((it) => timeMs - it.timeMs >= SMOOTHING_MS) ?? this.points[0];
    const spanMs = base ? timeMs - base.timeMs : 0;
    const rate = spanMs > 500 ? (1000 * (this.#total - base.total)) / spanMs : null;
    this.points = this.points.filter((it) => timeMs - it.timeMs < LONGEST_SPAN_MS);
    this.points.push({ timeMs, total: this.#total, rate });
    return rate;
  }
}

// The chart is of CPU time, since one job's tasks can be a thousand times shorter than another's.
const series = { jobs: new Series(), here: new Series() };
const tasks = new Series();

export function recordJobs(statuses) {
  const totals = (name) => new Map(statuses.map((status) => [status.id, status.progress[name]]));
  const rate = tasks.add(totals("tasks_done"));
  show("rate", rate === null ? "–" : short(rate));
  series.jobs.add(totals("cpu_s"));
  draw();
}

export function recordMachine(machine) {
  series.here.add(new Map([[machine.key, machine.cpu_s]]));
  draw();
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((it) => it * power >= value);
}

function draw() {
  const lines = Object.entries(series).map(([name, it]) => [name, it.points.filter((p) => p.rate !== null)]);
  const all = lines.flatMap(([, points]) => points);
  const nowMs = Date.now();
  const width = byId("throughput").clientWidth;
  const spanMs = Math.max(SHORTEST_SPAN_MS, ...all.map((point) => nowMs - point.timeMs));
  const top = roundUp(Math.max(2, ...all.map((point) => point.rate)));
  const x = (timeMs) => width - ((width - LEFT) * (nowMs - timeMs)) / spanMs;
  const y = (rate) => HEIGHT - BOTTOM - ((HEIGHT - BOTTOM - TOP) * rate) / top;
  const label = (text, at) => svg("text", { class: "note", "text-anchor": "end", ...at }, text);
  const axes = [0, top / 2, top].flatMap((rate) => [
    svg("line", { x1: LEFT, x2: width, y1: y(rate), y2: y(rate) }),
    label(short(rate), { x: LEFT - 8, y: y(rate) + 4 }),
  ]);
  const curves = lines
    .filter(([, points]) => points.length)
    .map(([name, points]) => {
      const d = `M${points.map((point) => `${x(point.timeMs)} ${y(point.rate)}`).join("L")}`;
      const area = svg("path", { class: "area", d: `${d}V${y(0)}H${x(points[0].timeMs)}z` });
      return svg("g", { class: name }, area, svg("path", { class: "line", d }));
    });
  byId("throughput").replaceChildren(
    svg(
      "svg",
      { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": "Throughput" },
      axes,
      curves,
      label(`${duration(spanMs / 1000)} ago`, { x: LEFT, y: HEIGHT - 3, "text-anchor": "start" }),
      label("now", { x: width, y: HEIGHT - 3 }),
    ),
  );
}
