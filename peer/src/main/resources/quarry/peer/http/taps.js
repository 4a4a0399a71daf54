// The second tap of a double tap was aimed before the first took effect. So it does not count if
// the button under it has appeared, moved or changed its words since.

const DOUBLE_TAP_MS = 1000;
const SLIP_PX = 120;

let first = { atMs: -Infinity };

function lookOf(button) {
  const { x, y } = button.getBoundingClientRect();
  return `${Math.round(x)} ${Math.round(y)} ${button.textContent}`;
}

function screen(event) {
  const isByKeyboard = event.detail === 0;
  if (isByKeyboard) return;
  const { timeStamp: atMs, clientX: x, clientY: y } = event;
  const button = event.target.closest("button");
  const isSecond = atMs - first.atMs < DOUBLE_TAP_MS && Math.hypot(x - first.x, y - first.y) < SLIP_PX;
  if (isSecond && button && first.looks.get(button) !== lookOf(button)) {
    event.preventDefault();
    event.stopPropagation();
  } else if (button && !(isSecond && button === first.button)) {
    const looks = new Map([...document.querySelectorAll("button")].map((it) => [it, lookOf(it)]));
    first = { atMs, x, y, button, looks };
  }
}

addEventListener("click", screen, { capture: true });
