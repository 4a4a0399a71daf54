"""The files and modules that a function's job needs, besides the code that is pickled."""

import functools
import importlib.util
import os
import sys
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from . import _copies, _modules, _origins, _packages, _shipped
from ._copies import Step
from .errors import Refused

# In place of the files of the user's own packages, which may hold secrets.
_NOT_SENT = b"from quarry._script import refuse_import\n\nrefuse_import(__name__)\n"

# Their shell holds all the notebook's variables, and the text of its cells.
_OF_A_NOTEBOOK = ("IPython", "ipykernel")

# These differ in each process, and what they hold of the script has its own rules.
_OF_THE_PROCESS = ("sys", "builtins", "posix", "nt", "quarry")


def _spec_of(name: str) -> ModuleSpec | None:
    """It imports nothing."""
    parent = name.rpartition(".")[0]
    if not parent:
        return importlib.util.find_spec(name)
    if parent in sys.modules:
        path = getattr(sys.modules[parent], "__path__", None)
    else:
        path = (spec := _spec_of(parent)) and spec.submodule_search_locations
    return PathFinder.find_spec(name, list(path)) if path else None


def _is_shared_state(it: Any) -> bool:
    """Whether a copy of a package's variable would be another thing."""
    kind = type(it)
    if issubclass(kind, ModuleType):
        return False
    if issubclass(kind, FunctionType | type):
        return not _origins.is_on_the_grid(str(it.__module__))
    is_packages = not _origins.is_on_the_grid(str(kind.__module__))
    return is_packages or kind is object or kind.__hash__ is None


class Needs:
    def __init__(self, per_task: list[str]) -> None:
        self._per_task = per_task
        # The top-level names of the library's modules that it uses.
        self.library: set[str] = set()
        # By their names, the installed packages among those, with what the script has changed.
        self._installed: dict[str, dict[str, bool]] = {}
        self._refusals: dict[str, str] = {}
        self._changes: dict[str, dict[str, bool]] = {}
        # The folders of the user's own packages.
        self.folders: dict[str, list[str]] = {}
        # The sources of the user's modules that a task will be the first to import, by their paths.
        self.late: dict[str, bytes] = {}
        self.absent: set[str] = set()
        self.named = self._installed_variables()

    @staticmethod
    def _installed_variables() -> dict[int, str]:
        """By their values' IDs."""
        found: dict[int, str] = {}
        common: set[int] = set()
        are_installed = functools.cache(_origins.is_library)
        # The package's own name for it wins over a submodule's.
        for module in sorted(sys.modules, key=lambda it: (-it.count("."), it)):
            names = _packages.names_in(module)
            if _origins.is_on_the_grid(module):
                common.update(map(id, names.values()))
            elif are_installed(module.partition(".")[0]):
                for name, it in names.items():
                    if type(it) not in _copies.ATOMS and not name.startswith("__"):
                        found[id(it)] = f"{module}:{name}"
        return {key: name for key, name in found.items() if key not in common}

    def add(self, module: str) -> None:
        """One of the library's."""
        top = module.partition(".")[0]
        if top not in self.library and top not in self._refusals:
            if _origins.is_on_the_grid(top):
                self.library.add(top)
            elif top in _OF_A_NOTEBOOK:
                self._refusals[top] = f"it uses {top}, and the grid has no notebook"
            elif _modules.installed(top):
                self._installed[top] = _packages.changes(top)
                self.library.add(top)
            else:
                self._refusals[top] = f"it uses {top}, and the grid runs only pure Python and NumPy"
        if top in self._refusals:
            raise Refused(self._refusals[top])

    def add_own(self, module: str) -> None:
        """One that the script has imported."""
        top = module.partition(".")[0]
        if _origins.has_a_librarys_name(top):
            place = _origins.place_of(top)
            raise Refused(f"{place} has the name of a module of the standard library: rename it")
        if path := _shipped.names_of(sys.modules[top]).get("__path__"):
            self.folders[top] = list(path)

    def add_import(self, name: str) -> None:
        """One that the script has not imported."""
        top = name.partition(".")[0]
        if _origins.is_library(top):
            self.add(top)
        elif _origins.is_on_the_grid(top):
            self.library.add(top)
        elif (spec := _spec_of(name)) is None:
            self.absent.add(name)
        else:
            folders = list(spec.submodule_search_locations or ())
            if name == top and _origins.is_installed(next(iter(folders), spec.origin or "")):
                raise Refused(f"import {top} in your script too")
            self.folders.update({top: folders} if folders and name == top else {})
            if (spec.origin or "").endswith(".py"):
                path = name.replace(".", "/") + ("/__init__.py" if folders else ".py")
                self.late[path] = Path(spec.origin or "").read_bytes()

    def by_name(self, it: object) -> Step | None:
        """For what an installed package's import makes, and keeps in one of its variables."""
        variable = self.named.get(id(it))
        if variable is None or not _is_shared_state(it):
            return None
        module, _, name = variable.partition(":")
        try:
            self.add(module)
        except Refused:
            return None
        has_its_type = self._installed[module.partition(".")[0]].get(variable)
        if has_its_type is None or (has_its_type and type(it).__module__ != "builtins"):
            return Step(_shipped.attribute, module, name)
        return None

    def files(self) -> dict[str, bytes]:
        files = _modules.collect(self._installed, _modules.installed)
        for path in files:
            self.add(path.partition("/")[0].removesuffix(".py"))
        for top, folders in sorted(self.folders.items()):
            for folder in filter(Path.is_dir, map(Path, folders)):
                for file in _modules.visible(folder):
                    inner = file.relative_to(folder)
                    if "tests" not in inner.parts[:-1] and file.suffix not in _origins.COMPILED:
                        content = _NOT_SENT if file.suffix == ".py" else file.read_bytes()
                        files[f"{top}/{inner.as_posix()}"] = content
        return dict(sorted({**files, **self.late}.items()))

    def packages(self) -> list[str]:
        return sorted(self._installed)

    def changed(self) -> Iterator[str]:
        """A package in `per_task` has scratch data, so there only a plain public variable counts."""
        for top, changes in sorted(self._installed.items()):
            values = _packages.variables(_packages.loaded([top])) if changes else {}
            for name in changes:
                is_setting = type(values.get(name, ())) in _copies.ATOMS
                is_setting &= _packages.is_public(name)
                if is_setting or all(it.partition(".")[0] != top for it in self._per_task):
                    yield name

    def changed_in(self, module: str) -> dict[str, bool]:
        """What the script has changed in a module that the grid has, as `changes_in` gives it."""
        if module not in self._changes:
            counts = _origins.is_on_the_grid(module) and _origins.is_library(module)
            counts &= module.partition(".")[0] not in _OF_THE_PROCESS
            self._changes[module] = _packages.changes_in(module) if counts else {}
        return self._changes[module]

    def paths(self) -> dict[str, str]:
        """The names of the packages that are sent, by both spellings of their folders' paths."""
        folders = {it: [_origins.place_of(it) or ""] for it in self._installed} | self.folders
        return {
            spell(folder).replace("\\", "/"): top
            for top, each in sorted(folders.items())
            for folder in filter(os.path.isdir, each)
            for spell in (os.path.abspath, os.path.realpath)
        }
