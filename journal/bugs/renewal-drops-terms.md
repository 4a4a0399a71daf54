# Following the upgrade steps took away the right to submit

**How it showed.** `quarry invite bob --always-on`, as the changelog said, made a researcher of campus south a volunteer of campus main.

**Found by** a review of release 0.2.0.

**Cause.** Inviting again used the defaults for every option that was not given.

**Fix.** It keeps the earlier terms. `--researcher=false` and `--always-on=false` end one.

**Test.** `FoldersTest.invitingAgainKeepsTheTermsThatAreNotGiven`.

**Cost.** A script that demoted a member by leaving an option out must give it as false.
