# Sources in a C job's subfolders were left out

**How it showed.** A constructor in a subfolder never ran, and the job gave another value with no error.

**Found by** a model reading the build.

**Cause.** The build listed only the folder itself.

**Fix.** It compiles every source that is not hidden. A subfolder of other programs now fails to link.

**Test.** `ToolchainTest.sourcesInSubfoldersAreCompiled`.
