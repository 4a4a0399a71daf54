// The grid's work by researcher and campus. It asks many peers, so it is fetched only on request.

import { call } from "./api.js";
import { clip, html, note, whole } from "./dom.js";
import { show } from "./screen.js";

const MAX_ROWS = 12;

function drawRows(heading, seconds) {
  const rows = Object.entries(seconds).sort((a, b) => b[1] - a[1]);
  return [
    html("p", {}, html("b", {}, heading)),
    ...rows.slice(0, MAX_ROWS).map(([name, used]) => html("div", { class: "row" }, clip(name), note(`${(used / 3600).toFixed(2)} CPU hours`))),
    rows.length > MAX_ROWS && note(`and ${whole(rows.length - MAX_ROWS)} more, which quarry usage lists`),
  ];
}

export async function showUsage() {
  show("usage", "Asking the peers…", note);
  try {
    show("usage", await call("usage"), (usage) => [
      drawRows("For researchers", usage.cpu_s_by_researcher),
      drawRows("On campuses", usage.cpu_s_by_campus),
      note(usage.note),
    ]);
  } catch (error) {
    show("usage", error.message, note);
  }
}
