# Identity hash codes that last, and codes that differ

A table needs an object's code to last across tasks. A tie-break needs two objects' codes to differ. Equal tasks must give equal bytes, so no code can do both.

| Option | Verdict |
|---|---|
| Fail at any tie, and judge a use by its own method and by names | Tried. It failed a queue whose ties did not matter, and missed codes that passed a constructor or a helper |
| Count every argument as a tie-break | Tried. It failed hand-written tables that cache a code |
| Number all objects anew in each task | A table that travels would lose its keys |
| Let the number travel with its object | Needs a new tag in every reader, and two siblings would still number one array differently |
| **Follow each code to its uses, and give each call the kind that it needs** | Chosen. A call that needs both fails at a tie |

The two kinds were thought never to meet. A model testing the fix made them meet in a cached `hashCode`. So a task now fails if it asks for the lasting code of an object whose other code may have been stored.

That failed right jobs whose `hashCode` only combined its parts' codes. It now applies only if some `hashCode` of the job can store anything.

All tasks once drew one sequence, so the first objects of any two had one code and one default text. A task now begins where a digest of its bytes says (`HashStart`). Equal tasks must still collide, and so do all in a job with shared tasks, whose bytes must not say who made them. Java lets any two codes collide, so a value that rests on a text or a sum of them is one that a JVM may give. The root has no equal, so it may hand on its codes.

A task finds its codes in what it hands on by their values. Among 100,000 codes and as many numbers, five are equal by chance, so there it fails only on clearly more.
