"""Describes a class of the user's. Running its source again could give another class."""

import abc
import enum
import functools
import sys
import typing
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from . import _origins, _shipped
from ._copies import Step, attributes_of

_OF_A_FIELD = "default default_factory init repr hash compare metadata kw_only".split()
_OF_A_CLASS = """annotate annotate_func annotations annotations_cache classdictcell dataclass_fields
dataclass_params dict firstlineno module orig_bases parameters
slotnames slots static_attributes type_params weakref""".split()
_OF_A_TUPLE = ("_make", "_replace", "_asdict")
_NO_DATA = ("__doc__", "__abstractmethods__")
_FIELDS = ("member_descriptor", "getset_descriptor", "_tuplegetter")
_HOMES_OF_INTERFACES = ("_collections_abc", "numbers", "os", "io")


def functions_in(it: Any) -> Iterator[FunctionType]:
    """Those that a class's attribute is or wraps, the outermost first."""
    kind, inner = type(it), []
    if kind is FunctionType:
        yield it
    if issubclass(kind, property):
        inner = [it.fget, it.fset, it.fdel]
    elif issubclass(kind, staticmethod | classmethod):
        inner = [it.__func__]
    elif issubclass(kind, functools.cached_property | functools.singledispatchmethod):
        inner = [it.func]
    elif callable(it) and not issubclass(kind, type):
        inner = [(attributes_of(it) or {}).get("__wrapped__")]
    for each in inner:
        yield from functions_in(each) if each is not None and each is not it else ()


def _is_generated(holder: Any, it: Any) -> bool:
    """As the methods of a dataclass or a named tuple are."""
    *_, inner = None, *functions_in(it)
    if inner is None or inner.__code__.co_filename != "<string>":
        return False
    if "__dataclass_params__" in vars(holder):
        return str(getattr(inner.__code__, "co_qualname", "__create")).startswith("__create")
    return str(inner.__globals__.get("__name__")).startswith("namedtuple_")


def is_special(name: str) -> bool:
    return len(name) > 2 and name[0] == name[-1] == "_"


def attributes(holder: Any) -> dict[str, Any]:
    """Of a class or an enum's member, but for what Python makes, which differs between versions."""
    if typing.is_typeddict(holder):
        return {}
    return {name: it for name, it in vars(holder).items() if _is_attribute(holder, name, it)}


def methods(kind: type) -> dict[str, Any]:
    return {name: it for name, it in attributes(kind).items() if any(functions_in(it))}


def has_data(kind: Any) -> bool:
    """Whether the class is more than its methods."""
    if isinstance(kind, enum.EnumMeta) or {"__dataclass_fields__", "_fields"} & {*vars(kind)}:
        return True
    own = (it for name, it in attributes(kind).items() if name not in _NO_DATA and it is not None)
    return not all(any(functions_in(it)) for it in own)


def _is_attribute(holder: Any, name: str, it: Any) -> bool:
    is_dunder = name[:2] == name[-2:] == "__"
    if (is_dunder and name[2:-2] in _OF_A_CLASS) or _is_generated(holder, it):
        return False
    functions = list(functions_in(it))
    homes = {each.__globals__.get("__name__") for each in functions}
    if any(map(_origins.is_users, functions)):
        return name not in ("__new_member__", "_new_member_")
    if isinstance(holder, enum.Enum | enum.EnumMeta):
        is_member = isinstance(holder, enum.EnumMeta) and name in holder.__members__
        if is_member or (is_special(name) and name != "_value_"):
            return is_dunder and ("functools" in homes or name == "__doc__")
    if is_dunder and vars(holder).get("_is_protocol"):
        return name == "__abstractmethods__"
    if is_dunder:
        return name != "__replace__" and homes.isdisjoint(("typing", "collections"))
    is_tuples = name in _OF_A_TUPLE and "collections" in homes
    return not (name.startswith("_abc_") or is_tuples or type(it).__name__ in _FIELDS)


def rest(it: Any) -> Iterator[Step]:
    """What it has besides its attributes."""
    for name in "__init__", "__new__":
        if _is_generated(it, vars(it).get(name)):
            *_, made = functions_in(vars(it)[name])
            yield Step(_shipped.set_defaults, it, name, (made.__defaults__, made.__kwdefaults__))
    if isinstance(it, abc.ABCMeta):
        yield Step(_shipped.register, it, [(it, each) for each in _registered(it)])
    for home in filter(sys.modules.__contains__, _HOMES_OF_INTERFACES):
        for each in vars(sys.modules[home]).values():
            if isinstance(each, abc.ABCMeta) and it in _registered(each):
                yield Step(_shipped.register, each, [(each, it)])
    members: Any = it.__members__ if isinstance(it, enum.EnumMeta) else {}
    for member in members.values():
        for name, value in attributes(member).items():
            yield Step(_shipped.set_variable, member, name, value)


def _registered(interface: type) -> list[type]:
    kinds = (it() for it in abc._get_dump(interface)[0])  # type: ignore[attr-defined]
    return sorted(filter(None, kinds), key=lambda it: (it.__module__, it.__qualname__))


def empty(it: Any) -> tuple[Any, ...]:
    """The call that makes it without its attributes."""
    names = vars(it)
    if typing.is_typeddict(it):
        make = functools.partial(_shipped.call, total=it.__total__)
        return make, ("typing", "TypedDict", it.__name__, it.__annotations__)
    if "_make" in names and "_fields" in names and tuple in it.__bases__:
        return _shipped.named_tuple, (it.__name__, it._fields)
    given = {name: names[name] for name in ("__slots__", "__orig_bases__") if name in names}
    if names.get("__hash__"):
        given["__hash__"] = _shipped.early_hash
    maker = next(each for each in type(it).__mro__ if not _origins.is_users(each))
    hooked = [
        each
        for each in it.__mro__[1:]
        if "__init_subclass__" in vars(each) and _origins.is_users(each)
    ]
    members = None
    if isinstance(it, enum.EnumMeta):
        members = list(map(_member, names["_member_map_"], names["_member_map_"].values()))
    return _shipped.empty_class, (
        maker,
        type(it),
        it.__name__,
        it.__bases__,
        given,
        hooked,
        members,
    )


def _member(name: str, it: Any) -> tuple[Any, ...]:
    kinds: tuple[Any, ...] = int, float, str, bytes, tuple, object
    base = next(each for each in kinds if isinstance(it, each))
    return name, it._value_, base, () if base is object else base.__getnewargs__(it)


def dataclass(it: Any) -> tuple[Any, ...] | None:
    """What gives it the methods that `dataclass` has generated."""
    names = vars(it)
    if "__dataclass_params__" not in names:
        return None
    chosen = ("init", "repr", "eq", "order", "unsafe_hash", "frozen")
    settings = {name: getattr(it.__dataclass_params__, name) for name in chosen}
    settings["slots"] = "__slots__" in names
    fields = [
        (name, field._field_type.name, {each: getattr(field, each) for each in _OF_A_FIELD})
        for name, field in it.__dataclass_fields__.items()
    ]
    generated = [name for name, each in names.items() if _is_generated(it, each)]
    return fields, settings, generated, hasattr(it, "__post_init__")
