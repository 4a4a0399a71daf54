"""Lets a function from the client use the paths that it has in the script.

A file that was sent is found in /job. One that was not fails the task, since `exists` could
otherwise say no where the script hears yes.
"""

import builtins
import io
import os
import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

from ._shipped import Unavailable


def redirect(folders: list[str]) -> None:
    """`folders` have the script and its own modules."""
    sent = set(os.listdir("/job"))

    def moved(path: Any, is_listing: bool) -> Any:
        name = os.fspath(path) if isinstance(path, str | os.PathLike) else None
        if not isinstance(name, str):
            return path
        name = os.path.normpath(name.replace("\\", "/"))
        rests = [
            name[len(it) + 1 :] for it in ("/job", *folders) if f"{name}/".startswith(f"{it}/")
        ]
        for rest in rests:
            if rest.partition("/")[0] in sent or not (rest or is_listing and name != "/job"):
                return f"/job/{rest}"
        if rests:
            raise Unavailable(
                f"{name} is not sent to the grid: give it in `inputs`, or keep it in a package"
            )
        return path

    def redirected(function: Callable[..., Any], is_listing: bool = False) -> Any:
        @wraps(function)
        def call(*args: Any, **kwargs: Any) -> Any:
            return function(*(moved(it, is_listing) for it in args[:1]), *args[1:], **kwargs)

        return call

    builtins.open = io.open = redirected(io.open)
    for name in "access", "listdir", "lstat", "open", "scandir", "stat":
        setattr(os, name, redirected(getattr(os, name), name in ("listdir", "scandir")))
    if numpy := sys.modules.get("numpy"):
        numpy.lib._datasource._file_openers._file_openers[None] = io.open
