# Which keys get into hash trees

The JDK turns a long bucket into a tree, and searches that by `compareTo`. Two faults followed: [lost keys, and jobs with two values](bugs/hash-table-loses-keys.md).

| Option | Verdict |
|---|---|
| End the collisions | Not possible. Equal tasks must give equal bytes, so their objects get equal codes, and an array has no room for one |
| No trees at all | `x << 32 \| y` as a `Long` hashes to `x ^ y`. That is everyday code, and lives on trees |
| Trees that never call a job's `compareTo` | Mends the lost keys. A tree and a list still call `equals` in different orders, and addresses choose between them |
| Hash a key with the default `equals` by its address | Quick, but a wrapper that hashes like its key would no longer find it |
| Trees only for the JDK's own comparable keys | Tried. 487,635 records of sets, which hash by their sums, took 7 s before and now had no end in 40 s |
| **Those, and a job's keys in which nothing hashes by identity** | Chosen. They collide in plain Java too. Any other key keeps its bucket a list, or turns it back into one |

A table's first key that may hash by its address ends trees for the job's keys in that table, so addresses cannot choose. The mark is the load factor's last bit, since a loaded class can get no field.
`ValueKeys` cannot tell that a number in a key was once an identity hash code.

A list asks keys of one hash code in an order that follows from the job's calls alone. One gap is left: a job's key with the very hash code of numbers or strings
in a tree can tell that from a list, if its `equals` notes what it is asked.

The first agent chained two `ClassTransform`s with `andThen`, which demands both filters of one method, and so changed neither. The test of a key that joins a tree showed it.

## Cost

`quarry run`, wall seconds with 0.8 s of start-up, single runs on a heavily loaded machine. All keys are comparable.

| Keys of one `HashSet` | 0.4.0 | With none of a job's keys in trees |
|---|---|---|
| a million points as records | 1.2 | 1.2 |
| a million as `Long`s | 1.6 | 1.5 |
| 250,000 points that hash as `x ^ y` | 0.9 | 2.8 |
| 50,000 with a constant `hashCode` | 0.8 | 7.7 |
| 50,000 records that hold only an array | 0.7 | 11.4 |
| 50,000 plain objects, each hashed in its own task | 1.6 | 5.4 |

The last two are still lists. They grow with the square, and take next to no fuel, since a short `equals` is free.
