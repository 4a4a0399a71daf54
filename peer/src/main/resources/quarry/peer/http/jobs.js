// What the page knows of the member's jobs, which one is chosen, and the totals over those that run.

import { call } from "./api.js";
import { byId, count, whole } from "./dom.js";
import { showJob } from "./job.js";
import { showList, startList } from "./list.js";
import { show } from "./screen.js";
import { recordJobs } from "./throughput.js";

const PAGE_SIZE = 10000;

/** Each status costs the grid a question to the job's keepers, so many jobs take turns. */
const ASKED_AT_ONCE = 8;

/** An end never changes, but a member whose word it rests on may be convicted later. */
const ENDED_PERIOD_MS = 10000;

/** By ID: the latest status, when it was asked for, and why that failed. */
const known = new Map();
let jobs = null;
let chosenId = sessionStorage.getItem("job");

const stateOf = (job) => (job.state === "running" ? (known.get(job.id)?.status?.state ?? job.state) : job.state);
const running = () => jobs.filter((job) => stateOf(job) === "running");
const progressOf = (job) => known.get(job.id)?.status?.progress;

/** Other people's machines read the whole list for each request, so a long one is asked for seldom. */
export const listPeriodMs = () => 2000 + 10 * (jobs?.length ?? 0);

export async function refreshList() {
  const listed = new Map();
  for (let offset = 0, total = 1; offset < total; offset += PAGE_SIZE) {
    const page = await call(`jobs?offset=${offset}&limit=${PAGE_SIZE}`);
    page.jobs.forEach((job) => listed.set(job.id, job));
    total = page.total;
  }
  const isFirst = jobs === null;
  jobs = [...listed.values()];
  [...known.keys()].filter((id) => !listed.has(id) && id !== chosenId).forEach((id) => known.delete(id));
  // From then on only the user changes the choice, whatever becomes of the job.
  if (!listed.has(chosenId) && !known.has(chosenId)) remember((running()[0] ?? jobs[0])?.id ?? "");
  draw();
  if (isFirst) await refreshStatuses();
}

export async function refreshStatuses() {
  if (jobs === null) return;
  const askedMs = (job) => known.get(job.id)?.askedMs ?? 0;
  const longestUnasked = running().sort((a, b) => askedMs(a) - askedMs(b));
  const ids = new Set(longestUnasked.slice(0, ASKED_AT_ONCE).map((job) => job.id));
  if (chosenId) ids.add(chosenId);
  await Promise.all([...ids].map(refreshStatus));
  recordJobs(running().filter(progressOf).map((job) => known.get(job.id).status));
}

async function refreshStatus(id) {
  if (!known.has(id)) known.set(id, { status: null, trouble: "" });
  const entry = known.get(id);
  const hasEnded = () => entry.status && entry.status.state !== "running";
  if (hasEnded() && Date.now() - entry.askedMs < ENDED_PERIOD_MS) return;
  entry.askedMs = Date.now();
  try {
    const status = await call(`jobs/${id}`);
    // Answers can overtake each other.
    if (!hasEnded() || status.state !== "running") entry.status = status;
    entry.trouble = "";
  } catch (error) {
    entry.trouble = error.message;
  }
  draw();
}

function remember(id) {
  chosenId = id;
  sessionStorage.setItem("job", id);
}

function choose(id) {
  remember(id);
  draw();
  byId("job-heading").scrollIntoView({ block: "nearest" });
  refreshStatus(id);
}

function draw() {
  if (jobs === null) return;
  const all = running();
  const heard = all.filter((job) => progressOf(job) && !known.get(job.id).trouble);
  const text = count(all.length, "running job");
  show("running-count", whole(heard.reduce((sum, job) => sum + progressOf(job).running, 0)));
  show("job-count", heard.length < all.length ? `in ${whole(heard.length)} of ${text}` : `in ${text}`);
  show("recovery-count", whole(heard.reduce((sum, job) => sum + progressOf(job).recoveries, 0)));
  showList(jobs.map((job) => ({ ...job, state: stateOf(job) })), chosenId);
  const { status, trouble } = known.get(chosenId) ?? {};
  showJob(status ?? jobs.find((job) => job.id === chosenId), trouble, () => refreshStatus(chosenId));
}

startList(choose, draw);
