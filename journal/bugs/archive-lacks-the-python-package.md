# The release archive lacked the Python package

**How it showed.** Its manual says `pip install ./python`, and there was no such folder.

**Found by** an independent tester (a model).

**Cause.** The build copied only what the manual links to.

**Fix.** The archive has the package.

**Test.** `scripts/test-release`.

**Cost.** None.
