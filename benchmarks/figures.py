#!/usr/bin/env python3
"""Measures the rows of figures.toml, keeps their reports in results/, and writes the docs' tables.

A ROW is a name or a pattern, such as 'sim-*'.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
PLACEHOLDER = re.compile(r"\{([^:{}]+):([^{}]*)\}")
RELEASE = re.compile(r"benchmarks/released \S+")
BLOCK = re.compile(r"(<!-- figures: (\S+) -->\n).*?(<!-- end -->)", re.DOTALL)


@dataclass
class Row:
    name: str
    table: str
    cells: list[str]
    command: str = ""
    share: str = ""
    headline: str = ""
    repeats: int = 1
    minutes: float = 1

    def paths(self) -> list[str]:
        named = PLACEHOLDER.findall(" ".join([*self.cells, self.headline]))
        return list(dict.fromkeys(path for path, _ in named))


def load() -> tuple[dict[str, list[str]], list[Row]]:
    """The tables' headings, and the rows."""
    plan = tomllib.loads((HERE / "figures.toml").read_text(encoding="utf-8"))
    return plan["tables"], [Row(name, **row) for name, row in plan["rows"].items()]


def choose(rows: list[Row], patterns: list[str]) -> list[Row]:
    for pattern in patterns:
        if not any(fnmatch(row.name, pattern) for row in rows):
            sys.exit(f"no row of this kind is named {pattern}; `list` shows them all")
    return [row for row in rows if not patterns or any(fnmatch(row.name, p) for p in patterns)]


def shell(command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command, shell=True, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False
    )


def measure(command: str) -> dict[str, Any]:
    """One run. Each line of its output is JSON, and several lines make a list."""
    commit = commit_here()
    done = shell(command)
    lines = [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]
    return {
        "command": command,
        "commit": commit,
        "status": done.returncode,
        "report": lines[0] if len(lines) == 1 else lines,
    }


def commit_here() -> str:
    """With a + if the checkout has changes."""
    if not (ROOT / ".git").exists():
        return "unknown"
    changes = shell("git status --porcelain -- . ':!*.md' ':!benchmarks/results'").stdout
    return shell("git rev-parse --short=8 HEAD").stdout.strip() + ("+" if changes else "")


def line_of(row: Row, run: dict[str, Any]) -> str:
    """A run as one short line for `add`: its row, its status and the figures that the row names."""
    figures = []
    for path in row.paths():
        try:
            figures.append(look_up(run["report"], path))
        except (LookupError, TypeError):
            figures.append(None)
    return json.dumps([row.name, run["status"], *figures], separators=(",", ":"))


def add(lines: Iterable[str], commit: str, results: Path) -> None:
    """Keeps runs that were printed elsewhere, in place of their rows' earlier ones."""
    rows = {row.name: row for row in load()[1]}
    runs: dict[str, list[dict[str, Any]]] = {}
    for name, status, *figures in map(json.loads, lines):
        report = dict(zip(rows[name].paths(), figures, strict=True))
        run = {"command": rows[name].command, "commit": commit, "status": status, "report": report}
        runs.setdefault(name, []).append(run)
    for name, each in runs.items():
        keep(results, rows[name], each)


def keep(results: Path, row: Row, runs: list[dict[str, Any]]) -> None:
    results.mkdir(parents=True, exist_ok=True)
    kept = {"format": "quarry figures 1", "runs": runs}
    (results / f"{row.name}.json").write_text(json.dumps(kept, indent=1) + "\n")


def runs_of(results: Path, row: Row) -> list[dict[str, Any]]:
    file = results / f"{row.name}.json"
    return json.loads(file.read_text())["runs"] if file.exists() else []


def look_up(report: Any, path: str) -> Any:
    if path in report:
        return report[path]
    for key in path.split("."):
        if key == "max" and isinstance(report, list):
            report = max(report)
        else:
            report = report[int(key)] if isinstance(report, list) else report[key]
    return report


def fill(cell: str, reports: list[Any]) -> str:
    """Each {key.path:format} becomes its value, or the range of its values in several runs."""

    def spread(match: re.Match[str]) -> str:
        values = [look_up(report, match[1]) for report in reports]
        # A METG may be ">64".
        values.sort(key=lambda it: float(it.lstrip("<>") if isinstance(it, str) else it))
        least, most = format(values[0], match[2]), format(values[-1], match[2])
        return least if least == most else f"{least} to {most}"

    return PLACEHOLDER.sub(spread, cell)


def cells_of(row: Row, runs: list[dict[str, Any]]) -> list[str]:
    """A run that failed gives no figure, and is not hidden either."""
    failed = sum(run["status"] != 0 for run in runs)
    if runs and not failed:
        try:
            return [fill(cell, [run["report"] for run in runs]) for cell in row.cells]
        except (LookupError, TypeError, ValueError) as lack:
            sys.exit(f"the reports of {row.name} lack a figure that its cells name: {lack!r}")
    note = f"**{failed} of {len(runs)} runs failed**" if runs else "not measured"
    figures = [i for i, cell in enumerate(row.cells) if PLACEHOLDER.search(cell)]
    return [
        note if i == figures[0] else "" if i in figures else cell
        for i, cell in enumerate(row.cells)
    ]


def table(heading: list[str], rows: list[Row], results: Path) -> str:
    """Empty if none of the rows has been measured."""
    runs = [runs_of(results, row) for row in rows]
    commits = sorted({f"`{run['commit']}`" for each in runs for run in each})
    cells = [cell for each in map(cells_of, rows, runs) for cell in each]
    body = [cells[at : at + len(heading)] for at in range(0, len(cells), len(heading))]
    lines = [heading, ["---"] * len(heading), *body]
    text = "".join(f"| {' | '.join(line)} |\n" for line in lines)
    return f"{text}\nMeasured at {' and '.join(commits)}.\n" if commits else ""


def headlines(rows: list[Row], results: Path) -> str:
    text = ""
    for row in rows:
        runs = runs_of(results, row)
        if row.headline and runs and not any(run["status"] for run in runs):
            text += f"- {fill(row.headline, [run['report'] for run in runs])}\n"
    return text


def write(pages: Sequence[Path], results: Path) -> None:
    headings, rows = load()

    def block(match: re.Match[str]) -> str:
        name = match[2]
        if name == "headline":
            text = headlines(rows, results)
        else:
            text = table(headings[name], [row for row in rows if row.table == name], results)
        if not text:
            print(f"the table {name} has no results, and stays as it is", file=sys.stderr)
        return match[1] + text + match[3] if text else match[0]

    for page in pages:
        page.write_text(BLOCK.sub(block, page.read_text(encoding="utf-8")), encoding="utf-8")


def run_here(rows: list[Row], repeats: int | None, results: Path) -> bool:
    """Round by round, so that rows which are compared take turns."""
    # Builds need the network, which isolated.sh takes away.
    shell("./quarry --version").check_returncode()
    for release in {it for row in rows for it in RELEASE.findall(row.command)}:
        shell(f"{release} --version").check_returncode()
    runs: dict[str, list[dict[str, Any]]] = {row.name: [] for row in rows}
    for turn in range(repeats or max(row.repeats for row in rows)):
        for row in rows:
            if turn < (repeats or row.repeats):
                print(f"{row.name}, run {turn + 1}: {row.command}", file=sys.stderr)
                runs[row.name].append(measure(row.command))
                keep(results, row, runs[row.name])
                print(line_of(row, runs[row.name][-1]), flush=True)
    return all(run["status"] == 0 for each in runs.values() for run in each)


def parser() -> argparse.ArgumentParser:
    main = argparse.ArgumentParser(description=__doc__)
    main.add_argument("--results", type=Path, default=HERE / "results", metavar="FOLDER")
    verbs = main.add_subparsers(dest="verb", required=True)
    verbs.add_parser("list", help="the rows, their commands and about how long one run takes")
    run = verbs.add_parser("run", help="measure rows on this machine (default: all that need one)")
    run.add_argument("rows", nargs="*", metavar="ROW")
    run.add_argument("--repeats", type=int, choices=range(1, 11), help="default: each row's own")
    node = verbs.add_parser("node", help="play this machine's share of a row that needs several")
    node.add_argument("row", metavar="ROW")
    node.add_argument("options", nargs=argparse.REMAINDER, help="those of `quarry lab share`")
    merge = verbs.add_parser("merge", help="judge and keep such a row's records")
    merge.add_argument("row", metavar="ROW")
    merge.add_argument("folders", nargs="+", type=Path, metavar="FOLDER")
    printed = verbs.add_parser("add", help="keep the lines that `run` printed, from standard input")
    printed.add_argument("commit", metavar="COMMIT", help="the one that was measured")
    verbs.add_parser("write", help="write the tables from the kept results; the others do too")
    return main


def main() -> int:
    options = parser().parse_args()
    rows = load()[1]
    ok = True
    if options.verb == "list":
        for row in rows:
            how = row.command or f"on each node: quarry lab share {row.share}"
            print(f"{row.name:26} {row.repeats} x {row.minutes:g} min  {how}")
        return 0
    elif options.verb == "run":
        chosen = choose([row for row in rows if row.command], options.rows)
        ok = run_here(chosen, options.repeats, options.results)
    elif options.verb == "add":
        add(sys.stdin, options.commit, options.results)
    elif options.verb != "write":
        row = choose([row for row in rows if row.share], [options.row])[0]
        if options.verb == "node":
            share = [str(ROOT / "quarry"), "lab", "share", *row.share.split(), *options.options]
            return subprocess.call(share)
        folders = shlex.join(str(folder.resolve()) for folder in options.folders)
        run = measure(f"./quarry lab merge --json {folders}")
        keep(options.results, row, [run | {"command": f"./quarry lab share {row.share}"}])
        ok = run["status"] == 0
    write([ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))], options.results)
    return 0 if ok else 1


if __name__ == "__main__":
    sys.exit(main())
