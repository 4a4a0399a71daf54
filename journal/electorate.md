# Who may vote, and in whose jobs a liar is shunned

## The problem

Release 0.1.0 counted owners' keys. The manual's cure for a lost invitation gives a member a second key, and nothing that counted votes
looked at revocation or expiry, because a certificate must not change its meaning when gossip arrives. `SpareKeysTest` has one thief sign
with five kinds of second key. Counting keys, each kind broke the promise at f = 1; now none does, and a second person still does.

## What a person is

| Option | Verdict |
|---|---|
| a person's number in each new certificate | old certificates have none, so a member who was invited again under 0.1.0 would keep two votes |
| the name in the certificate | chosen. The root key has always signed it, and the operator's folder has always been keyed by it |
| make `OwnerId` itself the name | every count would be right by construction. But the key also places a member in the list, and their jobs and results on peers, so stored results would move at the upgrade |

The price is that two spellings are two people, so `invite` refuses a near miss. Shunning stays with the key. With the person, whoever stole
an old key could go on signing lies with it and keep its victim shunned.

## What the submission records

| Option | Bytes with 300 revocations | Verdict |
|---|---|---|
| the charter's serial | 9 | peers keep only the newest charter, so validity would depend on gossip |
| the whole signed charter | about 10,400 | a submission travels with loans and checks, and at about 7,700 revocations none would fit its limit |
| eight bytes of each revoked key | about 2,400 | chosen |

The sizes are arithmetic. The root's signature would add little: a researcher could as well enclose the first charter, and either way harms only
their own job. What matters is that a gateway cannot give an honest client an old charter, so the gateways that confirm its keepers send theirs too.

A job of 0.1.0 has no such roll. What its keepers decided is checked by keys, as it was decided. What they are asked to decide now is checked by people.

## Shunning

A proof named only a task, and a task's ID does not show whose job it is. Enclosing the submission and the task would make a proof as large as
they are. So the researcher's name and the job's date went into the basis that every vote signs, and the panel vouches for them.

Proofs are now kept for each liar and researcher. That opened a new hole: one author with a leak could fill the bulletin board with proofs against
honest members and crowd out true ones. So one researcher gets 1,024 of its 8,192 places. A keeper that is shunned only by the job's own
researcher keeps its seat, or such a job would take its own committee apart.

Found on the way: a proof stayed in force on a running peer after its panel was revoked, and lapsed only at a restart.
