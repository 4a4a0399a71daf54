# Long methods were refused as not valid

**How it showed.** A generated method with 4,000 array stores, or a table of 2,500 decimals.

**Found by** a model testing the Java language in jobs.

**Cause.** Guards and charges were written in line, and passed the JVM's 64 KiB.

**Fix.** A method that does not fit is written again, with calls to small methods that hold them. If it still does not fit, the refusal names it and says to split it.

**Test.** `LongMethodTest`.

**Cost.** Its class is rewritten once more. Guards on fields and on byte arrays stay in line.
