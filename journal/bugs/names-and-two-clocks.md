# A name gave an older job's value if two machines' clocks differed

**How it showed.** A job was submitted on a machine whose clock was a second ahead, and then one of the same name on another. The name meant the first.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** A name means the job with the latest date. Keepers overrule only a clock that is off by over 15 s, and a profile knew only its own earlier jobs.

**Fix.** While it seeks keepers, the client looks the name up, and dates its job after any that it finds up to an hour ahead. If the list cannot be read, the answer is "busy".

**Test.** `HearsayTest.aNameMeansTheLaterJobOfTwoProfiles`.

**Cost.** Two more requests for each named job, beside the others, and up to 1.4 s if a gateway is silent. A holder reads the list only if it has a later date.
