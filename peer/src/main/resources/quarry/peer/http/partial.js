// The finished parts of the chosen job's top join, read when the user asks.

import { request } from "./api.js";
import { button, failure, html, note, whole } from "./dom.js";

const PAGE = 200;
const MAX_CHARS = 300;
const PATIENCE_MS = 120000;

let partial = { id: null };

/** Differs whenever the parts would be drawn differently. */
export function partialState(job) {
  if (partial.id !== job.id) partial = { id: job.id, offset: 0, page: null, busy: false, trouble: "" };
  return partial;
}

/** JavaScript would round large integers. */
const exact = (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value);

/** It would also sort keys that are whole numbers, so they pass through it with one more underscore. */
const masked = (json) => json.replace(/([{,]")(_*\d+":)/g, "$1_$2");
const unmasked = (json) => json.replace(/([{,]")_(_*\d+":)/g, "$1$2");

function lineOf({ index, value }) {
  const text = unmasked(JSON.stringify(value));
  return `${index.rawJSON}: ${text.length > MAX_CHARS ? `${text.slice(0, MAX_CHARS)}…` : text}`;
}

async function read(id, offset) {
  const response = await request(`jobs/${id}/partial?offset=${offset}&limit=${PAGE}`, "GET", AbortSignal.timeout(PATIENCE_MS));
  const { total, assurance, parts } = JSON.parse(masked(await response.text()), exact);
  return { total: total && Number(total.rawJSON), assurance, lines: parts.map(lineOf) };
}

function summary({ offset, page }) {
  if (!page.total) return "No parts are certified yet. Only a job whose root task returns Step.all has parts.";
  const last = Math.min(offset + PAGE, page.total) - 1;
  return `Of parts ${whole(offset)} to ${whole(last)}, ${whole(page.lines.length)} are finished and ${page.assurance}. The job has ${whole(page.total)}.`;
}

export function drawPartial(job, redraw) {
  const state = partialState(job);
  const readFrom = (offset) => async () => {
    if (state.busy) return;
    Object.assign(state, { busy: true, trouble: "" });
    redraw();
    try {
      Object.assign(state, { page: await read(state.id, offset), offset });
    } catch (error) {
      state.trouble = `The parts did not arrive: ${error.message}`;
    }
    state.busy = false;
    redraw();
  };
  const { page, offset } = state;
  return [
    page && note(summary(state)),
    page?.lines.length > 0 && html("pre", { id: "parts", tabindex: 0 }, page.lines.join("\n")),
    html(
      "div",
      { id: "parts-actions", class: "actions" },
      button("read-parts", page ? "Read again" : "Read the finished parts", readFrom(offset)),
      offset > 0 && button("earlier-parts", "Earlier", readFrom(offset - PAGE)),
      page?.total > offset + PAGE && button("later-parts", "Later", readFrom(offset + PAGE)),
      state.busy && note("Reading…"),
      state.trouble && failure(state.trouble),
    ),
  ];
}
