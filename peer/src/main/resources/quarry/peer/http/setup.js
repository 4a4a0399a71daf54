// The page of a machine with no peer: it takes the invitation, and starts the service.

import { call, request } from "./api.js";
import { byId, failure, html, note, warning } from "./dom.js";
import { show } from "./screen.js";

const START_PATIENCE_MS = 180000;

/** The server ends once no page asks. */
const ASK_EVERY_MS = 5000;

const STATES = {
  new: {
    heading: "Volunteer this machine",
    action: "Join and start",
    about: [
      "Researchers' jobs will run here in a sandbox, whenever you are logged in. They get a quarter of the cores, and none on battery or while your own programs are busy.",
      "You can pause it or change its limits at any time. It updates itself to the releases that your operator signs, so use only an invitation from someone you trust.",
    ],
  },
  stopped: {
    heading: "Quarry Commons is stopped",
    action: "Start",
    about: ["This machine has joined, and gives nothing at present. To start it, you need no invitation unless you were sent a new one."],
  },
  running: {
    heading: "Quarry Commons is already running",
    action: "Restart from this copy",
    about: ["If you have unpacked a newer release or moved the folder, restart it from here. Your membership and limits stay."],
  },
};

let isStarting = false;

const pageLink = (page, kind) => html("a", { id: "to-page", class: `action ${kind}`, href: page }, "Show this machine");

function draw(machine) {
  const { heading, action, about } = STATES[machine.state];
  if (byId("setup").hidden) byId("invitation").open = machine.state === "new";
  byId("setup").hidden = false;
  show("heading", heading);
  show("start", action);
  show("about", machine, () => [
    about.map((text) => html("p", {}, text)),
    machine.start_failure && warning(`It could not start: ${machine.start_failure}`),
    machine.page && pageLink(machine.page, ""),
  ]);
}

async function refresh() {
  const machine = await call("setup").catch((error) => ({ trouble: error.message }));
  if (isStarting) return;
  show("trouble", machine.trouble ?? "");
  byId("trouble").hidden = !machine.trouble;
  if (!machine.trouble) draw(machine);
}

async function start() {
  isStarting = byId("start").disabled = true;
  show("outcome", "Starting. This can take a minute…", note);
  try {
    const invitation = byId("file").files[0] ?? byId("pasted").value.trim();
    const reply = await request("setup", "POST", AbortSignal.timeout(START_PATIENCE_MS), invitation);
    const { page, shortcut } = await reply.json();
    clearInterval(asking);
    byId("setup").remove();
    byId("done").hidden = false;
    show("done", page, () => [
      html("h2", {}, "This machine is volunteering"),
      html("p", {}, "It starts by itself whenever you log in. Keep the folder that you unpacked where it is."),
      html("p", {}, shortcut),
      pageLink(page, "main"),
    ]);
    byId("to-page").focus();
  } catch (error) {
    isStarting = byId("start").disabled = false;
    show("outcome", `It has not started: ${error.message}`, failure);
  }
}

// Only the invitation that was given last counts.
byId("file").addEventListener("change", () => (byId("pasted").value = ""));
byId("pasted").addEventListener("input", () => (byId("file").value = ""));
byId("start").addEventListener("click", start);
const asking = setInterval(refresh, ASK_EVERY_MS);
refresh();
