# Ten seconds, twice over

**Problem.** Once the outside check allowed 10 s again and not 11, a sweep was answered after 19.9 s and an HTTP submission after 10.3, during a split on two crowded cores.
`submit` takes its own start and compilation out of the grid's time, but `sweep` did not. Over HTTP, finding keepers and saving each had ten seconds of their own, after compiling.

**Fix.** `sweep` deducts as `submit` does. A peer's HTTP requests share one client, so each has its own `AnswerDeadline`. The grid still gets three seconds after any compilation.
