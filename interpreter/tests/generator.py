"""Makes a small script with its modules from a seed. The script compares `map` with the built-in one.

All modules use the same few names. Each definition gives an integer that depends on those before
it. The script then changes variables, edits and reloads files, and maps functions in between.
"""

import random
import textwrap
from dataclasses import dataclass, field

from jobs import CLIENT

NAMES = "key data rate sum max value size scale run step base".split()

# Each has a definition of {n}, a use of it through {it}, and what a script may do to it.
# {a} and {b} are numbers, and {e} and {f} expressions of x.
KINDS = [
    ("{n} = {a}", "{it}", ["{it} = {a}"]),
    ("{n} = [{a}, {b}]", "{it}[-1]", ["{it}.append({a})", "{it}[-1] += 1"]),
    ("{n} = {{'__all__': {a}}}", "{it}['__all__']", ["{it}['__all__'] += {a}"]),
    ("{n} = np.array([{a}, {b}])", "int({it}[1])", ["{it}[1] += {a}"]),
    ("{n} = np.poly1d([{a}, {b}])", "int({it}(x))", ["{it}[0] += {a}"]),
    ("{n} = types.SimpleNamespace(key={a})", "{it}.key", ["{it}.key += {a}"]),
    (
        "{n} = collections.OrderedDict(a={a}, b={b})",
        "[*{it}.values()][0]",
        ["{it}.move_to_end(next(iter({it})))"],
    ),
    ("def {n}(x):\n    return {e}", "{it}(x)", ["{it} = lambda x: x + {a}"]),
    ("def {n}(x, by={a}):\n    return by * {e}", "{it}(x)", ["{it}.__defaults__ = ({a},)"]),
    ("def {n}(x):\n    return {n}.own + {e}\n{n}.own = {a}", "{it}(x)", ["{it}.own += {a}"]),
    (
        "def {n}(x):\n    total = 0\n    for i in range(4):\n        if i % 2:\n"
        "            total += {e}\n            total += 1\n    return total",
        "{it}(x)",
        [],
    ),
    (
        "def {n}(x):\n    try:\n        y = 6 // (x % 2)\n        y += {e}\n"
        "    except ZeroDivisionError:\n        return {a}\n    return y",
        "{it}(x)",
        [],
    ),
    ("_, {n} = lambda x, y: x - y + {e}, lambda y, x: x - y + {e}", "{it}(x, {a})", []),
    (
        "{n}, _ = lambda x: dict(p=x).get('p', {e}), lambda x: dict(q=x).get('p', {e})",
        "{it}(x)",
        [],
    ),
    ("_, {n} = lambda x: (x and 0) or {e}, lambda x: x and (0 or {e})", "{it}(x)", []),
    (
        "def {n}(k):\n    def inner(x):\n        return k + [{e} for _ in 'a'][0]\n    return inner\n"
        "{n} = {n}({a})",
        "{it}(x)",
        ["{it}.__closure__[0].cell_contents += {a}"],
    ),
    ("@functools.cache\ndef {n}(x):\n    return {e}", "{it}(x)", []),
    ("@contextlib.contextmanager\ndef {n}(x):\n    yield {e}", "{it}(x).__enter__()", []),
    (
        "@functools.singledispatch\ndef {n}(x):\n    return {e}\n{n}.register(str, len)",
        "({it}(x) + {it}('ab'))",
        [],
    ),
    (
        "{n} = functools.partial(lambda x, by: by + {e}, by={a})",
        "{it}(x)",
        ["{it}.keywords['by'] += 1"],
    ),
    (
        "class {n}:\n    __key = {a}\n    rate = {b}\n    def run(self, x):\n"
        "        return self.__key + self.rate + {e}\n    def upload(self, to=TOKEN):\n"
        "        return TOKEN",
        "{it}().run(x)",
        ["{it}.rate += {a}", "{it}.run = lambda self, x: {a}"],
    ),
    (
        "class {n}:\n    def _rate(self):\n        return {a}\n    def __call__(self, x):\n"
        "        return self._rate() + {e}\nclass {n}({n}):\n    def __call__(self, x):\n"
        "        return super().__call__(x) + {f}\n{n} = {n}()",
        "{it}(x)",
        ["type({it})._rate = lambda self: {a}"],
    ),
    (
        "class {n}:\n    __slots__ = 'x',\n    def __init__(self, x):\n        self.x = x\n"
        "    @property\n    def size(self):\n        x = self.x\n        return {e}\n{n} = {n}({a})",
        "{it}.size",
        ["{it}.x += {a}"],
    ),
    (
        "@dataclasses.dataclass(order=True)\nclass {n}:\n    p: int = {a}\n    q: int = {b}",
        "({it}(x).q + ({it}(x) < {it}()))",
        [],
    ),
    (
        "class {n}(typing.NamedTuple):\n    p: int\n    q: int = {a}\n    def get(self):\n"
        "        return self[0] - self.q",
        "{it}(x).get()",
        [],
    ),
    (
        "class {n}(enum.IntEnum):\n    P = {a}\n    Q = 10 + {b}\n{n}.P.weight = 1",
        "({it}.Q + {it}.P.weight)",
        ["{it}.P.weight += {a}"],
    ),
    (
        "class {n}(int):\n    def __new__(cls, n):\n        return super().__new__(cls, n + {a})\n"
        "{n} = {n}({b})\n{n}.own = 1",
        "({it} + {it}.own)",
        ["{it}.own += {a}"],
    ),
    (
        "class {n}(dict):\n    def __setitem__(self, k, v):\n        super().__setitem__(k, v + 1)\n"
        "{n} = {n}()\n{n}[0] = {a}",
        "{it}[0]",
        ["{it}[0] = {it}[0]"],
    ),
    (
        "class {n}:\n    def __init__(self, n):\n        self.n = n\n    def __hash__(self):\n"
        "        return self.mark()\n    def mark(self):\n        return self.n % {a}\n"
        "    def __eq__(self, it):\n        return self.n == it.n\n{n} = {{{n}({b}): {a}}}",
        "{it}[next(iter({it}))]",
        [],
    ),
]

# The grid may refuse these. {m} is a module, and {n} one of its names.
DOUBTFUL = [
    "int(getattr({m}, ''.join({n!r}), None) is None)",
    "len(vars({m}))",
    "int({n!r} in dir({m}))",
    "int('TOKEN' in globals())",
    "len(eval('TOKEN'))",
    "len(os.environ.get('LAB' + '_'.strip() + 'MODE', ''))",
    "len(os.path.expandvars('$LAB_MODE'))",
    "os.path.exists('script.py')",
    "len(glob.glob('*.py'))",
    "len(sys.argv)",
    "open('scratch.txt', 'w').write('a')",
    "int(__import__('com' + 'pare') is None)",
    "int(importlib.util.find_spec('compare') is None)",
    "datetime.datetime.fromtimestamp(0).hour",
    "len(subprocess.check_output(['echo']))",
    "(threading.Thread(target=int).start() or 1)",
]

TOP = """\
import collections, contextlib, dataclasses, datetime, enum, functools, glob, importlib.util, os
import subprocess, sys, threading, types, typing
TOKEN = os.environ["LAB_SECRET"]
"""

COMPARE = (
    CLIENT
    + """
import base64, importlib.util, os, pathlib
from quarry._functions import FunctionJob

def check(function, may_refuse):
    rows = [1, 2, 5]
    try:
        job = FunctionJob(function, (), [(it,) for it in rows])
        sent = b"".join([*job.files().values(), *map(base64.b64decode, job.rows)])
        assert os.environ["LAB_SECRET"].encode() not in sent, "the secret is sent"
        found = list(client.map(function, rows))
    except (JobFailed, Refused):
        if not may_refuse:
            raise
        return print("refused")
    expected = list(map(function, rows))
    assert found == expected, f"the grid gives {found}, and not {expected}"
    print("same")

def edit(file, old, new):
    path = pathlib.Path(file)
    path.write_text(path.read_text().replace(old, new))

def load(file):
    spec = importlib.util.spec_from_file_location("model", file)
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
"""
)

EDITS = [
    ("            total += 1", "        total += 1"),
    ("lambda y, x", "lambda x, y"),
    ("dict(p=x)", "dict(q=x)"),
    ("        y += ", "        y -= "),
    ("p: int\n    q: int", "q: int\n    p: int"),
    ("Q = 10", "Q = 20"),
    ("):\n    def __call__", "):\n    def _rate(self):\n        return 0\n    def __call__"),
    ("TOKEN = ", "\n\nTOKEN = "),
    (" + ", " - "),
]


@dataclass
class Module:
    """`things` has the use and the changes of each name."""

    name: str
    file: str
    lines: list[str] = field(default_factory=list)
    things: dict[str, tuple[str, list[str]]] = field(default_factory=dict)


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.kinds = [it for it in KINDS if "np." not in it[0] or seed % 4 == 0]
        self.top = TOP + "import numpy as np\n" * (seed % 4 == 0)
        self.modules = []
        self.count = 0

    def filled(self, text, **parts):
        return text.format(a=self.random.randint(1, 9), b=self.random.randint(1, 9), **parts)

    def fresh(self):
        self.count += 1
        return f"alias{self.count}"

    def reference(self, home, module, name):
        """How code in one module names a variable of the same or another."""
        if module is home:
            return name
        alias, way = self.fresh(), self.random.randrange(3)
        if module.name.startswith("loaded"):
            home.lines.append(f"{alias} = {module.name}" + f".{name}" * (way == 0))
        elif way == 0:
            home.lines.append(f"from {module.name} import {name} as {alias}")
        elif way == 1:
            home.lines.append(f"import {module.name} as {alias}")
        else:
            home.lines.append(f"import {module.name}")
            alias = module.name
        return alias if way == 0 else f"{alias}.{name}"

    def pick(self, home):
        known = [it for it in self.modules if it.things]
        known = [
            it for it in known if home.name == "__main__" or it is home or it.name[:4] != "load"
        ]
        module = self.random.choice(known) if known else None
        return module, module and self.random.choice(list(module.things))

    def term(self, home):
        module, name = self.pick(home)
        if module is None or self.random.random() < 0.15:
            return self.random.choice(["x", "sorted([x, -9], key=abs)[0]", "len('TOKEN')"])
        use = module.things[name][0]
        if module is not home and module.name[:4] != "load" and self.random.random() < 0.2:
            alias = self.fresh()
            inner = f"from {module.name} import {name}\n    return {self.filled(use, it=name)}"
            home.lines.append(f"def {alias}(x):\n    {inner}")
            return f"{alias}(x)"
        return self.filled(use, it=self.reference(home, module, name))

    def expression(self, home):
        terms = [self.term(home) for _ in range(self.random.randint(1, 2))]
        return f"({' + '.join(terms)}) % 1009"

    def define(self, home):
        names = self.random.sample(NAMES, self.random.randint(2, 5))
        # These are secrets under names that other modules' code loads.
        home.lines += (f"{it} = TOKEN" for it in NAMES if it not in names)
        for name in names:
            text, use, changes = self.random.choice(self.kinds)
            parts = {it: self.expression(home) for it in "ef" if f"{{{it}}}" in text}
            home.lines.append(self.filled(text, n=name, **parts))
            home.things[name] = use, changes

    def change(self, home):
        """A statement that changes something, and an expression that reads it."""
        module, name = self.pick(home)
        use, changes = module.things[name]
        it = self.reference(home, module, name)
        statement = self.filled(self.random.choice(changes or ["pass"]), it=it)
        declared = f"global {it}\n" if "." not in it else ""
        return declared, statement, self.filled(use, it=it)

    def check(self, script, may_refuse):
        name, risk = self.fresh(), self.random.random()
        body = f"return {self.expression(script)} + {self.expression(script)}"
        if risk < 0.15:
            declared, statement, use = self.change(script)
            body = f"{declared}y = {use}\n{statement}\nreturn y"
        elif risk < 0.3:
            module = self.random.choice(self.modules[:-1])
            holder = module.name
            script.lines += [] if holder.startswith("loaded") else [f"import {holder}"]
            doubt = self.random.choice(DOUBTFUL).format(m=holder, n=self.random.choice(NAMES))
            body = f"try:\n    return {doubt}\nexcept BaseException:\n    return -1"
        script.lines.append(f"def {name}(x):\n{textwrap.indent(body, '    ')}")
        script.lines.append(f"check({name}, {may_refuse or risk < 0.3})")

    def files(self):
        places = [("model", "model.py"), ("lab.core", "lab/core.py"), ("lab.util", "lab/util.py")]
        places += [("other", "work-packages/other.py"), ("loaded1", "a/model.py")]
        places += [("loaded2", "b/model.py")]
        script = Module(
            "__main__", "script.py", ["sys.path.append(os.path.abspath('work-packages'))"]
        )
        for name, file in self.random.sample(places, self.random.randint(1, 4)):
            self.modules.append(Module(name, file))
            self.define(self.modules[-1])
            is_loaded = name.startswith("loaded")
            script.lines.append(f"{name} = load({file!r})" if is_loaded else f"import {name}")
        modules = list(self.modules)
        self.modules.append(script)
        self.define(script)
        is_stale = False
        for _ in range(3):
            for _ in range(self.random.randrange(3)):
                script.lines.append(self.change(script)[1])
            if self.random.random() < 0.35:
                module = self.random.choice(modules)
                text = "\n".join([self.top, *module.lines])
                old, new = self.random.choice([it for it in EDITS if it[0] in text])
                script.lines.append(f"edit({module.file!r}, {old!r}, {new!r})")
                if not module.name.startswith("loaded") and self.random.random() < 0.5:
                    script.lines.append(f"importlib.reload(sys.modules[{module.name!r}])")
                # Other modules may still hold the old functions.
                is_stale |= old not in ("Q = 10", "TOKEN = ", "p: int\n    q: int")
            self.check(script, is_stale)
        script.lines.insert(0, "from compare import check, edit, load")
        files = {it.file: "\n".join([self.top, *it.lines, ""]) for it in self.modules}
        return {**files, "lab/__init__.py": "", "compare.py": COMPARE}
