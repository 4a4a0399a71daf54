// A job's value, to read and to download. It stays text, since JavaScript would round large integers.

import { request } from "./api.js";
import { button, failure, html, note, whole } from "./dom.js";

/** A browser takes seconds to lay out more. */
const MAX_CHARS = 200000;
const PATIENCE_MS = 3600000;

/** Of the chosen job only. */
let value = { id: null };

function own(job) {
  const isFinal = !job.not_final;
  if (value.id !== job.id || value.isFinal !== isFinal) value = { id: job.id, isFinal, text: null, isWhole: false, busy: "", trouble: "" };
  return value;
}

/** Differs whenever the value would be drawn differently. */
export const valueState = (job) => ({ ...own(job), text: value.text?.length });

async function read(state, response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part; text.length <= MAX_CHARS && !(part = await reader.read()).done; ) text += part.value;
  await reader.cancel();
  state.isWhole = text.length <= MAX_CHARS;
  state.text = text.slice(0, MAX_CHARS).trimEnd();
}

async function download(state, response) {
  const href = URL.createObjectURL(await response.blob());
  const mark = response.status === 200 ? "" : ".not-final";
  html("a", { href, download: `quarry-${state.id.slice(0, 10)}${mark}.json` }).click();
  setTimeout(URL.revokeObjectURL, 60000, href);
}

/** A space after each comma outside a string lets lines break between numbers. */
const spaced = (json) => json.replace(/("(?:[^"\\]|\\.)*"?)|,/g, (_, string) => string ?? ", ");

/** The text of a JSON string that may be cut short, even within an escape. */
function unquoted(json) {
  const sound = json.slice(1).replace(/\\(?:u[\da-f]{4}|["\\/bfnrt])|(\\.*$|"$)/gis, (escape, rest) => (rest ? "" : escape));
  return JSON.parse(`"${sound}"`);
}

export function drawValue(status, redraw) {
  const state = own(status);
  const fetchTo = (use) => async () => {
    if (state.busy) return;
    Object.assign(state, { busy: "Fetching the value…", trouble: "" });
    redraw();
    try {
      await use(state, await request(`jobs/${state.id}/value?not_final=${!state.isFinal}`, "GET", AbortSignal.timeout(PATIENCE_MS)));
    } catch (error) {
      state.trouble = `The value did not arrive: ${error.message}`;
    }
    state.busy = "";
    redraw();
  };
  const text = state.text ?? status.preview;
  const isWhole = state.isWhole || status.preview_is_whole;
  return [
    html("pre", { id: "value", tabindex: 0 }, text.startsWith('"') ? unquoted(text) : spaced(text)),
    html(
      "div",
      { id: "value-actions", class: "actions" },
      !isWhole && state.text === null && button("read", "Read it", fetchTo(read)),
      button("download", "Download as JSON", fetchTo(download)),
      !isWhole && state.text !== null && note(`These are its first ${whole(MAX_CHARS)} characters.`),
      state.busy && note(state.busy),
      state.trouble && failure(state.trouble),
    ),
  ];
}
