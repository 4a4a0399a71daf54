// Builds elements. Every string becomes a text node, so nothing that a user wrote is ever markup.

const SVG = "http://www.w3.org/2000/svg";
const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") {
      // The content security policy refuses style attributes, but not the object model.
      Object.entries(value).forEach(([property, it]) => element.style.setProperty(property, it));
    } else if (name === "onclick") {
      element.onclick = value;
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);

export const byId = (id) => document.getElementById(id);

export const button = (id, text, onclick, kind = "") =>
  html("button", { id, type: "button", class: `action ${kind}`, onclick }, text);

export const note = (text) => html("p", { class: "note" }, text);
export const warning = (text) => html("p", { class: "warning" }, text);
export const failure = (text) => html("p", { class: "failure", role: "alert" }, text);
export const clip = (text, kind = "") => html("span", { class: `clip ${kind}`, title: text }, text);
export const bar = (share) =>
  html("div", { class: "bar" }, html("i", { style: { width: `${100 * share}%` } }));

export const facts = (pairs) =>
  html(
    "dl",
    { class: "facts" },
    pairs.filter(Boolean).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))),
  );

export const whole = (number) => WHOLE.format(number);
export const short = (number) => SHORT.format(number);
export const percent = (share) => `${Math.floor(100 * share)}%`;
export const count = (number, noun, plural = `${noun}s`) =>
  `${whole(number)} ${number === 1 ? noun : plural}`;

export function duration(seconds) {
  if (seconds < 0.9995) return seconds > 0 ? `${SHORT.format(1000 * seconds)} ms` : "0 s";
  if (seconds < 120) return `${seconds < 10 ? seconds.toFixed(1) : whole(seconds)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(seconds < 600 ? 1 : 0)} min` : `${SHORT.format(seconds / 3600)} h`;
}

export const moment = (iso) =>
  new Date(iso).toLocaleString([], { month: "short", day: "numeric", hour: "numeric", minute: "2-digit" });
