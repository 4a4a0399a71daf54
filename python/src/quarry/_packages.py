"""Finds what the script has changed in packages and the library, which the grid imports anew.

The file also runs by itself, to describe the packages as a new process imports them.
"""

import functools
import hashlib
import importlib
import json
import os
import subprocess
import sys
from types import FunctionType, ModuleType
from typing import Any

_ATOMS = (int, float, complex, str, bytes, bool, type(None))
_COMPILED_FUNCTIONS = ("builtin_function_or_method", "ufunc", "_ArrayFunctionDispatcher")
_CONSTANTS = ("int", "float", "complex", "str", "bytes", "tuple", "frozenset")
_DEPTH = 7

# By "module:name" or "module:Class.name", the name of a variable's type and a hash of its contents.
_States = dict[str, list[str]]


class _Pair(tuple[Any, ...]):
    """A dictionary's key and value."""


def names_in(module: str) -> dict[str, Any]:
    """It runs none of a lazy module's code."""
    it = sys.modules.get(module)
    return (
        dict(vars(ModuleType)["__dict__"].__get__(it)) if issubclass(type(it), ModuleType) else {}
    )


def variables(modules: list[str]) -> dict[str, Any]:
    found = {}
    for module in modules:
        for name, it in names_in(module).items():
            found[f"{module}:{name}"] = it
            if issubclass(type(it), type) and it.__module__ == module:
                found.update({f"{module}:{name}.{key}": each for key, each in vars(it).items()})
    return {
        name: it
        for name, it in found.items()
        if not name.endswith("__") and not issubclass(type(it), ModuleType)
    }


def _states(modules: list[str]) -> _States:
    known: dict[tuple[int, int], tuple[str, object]] = {}

    def state(it: Any, depth: int) -> str:
        kind = type(it)
        if kind in _ATOMS:
            return hex(it) if kind is int else ascii(it)
        if (id(it), depth) not in known:
            parts = [state(each, depth - 1) for each in _parts(it)] if depth else []
            # An order may come from a set of strings, and then differs in each process.
            has_order = kind in (list, tuple) and not {str}.issuperset(map(type, it))
            text = repr((kind.__name__, parts if has_order or kind is _Pair else sorted(parts)))
            known[id(it), depth] = hashlib.sha256(text.encode()).hexdigest(), it
        return known[id(it), depth][0]

    return {name: [type(it).__name__, state(it, _DEPTH)] for name, it in variables(modules).items()}


def _parts(it: Any) -> list[Any]:
    kind = type(it)
    if kind is FunctionType:
        return [it.__code__.co_filename, it.__qualname__, it.__defaults__, it.__kwdefaults__]
    if issubclass(kind, type) or kind.__name__ in _COMPILED_FUNCTIONS:
        return [it.__name__]
    if issubclass(kind, ModuleType) or kind.__module__ in ("logging", "os", "_io"):
        return []
    if issubclass(kind, dict):
        return list(map(_Pair, dict.items(it)))
    if kind in (list, tuple, set, frozenset, _Pair):
        return list(it)
    if kind.__name__ == "ndarray" and not it.dtype.hasobject:
        return [it.tobytes()]
    try:
        return [object.__getattribute__(it, "__dict__")]
    except AttributeError:
        return []


@functools.lru_cache(256)
def _imported_anew(modules: tuple[str, ...], precision: int) -> _States:
    words = [sys.executable, "-I", "-B", __file__]
    order = json.dumps([list(map(str, sys.path)), modules, precision])
    ran = subprocess.run(words, input=order, capture_output=True, text=True, check=True)
    states: _States = json.loads(ran.stdout.rpartition("\n")[2])
    return states


def loaded(packages: list[str]) -> list[str]:
    return [it for it in list(sys.modules) if it.partition(".")[0] in packages]


def changes(package: str) -> dict[str, bool]:
    """The variables that differ from a new import's, and whether each has kept its type."""
    modules = loaded([package])
    precision = sys.modules["mpmath"].mp.prec if package == "mpmath" else 0
    fresh, now = _imported_anew(tuple(modules), precision), _states(modules)
    return {
        name: name in fresh and name in now and fresh[name][0] == now[name][0]
        for name in sorted({*fresh, *now})
        if fresh.get(name) != now.get(name)
    }


def changes_in(module: str) -> dict[str, bool]:
    """The same of one module of the library, and whether each was a public constant."""
    fresh, now = _imported_anew((module,), 0), _states([module])
    return {
        name.partition(":")[2]: name in fresh and fresh[name][0] in _CONSTANTS and is_public(name)
        for name in sorted(now)
        if fresh.get(name) != now[name]
    }


def is_public(variable: str) -> bool:
    return not any(it in variable for it in (":_", "._"))


if __name__ == "__main__":
    sys.path[:], names, bits = json.load(sys.stdin)
    os.environ.clear()
    for each in sorted(names):
        try:
            importlib.import_module(each)
        except Exception:
            # Its variables then count as changed.
            continue
    if bits:
        sys.modules["mpmath"].mp.prec = bits
    print("\n" + json.dumps(_states(names)), end="")
