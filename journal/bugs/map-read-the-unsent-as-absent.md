# Under `map`, what was not sent read as absent

**Found by** two model testers.

**How it showed.** `os.environ.get(NAME, 1)`, `getattr(module, name, default)` and `parser.parse_args()` gave their defaults. `eval("sum(...)")` took the built-in for NumPy's.
`os.path.exists` was false, the zone was UTC, and a setting in an installed package was lost. `submit(f, 2, name="ethanol")` kept `name` for the job.

**Cause.** Only environment variables that the code quoted, and the variables of imported modules, had anything in their place.

**Fix.** `_script.py` and `_shipped.Module` end the task at any name, module, file or setting that was not sent, unless the code spells it and the script lacks it too.
A setting with the name of one of the function's open parameters is refused.

**Tests.** In `scripts.txt`: "what the script has and does not send is never absent", "objects and settings of an installed package" and "a setting with the name of a parameter".
