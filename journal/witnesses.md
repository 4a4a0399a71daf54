# Who witnesses a change of the charter

**The problem.** A change was confirmed by three peers, and `rotate` needed all but two, so the two sets had to meet. But both counted from the peers that the grid listed.
A restarted small grid lists only those who have come back, and a peer that shuts down cleanly announces that it is not steady. So the set shrank just when it mattered:
one peer of eight confirmed a revocation, and three of eight let a rotation undo one. Some 43 earlier bugs were of old folders and lagging peers too.

**Three rules now hold.**

1. **The witnesses come from what the operator has signed:** the members who were invited as always on. Lists and announcements can only add to them.
   They count by member, since the machines of one member can be forgotten together. With under three such members, those who are not researchers count, with the profile's contacts.
2. **Every change merges.** Revocations, lifts and retirements were unions already, and the later release key won. Shares went by the serial, which an old copy can outrun. Each count now has a date.
3. **A peer never drops a revocation that it has stored,** even at a rotation that lacks it. It reports the key, and the operator's next command names the member.

Two later fixes add [the machines that peers remember](bugs/rotation-misses-forgotten-machines.md), and let [two of the first three members](bugs/unused-invitation-stops-confirmations.md) confirm with any third machine.

| Option | Why it lost |
|---|---|
| Save a small grid's list too | It mends the restart and not the clean shutdown, nor a peer that lost its database |
| Each change names the charter that it amends, and a peer with another refuses it | Lagging peers would take the old copy's change and the rest refuse it, so the grid would stay split until the operator's next command, with a revocation in force on one side only. Merging puts both changes in force everywhere at once, which is what the name was meant to ensure. For a rotation, a thief could have any peer refuse it by signing one more revocation |
| Spread a revocation of the retired key after the rotation | Nothing shows that it was signed before. The thief whom the rotation was meant to stop could revoke everyone |
| Let the next command repeat it unasked if three witnesses report it | A thief can make any earlier member's machine, and so three witnesses |
| Stop counting a member whose peer says that it has left for good | That is an announcement again, and the member may have another machine that was forgotten |

**A wrong guess.** I first let volunteers who had never run a peer count as forgotten peers in `revoke`'s guard. Three unused invitations then stopped the revocation of a researcher who had no peer at all, which `OperatorCommandsTest` showed.
Three forgotten always-on members did the same, in a tester's script. The guard now counts only always-on members and silent contacts, and only when the one to revoke may be away too.

**Costs.** An always-on member who has gone stays a silent witness until revoked or expired, and the refusal names them. A grid with no always-on members needs `rotate --few-peers` once three volunteers are away or have not joined.
A thief's revocation that reached a sleeper before the rotation did stays in force on that peer. The thief could already keep that peer with a rotation of their own.
