# How many lying keepers one end can withstand

Let a committee of n decide with q votes. Two quorums share 2q - n keepers. If those all lie, they vote for the value on one side of a split and for the cancellation on the other.
Each side sees just what it would if the other had crashed, so no rule tells the two apart. One end despite k liars therefore needs 2q - n > k.

| Keepers | Must end without | So q is at most | Liars withstood |
|---|---|---|---|
| 5 | two lost | 3 | 0 |
| 6 | two lost | 4 | 1 |
| 8 | two lost and a silent liar | 5 | 1 |
| 11 | two lost and two silent liars | 7 | 2 |

`AgreementTest` plays the real consensus for each row. So nothing can be done on five members. On six or seven, one liar gives no second end while the spare seat is taken.
A drive that goes back to an image [looks like one that was switched off](bugs/two-backups-on-five-keepers.md#what-stays-open), and a grid that is restored whole has no trace of the first end. There only [the profile's memory](profile-memory.md) helps.

## Eleven seats by default

A job now gets eleven keepers whenever eleven always-on members offer a seat, and the grid lists 22 members. With 2% of liars among them, the committees that could give two ends fall from 1.0% to 0.12%.
`SeatsTest.elevenVouchedMembersMakeACommitteeThatWithstandsTwoLiars` tests it.

| Other option | Why not |
|---|---|
| Eleven seats from anyone | With eight vouched and three steady, of whom 29% lie, about 6% of committees have three liars. That is worse than eight seats |
| Eleven seats with few other members | Tried. A model testing real processes lost three pairs of a dozen, 30 s apart, and stranded a job that eight seats finish |
| Nine or ten seats with a quorum of six or seven | They would withstand two liars, but 0.4.0 cannot verify such a record |
| Six votes of eight for a cancellation | Two liars could still decide a hand-over beside the value, and the heirs would cancel. With six for hand-overs too, three closed lids would stop all repair |

**Cost.** Eleven copies for eight, and twice the messages among keepers. Five of a dozen that fail at once strand 58% of jobs, not 42%. A lying gateway can still propose eight seats.

## With no always-on members

Liars who stay on are, to any test, honest peers who stay on. If they are 29% of the steady peers, three sit in 66% of committees of eleven, so more seats hardly help.
Only drawing from all members would bring them back to 2%, and then [closing lids](spreading-keepers.md) would strand jobs every day. This stays open.
