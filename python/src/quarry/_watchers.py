"""The threads that wait for jobs to end."""

import os
import threading
from collections import deque
from collections.abc import Callable

_MAX_THREADS = 32

# Waits a short while for one job, and returns whether it has ended.
Watch = Callable[[], bool]


class Watchers:
    """Jobs take turns, so that a thousand of them need only a few threads and sockets."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self._waiting: deque[Watch] = deque()
        self._threads = 0

    def add(self, watch: Watch) -> None:
        with self.lock:
            self._waiting.append(watch)
            if self._threads < _MAX_THREADS:
                threading.Thread(target=self._run, name="quarry", daemon=True).start()
                self._threads += 1

    def _run(self) -> None:
        while True:
            with self.lock:
                if not self._waiting:
                    self._threads -= 1
                    return
                watch = self._waiting.popleft()
            if not watch():
                with self.lock:
                    self._waiting.append(watch)


_by_process: dict[int, Watchers] = {}


def of_this_process() -> Watchers:
    """A forked child has none of its parent's threads, and may have its locks held for ever."""
    return _by_process.get(os.getpid()) or _by_process.setdefault(os.getpid(), Watchers())
