// The volunteer's limits. The peer says which there are, and checks their values.

import { call } from "./api.js";
import { byId, failure, html, note } from "./dom.js";
import { show } from "./screen.js";

const WORDS = {
  cores: ["Cores", "How many work at once"],
  memory_mb: ["Memory, in MB", "For jobs, from the next start"],
  disk_mb: ["Disk, in MB", "For saved jobs and their data"],
  traffic_mb_per_day: ["Traffic, in MB a day", "In and out; “none” for no limit"],
  hours: ["Hours", "Such as 22-7, or “any”"],
  on_battery: ["Work on battery", "Otherwise only when plugged in"],
  on_metered: ["Work on metered networks", "Such as a phone’s hotspot"],
  when_busy: ["Work while I do", "Otherwise it makes way for you"],
  updates: ["Update by itself", "To releases that your operator signs"],
  unconfined: ["Work without confinement", "Less safe: even if this system cannot confine jobs"],
};

/** What the user has changed and not yet saved, which no update overwrites. */
const drafts = new Map();

const fieldOf = (name) => byId(`limit-${name}`);

function drawLimit([name, isSwitch]) {
  const [label, hint] = WORDS[name] ?? [name];
  return html(
    "label",
    { class: "limit" },
    html("span", {}, label, html("small", {}, hint)),
    html("input", { id: `limit-${name}`, name, type: isSwitch ? "checkbox" : "text", autocomplete: "off" }),
  );
}

export function showLimits(limits) {
  const kinds = Object.entries(limits).map(([name, value]) => [name, typeof value === "boolean"]);
  show("limit-fields", kinds, () => kinds.map(drawLimit));
  for (const [name, isSwitch] of kinds.filter(([name]) => !drafts.has(name))) {
    fieldOf(name)[isSwitch ? "checked" : "value"] = limits[name];
  }
}

async function save(saved) {
  const sent = [...drafts];
  try {
    // A semicolon would begin another setting.
    const [odd] = sent.find(([, value]) => String(value).includes(";")) ?? [];
    if (odd) throw new Error(`${odd} cannot have a semicolon`);
    const query = new URLSearchParams({ set: sent.map((it) => it.join("=")).join(";") });
    const machine = await call(`machine/limits?${query}`, "POST");
    sent.filter(([name, value]) => drafts.get(name) === value).forEach(([name]) => drafts.delete(name));
    byId("save-limits").disabled = !drafts.size;
    if (!drafts.size) show("limits-outcome", "Saved.", note);
    saved(machine);
  } catch (error) {
    const reason = error.message.replace(/^\w+/, (name) => (WORDS[name] ? `“${WORDS[name][0]}”` : name));
    show("limits-outcome", `Not saved. ${reason}`, failure);
  }
}

export function startLimits(saved) {
  byId("limit-form").addEventListener("input", ({ target }) => {
    drafts.set(target.name, target.type === "checkbox" ? target.checked : target.value);
    byId("save-limits").disabled = false;
    show("limits-outcome", "Not saved yet.", note);
  });
  byId("limit-form").addEventListener("submit", (event) => {
    event.preventDefault();
    save(saved);
  });
}
