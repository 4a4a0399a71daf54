#!/usr/bin/env python3
"""Prints a line of JSON for each period: what this machine's cores, disks and network did in it."""

import argparse
import json
import os
import re
import sys
import time
from collections import defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from budget import read, threads

CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def counters() -> dict[str, float]:
    """Seconds and bytes since the machine started."""
    ticks = read("/proc/stat").split()[1:]
    found = {f"cores {name}": int(it) / 100 for name, it in zip(CORE_STATES, ticks, strict=False)}
    for line in read("/proc/net/dev").splitlines()[2:]:
        name, columns = line.split(":")
        found[f"sent {name.strip()}"] = int(columns.split()[8])
    for line in read("/proc/diskstats").splitlines():
        words = line.split()
        found[f"disk {words[2]}"] = int(words[12]) / 1000
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--period", type=float, default=1, help="in seconds")
    period_s = parser.parse_args().period
    before: dict[str, float] = {}
    last = 0.0
    while True:
        now = time.time()
        used: defaultdict[str, float] = defaultdict(float)
        system = [(name, name, total) for name, total in counters().items()]
        for key, kind, total in [*system, *threads()]:
            used[kind if key == kind else re.sub(r"[-# ]*\d+$", "", kind)] += total - before.get(
                key, 0
            )
            before[key] = total
        if last:
            sample = {name: round(it, 4) for name, it in used.items() if it > 0}
            print(
                json.dumps({"from": last, "to": now, "cores": os.cpu_count()} | sample), flush=True
            )
        last = now
        time.sleep(period_s - time.time() % period_s)


if __name__ == "__main__":
    main()
