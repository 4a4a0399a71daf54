"""Runs CPython's and NumPy's own tests as jobs, and prints a line for each test.

Takes a folder and modules, such as test_math or np/core/tests/test_umath.py. The folder has CPython's
Lib/test as test, NumPy's tests in a package np, and pytest with what it imports.
"""

import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

HERE = Path(__file__).resolve().parent
QUARRY = os.environ.get("QUARRY", HERE.parents[1] / "quarry")
PATIENCE_S = 60


def run_until_it_ends(folder, modules, known):
    """Takes the finished modules from the list, and the test that ended the job from the rest."""
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "known").write_text("\n".join(known))
        inputs = ["--input", folder, "--input", scratch, "--still-clock"]
        words = [QUARRY, "run", HERE / "suite.py", *inputs, "--", ",".join(modules)]
        job = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        running, last, timer = modules[0], [], threading.Timer(0, int)
        for line in (it.decode(errors="replace").rstrip() for it in job.stdout):
            if not line.startswith("@ "):
                last += [line] if line else []
                continue
            timer.cancel()
            timer = threading.Timer(PATIENCE_S, job.kill)
            timer.start()
            last = []
            _, verb, running, *_ = line.split(" ")
            known.add(running)
            if verb == "finished":
                modules.remove(running)
            elif verb != "start":
                print(line[2:], flush=True)
        timer.cancel()
        if job.wait() != 0:
            print("slow" if job.returncode < 0 else "ended", running, *last[-6:], flush=True)
            if running in modules:
                modules.remove(running)


if __name__ == "__main__":
    left, seen = sys.argv[2:], set()
    while left:
        run_until_it_ends(sys.argv[1], left, seen)
