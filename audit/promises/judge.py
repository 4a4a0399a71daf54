"""The judge, which sees only the record."""

import collections
import copy
import math
from collections.abc import Collection, Iterator
from typing import Any

Event = dict[str, Any]

ANSWER_S = 11.0  # The promised ten seconds, and one for this script's own delays.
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
# Those about a wrong, lost or changed answer, which hold on a busy machine too.
ANSWERS = ("wrong", "wrong_not_final", "wrong_part", "lost", "changed")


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
    return f"cores {busy:.0%} busy, own lag up to {max(e['lag'] for e in samples):.1f} s"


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
        if e["reply"] in ("undocumented", "silence", "refused"):
            yield e["reply"].replace("refused", "denied"), f"{what}: {e['body']}"
        if e["reply"] == "ok" and state == "running":
            yield "undocumented", f"{what}: {e['body']}"


def judge(record: list[Event]) -> list[tuple[str, str]]:
    found: list[tuple[str, str]] = []
    expected = {e["name"]: e["expected"] for e in select(record, "job")}
    shapes = {e["name"]: e.get("shape") for e in select(record, "job")}
    carried = {e["name"]: e.get("carried_mib", 0) for e in select(record, "job")}
    acks = acknowledged(record)
    asked = {e["name"] for e in select(record, "cancel", "cancelling")}
    ends: dict[str, set[str]] = collections.defaultdict(set)
    paths: dict[str, set[str]] = collections.defaultdict(set)
    ids: dict[str, set[str]] = collections.defaultdict(set)
    anew: dict[str, set[str]] = collections.defaultdict(set)
    attempts: dict[str, list[Event]] = collections.defaultdict(list)
    for e in select(record, "submit", "read", "cancel"):
        what = f"{e['op']} of {e['name']} by {e['by']} at {e['t0']:.1f} s: {e['body']}"
        if e["end"]:
            ends[e["name"]].add(e["end"])
            paths[e["name"]].add(str(e["body"].get("path")))
        if e.get("not_final"):
            if e["not_final"] != expected[e["name"]]:
                found.append(("wrong_not_final", f"{what}, not {expected[e['name']]}"))
            if e["reply"] != "running" or e["end"] or {"value", "error"} & e["body"].keys():
                found.append(("taken_for_the_end", what))
        if e["reply"] == "undocumented" or (e["reply"] == "silence" and not e["excused"]):
            found.append((e["reply"], what))
        if e["op"] != "submit":
            if e["reply"] == "refused":
                found.append(("denied", what))
            continue
        attempts[e["name"]].append(e)
        if e["reply"] == "saved":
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
    stored = {name for e in select(record, "stored") for name in e["names"]}
    for name, tries in attempts.items():
        never = tries[0]["reply"] in ("busy", "refused", "unsent")
        if never and (name in stored or ids[name]):
            found.append(("refused_but_ran", f"{name} got {tries[0]['body']}"))
        if name in acks and any(e["reply"] in ("busy", "unsent") for e in tries):
            replies = [(e["by"], e["t0"], e["reply"]) for e in tries]
            found.append(("busy_but_saved", f"{name} got {replies}"))
        if len(ids[name] - anew[name]) > 1:
            found.append(("doubled", f"{name} is {sorted(ids[name])}"))
        if tries[-1]["reply"] == "unknown" and name not in acks and not tries[-1]["excused"]:
            found.append(("unsettled", f"{name}, after {len(tries)} tries: {tries[-1]['body']}"))
    for name, ack in acks.items():
        job = f"{name} {shapes[name]}"
        if not ends[name]:
            found.append(("lost", f"{job} {ack['body']['id']}, saved at {ack['t1']:.1f} s"))
        if len(ends[name]) > 1 or len(paths[name]) > 1:
            found.append(("changed", f"{job} gave {sorted(ends[name])} {sorted(paths[name])}"))
        for end in ends[name] - {expected[name]} - ({"cancelled"} if name in asked else set()):
            found.append(("wrong", f"{job} gave {end}, not {expected[name]}"))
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


def missed_plants(record: list[Event]) -> list[str]:
    """Plants one violation of each rule in turn, and returns the rules that did not notice."""
    asked = {e["name"] for e in select(record, "cancel", "cancelling")}
    acks = acknowledged(record)
    read = next(e for e in select(record, "read") if e["end"] and e["name"] in acks.keys() - asked)
    name = read["name"]
    ack = acks[name]
    record = [e for e in record if e.get("name") == name]
    job = {"op": "job", "name": "x", "expected": "done 1"}
    attempt = {**ack, "name": "x", "excused": False}
    export = {"op": "export", "name": name, "end": read["end"], "verified": True}
    running = {**read, "reply": "running", "end": None, "body": {}}
    parted = {**job, "parts": ["1", "2"], "due": 2}
    shown = {**read, "op": "parts", "name": "x", "body": {"state": "done"}}
    additions: dict[str, list[Event]] = {
        "wrong_part": [parted, {**shown, "parts": [[0, "2"], [1, "1"]]}],
        "missing_part": [parted, {**shown, "parts": [[0, "1"]]}],
        "wrong": [{**read, "end": "done 0"}],
        "wrong_not_final": [{**running, "not_final": "done 0"}],
        "taken_for_the_end": [{**running, "not_final": read["end"], "reply": "ok"}],
        "changed": [{**read, "op": "cancel", "end": "cancelled"}],
        "lost": [job, attempt],
        "denied": [{**read, "reply": "refused"}],
        "late": [{**ack, "t1": ack["t0"] + 30, "excused": False}],
        "silence": [job, {**attempt, "reply": "silence"}],
        "undocumented": [{**read, "reply": "undocumented"}],
        "refused_valid": [job, {**attempt, "reply": "refused"}],
        "unsettled": [job, {**attempt, "reply": "unknown"}],
        "refused_but_ran": [job, {**attempt, "reply": "busy"}, {"op": "stored", "names": ["x"]}],
        "busy_but_saved": [{**ack, "reply": "busy"}],
        "doubled": [{"op": "listed", "name": name, "id": "0"}],
        "result_gone": [{"op": "sweep", "t0": 0, "name": name, "missing": ["x"]}],
        "idle": [{"op": "idle", "label": "x", "t0": 0, "began": 0, "waits": {"p0": 2.1}}],
        "unlisted": [{"op": "list", "member": "x", "missing": [name]}],
        "export": [{**export, "forgery_verified": True}],
        "setback": [{"op": "setback", "seconds": 16}],
        "shunned_honest": [{"op": "shunned", "liar": False, "line": "x"}],
        "unmet": [dict(op="expect", t0=0, met=False, promise="P0", what="x", got="y")],
        "alarm": [{"op": "alarm", "peer": "p0", "line": "x"}],
    }
    before = set(judge(record))
    return [
        rule
        for rule in RULES
        if rule not in {r for r, _ in set(judge(record + copy.deepcopy(additions[rule]))) - before}
    ]


def report(record: list[Event], binding: Collection[str] = RULES) -> int:
    """Prints every violation, but only those of the binding rules give the status 1."""
    acks = acknowledged(record)
    calls = select(record, "submit", "read", "cancel")
    ended: dict[str, float] = {}
    states: dict[str, str] = {}
    for e in calls:
        if e["end"]:
            ended[e["name"]] = min(ended.get(e["name"], math.inf), e["t1"])
            states[e["name"]] = e["end"].split()[0]
    jobs = {e["name"]: e for e in select(record, "job")}
    took = {n: ended.get(n, math.inf) - a["t1"] for n, a in acks.items() if not jobs[n]["long"]}
    print("scenario      start  saved busy unknown | slowest: submit  read   job | after healing")
    for phase in select(record, "scenario"):
        during = [e for e in calls if phase["t0"] <= e["t0"] < phase["t1"] and not e["excused"]]
        submits = [e for e in during if e["op"] == "submit"]
        replies = collections.Counter(e["reply"] for e in submits)
        submit_s = max((e["t1"] - e["t0"] for e in submits), default=0)
        read_s = max((e["t1"] - e["t0"] for e in during if e["op"] != "submit"), default=0)
        job_s = max((took.get(e["name"], 0) for e in submits), default=0)
        print(
            f"{phase['name']:13}{phase['t0']:6.0f}{replies['saved']:7}"
            f"{replies['busy'] + replies['unsent']:5}{replies['unknown']:8} |"
            f"{submit_s:16.1f}{read_s:6.1f}{job_s:6.1f} |{phase['drain_s']:8.1f}"
            f"   {load_during(record, phase['t0'], phase['t1'])}"
        )
    for e in select(record, "idle"):
        print(f"longest wait for work, {e['label']}: {max(e['waits'].values()):.2f} s")
    for e in select(record, "setback"):
        print(f"{e['label']}: from {e['before']:.0%} to {e['after']:.0%}, {e['seconds']:.1f} s")
    for e in select(record, "expect"):
        if e["met"] and e["got"].endswith(" s"):
            print(f"{e['what']}: {e['got']}")
    for e in select(record, "note"):
        print(f"note at {e['t0']:.0f} s: {e['text']}")

    def tally(label: str, items: Any) -> None:
        print(f"{label}:", dict(sorted(collections.Counter(items).items())))

    tally("replies", (f"{e['op']} {e['reply']}" for e in calls))
    tally("saved by", (e["by"].split()[0] for e in acks.values()))
    tally("kinds", (jobs[name]["shape"][0] for name in acks))
    tally("f", (jobs[name]["shape"][4] for name in acks))
    tally("ends", states.values())
    tally("not final, by client", (e["by"].split()[0] for e in calls if e.get("not_final")))
    parts = [e for e in select(record, "parts") for _ in e["parts"]]
    tally("parts shown", (f"{e['by'].split()[0]} {e['body']['state']}" for e in parts))
    tally("expectations met", (e["promise"] for e in select(record, "expect") if e["met"]))
    tally("other", (e["op"] for e in select(record, "export", "sweep", "shunned", "list")))
    stored = {name for e in select(record, "stored") for name in e["names"]}
    print(f"{sum(bool(jobs[name].get('resumes')) for name in acks)} saved jobs resume another")
    print(f"the search of the disks found {len(stored & set(acks))} of {len(acks)} saved jobs")
    violations = judge(record)
    counts: collections.Counter[str] = collections.Counter()
    for rule, detail in violations:
        counts[rule] += 1
        if counts[rule] <= 8:
            label = "VIOLATION" if rule in binding else "not binding:"
            print(f"{label} {rule} ({RULES[rule]}): {detail[:420]}")
    missed = missed_plants(record)
    print(f"planted violations noticed: {len(RULES) - len(missed)} of {len(RULES)}", *missed)
    faults = select(record, "harness")
    for e in faults[:5]:
        print(f"THE CHECK FAILED at {e['t0']:.0f} s: {e['text']}")
    print(
        f"{len(acks)} jobs saved, {len(set(ended) & set(acks))} ended, {len(calls)} calls,"
        f" slowest short job {max(took.values(), default=0):.1f} s: {len(violations)} violations",
        *([dict(counts)] if counts else []),
    )
    return 2 if missed or faults else int(any(rule in binding for rule in counts))
