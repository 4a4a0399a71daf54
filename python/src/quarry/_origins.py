"""Tells the user's code, which is sent as it is, from the library's, which the grid imports."""

import functools
import importlib
import os
import site
import sys
import sysconfig
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from . import _copies
from ._loads import Namespace
from ._shipped import names_of

COMPILED = (".so", ".pyd", ".dylib")

_LIBRARY = os.path.dirname(os.__file__)


def is_on_the_grid(module: str) -> bool:
    top = module.partition(".")[0]
    return top in sys.stdlib_module_names or top in ("numpy", "quarry")


@functools.cache
def is_installed(place: str) -> bool:
    """Of the file or the folder that a top-level import finds."""
    path = Path(place)
    sites = (*site.getsitepackages(), site.getusersitepackages(), sysconfig.get_path("purelib"))
    if str(path.parent) in sites or path.parent.name in ("site-packages", "dist-packages"):
        return True
    # As `pip install --target` leaves it.
    starts = f"{path.name}/", f"{path.name},"
    records = (it.read_text("utf-8") for it in path.parent.glob("*.dist-info/RECORD"))
    return any(line.startswith(starts) for it in records for line in it.splitlines())


def place_of(top: str) -> str | None:
    """The file or the folder of a module that has been imported."""
    module = sys.modules.get(top)
    names = names_of(module) if isinstance(module, ModuleType) else {}
    place = next(iter(names.get("__path__") or ()), None) or names.get("__file__")
    return place if isinstance(place, str) else None


def has_a_librarys_name(top: str) -> bool:
    """Whether the user's module hides one of the standard library's."""
    place = place_of(top) if top in sys.stdlib_module_names else None
    if place is None or place.startswith(_LIBRARY) or place.endswith(COMPILED):
        return False
    return not is_installed(place)


def is_library(module: object) -> bool:
    """Whether that name's module is the standard library's, installed or compiled."""
    if not isinstance(module, str) or module == "__main__" or module not in sys.modules:
        return False
    top = module.partition(".")[0]
    if is_on_the_grid(top):
        return not has_a_librarys_name(top)
    place = place_of(top)
    is_compiled = (place_of(module) or "").endswith(COMPILED)
    return is_compiled or top in sys.builtin_module_names or bool(place and is_installed(place))


def module_of(names: Namespace) -> ModuleType | None:
    """The one with these very globals, if an import gives it."""
    for name in names.get("__name__"), getattr(names.get("__spec__"), "name", None):
        module = sys.modules.get(str(name))
        if isinstance(module, ModuleType) and names_of(module) is names:
            return module
    return None


def is_librarys(names: Namespace) -> bool:
    return module_of(names) is not None and is_library(names["__name__"])


def is_users(it: Any) -> bool:
    """Of a function, a class or a module."""
    if isinstance(it, type):
        return _copies.is_in_python(it) and not has_a_name(it)
    if type(it) is not FunctionType:
        return not is_librarys(names_of(it))
    # As NumPy 1.24 makes its functions, from a text and in a dictionary of their own.
    is_made = it.__code__.co_filename[:1] == "<" and "__name__" not in it.__globals__
    return not is_librarys(it.__globals__) and not (is_made and has_a_name(it))


def has_a_name(it: Any) -> bool:
    """Whether a module of the library has it under its own name."""
    module = getattr(it, "__module__", None)
    if module == "numpy.rec":
        # NumPy 2 gives its classes this module's name, without importing it.
        importlib.import_module(module)
    return is_library(module) and _copies.is_under_its_name(it)
