"""The judge, which sees only the record."""

import collections
import math
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]

ANSWER_S = 10.0
CARRY_MIB_S = 4  # Only a scenario's own large inputs get time for carrying, at this rate.
IDLE_S = 2.0
SETBACK_S = 15.0  # The project's own aim for the work that a blackout costs.

# Each rule, and the promises that it guards.
RULES = {
    "lost": "P1-P3, P6-P15, P25",
    "setback": "P4",
    "result_gone": "P5",
    "wrong": "P16-P24, P29, P31",
    "wrong_not_final": "P51",
    "taken_for_the_end": "P51",
    "shunned_honest": "P26",
    "export": "P27",
    "changed": "P28, P29",
    "cancelled_unasked": "P29",
    "late": "P32",
    "silence": "P32",
    "refused_but_ran": "P33, P34",
    "busy_but_saved": "P33",
    "refused_valid": "P34, P45",
    "unsettled": "P35",
    "doubled": "P35, P36",
    "denied": "P37",
    "unlisted": "P38",
    "idle": "P39",
    "undocumented": "P42-P44",
    "unmet": "the promise that it names",
    "alarm": "P49",
    "wrong_part": "P68",
    "missing_part": "P68, P71",
}
CALLS = ("submit", "read", "cancel", "foreign_cancel")
EXIT_STATUSES = {"done": 0, "failed": 1, "cancelled": 1, "running": 3}


def select(record: list[Event], *ops: str) -> list[Event]:
    return [event for event in record if event["op"] in ops]


def acknowledged(record: list[Event]) -> dict[str, Event]:
    """Each saved job's first acknowledgement, by name."""
    saved = [e for e in select(record, "submit") if e["reply"] == "saved"]
    return {e["name"]: e for e in reversed(saved)}


def load_during(record: list[Event], t0: float, t1: float) -> str:
    """Lets a reader tell an overloaded machine from a fault. It excuses nothing."""
    samples = [e for e in select(record, "cpu") if t0 <= e["t0"] <= t1 + 1]
    if not samples:
        return "load unknown"
    busy = sum(e["busy"] for e in samples) / len(samples)
    stolen = sum(e.get("stolen", 0) for e in samples) / len(samples)
    lag = max(e["lag"] for e in samples)
    return f"cores {busy:.0%} busy, {stolen:.0%} taken by the host, own lag up to {lag:.1f} s"


def is_documented(e: Event) -> bool:
    """Whether the reply's status is a known one, and fits its body."""
    body, state = e["body"], e["body"].get("state")
    if e["reply"] == "undocumented":
        return False
    if not e["by"].startswith("cli") or "status" not in e or e["reply"] == "silence":
        states = {"ok": ("done", "failed", "cancelled"), "running": ("running",)}
        return e["reply"] not in states or (e["op"] != "submit" and state in states[e["reply"]])
    if e["status"] == 75:
        return e["op"] == "submit" and "error" in body and "id" not in body
    if e["status"] in (2, 69):
        return "error" in body
    if e["op"] == "submit":
        return e["status"] == 0 and "id" in body
    if e["op"] in ("cancel", "foreign_cancel") and e["end"]:
        return bool(e["status"] == 0)
    return bool(e["status"] == EXIT_STATUSES.get(state))


def first_cancels(record: list[Event]) -> dict[str, float]:
    """When each job's owner first sent a cancel that was not turned away.

    One with no reply counts only if its client was cut off, which a later command's start shows.
    """
    sent: list[Event] = []
    unanswered: dict[str, list[Event]] = collections.defaultdict(list)
    for e in select(record, "cancelling", "cancel", "options"):
        if e["op"] == "options":
            sent += [begun for calls in unanswered.values() for begun in calls]
            unanswered.clear()
        elif e["op"] == "cancelling":
            unanswered[e["name"]].append(e)
        else:
            del unanswered[e["name"]][-1:]
            if e["reply"] not in ("refused", "busy"):
                sent.append(e)
    return {e["name"]: e["t0"] for e in sorted(sent, key=lambda e: -e["t0"])}


def judge_attempts(
    name: str, tries: list[Event], ran: bool, healed_s: float
) -> Iterator[tuple[str, str]]:
    """Judges one job's submission and retries together."""
    replies = f"{name} got {[(e['by'], e['t0'], e['reply']) for e in tries]}"
    saved = any(e["reply"] == "saved" for e in tries)
    turned_away = tries[-1]["reply"] in ("busy", "refused") and not tries[-1].get("other_disk")
    if ran and (turned_away or tries[0]["reply"] in ("busy", "refused", "unsent")):
        yield "refused_but_ran", replies
    if saved and any(e["reply"] in ("busy", "unsent") for e in tries):
        yield "busy_but_saved", replies
    # Whoever has seen a signed job can still have it saved, so busy comes only before that.
    signed_s = min((e["t1"] for e in tries if "id" in e["body"]), default=math.inf)
    retries = [e for e in tries if e["t0"] > signed_s and not e.get("other_disk")]
    if any(e["reply"] == "busy" for e in retries):
        yield "undocumented", f"busy after an ID: {replies}"
    # The last try must settle the job, and so must the first retry after the faults.
    deciding = [e for e in retries if e["t0"] > healed_s][:1] + ([] if saved else tries[-1:])
    unsure = ("unknown", "unsent") if retries else ("unknown",)
    if any(e["reply"] in unsure and not e["excused"] for e in deciding):
        yield "unsettled", f"{name}, after {len(tries)} tries: {deciding[0]['body']}"


def judge_parts(record: list[Event], ends: dict[str, set[str]]) -> Iterator[tuple[str, str]]:
    jobs = {e["name"]: e for e in select(record, "job")}
    for e in select(record, "parts"):
        job, state = jobs[e["name"]], e["body"].get("state", "running")
        what = f"parts of {e['name']} {job.get('shape')} by {e['by']} at {e['t0']:.1f} s"
        right, indexes = dict(enumerate(job["parts"])), [index for index, _ in e["parts"]]
        window = range(*e.get("window", [len(right)]))
        for index, value in e["parts"]:
            if value != right.get(index) or index not in window:
                yield "wrong_part", f"{what}: {index} is {value}, not {right.get(index)}"
        if indexes != sorted(set(indexes)) or e["body"].get("total") not in (None, len(right)):
            yield "wrong_part", f"{what}: {indexes} in {e['body']}"
        missing = [i for i in range(job["due"]) if i in window and i not in indexes]
        if state in ("done", "failed") and missing:
            yield "missing_part", f"{what}: {missing} in {e['body']}"
        if state != "running" and any(not end.startswith(state) for end in ends[e["name"]]):
            yield "changed", f"{what}: {e['body']}, but it ended {sorted(ends[e['name']])}"
        if e["reply"] in ("silence", "refused"):
            yield e["reply"].replace("refused", "denied"), f"{what}: {e['body']}"
        if not is_documented(e):
            yield "undocumented", f"{what}: {e['body']}"


def judge(record: list[Event]) -> list[tuple[str, str]]:
    found: list[tuple[str, str]] = []
    expected = {e["name"]: e["expected"] for e in select(record, "job")}
    shapes = {e["name"]: e.get("shape") for e in select(record, "job")}
    carried = {e["name"]: e.get("carried_mib", 0) for e in select(record, "job")}
    acks = acknowledged(record)
    sightings = dict(acks)  # For each job, a reply which shows that the grid has it.
    ends: dict[str, set[str]] = collections.defaultdict(set)
    paths: dict[str, set[str]] = collections.defaultdict(set)
    ids: dict[str, set[str]] = collections.defaultdict(set)
    anew: dict[str, set[str]] = collections.defaultdict(set)
    attempts: dict[str, list[Event]] = collections.defaultdict(list)
    for e in select(record, *CALLS):
        what = f"{e['op']} of {e['name']} by {e['by']} at {e['t0']:.1f} s: {e['body']}"
        if "state" in e["body"]:
            sightings.setdefault(e["name"], e)
        if e["end"]:
            ends[e["name"]].add(e["end"])
            paths[e["name"]].add(str(e["body"].get("path")))
        if e.get("not_final"):
            if e["not_final"] != expected[e["name"]]:
                found.append(("wrong_not_final", f"{what}, not {expected[e['name']]}"))
            if e["reply"] != "running" or e["end"] or {"value", "error"} & e["body"].keys():
                found.append(("taken_for_the_end", what))
        if not is_documented(e):
            found.append(("undocumented", f"status {e.get('status')} for {what}"))
        if e["reply"] == "silence" and not e["excused"]:
            found.append(("silence", what))
        if e["op"] != "submit":
            # A name may find nothing during a split.
            if e["reply"] == "refused" and e["op"] != "foreign_cancel" and not e.get("by_name"):
                found.append(("denied", what))
            continue
        attempts[e["name"]].append(e)
        if "id" in e["body"]:
            # A key holds only at a peer with its disk, which a fault can replace in mid-call.
            if e.get("other_disk") and e["body"]["id"] not in ids[e["name"]]:
                anew[e["name"]].add(e["body"]["id"])
            ids[e["name"]].add(e["body"]["id"])
        # The Python client repeats an unanswered request for ten seconds of its own.
        limit_s = ANSWER_S + (10 if e["by"].startswith("python") else 0)
        limit_s += carried[e["name"]] / CARRY_MIB_S
        if e["t1"] - e["t0"] > limit_s and not e["excused"]:
            load = load_during(record, e["t0"], e["t1"])
            found.append(("late", f"{e['t1'] - e['t0']:.1f} s ({load}) for {what}"))
        if e["reply"] == "refused" and expected[e["name"]] != "refused":
            found.append(("refused_valid", what))
    for e in select(record, "listed"):
        ids[e["name"]].add(e["id"])
    listed = {e["name"] for e in select(record, "listed")}
    stored = {name for e in select(record, "stored") for name in e["names"]}
    healed_s = max((e["t0"] for e in select(record, "healed")), default=math.inf)
    for name, tries in attempts.items():
        ran = name in stored or name in sightings or name in listed
        found += judge_attempts(name, tries, ran, healed_s)
    for name in expected:
        if len(ids[name] - anew[name]) > 1:
            found.append(("doubled", f"{name} is {sorted(ids[name])}"))
    for name, seen in sightings.items():
        job = f"{name} {shapes[name]}"
        if not ends[name]:
            found.append(("lost", f"{job} {seen['body'].get('id')}, seen at {seen['t1']:.1f} s"))
        if len(ends[name]) > 1 or len(paths[name]) > 1:
            found.append(("changed", f"{job} gave {sorted(ends[name])} {sorted(paths[name])}"))
        for end in ends[name] - {expected[name], "cancelled"}:
            found.append(("wrong", f"{job} gave {end}, not {expected[name]}"))
    asked_s = first_cancels(record)
    for e in select(record, *CALLS, "parts"):
        if e["body"].get("state") == "cancelled" and e["t1"] < asked_s.get(e["name"], math.inf):
            found.append(("cancelled_unasked", f"{e['name']} by {e['by']} at {e['t1']:.1f} s"))
    for e in select(record, "struck"):
        if not e["ended"]:
            found.append(("lost", f"{e['name']} had no end {e['seconds']:.0f} s after two losses"))
    found += judge_parts(record, ends)
    for e in select(record, "sweep"):
        if e["missing"] and len(e["missing"]) == e.get("asked"):
            found.append(("lost", f"no peer gives the end of {e['name']} at {e['t0']:.0f} s"))
        if e["missing"] and ends[e["name"]]:
            where = f"through {e['missing']} at {e['t0']:.0f} s"
            found.append(("result_gone", f"{e['name']} {shapes[e['name']]} has none {where}"))
    for e in select(record, "list"):
        if e["missing"]:
            found.append(("unlisted", f"{e['member']} lacks {len(e['missing'])}: {e['missing']}"))
    for e in select(record, "export"):
        if not e["verified"] or e["forgery_verified"] or e["end"] not in ends[e["name"]]:
            found.append(("export", str(e)))
    for e in select(record, "idle"):
        slow = {peer: s for peer, s in e["waits"].items() if s > IDLE_S}
        if slow:
            load = load_during(record, e["began"], e["t0"])
            found.append(("idle", f"{e['label']} at {e['t0']:.1f} s ({load}): waited {slow}"))
    for e in select(record, "setback"):
        if e["seconds"] > SETBACK_S:
            found.append(("setback", str(e)))
    for e in select(record, "shunned"):
        if not e["liar"]:
            found.append(("shunned_honest", e["line"]))
    for e in select(record, "expect"):
        if not e["met"]:
            found.append(("unmet", f"{e['promise']} at {e['t0']:.0f} s, {e['what']}: {e['got']}"))
    for e in select(record, "alarm"):
        found.append(("alarm", f"{e['peer']}: {e['line']}"))
    return found
