# Plain classes travel

## The problem

A new user's first draft passed a `Box` of an ordinary class between tasks, and failed: only records, and a job's own comparators and collections, could travel.
Ordinary classes bring three things that records lack. They form cycles, as in a tree whose nodes know their parents. They form chains longer than the 400 levels that a value may nest.
And they hash by identity.

## Cycles and chains

| Option | Verdict |
|---|---|
| Fields in place, with a reference to an object that is still open | The list around a node is built only after its elements, so a child's link to that list has nothing to point at. Chains still overflow |
| Fields after the outermost plain object | The same failure when a list or a record is outermost, as in `new Sum(node.children)` |
| Java's serialisation | Runs the job's code, and lets a liar build any state of a JDK class |
| **A blank object in place, and all fields after the whole value** | Chosen |

Every container has ended before any field is written, so the existing back-reference serves, and any cycle through a plain object works. A chain is a queue and takes no stack.
Labels and the watch on shared objects needed no new rule: they attach to the blank object, and only their look at it waits. A job's comparators and collections now go the same way,
which removed the constructor that the sandbox had added for them. A library's tables, such as fastutil's, travel as a result.

**Hash tables wait too,** since their keys have no fields yet. A key may hash a set of its own, whose keys lead back to the first table, so no order of filling is known to be right.
A depth-first order was the first idea, and fails when the walk starts at the inner set. All tables are now filled, each is asked for its keys, and those that miss one are filled again, up to 32 times.

The bytes of an `Attempt` had its value before its error. They were swapped, since a join makes them without reading the value, whose fields now trail it.
That was not enough, as an independent batch showed: the reader counted the attempt among the objects before those fields, so each back-reference was off by one. A join's attempt now says that its value is whole.

## Identity hash codes

All copies of an object must have one code, or a table that travels by its fields loses its keys.

| Option | Verdict |
|---|---|
| One code for each class, as comparators had | Right, but a `HashMap` of n nodes takes n² steps |
| Carry it only once it was asked for | Two tasks give two codes to one shared object |
| Draw it from the task's sequence at departure | Every task's first object gets the same one, and equal shared tasks get unequal bytes |
| **Derive it at the first departure from the object's numbers and strings, and its rank among the like ones** | Chosen. It follows from the contents alone |

A class with its own `hashCode` gets a constant, so that equal nodes of a search stay one entry of its table.

## What readers see

JSON has no cycles. To fail such a value would throw away a finished job at its last step. To cut only at an ancestor writes a graph out once for each path.
So a value with a cycle shows each object once and then a JSON Pointer to it. A value without one is written out as records are.

## Left out

The root, shared tasks, checked tasks and a search's problem must still be records, since they are known by their contents. A checked value may hold no plain object: a check cannot vouch for identity.
Subclasses of `ArrayList` and its kin, and objects that hold a generator, fail with the field's name.

Over thirty model-written programs in the corpus compare all this with plain Java under every cut. Nine older ones that used to fail now have their plain value.
