# Prometheus rules for the alarms of operating.md, which says what to do about each.
# They expect the peers in a scrape job that is named quarry.
groups:
  - name: quarry
    rules:
      - alert: QuarryPeerIsDown
        expr: up{job="quarry"} == 0
        for: 10m
        annotations:
          summary: "The peer does not answer."
      - alert: QuarryLiesProven
        expr: increase(quarry_lies_proven_total[1h]) > 0
        annotations:
          summary: "A member is shunned."
      - alert: QuarryChecksUnproven
        expr: increase(quarry_checks_unproven_total[1h]) > 0
        annotations:
          summary: "Checkers could not settle a task: too few are awake, or they disagree."
      - alert: QuarryWorkTroubles
        expr: increase(quarry_work_troubles_total[1h]) > 0
        annotations:
          summary: "A step killed its worker, or a peer had no room for it."
      - alert: QuarryWorkPayloadsLost
        expr: increase(quarry_work_payloads_lost_total[1h]) > 0
        annotations:
          summary: "A task's data is made again."
      - alert: QuarryNetClones
        expr: increase(quarry_net_clones_total[1h]) > 0
        annotations:
          summary: "Two peers have one key, and can act as a lying keeper."
      - alert: QuarryNetRefusals
        expr: increase(quarry_net_refusals_total[1h]) > 0 or increase(quarry_net_contacts_failed_total[1h]) > 0
        annotations:
          summary: "This peer was turned away, or a first contact does not answer."
      - alert: QuarryNetFramesMalformed
        expr: increase(quarry_net_frames_malformed_total[1h]) > 0 or increase(quarry_peer_messages_malformed_total[1h]) > 0 or increase(quarry_payloads_false_chunks_total[1h]) > 0
        annotations:
          summary: "The named member sent bad data."
      - alert: QuarryBlobsRefusedJobs
        expr: increase(quarry_blobs_refused_jobs_total[1h]) > 0
        annotations:
          summary: "A job's code or inputs are past the limits."
      - alert: QuarryKeepersAbandoned
        expr: increase(quarry_keepers_abandoned_total[1h]) > 0
        annotations:
          summary: "An unacknowledged job is too old to save."
      - alert: QuarryKeepersNotHandedOver
        expr: increase(quarry_keepers_not_handed_over_total[1h]) > 0
        annotations:
          summary: "The peer stopped or slept before heirs confirmed its jobs."
      - alert: QuarryKeepersSecondEnds
        expr: increase(quarry_keepers_second_ends_total[1h]) > 0
        annotations:
          summary: "A researcher holds another signed end of the named job than this peer."
      - alert: QuarryDiskWritesFailed
        expr: increase(quarry_disk_writes_failed_total[1h]) > 0
        annotations:
          summary: "The disk is full, out of inodes, over disk_mb, read-only, failing or hung."
      - alert: QuarryDiskRestored
        expr: increase(quarry_disk_restored_total[1h]) > 0
        annotations:
          summary: "The database is a backup or a copy, or was replaced."
      - alert: QuarryDiskReadsFailed
        expr: increase(quarry_disk_reads_failed_total[1h]) > 0
        annotations:
          summary: "A read failed, or has hung for 15 s."
      - alert: QuarryDiskDamaged
        expr: increase(quarry_disk_damaged_total[1h]) > 0 or increase(quarry_payloads_damaged_total[1h]) > 0 or increase(quarry_keepers_damaged_rows_total[1h]) > 0 or increase(quarry_members_damaged_records_total[1h]) > 0
        annotations:
          summary: "Damaged data was set aside, or a payload cannot be read."
      - alert: QuarryMembersBulletinsRefused
        expr: increase(quarry_members_bulletins_refused_total[1h]) > 0
        annotations:
          summary: "There is no room for more proofs."
      - alert: QuarryPeerUpdatesFailed
        expr: increase(quarry_peer_updates_failed_total[1h]) > 0
        annotations:
          summary: "A release could not be fetched or did not come up, and the peer runs the one before."
      - alert: QuarryPeerWarnings
        expr: increase(quarry_peer_warnings_total[1h]) > 0
        annotations:
          summary: "The volunteer has a new warning."
      - alert: QuarryPeerBugs
        expr: increase(quarry_peer_bugs_total[1h]) > 0 or increase(quarry_peer_stop_failed_total[1h]) > 0 or increase(quarry_keepers_unfit_outcomes_total[1h]) > 0 or increase(quarry_checks_unrepeatable_total[1h]) > 0
        annotations:
          summary: "This is a bug."
