// This machine: what it is doing and for whom, what it has given, and its pause button.

import { call } from "./api.js";
import { bar, byId, clip, count, duration, facts, failure, html, note, warning, whole } from "./dom.js";
import { showLimits } from "./limits.js";
import { show } from "./screen.js";
import { recordMachine } from "./throughput.js";

const MAX_RESEARCHERS = 5;
const NAMES = new Intl.ListFormat("en");
let latest = null;

/** Null until the peer has said. */
export const maySubmit = () => latest?.may_submit ?? null;

/** A failure stays on show until the next try, since the machine goes on as it was. */
export async function togglePause() {
  const verb = latest.paused ? "resume" : "pause";
  show("pause-trouble", "");
  try {
    showMachine(await call(`machine/${verb}`, "POST"));
  } catch (error) {
    show("pause-trouble", `Could not ${verb}. ${error.message}`, failure);
  }
}

function doing(machine) {
  if (machine.idle_because) return `Taking no work: ${machine.idle_because.replace("`quarry resume`", "you resume")}`;
  if (machine.paused) return "Pausing…";
  const cores = count(machine.slots, "core") + (machine.yields_to_user ? " while you use the machine" : "");
  if (machine.working_for.length) {
    return `Working for ${NAMES.format(machine.working_for)}, on ${Math.min(machine.running, machine.slots)} of ${cores}`;
  }
  return machine.peers_alive > 1 ? `Waiting for work, with ${cores} on offer` : "Looking for other peers";
}

export function showMachine(machine) {
  if (!latest) byId("limits").open = !machine.may_submit;
  latest = machine;
  document.body.classList.toggle("volunteer", !machine.may_submit);
  byId("pause").disabled = false;
  show("pause", machine.paused ? "Resume" : "Pause");
  recordMachine(machine);
  showLimits(machine.limits);
  const given = Object.entries(machine.cpu_s_by_researcher).sort((a, b) => b[1] - a[1]);
  show("machine", { ...machine, updated_ms: 0 }, () => [
    html(
      "div",
      {},
      html("p", { id: "doing" }, doing(machine)),
      html("p", { class: "clip note" }, `${machine.owner}, ${machine.campus}`),
      machine.warnings.map(warning),
      facts([
        ["CPU given", duration(machine.cpu_s)],
        ["Tasks run or checked", whole(machine.tasks_done)],
        ["Traffic today", `${whole(machine.bytes_today / 2 ** 20)} MB`],
      ]),
    ),
    html(
      "div",
      {},
      given
        .slice(0, MAX_RESEARCHERS)
        .map(([name, cpuS]) =>
          html("div", { class: "row" }, clip(`for ${name}`), bar(cpuS / machine.cpu_s), note(duration(cpuS))),
        ),
    ),
  ]);
}
