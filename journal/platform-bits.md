# No allowed call may reach the platform's own mathematics

**The problem.** The sandbox replaced a job's `Math.exp`, but not the JDK's own calls to it. `nextGaussian` and `nextExponential` use a ziggurat, which accepts a point if it lies under
`Math.exp`. x86 has an intrinsic for that and ARM has none, and they differ in the last bit. A job that finds the edge of acceptance by bisection had two values:
-544845529510691775 with the intrinsic, and 5682293247582419347 with `-XX:-UseLibmIntrinsic`. It now has 818212110562462754 with both.

**Options.**

| Option | Verdict |
|---|---|
| Take both methods off the allow-list | Simulations need them |
| Another algorithm, such as the polar one | Every draw would differ from plain Java's |
| Write the ziggurat again | It needs the JDK's tables of a thousand numbers, and would be a copy of its code |
| Turn the intrinsic off with a flag | The flag is a diagnostic one, and a JVM that lacked it would be silently wrong |
| **Load the JDK's own class again, with that one call redirected** | Chosen: `Ziggurat`, 120 lines. 1.2 million draws from four kinds of generator equal plain Java's |

A generator that overrides one of the methods keeps its own, as `java.util.Random` does for `nextGaussian()`, which uses `StrictMath`. An override cannot call the default
with `super`: the job is refused.

**Finding the rest.** `PlatformBitsTest` builds a call graph of the running JDK from every allowed method, or from its substitute. A virtual call goes to every class that reachable
code constructs. Lambdas and class initialisers count, and reflection does not. It reports each caller of a function that Java fixes only to within an ulp, and each that reads a NaN's bits. It takes 3 s.

| Found | Verdict |
|---|---|
| two methods of `RandomSupport` call `Math.exp` | the bug |
| `BigInteger.toString` and its class's initialiser call `Math.log` | harmless: it picks where to split the number, and the digits are exact |
| some 50 methods read raw bits or copy a sign | harmless: each sets NaNs aside, gives a NaN for one, or is given only the one NaN |

The harmless ones are listed in the test with their reasons, and a reason that no longer applies fails it. The graph cannot see that `Ziggurat` calls only overrides, so a second test pins the bisection's value.

**Not shown.** This was run on x86 with and without the intrinsic, and not on ARM itself.
