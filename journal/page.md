# The page and the demo

**Problem.** The page must stay readable at 30,000 peers, and no peer collects figures for the grid.

## Size

Nothing on the page is drawn per peer. It polls counts by campus, and a dot stands for 1, 2, 5, 10... peers, so that the
largest campus has at most 50. The tree takes the largest loans until it has ten rows. Peers are found by search.

Medians of 15 in headless Chromium, with made-up members (`Crowd` in the tests), on a loaded machine:

| Members | Open until drawn | Elements | `/v1/grid` | `/v1/peers` | a search |
|---|---|---|---|---|---|
| 10 | 179 ms | 130 | 9 ms (cold) | 7 ms | 5 ms |
| 30,000 | 174 ms | 456 | 3 ms | 32 ms | 9 ms |
| 300,000 | 159 ms | 458 | 2 ms | 366 ms | 60 ms |

Copying a real list of 30,000 holds the peer's thread for 3 ms. Filtering and sorting happen off it.

## Throughput

The first chart was of tasks a second. Beside Queens, at 50,000 a second, a job that kept four cores busy with 250 lay
flat on the axis. The chart is now of CPU time. Its history lives in the page: keeping it in the peer would mean polling
every job's keepers while nobody looks.

## The token

A cookie would be sent to every port of localhost, and with forged requests. So the token comes in the link's fragment,
and goes back in a header. It changes at each start, because another user can take the port of a stopped peer. The peer
does not print the link, since a service's output is a log.

## The demo's length

Sixteen queens were done 9 s after the start, too soon to open a page. A larger board costs about seven times as much,
which suits no two machines alike. So a long job fills a fixed time, and is then cancelled. At first it ran until the
queens were counted, but they got one core in eight beside it, and took 20 s. Cancelled at 24 s, the demo takes 34 s
with ten cores and 49 s with two.

## A place to work

The first page was for watching. With sixty jobs it could not be used: names were cut where they differed, the panel
swapped to another job when the watched one ended, and each update threw away the focus.

| Problem | Options | Chosen |
|---|---|---|
| A running job older than the newest 200 vanished | filters in the API, or fetch the whole list | The whole list. The grid sends all of it to the peer for any request, so a filter would save nothing there, and each search would cost another read |
| Names that differ at the end | an ellipsis in the middle, or wrapping | Wrapping. Names differ in the middle too |
| Focus and selected text | restore them after each redraw, or patch the elements in place | Patching, in 30 lines. A restored focus would still lose a selection and a scroll position. Only an element that moves is focused again |
| Long values | parse the result in the page, or a route for the value alone | The route, read as text. `JSON.parse` rounds integers above 2^53, and cannot show the start of a value without the rest |
| A lost campus | remember it in the page, or in the peer | The peer, which looks every 15 s. People open the page after the trouble |
| Totals covered eight jobs | ask about all each second, or take turns | Turns of eight, so the load on keepers stays the same |

Screenshots showed what the tests did not: numbers broken across lines in a value and, on a phone, tiles whose words wrapped
to three lines and profile bars too short to compare.
