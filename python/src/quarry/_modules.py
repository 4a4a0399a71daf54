"""Collects the pure Python that a job needs beside its own file."""

import ast
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from . import _origins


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
    """An installed package that is in use, if it is pure Python and the grid lacks it."""
    place = _origins.place_of(name)
    if _origins.is_on_the_grid(name) or place is None or not _origins.is_installed(place):
        return None
    path = Path(place)
    files = visible(path, in_package=True) if path.is_dir() else [path]
    return None if any(it.suffix in _origins.COMPILED for it in files) else path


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
