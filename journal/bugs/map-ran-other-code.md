# Python's `map` ran other code or settings than the script had

**How it showed.** `Client.map` gave another value than the built-in `map`, with no error, in five cases:

- A class that was defined in a function read a global or a built-in, in place of that function's variable of the same name.
- Of two classes with one name and no plain method, the later one was sent.
- Of two lambdas on one line that differed only in `1` and `1.0`, or `0.0` and `-0.0`, the first was sent.
- A function that `functools.wraps` had renamed had its old `__name__`.
- After `model.CONFIG.rate = 3`, `model.Knobs.gain = 7` or `model.SCALE = Fraction(1, 3)`, the user's module had the values in its source.

**Found by** a model that read the client's source and compared 42 calls with the built-in `map`, in [the trial of the release](../release-0.6.md).

**Cause.** Definitions travel as source. A function's source was compared with its code, but with `==` on constants, and a class's source was not compared at all.
A module is imported anew, and got only the plain data at its top level.

**Fix.** A class's source must compile to its methods. A class that is still ambiguous, or that uses a variable of the function around it, is refused.
A module also gets the plain data in its own classes and objects, four levels deep. The job is refused if the script has put in another function, an object of another class, or a new object in place of one that has two names.

Sending a module's objects whole was not chosen. Copies would break the module's tests with `is`, and its default arguments would keep the old objects.

**Tests.** In `interpreter/tests/test_grid.py`: `test_a_definition_is_not_taken_for_one_like_it`, `test_a_module_gets_the_settings_in_its_objects_and_classes` and `test_a_class_that_would_mean_something_else_is_refused`.

**Cost.** The arrays in a module's objects are sent with the job. A module that makes one of its own objects on first use is refused once the script has used it.

**Still open.** A script's changes to anything else in a module are lost, such as a list of objects, a `Path` or a library's function.
