"""The inputs that paths name."""

import logging
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

StrPath = str | os.PathLike[str]

# What Linux, macOS or Windows hides, as for the command's --input.
_HIDDEN = re.compile(r"(?is)\..*|~\$.*|thumbs\.db|desktop\.ini|icon\r")
_NAMES_SHOWN = 5


def named(paths: StrPath | Iterable[StrPath]) -> Iterator[tuple[str, Path]]:
    """A file by its own name, and a folder's visible files by their paths within it."""
    for path in map(Path, [paths] if isinstance(paths, str | os.PathLike) else paths):
        yield from _visible(path) if path.is_dir() else [(path.name, path)]


def _visible(folder: Path) -> Iterator[tuple[str, Path]]:
    def fail(error: OSError) -> None:
        raise error

    skipped: list[str] = []
    for parent, folders, names in os.walk(folder, onerror=fail, followlinks=True):
        prefix = "".join(f"{part}/" for part in Path(parent).relative_to(folder).parts)
        skipped += (prefix + name for name in (*folders, *names) if _HIDDEN.fullmatch(name))
        folders[:] = (name for name in folders if not _HIDDEN.fullmatch(name))
        yield from ((prefix + it, Path(parent, it)) for it in names if not _HIDDEN.fullmatch(it))
    if skipped:
        more = len(skipped) - _NAMES_SHOWN
        logging.getLogger("quarry").warning(
            "These hidden files and folders of %s are no inputs: %s%s. A dictionary of names and"
            " paths takes any file.",
            folder,
            ", ".join(sorted(skipped)[:_NAMES_SHOWN]),
            f" and {more} more" if more > 0 else "",
        )
