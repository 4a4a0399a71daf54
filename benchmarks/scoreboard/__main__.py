"""Measures a checkout on the main figures, and prints them beside the last release's.

It exits with 1 if a promise broke or a part could not be run. A stall is only shown.
"""

import argparse
import json
import os
import queue
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import table
from parts import PARTS
from trial import Result

HERE = Path(__file__).resolve().parent
BLOCK_CORES = min(part.cores for part in PARTS.values())


def run_part(name: str, checkout: Path, seed: int, cores: list[int]) -> Result:
    start = time.monotonic()
    done = subprocess.run(
        [HERE.parent / "isolated.sh", sys.executable, HERE / "parts.py", name, checkout, str(seed)],
        env=os.environ | {"CORES": ",".join(map(str, cores))},
        stdout=subprocess.PIPE,
        text=True,
        check=False,
    )
    failed = Result(broken=["it could not be run; see above"])
    result = failed if done.returncode else Result(**json.loads(done.stdout))
    result.took_s = round(time.monotonic() - start)
    print(f"{name}: {result}", file=sys.stderr)
    return result


def run_parts(names: list[str], checkout: Path, seed: int, cores: list[int]) -> dict[str, Result]:
    """Each part starts once it can have cores of its own."""
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - BLOCK_CORES + 1, BLOCK_CORES):
        free.put(cores[first : first + BLOCK_CORES])

    def run_on(name: str, blocks: list[list[int]]) -> Result:
        try:
            return run_part(name, checkout, seed, [core for block in blocks for core in block])
        finally:
            for block in blocks:
                free.put(block)

    with ThreadPoolExecutor(len(names)) as pool:
        running = {
            name: pool.submit(
                run_on, name, [free.get() for _ in range(PARTS[name].cores // BLOCK_CORES)]
            )
            for name in names
        }
    return {name: result.result() for name, result in running.items()}


def build(checkout: Path) -> str:
    """Gives its version. A build needs the network, which the parts do not have."""
    return subprocess.check_output([checkout / "quarry", "--version"], text=True).split()[-1]


def hardware(cores: int) -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    memory_gb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{cores} cores of {model[1] if model else os.uname().machine}, {memory_gb:.0f} GB"


def main() -> int:
    parser = argparse.ArgumentParser(prog="benchmarks/scoreboard", description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"default: {' '.join(PARTS)}")
    parser.add_argument("--checkout", type=Path, default=HERE.parents[1], help="default: this one")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: fresh")
    parser.add_argument("--json", type=Path, metavar="FILE", help="add the run to this file")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"no part is named {min(unknown)}; there are {', '.join(PARTS)}")
    names = [name for name in PARTS if name in (options.parts or PARTS)]
    cores = sorted(os.sched_getaffinity(0))
    for name in names:
        if PARTS[name].cores > len(cores):
            parser.error(f"{name} needs {PARTS[name].cores} cores, and there are {len(cores)}")
    checkout = options.checkout.resolve()
    if not (checkout / "quarry").is_file():
        parser.error(f"{checkout} is no checkout of Quarry")
    earlier = table.read(options.json) if options.json and options.json.exists() else []
    released = table.read(table.RELEASED)

    version = build(checkout)
    print(f"Measuring {checkout} with the seed {options.seed}.", file=sys.stderr)
    results = run_parts(names, checkout, options.seed, cores)
    run = table.Run(version, hardware(len(cores)), options.seed, results)
    print(table.table(released, run))
    if options.json:
        table.write(options.json, [*earlier, run])
    return int(any(result.broken for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())
