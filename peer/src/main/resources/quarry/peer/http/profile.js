// A job's profile as a picture: where its time went, and where its CPU time went.

import { bar, duration, facts, html, note, short, whole } from "./dom.js";

const WAITS = {
  core: "Waited for a core",
  travel: "Travelled",
  data: "Waited for data",
  check: "Waited for checks",
  recovery: "Waited for recovery",
  other: "Other",
};

const cores = (ratio) => `${ratio < 100 ? ratio.toFixed(1) : whole(ratio)}×`;
const size = (bytes) => (bytes < 1e9 ? `${short(bytes / 1e6)} MB` : `${short(bytes / 1e9)} GB`);

/** Each row is a name, seconds and a tone. The bars of one chart share a scale. */
function drawChart(title, rows) {
  const longest = Math.max(1e-6, ...rows.map(([, seconds]) => seconds));
  return html(
    "div",
    {},
    html("h4", {}, title),
    rows.map(([name, seconds, tone]) =>
      html("div", { class: `cost ${tone}` }, html("span", {}, name), bar(seconds / longest), html("b", {}, duration(seconds))),
    ),
  );
}

export function drawProfile(profile) {
  const waits = Object.entries(WAITS).map(([key, name]) => [name, profile.waits_s[key], "waited"]);
  return [
    html("h3", {}, "Profile"),
    facts([
      ["Parallelism", profile.span_s > 0 ? cores(profile.parallelism) : "–"],
      ["Speed-up", cores(profile.speedup)],
      ["Tasks", whole(profile.tasks)],
      ["Longest step", duration(profile.longest_step_s)],
      ["Data moved", size(profile.bytes_moved)],
    ]),
    html(
      "div",
      { class: "costs" },
      drawChart("Time, and the critical path's part in it", [
        ["Elapsed", profile.elapsed_s, "whole"],
        ["Computed (span)", profile.span_s, ""],
        ...waits,
      ]),
      drawChart("CPU time, on all peers", [
        ["In all", profile.total_cpu_s, "whole"],
        ["Work", profile.work_s, ""],
        ["Checks", profile.checks_s, "whole"],
        ["Cancelled speculation", profile.cancelled_s, "waited"],
        ["Rework", profile.rework_s, "failed"],
        ["Unfinished", profile.unfinished_s, "waited"],
      ]),
    ),
    note("Parallelism is work / span: the cores that the job could use. Speed-up is work / elapsed: those that it did."),
  ];
}
