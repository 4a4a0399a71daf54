"""Makes again, on the grid, what _functions has pickled. The same file is part of the runtime.

Functions travel as their source, since each version of Python has its own bytecode.
"""

import ast
import builtins
import collections
import functools
import importlib
import io
import linecache
import os
import sys
import warnings
from abc import ABCMeta
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, ClassVar, NamedTuple

# The user's own modules, as their imports have left them.
_imported: dict[str, dict[str, Any]] = {}

# The IDs of what `defined` has given.
_taken: set[int] = set()

# Those that `new_class` has made.
classes: dict[int, type] = {}

# What each cache calls.
_relays: dict[Any, Any] = {}


class Source(NamedTuple):
    """A function, which starts at that line and column of its file, in the class `owner`."""

    file: str
    line: int
    column: int
    text: str
    flags: int
    owner: str

    def compile(self, free: tuple[str, ...]) -> CodeType:
        """Its code, with these free variables."""
        # The text starts on the second line of each.
        if self.text.startswith("lambda"):
            tree: Any = ast.parse(f"(\n{self.text})")
        elif self.column:
            tree = ast.parse(f"if 1:\n{' ' * self.column}{self.text}").body[0]
        else:
            tree = ast.parse(f"\n{self.text}")
        body = ast.increment_lineno(tree.body[0], self.line - 2)
        name = getattr(body, "name", None)
        declared = "pass" if name is None or name in free else f"global {name}"
        around: Any = ast.parse(f"class {self.owner}:\n def _({', '.join(free)}): {declared}")
        around.body[0].body[0].body.append(body)
        return _last_in(_last_in(_last_in(compile(around, self.file, "exec", self.flags, True))))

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
    names = vars(sys.modules[module]) if module in _imported else _globals(module)
    it = FunctionType(code, names, None, None, tuple(map(cells.__getitem__, code.co_freevars)))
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


def set_global(it: FunctionType, name: str, value: Any) -> None:
    it.__globals__[name] = value


def new_class(number: int, module: str, name: str, make: Any, parts: tuple[Any, ...]) -> type:
    """Pickle asks twice for a class that its own base leads to."""
    if number not in classes:
        it = classes[number] = make(*parts)
        set_variable(it, "__module__", _globals(module)["__name__"])
        set_variable(it, "__qualname__", name)
    return classes[number]


def named_tuple(name: str, fields: tuple[str, ...]) -> Any:
    return collections.namedtuple(name, fields, rename=True)


def empty_class(
    maker: Any,
    meta: type,
    name: str,
    bases: tuple[type, ...],
    given: dict[str, Any],
    hooked: list[type],
    members: list[Any] | None,
) -> Any:
    """Runs none of the user's code, which has had its effects in the script."""
    names = maker.__prepare__(name, bases)
    for key, value in {"__module__": "__main__", **given}.items():
        names[key] = value
    if members is not None:
        _declare(members, names)
    hooks = {it: hook for it in hooked if (hook := vars(it).get("__init_subclass__"))}
    for it in hooks:
        type.__delattr__(it, "__init_subclass__")
    made = maker.__new__(meta, name, bases, names)
    maker.__init__(made, name, bases, names)
    for it, hook in hooks.items():
        set_variable(it, "__init_subclass__", hook)
    if members is not None:
        type.__delattr__(made, "__init__")
    return made


def _declare(members: list[Any], names: dict[str, Any]) -> None:
    left = iter(members)

    def new(kind: type, *_: object) -> Any:
        _name, value, base, parts = next(left)
        it = base.__new__(kind, *parts)
        it._value_ = value
        return it

    names["__new__"], names["__init__"] = new, reach
    for name, *_ in members:
        names[name] = 0


def early_hash(it: object) -> int:
    raise TypeError(
        f"the methods of {type(it).__name__} hold a set or a dictionary of its own objects: define"
        " the class outside any function"
    )


def make_dataclass(
    it: Any, fields: list[Any], settings: dict[str, Any], generated: list[str], has_hook: bool
) -> None:
    import dataclasses  # Most jobs never need it.

    kinds = {"_FIELD": object, "_FIELD_CLASSVAR": ClassVar, "_FIELD_INITVAR": dataclasses.InitVar}
    declared = [(name, kinds[kind], dataclasses.field(**parts)) for name, kind, parts in fields]
    hook = {"__post_init__": reach} if has_hook else {}
    twin = dataclasses.make_dataclass(it.__name__, declared, namespace=hook, **settings)
    for name in *generated, "__dataclass_fields__", "__dataclass_params__":
        set_variable(it, name, vars(twin)[name])
    for name in {"__setattr__", "__delattr__"} & {*generated}:
        set_cell(vars(twin)[name], "cls", it)


def set_types(it: Any, _: str, both: tuple[dict[str, Any], dict[str, Any]]) -> None:
    set_variable(it, "__annotations__", both[0])
    for name, kind in both[1].items():
        it.__dataclass_fields__[name].type = kind


class Unavailable(BaseException):
    """No `except Exception` of the job's may turn this into a value."""


class Lost:
    """Stands for what could not be sent, and fails the task that uses it."""

    all: ClassVar[list["Lost"]] = []
    is_loading = True

    def __init__(self, message: str) -> None:
        object.__setattr__(self, "message", message)
        Lost.all.append(self)

    def _fail(self, *args: Any, **kwargs: Any) -> Any:
        raise Unavailable(object.__getattribute__(self, "message"))

    def __getattribute__(self, name: str) -> Any:
        return object.__getattribute__(self, name) if Lost.is_loading else Lost._fail(self)

    def _use(self, *args: Any, **kwargs: Any) -> Any:
        return self if Lost.is_loading else Lost._fail(self)

    def __hash__(self) -> int:
        return id(Lost._use(self))

    __setstate__ = __getitem__ = __setitem__ = __setattr__ = _use
    __iter__ = __next__ = __bool__ = __len__ = __eq__ = __lt__ = __gt__ = __repr__ = _fail
    __enter__ = __exit__ = __float__ = __index__ = __add__ = __radd__ = __mul__ = __rmul__ = _fail


class LostCallable(Lost):
    __call__ = Lost._use


def withhold(module: ModuleType, _: str, are_callable: dict[str, bool]) -> None:
    for name, is_callable in are_callable.items():
        vars(module)[name] = (LostCallable if is_callable else Lost)(
            f"{module.__name__}.{name} was not sent to the grid, since no code that the function"
            " reaches loads it: name it there, for example in a dictionary of the choices"
        )


def import_own(modules: list[str]) -> None:
    for each in list(map(importlib.import_module, modules)):
        _imported[each.__name__] = dict(vars(each))


def named(names: Any, qualified: str) -> Any:
    first, *rest = qualified.split(".")
    it = names.get(first)
    for name in rest:
        it = vars(it).get(name) if isinstance(it, type) else None
    return it


def layers(it: Any) -> Iterator[Any]:
    """It, and what it wraps."""
    yield it
    inner: list[Any] = []
    if isinstance(it, property):
        inner = [it.fget, it.fset, it.fdel]
    elif isinstance(it, staticmethod | classmethod):
        inner = [it.__func__]
    elif isinstance(it, functools.cached_property):
        inner = [it.func]
    elif isinstance(it, functools.singledispatchmethod):
        inner = [it.dispatcher]
    elif callable(it) and type(it).__dictoffset__ and not isinstance(it, type):
        inner = [vars(it).get("__wrapped__")]
    for each in inner:
        if each is not None and each is not it:
            yield from layers(each)


def mark_of(it: Any, with_line: bool) -> tuple[Any, ...]:
    """Tells a function or a class from another that has had its name."""
    if isinstance(it, type):
        fields = (vars(it).get(name, ()) for name in ("_member_map_", "__dataclass_fields__"))
        return 0, it.__qualname__, [each.__name__ for each in it.__bases__], *map(list, fields)
    code = it.__code__
    return with_line and code.co_firstlineno, code.co_name, len(list(layers(it)))


def defined(module: str, name: str, mark: tuple[Any, ...] | None) -> Any:
    """What the import has left there."""
    for it in layers(named(_imported.get(module, {}), name)):
        is_it = mark and isinstance(it, FunctionType | type) and mark_of(it, mark[0]) == mark
        if (is_it and id(it) not in _taken) or (mark is None and it is not None):
            _taken.update([id(it)] if mark else [])
            return it
    return LostCallable(
        f"the grid's import makes another {module}.{name} than your script has: pass the function"
        " or class that you mean as an argument, or define it in the script"
    )


def set_variable(holder: Any, name: str, value: Any) -> None:
    (type if isinstance(holder, type) else object).__setattr__(holder, name, value)


def keep_only(holder: Any, _: str, names: list[str]) -> None:
    for name in vars(holder).keys() - names:
        is_member = name in getattr(holder, "_member_map_", ()) if isinstance(holder, type) else 0
        is_private = name.startswith("_" if isinstance(holder, type) else "__")
        if not (is_member or is_private or isinstance(vars(holder)[name], ModuleType)):
            delattr(holder, name)


def set_defaults(holder: type, name: str, both: tuple[Any, Any]) -> None:
    method = getattr(vars(holder)[name], "__func__", vars(holder)[name])
    method.__defaults__, method.__kwdefaults__ = both


def set_cell(holder: Any, name: str, value: Any) -> None:
    holder.__closure__[holder.__code__.co_freevars.index(name)].cell_contents = value


def register(holder: Any, _: str, entries: list[tuple[Any, ...]]) -> None:
    for entry in entries:
        (ABCMeta if isinstance(holder, type) else holder).register(*entry)


def reach(*_: object) -> None:
    """Its arguments' own parts follow."""


def set_filters(filters: list[Any]) -> None:
    warnings.resetwarnings()
    warnings.filters.extend(filters)  # type: ignore[attr-defined]


def hide_variables(names: list[str]) -> None:
    """The script's environment may hold secrets, so its values are not sent."""

    class Environment(type(os.environ)):  # type: ignore[misc]
        def __getitem__(self, name: str) -> Any:
            if name in names and self.encodekey(name) not in self._data:
                raise Unavailable(
                    f"the environment variable {name} is not sent to the grid: read it in your"
                    " script, and pass its value as an argument"
                )
            return super().__getitem__(name)

    os.environ.__class__ = Environment


def logger(name: str | None, level: int) -> Any:
    it = call("logging", "getLogger", name)
    it.setLevel(level)
    return it


def set_attribute(module: str, holder: str, name: str, value: Any) -> None:
    setattr(attribute(module, holder), name, value)


def blank(kind: type, base: Any, first: dict[str, Any]) -> Any:
    it = base.__new__(kind)
    for name, value in first.items():
        object.__getattribute__(it, "__dict__")[name] = value
    return it


def fill_object(it: Any, state: dict[str, Any]) -> None:
    vars(it).update(state)


def fill_instance(it: Any, state: tuple[Any, ...]) -> None:
    """Runs none of its class's code."""
    names, slots, items = state
    if names is not None:
        object.__setattr__(it, "__dict__", names)
    for (kind, name), value in slots:
        vars(kind)[name].__set__(it, value)
    if items:
        dict.update(it, items) if isinstance(items, dict) else list.extend(it, items)


def cached(wrapped: Any, settings: dict[str, Any], is_empty: bool) -> Any:
    """Only calls fill a cache, so one with entries calls through a relay that can be switched."""
    relay = wrapped if is_empty else functools.partial(wrapped)
    it = functools.lru_cache(**settings)(relay)
    _relays[it] = relay
    return functools.update_wrapper(it, wrapped, updated=())


def fill_cache(it: Any, state: tuple[Any, ...]) -> None:
    calls, attributes = state
    for args, kwargs, value in calls:
        _relays[it].__setstate__((lambda *_, _value=value, **__: _value, (), None, None))
        it(*args, **kwargs)
        _relays[it].__setstate__((it.__wrapped__, (), None, None))
    vars(it).update(attributes)


def attribute(module: str, name: str = "") -> Any:
    if "numpy._core" not in sys.modules:
        module = module.replace("numpy._core", "numpy.core")
    try:
        parts = filter(None, name.split("."))
        return functools.reduce(getattr, parts, importlib.import_module(module))
    except (ImportError, AttributeError) as error:
        if not Lost.is_loading:
            raise
        return LostCallable(
            f"the grid, with Python 3.11 and NumPy 1.24, lacks {module} {name}: {error}"
        )


def call(module: str, name: str, /, *args: Any, **kwargs: Any) -> Any:
    return attribute(module, name)(*args, **kwargs)


def array(saved: bytes, is_scalar: bool) -> Any:
    loaded = attribute("numpy", "load")(io.BytesIO(saved))
    return loaded[()] if is_scalar else loaded


def generator(state: dict[str, Any]) -> Any:
    bits = attribute("numpy.random", state["bit_generator"])(0)
    bits.state = state
    return attribute("numpy.random", "Generator")(bits)


def seeds(state: dict[str, Any]) -> Any:
    return attribute("numpy.random", "SeedSequence")(**state)
