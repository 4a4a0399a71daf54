# Peers that update themselves

**Problem.** An upgrade needed each of 30,000 volunteers to unpack an archive, and a change of runtime ended every running job.

## Who starts the new release

| Option | Why not, or why |
|---|---|
| Overwrite the service's files and exit | Windows replaces no open jar, the restart takes 30 s to 5 minutes, and a release that cannot start cannot go back |
| Rewrite the service's definition | Three managers, of which one has been run, and nothing for a peer in a terminal |
| A shell loop around the peer | A second one in `cmd`, and services do not start through a script |
| A supervising JVM for every peer | Memory on each laptop, before any update |
| **The installed program becomes the launcher once there is something newer** | Chosen. The service keeps its command and process, and the code that goes back is known to run here |

The price is an idle JVM beside each updated peer. It had 28 MB of private memory, or 85 to 105 MB if it had been the peer itself, until the next login. There is also a contract that can never change: `bin/quarry peer ARGS`, one variable, exit statuses 76 and 77 and a file named `proven`. The launcher runs the
release's own script, so each release picks its flags and its Java. The child halts when its standard input closes, so a killed launcher is still one crash. A stop goes by the `stop` file,
since Windows has no gentle signal. Only Linux has run any of this.

Going back needs the old release to read the data folder. So a release must not change `peer.db` beyond new tables before it has proved itself.

## What may run

A **publication** is a signed list of files, which spreads as a bulletin. Putting the list in the charter lost: a charter is in every invitation and in the answer to every
reservation, and signing one needs the root key. The files are ordinary payloads, so no transfer code is new.

A peer compares the version with its own, and then asks the unpacked command for its version, so an old archive under a new name fails before any hand-over. It acts only after 20 s among other
peers, since one that has just woken may hold a release that has been stopped.

The operator gives the files to three peers. Four more keep each, by its hash. A peer first asks four that announce the new version on its platform. The share whose turn has come grows with
the cube of the time, so nearly everyone finds such peers, and the first seven serve only the first few. In the simulator the busiest peer served 9 copies among 100 peers, and 10 among 400 (one seed, all listed, in turn).
When a mistake in that test lost the archive at each restart, the seed served 63 and 291. A busy cache could do the same, so updated peers now hold it.

Researchers' peers are in the last third, since an updated one submits to the new runtime, which is busy until half the members have it. The stages follow the clock alone.
A gate on peers' reports of failure would let liars hold back a fix, so stopping is the operator's decision.

Archives are unpacked by the system's `tar`. The JDK has no reader, and a library for it would have to restore modes and times, on which the archive of classes depends.

## The runtime before

| Option | Why not, or why |
|---|---|
| Ship the old worker in the new archive | Doubles a download of 106 MiB, though it would also serve machines that join later |
| Build the old worker's command in the new release | Its flags and main class would be frozen |
| **Each release writes down its workers' commands** | Chosen. Later ones change only the heap and a few flags |

The first design had a hole, found by reading. `service install` replaces the jar in place, so the old command would have started the new engine under the old runtime's name, and had an honest
member convicted. The note now has each file's size and time, which are checked at every start.

## The test

`scripts/test-update` makes two further releases from the built one, by compiling changed sources into its jar. One has the next protocol and another runtime, and one also fails at its start.
That takes seconds, where a whole build took about 90 s. Their messages and engines are the same apart from the numbers, so it tests the change-over and not a real change of format.

Nine real peers were also updated twice under a job, from an archive named as portable. With all turns inside 90 s, four were away at once, and those four could not hand their seats over. The answer was right.
Turns are not coordinated, so a small grid needs a long spread too. Reading the launcher afterwards found that a second `quarry peer` during a trial deleted the release under the running one.
