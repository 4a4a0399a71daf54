"""The handle on a saved job."""

import contextlib
import reprlib
import sys
import threading
import time
import warnings
import weakref
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, InvalidStateError
from functools import partial
from typing import Any

from . import _values, _watchers
from ._peer import FETCHING_S, Peer
from .errors import Busy, Convicted, JobFailed, NoAnswer, NotFinal

# The handles raise Convicted themselves, as a cancellation may bring such a result too.
READING = "numbers=typed&accept_convicted=true"
_WATCH_S = 2
_PAUSE_AFTER_SILENCE_S = 1


def _doubt(job_id: str, names: list[str]) -> Convicted:
    return Convicted(
        f"a part of the result of job {job_id} may rest on the word of "
        f"{' and '.join(names)} alone, since convicted of a wrong answer: "
        "submit the job again before you rely on it",
        names,
    )


def heed_convicted(job_id: str, names: list[str], accepts: bool) -> None:
    if names and not accepts:
        raise _doubt(job_id, names)
    if names:
        warnings.warn(str(_doubt(job_id, names)), RuntimeWarning, stacklevel=3)


def cancelled(reply: dict[str, Any]) -> str:
    """In words, with the operator's reason if it was theirs."""
    if "stopped_by" not in reply:
        return "cancelled"
    reason = reply["stop_reason"]
    return f"cancelled by the {reply['stopped_by']}" + (f" ({reason})" if reason else "")


class _Turns:
    """A handle's place among the watched. It ends once the handle is dropped with no callback."""

    def __init__(self, job: "Job") -> None:
        self._job = weakref.ref(job)
        self.kept: Job | None = None

    def __call__(self) -> bool:
        job = self._job()
        if job is not None and not job._watch():
            return False
        self.kept = None
        return True


class Job(Future[Any]):
    """A saved job. `concurrent.futures.wait` and `as_completed` take it like any future."""

    def __init__(
        self, peer: Peer, job_id: str, final: bool = False, accept_convicted: bool = False
    ) -> None:
        self.id = job_id
        self._accepts_convicted = accept_convicted
        self._final = final
        self._is_not_final = False
        self._peer = peer
        self._watchers = _watchers.of_this_process()
        self._cancel_announced = False
        self._cancellation = ""
        self._convicted: list[str] = []
        super().__init__()
        self._watch_anew()

    def __repr__(self) -> str:
        state = "not final" if self._is_not_final else "ended" if self.done() else "running"
        return f"<Job {self.id[:12]} {state}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return Job, (self._peer, self.id, self._final, self._accepts_convicted)

    def cancel(self) -> bool:
        """Cancels the job on the grid, even if it runs. False if it had already finished."""
        # asyncio calls this whenever it stops waiting, at a timeout or on Ctrl-C. It offers no
        # hook, so only the caller tells that from a user's wish to end the job.
        is_open = self._is_not_final or not self.done()
        if is_open and sys._getframe(1).f_globals.get("__name__") != "asyncio.futures":
            reply = self._peer.call("POST", f"jobs/{self.id}/cancel?{READING}", work_s=FETCHING_S)
            if reply["state"] == "running":
                raise NoAnswer("the keepers have not yet decided on the cancellation")
            self._settle(reply)
            return bool(reply["state"] == "cancelled")
        return self.cancelled()

    def result(self, timeout: float | None = None) -> Any:
        try:
            return super().result(timeout)
        except CancelledError:
            raise CancelledError(f"the job {self.id} was {self._cancellation}") from None
        finally:
            heed_convicted(self.id, self._convicted, accepts=True)

    def partial(self) -> dict[int, Any]:
        """The certified values of the finished parts of the job's top join, by their indexes."""
        reply = self._peer.call("GET", f"jobs/{self.id}/partial?{READING}", work_s=FETCHING_S)
        heed_convicted(self.id, reply.get("convicted", []), self._accepts_convicted)
        return {part["index"]: _values.restored(part["value"]) for part in reply["parts"]}

    def add_done_callback(self, fn: Callable[[Future[Any]], object]) -> None:
        super().add_done_callback(fn)
        if not self.done():
            self._turns.kept = self

    def running(self) -> bool:
        return not self.done()

    def status(self) -> dict[str, Any]:
        """The job's state and progress, as the HTTP API gives them."""
        return self._peer.call("GET", f"jobs/{self.id}")

    def profile(self) -> dict[str, Any]:
        """What the job has cost so far, as `quarry profile --json` prints it."""
        return self._peer.call("GET", f"jobs/{self.id}/profile")

    @property
    def _condition(self) -> threading.Condition:
        """Every use of a future takes this first, so here a forked child finds out what it is."""
        watchers = _watchers.of_this_process()
        with watchers.lock:
            if watchers is not self._watchers:
                self._watchers = watchers
                self._own_condition = threading.Condition()
                # These are the parent's, and it calls them.
                self._waiters = []
                self._done_callbacks: list[Any] = []
                self._watch_anew()
        return self._own_condition

    @_condition.setter
    def _condition(self, condition: threading.Condition) -> None:
        self._own_condition = condition

    def _watch_anew(self) -> None:
        self._turns = _Turns(self)
        self._watchers.add(self._turns)

    def _watch(self) -> bool:
        """A saved job outlasts any silence, and so does this."""
        if self.done():
            return True
        try:
            query = f"wait={_WATCH_S}&{READING}{'&not_final=false' if self._final else ''}"
            reply = self._peer.call_once("GET", f"jobs/{self.id}/result?{query}", work_s=FETCHING_S)
            if reply["state"] == "running" and "not_final" not in reply:
                return False
            end = partial(self._settle, reply)
        except (Busy, NoAnswer):
            time.sleep(_PAUSE_AFTER_SILENCE_S)
            return False
        except Exception as error:
            # Whatever it is, the caller must not be left waiting.
            end = partial(self._fail, error)
        # The callbacks may wait for other jobs, which need the watchers.
        try:
            # As with an executor, the program does not end in the middle of one.
            threading.Thread(target=end, name="quarry callbacks", daemon=False).start()
        except RuntimeError:
            # Python 3.12 starts no threads while it waits for the last ones.
            end()
        return True

    def _fail(self, error: Exception) -> None:
        with contextlib.suppress(InvalidStateError):
            self.set_exception(error)

    def _not_final(self, outcome: dict[str, Any]) -> NotFinal:
        why = f"is not final, since the keepers of job {self.id} cannot decide its end for now"
        if "error" in outcome:
            failure = JobFailed(outcome["error"], outcome["path"])
            return NotFinal(f"the failure {outcome['error']!r} {why}", failure=failure)
        value = _values.restored(outcome["value"])
        return NotFinal(f"the value {reprlib.repr(value)} {why}", value)

    def _settle(self, reply: dict[str, Any]) -> None:
        convicted = reply.get("convicted", [])
        self._convicted = convicted if self._accepts_convicted else []
        self._cancellation = cancelled(reply)
        # A watcher and cancel() may both bring the end.
        with contextlib.suppress(InvalidStateError):
            if convicted and not self._accepts_convicted:
                self._is_not_final = "not_final" in reply
                self.set_exception(_doubt(self.id, convicted))
            elif "not_final" in reply:
                self._is_not_final = True
                self.set_exception(self._not_final(reply["not_final"]))
            elif reply["state"] == "done":
                try:
                    value = _values.restored(reply["value"])
                except Exception as error:
                    # Such as an array, where NumPy is missing.
                    self.set_exception(error)
                else:
                    self.set_result(value)
            elif reply["state"] == "failed":
                self.set_exception(JobFailed(reply["error"], reply["path"]))
            elif reply["state"] == "cancelled" and super().cancel():
                with self._condition:
                    if not self._cancel_announced:
                        self._cancel_announced = True
                        self.set_running_or_notify_cancel()
