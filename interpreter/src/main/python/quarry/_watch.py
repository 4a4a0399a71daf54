"""Finds changes to the job's globals, which no other task would see.

Each object that they lead to is hashed: a container by the addresses of what it holds, and an
object of a library's by its pickle. The library's own modules are not watched.
"""

import enum
import gc
import io
import os
import pickle
import random
import sys
from collections import deque
from decimal import getcontext
from types import CellType, FunctionType, GeneratorType, ModuleType
from typing import Any

from _quarry import shallow_hashes

_ATOMS = frozenset({int, float, complex, bool, str, bytes, range, type(None)})
_CONTAINERS = (dict, list, set, deque, CellType, GeneratorType)
_WRAPPED = ("__wrapped__", "__func__", "__self__", "function", "func", "args", "keywords")

# Names of modules and of globals, from --per-task.
exempt: set[str] = set()

# Closures that have come from another task, and are not yet watched.
arrived: list[FunctionType] = []

# By their IDs. The values keep those from being used again.
_seen: dict[int, Any] = {id(random.random.__self__): None}  # type: ignore[attr-defined]

# What the objects held. A new part could otherwise get the address of the one that it replaces.
_held: list[list[Any]] = []

# By their IDs, the objects of the import that equal only themselves. Every task has them there.
originals: dict[int, Any] = {}

_objects: list[Any] = []
_names: list[str] = []
_hashes = bytearray()

# For each module's dictionary, by its index among the objects, a copy.
_namespaces: dict[int, dict[str, Any]] = {}

_pickled: list[tuple[str, Any, object]] = []


def let_change(scratch: object) -> None:
    _seen[id(scratch)] = scratch


def is_jobs_module(name: object) -> bool:
    """One that is exempt counts as the library's."""
    file = getattr(sys.modules.get(str(name)), "__file__", "")
    return str(file).startswith("/job/") and not _is_exempt(str(name), "")


def _is_exempt(module: str, name: str) -> bool:
    full = f"{module}.{name}"
    return name in exempt or any(full == it or full.startswith(f"{it}.") for it in exempt)


def _add_object(name: str, it: object) -> None:
    _objects.append(it)
    _names.append(name)
    _hashes.extend(shallow_hashes([it]))


def add_modules(imported: list[ModuleType], is_import: bool = False) -> None:
    """Watches the job's own from their present state on."""
    named = {getattr(it, "__name__", ""): it for it in imported if isinstance(it, ModuleType)}
    modules = [it for name, it in named.items() if is_jobs_module(name)]
    globals_ = [
        (module.__name__, name, value)
        for module in modules
        for name, value in vars(module).items()
        if not (name.startswith("__") and name.endswith("__"))
    ]
    for module, name, value in globals_:
        if _is_exempt(module, name):
            let_change(value)
    for each in modules:
        _seen[id(vars(each))] = each
        _namespaces[len(_objects)] = dict(vars(each))
        _add_object(each.__name__, vars(each))
    for module, name, value in globals_:
        _add(f"the global {module}.{name}", value, is_import)


def add_arrived() -> None:
    while arrived:
        function = arrived.pop()
        for name, cell in zip(
            function.__code__.co_freevars, function.__closure__ or (), strict=True
        ):
            _add(f"{name}, which {function.__name__} has from the task that made it", cell)


def _equals_only_itself(it: object) -> bool:
    kind: Any = type(it)
    return kind is object or (kind.__eq__ is object.__eq__ and is_jobs_module(kind.__module__))


def original(address: int) -> Any:
    return originals[address]


def _add(name: str, value: object, is_import: bool = False) -> None:
    left = [value]
    while left:
        it = left.pop()
        if type(it) not in _ATOMS and id(it) not in _seen:
            _seen[id(it)] = it
            if is_import and _equals_only_itself(it):
                originals[id(it)] = it
            parts = _enter(name, it)
            _held.append(parts)
            if not _ATOMS.issuperset(map(type, parts)):
                left += parts


def _enter(name: str, it: Any) -> list[Any]:
    """Watches the object itself, if it can change, and gives what it holds."""
    kind: Any = type(it)
    if kind is tuple or kind is frozenset:
        return list(it)
    if isinstance(it, ModuleType | enum.Enum | enum.EnumType):
        return []
    if isinstance(it, type):
        if not is_jobs_module(it.__module__):
            return []
        (attributes,) = gc.get_referents(vars(it))
        _add_object(name, attributes)
        own = (each for key, each in attributes.items() if key != "_abc_impl" and key[:2] != "__")
        return [*own, *(each for each in attributes.values() if type(each) is FunctionType)]
    if kind is FunctionType and is_jobs_module(it.__globals__.get("__name__")):
        return [it.__defaults__, it.__kwdefaults__, it.__closure__, vars(it)]
    is_jobs = is_jobs_module(kind.__module__)
    if not is_jobs and not isinstance(it, _CONTAINERS):
        if callable(it) or isinstance(it, classmethod | property):
            return [getattr(it, each, None) for each in _WRAPPED]
        if kind.__hash__ not in (None, object.__hash__):
            # What hashes by its value does not change, though it may fill a cache.
            return list(it) if isinstance(it, tuple) else []
    if not isinstance(it, _CONTAINERS) and (not is_jobs or isinstance(it, random.Random)):
        try:
            _pickled.append((name, it, _state_of(it)))
            return []
        except Exception:
            # Such as a queue, with its locks.
            pass
    # An object makes its dictionary when that is first asked for, and then holds other things.
    attributes = getattr(it, "__dict__", None)
    _add_object(name, it)
    parts = gc.get_referents(it)
    return [*parts, *it, attributes] if isinstance(it, dict) else [*parts, attributes]


def _state_of(it: Any) -> object:
    if isinstance(it, io.IOBase):
        return not it.closed and it.seekable() and it.tell()
    if hasattr(it, "hexdigest"):
        return it.hexdigest()
    views: list[memoryview] = []
    packed = pickle.dumps(it, 5, buffer_callback=lambda buffer: views.append(buffer.raw()))
    return shallow_hashes([memoryview(packed), *views])


def change(among: str | None = None) -> str | None:
    """Names something that has changed. With `among`, it looks only at what has that name."""
    for name, it, state in _pickled:
        if among in (None, name) and _state_of(it) != state:
            return name
    now = shallow_hashes(_objects)
    if now == _hashes:
        return None
    pairs = zip(memoryview(now).cast("Q"), memoryview(bytes(_hashes)).cast("Q"), strict=True)
    for index in [index for index, (new, old) in enumerate(pairs) if new != old]:
        names = _rebound(index) if index in _namespaces else [_names[index]]
        for name in names:
            if among in (None, name):
                return name
    return None


def _rebound(index: int) -> list[str]:
    module, old, new = _names[index], _namespaces[index], _objects[index]

    def differs(name: str) -> bool:
        a, b = old.get(name, old), new.get(name, old)
        is_equal = a is b or (type(a) is type(b) and type(a) in _ATOMS and repr(a) == repr(b))
        return not (is_equal or isinstance(b, ModuleType) or name.startswith("__"))

    names = (name for name in {**old, **new} if differs(name) and not _is_exempt(module, name))
    return [f"the global {module}.{name}" for name in names]


def cost() -> int:
    """Of one call of `change`, roughly, in objects."""
    pickled = sum(200 + getattr(it, "nbytes", 0) // 8 for _, it, _ in _pickled)
    return sum(map(len, _held)) + pickled


def settings() -> dict[str, object]:
    """What a task may set in the library for itself, and its children would lack."""
    context = getcontext()
    return {
        "the context of decimal": (context.prec, context.rounding),
        "os.environ": dict(os.environ),
    }
