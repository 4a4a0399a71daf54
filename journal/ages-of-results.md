# The age of a result, when dates may be wrong

A holder must drop a result after the retention, and its date may be anything. `keepers/Ages` remembers the spans of dates that the peer did not see go by, and leaves them out of every age.
A span is forgotten if the date goes back behind it. The first tenth of a retention of each span counts after an hour, so nights and weekends cost a laptop nothing.

| Rejected | Why |
|---|---|
| The holders vote on the date | Peers of one machine, or with one time server, are wrong together |
| Wait an hour after a leap, then believe it | Dates that were a month behind when the job ended are right after the leap, and the result is an hour old |
| Count only running time | A laptop would keep results for months, and they count against their researcher's share |
| Send the corrected date of the end to the others | The latest claim wins, so each laptop that came back would prolong every copy |

A peer that comes back after two months cannot tell that from a wrong date. It drops a result once it knows of no other copy and b+c+1 peers call it expired.

Two guesses were wrong. A keeper whom b+c others tell that its job is over must go by its date: with the doubted age, sleepers kept such jobs (`RevivalTest`).
And holders expire a result at slightly different times, so the first one's notice set off a new copy, which then stayed an hour (`ForgettingTest`). A notice in the last two hours is ignored.

If a result's holders were all a month behind when it ended, they keep it, but newcomers with right dates take no copy.
