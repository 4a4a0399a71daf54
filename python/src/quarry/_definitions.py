"""Finds the source of a function or a class, and the globals that it uses."""

import __future__

import ast
import dis
import inspect
import linecache
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from ._shipped import Source
from .errors import Refused

# Whether a compiler emits these depends on what else the file has.
_VARYING = {"PUSH_NULL", "EXTENDED_ARG", "NOP"}
_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}


def _nodes(file: str, names: dict[str, Any]) -> Iterator[tuple[Any, list[str]]]:
    lines = linecache.getlines(file, names)
    try:
        yield from ((node, lines) for node in ast.walk(ast.parse("".join(lines))))
    except (SyntaxError, ValueError):
        return


def _first_line(node: Any) -> int:
    return min(it.lineno for it in (node, *getattr(node, "decorator_list", ())))  # type: ignore[no-any-return]


def _source(file: str, node: Any, lines: list[str], first: int, flags: int) -> Source:
    # Columns count bytes.
    part = [line.encode() for line in lines[first - 1 : node.end_lineno]]
    part[-1] = part[-1][: node.end_col_offset]
    return Source(file, first, node.col_offset, b"".join(part)[node.col_offset :].decode(), flags)


def _spelled(constant: object) -> object:
    """1, 1.0 and True are equal, and so are 0.0 and -0.0."""
    return set(map(repr, constant)) if isinstance(constant, frozenset) else repr(constant)


def _instructions(code: CodeType) -> list[object]:
    def argument(it: dis.Instruction) -> object:
        if isinstance(it.argval, CodeType):
            return _instructions(it.argval)
        is_place = it.opcode in dis.hasjrel or it.opcode in dis.hasjabs
        return None if is_place or "<locals>" in str(it.argval) else _spelled(it.argval)

    return [
        (it.opname.replace("LOAD_METHOD", "LOAD_ATTR"), argument(it))
        for it in dis.get_instructions(code)
        if it.opname not in _VARYING
    ]


def of_function(function: FunctionType) -> Source:
    """Without its decorators. It compiles to the function's code, so it is not stale."""
    code = function.__code__
    flags = code.co_flags & __future__.annotations.compiler_flag
    for node, lines in _nodes(code.co_filename, function.__globals__):
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda)
        if is_function and _first_line(node) == code.co_firstlineno:
            source = _source(code.co_filename, node, lines, node.lineno, flags)
            if _instructions(source.compile(code.co_freevars)) == _instructions(code):
                return source
    raise _lacks_source(function.__qualname__)


def function_in(attribute: Any) -> Any:
    """The function of a class's property, static method or class method."""
    if type(attribute) is property:
        return attribute.fget
    return getattr(attribute, "__func__", attribute)


def _methods(kind: type) -> list[CodeType]:
    """Those that its own definition has."""
    functions = map(function_in, vars(kind).values())
    return [
        it.__code__
        for it in (inspect.unwrap(it) for it in functions if isinstance(it, FunctionType))
        if isinstance(it, FunctionType)
        and it.__qualname__.startswith(f"{kind.__qualname__}.")
        and it.__globals__ is vars(sys.modules[kind.__module__])
        and it.__code__.co_filename != "<string>"
    ]


def _scopes(outer: CodeType, prefix: str = "") -> Iterator[tuple[str, CodeType, CodeType]]:
    """The qualified name and code of each definition, and the code around it."""
    for code in outer.co_consts:
        if isinstance(code, CodeType):
            name = prefix + code.co_name
            yield name, code, outer
            is_function = code.co_flags & inspect.CO_OPTIMIZED
            yield from _scopes(code, f"{name}.<locals>." if is_function else f"{name}.")


def _has(body: CodeType, method: CodeType) -> bool:
    return any(
        it.co_firstlineno == method.co_firstlineno and _instructions(it) == _instructions(method)
        for it in all_code(body)
    )


def _definitions_of(kind: type, file: str) -> Iterator[tuple[Source, CodeType]]:
    """Those with its name and its methods, each with the code around it."""
    names = vars(sys.modules[kind.__module__])
    is_lazy = names.get("annotations") is __future__.annotations
    flags = __future__.annotations.compiler_flag if is_lazy else 0
    for node, lines in _nodes(file, names):
        if isinstance(node, ast.ClassDef) and node.name == kind.__name__:
            first = _first_line(node)
            whole = compile(
                "".join(lines), file, "exec", flags | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True
            )
            for name, body, outer in _scopes(whole):
                is_it = (name, body.co_firstlineno) == (kind.__qualname__, first)
                if is_it and all(_has(body, it) for it in _methods(kind)):
                    yield _source(file, node, lines, first, flags), outer


def of_class(kind: type) -> Source:
    """From the file that has its methods. A notebook's class with none is in the latest cell."""
    names = vars(sys.modules[kind.__module__])
    files = [it.co_filename for it in _methods(kind)]
    if "__file__" in names:
        files.append(names["__file__"])
    else:
        files += (
            it for it in reversed(list(linecache.cache)) if "ipykernel" in it or it[:1] == "<"
        )
    for file in files:
        found = list(_definitions_of(kind, file))
        if len({source.text for source, _ in found}) > 1:
            raise Refused(f"{file} defines {kind.__qualname__} more than once: rename all but one")
        if found:
            _require_no_variables(kind, *found[0])
            return found[0][0]
    raise _lacks_source(kind.__qualname__)


def _require_no_variables(kind: type, source: Source, outer: CodeType) -> None:
    """The grid defines a class at the top, where a global could pass for a function's variable."""
    if "<locals>" not in kind.__qualname__:
        return
    variables = dict.fromkeys([*outer.co_varnames, *outer.co_cellvars, *outer.co_freevars])
    if kind.__name__ not in vars(sys.modules[kind.__module__]):
        variables.pop(kind.__name__, None)
    for name in globals_used(source.compile(), variables):
        raise Refused(
            f"the class {kind.__name__} uses the variable {name} of the function around it: define"
            " the class outside that function, and give it the value as an attribute"
        )


def _lacks_source(name: str) -> Refused:
    return Refused(
        f"{name} goes to the grid as its source, which is missing or has changed since it was"
        " defined: define it in a file or a notebook's cell, and run that again"
    )


def all_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from all_code(each)


def globals_used(code: CodeType, names: dict[str, Any], at_once: bool = False) -> dict[str, Any]:
    """With `at_once`, only those that a class needs as it is defined."""
    return {
        it.argval: names[it.argval]
        for each in all_code(code)
        for it in dis.get_instructions(each)
        if it.opname in _LOADS and it.argval in names and not it.argval.startswith("__")
        if not at_once or it.opname != "LOAD_GLOBAL" or each.co_name == "__annotate__"
    }


def imports(code: CodeType) -> Iterator[str]:
    """The packages that it imports as it runs."""
    for each in all_code(code):
        for it in dis.get_instructions(each):
            if it.opname == "IMPORT_NAME" and it.argval:
                yield it.argval.partition(".")[0]
