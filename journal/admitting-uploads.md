# Admitting uploads

**Problem.** On [1,000 real processes](fleet-on-real-processes.md), 200 researchers submitted within ten seconds, and every upload went ahead at once. Of 1,205 answers, 673 were "no answer", which leaves a job's fate open, and two were "busy".
Seven came late. A job with 15 MB of code took four tries and 224 s, and no job with large inputs was saved in the first 337 s.

## The ceiling

That run had 29 GB of inputs. Five copies over twelve lines of 100 Mbit/s take 1,000 s, before code and before what those lines relay. No order of service changes that.

| Option | Why not, or why |
|---|---|
| Give steady volunteers seats at this size too, as [larger grids do](spreading-keepers.md) | Each keeps at most a sixth of its day's traffic, so all 38 could hold a fifth of those copies. Eleven reached their caps as it was. Liars would gain seats too. Not built |
| Erasure codes, four of eight | Two copies' bytes in place of five, and the only large gain. Receipts, repair and short reads would all change. Not built |
| Queue at the keepers | The job is signed by then, so a client that tires is left with "no answer". Not built |
| **Answer "busy" before the job is signed** | Chosen. The answer is quick and final, and lines carry only what they can finish |

## The rule

A keeper counts an upload from its offer of a seat, since a rush is over before any bytes arrive. So a gateway withdraws the offers that it does not use.
An upload stops counting when its job is stored, or after 15 s in which it did not have to queue. So a slow sender holds no place.

Anyone can ask for seats in invented names. A keeper therefore believes that it is full for only 15 s in a minute, unless about a megabyte a second really arrives.
A second reading found that this still let one member turn every first try away, so one member's word now fills at most half of the places. That came after the runs below.
Two liars can still make uploads of over 1 MiB go one at a time. Those who are turned away have no queue, so one can be unlucky many times.

## Figures

Simulated, on seed 1: the fleet's 50 steady machines alone, the files of its first 200 jobs with next to no work, and 40 small jobs. The ceiling is 491 s.

| Uploads of each kind at a keeper | "No answer" | Seconds to save up to 1 MiB: median, worst | More code | Large inputs | Volunteers' GiB |
|---|---|---|---|---|---|
| any number, as before | 67 | 0.7, 10.6 | 34, 76 | 279, 594 | 43 |
| four | 0 | 0.6, 2.6 | 31, 62 | 352, 788 | 27 |
| six | 1 | 0.6, 4.6 | 27, 61 | 293, 613 | 27 |
| **six, and code counts for as long as it arrives** | 1 | 0.6, 4.6 | 34, 69 | 340, 634 | 28 |

Only the first run broke a promise. **I expected most large uploads to end sooner, and they do not.** Sharing a line favours the short ones, and a lottery does not.
The gains are clear answers, quicker small jobs, and a third less traffic at the gateways. With four places a job seldom finds eight keepers free together, and I take that to be why the last ended so late.

The last row came from `UploadAdmissionTest`. On lines of 40 Mbit/s six jars took over 15 s, so they stopped counting, and the whole rush got in.
