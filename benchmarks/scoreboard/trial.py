"""What every part of the scoreboard is given, and what it hands back."""

import json
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Result:
    """A part that stalled has only the figures that it got to, and its times are lower bounds."""

    figures: dict[str, float] = field(default_factory=dict)
    broken: list[str] = field(default_factory=list)
    stalled: bool = False
    note: str = ""
    took_s: int = 0


@dataclass(frozen=True)
class Trial:
    """One run of one part. Its deadline is on the monotonic clock."""

    checkout: Path
    seed: int
    folder: Path
    deadline: float

    def left_s(self) -> float:
        return max(0, self.deadline - time.monotonic())

    def quarry(self, *words: object) -> Any:
        """The command's JSON, even if it fails. At the deadline it raises TimeoutExpired."""
        command = [str(self.checkout / "quarry"), *map(str, words)]
        command.insert(command.index("--") if "--" in command else len(command), "--json")
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=self.left_s(), check=False
        )
        if done.returncode not in (0, 1) or not done.stdout:
            raise RuntimeError(f"{' '.join(command[1:])}: {done.stdout}{done.stderr[-500:]}")
        return json.loads(done.stdout)

    def start_grid(self, peers: int) -> Path:
        """It ends with the part's namespaces."""
        grid = self.folder / "grid"
        self.quarry("grid", "up", "--peers", peers, "--dir", grid)
        return grid
