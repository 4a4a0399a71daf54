"""What a script may have set in the user's own modules, which the grid imports anew."""

import enum
import sys
from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction
from types import FunctionType
from typing import Any

from ._shipped import Settings, kind_of

_ATOMS = (int, float, complex, str, bytes, bool, type(None), range, Fraction, Decimal)
_NAMESPACES = ("argparse Namespace", "types SimpleNamespace")
_MAX_DEPTH = 4


def of(files: dict[str, bytes]) -> dict[str, Settings]:
    """For each of those modules that is no installed package's."""
    paths = (it.removesuffix(".py").removesuffix("/__init__") for it in files)
    modules = {name: sys.modules.get(name) for name in (it.replace("/", ".") for it in paths)}
    own = {
        name
        for name, module in modules.items()
        if module and "-packages" not in (getattr(module, "__file__", None) or "")
    }
    numbers: dict[int, int] = {}
    return {name: _within(modules[name], own, numbers, 0) for name in sorted(own)}


def _within(holder: Any, own: set[str], numbers: dict[int, int], depth: int) -> Settings:
    data, parts = {}, {}
    for name, it in _attributes(holder):
        if _is_data(it, own):
            data[name] = it
        elif depth < _MAX_DEPTH and _is_users(it, own):
            parts[name] = _within(it, own, numbers, depth + 1)
    return Settings(kind_of(holder), numbers.setdefault(id(holder), len(numbers)), data, parts)


def _attributes(holder: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(holder, enum.EnumMeta):
        return
    for name, it in getattr(holder, "__dict__", {}).items():
        if isinstance(name, str) and not name.startswith("__"):
            yield name, it
    for name in getattr(type(holder), "__slots__", ()):
        if not name.startswith("__") and hasattr(holder, name):
            yield name, getattr(holder, name)


def _is_users(it: Any, own: set[str]) -> bool:
    definition = it if isinstance(it, FunctionType | type) else type(it)
    return definition.__module__ in (*own, "__main__") or kind_of(it) in _NAMESPACES


def _is_data(it: Any, own: set[str]) -> bool:
    """A copy of it is as good as the original."""
    kind = type(it)
    is_own = getattr(sys.modules.get(kind.__module__), kind.__name__, None) is kind and (
        kind.__module__ in own
    )
    if kind in (list, tuple, set, frozenset, dict) or (is_own and hasattr(kind, "_make")):
        return all(_is_data(each, own) for each in (*it, *(it.values() if kind is dict else ())))
    is_array = kind.__module__ == "numpy" and hasattr(it, "shape")
    return kind in _ATOMS or is_array or (is_own and isinstance(it, enum.Enum))
