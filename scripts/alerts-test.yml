# promtool test rules scripts/alerts-test.yml
rule_files: [../docs/alerts.yml]
tests:
  - name: an alarm fires though it is in the first sample, names its machine, and lasts an hour
    interval: 1m
    input_series:
      - series: quarry_alarm_last_time_seconds{job="quarry", instance="lab1", alarm="disk_damaged"}
        values: _x119 7140x100
      - series: quarry_alarm_last_time_seconds{job="quarry", instance="lab2", alarm="disk_damaged"}
        values: 0x220
    alert_rule_test:
      - eval_time: 2h
        alertname: QuarryDiskDamaged
        exp_alerts:
          - exp_labels: {job: quarry, instance: lab1, alarm: disk_damaged}
            exp_annotations: {summary: "Damaged data was set aside, or a payload cannot be read."}
      - eval_time: 3h
        alertname: QuarryDiskDamaged
      - eval_time: 2h
        alertname: QuarryPeerBugs
