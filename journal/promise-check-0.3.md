# Checking every promise of 0.3.0

**The problem.** The check of 0.2.0 met only four of its known bugs. Its jobs were modest, its grids had 8 to 16 peers, and its faults fell on peers at random.

**Method.** [`audit.promises`](../audit/README.md#every-promise-on-one-machine) now aims faults at one job's keepers, and adds quotas, slow links, renewals, bad neighbours and jobs near the limits.
A model that wrote none of the product extended and ran it. The first two tables have all its runs, each with a fresh seed. Two to five ran at once on nine cores, which were mostly
saturated. So a late job or answer is weak evidence, and a stranded job or a second end is not affected by that. Each table is in the order in which its runs began.

## Release 0.2.0

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 5bc5b4b4 | `--seed 390923311 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 253 | Two ends, after backups. The emptied disks gave none: see below |
| 5bc5b4b4 | `--seed 830405533 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 283 | Two ends, in both |
| 5bc5b4b4 | `--seed 267862854 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 238 | `last_five` strands its job |
| 5bc5b4b4 | `--seed 111237829 --peers 12 --no-load revoke revoke_busy revoke_researcher renewal locked crowded` | 356 | 3,282 | 15 of 335 jobs of full keepers are stranded, and 16 in all never end. Revoked jobs stay `running`. `renewal` and `locked` passed. `revoke_busy` could not tell, so the status was 2 |
| 5bc5b4b4 | `--seed 547906682 --peers 18 --no-load exodus desertion` | 20 | 243 | One of four jobs cannot be found while its keepers are shut down |
| 5bc5b4b4 | `--seed 971669396 --peers 5 --slots 3 --heap 512 --no-load snoop glutton rivals stuck` | 18 | 279 | A wrong value beside `snoop`, two jobs `unrepeatable` with four alarms, and a starved small job. The 7 about `stuck` were the check's own mistake |
| 5bc5b4b4 | `--seed 202853893 --peers 8 --no-load true_bounds long_shared graphs` | 25 | 426 | Both shared jobs and both graphs do not end. The games passed |
| 5bc5b4b4 | `--seed 128392168 --peers 8 --no-load cached_inputs overfill evictions` | 29 | 612 | A cache keeps a result out, and a sweep leaves everyone busy. `evictions` came after that, so its job was never saved |
| 5bc5b4b4 | `--seed 186697374 --peers 70 --no-load forgetful` | 16 | 432 | None, so it does not show the copies that 0.2.0 loses on a large grid |
| 5bc5b4b4 | `--seed 834684770 --peers 12 --no-load true_bounds revoke_busy renewal` | 28 | 332 | 10 of 12 games give a wrong move. `revoke_busy` and `renewal` passed |

## During the work on 0.3.0

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| adb9d5b7 | `--seed 70531`, before the check was extended | 625 | 9,638 | None |
| 9112ddce | `--seed 574144780 --peers 10 --liars 1 --no-load stubborn` | 88 | 1,424 | None. `LONG_BATCHES` took 79 s, and the other 12 lies 5 to 23 |
| before 24b683a2 | `--seed 694591807 --peers 5 --no-load restored_cancel emptied_cancel` | 8 | 203 | **Two ends**, after backups |
| 9112ddce | `--seed 756145529 --peers 8 --no-load true_bounds graphs bulk widest deepest` | 27 | 458 | **`widest` and `deepest` are late** |
| a1a46999 | `--seed 1069579111 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 510 | None |
| 11713786 | `--seed 436976843 --peers 12 --no-load revoke revoke_busy revoke_researcher renewal locked crowded` | 377 | 3,220 | `revoke` saw a step thread awake in 3 samples, against 278 before. Probably an idle thread that expired; not shown |
| 11713786 | `--seed 776562662 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 249 | None |
| 11713786 | `--seed 945694686 --peers 8 --no-load deepest widest long_shared true_bounds` | 25 | 404 | **`widest` and `deepest` are late.** The second counted 5.7 million tasks, of 297,000 |
| 11713786 | `--seed 226021459 --peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown` | 357 | 6,405 | None |
| d41bd0e0 | `--seed 605478081 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 15 | 211 | None |
| d41bd0e0 | `--seed 285242682 --peers 18 --no-load exodus desertion` | 20 | 302 | None |
| d41bd0e0 | `--seed 318133343 --peers 12 --no-load slow_leave` | 14 | 147 | **A job is stranded for good** |
| d41bd0e0 | `--seed 42763421 --peers 70 --no-load forgetful faded_cancel roomless` | 18 | 531 | None |
| d41bd0e0 | `--seed 34555795 --peers 12 --no-load slow_leave` | 15 | 313 | **The same.** The control ends |
| d41bd0e0 | `--seed 907894612 --peers 8 --no-load evictions cached_inputs overfill slow_links` | 32 | 670 | **A sweep stalls another researcher's job** |
| d41bd0e0 | `--seed 292397651 --peers 18 --no-load slow_desertion` | 16 | 159 | None |
| 3755cc72 | `--seed 289997365 --peers 8 --no-load overfill` | 27 | 674 | **The same**, and two of the sweep were late once they had room. The control ends |
| 3755cc72 | `--seed 598943508` | 676 | 14,527 | One answer took 15.5 s. A chain of 20 rounds had not ended after 317 s; it was at 99% and advancing |
| 0a98b7b0 | `--seed 357727028 --peers 12 --no-load slow_leave revoke` | 17 | 266 | The job now survives, but two `leave`s were refused with a false reason. One answer, with 70 MiB, took 11.6 s. `revoke` saw steps, but its first job had overrun, so the member still had work |
| 0a98b7b0 | `--seed 640180185 --peers 12 --no-load leave_and_crash` | 15 | 259 | The job survives. One `leave` was refused likewise |
| 0a98b7b0 | `--seed 499652419 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 399 | 8,839 | **12 jobs are stranded** after a blackout with two lost disks |
| 0f532a49 | `--seed 47716782 --peers 8 --no-load overfill` | 27 | 651 | **The sweep still stalls the other job** |
| 0f532a49 | `--seed 697427021 --peers 8 --no-load deepest revoke` | 12 | 289 | **`deepest` is late** |
| 0f532a49 | `--seed 128979900 --peers 8 --no-load deepest` | 10 | 214 | **Late**, beside only one other run. It counted 7.3 million tasks |
| 0f532a49 | `--seed 587913484 --peers 7 --mix tricky blackout` | 103 | 1,473 | **2 jobs are stranded** |

No run of 0.3.0 gave a wrong value, or shunned an honest member.

## Just before the release

Another model, which wrote neither the product nor the check, made these 11 runs in half an hour, each with a fresh seed, and changed nothing in the check.
Each run had a lane of nine cores. Builds of newer commits briefly shared them, and other work ran on the machine. Fixes were still landing, so the runs are on four commits.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 669f472e | `--seed 1051652936` | 629 | 10,017 | None |
| 669f472e | `--seed 913716220 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 214 | None |
| 060dc036 | `--seed 1034133398 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 221 | 2,847 | None |
| 060dc036 | `--seed 1047183286 --mix searches flapping stale_address flood revoke stranded` | 466 | 4,360 | None |
| 060dc036 | `--seed 296282106 --peers 14 --liars 2 strike split three_way lossy workers blackout` | 218 | 4,939 | None. The liars told 19,026 lies, and only they were shunned. Some short jobs took up to 147 s, across killed workers and the blackout |
| 060dc036 | `--seed 340034384 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 446 | **`widest` and `deepest` are late** |
| 28b7b4f6 | `--seed 805636945 --no-load slow_leave leave_and_crash` | 17 | 147 | None |
| 28b7b4f6 | `--seed 671491682 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 15 | 171 | None. One answer to Python took 10.1 s, within the judge's allowance |
| 28b7b4f6 | `--seed 878073784 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 361 | None |
| 28b7b4f6 | `--seed 177499403 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 184 | 2,408 | None. Run again because the sandbox had changed |
| b443ed0e | `--seed 1072320797 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 204 | **Two ends**, after backups |

That is 1,831 saved jobs and 26,114 calls, with no wrong value and no lost job. Each time the judge noticed all 20 planted violations.
The three real ones were the product's. At that time:

- On five members, a job that was read as cancelled was read with its value 9 s later, after two backups were restored. `SecondEndTest` was expected to fail on that.
- The recursion had not ended after 150 s, and counted 58 million tasks. `DeepRecursionTest` was expected to fail on its repeated work.
- The formula had done 61,043 tasks after 90 s, with 45,954 ready and one peer at work. No test was expected to fail on that.

The cores were about half idle under those two, so crowding does not explain them. Both were then cancelled, so their values were not seen.

Not run, for lack of time: the README's lines with 13 peers, `--laptops`, `long_idle`, `evictions`, `stubborn`, `revoke_busy`, 18 peers and 70 peers.
So the stall in `overfill` was not checked again.

## After the last fixes

A third model, which wrote neither the product nor the check, made these runs. All but one had a fresh seed. It added `new_contacts`, and changed nothing else in the check.
Each run had a lane of eight or nine cores, while other work ran on the machine. Python's tests shared the lane of `slow_leave` for a minute or two.
Fixes were still landing, so the runs are on several commits, of which 81b58466 is the last.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 1c92d143 | `--seed 963023785 --laptops --mix data calm strike roam one_way blackout farewell stranded night` | 331 | 4,528 | None. In `stranded` the resumption was not saved, so that part showed nothing |
| 81a0d396 | `--seed 449944550 --peers 8 --no-load evictions cached_inputs overfill slow_links` | 33 | 700 | None. Beside the sweep, the other researcher's job took 2 s |
| 81a0d396 | `--seed 265963788 --peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown attrition` | 570 | 9,917 | None. The liar told 25,804 lies. Some short jobs took up to 105 s, on saturated cores |
| b6af9c1e | `--seed 890071738 --peers 70 --no-load forgetful faded_cancel roomless` | 18 | 522 | None |
| fe06b226 | `--seed 745059358 long_idle needle wake clocks wrong_date full_restart bridge star sieve large lids setback` | 243 | 3,030 | None |
| 947e66f4 | `--seed 377529029 --no-load revoke_busy revoke_researcher renewal locked crowded` | 381 | 3,147 | None. The revoked member held the root, so only the new job tested it |
| 3dc8db27 | `--seed 320115369 --peers 18 --no-load exodus desertion slow_desertion` | 21 | 330 | **The grid stays split in two**, which gave 33 violations |
| 4398d87f | `--seed 996360619 --peers 10 --liars 1 --no-load stubborn` | 88 | 959 | None. `LONG_BATCHES` took 28 s, and the other 12 lies 3 to 9 |
| 4398d87f | `--seed 74409405 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 140 | None |
| e0a40d86 | `--seed 30474618 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 268 | None. `widest` and `deepest` took 1 s each, and the larger graph 35 s |
| e0a40d86 | `--seed 677592076 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 212 | None |
| ce57c613 | `--seed 320115369 --peers 18 --no-load exodus desertion slow_desertion` | 21 | 216 | None. The split's seed again, but other peers left, so it does not show the fix |
| ce57c613 | `--seed 1021483161` | 572 | 8,820 | None |
| ce57c613 | `--seed 420351184 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 141 | None |
| 81b58466 | `--seed 332959586 --no-load new_contacts` | 13 | 109 | None. The grid was whole 1 s after the contacts had started |
| 3dc8db27 | `--seed 1067351680 --no-load new_contacts` | 13 | 143 | **The split**, with 16 violations. A control, on the commit that first showed it |
| 81b58466 | `--seed 291879410 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 171 | 2,196 | None |
| 81b58466 | `--seed 66508248 --no-load slow_leave leave_and_crash` | 17 | 145 | None |
| 81b58466 | `--seed 399823851 --mix searches flapping stale_address flood revoke stranded` | 441 | 4,186 | None |
| 81b58466 | `--seed 747256489 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 257 | None |
| 81b58466 | `python3 -m audit local DIR` | 46 | 204 | None |
| 81b58466 | `--seed 225452072 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 213 | None |
| 81b58466 | `--seed 1028859871 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 15 | 172 | None. One answer in `queued_retry` took 10.1 s, within the judge's allowance |

The 22 runs of `audit.promises` saved 3,048 jobs and made 40,351 calls, with no wrong value, second end or lost job. Each time the judge noticed all 20 planted violations.

A developer (a model) then ran the two lines that were left, unchanged, at 81b58466. Neither had a violation: `--seed 1679` with 14 peers and two liars saved 269 jobs
in 5,044 calls, and `--seed 29649` with `snoop` 31 in 357.

In the simulator, `chaos-all` on 12 peers passed 3,000 fresh seeds from 3,000,000 at 1a7363d4, and 3,000 from 3,100,000 at 81b58466. They ran 26,240 jobs.
It passed 1,800 more from 4,000,000 at 27d2326d, and 1,200 from 4,100,000 at 9b4e1a41, with 13,237 jobs. Only the clients' roll call changed the simulated code between those two.
It passed 3,000 more from 6,000,000 at e3bf1a4a, and 500 from 6,100,000 at b30ac9a4, which has the last change to a protocol.

In the split, nine keepers left in turn, and all three first contacts were among them. They joined again with new keys and empty folders, and met only each other.
For the five minutes until the run ended, neither half could read the other's jobs. [The bug's entry](bugs/replaced-contacts-split-the-grid.md) has the cause and the fix.
A seed does not fix the keys, and so not the keepers. `new_contacts` therefore replaces the three contacts on purpose.

## After the last testers' finds

A fourth model, which wrote none of the product, made these runs. All but one had a fresh seed. It added `second_leave` and a retry after each jump of the clock.
One or two runs shared a lane of eight cores, at times with a build, while other work ran on the machine.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 83e6b5ae | `--seed 678796213 --peers 8 --no-load second_leave` | 10 | 94 | First draft. The check itself failed, with status 2. The one who stayed exited later |
| 83e6b5ae | `--seed 1068300883 --peers 8 --no-load second_leave` | 10 | 116 | A draft with no outage. **The one who stayed exited later**, so the next job was not saved |
| 83e6b5ae | `--seed 386419199 --peers 8 --no-load second_leave` | 11 | 99 | A draft with no pause. **The one who stayed exited later** |
| 83e6b5ae | `--seed 36312111 --peers 8 --no-load second_leave` | 11 | 109 | A draft. **All eight exited** as handed over, though each `leave` was refused |
| 83e6b5ae | `--seed 212926094 --peers 8 --no-load second_leave` | 12 | 131 | The final scenario. **The same**, and one more exit |
| 93e09340 | `--seed 334755525 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 210 | None |
| 93e09340 | `--seed 294400401 --no-load slow_leave leave_and_crash` | 17 | 177 | None |
| 93e09340 | `--seed 907580955 --peers 8 --no-load evictions cached_inputs overfill slow_links` | 33 | 643 | None |
| 93e09340 | `--seed 513438291 --peers 10 --liars 1 --no-load stubborn` | 88 | 985 | None |
| 93e09340 | `--seed 295129233 --peers 18 --no-load exodus desertion slow_desertion` | 21 | 213 | None |
| 47585d7e | `--seed 466011433 --peers 8 --no-load second_leave` | 12 | 113 | None |
| 47585d7e | `--seed 191721238 --no-load revoke_busy revoke_researcher renewal locked crowded` | 375 | 3,087 | None |
| 47585d7e | `--seed 534761186 --laptops --mix data calm strike roam one_way blackout farewell stranded night` | 307 | 3,956 | None |
| 47585d7e | `--seed 868439657 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 177 | 2,287 | None |
| 47585d7e | `--seed 27169926 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 14 | 161 | None |
| 6c7b4ca6 | `--seed 228816055 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 141 | None |
| 6c7b4ca6 | `--seed 976150528 --no-load new_contacts` | 13 | 111 | None |
| 6c7b4ca6 | `--seed 82266823 --peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown attrition` | 520 | 8,343 | None |
| ad30d457 | `--seed 224390310 long_idle needle wake clocks wrong_date full_restart bridge star sieve large lids setback` | 257 | 3,150 | **One idempotency key made two jobs**, in `wrong_date` |
| ad30d457 | `--seed 230554652` | 592 | 9,380 | None |
| ad30d457 | `--seed 626896565 --peers 14 --liars 2 strike split three_way lossy workers blackout` | 277 | 5,021 | None |
| ad30d457 | `--seed 704637419 --mix searches flapping stale_address flood revoke stranded` | 458 | 4,289 | None |
| ad30d457 | `--seed 307121050 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 256 | None |
| ad30d457 | `--seed 276958802 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 356 | None |
| ad30d457 | `--seed 563688732 --peers 70 --no-load forgetful faded_cancel roomless` | 18 | 446 | None |
| ad30d457 | `--seed 240847268 --peers 8 --no-load clocks wrong_date` | 18 | 155 | **The same.** A control, with the new retry |
| 9b4e1a41 | `--seed 670189833 --peers 8 --no-load clocks wrong_date` | 18 | 156 | None, with the new retry |
| 9b4e1a41 | `--seed 224390310 long_idle needle wake clocks wrong_date full_restart bridge star sieve large lids setback` | 254 | 3,092 | None. The same seed again, but that retry comes by chance |
| 9b4e1a41 | `--seed 500567297` | 565 | 8,644 | None |
| 9b4e1a41 | `--seed 628909524 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 155 | 1,929 | None |
| 9b4e1a41 | `--seed 877665533 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 221 | None |
| 9b4e1a41 | `--seed 930068669 --peers 8 --no-load second_leave` | 12 | 127 | None |
| 9b4e1a41 | `--seed 865653718 --peers 8 --no-load evictions cached_inputs overfill slow_links` | 33 | 614 | None |
| 9b4e1a41 | `--seed 519767650 --no-load slow_leave leave_and_crash` | 17 | 147 | None |
| 9b4e1a41 | `--seed 854181211 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 141 | None |
| 9b4e1a41 | `--seed 1030546076 --no-load new_contacts` | 13 | 110 | None |
| f5c8fc2d | `--seed 25733 --peers 14 --liars 2 strike split three_way lossy workers blackout` | 221 | 3,044 | None. The last fix's author ran it |
| f5c8fc2d | `--seed 17586 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 251 | None. Likewise |

The 31 runs after 83e6b5ae saved 4,366 jobs and made 58,661 calls, with no wrong value or lost job. Each time the judge noticed all 20 planted violations.
The two jobs of one key each kept their own end, though the judge, which goes by name, also reported a changed end.

## After the closing fixes

A fifth model, which wrote none of the product, made these runs, each with a fresh seed, on the newest code at its start.
Two to four runs shared 7 to 14 cores, at times with a build, while other work ran on the machine.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 0977fe80 | `--seed 954985181 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 160 | None |
| 0977fe80 | `--seed 33096586 long_idle needle wake clocks wrong_date full_restart bridge star sieve large lids setback` | 243 | 3,192 | None |
| 0977fe80 | `--seed 791791599 --no-load new_contacts` | 13 | 180 | None |
| c7eeab2e | `--seed 312386064 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 224 | None |
| 732bc3a6 | `--seed 556092770 --laptops --mix data calm strike roam one_way blackout farewell stranded night` | 341 | 4,533 | **A step thread of one peer was awake 3 s after a cancel.** Probably the check's mistake: see below |
| 732bc3a6 | `--seed 799671942 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 284 | None |
| 51a5c763 | `--seed 870956819 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 14 | 176 | None |
| 51a5c763 | `--seed 563277218 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 162 | 2,078 | None |
| 1e7c1bf8 | `--seed 826964797 --peers 70 --no-load forgetful faded_cancel roomless` | 18 | 449 | None |
| eecd0ec5 | `--seed 183840366 --peers 8 --no-load evictions cached_inputs overfill slow_links` | 33 | 601 | None |
| eecd0ec5 | `--seed 309614309 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 324 | None |
| 3fa2797b | `--seed 249463182` | 600 | 9,179 | None. Two answers to Python took 10.3 and 11.3 s, within the judge's allowance |
| 3fa2797b | `--seed 116792568 --peers 18 --no-load exodus desertion slow_desertion` | 21 | 219 | None |
| 3fa2797b | `--seed 277770465 --no-load revoke_busy revoke_researcher renewal locked crowded` | 391 | 3,273 | None |
| 25abf029 | `--seed 12104565 --mix searches flapping stale_address flood revoke stranded` | 428 | 3,969 | **A step thread of the revoked member was awake in one sample.** Probably the check's mistake too |
| 25abf029 | `--seed 143762811 --peers 8 --no-load second_leave` | 12 | 111 | None |
| f97c55a3 | `--seed 260997334 --peers 14 --liars 2 strike split three_way lossy workers blackout` | 240 | 4,974 | None. Some short jobs took up to 152 s, across killed workers and the blackout. One answer to Python took 17.7 s, within the judge's allowance |
| e3bf1a4a | `--seed 906346982 --peers 5 --no-load emptied_cancel restored_cancel` | 8 | 149 | None |
| e3bf1a4a | `--seed 886072947 --peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown attrition` | 489 | 7,436 | None |
| e3bf1a4a | `--seed 123747108 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 231 | None |
| e3bf1a4a | `--seed 236607591 --no-load revoke_busy revoke_researcher renewal locked crowded` | 391 | 3,283 | None |
| e3bf1a4a | `--seed 694409704 --no-load slow_leave leave_and_crash` | 17 | 147 | None |
| e3bf1a4a | `--seed 39177002` | 557 | 8,623 | None. One answer to Python took 15.2 s, within the judge's allowance |
| e3bf1a4a | `--seed 1004048926 --peers 8 --no-load second_leave` | 12 | 122 | None |
| e3bf1a4a | `--seed 580590485 --peers 10 --liars 1 --no-load stubborn` | 88 | 798 | None |
| e3bf1a4a | `--seed 247308862 --mix searches flapping stale_address flood revoke stranded` | 441 | 4,170 | None |
| e3bf1a4a | `--seed 577747760 --peers 18 --no-load exodus desertion slow_desertion` | 21 | 229 | None |
| e3bf1a4a | `--seed 266787789 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 180 | 2,309 | **One idempotency key made two jobs**, across a restored backup. The check's mistake: see below |
| e3bf1a4a | `--seed 263818867 --peers 14 --liars 2 strike split three_way lossy workers blackout` | 241 | 5,162 | None |
| 808b3bb0 | `--seed 568311253` | 623 | 9,876 | **The same**, across a wiped disk. It began before the judge was changed |
| 808b3bb0 | `--seed 972244181 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 15 | 181 | None. One answer to Python took 10.1 s, within the judge's allowance |
| 34fe0526 | `--seed 1061992128 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 212 | 2,748 | None |
| 34fe0526 | `--seed 145764543 --peers 8 --no-load true_bounds long_shared graphs bulk widest deepest` | 29 | 275 | None |
| 34fe0526 | `--seed 363102058 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 345 | None |
| b30ac9a4 | `--seed 544636279 --no-load new_contacts` | 13 | 109 | None |

These 35 runs saved 5,978 jobs and made 80,119 calls. Each time the judge noticed all 20 planted violations.

A worker reads its peer's messages on a step thread. One comes 20 s after each job, and in the `--laptops` run one was due in the second that was watched.
The rule for a cancel took a single sample of such a thread for work. That run kept no samples, so this cause is not proven.
A separate run at 732bc3a6 (seed 4242, 119 jobs, no violation) cancelled that job 14 times. Every peer stopped within 0.1 s, and later wakes took at most 0.35 ms.
In `revoke` such a message was due too. A step gives four or five samples, and all 12 peers had refused the member's links three seconds before.
`--seed 4244 calm revoke` tried both new rules at 25abf029, with 26 jobs and no violation.

The two jobs of one key came from a repeat that began 0.14 s before its peer was killed and restored from a backup, which was older than the key.
P36 holds only at a peer with its disk. The check had tested that before each call, but not at its answer.
In the second case the peer was wiped 2 s into a first submission, which Python repeated by itself. The caller saw one ID, and the list shows two jobs.

All 20 lines ran, but no one commit had them all. Twelve ran on e3bf1a4a, and five on 808b3bb0 or 34fe0526, which have the same product. Two fixes to the keepers came after those.
`--seed 297006962 --peers 5 --no-load emptied_cancel restored_cancel` began on b30ac9a4, which has those two, and was stopped unjudged when time ran out.

## What it found

| Fault | State at its last run |
|---|---|
| On five members, two restored backups and a split give a job two ends. The two count each other's answers when they catch up | seen up to b443ed0e, and not at 4398d87f or ce57c613. The README's [known issues](../README.md#known-issues) have the cases that remain, which the check does not make |
| `quarry leave` erased a seat after 3 s, handed over or not. With 70 MiB of input and links of 20 Mbit/s, four who left in turn stranded a job | mended by 0a98b7b0, where half of such leavers are refused although peers have room. The runs at 28b7b4f6 and 81b58466 had no violation |
| One researcher's results that wait for room fill the caches, and another's job stalls | seen up to 0f532a49, and not in one run at 81a0d396 |
| A recursion 99,000 deep does not end in 150 s, and a formula of 90,000 tasks not in 90 | seen up to 060dc036. Each took 1 s at e0a40d86 |
| On seven members, a blackout with two lost disks strands jobs. By reading, each of the three keepers that are left needs three others | seen in two runs of two up to 0f532a49, and in none of those at 060dc036, 28b7b4f6 and 81b58466 |
| If all first contacts are replaced at once, newcomers form a second grid, which the first does not find for minutes | mended by ce57c613. `new_contacts` fails at 3dc8db27 and passes at 81b58466 |
| A date that jumps ahead by over a day [erases a peer's idempotency keys](bugs/wrong-date-forgets-keys.md) | mended by 9b4e1a41. `wrong_date` with its retry fails at ad30d457 and passes there |

## Changes to the check after a run

No time limit was raised.

| Scenario | Change |
|---|---|
| `emptied_cancel`, and whatever empties a database and restarts at once | A killed peer's kernel still delivered the cancellation. Its sockets are now destroyed |
| `true_bounds` | Random games seldom had a bad first move. It now draws only those that have |
| `renewal` | It restarts all peers at once, so that no hand-over renews the seats. 0.2.0 still passes |
| `revoke_busy` | Its rounds are shorter, and it waits until the other peers have worked for longer than a round. It had stopped as inconclusive |
| `stuck` | Removed. Its initialiser passed the limit of 10 s, so the job was rightly refused |
| `slow_leave`, `overfill` | Each gained a control |
| `new_contacts` | Added, since `desertion` replaces all first contacts only by chance |
| `second_leave` | Added for [a tester's find](bugs/second-leave-loses-a-result.md) that the check had missed |
| `clocks`, `wrong_date` | Each retries a key from before the jumps. Under load the keys may be pruned before the jump, so this is sure only with `--no-load` |
| The cancel after each wait for work | A peer counts as working if it has five samples, or over 5 ms of CPU time, in the same second as before. A lone sample had counted, but only if no earlier one hid it. With no cancel, the new rule names all 8 peers of 8 (seed 4243) |
| `revoke` | Likewise, and the CPU time that the revoked peer books to researchers must not change. Before the revocation the rule must name that peer. `wake` still counts a lone sample |
| Two jobs of one key | An ID is not counted if a peer first gives it after its disk was replaced. With that mark added, the failing record passes, and fails again with a third ID |

## Not shown

- `renewal`, `locked`, `forgetful` and `glutton` pass on 0.2.0, so they do not reach the bugs that they were written for. `stubborn` needs liars that 0.2.0 lacks.
- Not run on 0.2.0: `stubborn`, `overflow`, `comb`, `heavy`, `bulk`, `widest`, `deepest`, `faded_cancel`, `roomless`, `new_contacts`, and those with slow links.
- Each of the README's lines has run on some commit of 0.3.0, but no one commit had the whole check. 81b58466 had 9 of the 19. All 20 ran between 93e09340 and 9b4e1a41, which had 9. f5c8fc2d, after one more fix to the runtime, had 2.
- On 83e6b5ae, `second_leave` shows the last holders vouching for each other, but in five runs never the erased result, which needs a narrow race.
- No liar of the lab poisons a shared task or a constant. `Strain.java` has jobs for one.
