"""The root task of a job that the client has made from a function."""

import base64
import io
import pickle
from pathlib import Path
from typing import Any

from ._shipped import adopt_settings
from .tasks import Task


class FunctionRoot(Task[..., Any]):
    """Its value keeps its types. Its rows are calls in one program, and so may change no global."""

    function: Any


def root() -> FunctionRoot:
    adopt_settings(*pickle.loads(Path("/job/_function/settings").read_bytes()))
    function, definitions, shared = pickle.loads(Path("/job/_function/pickle").read_bytes())

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return definitions[number]

    def main(row: str = "") -> Any:
        own = Unpickler(io.BytesIO(base64.b64decode(row))).load() if row else ()
        task = function if isinstance(function, Task) else Task(function)
        return task.run(*own, *Unpickler(io.BytesIO(shared)).load())

    it = FunctionRoot(main)
    it.function = function
    return it
