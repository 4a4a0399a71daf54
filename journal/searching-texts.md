# Searching a text for a long one

The JDK's `indexOf` takes up to the product of the two lengths, as for 10,000 times `a` and a `b` in a text of `a`s. It paid for one length at most, and could not be stopped.

| Option | Verdict |
|---|---|
| Charge the product first | A loop that finds each of many long pieces in a genome would run out of fuel |
| Charge afterwards | The core is held all the same |
| Knuth-Morris-Pratt | Linear, but it would take the JDK's vector code from every ordinary search |
| **The JDK finds the first 32 letters, and each near match pays for the letters that it compares** | Chosen (`Substrings`). Only this was built |

A short text is found by the JDK alone, as before. The slow search is still slow, but it now meets the limit on fuel, and stops when it is cancelled. Searches from an index had a flat price, and now pay for the distance that they cover.
