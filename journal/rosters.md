# Inviting from a roster

**Problem.** Each `quarry invite` started a JVM and rewrote the operator's whole file, which is 5 MB at 30,000 members. That would take about 13 hours, and again every 400 days.

**Decision.** `invite --from` checks all rows, signs all certificates under one lock, writes the operator's file once, and then the invitations, 64 at a time.
30,000 took 20 s on four cores that other work shared (one run), of which 15 s was CPU. A second run with one more row took as long, since it signs and compares everything again.

| Question | Chosen | What lost, and why |
|---|---|---|
| What does a second run do? | It changes only who is new, expired or on other terms. `--renew` does the rest | Renewing everyone, as `invite NAME` does: all 30,000 files would change, and the operator could not tell which to send |
| A revoked member is still in the table | Left out, and named | Inviting them again with a new key, as `invite NAME` does: a table that nobody updated would let every cheat back in |
| Two rows have one name | Both lines are named, and nothing changes | Merging them: two people would share one key and one vote, and could read each other's lists |
| A run is cut short | Run it again. The operator's file is written first, and Ed25519 signs the same terms to the same bytes | A staging folder: it doubles the syncs and adds nothing |
| The separator | The first of comma, semicolon and tab that gives a header with `name` | Counting characters: names hold commas |
| Text that is not UTF-8 or UTF-16 | Refused, with the line | Guessing a code page: a misread name would be a second person at the next renewal |

FastCSV reads the table, since it has no dependencies and gives each row's line. It cannot both trim spaces around quotes and allow text after a closing one, which failed only at run time.
And a table with quotes and semicolons is malformed when read with commas, so a parse error moves on to the next separator.
