# Right results were withheld for two convicts who had never met

**Found by** reading, and listed as a known issue of 0.6.0.

**How it showed.** A result got status 4 once any f + 1 of its voters were convicted, of any lies. With 2% of liars that would be most large jobs.

**Cause.** A fact did not say who had checked whom.

**Fix.** It [does now](../who-signed-together.md), and a result is withheld only if convicts alone signed one of its steps.

**Test.** `ConvictedElsewhereTest.aResultWhoseConvictsNeverMetIsNotWithheld`.
