"""The root task of a job that the client has made from a function."""

import base64
import io
import pickle
import random
from pathlib import Path
from typing import Any

from . import _numpy, _script_files, _watch
from ._shipped import Lost, attribute, classes, import_own
from .tasks import Task


class FunctionRoot(Task[..., Any]):
    """Its value keeps its types. Its rows are calls in one program, and so may change no global."""

    function: Any


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return attribute(module, name)


def _load() -> tuple[Any, bytes, list[Any]]:
    """Variables are set last, since making the script's classes again may change them."""
    import_own(Path("/job/_function/modules").read_text().split())
    _script_files.redirect(Path("/job/_function/folders").read_text("utf-8").splitlines())
    unpickler = _Unpickler(io.BytesIO(Path("/job/_function/pickle").read_bytes()))
    function, *_ = unpickler.load()
    calls = list(iter(unpickler.load, None))
    shared, definitions, scratch = unpickler.load()
    for setter, *args in calls:
        if not args or not issubclass(type(args[0]), Lost):
            setter(*args)
    Lost.is_loading = False
    for it in (*scratch, *Lost.all):
        _watch.let_change(it)
    # Tasks cannot pass them on by their names.
    _watch.originals.update({id(it): it for it in classes.values()})
    # All rows would go on from a seed that an import has set.
    random.seed()
    _numpy.unseed()
    return function, shared, definitions


def root() -> FunctionRoot:
    function, shared, definitions = _load()

    class Unpickler(_Unpickler):
        def persistent_load(self, number: int) -> Any:
            return definitions[number]

    def main(row: str = "") -> Any:
        own = Unpickler(io.BytesIO(base64.b64decode(row))).load() if row else ()
        task = function if isinstance(function, Task) else Task(function)
        return task.run(*own, *Unpickler(io.BytesIO(shared)).load())

    it = FunctionRoot(main)
    it.function = function
    return it
