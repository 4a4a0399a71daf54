# The release failed in an accented folder, and lacked its debugger

**How it showed.** Under `LANG=C`, or a locale that is not installed, Java could not find its own files under `zoë/`. The debugger command of `replay --help` did not start, and the manual had dead links.

**Cause.** The launcher set a locale only if there was none at all. The runtime lacked `jdk.jdwp.agent`, and the archive lacked the linked pages.

**Fix.** The launchers set `LC_ALL=C.UTF-8` unless the locale names another character set and is installed. An independent tester (a model) found the last case after the first fix. The module and the pages are in the archive.

**Test.** `scripts/test-release`.

**Cost.** The archive grows by the journal.
