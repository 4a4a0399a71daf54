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
import sys
import warnings
from abc import ABCMeta
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, ClassVar, NamedTuple, NoReturn

# By the IDs of their dictionaries.
modules: dict[int, "Module"] = {}

# Those that `new_class` has made.
classes: dict[int, type] = {}

functions: list[FunctionType] = []

# What each cache calls.
_relays: dict[Any, Any] = {}

# The import system asks any module for these.
_OF_IMPORT = ("__spec__", "__path__", "__loader__")


def fail(message: str) -> NoReturn:
    """Ends the task, so that the job cannot catch it."""
    importlib.import_module("quarry._failures").fail_here(message)
    raise AssertionError(message)


class Source(NamedTuple):
    """A function, which starts at that line and column of its file, in the class `owner`."""

    file: str
    first_line: int
    line: int
    column: int
    text: str
    name: str
    owner: str
    flags: int
    optimize: int

    def compile(self, free: tuple[str, ...], imported: tuple[str, ...] = ()) -> CodeType:
        """Its code, with these free variables, in a file that imports these globals."""
        # The text starts on the second line of each.
        if not self.text.startswith(("def", "async")):
            tree: Any = ast.parse(f"(\n{self.text})")
        elif self.column:
            tree = ast.parse(f"if 1:\n{' ' * self.column}{self.text}").body[0]
        else:
            tree = ast.parse(f"\n{self.text}")
        body = ast.increment_lineno(tree.body[0], self.line - 2)
        node = getattr(body, "value", body)
        node.args.defaults, node.args.kw_defaults = [], [None] * len(node.args.kwonlyargs)
        around: Any = ast.parse(
            f"import {', '.join(imported or ['_'])}\n"
            f"class {self.owner}:\n def _({', '.join(free)}): global __it__"
        )
        scope = around.body[1].body[0].body
        name = getattr(node, "name", "<lambda>")
        if node is body:
            # What it defines gets its qualified name from this.
            node.name = scope[0].names[0] = self.name if "." in self.name else name
            scope[0].names[0] = "__it__" if node.name in free else node.name
            decorator = ast.increment_lineno(ast.parse("0"), self.first_line - 1).body[0].value  # type: ignore[attr-defined]
            node.decorator_list = [decorator]
        scope.append(body)
        code = compile(around, self.file, "exec", self.flags, True, self.optimize)
        return _last_in(_last_in(_last_in(code))).replace(co_name=name)

    def show_in_errors(self) -> None:
        entry: Any = linecache.cache.setdefault(self.file, (0, None, [], self.file))
        lines = self.text.splitlines()
        entry[2].extend([""] * (self.line + len(lines) - len(entry[2])))
        entry[2][self.line - 1 : self.line - 1 + len(lines)] = lines


def _last_in(code: CodeType) -> CodeType:
    return [it for it in code.co_consts if isinstance(it, CodeType)][-1]


class Module(ModuleType):
    """Some of the globals of the script, or of one of its modules. No other reads as absent."""

    __slots__ = ("__lacks", "__title")

    def __init__(self, title: str) -> None:
        self.__title = title
        # Why a name is not here, or None if the script lacks it too.
        self.__lacks: dict[str, str | None] = {}

    def __getattr__(self, name: str) -> Any:
        is_librarys = name[:2] == name[-2:] == "__" and _is_called_by_the_library()
        if name not in _OF_IMPORT and not is_librarys:
            Module.require_absent(self, name)
        raise AttributeError(f"module '{self.__title}' has no attribute '{name}'")

    @property
    def __dict__(self) -> dict[str, Any]:  # type: ignore[override]
        return names_of(self) if _is_called_by_the_library() else self.__dir__()

    def __dir__(self) -> NoReturn:
        fail(
            f"only the variables of {self.__title} that code loads are sent to the grid, so"
            " globals(), vars() and dir() cannot show them: keep the choices in a dictionary"
        )

    def require_absent(self, name: str) -> None:
        unsent = (
            f"{self.__title}.{name} was not sent to the grid, since no code that the function"
            " reaches loads it: write its name there, for example in a dictionary of the choices"
        )
        if reason := self.__lacks.get(name, unsent):
            fail(reason)

    def set_variable(self, name: str, value: Any) -> None:
        if not issubclass(type(value), Unsent) or hasattr(builtins, name):
            names_of(self)[name] = value
        else:
            self.__lacks[name] = value.message

    def set_absent(self, name: str) -> None:
        self.__lacks[name] = None


def _is_called_by_the_library() -> bool:
    return sys._getframe(2).f_code.co_filename.startswith(("/lib/", "<frozen "))


def names_of(it: ModuleType) -> dict[str, Any]:
    """It runs none of the code of a module's class."""
    names: dict[str, Any] = vars(ModuleType)["__dict__"].__get__(it)
    return names


def module(title: str, names: dict[str, Any], hidden: list[str], is_imported: bool) -> Module:
    """`hidden` are the built-in names to which it gives another meaning."""
    it = Module(title)
    modules[id(names_of(it))] = it
    names_of(it).update(names, __builtins__=vars(builtins))
    for name in hidden:
        names_of(it)[name] = Unsent(f"{title}.{name} was not sent, since no reached code loads it")
    if is_imported:
        sys.modules[title] = it
    if is_imported and "__path__" in names:
        folder = "/job/" + title.replace(".", "/")
        spec = call("importlib.util", "spec_from_file_location", title, f"{folder}/__init__.py")
        names_of(it).update(__path__=[folder], __spec__=spec)
    return it


def function(home: ModuleType, source: Source, cells: dict[str, CellType]) -> Any:
    source.show_in_errors()
    try:
        code = source.compile(tuple(cells))
    except SyntaxError as error:
        return Unsent(f"the grid's Python 3.11 cannot compile {source.name}: {error.msg}")
    closure = tuple(map(cells.__getitem__, code.co_freevars))
    functions.append(FunctionType(code, names_of(home), None, None, closure))
    return functions[-1]


def fill_function(it: FunctionType, state: tuple[Any, ...]) -> None:
    for name, value in state[0].items():
        setattr(it, name, value)


def cell() -> CellType:
    return CellType()


def fill_cell(it: CellType, contents: tuple[Any]) -> None:
    (it.cell_contents,) = contents


def new_class(number: int, names: dict[str, Any], make: Any, parts: tuple[Any, ...]) -> type:
    """Pickle asks twice for a class that its own base leads to."""
    if number not in classes:
        it = classes[number] = make(*parts)
        for name, value in names.items():
            set_variable(it, name, value)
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


def set_types(it: Any, annotations: dict[str, Any]) -> None:
    set_variable(it, "__annotations__", annotations)


def set_type(it: Any, name: str, kind: Any) -> None:
    it.__dataclass_fields__[name].type = kind


class Unsent:
    """Stands for what was not sent, and fails the task that uses it."""

    is_loading = True

    def __init__(self, message: str, is_function: bool = False) -> None:
        object.__setattr__(self, "message", message)
        object.__setattr__(self, "is_function", is_function)

    def _fail(self, *args: Any, **kwargs: Any) -> Any:
        fail(object.__getattribute__(self, "message"))

    def __getattribute__(self, name: str) -> Any:
        return object.__getattribute__(self, name) if Unsent.is_loading else Unsent._fail(self)

    def _use(self, *args: Any, **kwargs: Any) -> Any:
        return self if Unsent.is_loading else Unsent._fail(self)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        """An object's own methods may run as it is read, and none of them may be skipped."""
        return Unsent._fail(self) if self.is_function else self

    def __hash__(self) -> int:
        return id(Unsent._use(self))

    def __eq__(self, other: object) -> bool:
        return Unsent._use(self) is other

    # Any other use raises a TypeError with this class's name, which ends the task too.
    __get__ = __setstate__ = __getitem__ = __setitem__ = __setattr__ = _use
    __iter__ = __bool__ = __len__ = __lt__ = __gt__ = __repr__ = __instancecheck__ = _fail
    __float__ = __index__ = __add__ = __radd__ = __mul__ = __rmul__ = __mro_entries__ = _fail


def set_variable(holder: Any, name: str, value: Any) -> None:
    if not issubclass(type(holder), Unsent):
        (type if isinstance(holder, type) else object).__setattr__(holder, name, value)


def set_defaults(holder: type, name: str, both: tuple[Any, Any]) -> None:
    method = getattr(vars(holder)[name], "__func__", vars(holder)[name])
    method.__defaults__, method.__kwdefaults__ = both


def set_cell(holder: Any, name: str, value: Any) -> None:
    holder.__closure__[holder.__code__.co_freevars.index(name)].cell_contents = value


def register(holder: Any, entries: list[tuple[Any, ...]]) -> None:
    for entry in entries:
        (ABCMeta if isinstance(holder, type) else holder).register(*entry)


def reach(*_: object) -> None:
    """Its arguments have been made."""


def method(holder: Any, name: str) -> Any:
    return holder if type(holder) is Unsent else getattr(holder, name)


def first(it: Any, *_: object) -> Any:
    return it


def set_filters(filters: list[Any]) -> None:
    warnings.resetwarnings()
    warnings.filters.extend(filters)  # type: ignore[attr-defined]


def logger(name: str | None, level: int) -> Any:
    it = call("logging", "getLogger", name)
    it.setLevel(level)
    return it


def set_attribute(module: str, name: str, value: Any) -> None:
    holder, _, last = name.rpartition(".")
    setattr(attribute(module, holder), last, value)


def require(module: str, name: str) -> None:
    """The script's library has it, and so on the grid its lack must not be caught."""
    if issubclass(type(it := attribute(module, name)), Unsent):
        set_attribute(module, name, it)


def fill_object(it: Any, state: dict[str, Any]) -> None:
    vars(it).update(state)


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
        module = "numpy" if name and module in ("numpy.exceptions", "numpy.rec") else module
    try:
        parts = filter(None, name.split("."))
        return functools.reduce(getattr, parts, importlib.import_module(module))
    except (ImportError, AttributeError) as error:
        if name and "._" in module:
            # A package's private modules differ between its versions.
            return attribute(module.partition("._")[0], name)
        lack = f"the grid, with Python 3.11 and NumPy 1.24, lacks {module} {name}: {error}"
        return Unsent(lack) if Unsent.is_loading else fail(lack)


def call(module: str, name: str, /, *args: Any, **kwargs: Any) -> Any:
    return attribute(module, name)(*args, **kwargs)


def array(saved: bytes, is_scalar: bool) -> Any:
    loaded = attribute("numpy", "load")(io.BytesIO(saved))
    return loaded[()] if is_scalar else loaded


def memory(size: int, parts: list[tuple[int, Any, bytes]]) -> Any:
    it = call("numpy", "zeros", size, "u1")
    for offset, strides, saved in parts:
        part = array(saved, False)
        copy_columns(part, view(it, offset, part.shape, part.dtype, strides))
    return it


def view(memory: Any, offset: int, shape: Any, dtype: Any, strides: Any) -> Any:
    return type(memory)(shape, dtype, memory, offset, strides)


def copy_columns(source: Any, target: Any) -> None:
    """It leaves the bytes between them alone."""
    if target.dtype.names is None:
        target[...] = source
    for name in target.dtype.names or ():
        copy_columns(source[name], target[name])


def fill_read_only(it: Any, parts: tuple[Any, Any]) -> None:
    fill, state = parts
    if state is not None:
        (fill or type(it).__setstate__)(it, state)
    it.flags.writeable = False


def bits(state: dict[str, Any], seed: dict[str, Any] | None) -> Any:
    it = attribute("numpy.random", state["bit_generator"])(seeds(seed) if seed else 0)
    it.state = state
    return it


def seeds(state: dict[str, Any]) -> Any:
    return attribute("numpy.random", "SeedSequence")(**state)
