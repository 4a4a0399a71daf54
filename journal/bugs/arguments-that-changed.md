# An argument arrived changed, on Windows and from Python

**How it showed.** Under Wine, `é字` reached a job as `é?`, and `B*d.java` as `Bad.java`. Python passed a `Job`, a `range` or any other object as the text that describes it.
Each time the grid certified the answer to another question.

**Cause.** `java.exe` takes its arguments through the ANSI code page, and expands `*` and `?` itself. Python refused a list of known types, and called `str` on the rest.

**Fix.** On Windows the command asks the C runtime for the process's UTF-16 arguments, unexpanded, and ignores those that `main` was given. Python now accepts a list of types and refuses the rest.

| Option for Windows | Verdict |
|---|---|
| Refuse `?` in arguments | It refuses honest ones, and misses look-alikes, such as `a` for `ā`, and expansions |
| Have `quarry.cmd` pass them in a variable | The splitting would be ours, and peers that `grid up` or a service starts do not go through it |
| `CommandLineToArgvW` | It splits `"a""b c"` otherwise than the C runtime, which is what shells quote for |
| **`_configure_wide_argv`** | Chosen |

**Test.** `WindowsArgumentsTest` and `python/tests/test_arguments.py`, of which 9 cases failed before. The native call was run by hand, through a `.cmd` file under Wine 8 with JDK 24:
`é字😀`, `Pr*.java`, `?.cmd`, an empty word, a quote and a final backslash all arrived whole, where `main` got `é???`, `Probe.java` and `p.cmd`. It has not run on Windows itself.
