"""Keeps a local grid busy with code that it has never seen, and prints what its processes hold.

benchmarks/isolated.sh python3 benchmarks/soak.py --minutes 120
Each line has the largest process of each kind. Every answer is checked.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

from small_jobs import QUARRY, QUEENS, ROOT, grid

import quarry  # isort: skip (small_jobs puts it on the path)

SUM = """
import java.math.BigInteger;
import java.util.TreeMap;
import quarry.api.*;

public record Sum(int parts, int throwing) implements Task<BigInteger> {
  public Step<BigInteger> run() {
    long size = Inputs.size("numbers.txt");
    return Step.all(parts, i -> new Part(size * i / parts, size * (i + 1) / parts, i == throwing))
        .then(counts -> Step.done(counts.stream()
            .flatMap(part -> part.entrySet().stream())
            .map(count -> BigInteger.valueOf(count.getKey() * count.getValue()))
            .reduce(BigInteger.ZERO, BigInteger::add)));
  }

  record Part(long from, long to, boolean throwing) implements Task<TreeMap<Long, Integer>> {
    public Step<TreeMap<Long, Integer>> run() {
      if (throwing) throw new IllegalStateException("planned");
      var counts = new TreeMap<Long, Integer>();
      for (String line : Inputs.lines("numbers.txt", from, to)) {
        counts.merge(Long.parseLong(line), 1, Integer::sum);
      }
      return Step.done(counts);
    }
  }
}
"""


def renamed(name: str, source: str, folder: Path, draws: random.Random) -> Path:
    """Under a new name the classes are new to every cache."""
    fresh = f"{name}{draws.getrandbits(48)}"
    path = folder / f"{fresh}.java"
    path.write_text(re.sub(rf"\b{name}\b", fresh, source))
    return path


def run_one(client: quarry.Client, folder: Path, draws: random.Random) -> str:
    def example(name: str) -> Path:
        return renamed(name, (ROOT / f"examples/{name}.java").read_text(), folder, draws)

    kind = draws.choices(["java", "c", "inputs", "failed", "cancelled"], [5, 2, 3, 1, 1])[0]
    size = draws.choice(list(QUEENS))
    if kind == "java":
        assert client.submit(example("Queens"), size).result(600) == QUEENS[size]
    elif kind == "c":
        source = folder / "queens.c"
        salt = f"__attribute__((used, retain)) long long salt = {draws.getrandbits(48)};\n"
        source.write_text((ROOT / "examples/c/queens.c").read_text() + salt)
        module = source.with_suffix(".wasm")
        build = [QUARRY, "build", str(source), "--output", str(module)]
        subprocess.run(build, check=True, capture_output=True)
        assert client.submit(module, size).result(600) == QUEENS[size]
    elif kind == "cancelled":
        job = client.submit(example("Tree"), "binary", 100_000, 50)
        time.sleep(draws.uniform(0, 3))
        assert job.cancel()
    else:
        numbers = [draws.randrange(10**6) for _ in range(round(10 ** draws.uniform(2, 5.5)))]
        inputs = {"numbers.txt": "\n".join(map(str, numbers)).encode()}
        throwing = 3 if kind == "failed" else -1
        job = client.submit(renamed("Sum", SUM, folder, draws), 40, throwing, inputs=inputs)
        if kind == "failed":
            assert "planned" in str(job.exception(600))
        else:
            assert job.result(600) == sum(numbers)
    return kind


def keep_busy(client: quarry.Client, until: float, ended: list[str]) -> None:
    draws = random.Random()
    while time.monotonic() < until:
        with tempfile.TemporaryDirectory() as folder:
            try:
                ended.append(run_one(client, Path(folder), draws))
            except quarry.Busy as busy:
                ended.append("busy")
                time.sleep(busy.retry_after)
            except Exception:  # noqa: BLE001 (counted, so that hours of figures are not lost)
                traceback.print_exc()
                ended.append("broken")


def largest_processes() -> dict[str, Counter[str]]:
    """By main class or, for a process that has none, by its command."""
    largest: dict[str, Counter[str]] = defaultdict(Counter)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError, KeyError):
            words = (process / "cmdline").read_text().split("\0")
            mains = [word for word in words if re.fullmatch(r"quarry(\.\w+)+\.[A-Z][\w$]+", word)]
            status = dict(re.findall(r"(\w+):\s+(\d+)", (process / "status").read_text()))
            largest[" ".join(mains) or Path(words[0]).name] |= Counter(
                mib=int(status["RssAnon"]) >> 10,
                threads=int(status["Threads"]),
                files=len(list((process / "fd").iterdir())),
            )
    return largest


def disk_mib() -> int:
    usage = subprocess.run(["du", "-sm", tempfile.gettempdir()], check=False, capture_output=True)
    return int(usage.stdout.split()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--minutes", type=float, default=120)
    options = parser.parse_args()
    with grid(options.peers) as (client, _), ThreadPoolExecutor() as pool:
        start, ended = time.monotonic(), list[str]()
        until = start + 60 * options.minutes
        running = {pool.submit(keep_busy, client, until, ended) for _ in range(3)}
        while running:
            running = wait(running, 60).not_done
            row = {"minute": round((time.monotonic() - start) / 60), "jobs": Counter(ended)}
            print(json.dumps(row | {"disk_mib": disk_mib()} | largest_processes()), flush=True)
    sys.exit("broken" in ended)


if __name__ == "__main__":
    main()
