"""The judge notices each planted violation, and passes the like records that keep the promises."""

import unittest

from audit.promises import plants as p
from audit.promises.judge import RULES, Event, judge

KEPT: dict[str, list[Event]] = {
    "plain": [p.SAVED | dict(t1=10), p.RUNNING, p.DONE, p.PARTS, p.LISTED],
    "busy": [p.BUSY],
    "retried": [p.UNKNOWN, p.at(2, p.UNKNOWN), p.HEALED, p.at(10, p.SAVED), p.DONE],
    "an unknown name": [p.SAVED, p.DENIED | dict(by_name=True), p.DONE],
    "cancelled": [p.SAVED, p.BEGUN_CANCEL, p.CANCEL, p.CANCELLED],
    "read during the cancel": [p.SAVED, p.BEGUN_CANCEL, p.CANCELLED, p.CANCEL | dict(t1=40)],
    "an unanswered cancel": [p.SAVED, p.call("cancel", 20, 69, "unknown", error="no"), p.CANCELLED],
    "a power cut in a cancel": [p.SAVED, p.BEGUN_CANCEL, dict(op="options", t0=25), p.CANCELLED],
    "a cancel that comes too late": [p.SAVED, p.DONE | dict(op="cancel")],
    "a stranger is refused": [p.SAVED, p.DENIED | dict(op="foreign_cancel"), p.DONE],
}


class JudgeTest(unittest.TestCase):
    def test_kept_promises_pass(self) -> None:
        for label, events in KEPT.items():
            with self.subTest(label):
                self.assertEqual(judge([p.JOB, *events]), [])

    def test_every_rule_has_a_plant_and_notices_all_of_its_own(self) -> None:
        noticed = p.noticed_plants([e | dict(name="y") for e in (p.JOB, p.SAVED, p.DONE)])
        self.assertEqual([label for label in noticed if not noticed[label]], [])
        self.assertEqual({label.split(":")[0] for label in noticed}, set(RULES))
