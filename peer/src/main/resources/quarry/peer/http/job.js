// The chosen job in detail, and its cancellation.

import { call } from "./api.js";
import { bar, button, byId, duration, facts, failure, html, moment, note, percent, warning, whole } from "./dom.js";
import { drawPartial, partialState } from "./partial.js";
import { drawProfile } from "./profile.js";
import { show } from "./screen.js";
import { drawTrace, traceState } from "./trace.js";
import { drawTree } from "./tree.js";
import { drawValue, valueState } from "./value.js";

/** By job, once it has been sent. Its step is "", "asked" or "sent". */
const cancellations = new Map();
let cancellation = { id: null, step: "", trouble: "" };
let latest = {};

/** Takes a status, or the job's line in the list until there is one. */
export function showJob(job, trouble, refresh) {
  if (job && job.state !== "running") cancellations.delete(job.id);
  if (job?.id !== cancellation.id) {
    cancellation = cancellations.get(job?.id) ?? { id: job?.id, step: "", trouble: "" };
  }
  latest = { job, trouble, refresh };
  redraw();
}

function redraw() {
  const { job, trouble } = latest;
  const hadFocus = byId("job").contains(document.activeElement);
  byId("job").hidden = !job;
  show("job", [job, trouble, cancellation, failedElsewhere(), job && [valueState(job), partialState(job), traceState(job)]], () => job && drawJob(job, trouble));
  // The button that had it has gone.
  if (hadFocus && document.activeElement === document.body) byId("job-heading")?.focus({ preventScroll: true });
}

const failedElsewhere = () => [...cancellations.values()].filter((it) => it.trouble && it !== cancellation);

function drawJob(job, trouble) {
  const isRunning = job.state === "running";
  const hasStatus = "collusion" in job;
  return [
    html(
      "div",
      { id: "job-head" },
      html("span", { class: `badge ${job.state}` }, job.state),
      job.not_final && html("span", { id: "job-not-final", class: "badge running" }, "not final"),
      html("h2", { id: "job-heading", tabindex: -1 }, job.name || job.title),
      isRunning && cancellation.step !== "sent" && button("cancel", "Cancel job", go("asked", "cancel-no"), "failed"),
    ),
    isRunning && cancellation.step && drawConfirmation(),
    html(
      "div",
      { id: "job-about" },
      job.name && html("p", {}, job.title),
      html("p", { class: "note" }, html("code", { id: "job-id" }, job.id)),
      note(settings(job).join(" · ")),
      isRunning && cancellation.trouble && failure(cancellation.trouble),
      failedElsewhere().map((it) => failure(`Job ${it.id.slice(0, 10)}: ${it.trouble}`)),
      trouble && warning(hasStatus ? `This may be out of date: ${trouble}` : trouble),
    ),
    job.provisional_best && html("p", { id: "job-best" }, `Best so far (provisional): ${job.provisional_best}`),
    job.not_final && html("div", { id: "not-final" }, drawNotFinal(job)),
    hasStatus && html("div", { id: `detail-${job.id}` }, isRunning ? drawProgress(job) : drawEnd(job)),
    hasStatus && job.state !== "done" && html("div", { id: "partial" }, drawPartial(job, redraw)),
    job.profile && html("div", { id: "profile" }, drawProfile(job.profile)),
  ];
}

const settings = (job) =>
  [
    `Submitted ${moment(job.submitted)}`,
    job.priority && `priority ${job.priority}`,
    job.memory_mib && `${whole(job.memory_mib)} MiB for a task`,
    job.resumes && `resumes ${job.resumes.slice(0, 10)}`,
  ].filter(Boolean);

const go = (step, focus) => () => {
  Object.assign(cancellation, { step, trouble: "" });
  redraw();
  byId(focus).focus({ preventScroll: true });
};

/** On a row of its own below "Cancel job", which stays where it is: a second tap cannot land on it. */
function drawConfirmation() {
  const controls = {
    asked: [button("cancel-yes", "Yes, cancel it", cancel, "failed"), button("cancel-no", "Keep it running", go("", "cancel"))],
    sent: [note("Cancelling…")],
  };
  return html("div", { id: "job-actions", class: "actions" }, controls[cancellation.step]);
}

async function cancel() {
  const own = Object.assign(cancellation, { step: "sent" });
  cancellations.set(own.id, own);
  redraw();
  try {
    const { state } = await call(`jobs/${own.id}/cancel`, "POST");
    if (state === "running") own.trouble = "The keepers have not decided on the cancellation yet.";
    await latest.refresh();
  } catch (error) {
    own.trouble = `The job may not be cancelled. ${error.message}`;
  }
  own.step = "";
  redraw();
}

const stopperOf = (status) => (status.stopped_by ? ` by the ${status.stopped_by}${status.stop_reason && ` (${status.stop_reason})`}` : "");

function drawEnd(status) {
  if (status.state === "cancelled") return [html("p", { class: "outcome" }, `It was cancelled${stopperOf(status)}. To go on from its finished work: quarry submit --resume ${status.id.slice(0, 10)}`)];
  if (status.convicted) return drawWithheld(status);
  if (status.state === "done") return [...drawValue(status, redraw), note(assuranceOf(status))];
  return [
    drawFailure(status),
    status.assurance && drawTrace(status, redraw),
    note(status.assurance ? `${assuranceOf(status)} To run the failed task on this machine: quarry replay ${status.id.slice(0, 10)}` : "Its keepers ended it."),
  ];
}

function drawNotFinal(job) {
  const status = { ...job, ...job.not_final };
  if (status.convicted) return drawWithheld(status);
  return [
    warning("Not final: the job's keepers cannot decide its end for now. It ends with this outcome when they can, unless it was cancelled."),
    ...("error" in status ? [drawFailure(status)] : drawValue(status, redraw)),
    note(assuranceOf(status)),
  ];
}

const drawWithheld = (status) => [note(assuranceOf(status)), note(`It is withheld. To get it anyway: quarry result --accept-convicted ${status.id.slice(0, 10)}`)];

const drawFailure = (status) => html("pre", { class: "failed", tabindex: 0 }, [status.error, ...status.path].join("\n  in "));

function assuranceOf(status) {
  return status.convicted
    ? `A part of this result may rest on the word of ${status.convicted.join(" and ")} alone, since convicted of a wrong answer. Submit the job again.`
    : status.assurance === "certified"
      ? `Certified: right unless ${status.collusion + 1} members agreed on a lie.`
      : "Audited, not certified.";
}

function drawProgress(status) {
  const progress = status.progress;
  const isMeasured = "fraction_done" in progress;
  return [
    facts([
      ["Elapsed", duration(status.elapsed_s)],
      isMeasured && ["Work done", percent(progress.fraction_done)],
      "left_s" in progress && ["Time left", `about ${duration(progress.left_s)}`],
      ["Tasks done", whole(progress.tasks_done)],
      ["Running", whole(progress.running)],
      ["Ready", whole(progress.ready)],
      ["Waiting", whole(progress.waiting)],
      ["Peers at work", whole(progress.peers_at_work)],
      ["Last progress", progress.since_progress_s < 1 ? "just now" : `${duration(progress.since_progress_s)} ago`],
    ]),
    isMeasured && bar(progress.fraction_done),
    progress.no_estimate_because && note(`The time left is unknown, as ${progress.no_estimate_because}.`),
    progress.wait_reason && warning(`Waiting: ${progress.wait_reason}`),
    progress.slow_reason && warning(`It is slow, as ${progress.slow_reason}.`),
    html("div", { id: "job-tree" }, drawTree(status)),
  ];
}
