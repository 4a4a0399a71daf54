# Method references threw false `ClassCastException`s

**How it showed.** `mapToDouble(Map.Entry::getValue)` threw on integers. So did a reference to a helper that returns `(T[]) new Object[]`.

**Found by** two models testing Java jobs.

**Cause.** The bridge cast a result to the type that the generics promise, and an erased number to the box of its target.

**Fix.** `Conversions.adapt` follows the JDK's `TypeConvertingMethodAdapter`: it goes through `Number`, and casts a result only to its erased type.

**Test.** The cases of `language.java.txt` that begin with `Reference`.

**Cost.** None.
