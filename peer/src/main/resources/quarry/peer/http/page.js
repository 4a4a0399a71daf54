// Polls the peer while the page is visible. Each part has its own loop, so a slow one holds up no other.

import { call } from "./api.js";
import { findPeers, showGrid, toggleOffline } from "./campuses.js";
import { byId } from "./dom.js";
import { listPeriodMs, refreshList, refreshStatuses } from "./jobs.js";
import { startLimits } from "./limits.js";
import { maySubmit, showMachine, togglePause } from "./machine.js";
import { showOverview } from "./overview.js";
import { field, show } from "./screen.js";
import "./taps.js";
import { showUsage } from "./usage.js";

const troubles = new Map();

async function attempt(action) {
  try {
    await action();
    troubles.delete(action);
  } catch (error) {
    troubles.set(action, error.message);
  }
  const [trouble] = troubles.values();
  show("trouble", trouble ? `This page is not up to date. ${trouble}` : "");
  byId("trouble").hidden = !trouble;
  show("link", trouble ? "not live" : "live");
  byId("link").classList.toggle("failed", Boolean(trouble));
}

async function every(periodMs, action) {
  if (!document.hidden) await attempt(action);
  setTimeout(every, periodMs(), periodMs, action);
}

byId("pause").addEventListener("click", togglePause);
byId("look").addEventListener("click", showOverview);
byId("survey").addEventListener("click", showUsage);
startLimits(showMachine);
byId("offline").addEventListener("click", () => {
  toggleOffline();
  attempt(findPeers);
});
field("search", () => attempt(findPeers));
every(() => 2000, findPeers);
every(() => 2000, async () => showGrid(await call("grid")));
every(() => 1000, async () => showMachine(await call("machine")));
// The list comes from other machines, and a volunteer has no jobs.
every(listPeriodMs, () => maySubmit() !== false && refreshList());
every(() => 1000, refreshStatuses);
