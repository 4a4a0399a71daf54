# Steps of ten minutes take twice as long as they need (open)

**Symptom.** Four steps of 600 s on twelve idle peers of one core had not ended after 2,500 simulated seconds. A step and its check need 1,200.

**The job ends, and the delay is not new.** It was first seen beside the change to inputs on demand, which was the first suspect. Times are in simulated seconds, polled every 100 s and every 50 s.

| Job | At 908beb11 | At dc442cd7 |
|---|---|---|
| Four steps of 600 s, twelve peers | 3,200, 2,700, 2,500 | 2,600, 3,300 |
| One step of 900 s that needs most of a heap, eight peers | 3,900, 2,450, 2,100 | 2,500, 2,700, 2,550 |

Each figure is one seed, from 1 on.

**Cause.** A holder can fake progress, so `Deadline` never allows for a step of over 60 s, and `Standstill` takes tasks back after two to four minutes without a certificate.
Nine runs of the four steps were under way after 100 s, and twelve after 200 s. The log had 30 standstills in the first 1,300 s. So the copies fill every core, and the checks find none idle.
In the job of one step, no run that began at the start was let finish: the first check was asked for after 1,268 s. Which rule ended those runs was not traced.

**Why it stays.** Longer deadlines are also how long one liar can hold a task up, so they need a design and the liars' scenarios, and not a larger constant.
The manual asks for steps of under 30 s. `VeryLongStepsTest` requires the right value, and is marked as expected to fail for the time.
