"""Prints what a run exercised and the judge's verdict."""

import collections
import math
from typing import Any

from audit.promises.judge import CALLS, RULES, Event, acknowledged, judge, load_during, select
from audit.promises.plants import noticed_plants


def report(record: list[Event], timed: bool = True) -> int:
    """Gives the exit status. If not timed, a late answer is printed and does not count."""
    acks = acknowledged(record)
    calls = select(record, *CALLS)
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
            print(f"VIOLATION {rule} ({RULES[rule]}): {detail[:420]}")
    plants = noticed_plants(record)
    missed = [label for label, noticed in plants.items() if not noticed]
    print(f"planted violations noticed: {len(plants) - len(missed)} of {len(plants)}", *missed)
    faults = select(record, "harness")
    for e in faults[:5]:
        print(f"THE CHECK FAILED at {e['t0']:.0f} s: {e['text']}")
    print(
        f"{len(acks)} jobs saved, {len(set(ended) & set(acks))} ended, {len(calls)} calls,"
        f" slowest short job {max(took.values(), default=0):.1f} s: {len(violations)} violations",
        *([dict(counts)] if counts else []),
    )
    return 2 if missed or faults else int(any(timed or rule != "late" for rule in counts))
