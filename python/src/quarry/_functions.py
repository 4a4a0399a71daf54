"""Turns a Python function into a job. Only the grid ever reads these pickles."""

import abc
import base64
import contextlib
import copyreg
import enum
import functools
import importlib
import io
import operator
import pickle
import random
import re
import sys
from collections.abc import Callable, Container, Iterable
from types import (
    BuiltinFunctionType,
    CellType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, Generic, NamedTuple, is_typeddict

from . import _classes, _definitions, _engine, _library, _modules, _settings, _shipped
from ._loads import Loads
from .errors import Refused
from .tasks import Task

_ATOMS = frozenset({int, float, str, bytes, bool, type(None)})
_PLAIN = _ATOMS | {tuple, list, dict}
_HOLD_NO_DATA = (ModuleType, FunctionType, BuiltinFunctionType, type, int, float, str)
_EMPTY_BASES: tuple[object, ...] = (abc.ABC, Generic)
_MAX_NESTED = 40
_READ_ANNOTATIONS = (b"__annotations__", b"get_annotations", b"get_type_hints", b"signature")
_HOOKS = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")

# The rest of a reduction whose state consists of steps.
_NO_STATE = None, None, _shipped.reach

_SHARED_GENERATOR = "rows with one generator would all get the same numbers: give each row a seed"

# A peer takes along what the job's file imports, and the data in a package.
_MAIN = """\
from quarry._function_job import root

if False:
    import {modules}

main = root()
"""


def _is_importable(it: Any) -> bool:
    module = getattr(it, "__module__", None) or "builtins"
    found = sys.modules.get(module)
    for name in getattr(it, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    is_scripts = isinstance(it, FunctionType) and it.__globals__.get("__name__") == "__main__"
    return found is it and module != "__main__" and not is_scripts


def _goes_as_source(it: Any) -> bool:
    """Unless the import of one of the user's modules makes it."""
    if not isinstance(it, FunctionType | type):
        return False
    if _is_importable(it):
        return _settings.is_own(it.__module__)
    return isinstance(it, FunctionType) or not _modules.is_on_the_grid(it.__module__)


def _equals_only_itself(it: object) -> bool:
    kind: Any = type(it)
    is_plain = kind.__eq__ is object.__eq__ and not issubclass(kind, type | enum.Enum)
    return kind is object or (is_plain and _settings.is_users(kind))


def _has_hooks(kind: type) -> bool:
    """Whether the user has told pickle what to do with its objects."""
    kinds = filter(_settings.is_users, kind.__mro__[:-1])
    return any(not vars(each).keys().isdisjoint(_HOOKS) for each in kinds)


def _atoms_in(names: dict[str, Any] | None) -> dict[str, Any]:
    return {name: it for name, it in (names or {}).items() if type(it) in _ATOMS}


def _instance(it: Any) -> Any:
    """An object of the user's, as it is. Pickle would call its `__new__` and `__getattr__`."""
    kinds = type(it).__mro__[:-1]
    others = [kind for kind in kinds if not _settings.is_users(kind) and kind not in _EMPTY_BASES]
    if others not in ([], [dict], [list]) or _has_hooks(type(it)):
        return NotImplemented
    base: Any = others[0] if others else object
    slots = []
    for kind in kinds:
        for name, slot in vars(kind).items() if "__slots__" in vars(kind) else ():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    slots.append(((kind, name), slot.__get__(it)))
    names: Any = object.__getattribute__(it, "__dict__") if type(it).__dictoffset__ else None
    items = dict(dict.items(it)) if base is dict else list.copy(it) if base is list else None
    # In a cycle, a set may ask for its hash before it has its other attributes.
    first = _atoms_in(names) if any(vars(kind).get("__hash__") for kind in kinds) else {}
    state = names, slots, items
    return _shipped.blank, (type(it), base, first), state, None, None, _shipped.fill_instance


class _Step:
    """A call that the grid makes as it reads the pickle."""

    def __init__(self, function: Any, *args: Any) -> None:
        self._call = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


class _Pickler(pickle.Pickler):
    def __init__(self, out: io.BytesIO, modules: set[str], named: dict[int, Any]) -> None:
        super().__init__(out, 5)
        self._modules = modules
        self._named = named
        # What equals only itself, by its ID.
        self.individuals: dict[int, object] = {}

    def reducer_override(self, it: Any) -> Any:
        kind = type(it)
        if issubclass(kind, FunctionType | type):
            self._need(it.__module__ or "builtins")
            return NotImplemented
        if kind is _Step:
            return NotImplemented
        if kind is CellType:
            contents = None if it == CellType() else (it.cell_contents,)
            return _shipped.cell, (), contents, None, None, _shipped.fill_cell
        if issubclass(kind, ModuleType):
            self._need(it.__name__)
            return importlib.import_module, (it.__name__,)
        if id(it) in self._named:
            return self._named[id(it)]
        if kind in (Task, _library.CACHED) and _is_importable(it):
            if not _settings.is_own(it.__module__):
                self._need(it.__module__)
                return it.__qualname__
        if kind is MethodType and isinstance(it.__func__, FunctionType):
            if _settings.is_users(it.__func__):
                return _shipped.call, ("types", "MethodType", it.__func__, it.__self__)
        if _equals_only_itself(it):
            self.individuals[id(it)] = it
        return _instance(it) if _settings.is_users(kind) else _library.reduced(it)

    def _need(self, module: str) -> None:
        top = module.partition(".")[0]
        _modules.require_no_namesake(top)
        if top not in self._modules and not _modules.is_on_the_grid(top):
            if _modules.installed(top) is None:
                raise Refused(
                    f"the function or its arguments use {top}, and the grid runs only pure Python"
                    " and NumPy"
                )
            self._modules.add(top)


def _is_generator(it: object) -> bool:
    is_numpys = type(it).__module__.startswith("numpy.random") and hasattr(it, "normal")
    return is_numpys or isinstance(it, random.Random)


class _JobPickler(_Pickler):
    """Writes the function, and then each variable of the user's modules, with one memory for all."""

    def __init__(self, out: io.BytesIO, modules: set[str], named: dict[int, Any]) -> None:
        super().__init__(out, modules, named)
        self._holders: list[Any] = []
        self._variable: str | None = None
        self._later: list[tuple[str | None, tuple[Any, ...]]] = []
        self._objects = 0
        # Variables by the ID of their module's dictionary: those that code loads, and the rest.
        self.mentioned: set[tuple[int, str]] = set()
        self._withheld: dict[tuple[int, str], tuple[ModuleType, object]] = {}
        self._imports: set[str] = set()
        self._functions: list[FunctionType] = []
        self._classes: dict[type, int] = {}
        self.kinds: set[type] = set()
        self._checked: dict[type, str | None] = {}

    def reducer_override(self, it: Any) -> Any:
        if self._variable is None:
            return self._reduced(it)
        try:
            return self._reduced_surely(it)
        except RecursionError:
            raise
        except Exception as error:
            return self._lost(it, error)

    def _reduced(self, it: Any) -> Any:
        kind = type(it)
        if issubclass(kind, FunctionType | type) and (place := _settings.place_of(it)):
            self._need(place[0])
            self.mentioned.add((id(vars(sys.modules[place[0]])), place[1].partition(".")[0]))
            self._holders.append(it)
            self.kinds.update([it] if isinstance(it, type) else [])
            return _shipped.defined, place
        if _goes_as_source(it):
            return self._class(it) if isinstance(it, type) else self._function(it)
        if issubclass(kind, enum.Enum) and kind.__members__.get(it._name_) is it:
            self._holders += [it] * _settings.is_users(kind)
            return operator.getitem, (kind, vars(it)["_name_"])
        reduced = super().reducer_override(it)
        if issubclass(kind, ModuleType):
            self._holders.append(it)
            return reduced if self._variable is None else (_shipped.attribute, (it.__name__,))
        if _settings.is_users(kind) and not issubclass(kind, type | enum.Enum):
            return self._whole(it, reduced)
        return reduced

    def _whole(self, it: Any, reduced: Any) -> Any:
        """Leaves until later the attributes that pickle would drop, or would nest too deeply."""
        if reduced is NotImplemented:
            if type(it).__dictoffset__ and (self._variable or not _has_hooks(type(it))):
                self._later.append((self._variable, (_shipped.fill_object, it, dict(vars(it)))))
            return reduced
        self._objects += 1
        is_deep = self._variable and self._objects > _MAX_NESTED
        if not is_deep or not _equals_only_itself(it) or reduced[2][2] is not None:
            return reduced
        make, (kind, base, _), state, *_ = reduced
        self._leave(_shipped.fill_instance, it, state)
        return make, (kind, base, _atoms_in(state[0]))

    def _leave(self, *call: Any) -> None:
        """The grid makes the call as it reads it, after what is being written."""
        self._later.append((self._variable, (_shipped.reach, _Step(*call))))

    def _submodules(self, code: CodeType, used: dict[str, Any]) -> list[ModuleType]:
        """Those that it reaches as attributes of a package, which importing that does not load."""
        names = {name for each in _definitions.all_code(code) for name in each.co_names}
        found = [it for it in used.values() if isinstance(it, ModuleType)]
        for package in found:
            parts = (sys.modules.get(f"{package.__name__}.{name}") for name in sorted(names))
            found += (it for it in parts if it and it not in found)
        return found

    def _function(self, it: FunctionType) -> tuple[Any, ...]:
        """Its globals' data comes later, when the classes in that have their methods."""
        if it.__globals__ is vars(functools) and "registry" in vars(it):
            entries = list(vars(it)["registry"].items())
            made = "functools", "singledispatch", entries[0][1]
            return _shipped.call, made, _Step(_shipped.register, it, "", entries), *_NO_STATE
        source, code = _definitions.of_function(it), it.__code__
        module = it.__globals__["__name__"]
        if module == "__main__" and _definitions.globals_used(code, {"globals": None}):
            raise Refused(
                f"{it.__qualname__} calls globals(), but only the globals that it names are sent:"
                " put what it looks up in a dictionary"
            )
        self._modules.update(_definitions.imports(code))
        self._functions.append(it)
        self._mention(Loads.of(it), it.__globals__)
        cells = dict(zip(code.co_freevars, it.__closure__ or (), strict=True))
        used = _definitions.globals_used(code, it.__globals__)
        now = {name: each for name, each in used.items() if issubclass(type(each), _HOLD_NO_DATA)}
        for name in (name for name in used if name not in now):
            self._leave(_shipped.set_global, it, name, used[name])
        copied = "__name__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__"
        state = now, self._submodules(code, used), {name: getattr(it, name) for name in copied}
        parts = module, it.__qualname__, source, cells
        return _shipped.function, parts, state, None, None, _shipped.fill_function

    def _class(self, it: type) -> tuple[Any, ...]:
        """Its methods come before its data, which may need them."""
        self.kinds.add(it)
        parts = [] if is_typeddict(it) else list(_settings.of(it))
        parts.sort(key=lambda part: not (callable(part[2]) or hasattr(type(part[2]), "__get__")))
        parts.sort(key=lambda part: part[0] is not _shipped.set_variable)
        steps = [
            _Step(setter, it, *rest) for setter, *rest in parts if setter is not _shipped.keep_only
        ]
        if dataclass := _classes.dataclass(it):
            steps.insert(0, _Step(_shipped.make_dataclass, it, *dataclass))
        types = _shipped.set_types, it, "", _classes.types_in(it)
        self._later.append((f"an annotation of {it.__qualname__}", types))
        number = self._classes.setdefault(it, len(self._classes))
        made = number, it.__module__, it.__qualname__, *_classes.empty(it)
        return _shipped.new_class, made, steps, *_NO_STATE

    def _reduced_surely(self, it: Any) -> Any:
        """Raises what pickle would raise later, when it is too late to put in something else."""
        kind = type(it)
        if not issubclass(kind, FunctionType | type):
            self._require(kind)
        reduced = self._reduced(it)
        if reduced is not NotImplemented or issubclass(kind, FunctionType | type):
            return reduced
        reducer: Any = copyreg.dispatch_table.get(kind)
        reduced = reducer(it) if reducer else it.__reduce_ex__(5)
        if isinstance(reduced, str):
            module = pickle.whichmodule(it, reduced)  # type: ignore[attr-defined]
            self._need(module)
            if _shipped.attribute(module, reduced) is not it or module == "__main__":
                raise TypeError(f"{reduced} is not found by its name")
            return _shipped.attribute, (module, reduced)
        return reduced

    def _require(self, kind: type) -> None:
        if kind not in self._checked:
            try:
                if not _goes_as_source(kind):
                    self._need(kind.__module__)
                self._checked[kind] = None
            except Refused as refusal:
                self._checked[kind] = str(refusal)
        if self._checked[kind]:
            raise Refused(self._checked[kind] or "")

    def _lost(self, it: Any, error: Exception) -> Any:
        """What a compiled package has made of a module's function is left to the import."""
        _, *inner = _shipped.layers(it)
        is_compiled = self._checked.get(type(it)) and not _settings.is_users(type(it))
        if is_compiled and inner and isinstance(inner[-1], FunctionType):
            if place := _settings.place_of(inner[-1]):
                self._holders.append(inner[-1])
                return _shipped.defined, (*place[:2], None)
        return _shipped.LostCallable if callable(it) else _shipped.Lost, (self._refusal(error),)

    def _refusal(self, error: Exception) -> str:
        return (
            f"{self._variable} cannot be sent to the grid ({error}): make it inside the function"
            " that uses it"
        )

    def add_annotations(self) -> None:
        """They may name packages that the job has no other need for."""
        while self._functions:
            it = self._functions.pop()
            call = setattr, it, "__annotations__", it.__annotations__
            self._later.append((f"an annotation of {it.__qualname__}", call))

    def dump_modules(self, names: list[str]) -> None:
        self.dump((_shipped.reach, *map(sys.modules.__getitem__, names)))
        while self._later or self._holders or self._release():
            if self._later:
                self._dump_as(*self._later.pop())
            else:
                self._dump_parts(self._holders.pop())

    def _dump_parts(self, holder: Any) -> None:
        """A module's variable may be a secret, so it waits until some code loads it."""
        if isinstance(holder, FunctionType):
            self._mention(Loads.of(holder), holder.__globals__)
        for setter, name, value in _settings.of(holder):
            is_global = isinstance(holder, ModuleType) and setter is not _shipped.keep_only
            if is_global and not _settings.is_harmless(name, value):
                self._withheld[id(vars(holder)), name] = holder, value
            else:
                variable = f"{_settings.name_of(holder)}.{name}".rstrip(".")
                self._dump_as(variable, (setter, holder, name, value))

    def _release(self) -> bool:
        for key in [it for it in self._withheld if it in self.mentioned]:
            module, value = self._withheld.pop(key)
            call = _shipped.set_variable, module, key[1], value
            self._later.append((f"{module.__name__}.{key[1]}", call))
        return bool(self._later)

    def _mention(self, loads: Loads, names: dict[str, Any]) -> None:
        self.mentioned.update((id(names), name) for name in loads.globals)
        self.mentioned.update((id(vars(module)), name) for module, name in loads.variables)
        self._imports.update(loads.imports)

    def mention_imports(self, files: dict[str, bytes]) -> None:
        """The names in each module that a task will be the first to import."""
        for path, source in files.items():
            name = path.removesuffix(".py").removesuffix("/__init__").replace("/", ".")
            if path.endswith(".py") and name in self._imports and name not in sys.modules:
                names = {"__package__": path.rpartition("/")[0].replace("/", ".")}
                with contextlib.suppress(SyntaxError, ValueError):
                    loads = Loads(compile(source, path, "exec"), names, {})
                    loads.globals.clear()
                    self._mention(loads, names)

    def withhold_the_rest(self) -> None:
        modules: dict[ModuleType, dict[str, bool]] = {}
        for (_, name), (module, value) in self._withheld.items():
            modules.setdefault(module, {})[name] = callable(value)
        for module, names in modules.items():
            self.dump((_shipped.withhold, module, "", names))

    def _dump_as(self, variable: str | None, call: tuple[Any, ...]) -> None:
        """With a name, what cannot be sent fails only the task that uses it."""
        self._variable, self._objects = variable, 0
        try:
            self.dump(call)
        except (pickle.PicklingError, RecursionError) as error:
            if variable is None:
                raise
            raise Refused(self._refusal(error)) from error
        self._variable = None


class _ArgumentPickler(_Pickler):
    """Names functions and classes by number, so that the job has each of them once."""

    def __init__(self, job: "FunctionJob", common: Container[int]) -> None:
        self.out = io.BytesIO()
        super().__init__(self.out, job.modules, job.named)
        self._numbers = job.numbers
        self._common = common
        self.generators: dict[int, object] = {}

    def persistent_id(self, it: object) -> int | None:
        kind = type(it)
        if kind in _PLAIN:
            return None
        if _is_generator(it):
            self.generators[id(it)] = it
        if id(it) in self._common or kind in (Task, _library.CACHED) or _goes_as_source(it):
            return self._numbers.setdefault(id(it), (len(self._numbers), it))[0]
        return None


def _require_no_subclasses(kinds: set[type]) -> None:
    for kind in kinds:
        for it in type.__subclasses__(kind):
            if it.__module__ == "__main__":
                raise Refused(
                    f"__subclasses__() may lack your script's {it.__name__} on the grid: keep the"
                    f" subclasses of {kind.__name__} in a list"
                )


class _Arguments(NamedTuple):
    """It keeps the values only if some of them equal only themselves."""

    packed: bytes
    individuals: dict[int, object]
    values: tuple[object, ...]


class FunctionJob:
    """A function, with the last arguments of all its calls, and each row's own."""

    def __init__(
        self,
        function: Callable[..., Any],
        shared: tuple[object, ...],
        rows: Iterable[tuple[object, ...]] = (),
    ) -> None:
        self.modules: set[str] = set()
        self.numbers: dict[int, tuple[int, object]] = {}
        self.named = _library.named()
        self._generators: dict[int, object] = {}
        self._name = getattr(function, "__name__", "function")
        self._out = io.BytesIO()
        last = self._arguments(shared)
        shares_generator = bool(self._generators)
        own = list(map(self._arguments, rows))
        if own and shares_generator:
            raise Refused(_SHARED_GENERATOR)
        self._uses_numpy = any(b"NUMPY" in it.packed for it in (last, *own))

        pickler = _JobPickler(self._out, self.modules, self.named)
        in_both = [
            it for row in own for key, it in row.individuals.items() if key in last.individuals
        ]
        pickler.dump((function, in_both, [it for _, it in self.numbers.values()]))
        self._files: dict[str, bytes] = {}
        known = None
        while known != self.modules:
            known = set(self.modules)
            self._files = _modules.collect(known, _modules.installed)
            mentioned = None
            while mentioned != pickler.mentioned:
                mentioned = set(pickler.mentioned)
                pickler.mention_imports(self._files)
                if any(map(self._text().__contains__, _READ_ANNOTATIONS)):
                    pickler.add_annotations()
                pickler.dump_modules(_settings.own_among(self._files))
        pickler.withhold_the_rest()
        self._uses_numpy = self._uses_numpy or b"NUMPY" in self._out.getvalue()
        job = self._text() + b"numpy" * self._uses_numpy
        if b"__subclasses__" in job:
            _require_no_subclasses(pickler.kinds)
        for call in _library.settings(job, self.modules):
            pickler.dump(call)
        pickler.dump(None)

        packed, *rest = (self._joined(it, pickler.individuals) for it in (last, *own))
        sent = pickler.memo.copy() if _engine.scratch else {}
        scratch = [it for it in _engine.scratch if id(it) in sent]
        pickler.dump((packed, [it for _, it in self.numbers.values()], scratch))
        # Each is the root task's one argument.
        self.rows = [base64.b64encode(it).decode() for it in rest]

    def _text(self) -> bytes:
        """It holds all of the user's code that is sent."""
        paths = [it.replace(".", "/") for it in _settings.own_among(self._files)]
        sources = (
            self._files.get(it + end, b"") for it in paths for end in (".py", "/__init__.py")
        )
        return b"".join([self._out.getvalue(), *sources])

    def _pickler(self, values: tuple[object, ...], common: Container[int] = ()) -> _ArgumentPickler:
        pickler = _ArgumentPickler(self, common)
        pickler.dump(values)
        return pickler

    def _arguments(self, values: tuple[object, ...]) -> _Arguments:
        it = self._pickler(values)
        if not self._generators.keys().isdisjoint(it.generators):
            raise Refused(_SHARED_GENERATOR)
        self._generators.update(it.generators)
        return _Arguments(it.out.getvalue(), it.individuals, values if it.individuals else ())

    def _joined(self, it: _Arguments, common: dict[int, object]) -> bytes:
        """An object that the function also reaches is not copied, unless it has changed since."""
        if common.keys().isdisjoint(it.individuals):
            return it.packed
        is_same = self._pickler(it.values).out.getvalue() == it.packed
        return self._pickler(it.values, common).out.getvalue() if is_same else it.packed

    def files(self) -> dict[str, bytes]:
        """The job's own comes first."""
        # The runtime starts a job that names NumPy from a memory that has it.
        modules = ["_function", *sorted(self.modules), *["numpy"] * self._uses_numpy]
        own = _settings.own_among(self._files)
        name = re.sub(r"\W", "", self._name, flags=re.ASCII)
        return {
            f"{name}-calls.py": _MAIN.format(modules=", ".join(modules)).encode(),
            "_function/__init__.py": b"",
            "_function/folders": "\n".join(_settings.folders(own)).encode(errors="replace"),
            "_function/modules": " ".join(own).encode(),
            "_function/pickle": self._out.getvalue(),
            **self._files,
        }
