# Renewals, departments, shares and usage

## Renewals

**Problem.** A renewal was a new file for each member, a `join` and a restart, for 30,000 people every 400 days.

| Option | Why not, or why |
|---|---|
| The charter extends every certificate | A few bytes, but the same as no expiry. Dropping a year's graduates would take 7,500 revocations, each of which is in every job |
| The charter has a bit for each member | Who may vote follows from the signed job alone, so each job would carry 4 KB of them |
| Send each certificate to its member | Most are asleep or unlisted, and the operator has no running machine |
| One bulletin with all | About 4.5 MB for every peer, and it grows with the grid |
| **Shards, named in a [publication](self-update.md#what-may-run)** | Chosen. Eight listed peers keep each, and a member fetches one of about 128 certificates |

A machine's credential has the member's signature on the machine's key alone, so a new certificate fits without the member's key. There are at most 256 shards, so the bulletin stops at about
10 KB. Past 32,000 members a shard grows instead. The three peers that the operator uploads to do hold everything, at about 150 bytes a member.

A peer's identity is in its signer, its greeter and every link. It restarts inside its process and does not swap those, so restarts are spread as a release's are.
An expired machine may dial for one purpose, which gets it its own certificate and no link.

Renewing 30,009 members took 11 s on two cores (one run), and the nine real peers of that grid took theirs.
In `PublicationsTest`, 120 of 320 peers sleep through the publication, and the seed and 19 others are destroyed. All 300 then get theirs, and none serves over a fifteenth of the bytes.

## Departments

The list held 64 machines of one member. Raising that for all would let 600 liars add 300,000 entries, so the number is in the certificate. One simulated run each, with 500 machines that start within 20 s:

| The others | The department | Listed by another peer | Running a step, 7 s after a job came |
|---|---|---|---|
| 24 | steady | all, within 20 s | 500 |
| 200 | casual | 396 after a minute, and the rest stayed unlisted | 500 |

A member's casual machines share two registrars, which take 64 and turn the rest into the list. So every peer hears of a department's sleep and waking. The second grid's size was estimated at 603 of 700.
Those runs took over two minutes, so the test has 150 machines.

## Unequal shares

Shares are in the charter. In a certificate they would hold until it expired, and boards, which see only the start of a key, could not read them. Each figure of [the census](fair-shares.md) is divided by the
researcher's shares. With 200 peers and 12 researchers, that alone gave 3.7 for four shares, and 0.90 to 1.22 for the others.

With three researchers it gave 2.3. All of the large share's peers turned to a small one at once, overshot, and swung back. The table has the large share's cores over its due, from 30 to 60 s,
for 16 and 48 peers with three seeds each.

| A peer's chance of turning | Of its due |
|---|---|
| as before | 0.59 to 0.67 |
| divided by the shares of who runs here | 0.63 to 0.97 |
| divided by the greater of both sides' shares | 0.54 to 0.88 |
| the same, with the gain capped at 1 | 0.85 to 0.97 |
| **divided by the shares of who runs here, with the gain capped at 1** | 0.85 to 0.99 |

My first guess, the second row, was not the cause: the gain has no bound as a researcher's cores near nought. Three of six runs with equal shares swing too. The cap was not tried there, since it
may slow a new job's start, so it holds only where the charter has shares.

## Usage

| Option | Why not, or why |
|---|---|
| Add up jobs' profiles | Only a job's owner can list it, and jobs are forgotten after 30 days |
| Integrate the census at its roots | It has no campuses, its roots move, and it would cost every peer something all the time |
| Ask every peer | 30,000 links from one gateway |
| **Ask 256 listed and 128 unlisted peers, on request** | Chosen. Each has its totals already. It is exact in a small grid, and costs nothing until someone looks |

It misses the machines that are away, and has no periods. The page asks only when a button is pressed, since every open page would otherwise survey the grid.
