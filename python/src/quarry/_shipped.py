"""Makes again, on the grid, what _functions has pickled. The same file is part of the runtime.

Functions and classes travel as their source, since each version of Python has its own bytecode.
"""

import ast
import builtins
import collections
import decimal
import functools
import importlib
import io
import linecache
import sys
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple


class Source(NamedTuple):
    """A definition or a lambda, which starts at that line and column of its file."""

    file: str
    line: int
    column: int
    text: str
    flags: int

    def compile(self, free: tuple[str, ...] | None = None) -> CodeType:
        """Code that defines a class, or that of a function with these free variables."""
        # The text starts on the second line of each.
        if self.text.startswith("lambda"):
            tree: Any = ast.parse(f"(\n{self.text})")
        elif self.column:
            tree = ast.parse(f"if 1:\n{' ' * self.column}{self.text}").body[0]
        else:
            tree = ast.parse(f"\n{self.text}")
        body = [ast.increment_lineno(tree.body[0], self.line - 2)]
        if free is not None:
            name = getattr(body[0], "name", None)
            declared = "pass" if name is None or name in free else f"global {name}"
            around: Any = ast.parse(f"def _({', '.join(free)}): {declared}").body[0]
            around.body += body
            body = [around]
        code: CodeType = compile(ast.Module(body, []), self.file, "exec", self.flags, True)
        return code if free is None else _last_in(_last_in(code))

    def show_in_errors(self) -> None:
        entry: Any = linecache.cache.setdefault(self.file, (0, None, [], self.file))
        lines = self.text.splitlines()
        entry[2].extend([""] * (self.line + len(lines) - len(entry[2])))
        entry[2][self.line - 1 : self.line - 1 + len(lines)] = lines


def _last_in(code: CodeType) -> CodeType:
    return [it for it in code.co_consts if isinstance(it, CodeType)][-1]


def _globals(module: str) -> dict[str, Any]:
    """Not those of the real module, if that is shipped too."""
    name = module if module == "__main__" else f"{module}_"
    if not hasattr(sys.modules.get(name), "__file__"):
        sys.modules[name] = ModuleType(name)
        sys.modules[name].__file__ = "/job/"
        vars(sys.modules[name])["__builtins__"] = vars(builtins)
    return vars(sys.modules[name])


def function(module: str, name: str, source: Source, cells: dict[str, CellType]) -> FunctionType:
    source.show_in_errors()
    code = source.compile(tuple(cells))
    it = FunctionType(
        code, _globals(module), None, None, tuple(map(cells.__getitem__, code.co_freevars))
    )
    it.__qualname__ = name
    return it


def fill_function(it: FunctionType, state: tuple[Any, ...]) -> None:
    used, _, attributes = state
    for name, value in attributes.items():
        setattr(it, name, value)
    it.__globals__.update(used)


def cell() -> CellType:
    return CellType()


def fill_cell(it: CellType, contents: tuple[Any]) -> None:
    (it.cell_contents,) = contents


def new_class(module: str, name: str, source: Source, used: dict[str, Any]) -> Any:
    source.show_in_errors()
    names = _globals(module)
    names.update(used)
    exec(source.compile(), names)
    return names[name]


def named_tuple(module: str, name: str, fields: tuple[str, ...], defaults: list[Any]) -> Any:
    names = _globals(module)
    names[name] = collections.namedtuple(name, fields, defaults=defaults, module=names["__name__"])
    return names[name]


def fill_class(it: type, state: tuple[Any, ...]) -> None:
    used, _, attributes, defaults = state
    for name, both in defaults.items():
        method = getattr(vars(it)[name], "__func__", vars(it)[name])
        method.__defaults__, method.__kwdefaults__ = both
    vars(sys.modules[it.__module__]).update(used)
    for name, value in attributes.items():
        setattr(it, name, value)


class Settings(NamedTuple):
    """The plain data in one of the client's modules, classes or objects, and in its parts."""

    kind: str
    identity: int
    data: dict[str, Any]
    parts: dict[str, "Settings"]


def kind_of(it: Any) -> str:
    definition = it if isinstance(it, FunctionType | type) else type(it)
    return f"{definition.__module__} {definition.__qualname__}"


def adopt_settings(modules: dict[str, Settings], precision: int, rounding: str) -> None:
    """What the client's script may have changed since it imported those modules."""
    decimal.getcontext().prec, decimal.getcontext().rounding = precision, rounding
    identities: dict[int, int] = {}
    for name, settings in modules.items():
        _adopt(importlib.import_module(name), settings, name, identities)


def _adopt(it: Any, settings: Settings, path: str, identities: dict[int, int]) -> None:
    identity = identities.setdefault(id(it), settings.identity)
    if (kind_of(it), identity) != (settings.kind, settings.identity):
        raise RuntimeError(
            f"your script has replaced {path}, but the grid imports that module anew: pass the new"
            " one as an argument"
        )
    names = getattr(it, "__dict__", {})
    for name, value in settings.data.items():
        old: Any = names.get(name)
        # Other names may stand for the same collection.
        is_same = type(old) in (list, dict, set) and isinstance(value, type(old))
        if is_same and identities.setdefault(id(old), id(value)) == id(value):
            old.clear()
            old.extend(value) if isinstance(old, list) else old.update(value)
        else:
            (type if isinstance(it, type) else object).__setattr__(it, name, value)
    for name, part in settings.parts.items():
        if hasattr(it, name):
            _adopt(names.get(name, getattr(it, name)), part, f"{path}.{name}", identities)


def cached(wrapped: Any, settings: dict[str, Any]) -> Any:
    return functools.lru_cache(**settings)(wrapped)


def attribute(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


def array(saved: bytes, is_scalar: bool) -> Any:
    loaded = attribute("numpy", "load")(io.BytesIO(saved))
    return loaded[()] if is_scalar else loaded


def generator(state: dict[str, Any]) -> Any:
    bits = attribute("numpy.random", state["bit_generator"])(0)
    bits.state = state
    return attribute("numpy.random", "Generator")(bits)


def seeds(state: dict[str, Any]) -> Any:
    return attribute("numpy.random", "SeedSequence")(**state)
