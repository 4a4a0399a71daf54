# A slow upload was answered late, and given up as it sped up (open)

**How it showed.** `lab sim chaos-all --seed 692141129` at c5290a1e answered a submission of 2.6 MB with "no answer" after 20.0 s. The checker allows 16.1 s: ten, and the rest at 250 KB a second. A retry saved the job, and its value was right.

**Cause.** For 20 s the run delayed every message by up to 1.1 s each way. The client took those round trips for a slow link, and sent ever smaller portions. `SaveRequest` counted the delay as time to carry the inputs, and moved its deadline by it.
Then four requests came back within 200 ms each. The slowness is one signed sum, so they took it from 7.1 s down to 1.9 s. The deadline moved into the past, and the client gave up while its bytes were moving fast.

**Not mended.** The client should tell a long round trip from a slow link. And time that has been granted should not be taken back, which would probably have saved the job in this try.
