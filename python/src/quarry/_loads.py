"""Finds what code loads, and from which module. Only that may leave the user's computer.

A module counts where the code itself shows which one it is: a global, a variable of a closure, a
default, an import, an attribute of those, or a local name for one. Anything else stays unknown.
"""

import dis
import importlib.util
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from ._shipped import names_of

Namespace = dict[str, Any]

CALLED_BY_WITH = ("__enter__", "__exit__")

_OF_A_GLOBAL = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}
_OF_AN_ATTRIBUTE = {"LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR"}
_OF_A_WITH = {"SETUP_WITH", "BEFORE_WITH", "LOAD_SPECIAL"}
_KEEP_THE_TOP = {"EXTENDED_ARG", "NOP", "COPY", "DUP_TOP"}


def _modules(values: Iterable[object]) -> list[ModuleType]:
    return [it for it in values if issubclass(type(it), ModuleType)]  # type: ignore[misc]


class Loads:
    """Of some code and the code within it, which have those globals."""

    def __init__(
        self,
        code: CodeType,
        names: Namespace,
        given: Namespace,
        may_run: Callable[[CodeType], bool] = bool,
    ) -> None:
        """`given` has what some of its parameters and free variables hold."""
        self._may_run = may_run
        self.globals: list[str] = []
        self.variables: list[tuple[ModuleType, str]] = []
        # Of any other object.
        self.attributes: set[str] = set()
        # The names of all globals and attributes.
        self.words: set[str] = set()
        self.imports: list[str] = []
        self.strings: set[str] = set()
        self._names = names
        self._global_modules: dict[str, list[ModuleType]] = defaultdict(list)
        self._read(code, {name: _modules([it]) for name, it in given.items()})

    @staticmethod
    def of(it: FunctionType) -> "Loads":
        code = it.__code__
        positional = reversed(code.co_varnames[: code.co_argcount])
        given = dict(zip(positional, reversed(it.__defaults__ or ()), strict=False))
        for name, cell in zip(code.co_freevars, it.__closure__ or (), strict=True):
            given[name] = None if cell == CellType() else cell.cell_contents
        return Loads(code, it.__globals__, {**given, **(it.__kwdefaults__ or {})})

    def _read(self, code: CodeType, given: dict[str, list[ModuleType]]) -> None:
        local = defaultdict(list, {name: list(it) for name, it in given.items()})
        stored: dict[str, list[ModuleType]] = {}
        is_module = code.co_name == "<module>"
        # The modules that may be on top of the stack, and the one that an import takes from.
        top: list[ModuleType] = []
        source: list[ModuleType] = []
        constants: list[Any] = []
        # What the first branch of `a if c else b` brings to its end.
        arriving: dict[int, list[ModuleType]] = defaultdict(list)
        previous = ""
        for it in dis.get_instructions(code):
            op, name = it.opname, it.argval
            top = top + arriving.pop(it.offset, [])
            if op in _KEEP_THE_TOP:
                continue
            if op in _OF_A_WITH:
                self.attributes.update(CALLED_BY_WITH)
            if op == "JUMP_FORWARD":
                arriving[name] += top
            is_constant, previous = previous == "LOAD_CONST", op
            if op == "LOAD_NAME" and name in stored:
                top = stored[name]
            elif op in _OF_A_GLOBAL:
                self.globals.append(name)
                self.words.add(name)
                top = _modules([self._names.get(name)]) + self._global_modules[name]
            elif op in _OF_AN_ATTRIBUTE:
                self.attributes.update([] if top else [name])
                top = self._attribute(top, name)
            elif op == "IMPORT_NAME":
                top = source = self._import(name, *constants[-2:])
            elif op == "IMPORT_FROM":
                top = self._attribute(source, name)
                # With no `from`, it is `import a.b.c as d`.
                source = source if constants[-1] else top
            elif op in ("STORE_NAME", "STORE_GLOBAL"):
                is_global = is_module or op == "STORE_GLOBAL"
                (self._global_modules if is_global else stored).setdefault(name, []).extend(top)
                top = []
            elif "_FAST" in op or "DEREF" in op:
                # Some instructions do two things, each with a name.
                first, *rest = name if isinstance(name, tuple) else [name]
                if op.startswith("STORE"):
                    # A name that is used again for a computed value no longer stands for a module.
                    local[first] = local[first] + top if top or is_constant else []
                top = list(local[rest[0] if rest else first]) if "LOAD" in op else []
            else:
                constants += [name] if op in ("LOAD_CONST", "LOAD_SMALL_INT") else []
                top = []
        for each in code.co_consts:
            if isinstance(each, CodeType) and self._may_run(each):
                self._read(each, {name: local[name] for name in each.co_freevars})
            words = each if isinstance(each, tuple | frozenset) else [each]
            self.strings.update(word for word in words if isinstance(word, str))

    def _attribute(self, modules: list[ModuleType], name: str) -> list[ModuleType]:
        self.words.add(name)
        self.variables += ((it, name) for it in modules)
        return _modules(names_of(it).get(name) for it in modules)

    def _import(self, name: str, level: int, parts: tuple[str, ...] | None) -> list[ModuleType]:
        try:
            name = importlib.util.resolve_name("." * level + name, self._names.get("__package__"))
        except ImportError:
            return []
        self.imports += [name, *(f"{name}.{it}" for it in parts or ())]
        return _modules([sys.modules.get(name if parts else name.partition(".")[0])])
