// A failure's lines and causes. The peer finds them by running the task again, so each is asked for once.

import { request } from "./api.js";
import { html, note } from "./dom.js";

const PATIENCE_MS = 90000;
const traces = new Map();

export const traceState = (job) => traces.get(job.id);

async function load(id, redraw) {
  traces.set(id, { note: "Running the failed task here, to find its line…" });
  try {
    const reply = await request(`jobs/${id}/trace`, "POST", AbortSignal.timeout(PATIENCE_MS));
    traces.set(id, await reply.json());
  } catch (error) {
    traces.set(id, { note: `Its line was not found: ${error.message}` });
  }
  redraw();
}

export function drawTrace(job, redraw) {
  if (!traces.has(job.id)) load(job.id, redraw);
  const found = traceState(job);
  return found.note ? note(found.note) : found.trace && html("pre", { id: "trace", class: "failed", tabindex: 0 }, found.trace);
}
