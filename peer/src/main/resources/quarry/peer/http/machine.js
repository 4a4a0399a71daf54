// This machine's share, and its pause button.

import { call } from "./api.js";
import { bar, byId, clip, duration, facts, failure, html, note, short, warning, whole } from "./dom.js";
import { show } from "./screen.js";
import { recordMachine } from "./throughput.js";

const MAX_RESEARCHERS = 5;
let isPaused = false;

/** A failure stays on show until the next try, since the machine goes on as it was. */
export async function togglePause() {
  const verb = isPaused ? "resume" : "pause";
  show("pause-trouble", "");
  try {
    showMachine(await call(`machine/${verb}`, "POST"));
  } catch (error) {
    show("pause-trouble", `Could not ${verb}. ${error.message}`, failure);
  }
}

export function showMachine(machine) {
  isPaused = machine.paused;
  byId("pause").disabled = false;
  show("pause", isPaused ? "Resume" : "Pause");
  recordMachine(machine);
  const given = Object.entries(machine.cpu_s_by_researcher).sort((a, b) => b[1] - a[1]);
  show("machine", { ...machine, updated_ms: 0, bytes_today: 0 }, () => [
    html("p", { class: "clip" }, `${machine.owner}, ${machine.campus}`),
    machine.idle_because && warning(`Taking no work: ${machine.idle_because}`),
    ...machine.warnings.map(warning),
    facts([
      ["Cores busy", `${machine.running} of ${machine.slots}`],
      ["CPU given", duration(machine.cpu_s)],
      ["Tasks run", short(machine.tasks_done)],
      ["Recoveries", whole(machine.recoveries)],
    ]),
    ...given
      .slice(0, MAX_RESEARCHERS)
      .map(([name, cpuS]) =>
        html("div", { class: "row" }, clip(`for ${name}`), bar(cpuS / machine.cpu_s), note(duration(cpuS))),
      ),
  ]);
}
