"""What the picklers of a function and of its rows share, and that of the rows."""

import enum
import io
import operator
import pickle
import sys
from collections.abc import Container
from types import CellType, FunctionType, MethodType, ModuleType
from typing import Any

from . import _classes, _copies, _library, _origins, _shipped
from ._copies import ATOMS, Copier, Step
from ._held import HeldClasses
from ._needs import Needs
from ._sets import Sets
from ._views import Views
from .tasks import Task

_PLAIN = ATOMS | {tuple, list, dict}
CODE = (FunctionType, type, ModuleType)


def is_definition(it: Any) -> bool:
    """Whether it is code that is sent as it is."""
    kind = type(it)
    if kind is FunctionType or kind in (Task, _library.CACHED):
        return not _origins.has_a_name(it) or any(map(_origins.is_users, _classes.functions_in(it)))
    return issubclass(kind, type | ModuleType) and _origins.is_users(it)


class Common:
    """What all picklers of one job share."""

    def __init__(self, per_task: list[str]) -> None:
        self.needs = Needs(per_task)
        self.named = _library.named()
        self.held = HeldClasses()
        # By its ID, each thing that rows name by a number, which the job then has once.
        self.numbers: dict[int, tuple[int, object]] = {}
        self._definitions: dict[int, tuple[bool, object]] = {}
        self._copiers: dict[int, Copier] = {}

    def is_definition(self, it: object) -> bool:
        if id(it) not in self._definitions:
            self._definitions[id(it)] = is_definition(it), it
        return self._definitions[id(it)][0]

    def copier(self, kind: type) -> Copier | None:
        """For a class of the user's."""
        if id(kind) not in self._copiers and self.is_definition(kind):
            self._copiers[id(kind)] = Copier(kind, self.is_definition)
        return self._copiers.get(id(kind))

    def has_objects_of(self, kind: type) -> bool:
        return any(kind in it.kind.__mro__ for it in self._copiers.values())


class Pickler(pickle.Pickler):
    def __init__(self, common: Common) -> None:
        self.out = io.BytesIO()
        super().__init__(self.out, 5)
        self._common = common
        self._needs = common.needs
        self._nans = _copies.NaNs()
        self._sets = Sets()
        # What equals only itself, by its ID.
        self.individuals: dict[int, object] = {}
        # By their IDs, the arrays that it has met, and how to make those that share their memory.
        self.arrays: dict[int, Any] = {}
        self.views = Views({})

    def _nan(self, it: Any) -> Step:
        self.individuals[id(it)] = it
        return self._nans.step(it)

    def _of_data(self, it: Any, heeds_hooks: bool) -> Any:
        """For anything but a definition."""
        kind: Any = type(it)
        if issubclass(kind, ModuleType):
            self._needs.add(it.__name__)
            return _shipped.attribute, (it.__name__,)
        if issubclass(kind, FunctionType | type) or kind in (Task, _library.CACHED):
            self._needs.add(it.__module__ or "builtins")
            return NotImplemented if issubclass(kind, FunctionType | type) else it.__qualname__
        if kind is CellType:
            contents = None if it == CellType() else (it.cell_contents,)
            return _shipped.cell, (), contents, None, None, _shipped.fill_cell
        if id(it) in self._common.named:
            self._needs.add(self._common.named[id(it)][1][0])
            return self._common.named[id(it)]
        if kind is MethodType and self._common.is_definition(it.__func__):
            return _shipped.call, ("types", "MethodType", it.__func__, it.__self__)
        if issubclass(kind, enum.Enum):
            is_named = kind.__members__.get(it._name_) is it
            return (operator.getitem, (kind, it._name_)) if is_named else (kind, (it._value_,))
        if issubclass(kind, getattr(sys.modules.get("numpy"), "ndarray", ())):
            self.arrays[id(it)] = it
            if view := self.views.reduced(it):
                self._needs.add("numpy")
                return view
        copier = self._common.copier(kind)
        if kind is object or (copier and kind.__eq__ is object.__eq__):
            self.individuals[id(it)] = it
        if copier is None:
            if str(kind.__module__).startswith("numpy"):
                self._needs.add("numpy")
            return _library.reduced(it)
        if copier.hooks and (heeds_hooks or "__setstate__" in copier.hooks or not copier.is_plain):
            return NotImplemented
        return copier.reduced(it)


class RowPickler(Pickler):
    """It names definitions by number, and the objects with those IDs too."""

    def __init__(self, common: Common, numbered: Container[int] = ()) -> None:
        super().__init__(common)
        self._numbered = numbered
        self.generators: dict[int, object] = {}
        self.has_definitions = False

    def persistent_id(self, it: Any) -> int | Step | None:
        kind = type(it)
        if id(it) not in self._numbered and id(it) not in self._needs.named:
            if kind in _PLAIN:
                return self._nan(it) if kind is float and it != it else None
        elif id(it) in self._numbered or self._needs.by_name(it):
            return self._number(it)
        if kind in (set, frozenset):
            return self._sets.step(it)
        if issubclass(kind, (*CODE, Task, _library.CACHED)):
            return self._number(it) if self._common.is_definition(it) else None
        if _library.is_generator(it):
            self.generators[id(it)] = it
        return None

    def _number(self, it: object) -> int:
        self.has_definitions = True
        numbers = self._common.numbers
        return numbers.setdefault(id(it), (len(numbers), it))[0]

    def reducer_override(self, it: Any) -> Any:
        if type(it) is Step:
            return NotImplemented
        return _library.with_flags(it, self._of_data(it, heeds_hooks=True))
