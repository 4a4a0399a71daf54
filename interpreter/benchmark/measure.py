"""Times jobs in Python beside the Python that runs this, and measures a small grid. Needs Linux."""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
QUARRY = os.environ.get("QUARRY", ROOT / "quarry")
ROUNDS = 4


def kernels(*command):
    """Each kernel's seconds in each round, and its value."""
    times, values = defaultdict(list), {}
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([*command, str(ROUNDS)], env=environment, **pipes) as process:
        for words in map(str.split, process.stdout):
            if words == ["start"]:
                began = time.monotonic()
            elif len(words) == 2:
                times[words[0]].append(time.monotonic() - began)
                values[words[0]] = words[1]
    return times, values


def compare():
    native, expected = kernels(sys.executable, HERE / "kernels.py")
    ours, values = kernels(QUARRY, "run", HERE / "kernels.py", "--")
    assert values == expected, (values, expected)
    print("kernel, native seconds, times that in the first round, and in the last two")
    for name, seconds in native.items():
        base = statistics.median(seconds)
        print(f"{name} {base:.2f} {ours[name][0] / base:.1f} {sum(ours[name][-2:]) / 2 / base:.1f}")


def timed(label, expected, *args):
    began = time.monotonic()
    value = subprocess.check_output([QUARRY, *map(str, args)], stderr=subprocess.DEVNULL)
    assert json.loads(value) == expected, value
    print(f"{label}: {time.monotonic() - began:.1f} s")


def workers_mb(grid):
    for peer in json.loads((grid / "peers.json").read_text()):
        listed = subprocess.run(
            ["ps", "-o", "pid=,args=", "--ppid", str(peer["pid"])], capture_output=True, text=True
        )
        for line in listed.stdout.splitlines():
            if line.endswith(".Worker"):
                status = Path(f"/proc/{line.split()[0]}/status").read_text()
                yield int(status.split("VmHWM:")[1].split()[0]) * 1024 // 10**6


def on_a_grid(folder):
    grid, plain, arrays = folder / "grid", folder / "plain.py", folder / "arrays.py"
    plain.write_text("def main(): return 0")
    timed("run, trivial", 0, "run", plain)
    subprocess.check_output([QUARRY, "grid", "up", "--peers", "8", "--dir", grid])
    try:
        submit = "submit", "--profile", grid / "researcher"
        for turn in range(4):
            # Each is new code.
            plain.write_text(f"def main(): return {turn}")
            arrays.write_text(f"import numpy\ndef main(): return numpy.arange({turn}).size")
            timed(f"job {turn}", turn, *submit, plain)
            timed(f"job {turn} with NumPy", turn, *submit, arrays)
        timed("14 queens", 365596, *submit, ROOT / "examples/python/queens.py", "--", 14)
        print("the workers' peaks in MB:", sorted(workers_mb(grid)))
    finally:
        subprocess.check_output([QUARRY, "grid", "down", "--dir", grid])
    sys.path[:0] = [str(ROOT / "python/src"), str(ROOT / "examples/python")]
    began = time.monotonic()
    assert __import__("queens").count(14, 0, 0, 0) == 365596
    print(f"14 queens, native on one core: {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    compare()
    with tempfile.TemporaryDirectory() as scratch:
        on_a_grid(Path(scratch))
