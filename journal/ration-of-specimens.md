# One false claim had most jobs done twice

**The problem.** On [1,000 real peers](where-the-time-goes.md#the-fleet-on-1000-processes), each large job that met a convict did 30 to 75% of its work again at its end, and some did so twice. [A recall](recalls.md) should cost only the steps whose voters are both untested.

| Share of a step's time that was run again, in four jobs | |
|---|---|
| Both of its voters were awake at the recall | 30 to 69% |
| One was asleep | 32 to 84% |
| Both were | 30 to 94% |

**My first guess was wrong.** 8% of the fetches of folded items had missed, and I blamed those. But the simulator showed the same loss, and there the missed items stood for under 1,000 s of work.
What it did show was recalls that listed 33 passes in a grid of 300, for specimens of 0.4 s. About 200 peers had the job, and had skipped the specimen.

**The cause.** A peer gives specimens 1% of a slot, and pays for each run in advance by the time that its item claims. A liar's item claimed 1,000 s and took 7. Each peer was charged two minutes and got nothing back, which takes over three hours to pay off.
After two such lies, most peers skipped every specimen. That saved nothing, since they must run it anyway once it is recalled. It also left them untested for a real shared bug.

| `lab sim fleet --peers 300 --duration 4m --seed 61` | Redone after convictions | Drain |
|---|---|---|
| Before | 22% | 360 s |
| A run costs what it took | 8% | 148 s |

The runs have different convictions, since the first difference changes all that follows. In the second, 91 peers still skipped a specimen that came while another's advance was outstanding. So such a specimen is now looked at again after the refund, which was not measured alone.
In a grid of 20 with four such liars, two of three seeds redid 62% and 95% of the job before, and all now redo under 10%.

Exempting a job's own peers from the ration would be simpler still. But an endless item would then cost each of them two minutes for every liar, so the ration stays.

## What is left

- With a quarter of the voters asleep or late, the rule itself asks for about 6%. The target of 0.5% needs a rule that can wait for sleepers.
- An item that really is endless still uses the ration up.
- A job in rounds is repaired one round after another. The real one had not ended eight minutes after its recall.
