# One path for the operator's commands

A restore or an overlap could undo [a revocation](bugs/renew-unrevokes.md), [a renewal](bugs/renewals-withdrawn.md) or [a change of the release key](bugs/old-release-key-returns.md).
Each command had opened the folder, decided, and only then locked it and asked the grid.

`Amendments` now locks the folder, learns what the grid has, lets the command decide and sign, and publishes. A command gets the folder only inside that call.

| State | How two copies combine |
|---|---|
| revocations, retirements, lifts | their union, in the folder and on peers |
| release key | the one that was named later, in the folder and on peers. The time is in the charter's additions |
| shares | the higher serial's |
| renewals | for each member, the certificate that lasts longer, as on their machine |

## What was rejected

- **Only merging all charters at once.** It mends the case that was found. But an old copy that reaches only a lagging peer outruns the grid's serial in three commands, so peers must know which key is later.
- **Merging retirements and lifts only in the folder.** A model testing this change restored a whole grid and retired a runtime. A laptop then brought a lost charter with a higher serial, and the runtime was back (`BulletinsTest.retirementsAndLiftsOutlastALostCharterWithAHigherSerial`).
- **Listing a replaced release key as revoked.** Two copies that each replace the same key would leave two good ones, and the serial would choose.
- **The time as the serial.** An old copy would then always win, with all that it had missed.
- **A quorum for every command.** A revocation must work through any one peer, and loses nothing by it. Only `renew` and `rotate` destroy what they have missed, so only they ask for three peers or half of the known ones. Three that all lag can still mislead them.

Once a peer shows a rotation, charters of the earlier key are ignored. They used to be merged, so a thief of that key who also ran a peer could have had revocations and retirements signed.

## What the first fixes missed

A model testing them on real processes found these.

| Fault | Now |
|---|---|
| A published renewal gave back a right that a later invitation had taken | the folder takes its date, and no right that the record lacks |
| `rotate` took a revoked record for the member who was invited again | such a record does not count |
| After a blackout no peer listed the absent, so `revoke` took a last copy | the profile's silent peers count too |
| The operator's own peer shared a wrong clock, and spread the publication | the date is first tried on all three peers, unsigned |
| 0.4.0 refused a `limits.txt` with `unconfined` | that line has its own file |
| `join` failed in another user's empty folder | the peer closes its files one by one |

Peers cannot tell a machine that ran `leave` from one that was stopped, so it too counts as away, and may take `--force`.
