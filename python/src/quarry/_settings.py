"""What the user's own modules hold. The grid imports them anew, but only for their code."""

import abc
import enum
import functools
import os
import sys
from collections.abc import Iterator
from importlib.machinery import SourceFileLoader
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from . import _definitions, _modules, _shipped

_OF_IMPORT = """builtins cached doc file loader name package path spec annotations annotate
conditional_annotations warningregistry""".split()
_OF_A_CLASS = """annotate annotate_func annotations annotations_cache classdictcell dataclass_fields
dataclass_params dict firstlineno module orig_bases parameters
replace slotnames slots static_attributes type_params weakref""".split()
_OF_A_TUPLE = ("_make", "_replace", "_asdict")
_FIELDS = ("member_descriptor", "getset_descriptor", "_tuplegetter")


def is_own(module: object) -> bool:
    """Whether it names a module that is neither the script nor an installed package's."""
    if not isinstance(module, str) or module == "__main__" or _modules.is_on_the_grid(module):
        return False
    names = getattr(sys.modules.get(module), "__dict__", {})
    place = names.get("__file__") or next(iter(names.get("__path__", ())), None)
    return place is not None and "-packages" not in place


def is_users(it: Any) -> bool:
    """Whether the script or one of its own modules has that function's or class's code."""
    module = it.__globals__.get("__name__") if isinstance(it, FunctionType) else it.__module__
    return module == "__main__" or is_own(module)


def _is_written(it: Any) -> bool:
    return isinstance(it, FunctionType) and is_users(it) and it.__code__.co_filename != "<string>"


def is_generated(it: Any) -> bool:
    """As a dataclass's `__init__` is."""
    *_, inner = _shipped.layers(it)
    return isinstance(inner, FunctionType) and inner.__code__.co_filename == "<string>"


def own_among(files: dict[str, bytes]) -> list[str]:
    paths = (it.removesuffix(".py").removesuffix("/__init__") for it in files if it[-3:] == ".py")
    return sorted(filter(is_own, (it.replace("/", ".") for it in paths)))


def folders(modules: list[str]) -> list[str]:
    """Those that have the script and these modules, in both spellings if there are links."""
    found = set()
    for name in ("__main__", *(it for it in modules if "." not in it)):
        names = vars(sys.modules[name])
        for place in filter(None, names.get("__path__") or [names.get("__file__")]):
            found |= {os.path.dirname(it(place)) for it in (os.path.abspath, os.path.realpath)}
    return sorted(it.replace("\\", "/") for it in found if os.path.dirname(it) != it)


def is_harmless(name: str, it: object) -> bool:
    """Whether a module's variable is sent even if no code names it."""
    return name[:2] == name[-2:] == "__" or issubclass(type(it), ModuleType | bool) or it is None


@functools.lru_cache(64)
def _code_in(source: bytes) -> frozenset[CodeType]:
    return frozenset(_definitions.all_code(compile(source, "", "exec", dont_inherit=True)))


def _is_stale(it: FunctionType) -> bool:
    loader = it.__globals__.get("__loader__")
    if type(loader) is not SourceFileLoader or loader.path != it.__code__.co_filename:
        return False
    return it.__code__ not in _code_in(loader.get_data(loader.path))


def place_of(it: Any) -> tuple[str, str, object] | None:
    """Where an import of one of the user's modules leaves that function or class, and its mark."""
    module = it.__module__
    if not is_own(module):
        return None
    names = vars(sys.modules[module])
    is_named = any(it is each for each in _shipped.layers(_shipped.named(names, it.__qualname__)))
    if isinstance(it, type):
        aliases = (name for name, each in names.items() if each is it)
        name = it.__qualname__ if is_named else next(aliases, None)
        return (module, name, _shipped.mark_of(it, False)) if name else None
    is_scripts = it.__globals__.get("__name__") == "__main__"
    if not is_named or is_scripts or (_is_written(it) and _is_stale(it)):
        return None
    return module, it.__qualname__, _shipped.mark_of(it, _is_written(it))


def name_of(holder: Any) -> str:
    if isinstance(holder, ModuleType):
        return holder.__name__
    if isinstance(holder, enum.Enum):
        return f"{name_of(type(holder))}.{holder.name}"
    return f"{holder.__module__}.{holder.__qualname__}"


def of(holder: Any) -> Iterator[tuple[Any, str, Any]]:
    """How the grid sets each part of a module, class, enum's member or function, and to what."""
    if isinstance(holder, FunctionType):
        yield from _of_function(holder)
        return
    if isinstance(holder, ModuleType) and not is_own(holder.__name__):
        yield from (
            (setattr, name, it) for name, it in list(vars(holder).items()) if _is_written(it)
        )
        return
    for name, it in list(vars(holder).items()):
        if _is_variable(holder, name, it):
            yield _shipped.set_variable, name, it
    if not isinstance(holder, enum.Enum):
        yield _shipped.keep_only, "", list(vars(holder))
    if isinstance(holder, type):
        yield _shipped.reach, "", [it for it in (*holder.__bases__, type(holder)) if is_users(it)]
        fields = vars(holder).get("__dataclass_fields__", {})
        yield _shipped.reach, "", [it.default_factory for it in fields.values()]
        for name in "__init__", "__new__":
            made, *_ = reversed([*_shipped.layers(vars(holder).get(name))])
            if is_generated(made):
                yield _shipped.set_defaults, name, (made.__defaults__, made.__kwdefaults__)
    if isinstance(holder, abc.ABCMeta):
        kinds = (it() for it in abc._get_dump(holder)[0])  # type: ignore[attr-defined]
        yield _shipped.register, "", [(holder, it) for it in kinds if it]
    if isinstance(holder, enum.EnumMeta):
        yield _shipped.reach, "", list(holder.__members__.values())


def _is_variable(holder: Any, name: str, it: Any) -> bool:
    """As opposed to what Python has made, which differs between its versions."""
    is_special = name[:2] == name[-2:] == "__"
    if isinstance(holder, ModuleType):
        return not (is_special and name[2:-2] in _OF_IMPORT)
    functions = [each for each in _shipped.layers(it) if isinstance(each, FunctionType)]
    if any(map(_is_written, functions)):
        return name not in ("__new_member__", "_new_member_") and name[2:-2] not in _OF_A_CLASS
    if isinstance(holder, enum.Enum | enum.EnumMeta):
        is_member = isinstance(holder, enum.EnumMeta) and name in holder.__members__
        if is_member or (name[0] == name[-1] == "_" and name != "_value_"):
            return is_special and any(each.__module__ == "functools" for each in functions)
    if is_special and vars(holder).get("_is_protocol"):
        return name == "__abstractmethods__"
    if is_special:
        is_pythons = any(each.__module__ in ("typing", "collections") for each in functions)
        return not (is_pythons or is_generated(it) or name[2:-2] in _OF_A_CLASS)
    is_tuples = name in _OF_A_TUPLE and issubclass(holder, tuple)
    return not (name.startswith("_abc_") or is_tuples or type(it).__name__ in _FIELDS)


def _of_function(it: FunctionType) -> Iterator[tuple[Any, str, Any]]:
    yield _shipped.reach, "", (sys.modules[it.__module__], *_shipped.layers(it))
    if not is_users(it):
        if hasattr(it, "dispatch"):
            yield _shipped.register, "registry", list(it.registry.items())  # type: ignore[attr-defined]
        return
    yield _shipped.reach, "", sys.modules[it.__globals__["__name__"]]
    for name in "__name__", "__defaults__", "__kwdefaults__", "__dict__":
        yield setattr, name, getattr(it, name)
    if _is_written(it):
        for name, cell in zip(it.__code__.co_freevars, it.__closure__ or (), strict=True):
            if cell != CellType():
                yield _shipped.set_cell, name, cell.cell_contents
