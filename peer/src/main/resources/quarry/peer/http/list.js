// The list of jobs: those that run first, then the newest, narrowed by a search and a state.

import { button, byId, count, html, moment, note, whole } from "./dom.js";
import { field, show } from "./screen.js";

const ROWS_AT_A_TIME = 100;
const KEYS = { ArrowDown: "nextElementSibling", ArrowUp: "previousElementSibling" };
let rows = ROWS_AT_A_TIME;
let choose;
let redraw;

export function startList(onChoice, onChange) {
  [choose, redraw] = [onChoice, onChange];
  field("job-search", redraw);
  field("job-state", redraw);
  byId("jobs").addEventListener("keydown", (event) => {
    if (event.key in KEYS) {
      event.preventDefault();
      event.target[KEYS[event.key]]?.focus();
    }
  });
}

function matching(jobs) {
  const words = byId("job-search").value.toLowerCase().split(/\s+/).filter(Boolean);
  const state = byId("job-state").value;
  return jobs.filter((job) => {
    const text = `${job.name} ${job.title}`.toLowerCase();
    // A short number is far more likely part of a name than the start of an ID.
    const fits = (word) => text.includes(word) || (word.length >= 4 && job.id.startsWith(word));
    return (!state || job.state === state) && words.every(fits);
  });
}

export function showList(jobs, chosenId) {
  const found = matching(jobs).sort((a, b) => (b.state === "running") - (a.state === "running"));
  const visible = found.filter((job, i) => i < rows || job.id === chosenId);
  const all = count(jobs.length, "job");
  const left = found.length - visible.length;
  const empty = jobs.length ? "No job matches." : "No jobs yet. Try: quarry submit examples/Queens.java -- 15";
  // Tab stops at one row, and the arrow keys reach the others.
  const stop = visible.find((job) => job.id === chosenId) ?? visible[0];
  show("jobs-note", found.length < jobs.length ? `${whole(found.length)} of ${all}` : all);
  show("jobs", [visible, chosenId, left, empty], () => [
    visible.map((job) => drawRow(job, job.id === chosenId, job === stop)),
    left > 0 && button("more-jobs", `Show more (${whole(left)} left)`, showMore),
    !found.length && note(empty),
  ]);
}

function showMore() {
  rows += ROWS_AT_A_TIME;
  redraw();
}

function drawRow(job, isChosen, isStop) {
  return html(
    "button",
    { id: `job-${job.id}`, class: "job-row", "aria-pressed": isChosen, tabindex: isStop ? 0 : -1, onclick: () => choose(job.id) },
    html("span", { class: `badge ${job.state}` }, job.state),
    html("span", { class: "job-name" }, html("b", {}, job.name || job.title), job.name && html("small", {}, job.title)),
    html("small", { class: "job-when" }, html("code", {}, job.id.slice(0, 8)), ` ${moment(job.submitted)}`),
  );
}
