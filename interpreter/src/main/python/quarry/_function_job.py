"""The root task of a job that the client has made from a function."""

import base64
import io
import json
import pickle
import random
from pathlib import Path
from typing import Any

from . import _numpy, _script, _shipped, _watch
from .tasks import Task


class FunctionRoot(Task[..., Any]):
    """Its value keeps its types. Its rows are calls in one program, and so may change no global."""


class _Unpickler(pickle.Unpickler):
    def __init__(self, packed: bytes, numbered: list[Any]) -> None:
        super().__init__(io.BytesIO(packed))
        self._numbered = numbered

    def find_class(self, module: str, name: str) -> Any:
        return _shipped.attribute(module, name)

    def persistent_load(self, it: Any) -> Any:
        return self._numbered[it] if type(it) is int else it


def _load() -> tuple[Any, ...]:
    """Each pickle but the last makes its calls as it is read."""
    script = json.loads(Path("/job/_function/script.json").read_bytes())
    unpickler = _Unpickler(Path("/job/_function/pickle").read_bytes(), [])
    _script.begin(script)
    while (last := unpickler.load()) is None:
        pass
    _shipped.Unsent.is_loading = False
    # All rows would go on from a seed that an import has set.
    random.seed()
    _numpy.unseed()
    return tuple(last)


def root() -> FunctionRoot:
    function, shared, only_row, numbered, scratch = _load()
    for each in scratch:
        _watch.let_change(each)
    _watch.reached.update({"the function's own data": function, "a shared argument": shared})
    _watch.reached["what a row shares with other rows"] = numbered

    def main(row: str = "") -> Any:
        own = _Unpickler(base64.b64decode(row) or only_row, numbered).load()
        return (function if isinstance(function, Task) else Task(function)).run(*own, *shared)

    return FunctionRoot(main)
