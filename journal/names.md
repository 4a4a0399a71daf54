# Plain names

Many classes of `core` were named by a metaphor, such as `Bailiff` or `Bequest`, and 73 names stood for different things in different packages. A reader had to open each file to learn its job.
To rename them as each part was rebuilt would have left two vocabularies for months, so one mechanical commit did it. Words that the manual defines, such as keeper, home, board and crew, stay.

Older entries of this journal use the old names.

| Package | Old and new names |
|---|---|
| `checks` | `Alarms` → `UntestedVoterAlarms`, `Canvass` → `CheckerSearch`, `Count` → `VoteCount`, `Deck` → `CheckerDraw`, `Decks` → `CheckerDraws`, `Discords` → `NondeterminismReports`, `DiscordTally` → `NondeterminismTally`, `Dissents` → `DissentingVotes`, `Inquiry` → `VoteCollector`, `Leftovers` → `SpareCheckCapacity`, `Overruns` → `LongCheckSteps`, `Overstays` → `MemoryHeavyChecks`, `Question` → `PendingClaim`, `Rations` → `CheckQuotas`, `Screening` → `SelfTest`, `Scrutiny` → `VoteThreshold`, `Trial` → `SpecimenRun`, `Turnout` → `VoterRounds`, `Witness` → `BatchAuditor` |
| `blobs` | `Holding` → `JobChunks` |
| `client` | `Errand` → `GatewayRetry`, `Following` → `JobPoller`, `Listing` → `JobListFetch`, `Memory` → `ProfileMemory`, `Placing` → `InputPlacementTimeout`, `Rotation` → `GatewayRotation`, `Saving` → `SaveRequest`, `Stalls` → `UploadStallBudget`, `Survey` → `UploadProgressSurvey`, `Uplink` → `RequestSizer` |
| `cores` | `Account` → `JobQueue`, `Leads` → `SearchBounds`, `Library` → `LoadedJobs`, `Memory` → `HeapBudget`, `Obstacles` → `NoCoreReasons`, `Turn` → `QueuedStep` |
| `facts` | `Own` → `OwnEvidence`, `Residue` → `RemainingGraph`, `Sources` → `FactSources` |
| `homes` | `Deposits` → `LedgerWriter`, `Glances` → `LedgerPeeks`, `Reading` → `LedgerLookup`, `Readings` → `LedgerLookups`, `Rows` → `LedgerStore`, `Salvage` → `OrphanedCheckDeposits` |
| `keepers` | `Agreement` → `ConsensusReplica`, `Anteroom` → `PendingOutcomes`, `Attendance` → `KeeperFailureDetector`, `Bailiff` → `RevocationReport`, `Bequest` → `LeaveHandOver`, `Call` → `GatewayRequest`, `Canvass` → `FirstCommitteeSearch`, `Context` → `KeeperContext`, `Courier` → `ValueDelivery`, `Custody` → `SeatManager`, `Desk` → `GatewayReplies`, `Door` → `Admission`, `Exchange` → `AntiEntropy`, `Heir` → `SeatAcceptance`, `Inquiry` → `CommitteeQuery`, `Patrol` → `Scrubber`, `Pieces` → `PartialChunks`, `Placement` → `RecordPlacement`, `Question` → `ConsensusInstance`, `Relay` → `ValueRelay`, `Repair` → `ReplicaRepair`, `Runs` → `RunningJobs`, `Shape` → `FaultTolerance`, `Store` → `RecordStore`, `Stranding` → `NoQuorumReasons`, `Succession` → `Reconfiguration`, `Tenure` → `CommitteeSeat`, `Tokens` → `SeatTokens`, `Vault` → `ValuePins`, `Limits` → `KeeperLimits`, `Index` → `JobListIndex` |
| `kernel` | `Allowance` → `ByteQuota`, `Rounds` → `PacedTicks`, `Trickle` → `SlowSenderDetector` |
| `loans` | `Claims` → `Leases`, `Deadline` → `BackupDeadline`, `Lent` → `LendableTask`, `Lending` → `TaskLoans` |
| `members` | `Acquaintances` → `UnlistedPeerCache`, `Comparison` → `ListAntiEntropy`, `Doubt` → `LocalHealth`, `Enlistment` → `ListingPolicy`, `Headcount` → `UnlistedEstimate`, `Inquiries` → `IndirectProbes`, `Intake` → `EntryVerifier`, `Picker` → `ClosestPeers`, `Portions` → `ListDownload`, `Ration` → `MemberRateLimit`, `Repair` → `ListSync`, `Standing` → `Eligibility`, `Outbox` → `MembershipMessages`, `Link` → `Neighbour`, `Links` → `Neighbours` |
| `placement` | `Overtaking` → `NeededTaskPriority`, `Presence` → `PeerCount`, `Rota` → `TaskRoundRobin`, `Shelf` → `StealableTasks`, `Site` → `JobContext`, `Stalls` → `WaitReasons`, `Standstill` → `StallWatchdog`, `Trials` → `AnyTimeSlices`, `Waiting` → `WaitTimes`, `Loans` → `PlaceLoans` |
| `stealing` | `Alarm` → `EarliestTimer`, `Calls` → `CoreRequests`, `Census` → `CoreUsage`, `CensusPace` → `CoreUsagePace`, `Claims` → `ShareRebalancer`, `Finder` → `WorkMatcher`, `Guide` → `BoardLocator`, `Listing` → `BoardEntry`, `Post` → `BoardPosition`, `Strangers` → `ReferredThieves`, `Uplink` → `BoardReporter`, `Wire` → `StealingMessages` |
| `transfer` | `Crowd` → `Swarm`, `Imports` → `RemoteFetchPolicy`, `Picker` → `PartPicker`, `Standing` → `SourceReputation`, `Store` → `PartStore`, `Terms` → `RetryPolicy` |
| `work` | `Arrivals` → `StartupDetector`, `Borrowed` → `LoanUsage`, `Delivery` → `OutcomeRedelivery`, `Ends` → `JobEndDiscovery`, `Share` → `JobShare`, `Wants` → `WantedPayloads` |
