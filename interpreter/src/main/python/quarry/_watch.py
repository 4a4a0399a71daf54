"""Finds changes to the job's globals, which no other task would see.

Each object that they lead to is hashed: a container by the addresses of what it holds, and an
object of a library's by its pickle. The library's own modules are not watched. The only entries
that may change are those named here, which the interpreter or the library fill as they go.
"""

import enum
import functools
import gc
import io
import os
import pickle
import random
import sys
import warnings
from collections import OrderedDict, defaultdict, deque
from contextvars import ContextVar
from decimal import getcontext
from types import CellType, FunctionType, GeneratorType, MappingProxyType, ModuleType
from typing import Any

from _quarry import shallow_hashes

from . import _copies, _failures, _shipped
from ._shipped import names_of

_ATOMS = _copies.ATOMS | {range}
_CONTAINERS = (dict, list, set, deque, CellType, GeneratorType, MappingProxyType)
_HAVE_NO_MORE = (object, *_CONTAINERS, OrderedDict, defaultdict, tuple, frozenset, *_copies.ATOMS)
_HOLD_FUNCTIONS = (classmethod, staticmethod, property)
_CACHED = type(functools.cache(len))

_OF_A_MODULE = ("__builtins__", "__loader__", "__path__", "__spec__", "__warningregistry__")
_OF_A_CLASS = ("__slotnames__", "_abc_impl", "_value2member_map_", "__dataclass_fields__")
# Of a flag, of np.vectorize and of functools.singledispatch.
_OF_AN_OBJECT = ("_inverted_", "_ufunc", "_clear_cache")

# Names of modules and of globals, from --per-task.
exempt: set[str] = set()

# What a function from the client has besides globals, by the names for it.
reached: dict[str, Any] = {}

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

# By its index among the objects, each dictionary of variables: a copy, the names that may change,
# and the name of its module if it is one's.
_namespaces: dict[int, tuple[dict[str, Any], tuple[str, ...], str]] = {}

# Those whose state a hash of addresses would miss.
_probed: list[tuple[str, Any, object]] = []


def let_change(scratch: object) -> None:
    _seen[id(scratch)] = scratch


def _is_jobs_module(it: object) -> bool:
    if not issubclass(type(it), ModuleType):
        return False
    return type(it) is _shipped.Module or str(vars(it).get("__file__")).startswith("/job/")


@functools.lru_cache(1024)
def is_jobs_class(kind: type) -> bool:
    is_named = not _is_jobs_module(sys.modules.get(kind.__module__))
    return _copies.is_in_python(kind) and not (is_named and _copies.is_under_its_name(kind))


def _is_exempt(module: object, name: str = "") -> bool:
    full = f"{module}.{name}"
    return name in exempt or any(full == it or full.startswith(f"{it}.") for it in exempt)


def _add_object(name: str, it: object) -> None:
    _objects.append(it)
    _names.append(name)
    _hashes.extend(shallow_hashes([it]))


def _add_namespace(
    name: str, names: dict[str, Any], may_change: tuple[str, ...], module: str = ""
) -> list[Any]:
    _seen[id(names)] = names
    _namespaces[len(_objects)] = dict(names), may_change, module
    _add_object(name, names)
    return [it for key, it in names.items() if key not in may_change]


def add_modules(imported: list[Any], is_import: bool = False) -> None:
    """Watches the job's own from their present state on."""
    found = {id(it): names_of(it) for it in imported if _is_jobs_module(it)}.values()
    titled = ((names.get("__name__", "__main__"), names) for names in found)
    modules = [it for it in titled if not _is_exempt(it[0]) and id(it[1]) not in _seen]
    globals_ = [
        (module, name, value)
        for module, names in modules
        for name, value in names.items()
        if name not in _OF_A_MODULE
    ]
    for module, name, value in globals_:
        if _is_exempt(module, name):
            let_change(value)
    for module, names in modules:
        _add_namespace(module, names, _OF_A_MODULE, module)
    for module, name, value in globals_:
        _add(f"the global {module}.{name}", value, is_import)


def add_job() -> None:
    """Once it has been imported."""
    add_modules([*_shipped.modules.values(), *sys.modules.values()], is_import=True)
    for name, it in reached.items():
        _add(name, it, is_import=True)
    # Tasks cannot pass these on by their names.
    sent = *_shipped.modules.values(), *_shipped.classes.values(), *_shipped.functions
    originals.update({id(it): it for it in sent})


def add_arrived() -> None:
    while arrived:
        function = arrived.pop()
        for name, cell in zip(
            function.__code__.co_freevars, function.__closure__ or (), strict=True
        ):
            _add(f"{name}, which {function.__name__} has from the task that made it", cell)


def _equals_only_itself(it: object) -> bool:
    kind: Any = type(it)
    if kind in (object, _CACHED, _shipped.Unsent) or _copies.is_nan(it):
        return True
    return kind.__eq__ is object.__eq__ and is_jobs_class(kind) and not _is_exempt(kind.__module__)


def _add(name: str, value: Any, is_import: bool = False) -> None:
    if is_import and _copies.is_nan(value):
        originals[id(value)] = value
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
    if issubclass(kind, ModuleType | _shipped.Unsent) or kind.__module__ == "typing":
        return []
    if issubclass(kind, type):
        if not is_jobs_class(it) or _is_exempt(it.__module__):
            return []
        (attributes,) = gc.get_referents(vars(it))
        return [*_add_namespace(name, attributes, _OF_A_CLASS), kind, *it.__bases__]
    if kind is FunctionType:
        return _enter_function(name, it)
    if kind is _CACHED:
        # It may remember more, but what it remembers must stay as it is.
        parts = gc.get_referents(it)
        entries = [each for each in parts if type(each) is dict and each is not vars(it)]
        _seen.update({id(each): each for each in entries})
        return [*parts, *(value for each in entries for value in each.values())]
    is_jobs = is_jobs_class(kind) and not _is_exempt(kind.__module__)
    # Such a thing is what it holds.
    is_holder = callable(it) or issubclass(kind, (*_CONTAINERS, *_HOLD_FUNCTIONS, enum.Enum))
    if not is_jobs and not is_holder and kind.__hash__ not in (None, object.__hash__):
        if kind is not ContextVar:
            # What hashes by its value does not change, though it may fill a cache.
            return list(it) if issubclass(kind, tuple) else []
    parts = []
    is_whole = _copies.solid_base(kind) in _HAVE_NO_MORE if is_jobs else is_holder
    if not is_whole or issubclass(kind, GeneratorType | OrderedDict):
        try:
            _probed.append((name, it, _state_of(it, parts)))
            if not is_jobs and not is_holder:
                return parts
        except Exception:
            # Such as a queue, with its locks.
            pass
    # An object makes its dictionary when that is first asked for, and then holds other things.
    attributes = _copies.attributes_of(it)
    if attributes is not None and attributes is not it and id(attributes) not in _seen:
        is_librarys = not is_jobs or issubclass(kind, enum.Enum)
        parts += _add_namespace(name, attributes, _OF_AN_OBJECT) if is_librarys else [attributes]
    _add_object(name, it)
    parts += gc.get_referents(it)
    return [*parts, *dict.keys(it)] if issubclass(kind, dict) else parts


def _enter_function(name: str, it: FunctionType) -> list[Any]:
    if _is_exempt(it.__globals__.get("__name__")):
        return [vars(it).get("__wrapped__")]
    parts = _add_namespace(name, vars(it), _OF_AN_OBJECT) if id(vars(it)) not in _seen else []
    if not _failures.is_jobs(it.__code__):
        return parts
    # Reading the annotations for the first time makes their dictionary.
    parts.append(it.__annotations__ and None)
    _add_object(name, it)
    return [*parts, it.__code__, it.__defaults__, it.__kwdefaults__, it.__closure__]


class _StatePickler(pickle.Pickler):
    """Leaves out the code and the job's objects within an object, which are watched apart."""

    def __init__(self, root: object, parts: list[Any], views: list[memoryview]) -> None:
        self.out = io.BytesIO()
        super().__init__(self.out, 5, buffer_callback=lambda it: views.append(it.raw()))
        self._root, self._parts = root, parts

    def reducer_override(self, it: Any) -> Any:
        kind: Any = type(it)
        if it is self._root and not is_jobs_class(kind):
            return NotImplemented
        if it is self._root:
            # The job's own hooks may leave things out.
            return _copies.Copier(kind, is_jobs_class).reduced(it)[:3]
        is_code = issubclass(kind, FunctionType | type | ModuleType) and it is not int
        if is_code or kind in (_CACHED, _shipped.Unsent) or is_jobs_class(kind):
            self._parts.append(it)
            return int, (id(it),)
        return NotImplemented


def _state_of(it: Any, parts: list[Any]) -> object:
    kind = type(it)
    if kind is GeneratorType:
        return it.gi_frame and it.gi_frame.f_lasti
    if issubclass(kind, OrderedDict):
        return list(map(id, OrderedDict.__iter__(it)))
    if kind is ContextVar:
        parts.append(it.get(None) if it.get(it) is not it else None)
        return id(it.get(it))
    if issubclass(kind, io.IOBase):
        return not it.closed and it.seekable() and it.tell()
    if hasattr(kind, "hexdigest"):
        return it.hexdigest()
    views: list[memoryview] = []
    pickler = _StatePickler(it, parts, views)
    pickler.dump(it)
    return shallow_hashes([pickler.out.getbuffer(), *views])


def change(among: str | None = None) -> str | None:
    """Names something that has changed. With `among`, it looks only at what has that name."""
    for name, it, state in _probed:
        if among in (None, name) and _state_of(it, []) != state:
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
    (old, may_change, module), new = _namespaces[index], _objects[index]

    def differs(name: str) -> bool:
        a, b = old.get(name, old), new.get(name, old)
        if a is b or (type(a) is type(b) and type(a) in _ATOMS and repr(a) == repr(b)):
            return False
        if a is old and name == "__annotations__":
            return bool(b)
        is_imported = a is old and b is sys.modules.get(f"{module}.{name}", old)
        return not (name in may_change or is_imported or (module and _is_exempt(module, name)))

    names = filter(differs, {**old, **new})
    return [f"the global {module}.{name}" if module else _names[index] for name in names]


def cost() -> int:
    """Of one call of `change`, roughly, in objects."""
    arrays: Any = (it for _, it, _ in _probed if type(it).__name__ == "ndarray")
    return sum(map(len, _held)) + 200 * len(_probed) + int(sum(it.nbytes for it in arrays)) // 8


def settings() -> dict[str, object]:
    """What a task may set in the library for itself, and its children would lack."""
    it = getcontext()
    printing = sys.modules.get("numpy.core.arrayprint")
    return {
        "the context of decimal": (
            *(it.prec, it.rounding, it.Emin, it.Emax, it.capitals, it.clamp),
            dict(it.traps),
        ),
        "os.environ": dict(os.environ._data),  # type: ignore[attr-defined]
        "the current folder": os.getcwd(),
        "which warnings are errors": [it for it in warnings.filters if it[0] == "error"],
        "NumPy's print options": printing
        and printing._format_options != printing.first_options
        and dict(printing._format_options)
        or None,
    }
