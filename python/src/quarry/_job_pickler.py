"""Pickles a function with what it reaches. Only the grid ever reads these pickles.

The library's code goes by its name. The user's goes as it is in this process, and the grid runs
the top of none of its files: a function as source that compiles to its code, a class as its
attributes, and a module as those of its variables that the code loads.

Python calls special methods without their names, so nothing shows whether they run. A first pickler
leaves them out, and notes the data that it meets. The second sends them, but no other data.
"""

import builtins
import contextlib
import copyreg
import dataclasses
import functools
import inspect
import pickle
import re
import sys
import typing
from collections import deque
from collections.abc import Container, Iterator
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any

from . import _classes, _copies, _definitions, _library, _origins, _shipped
from ._classes import is_special
from ._copies import ATOMS, Step
from ._loads import CALLED_BY_WITH, Loads, Namespace
from ._picklers import CODE, Common, Pickler, is_definition
from ._shipped import Module, Unsent, names_of
from .errors import Refused
from .tasks import Task

_NO_DATA = (*CODE, BuiltinFunctionType, *ATOMS)
_MAY_BE_HELD = (*CODE, int, float, type(None))
# What the library's decorators put on a function.
_MARKS = {"__wrapped__", "__isabstractmethod__", "__override__", "__final__"}
_MAX_NESTED = 40
_OF_A_MODULE = ("__name__", "__package__", "__file__")
_OF_A_FUNCTION = "name qualname module doc defaults kwdefaults dict".split()
# Methods that reading a pickle may call.
_EARLY = ("__hash__", "__array_finalize__", *_copies.HOOKS)
_READ_ANNOTATIONS = {"__annotations__", "get_annotations", "get_type_hints", "signature", "fields"}
_LOOK_UP_METHODS = {"getattr", "attrgetter", "methodcaller", "getmembers", "__getattribute__"}
_CONSTRUCTORS = ("__init__", "__post_init__")
_CALLED_BY_PICKLE = ("__setstate__", "__array_finalize__")
# By these, code may make an object of a class that it does not name.
_FIND_CLASSES = {"type", "__class__", "__init__", *_LOOK_UP_METHODS, *_READ_ANNOTATIONS}
# What would show less on the grid than here.
_INCOMPLETE = {"__globals__", "f_globals", "__subclasses__"}
_NO_ANNOTATION = Step(
    Unsent, "annotations are sent only if the code calls get_type_hints or the like"
)


def _is_a_patch(it: Any) -> bool:
    """Whether a variable of the library's holds code of the user's."""
    if issubclass(type(it), type):
        return _origins.is_users(it) and not _origins.is_library(it.__module__)
    inner = it.func if type(it) is functools.partial else it
    return type(inner) is FunctionType and _origins.is_users(inner)


def _is_written(it: Any) -> bool:
    """A function that the library has not generated."""
    return type(it) is FunctionType and it.__code__.co_filename != "<string>"


def _is_the_grids(it: Any) -> bool:
    """Whether it is code that the grid has."""
    if not issubclass(type(it), (*CODE, BuiltinFunctionType)) or is_definition(it):
        return False
    is_bound = type(it) is BuiltinFunctionType and not isinstance(it.__self__, ModuleType)
    module = it.__name__ if isinstance(it, ModuleType) else it.__module__
    return not is_bound and _origins.is_on_the_grid(str(module))


def _markers(annotations: set[str], names: Namespace) -> list[str]:
    """The globals that `dataclass` looks up for annotations that are text. None of them is data."""
    known = (typing, typing.ClassVar, dataclasses, dataclasses.InitVar, dataclasses.KW_ONLY)
    starts = {re.split(r"\W", it, maxsplit=1)[0] for it in annotations}
    return sorted(name for name in starts if any(names.get(name) is it for it in known))


def _holds_no_data(it: Any) -> bool:
    return all(map(_holds_no_data, it)) if type(it) is tuple else issubclass(type(it), _NO_DATA)


def _leaves(it: Any) -> Iterator[object]:
    """Of the state that `__getstate__` gives."""
    for each in it if type(it) is tuple else [it]:
        yield from [each, *(each.values() if type(each) is dict else ())]


class _Globals:
    """Stands for a dictionary of globals, which is told from others by its identity alone."""

    def __init__(self, names: Namespace) -> None:
        self.names = names
        self.title = str(names.get("__name__", "__main__"))
        self.sent: set[str] = set()


class JobPickler(Pickler):
    """Writes a series of pickles with one memory. What cannot be sent fails the task that uses it."""

    def __init__(self, common: Common, first: "JobPickler | None" = None) -> None:
        super().__init__(common)
        self._first = first
        # A key for each variable and each other piece of data that it has sent.
        self._released: set[object] = set()
        # The names that the code calls, and the classes of the callable objects that names hold.
        self._called = {"the function"}
        self._callables: dict[str, dict[int, type]] = {}
        self._later: deque[tuple[str, Step]] = deque()
        self._variable = ""
        self._objects = 0
        self._essential: set[int] = set()
        self._globals: dict[int, _Globals] = {}
        self._of_the_library: set[tuple[str, str]] = set()
        self._imports: set[str] = set()
        self.classes: dict[int, int] = {}
        self._functions: set[int] = set()
        self._annotated: list[Any] = []
        self._searched_for_patches: set[str] = set()
        # The IDs of the functions that must work before the last pickle has been read.
        self._early: set[int] = set()
        # The methods that no code has named yet, by their classes' IDs.
        self._unnamed: dict[int, tuple[type, dict[str, Any]]] = {}
        self._may_send_more = True
        # Those that the code loads from anything but a module.
        self._attributes: set[str] = set()
        # The names of all globals and attributes that the code loads, and its strings.
        self.words: set[str] = set()
        self.strings: set[str] = set()

    def send(self, variable: str, step: Step, essential: list[Any]) -> None:
        """Writes it with all that it reaches. It refuses if the essential objects cannot be sent."""
        self._essential.update(map(id, essential))
        self._later.append((variable, step))
        self._note_callable(variable, next(iter(essential), None))
        known = None
        while self._later or known != len(self.words) + len(self._attributes):
            known = len(self.words) + len(self._attributes)
            self._write_all()
            self._read_late_modules()
            for kind, _ in list(self._unnamed.values()):
                self._later += self._methods(kind)
            if (self._first or self).words & _READ_ANNOTATIONS:
                self._add_annotations(in_full=True)

    def needs_a_second(self) -> bool:
        """Whether a method may run that no code names."""
        names = (name for kind, _ in self._unnamed.values() for name in _classes.methods(kind))
        has_special = any(is_special(name) and name not in _CONSTRUCTORS for name in names)
        return has_special or bool(self.classes and self.words & {*_FIND_CLASSES, *_CONSTRUCTORS})

    def finish(self) -> None:
        """Writes what no code names, if that needs no further variable."""
        self._may_send_more = False
        for kind, methods in list(self._unnamed.values()):
            self._later += (self._attribute(kind, *it) for it in methods.items())
        self._write_all()
        self._add_annotations(in_full=False)
        # By these names, pickle and dataclasses find the code that the grid has anyway.
        code = {*self.classes, *self._functions}
        for home in list(self._globals.values()):
            for name, it in list(home.names.items()):
                if id(it) in code and name == it.__name__:
                    self._later += self._global(home, name)
        self._write_all()

    def _write_all(self) -> None:
        while self._later:
            self._variable, step = self._later.popleft()
            self._objects = 0
            try:
                self.dump(step)
            except (pickle.PicklingError, RecursionError) as error:
                raise Refused(self._refusal(error)) from error

    def _refusal(self, error: Exception) -> str:
        advice = "" if isinstance(error, Refused) else ": make it inside the function that uses it"
        return f"{self._variable} cannot be sent to the grid ({error}){advice}"

    def persistent_id(self, it: Any) -> Step | None:
        if id(it) in self._needs.named:
            is_code = issubclass(type(it), FunctionType | type)
            return None if is_code and _origins.has_a_name(it) else self._needs.by_name(it)
        if type(it) is dict and "__builtins__" in it and _origins.module_of(it):
            reason = f"{self._variable} holds all globals of {it['__name__']}: name those it needs"
            return Step(Unsent, reason)
        if type(it) in (set, frozenset):
            return self._sets.step(it)
        return self._nan(it) if type(it) is float and it != it else None

    def reducer_override(self, it: Any) -> Any:
        try:
            return _library.with_flags(it, self._reduced(it))
        except RecursionError:
            raise
        except Exception as error:
            if id(it) in self._essential:
                raise Refused(self._refusal(error)) from error
            return Unsent, (self._refusal(error), type(it) is FunctionType)

    def _reduced(self, it: Any) -> Any:
        """Raises what pickle would raise later, when it is too late to put in something else."""
        kind: Any = type(it)
        if kind is Step:
            return NotImplemented
        self._note_ufunc(it)
        if kind is _Globals:
            return self._module(it)
        if issubclass(kind, (*CODE, Task, _library.CACHED)) and self._common.is_definition(it):
            return self._definition(it)
        if not issubclass(kind, CODE):
            self._require(kind)
        reduced = self._of_data(it, heeds_hooks=False)
        if issubclass(kind, CODE):
            self._hide_patches(it.__name__ if issubclass(kind, ModuleType) else it.__module__)
        if issubclass(kind, type) and not _copies.is_under_its_name(it):
            return self._builtin_class(it)
        if issubclass(kind, CODE):
            return reduced
        if reduced is NotImplemented:
            reducer: Any = copyreg.dispatch_table.get(kind)
            reduced = reducer(it) if reducer else it.__reduce_ex__(5)
        if isinstance(reduced, str):
            module = pickle.whichmodule(it, reduced)  # type: ignore[attr-defined]
            if not _origins.is_library(module):
                raise TypeError(f"{reduced} is not found by its name")
            self._needs.add(module)
            return _shipped.attribute, (module, reduced)
        if reduced[0] is getattr:
            return _shipped.method, *reduced[1:]
        return self._object(it, reduced) if reduced[5:] == (_copies.fill,) else reduced

    def _note_ufunc(self, it: Any) -> None:
        """`np.exp` calls the method `exp` of an object."""
        if type(it) is getattr(sys.modules.get("numpy"), "ufunc", None):
            self._attributes.add(it.__name__)

    def _note_callable(self, name: str, it: Any) -> None:
        inner = it.func if type(it) is functools.partial else it
        if callable(inner) and self._common.is_definition(type(inner)):
            self._callables.setdefault(name, {}).update({id(k): k for k in type(inner).__mro__})

    @staticmethod
    def _builtin_class(it: type) -> tuple[Any, ...]:
        names = (name for name, each in vars(sys.modules["types"]).items() if each is it)
        if name := next(names, None):
            return _shipped.attribute, ("types", name)
        raise TypeError(f"{it.__name__} is not found by its name")

    def _require(self, kind: Any) -> None:
        """That the grid can have the class."""
        for each in (*kind.__mro__, *inspect.getmro(type(kind))):
            if not self._common.is_definition(each) and each.__module__ in sys.modules:
                self._needs.add(each.__module__)
            elif self._common.is_definition(each) and id(each) not in self.classes:
                self._require_more(each.__qualname__, id(each), is_data=_classes.has_data(each))

    def _require_more(self, name: str, key: object, is_data: bool = True) -> None:
        if not self._may_send_more:
            raise Refused(f"it needs {name}, and no code that the function reaches names it")
        if is_data and self._first and key not in self._first._released:
            raise Refused(
                f"it needs {name}, which may be a secret, and only special methods lead there. To"
                " send it, name it in your function"
            )
        self._released.add(key)

    def _object(self, it: Any, reduced: tuple[Any, ...]) -> tuple[Any, ...]:
        """An object of the user's."""
        make, args, (names, slots, contents), *rest = reduced
        if "__wrapped__" in (names or ()):
            # It passes for a method, and yet holds data.
            self._require_more(f"the data of a {type(it).__name__}", id(it))
        copier = self._common.copier(type(it))
        if copier and "__getstate__" in copier.hooks:
            # What its class keeps out of a pickle may be a secret.
            told = it.__getstate__()
            kept = {id(each) for each in _leaves(told)} if told is not names else None

            def hidden(name: str, value: Any) -> Any:
                reason = f"{type(it).__name__}.__getstate__ keeps {name} from the grid"
                return value if kept is None or id(value) in kept else Step(Unsent, reason)

            names = names and {name: hidden(name, each) for name, each in names.items()}
            slots = [(kind, name, hidden(name, each)) for kind, name, each in slots]
            make, args = (args[0].__reduce__()) if make is _copies.begun else (make, args)
        for name, each in (names or {}).items():
            self._note_callable(name, each)
        self._objects += 1
        if self._objects <= _MAX_NESTED or id(it) not in self.individuals or contents:
            return make, args, (names, slots, contents), *rest
        # Pickle would nest a long chain too deeply.
        self._later.appendleft((self._variable, Step(_copies.fill, it, (names, slots, None))))
        first = {name: each for name, each in (names or {}).items() if type(each) in ATOMS}
        return (_copies.begun, (Step(make, *args), first)) if first else (make, args)

    def _definition(self, it: Any) -> tuple[Any, ...]:
        if isinstance(it, type):
            return self._class(it)
        if isinstance(it, ModuleType):
            if type(it) is not ModuleType:
                raise TypeError("it is a module with a class of its own")
            return _shipped.first, (self._home(names_of(it)),)
        if type(it) is FunctionType:
            return self._function(it)
        self._require_more(it.__name__, id(it))
        return it.__reduce__() if type(it) is Task else _library.reduced(it)

    def _home(self, names: Namespace) -> _Globals:
        if id(names) not in self._globals:
            if _origins.module_of(names) and not _origins.is_librarys(names):
                top = names["__name__"].partition(".")[0]
                if top not in self._needs.folders and "__path__" in names_of(sys.modules[top]):
                    self._require_more(f"the package {top}", top)
                self._needs.add_own(names["__name__"])
            self._globals[id(names)] = _Globals(names)
        return self._globals[id(names)]

    def _module(self, it: _Globals) -> tuple[Any, ...]:
        is_imported = bool(_origins.module_of(it.names)) and not _origins.is_librarys(it.names)
        own = {name: it.names[name] for name in _OF_A_MODULE if name in it.names}
        own |= {"__path__": []} if "__path__" in it.names else {}
        hidden = sorted(name for name in it.names.keys() & vars(builtins) if name[0] != "_")
        made = Step(_shipped.module, it.title, own, hidden, is_imported)
        parent = sys.modules.get(it.title.rpartition(".")[0]) if is_imported else None
        return _shipped.first, (made, parent)

    def _function(self, it: FunctionType) -> tuple[Any, ...]:
        if it.__globals__ is vars(functools) and "registry" in vars(it):
            entries = list(vars(it)["registry"].items())
            self._later.append((self._variable, Step(_shipped.register, it, entries)))
            return _shipped.call, ("functools", "singledispatch", entries[0][1])
        if str(it.__globals__.get("__name__")).startswith("IPython.") and it.__name__ == "open":
            # A notebook's own only guards the standard streams.
            return _shipped.attribute, ("builtins", "open")
        cells = dict(zip(it.__code__.co_freevars, it.__closure__ or (), strict=True))
        held = [each.cell_contents for each in cells.values() if each != CellType()]
        held += [*(it.__defaults__ or ()), *(it.__kwdefaults__ or {}).values()]
        is_bare = vars(it).keys() <= _MARKS
        if not is_bare or not all(issubclass(type(each), _MAY_BE_HELD) for each in held):
            self._require_more(f"the data of {it.__qualname__}", id(it))
        source, loads, names = _definitions.of_function(it), Loads.of(it), it.__globals__
        is_packages = _origins.is_librarys(names) and not _origins.is_on_the_grid(names["__name__"])
        if is_packages:
            self._needs.add(names["__name__"])
        home = _origins.module_of(names) if is_packages else self._home(names)
        steps = list(self._loaded(it.__qualname__, loads, home))
        now = []
        for variable, step, value in steps:
            if id(it) in self._early and _holds_no_data(value):
                self._early.update(map(id, _classes.functions_in(value)))
                now.append(step)
            else:
                self._later.append((variable, step))
        self._annotated.append(it)
        self._functions.add(id(it))
        self._called.update(_definitions.called(source))
        given = [each for name, each in cells.items() if name != "__class__"]
        self._common.held.search(given, it.__defaults__, it.__kwdefaults__, vars(it))
        own = {f"__{name}__": getattr(it, f"__{name}__") for name in _OF_A_FUNCTION}
        parts = home, source, cells
        return _shipped.function, parts, (own, now), None, None, _shipped.fill_function

    def _loaded(self, user: str, loads: Loads, home: object) -> Iterator[tuple[str, Step, Any]]:
        """Each variable that the code is the first to load, how the grid gets it, and its value."""
        shows_less = loads.attributes & _INCOMPLETE
        shows_less |= {"sys.modules"} if (sys, "modules") in loads.variables else set()
        if shows_less and isinstance(home, _Globals):
            raise Refused(
                f"{user} uses {min(shows_less)}, which would lack what is not sent: keep the"
                " choices in a list or a dictionary"
            )
        own = []
        if isinstance(home, _Globals):
            own = [(home, name) for name in (*loads.globals, *_markers(loads.strings, home.names))]
        library = [(it, name) for it, name in loads.variables if not _origins.is_users(it)]
        library += [(builtins, name) for it, name in own if name not in it.names]
        own += [
            (self._home(names_of(it)), name)
            for it, name in loads.variables
            if _origins.is_users(it)
        ]
        for each, name in own:
            value = each.names.get(name, len)
            if name not in each.sent and not _is_the_grids(value):
                is_data = not issubclass(type(value), CODE)
                self._require_more(f"{each.title}.{name}", (id(each.names), name), is_data)
        for module, name in library:
            title = module.__name__
            if (title, name) not in self._of_the_library and self._is_replaced(module, name):
                self._require_more(f"{title}.{name}", (title, name))
        for name in loads.imports:
            self._import(name)
        self.words |= loads.words
        self._attributes |= loads.attributes
        self.strings.update(loads.strings)
        for each, name in own:
            yield from ((*it, each.names.get(name)) for it in self._global(each, name))
        for module, name in library:
            yield from ((*it, None) for it in self._library_variable(module, name))

    def _global(self, home: _Globals, name: str) -> Iterator[tuple[str, Step]]:
        if name in home.sent or name in ("__builtins__", "__path__"):
            return
        home.sent.add(name)
        variable = f"{home.title}.{name}".removeprefix("__main__.")
        if name in home.names:
            value = home.names[name]
            if self._may_send_more:
                self._common.held.search(value)
            self.strings.update([value] if type(value) is str else [])
            self._note_callable(name, value)
            yield variable, Step(Module.set_variable, home, name, value)
        elif "__getattr__" not in home.names or hasattr(builtins, name):
            yield variable, Step(Module.set_absent, home, name)

    def _is_replaced(self, module: ModuleType, name: str) -> bool:
        """Whether the script has put something into that variable of the library's."""
        names = names_of(module)
        if name not in names:
            return False
        value = names[name]
        if module is builtins:
            return not (_is_the_grids(value) and value.__name__ == name)
        return _is_a_patch(value) or name in self._needs.changed_in(module.__name__)

    def _library_variable(self, module: ModuleType, name: str) -> Iterator[tuple[str, Step]]:
        """The grid has its own, unless the script has replaced it."""
        title, names = module.__name__, names_of(module)
        if name not in names or (title, name) in self._of_the_library:
            return
        try:
            self._needs.add(title)
        except Refused:
            return
        value, variable = names[name], f"{title}.{name}"
        self._note_ufunc(value)
        if self._is_replaced(module, name):
            self._common.held.search(value)
            step = Step(_shipped.set_attribute, title, name, value)
        elif issubclass(type(value), ModuleType):
            step = Step(_shipped.reach, value)
        else:
            step = Step(_shipped.require, title, name)
        self._of_the_library.add((title, name))
        yield variable, step

    def _hide_patches(self, module: str) -> None:
        """The library's own code may call what the script has put there."""
        if module in self._searched_for_patches or module not in sys.modules:
            return
        self._searched_for_patches.add(module)
        names = dict(vars(sys.modules[module]))
        for name, kind in list(names.items()) if _origins.is_on_the_grid(module) else ():
            if issubclass(type(kind), type) and _origins.has_a_name(kind):
                names |= {f"{name}.{key}": it for key, it in vars(kind).items() if _is_written(it)}
        constants = [name for name, was_one in self._needs.changed_in(module).items() if was_one]
        for name in [*(name for name, it in names.items() if _is_a_patch(it)), *constants]:
            if (module, name) not in self._of_the_library and name != "_":
                reason = (
                    f"your script has replaced {module}.{name}, which is sent only if the"
                    " function's code names it"
                )
                step = Step(_shipped.set_attribute, module, name, Step(Unsent, reason))
                self._later.append((name, step))

    def _import(self, name: str) -> None:
        """What cannot be sent fails the task at its import."""
        if name in self._imports:
            return
        self._imports.add(name)
        # A module that the script has not imported goes as its file.
        is_in_doubt = self._first and name not in self._first._imports
        is_in_doubt = is_in_doubt and not _origins.is_library(name.partition(".")[0])
        parent, _, last = name.rpartition(".")
        if parent:
            self._import(parent)
        if parent in sys.modules and not _origins.is_library(parent):
            home = self._home(names_of(sys.modules[parent]))
            if home.names.get(last) is not sys.modules.get(name) and name not in sys.modules:
                return
            if home.names.get(last) is sys.modules.get(name):
                self._later += self._global(home, last)
        if isinstance(sys.modules.get(name), ModuleType) and not _origins.is_library(name):
            self._later.append(
                (name, Step(_shipped.reach, self._home(names_of(sys.modules[name]))))
            )
        elif _origins.is_on_the_grid(name) or (self._may_send_more and not is_in_doubt):
            with contextlib.suppress(Refused):
                self._needs.add_import(name)

    def _read_late_modules(self) -> None:
        """The grid imports them, and then runs those of their functions that some code names."""

        def may_run(code: CodeType) -> bool:
            is_function = code.co_flags & inspect.CO_OPTIMIZED and code.co_name.isidentifier()
            first, name = self._first or self, code.co_name
            return not is_function or name in _CONSTRUCTORS or first._is_named(name, first.words)

        count = None
        while count != (count := len(self._needs.late)):
            for path, source in list(self._needs.late.items()):
                names = {"__package__": path.rpartition("/")[0].replace("/", ".")}
                with contextlib.suppress(SyntaxError, ValueError):
                    loads = Loads(compile(source, path, "exec", 0, True), names, {}, may_run)
                    self._later += (it[:2] for it in self._loaded(path, loads, None))

    def _is_named(self, name: str, names: set[str]) -> bool:
        if is_special(name):
            return name in names or bool(self._first)
        return name in names or bool(self.words & _LOOK_UP_METHODS)

    def _class(self, it: type) -> tuple[Any, ...]:
        """Its methods come before its data, which may need them."""
        self._require(it)
        attributes = _classes.attributes(it)
        # The library may call any method of a class that extends one of its own.
        bases = [each for each in it.__mro__ if not self._common.is_definition(each)]
        is_open = any(each.__module__ not in ("builtins", "abc", "typing") for each in bases)
        methods = _classes.methods(it)
        number = self.classes.setdefault(id(it), len(self.classes))
        self._unnamed[id(it)] = it, dict(methods)
        self._common.held.search(attributes, vars(it).get("__dataclass_fields__"))
        steps = []
        if dataclass := _classes.dataclass(it):
            steps.append(Step(_shipped.make_dataclass, it, *dataclass))
        steps += self._first_methods(it) if self._first else []
        overridden = {name for each in bases for name in vars(each)}.difference(_CONSTRUCTORS)
        inherited = [name for name in methods if is_open or name in overridden]
        if not self._first:
            inherited = [
                name for name in inherited if name in _CONSTRUCTORS or not is_special(name)
            ]
        steps += (step for _, step in self._methods(it, inherited))
        steps += (
            self._attribute(it, *each)[1] for each in attributes.items() if each[0] not in methods
        )
        steps += _classes.rest(it)
        self._annotated.append(it)
        # This keeps the attributes' order.
        names = dict.fromkeys(
            (name for name in attributes if not is_special(name)),
            Step(Unsent, f"{it.__qualname__} is used before the grid has all of it"),
        )
        names |= {"__module__": it.__module__, "__qualname__": it.__qualname__}  # type: ignore[dict-item]
        made = number, names, *_classes.empty(it)
        return _shipped.new_class, made, steps, None, None, _shipped.reach

    def _first_methods(self, it: type) -> list[Step]:
        """Those that are named so far, with all that reading a pickle may call."""
        kinds = [self._unnamed[id(each)] for each in it.__mro__ if id(each) in self._unnamed]
        left = [name for each in it.__mro__[:-1] for name in _EARLY if vars(each).get(name)]
        early = set(left)
        for name in left:
            for each in filter(self._common.is_definition, it.__mro__):
                for function in _classes.functions_in(vars(each).get(name)):
                    self._early.add(id(function))
                    left += sorted(Loads.of(function).attributes - early)
                    early.update(left)
        self._attributes |= early
        return [step for kind, _ in kinds for _, step in self._methods(kind)]

    def _methods(self, kind: type, also: Container[str] = ()) -> list[tuple[str, Step]]:
        """Those that code has named since the last call. Only their globals are sent."""
        methods = self._unnamed[id(kind)][1]
        named = [name for name in methods if name in also or self._may_call(kind, name)]
        return [self._attribute(kind, name, methods.pop(name)) for name in named]

    def _may_call(self, kind: type, name: str) -> bool:
        if name in CALLED_BY_WITH:
            return name in self._attributes or bool(self.words & {"ExitStack", *_LOOK_UP_METHODS})
        if name in _CONSTRUCTORS:
            return self._may_construct(kind, name)
        if name == "__new__" and self._may_construct(kind, name):
            return True
        if name == "__call__":
            called = (kinds for held, kinds in self._callables.items() if held in self._called)
            if any(id(kind) in kinds for kinds in called):
                return True
        if name in _CALLED_BY_PICKLE and self._common.has_objects_of(kind):
            return True
        return self._is_named(name, self._attributes)

    def _may_construct(self, kind: type, name: str) -> bool:
        """An object arrives whole, so its constructor counts only if code can make another."""
        words = _FIND_CLASSES | {name} if self._first else set()
        words |= {"replace"} if dataclasses.is_dataclass(kind) else set()
        family = [it for it, _ in self._unnamed.values() if kind in it.__mro__]
        makers = (
            key in ("__reduce__", "__reduce_ex__")
            or (type(it) is classmethod and key in self._attributes)
            for each in family
            for base in filter(self._common.is_definition, each.__mro__)
            for key, it in vars(base).items()
        )
        is_at_hand = id(kind) in self._common.held.found or "__class__" in self._called
        return is_at_hand or bool(self.words & words) or any(makers)

    @staticmethod
    def _attribute(kind: type, name: str, value: Any) -> tuple[str, Step]:
        return f"{kind.__qualname__}.{name}", Step(_shipped.set_variable, kind, name, value)

    def _add_annotations(self, in_full: bool) -> None:
        """They may name classes and packages that the job has no other need for."""

        def sent(kind: Any) -> Any:
            is_at_hand = type(kind) is type and kind.__module__ == "builtins"
            is_at_hand |= type(kind) in ATOMS or id(kind) in self.classes
            return kind if in_full or is_at_hand else _NO_ANNOTATION

        for it in self._annotated:
            variable = f"an annotation of {it.__qualname__}"
            with contextlib.suppress(NameError):
                if kinds := {name: sent(kind) for name, kind in it.__annotations__.items()}:
                    self._later.append((variable, Step(_shipped.set_types, it, kinds)))
            for name, field in vars(it).get("__dataclass_fields__", {}).items():
                self._later.append((variable, Step(_shipped.set_type, it, name, sent(field.type))))
        self._annotated.clear()
