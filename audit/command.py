"""The audit's only way to the product: the quarry command."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

QUARRY = os.environ.get("QUARRY", str(Path(__file__).resolve().parent.parent / "quarry"))
HUNG_AFTER_S = 400

# A client that remembers the ends it has seen would hide a changed or lost one from the judge.
os.environ["QUARRY_JAVA_OPTS"] = os.environ.get("QUARRY_JAVA_OPTS", "") + " -Dquarry.seen=off"


def attempt(verb: str, *words: object) -> tuple[int, dict[str, Any], str]:
    """Returns the exit status, the reply and standard error. A command that hangs is killed."""
    line = [QUARRY, verb, "--json", *map(str, words)]
    try:
        done = subprocess.run(
            line, capture_output=True, text=True, timeout=HUNG_AFTER_S, check=False
        )
    except subprocess.TimeoutExpired:
        return -1, {}, "it hung"
    try:
        return done.returncode, json.loads(done.stdout), done.stderr
    except json.JSONDecodeError:
        return done.returncode, {"not_json": done.stdout}, done.stderr


def must(verb: str, *words: object) -> dict[str, Any]:
    status, reply, stderr = attempt(verb, *words)
    if status != 0:
        raise RuntimeError(f"quarry {verb} ended with status {status}: {reply} {stderr}")
    return reply
