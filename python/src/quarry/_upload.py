"""Turns a job's files and arguments into the body of a submission."""

import base64
import codecs
import json
import os
import reprlib
import zipfile
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future
from decimal import Decimal
from numbers import Number
from pathlib import Path
from urllib.parse import unquote

from . import _modules
from ._folders import StrPath
from ._functions import FunctionJob
from ._inputs import Body
from .errors import Refused

_MAX_CODE_BYTES = 75 << 20
_ROUNDED_IN_PRINT = 2**53


def is_python(job: object) -> bool:
    if not isinstance(job, str | os.PathLike):
        return callable(job)
    path = Path(job)
    has_others = path.is_dir() and any(it.suffix in (".java", ".jar") for it in path.iterdir())
    return path.suffix == ".py" or ((path / "main.py").exists() and not has_others)


def _python(job: Path) -> dict[str, bytes]:
    """The file with the root task comes first."""
    if job.is_dir():
        paths = [job / "main.py", *_modules.visible(job)]
        return {it.relative_to(job).as_posix(): it.read_bytes() for it in paths}
    source = job.read_bytes()
    return {job.name: source, **_modules.collect(_modules.imports(source), _modules.beside(job))}


def body(
    job: StrPath | FunctionJob | None, args: Sequence[object], settings: Mapping[str, object]
) -> Body:
    """Reads the code now, and gives the body once it is told the inputs."""
    python: dict[str, bytes] = {}
    if isinstance(job, FunctionJob):
        python, job = job.files(), None
    elif job is not None and is_python(job):
        python = _python(Path(job))
    code = {} if job is None or python else _code(Path(job))
    size = sum(path.stat().st_size for path in code.values()) + sum(map(len, python.values()))
    if size > _MAX_CODE_BYTES:
        raise Refused("the job's code takes more than 75 MiB; give data in `inputs`")
    submission: dict[str, object] = {
        **({"python": {key: _base64(it) for key, it in python.items()}} if python else {}),
        "sources": {key: _text(path) for key, path in code.items() if path.suffix == ".java"},
        "jars": {key: _base64(p.read_bytes()) for key, p in code.items() if p.suffix == ".jar"},
        "args": [word(arg) for arg in args],
        **{key: value for key, value in settings.items() if value is not None},
    }
    if job is not None and Path(job).is_dir():
        submission["folder"] = Path(os.path.abspath(job)).name
    elif job is not None and Path(job).suffix == ".wasm":
        submission["module"] = {key: _base64(path.read_bytes()) for key, path in code.items()}
    return lambda inputs: json.dumps({**submission, **inputs}).encode()


def _code(job: Path) -> dict[str, Path]:
    """The files to send, by their paths in the submission."""
    if job.is_dir():
        return {path.relative_to(job).as_posix(): path for path in sorted(_visible_code(job))}
    if job.suffix in (".java", ".wasm"):
        return {job.name: job}
    if job.suffix == ".jar":
        return _with_libraries(job)
    if job.suffix in (".c", ".cc", ".cpp", ".cxx", ".rs"):
        raise Refused(f"compile it first: quarry build {job} --output {job.with_suffix('.wasm')}")
    raise Refused(
        f"{job} is not a job: give a .java or .py file, a folder of them, a .jar or a .wasm"
    )


def _visible_code(folder: Path) -> Iterator[Path]:
    """Notebooks, editors and macOS keep hidden copies of sources."""
    for parent, folders, names in os.walk(folder):
        folders[:] = [name for name in folders if not name.startswith(".")]
        paths = (Path(parent, name) for name in names if not name.startswith("."))
        yield from (path for path in paths if path.suffix in (".java", ".jar") and path.is_file())


def _with_libraries(jar: Path) -> dict[str, Path]:
    """The paths start at the highest folder that the Class-Path climbs to, so it stays true."""
    libraries = _libraries(jar)
    for library in libraries:
        if os.path.isabs(library):
            raise Refused(f"{jar} must name {library} by a relative path in its Class-Path")
    files = [jar.parent.resolve() / name for name in (jar.name, *libraries)]
    places = [Path(os.path.normpath(file)) for file in files]
    climbs = max((Path(os.path.normpath(name)).parts.count("..") for name in libraries), default=0)
    top = os.path.normpath(places[0].parent.joinpath(*[".."] * climbs))
    return {
        place.relative_to(top).as_posix(): file for place, file in zip(places, files, strict=True)
    }


def _libraries(jar: Path) -> list[str]:
    try:
        with zipfile.ZipFile(jar) as archive:
            manifest = archive.read("META-INF/MANIFEST.MF")
    except (zipfile.BadZipFile, KeyError) as error:
        raise Refused(f"{jar} is not a jar with a manifest: {error}") from None
    # A line that starts with a space continues the one before.
    for line in manifest.replace(b"\r", b"").replace(b"\n ", b"").decode().splitlines():
        key, _, urls = line.partition(":")
        if key.lower() == "class-path":
            return [Path(unquote(url)).as_posix() for url in urls.split() if url not in (".", "./")]
    return []


def _text(source: Path) -> str:
    data = source.read_bytes()
    is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return data.decode("utf-16" if is_wide else "utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise Refused(f"{source} is not UTF-8 text at line {line}: save it as UTF-8") from None


def _base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def word(value: object) -> float | dict[str, str]:
    """An argument with its type, which picks among constructors."""
    text, value = argument(value), plain(value)
    if isinstance(value, list | tuple):
        are_text = {isinstance(item, str | os.PathLike) for item in value}
        if len(are_text) > 1:
            raise TypeError(f"a list has either texts or numbers, unlike {reprlib.repr(value)}")
        return {"texts" if True in are_text else "list": text}
    if isinstance(value, str | os.PathLike):
        return {"text": text}
    if isinstance(value, int | float) and abs(value) < _ROUNDED_IN_PRINT:
        return value
    return {"decimal" if isinstance(value, Decimal) else "number": text}


def argument(value: object) -> str:
    """As it would be typed after `--` on the command line."""
    value = plain(value)
    if isinstance(value, float) and value.is_integer() and abs(value) >= _ROUNDED_IN_PRINT:
        return f"{int(value)}.0"
    if isinstance(value, bool | float):
        return json.dumps(value)
    if isinstance(value, int):
        # str() refuses an integer of more than 4,300 digits.
        return str(Decimal(value))
    if isinstance(value, list | tuple):
        return ",".join(map(_item, value))
    if isinstance(value, str):
        # An enum that is a string prints as its class and name.
        return str.__str__(value)
    if isinstance(value, Number):
        return str(value)
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    # What any other object prints is a description of it, which may leave any part out.
    advice = "; pass its result(), or its id" if isinstance(value, Future) else ""
    raise TypeError(
        f"a job's argument is a number, a string or a flat list, and not {value!r}{advice}"
    )


def plain(value: object) -> object:
    """NumPy prints its numbers rounded, and its arrays without commas."""
    return value.tolist() if hasattr(value, "tolist") else value


def _item(value: object) -> str:
    """The peer splits a list at its commas and strips the items, which must not change them."""
    text = argument(value)
    if isinstance(plain(value), list | tuple) or "," in text or not text or text != text.strip():
        raise Refused(
            f"{value!r} cannot be an item of a list argument, which takes no lists, commas,"
            " empty text or outer spaces; pass such data in `inputs`"
        )
    return text
