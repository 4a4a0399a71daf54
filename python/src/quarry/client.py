"""The client."""

import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from . import _inputs, _upload
from ._folders import StrPath
from ._functions import FunctionJob, require_no_namesake
from ._library import saved
from ._peer import Peer, default_profile
from .errors import Refused
from .job import Job
from .sweep import Sweep, calls, table, zipped

_PAGE_SIZE = 10_000


def _settings(
    per_task: Iterable[str] = (),
    still_clock: bool = False,
    name: str | None = None,
    collusion: int | None = None,
    priority: int | None = None,
    memory: str | None = None,
    resume: Job | Sweep | str | None = None,
) -> dict[str, object]:
    return {
        "per_task": [per_task] if isinstance(per_task, str) else list(per_task) or None,
        "still_clock": still_clock or None,
        "name": name,
        "collusion": collusion,
        "priority": priority,
        "memory": memory,
        "resume": resume.id if isinstance(resume, Job | Sweep) else resume,
    }


def _for_job(job: object, inputs: _inputs.Inputs) -> _inputs.Inputs:
    if not isinstance(inputs, Mapping):
        return inputs
    is_python = _upload.is_python(job)

    def given(it: object) -> object:
        if isinstance(it, Sweep) and not it.id:
            if not is_python:
                raise Refused(
                    "a sweep of no rows is no job, so only Python can read it as an input"
                )
            return b"[]"
        if isinstance(it, Job | Sweep):
            return _inputs.Result(it.id)
        # A job in Python reads an array with `numpy.load`.
        return saved(it) if is_python and type(it).__module__ == "numpy" else it

    return {name: given(it) for name, it in inputs.items()}


class Client:
    """Talks to the peer that runs from a profile's folder. Any thread may use it.

    `profile` defaults as for the quarry command. A request that gets no answer is repeated for
    `patience` seconds. Jobs go on when the program ends.
    """

    def __init__(self, profile: StrPath | None = None, *, patience: float = 10) -> None:
        folder = default_profile() if profile is None else Path(profile).expanduser()
        if not folder.is_dir():
            raise FileNotFoundError(f"there is no profile {folder}; `quarry join FILE` makes one")
        self._peer = Peer(folder.resolve(), patience)

    def submit(
        self,
        job: StrPath | Callable[..., object] | None = None,
        *args: object,
        inputs: _inputs.Inputs = (),
        per_task: Iterable[str] = (),
        still_clock: bool = False,
        name: str | None = None,
        collusion: int | None = None,
        priority: int | None = None,
        memory: str | None = None,
        resume: Job | str | None = None,
        key: str | None = None,
        final: bool = False,
        accept_convicted: bool = False,
        progress: _inputs.Progress = _inputs.show_bar,
    ) -> Job:
        """Returns once the job is saved.

        `job` is a .java, .py, .jar or .wasm file, a folder, or a Python function.
        `inputs` are paths of files and folders, whose hidden files are left out, or map
        names to bytes, arrays of numbers, paths, jobs or sweeps. For large inputs, `progress` is
        called with an activity, the bytes done and all bytes.
        Submissions with the same `key` are one job. The other settings are those of
        `quarry submit`: `collusion` is 1 unless given, and `memory` is a size such as "2g".
        `per_task` names classes of the job's libraries that count as `@PerTask`.
        With `final`, the handle waits for the job's end instead of raising `NotFinal`.
        With `accept_convicted`, it gives a value and a warning instead of raising `Convicted`.
        """
        per_task = per_task if isinstance(per_task, str) else list(per_task)
        settings = _settings(per_task, still_clock, name, collusion, priority, memory, resume)
        inputs = _for_job(job, inputs)
        if callable(job):
            given = {**settings, "key": key, "final": final, "accept_convicted": accept_convicted}
            require_no_namesake(job, len(args), {**given, "inputs": inputs})
            body = _upload.body(FunctionJob(job, args, None, per_task), (), settings)
        else:
            body = _upload.body(job, args, settings)
        key = uuid.uuid4().hex if key is None else key
        return Job(
            self._peer,
            _inputs.submit(self._peer, body, inputs, key, progress),
            final,
            accept_convicted,
        )

    def map(
        self,
        job: StrPath | Callable[..., object],
        rows: Iterable[object],
        *args: object,
        shared: Sequence[object] = (),
        return_exceptions: bool = False,
        inputs: _inputs.Inputs = (),
        key: str | None = None,
        final: bool = False,
        accept_convicted: bool = False,
        progress: _inputs.Progress = _inputs.show_bar,
        **settings: Any,
    ) -> Sweep:
        """Saves one job with a root task for each row. Iterate over it for their values.

        A row is one argument, a tuple or list of them, or a dictionary by the names of the root's
        components. Numbers and strings in `args` are further arguments for all rows. If there are
        iterables in `args`, each row takes one argument from `rows` and one from each of them, as
        with the built-in `map`. `shared` are the last arguments of all rows, and may be lists.
        A Python function gets each row as one argument, of any type. The rest is as for `submit`.
        """
        if isinstance(shared, str):
            raise TypeError("shared is a list of arguments")
        inputs = _for_job(job, inputs)
        code: StrPath | FunctionJob
        if callable(job):
            code = FunctionJob(job, tuple(shared), calls(rows, args), settings.get("per_task", ()))
            given = {"key": key, "final": final, "inputs": inputs, "shared": shared, **settings}
            require_no_namesake(job, 1 + len(args) + len(shared), given)
            rows, args, shared = code.rows, (), ()
        else:
            code, (rows, args) = job, zipped(rows, args)
        names, cells, count = table(rows)
        if count == 0:
            return Sweep(self._peer, "", 0, return_exceptions, final)
        rest = _upload.body(code, [*args, *shared], {**_settings(**settings), **names})

        def body(given: Mapping[str, object]) -> bytes:
            return b'{"rows":[%b],%b' % (cells, rest(given)[1:])

        key = uuid.uuid4().hex if key is None else key
        job_id = _inputs.submit(self._peer, body, inputs, key, progress)
        return Sweep(self._peer, job_id, count, return_exceptions, final, accept_convicted)

    def job(self, reference: str, *, final: bool = False, accept_convicted: bool = False) -> Job:
        """An earlier job: by its ID, or one of yours by its name or the start of its ID."""
        found = self._peer.call("GET", f"jobs/{quote(reference, safe='')}")
        return Job(self._peer, found["id"], final, accept_convicted)

    def jobs(self) -> list[dict[str, Any]]:
        """Your jobs, the newest first."""
        return self._every("jobs")

    def peers(self, campus: str = "") -> list[dict[str, Any]]:
        """The live peers, of one campus or of all."""
        return self._every("peers", campus=campus)

    def pause(self, seconds: float | None = None) -> None:
        """Frees this machine's CPU, for that long or until `resume`."""
        query = "" if seconds is None else f"?seconds={seconds:.3f}"
        self._peer.call("POST", f"machine/pause{query}")

    def resume(self) -> None:
        self._peer.call("POST", "machine/resume")

    def _every(self, kind: str, **filters: str) -> list[dict[str, Any]]:
        items: list[dict[str, Any]] = []
        while True:
            query = urlencode({**filters, "offset": len(items), "limit": _PAGE_SIZE})
            page = self._peer.call("GET", f"{kind}?{query}")[kind]
            items += page
            if len(page) < _PAGE_SIZE:
                return items
