# A lying board could still aim the whole grid at one peer

**How it showed.** The list of known bugs quoted 2,400 messages a second from [an old run](../parallel-simulation.md). That case had been
[mended since](../what-broke-at-scale.md), by letting each name rest. Reading the mend showed a way round it.

**Cause.** A newcomer's name says through which peer it is reached. A board could make up fresh names, which never rest, and give them all
the same go-between. On 200 simulated peers that one got 760 offers a second, and the number grows with the root's boards.

**Fix.** A board gives out at most four names in 300 ms for each go-between other than itself.

**Test.** `FindingWorkTest.norCanItByMakingUpPeersThatAreReachedThroughThatOne`.

**Cost.** When many newcomers share a lowest board, each higher board names them at that pace.
