"""Describes a class that no import makes. Running its source again could give another class."""

import dataclasses
import enum
import typing
from typing import Any

from . import _settings, _shipped

_OF_A_FIELD = "default default_factory init repr hash compare metadata kw_only".split()


def empty(it: Any) -> tuple[Any, ...]:
    """The call that makes it without its attributes."""
    names = vars(it)
    if typing.is_typeddict(it):
        return _shipped.call, ("typing", "TypedDict", it.__name__, it.__annotations__)
    if "_make" in names and it.__bases__ == (tuple,):
        return _shipped.named_tuple, (it.__name__, it._fields)
    given = {name: names[name] for name in ("__slots__", "__orig_bases__") if name in names}
    if names.get("__hash__"):
        given["__hash__"] = _shipped.early_hash
    maker = next(each for each in type(it).__mro__ if not _settings.is_users(each))
    hooked = [
        each
        for each in it.__mro__[1:]
        if "__init_subclass__" in vars(each) and _settings.is_users(each)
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
    generated = [name for name, each in names.items() if _settings.is_generated(each)]
    return fields, settings, generated, hasattr(it, "__post_init__")


def types_in(it: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    """Its annotations, and the types of its fields."""
    fields = it.__dataclass_fields__ if dataclasses.is_dataclass(it) else {}
    return dict(it.__annotations__), {name: field.type for name, field in fields.items()}
