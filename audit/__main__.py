"""The clients and the judge of audit.promises, on loopback or on several machines."""

import argparse
import json
import random
import signal
import sys
from pathlib import Path

from audit.promises.machines import each
from audit.promises.play import exit_with, play
from audit.promises.report import report
from audit.promises.run import MIXES
from audit.promises.sites import SiteRun, found, peers_of

# The scenarios that need only signals and files.
PLAIN = ["steady", "strike", "sleepers", "workers", "old_disks", "blackout", "flood"]
LOCAL_PEERS = 10  # With two lost, keepers are still replaced and new jobs are still taken.


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.set_defaults(liars=0, cancels=0.15, stretch=1, mix="all", no_load=False, untimed=False)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="a short run on loopback")
    local.add_argument("out", type=Path, help="a new folder")
    local.add_argument("--first-port", type=int, default=7600)
    local.add_argument("--no-load", action="store_true", help="only the scenarios' own jobs")
    local.add_argument("--untimed", action="store_true", help="for few cores: answers may be late")
    local.set_defaults(index=0, stretch=0.4, scenarios=["strike", "old_disks"])
    founding = commands.add_parser("found", help="write the plan that every machine needs")
    founding.add_argument("plan", type=Path, help="a new folder")
    founding.add_argument("sites", nargs="+", help="for each machine: HOST:PORT,HOST:PORT,...")
    site = argparse.ArgumentParser(add_help=False)
    site.add_argument("plan", type=Path)
    site.add_argument("index", type=int, help="this machine's place in the plan, from 0")
    site.add_argument("data", type=Path, help="the folder for peers' data")
    site.add_argument("out", type=Path, help="the folder for the record and clients' profiles")
    load = commands.add_parser("load", parents=[site], help="start the peers, and play scenarios")
    load.add_argument("scenarios", nargs="+", choices=PLAIN)
    load.add_argument("--stretch", type=float, default=1, help="lengthens each scenario")
    load.add_argument("--mix", choices=MIXES, default="all", help="the clients' kinds of job")
    commands.add_parser("settle", parents=[site], help="read every job's end, and judge")
    commands.add_parser("stop", parents=[site], help="kill this machine's peers")
    return parser.parse_args()


def act(options: argparse.Namespace) -> int:
    options.out.mkdir(parents=True, exist_ok=True)
    options.peers = sum(map(len, json.loads((options.plan / "sites.json").read_text())))
    options.seed = random.getrandbits(32)  # It also names the jobs, so no two commands share it.
    run = SiteRun(options)
    try:
        if options.command != "settle":
            run.spawn(run.crunch)
            play(run)
        if options.command == "load":
            run.loading = False
            run.drain(20)
            return 0
        return report(run.finish(), timed=not options.untimed)
    finally:
        run.end_clients()


def main() -> int:
    options = parse()
    if options.command == "found":
        found(options.plan, [site.split(",") for site in options.sites])
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if options.command == "local":
        options.plan, options.data = options.out / "plan", options.out / "data"
        found(options.plan, [[f"127.0.0.1:{options.first_port + n}" for n in range(LOCAL_PEERS)]])
    options.out, options.data = options.out.resolve(), options.data.resolve()
    try:
        return 0 if options.command == "stop" else act(options)
    finally:
        if options.command in ("local", "stop"):
            each(peers_of(options), lambda peer: peer.kill())


if __name__ == "__main__":
    exit_with(main)
