# Lying clerks hide a faulty host that leaves (open above 3,000 peers)

**Who found it.** The model that built the [clerks](../clerks.md) named the window. A model tester showed it in the simulator.

**How it showed.** Every clerk withheld its bundles. A faulty host vanished 50 ms after it would once have told the keepers itself. Nobody ran its item, and it was not convicted.

**Cause.** Only the host turns to other clerks, and only after 2.5 s. Every grid of over 128 peers had that window, though keepers bore the old way up to about 3,000.

**Fix.** Up to 3,000 peers, late checks and dissents go straight to the keepers again. The size is the largest of the last 15 minutes, or a side of a cut would go back to the old way just when it costs most.
Passes still go by clerks, since a withheld one costs only a repair. Keepers wait for letters from 1,500 peers on, since a host may count more peers than they do.

**Cost.** Up to 3,000 peers it is what it was before clerks. By arithmetic from 5,000, that is at most 40 ms a second of a keeper when calm, and 300 in a cut. It was not run at that size. Larger grids pay nothing for it.

**Young jobs.** By reading, honest clerks could be too slow as well. Keepers wait a twentieth of a job's age, and a clerk's round is a second. So an overtaken run of a job under 30 s old is now told straight at any size, as a dissent is.
In `fleet-magnified` with 600 peers and a cut, that was 1 notice of 942 and 1 of 791, on two seeds. At 30,000 that would be under one dial a second at each keeper.

| Other options, none built | Why not |
|---|---|
| A grid-wide ration of straight notices at any size | In a cut, 15 ms a second buys those of 150 hosts. That is one notice in 200 at 30,000 |
| Both ways at once in the smaller grids | Keepers would pay for both, and gain nothing |
| Four clerks at once | It turns 8% into 0.7%, and doubles the clerks' 450 MB a day |
| Two members, drawn from the whole grid, carry on if the host falls silent | The best next step. If 2% plot, both lie one time in 2,500. But a cut looks like a silent host, so its cost at the keepers needs a run at 10,000 |

**What stays.** Above 3,000 peers the window is as it was. [Trust](../../docs/trust.md#clerks) has the odds.

**Tests.** `LyingClerksTest.keepersThatCanBearItAreToldStraight` and `OutboxTest`. The same case with clerks, `aHostThatIsGoneAtOnceIsCaughtThoughAllClerksWithhold`, is expected to fail.
The tests of clerks and `fleet-magnified` use `Defences.withClerks`, so they take the way of a large grid.
