# Hundreds of jobs do not end on starved keepers

**How it showed.** `crowded` saves 350 tiny jobs on twelve paused peers, and destroys two pairs. On cores that a grid of 70 peers and a simulator were also using, 331 of the jobs had no end four minutes after the pause.
Their work was done, and `status` said that one to three of eight keepers answered in time. No keeper had lost a job. With eight cores to itself the scenario passed, but took 76 of its 90 s, and the peers used 6.7 cores and sent about 180,000 messages each.

**Found by** `audit.promises`, seed 5971 at cc9cdad7. The simulator shows it too. Twelve peers keep about 250 jobs and lose two pairs 30 s apart. Their cores come back after 60 s, and messages and signatures cost a multiple of `Costs.MEASURED`.

| Costs | With no client | With a client that follows every job |
|---|---|---|
| 1 | all end within 15 s of the cores' return | all end within 75 s |
| 2 | about half of the seats are still taken after 180 s | nearly all are |
| 4 | as many seats are taken after 180 s as at the start | nearly all are |

**Cause.** [The earlier fix](crowd-of-jobs.md) gave each kind of repeat a fixed rate. Together those rates need most of a core, so on a slower thread the repeats crowd out the votes.
The largest are the seats' questions, the search for each root's holder, and the questions about ends that a peer asks when a lag of 3 s looks like a sleep.

**What was tried.** Asking one keeper about each end, in place of all, removed the last kind. At twice the costs, all but 52 seats were then free after 105 s. Those 52 were not traced. At four times it changed nothing, since the other repeats filled the room. It was not kept.

**Fix.** A peer takes itself to have slept only if it handled no event for 3 s, where a late tick was enough. At twice the costs, with a client that follows 250 jobs, all now end 93 s after the cores' return. Before, one had ended after 240 s.

**Test.** `CrowdOfJobsTest.jobsEndAfterTwoPairsOfLossesThoughEachKeeperHasHalfACore`.

**What failed.** Giving a beat of seats or roots an eighth of its questions while the thread is behind brought those 93 s down to 46. But it also slows the ticks that begin hand-overs, so it was not kept.

**On real processes the crowd also strands jobs.** `crowded` ran twice on eight cores that other work was using, with a load of 50 to 80 on sixteen. With the short beats, 97 of 388 jobs had no end, and with only the fix above 50 of 364.
The four that the audit looked at in each run had four of eight keepers left. So their hand-overs had not been decided in the 30 s between the pairs of losses. The seeds and loads differed, so the runs do not compare the two versions.

**What stays.** At four times the costs, no job had ended after 120 s. Most messages are then the gateways' questions about ends, and their answers. The repeats need one budget that follows the answers, and in which hand-overs go first.
