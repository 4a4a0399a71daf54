# Python changed some arguments silently

**How it showed.** A member of an enum of strings arrived as `Mode.FAST`, bytes as `b'ab'`, and half of a surrogate pair as `?`.

**Found by** an independent tester (a model), on real processes.

**Cause.** Whatever was no number or list went through `str()`, and the peer encoded text without checking it.

**Fix.** A string gives its own text. Bytes, sets, dictionaries and other enums raise `TypeError`, and the peer refuses broken text.

**Test.** `test_text_arrives_as_it_is_or_is_refused`.

**Cost.** A script that passed such an object must call `str()` itself.
