# Identity hash codes that last, and codes that differ

A table needs an object's code to last across tasks. A tie-break needs two objects' codes to differ. Equal tasks must give equal bytes, so no code can do both.

| Option | Verdict |
|---|---|
| Fail at any tie, and judge a use by its own method and by names | Tried. It failed a queue whose ties did not matter, and missed codes that passed a constructor or a helper |
| Count every argument as a tie-break | Tried. It failed hand-written tables that cache a code |
| Number all objects anew in each task | A table that travels would lose its keys |
| Let the number travel with its object | Needs a new tag in every reader, and two siblings would still number one array differently |
| Follow each code to its uses, and give each call the kind that it needs | Released in 0.5.0 (4aa4c998), and taken out |
| **One code that lasts, which the author may read only to make a `hashCode`** | Chosen |

The analysis took 500 lines, and searched all outgoing numbers and texts for codes. Its two kinds of code met in a cached `hashCode`, the fix for that failed right jobs, and a code could still change between tasks.

The rule is checked at run time. A counter goes up whenever a code stands for an identity, and the author's calls of `hashCode` compare it before and after. So `text.hashCode()` passes through the same call site at which `node.hashCode()` fails. Only on the way to a failure is the stack read, to let a helper of a `hashCode` method pass. A library's `compareTo` is held to the rule too.

Of the corpus, 14 programs lose their value, nearly all written to probe such codes, and none gets a wrong one. Four more used a code only to test something else, and now ask `Objects.hash`, which is not checked. The first examples of all 20 libraries end as before.

All tasks once drew one sequence, so the first objects of any two had one code and one default text. A task now begins where a digest of its bytes says (`HashStart`). Equal tasks must still collide, and so do all in a job with shared tasks, whose bytes must not say who made them. Java lets any two codes collide, so a value that rests on a text or a sum of them is one that a JVM may give.
