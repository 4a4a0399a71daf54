"""Violations that are planted in a record, to test the judge."""

from audit.promises.judge import Event, acknowledged, judge, select

JOB = {"op": "job", "name": "x", "expected": "done 1", "parts": ["1", "2"], "due": 2}


def call(op: str, t0: float, status: int, reply: str, **body: str) -> Event:
    """A command about the job x, which takes a second."""
    ends = {"done": f"done {body.get('value')}", "cancelled": "cancelled", "failed": "failed no"}
    about = dict(op=op, name="x", by="cli", t0=t0, t1=t0 + 1, excused=False)
    return about | dict(status=status, reply=reply, body=body, end=ends.get(body.get("state", "")))


SAVED = call("submit", 0, 0, "saved", id="a")
UNKNOWN = call("submit", 0, 69, "unknown", id="a", error="no")
UNSENT = call("submit", 0, 69, "unsent", error="no")
BUSY = call("submit", 0, 75, "busy", error="no")
REFUSED = call("submit", 0, 2, "refused", error="no")
BEGUN_CANCEL = {"op": "cancelling", "name": "x", "t0": 20}
CANCEL = call("cancel", 20, 0, "ok", state="cancelled")
RUNNING = call("read", 20, 3, "running", state="running")
DENIED = call("read", 20, 2, "refused", error="no")
DONE = call("read", 30, 0, "ok", state="done", value="1")
FAILED = call("read", 30, 1, "ok", state="failed", error="no")
CANCELLED = call("read", 30, 1, "ok", state="cancelled")
FALSE = call("read", 30, 0, "ok", state="done", value="0")
PARTS = DONE | dict(op="parts", parts=[[0, "1"], [1, "2"]])
LISTED = {"op": "listed", "name": "x", "id": "a"}
HEALED = {"op": "healed", "t0": 5}


def at(t0: float, event: Event) -> Event:
    return event | dict(t0=t0, t1=t0 + 1)


# Each label begins with the rule that must notice.
PLANTS: dict[str, list[Event]] = {
    "wrong_part": [PARTS | dict(parts=[[0, "2"], [1, "1"]])],
    "missing_part": [PARTS | dict(parts=[[0, "1"]])],
    "wrong: a failure for a value": [SAVED, FAILED],
    "wrong: unacknowledged": [UNKNOWN, FALSE],
    "wrong_not_final": [SAVED, RUNNING | dict(not_final="done 0")],
    "taken_for_the_end": [SAVED, RUNNING | dict(not_final="done 1", reply="ok")],
    "changed: unacknowledged": [UNKNOWN, CANCEL, DONE],
    "cancelled_unasked": [SAVED, CANCELLED],
    "cancelled_unasked: asked later": [SAVED, CANCELLED, at(40, BEGUN_CANCEL), at(40, CANCEL)],
    "cancelled_unasked: only begun": [SAVED, BEGUN_CANCEL, CANCELLED],
    "cancelled_unasked: refused": [SAVED, BEGUN_CANCEL, DENIED | dict(op="cancel"), CANCELLED],
    "cancelled_unasked: by a stranger": [SAVED, CANCEL | dict(op="foreign_cancel")],
    "lost": [SAVED],
    "lost: unacknowledged": [UNKNOWN, RUNNING],
    "lost: until the victims return": [
        SAVED,
        dict(op="struck", name="x", ended=False, seconds=240),
        DONE,
    ],
    "denied": [SAVED, DENIED, DONE],
    "late": [SAVED | dict(t1=10.1)],
    "silence": [call("submit", 0, -1, "silence")],
    "undocumented": [DONE | dict(reply="undocumented")],
    "undocumented: saved with 1": [SAVED | dict(status=1)],
    "undocumented: done with 1": [SAVED, DONE | dict(status=1)],
    "undocumented: done with 3": [SAVED, DONE | dict(status=3, reply="running")],
    "undocumented: done with 202": [SAVED, DONE | dict(by="http", status=202, reply="running")],
    "undocumented: failed with 0": [SAVED, FAILED | dict(status=0)],
    "undocumented: running with 0": [SAVED, RUNNING | dict(op="cancel", status=0, reply="ok")],
    "undocumented: a cancel with 1": [SAVED, CANCEL | dict(status=1)],
    "undocumented: parts with 1": [PARTS | dict(status=1)],
    "undocumented: no reason": [BUSY | dict(body={})],
    "undocumented: busy with an ID": [BUSY | dict(body=UNKNOWN["body"])],
    "undocumented: busy after an ID": [UNKNOWN, at(10, BUSY)],
    "refused_valid": [REFUSED],
    "unsettled": [UNKNOWN],
    "unsettled: the retry reaches nobody": [UNKNOWN, at(10, UNSENT)],
    "unsettled: two retries when healed": [UNKNOWN, HEALED, at(10, UNKNOWN), at(20, SAVED)],
    "refused_but_ran": [BUSY, {"op": "stored", "names": ["x"]}],
    "refused_but_ran: listed": [UNSENT, LISTED],
    "refused_but_ran: a retry": [UNKNOWN, at(10, BUSY), DONE],
    "busy_but_saved": [SAVED, at(10, BUSY)],
    "doubled: by a retry": [UNKNOWN, call("submit", 10, 0, "saved", id="b")],
    "doubled: its client died": [LISTED, LISTED | dict(id="b")],
    "result_gone": [SAVED, DONE, {"op": "sweep", "t0": 0, "name": "x", "missing": ["p0"]}],
    "idle": [{"op": "idle", "label": "x", "t0": 0, "began": 0, "waits": {"p0": 2.1}}],
    "unlisted": [{"op": "list", "member": "ada", "missing": ["x"]}],
    "export": [
        DONE,
        dict(op="export", name="x", end="done 1", verified=True, forgery_verified=True),
    ],
    "setback": [{"op": "setback", "seconds": 16}],
    "shunned_honest": [{"op": "shunned", "liar": False, "line": "x"}],
    "unmet": [dict(op="expect", t0=0, met=False, promise="P0", what="x", got="y")],
    "alarm": [{"op": "alarm", "peer": "p0", "line": "x"}],
}


def noticed_plants(record: list[Event]) -> dict[str, bool]:
    """Plants each violation in turn, in or beside a job of the record. Says which were noticed."""
    acks = acknowledged(record)
    read = next(e for e in select(record, "read") if e["end"] and e["name"] in acks)
    record = [JOB, *(e for e in record if e.get("name") == read["name"])]
    plants = PLANTS | {
        "wrong": [read | dict(end="done falsely")],
        "changed": [read | dict(end="done falsely")],
        "doubled": [LISTED | dict(name=read["name"], id="0")],
    }
    before = set(judge(record))
    return {
        label: label.split(":")[0] in {rule for rule, _ in set(judge(record + events)) - before}
        for label, events in plants.items()
    }
