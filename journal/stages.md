# How a stage waits for its inputs, and keeps them

## The problem

A stage names jobs that have not ended. Each keeper polled for those ends through one queue of eight places, one input for each turn, and stored nothing. Model testers found three faults in that:

- With 100 stages waiting, another researcher's stage started 31 to 35 s after its input. With 20 inputs it had not started after two minutes.
- A restarted keeper or an heir judged the inputs afresh.
- Nothing kept an input past its retention, and nothing ended a stage whose input had gone.

## Hearing of an end

| Option | Why not, or why |
|---|---|
| a fairer queue | the delay still grows with the number of waiting jobs |
| one long `Find` for each awaited job | a keeper's watch lasts 4 s, so each job costs messages every 2.4 s, and a call of the gateway for good |
| **the awaited job's keepers say when it moves on** | chosen. It costs nothing while nothing happens |

The word is only a hint, after which the watch asks as a client would. It is lost in a split, in a restart of all who were told, and with keepers of 0.6.0. So a watch also looks every 30 s, and more seldom if a peer has over 240. A peer that keeps the awaited job itself sends nothing.

## Keeping the input

The first plan was a table of awaited ends, with pins of its own. It needed its own way to reach heirs, to be found by steps, to be repaired and to be passed on by `leave`. All that exists for results. So a stage's keeper takes an ordinary copy, does not drop it while the stage has no end, and moves its date on. Holders already believe the latest date, so the copies near the result's ID stay too, and heirs copy from those.

What that costs:

- A result outlives its retention while a stage reads it, and by up to half a retention afterwards. It counts in its owner's share meanwhile, also if the stage is another's. Any holder could already move a date on.
- A stage that lasts over 15 s after an input's end costs up to a committee's worth of further copies, with the files of an input that failed.
- Only a stage with no end keeps its inputs. If failed stages did too, each link of a failed pipeline would add to the life of all before it.

## Giving up

No peer can know that a job does not exist, so the keepers vote on what each has seen, as for a lack of room. Fifty minutes will do if too few of the peers that keep jobs are away to have every copy. Otherwise it takes a whole retention, counted from the keeper's start. Peers and `verify` of 0.6.0 do not know this end.
