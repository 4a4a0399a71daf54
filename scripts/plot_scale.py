#!/usr/bin/env python3
"""Draws the plots of docs/scale.md from the tables on that page."""

import re
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"
WIDTH, HEIGHT, LEFT, TOP, BOTTOM = 640, 260, 44, 52, 228
COLOURS = ["#1f5fa8", "#e08a1e"]


def table(heading):
    """The rows of the first table under the heading, each as a dict by column."""
    section = (DOCS / "scale.md").read_text().split(f"# {heading}\n")[1]
    lines = re.search(r"(^\|.*\n)+", section, re.MULTILINE)[0].splitlines()
    head, _, *rows = ([cell.strip(" `*") for cell in line.split("|")[1:-1]] for line in lines)
    return [dict(zip(head, row, strict=True)) for row in rows]


def figures(rows, column):
    """A cell may give a range after its figure."""
    return [float(row[column].split()[0]) for row in rows]


def text(x, y, words, anchor="middle"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def bars(name, title, groups, series, limit, limit_name):
    """Grouped bars under a dashed limit. `series` maps a name to one value for each group."""
    top = 1.1 * max(limit, *(max(values) for values in series.values()))

    def y(value):
        return BOTTOM - (BOTTOM - TOP) * value / top

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    parts.append(text(LEFT, 20, title, "start"))
    pitch = (WIDTH - 2 * LEFT) / len(groups)
    width = 0.7 * pitch / len(series)
    for index, (label, values) in enumerate(series.items()):
        colour = COLOURS[index]
        parts.append(f'<g fill="{colour}">{text(LEFT + 90 * index, 40, label, "start")}</g>')
        for group, value in enumerate(values):
            x = LEFT + pitch * (group + 0.15) + width * index
            parts.append(
                f'<rect x="{x:.0f}" y="{y(value):.0f}" width="{width - 2:.0f}"'
                f' height="{BOTTOM - round(y(value))}" fill="{colour}"/>'
            )
            parts.append(text(x + width / 2, y(value) - 4, f"{value:.2f}"))
    parts += [text(LEFT + pitch * (i + 0.5), BOTTOM + 18, g) for i, g in enumerate(groups)]
    parts.append(f'<path d="M{LEFT} {BOTTOM}H{WIDTH - LEFT}" stroke="black"/>')
    parts.append(
        f'<path d="M{LEFT} {y(limit):.0f}H{WIDTH - LEFT}" stroke="gray" stroke-dasharray="5"/>'
    )
    parts.append(text(WIDTH - LEFT, y(limit) - 5, limit_name, "end"))
    (DOCS / "plots").mkdir(exist_ok=True)
    (DOCS / "plots" / name).write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
        ' font-family="sans-serif" font-size="13">\n' + "\n".join(parts) + "\n</svg>\n"
    )


def main():
    rows = table("1,000 processes")
    worst = {
        kind: figures([row for row in rows if row["Run"] == kind], "Wait, worst")
        for kind in ("real", "simulated")
    }
    scenarios = [row["Scenario"] for row in rows if row["Run"] == "real"]
    title = "Worst wait for work in s, 1,000 peers (median of the runs)"
    bars("waits.svg", title, scenarios, worst, 2, "target: 2 s")
    rows = table("Real computation")
    bars(
        "goodput.svg",
        "Goodput in campus, f = 1",
        [row["Cores"] + " cores" for row in rows],
        {
            "whole run": figures(rows, "Goodput"),
            "before the tail": figures(rows, "Before the tail"),
        },
        0.5,
        "every step runs twice: 0.5",
    )
    rows = table("Simulated: goodput")
    bars(
        "goodput-simulated.svg",
        "Goodput in campus by peers (seed), simulated, f = 1",
        [f"{row['Peers']} ({row['Seed']})" for row in rows],
        {kind.lower(): [float(row[kind]) for row in rows] for kind in ("While full", "Whole run")},
        0.5,
        "0.5",
    )


if __name__ == "__main__":
    main()
