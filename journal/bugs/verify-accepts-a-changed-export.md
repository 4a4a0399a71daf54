# `verify` accepted some changed exports

**How it showed.** It passed `0.0` for `-0.0`, and files without `value` or `assurance`.

**Found by** a model testing the clients, on real processes.

**Cause.** Numbers were compared as decimals, and only the keys that were there.

**Fix.** It compares a zero's sign, and requires every key. A release that writes more keys must name a new format.

**Test.** `TrueRepliesTest.anExportWithoutAKeyOrAZerosSignDoesNotVerify`.

**Cost.** None.
