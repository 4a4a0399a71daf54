# A revoked machine could cancel its owner's other jobs

**How it showed.** A researcher's stolen machine was revoked. Its key still cancelled a job from her other machine, when a member passed the signature to the keepers.

**Found by** a model testing the operator's tools, by reading, and shown in the simulator.

**Cause.** Only a gateway looked at revocations. Keepers checked whose key had signed.

**Fix.** A keeper does not vote of its own accord for a cancellation that arrives with a revoked signer, and stops no work for it. One that was locked earlier still ends the job.

**Test.** `RevokedJobTest.aRevokedMachineOfItsResearcherCannotCancelAJobThroughAnAccomplice`.

**Cost.** None.
