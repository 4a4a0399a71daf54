"""Collects the pure Python that a job needs beside its own file."""

import ast
import importlib.util
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from .errors import Refused

_LIBRARY = os.path.dirname(os.__file__)
_COMPILED = (".so", ".pyd", ".dylib")


def is_on_the_grid(module: str) -> bool:
    top = module.partition(".")[0]
    return top in sys.stdlib_module_names or top in ("numpy", "quarry")


def require_no_namesake(top: str) -> None:
    """The grid would take the standard library's module for the user's of that name."""
    file = getattr(sys.modules.get(top), "__file__", None) if top in sys.stdlib_module_names else ""
    if file and file.endswith(".py") and not file.startswith(_LIBRARY) and "-packages" not in file:
        raise Refused(f"{file} has the name of a module of the standard library: rename it")


def visible(folder: Path, in_package: bool = False) -> Iterator[Path]:
    """Sources, and within a package its data too."""
    in_package = in_package or (folder / "__init__.py").exists()
    for path in sorted(folder.iterdir()):
        if path.name.startswith(".") or path.name == "__pycache__":
            continue
        if path.is_dir() and not (path / "pyvenv.cfg").exists():
            yield from visible(path, in_package)
        elif path.is_file() and (in_package or path.suffix == ".py"):
            yield path


def imports(source: str | bytes) -> Iterator[str]:
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (it.name.partition(".")[0] for it in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield node.module.partition(".")[0]


def beside(job: Path) -> Callable[[str], Path | None]:
    def find(name: str) -> Path | None:
        places = (job.parent / name, job.parent / f"{name}.py")
        return next((it for it in places if it.exists() and name not in ("numpy", "quarry")), None)

    return find


def installed(name: str) -> Path | None:
    """None for what the grid has, what is compiled, and installed packages that are not in use."""
    require_no_namesake(name)
    if is_on_the_grid(name) or name == "__main__":
        return None
    spec = importlib.util.find_spec(name)
    place = spec and next(iter(spec.submodule_search_locations or ()), spec.origin)
    if not place or not os.path.exists(place):
        return None
    path = Path(place)
    if name not in sys.modules and {"site-packages", "dist-packages"} & {*path.parts}:
        return None
    files = visible(path, in_package=True) if path.is_dir() else [path]
    return None if any(it.suffix in _COMPILED for it in files) else path


def collect(names: Iterable[str], find: Callable[[str], Path | None]) -> dict[str, bytes]:
    """The files of those modules and of all that they import, by their paths in the job."""
    files: dict[str, bytes] = {}
    left, seen = list(names), set()
    while left:
        name = left.pop()
        place = None if name in seen else find(name)
        seen.add(name)
        if place is None:
            continue
        for file in visible(place) if place.is_dir() else [place]:
            path = file.relative_to(place.parent)
            if "tests" not in path.parts[1:-1]:
                content = files[path.as_posix()] = file.read_bytes()
                left += imports(content) if file.suffix == ".py" else ()
    return dict(sorted(files.items()))
