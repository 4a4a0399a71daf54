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
        expr: time() - quarry_alarm_last_time_seconds{alarm="lies_proven"} < 3600
        annotations:
          summary: "A member is shunned."
      - alert: QuarryChecksUnproven
        expr: time() - quarry_alarm_last_time_seconds{alarm="checks_unproven"} < 3600
        annotations:
          summary: "Checkers could not settle a task: too few are awake, or they disagree."
      - alert: QuarryWorkTroubles
        expr: time() - quarry_alarm_last_time_seconds{alarm="work_troubles"} < 3600
        annotations:
          summary: "A step killed its worker, or a peer had no room for it."
      - alert: QuarryWorkPayloadsLost
        expr: time() - quarry_alarm_last_time_seconds{alarm="work_payloads_lost"} < 3600
        annotations:
          summary: "A task's data is made again."
      - alert: QuarryNetClones
        expr: time() - quarry_alarm_last_time_seconds{alarm="net_clones"} < 3600
        annotations:
          summary: "Two peers have one key, and can act as a lying keeper."
      - alert: QuarryNetRefusals
        expr: time() - quarry_alarm_last_time_seconds{alarm=~"net_refusals|net_contacts_failed"} < 3600
        annotations:
          summary: "This peer was turned away, or a first contact does not answer."
      - alert: QuarryNetFramesMalformed
        expr: time() - quarry_alarm_last_time_seconds{alarm=~"net_frames_malformed|peer_messages_malformed|payloads_false_chunks"} < 3600
        annotations:
          summary: "The named member sent bad data."
      - alert: QuarryBlobsRefusedJobs
        expr: time() - quarry_alarm_last_time_seconds{alarm="blobs_refused_jobs"} < 3600
        annotations:
          summary: "A job's code or inputs are past the limits."
      - alert: QuarryKeepersAbandoned
        expr: time() - quarry_alarm_last_time_seconds{alarm="keepers_abandoned"} < 3600
        annotations:
          summary: "An unacknowledged job is too old to save."
      - alert: QuarryKeepersNotHandedOver
        expr: time() - quarry_alarm_last_time_seconds{alarm="keepers_not_handed_over"} < 3600
        annotations:
          summary: "The peer stopped or slept before heirs confirmed its jobs."
      - alert: QuarryKeepersSecondEnds
        expr: time() - quarry_alarm_last_time_seconds{alarm="keepers_second_ends"} < 3600
        annotations:
          summary: "A researcher holds another signed end of the named job than this peer."
      - alert: QuarryDiskWritesFailed
        expr: time() - quarry_alarm_last_time_seconds{alarm="disk_writes_failed"} < 3600
        annotations:
          summary: "The disk is full, out of inodes, over disk_mb, read-only, failing or hung."
      - alert: QuarryDiskRestored
        expr: time() - quarry_alarm_last_time_seconds{alarm="disk_restored"} < 3600
        annotations:
          summary: "The database is a backup or a copy, or was replaced."
      - alert: QuarryDiskReadsFailed
        expr: time() - quarry_alarm_last_time_seconds{alarm="disk_reads_failed"} < 3600
        annotations:
          summary: "A read failed, or has hung for 15 s."
      - alert: QuarryDiskDamaged
        expr: time() - quarry_alarm_last_time_seconds{alarm=~"disk_damaged|payloads_damaged|keepers_damaged_rows|members_damaged_records"} < 3600
        annotations:
          summary: "Damaged data was set aside, or a payload cannot be read."
      - alert: QuarryMembersBulletinsRefused
        expr: time() - quarry_alarm_last_time_seconds{alarm="members_bulletins_refused"} < 3600
        annotations:
          summary: "There is no room for more proofs."
      - alert: QuarryPeerUpdatesFailed
        expr: time() - quarry_alarm_last_time_seconds{alarm="peer_updates_failed"} < 3600
        annotations:
          summary: "A release could not be fetched or did not come up, and the peer runs the one before."
      - alert: QuarryPeerWarnings
        expr: time() - quarry_alarm_last_time_seconds{alarm="peer_warnings"} < 3600
        annotations:
          summary: "The volunteer has a new warning."
      - alert: QuarryPeerBugs
        expr: time() - quarry_alarm_last_time_seconds{alarm=~"peer_bugs|peer_stop_failed|keepers_unfit_outcomes|checks_unrepeatable"} < 3600
        annotations:
          summary: "This is a bug."
