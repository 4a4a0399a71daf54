// The whole grid's cores, running jobs and alarms. It asks many peers, so it is fetched only on request.

import { call } from "./api.js";
import { button, clip, count, facts, html, moment, note, warning, whole } from "./dom.js";
import { show } from "./screen.js";

const FIRST_JOBS = 10;

function drawJob(job) {
  return html(
    "div",
    { class: "entry" },
    html("div", { class: "row" }, html("b", { class: "clip" }, job.researcher), clip(job.name || job.title), html("span", {}, count(job.cores, "core"))),
    html("p", { class: "note" }, html("code", {}, job.id.slice(0, 10)), ` since ${moment(job.submitted)}`, !job.confirmed && "; too few keepers name it, so it may have ended"),
    job.wait_reason && warning(`Waiting: ${job.wait_reason}`),
  );
}

function drawAlarm(alarm) {
  return html(
    "div",
    { class: "entry" },
    html("div", { class: "row" }, html("b", { class: "clip" }, alarm.name), note(moment(alarm.last)), html("span", {}, count(alarm.machines, "machine"))),
    note(`${alarm.meaning} Raised by ${alarm.peers.join(", ")}.`),
  );
}

function draw(overview, limit) {
  const { cores, jobs, alarms } = overview;
  show("overview", [overview, limit], () => [
    facts([
      ["Cores at work", whole(cores.working)],
      ["Idle", whole(cores.idle)],
      ["Paused", whole(cores.paused)],
    ]),
    html("h3", {}, count(jobs.length, "running job")),
    ...jobs.slice(0, limit).map(drawJob),
    jobs.length > limit && button("all-jobs", "Show all", () => draw(overview, jobs.length)),
    jobs.length > 0 && note("A job's cores leave out its checks. The operator cancels one with: quarry stop ID --reason TEXT"),
    html("h3", {}, count(alarms.length, "alarm")),
    ...alarms.map(drawAlarm),
    note(overview.note),
  ]);
}

export async function showOverview() {
  show("overview", "Asking the peers…", note);
  try {
    draw(await call("overview"), FIRST_JOBS);
  } catch (error) {
    show("overview", error.message, note);
  }
}
