"""Pickles the library's objects where their own pickles are lacking, or differ on the grid."""

import contextvars
import decimal
import functools
import gc
import io
import logging
import pathlib
import random
import struct
import sys
import threading
import types
import typing
import warnings
import weakref
from collections.abc import Callable, Container, Iterator
from typing import Any

from . import _shipped
from ._copies import Step
from .errors import Refused

CACHED = type(functools.cache(len))

_OF_A_CACHE = ("cache_parameters", "__annotations__", "__annotate__", "__type_params__")
_OF_A_DIALECT = """delimiter doublequote escapechar lineterminator quotechar quoting
skipinitialspace strict""".split()
_PRINTING = "precision threshold edgeitems linewidth suppress nanstr infstr sign floatmode".split()


def saved(array: Any) -> bytes:
    """As a .npy file, which every version of NumPy reads."""
    if array.dtype.char in "gG":
        raise Refused("a longdouble has another format on the grid: convert it with astype(float)")
    numpy, out = sys.modules["numpy"], io.BytesIO()
    numpy.save(out, array, allow_pickle=False)
    if array.dtype.names and array.nbytes:
        # A view of some columns has the other columns between its own.
        out.seek(-array.nbytes, io.SEEK_END)
        data = bytearray(array.nbytes)
        order = "F" if array.flags.fnc else "C"
        _shipped.copy_columns(array, numpy.ndarray(array.shape, array.dtype, data, order=order))
        out.write(data)
    return out.getvalue()


def with_flags(it: Any, reduced: Any) -> Any:
    """Adds to how it is pickled that an array is read-only."""
    kind: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    if not issubclass(type(it), kind) or it.flags.writeable:
        return reduced
    parts = it.__reduce_ex__(4) if reduced is NotImplemented else reduced
    make, args, state, items, pairs, fill = (*parts, *[None] * 4)[:6]
    return make, args, (fill, state), items, pairs, _shipped.fill_read_only


def goes_as_plain(array: Any) -> bool:
    """Whether it is pickled as a call on plain arrays."""
    numpy = sys.modules["numpy"]
    is_masked = type(array) is getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)
    return type(array) is numpy.recarray or bool(is_masked and array.dtype.names)


def _call(module: str, name: str, *args: object) -> tuple[Any, ...]:
    return _shipped.call, (module, name, *args)


def _remembered(it: Any) -> list[tuple[tuple[Any, ...], dict[str, Any], Any]]:
    """The calls that a cache answers. Only the collector's view of it shows them."""
    count, settings = it.cache_info().currsize, it.cache_parameters()
    if not count:
        return []
    parts = gc.get_referents(it)
    mark = next(each for each in reversed(parts) if type(each) is object)
    if settings["maxsize"] is None:
        pairs = list(next(each for each in parts if type(each) is dict).items())
    else:
        # The cache's class comes first, and then each entry's key, value and class.
        if not all(isinstance(each, type) for each in parts[: 3 * count + 1 : 3]):
            raise Refused(f"the cache of {it.__name__} cannot be read: call its cache_clear()")
        pairs = [(parts[i], parts[i + 1]) for i in range(1, 3 * count, 3)]
    calls: list[Any] = []
    for key, value in pairs:
        words = key if type(key) is tuple else (key,)
        end = next((i for i, each in enumerate(words) if each is mark), None)
        if end is None:
            calls.append((words[: len(words) // 2] if settings["typed"] else words, {}, value))
        else:
            rest = words[end + 1 :]
            rest = rest[: (len(rest) - end) // 3 * 2] if settings["typed"] else rest
            calls.append((words[:end], dict(zip(rest[::2], rest[1::2], strict=True)), value))
    return calls


def _cache(it: Any) -> tuple[Any, ...]:
    parts = it.__wrapped__, it.cache_parameters(), not it.cache_info().currsize
    own = {name: each for name, each in vars(it).items() if name not in _OF_A_CACHE}
    return _shipped.cached, parts, (_remembered(it), own), None, None, _shipped.fill_cache


def _variable(it: Any) -> tuple[Any, ...]:
    try:
        return functools.partial(_shipped.call, default=it.get()), (*_VARIABLE, it.name)
    except LookupError:
        return _call(*_VARIABLE, it.name)


def _dispatching_method(it: Any) -> tuple[Any, ...]:
    return type(it), (it.func,), {"dispatcher": it.dispatcher}


_VARIABLE = "contextvars", "ContextVar"
_REDUCERS: dict[type, Callable[[Any], tuple[Any, ...]]] = {
    CACHED: _cache,
    staticmethod: lambda it: (staticmethod, (it.__func__,)),
    classmethod: lambda it: (classmethod, (it.__func__,)),
    property: lambda it: (property, (it.fget, it.fset, it.fdel)),
    functools.cached_property: lambda it: (type(it), (it.func,), {"attrname": it.attrname}),
    types.MappingProxyType: lambda it: _call("types", "MappingProxyType", dict(it)),
    type({}.keys()): lambda it: (dict.keys, (dict.fromkeys(it),)),
    type({}.values()): lambda it: (dict.values, (dict(enumerate(it)),)),
    type({}.items()): lambda it: (dict.items, (dict(it.mapping),)),
    type(threading.Lock()): lambda it: _call("threading", "Lock"),
    type(threading.RLock()): lambda it: _call("threading", "RLock"),
    threading.local: lambda it: (type(it), (), vars(it), None, None, _shipped.fill_object),
    contextvars.ContextVar: _variable,
    struct.Struct: lambda it: _call("struct", "Struct", it.format),
    weakref.WeakKeyDictionary: lambda it: (type(it), (), None, None, iter(list(it.items()))),
    weakref.WeakValueDictionary: lambda it: (type(it), (), None, None, iter(list(it.items()))),
    logging.Logger: lambda it: (_shipped.logger, (it.name, it.getEffectiveLevel())),
    logging.RootLogger: lambda it: (_shipped.logger, (None, it.level)),
    functools.singledispatchmethod: _dispatching_method,
    typing.TypeVar: lambda it: _call("typing", "TypeVar", it.__name__),
    typing.ParamSpec: lambda it: _call("typing", "ParamSpec", it.__name__),
    typing.NewType: lambda it: _call("typing", "NewType", it.__name__, it.__supertype__),
    typing.ForwardRef: lambda it: _call("typing", "ForwardRef", it.__forward_arg__),
    type(pathlib.Path()): lambda it: _call("pathlib", "Path", it.as_posix()),
    pathlib.PurePosixPath: lambda it: _call("pathlib", "PurePosixPath", str(it)),
}

# The modules whose objects, such as os.environ and dataclasses.MISSING, go by their names.
_HOMES = "sys", "os", "random", "dataclasses", "numpy", "numpy.random.mtrand"
_NAMED = (int, float, str, tuple, type, types.FunctionType, types.BuiltinFunctionType)


def named() -> dict[int, tuple[Any, ...]]:
    """By their IDs."""
    return {
        id(it): (_shipped.attribute, (module, name))
        for module in _HOMES
        for name, it in reversed(getattr(sys.modules.get(module), "__dict__", {}).items())
        if not isinstance(it, _NAMED) and (module != "sys" or name.startswith("std"))
        if not callable(it) or module == "numpy" and name == getattr(it, "__name__", None)
    }


def reduced(it: Any) -> Any:
    kind = type(it)
    if kind in _REDUCERS:
        return _REDUCERS[kind](it)
    return _of_numpy(it) if str(kind.__module__).startswith("numpy") else NotImplemented


def _of_numpy(it: Any) -> Any:
    """NumPy's own pickles name modules that the grid's version lacks."""
    numpy = sys.modules["numpy"]
    if type(it) is numpy.ndarray and not it.flags.forc:
        # The order of its axes in memory decides that of ravel("K") and nditer.
        axes = sorted(range(it.ndim), key=lambda axis: -abs(it.strides[axis]))
        if axes != sorted(axes) and not it.dtype.hasobject:
            whole = Step(_shipped.array, saved(it.transpose(axes)), False)
            return numpy.ndarray.transpose, (whole, [*map(axes.index, range(it.ndim))])
    if (type(it) is numpy.ndarray or isinstance(it, numpy.generic)) and not it.dtype.hasobject:
        return _shipped.array, (saved(it), isinstance(it, numpy.generic))
    if type(it) is numpy.recarray:
        return numpy.ndarray.view, (numpy.asarray(it), numpy.recarray)
    if type(it) is numpy.ma.MaskedArray and it.dtype.names:
        make = functools.partial(_shipped.call, fill_value=it.fill_value, hard_mask=it.hardmask)
        return make, ("numpy.ma", "MaskedArray", it.data, it.mask)
    if isinstance(it, numpy.ufunc):
        raise Refused(f"the grid lacks the ufunc {it.__name__}: use NumPy's own, or a function")
    if type(it) is numpy.finfo:
        return _call("numpy", "finfo", it.dtype.name)
    if type(it) is numpy.vectorize:
        return type(it), (it.pyfunc, it.otypes, None, it.excluded, it.cache, it.signature)
    if type(it) is numpy.random.Generator:
        return _call("numpy.random", "Generator", it.bit_generator)
    if isinstance(it, numpy.random.BitGenerator):
        return _shipped.bits, (it.state, getattr(it._seed_seq, "state", None))
    if isinstance(it, numpy.random.SeedSequence):
        return _shipped.seeds, (it.state,)
    if type(it) is numpy.random.RandomState:
        return type(it), (0,), it.get_state(legacy=False)
    return NotImplemented


def is_generator(it: object) -> bool:
    """Whether using it changes which numbers it gives next."""
    numpys: Any = sys.modules.get("numpy.random")
    kinds = (numpys.BitGenerator, numpys.RandomState, numpys.SeedSequence) if numpys else ()
    return issubclass(type(it), (random.Random, *kinds))


def settings(modules: Container[str], classes: Container[int]) -> Iterator[Step]:
    """They give the grid's library the script's settings, for those modules and classes' IDs."""

    def is_there(kind: type) -> bool:
        top = kind.__module__.partition(".")[0]
        return top == "builtins" or id(kind) in classes or top in modules

    yield Step(decimal.setcontext, decimal.getcontext())
    if hasattr(sys, "get_int_max_str_digits"):
        yield Step(sys.set_int_max_str_digits, sys.get_int_max_str_digits())
    if any(action == "error" for action, *_ in warnings.filters):
        filters = [it for it in warnings.filters if is_there(it[2])]
        yield Step(_shipped.set_filters, filters)
    if "mpmath" in modules:
        yield Step(_shipped.set_attribute, "mpmath", "mp.prec", sys.modules["mpmath"].mp.prec)
    if "calendar" in modules:
        day = int(sys.modules["calendar"].firstweekday())
        yield Step(_shipped.call, "calendar", "setfirstweekday", day)
    if "csv" in modules or "_csv" in modules:
        yield Step(_shipped.call, "csv", "field_size_limit", sys.modules["_csv"].field_size_limit())
        for name in sys.modules["_csv"].list_dialects():
            dialect = sys.modules["_csv"].get_dialect(name)
            parts = {each: getattr(dialect, each) for each in _OF_A_DIALECT}
            yield Step(functools.partial(_shipped.call, **parts), "csv", "register_dialect", name)
    if "numpy" in modules and (numpy := sys.modules.get("numpy")):
        if {"raise", "call"} & {*numpy.geterr().values()}:
            raise Refused(
                "NumPy cannot notice floating-point errors on the grid, as numpy.seterr has asked:"
                " set them to 'warn', and test with numpy.isfinite"
            )
        options = numpy.get_printoptions()
        chosen = {name: options[name] for name in (*_PRINTING, "formatter")}
        yield Step(functools.partial(_shipped.call, **chosen), "numpy", "set_printoptions")
