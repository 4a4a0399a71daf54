// Puts elements on the screen, so that focus, scrolling and selected text outlast updates and reloads.

import { byId } from "./dom.js";

const shown = new Map();
let focusOwed = sessionStorage.getItem("focus");

addEventListener("focusin", () => (focusOwed = null));
addEventListener("pagehide", () => sessionStorage.setItem("focus", document.activeElement?.id ?? ""));

function update(old, fresh) {
  if (old instanceof Text) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (value === old.getAttribute(name)) continue;
    if (value === null) old.removeAttribute(name);
    else if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  patch(old, [...fresh.childNodes]);
}

/** Keeps each child that is still wanted: by its ID, or else by its place. */
function patch(parent, wanted) {
  const ids = new Set(wanted.map((node) => node.id));
  [...parent.children].filter((it) => it.id && !ids.has(it.id)).forEach((it) => it.remove());
  const named = new Map([...parent.children].map((it) => [it.id, it]));
  wanted.forEach((fresh, i) => {
    const present = parent.childNodes[i] ?? null;
    const old = fresh.id ? named.get(fresh.id) : !present?.id && present?.nodeName === fresh.nodeName && present;
    if (old) update(old, fresh);
    if (!old || old !== present) parent.insertBefore(old || fresh, present);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

/** Draws the data into the element with this ID, unless it shows that data already. */
export function show(id, data, draw = (text) => text) {
  const signature = JSON.stringify(data);
  if (shown.get(id) === signature) return;
  shown.set(id, signature);
  const focused = focusOwed || document.activeElement?.id;
  const nodes = [draw(data)].flat(2).filter(Boolean);
  patch(byId(id), nodes.map((node) => (node instanceof Node ? node : new Text(node))));
  // An element loses the focus when it moves.
  if (focused && document.activeElement === document.body) byId(focused)?.focus({ preventScroll: true });
}

/** Has a field keep its value through a reload, and calls back when the user changes it. */
export function field(id, changed) {
  const element = byId(id);
  element.value = sessionStorage.getItem(id) ?? element.value;
  for (const event of ["input", "change"]) {
    element.addEventListener(event, () => {
      if (sessionStorage.getItem(id) === element.value) return;
      sessionStorage.setItem(id, element.value);
      changed();
    });
  }
}
