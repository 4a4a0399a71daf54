# A slow upload was answered late, and given up as it sped up (open)

**How it showed.** `lab sim chaos-all --seed 692141129` at c5290a1e answered a submission of 2.6 MB with "no answer" after 20.0 s. The checker allows 16.1 s: ten, and the rest at 250 KB a second. A retry saved the job, and its value was right.

**Cause.** Each change of the client's deadline was printed. The client left one slow gateway for another. For about six seconds its requests then took over a second longer each than the usual speed allows, and `SaveRequest` moved its deadline by that slowness. So far that is the promise's "time to carry inputs", on a link slower than the checker assumes.
Then four requests came back within 200 ms each. The slowness is one signed sum, so they took it from 7.1 s down to 1.9 s. The deadline moved into the past, and the client gave up while its bytes were moving fast.

**Not mended.** Time that has been granted should not be taken back, which would probably have saved the job in this try. The answer would still have come after the checker's limit.
