package quarry.peer.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import quarry.peer.Daemon;
import quarry.peer.client.Alarms;
import quarry.wire.VolunteerStatus;

/** The peer's counters and gauges in Prometheus's text format. */
final class Prometheus {
  private static final String PREFIX = "quarry_";

  private Prometheus() {}

  static Reply scrape(Daemon daemon) throws IOException {
    VolunteerStatus status = daemon.volunteer().status();
    Map<String, Long> counters = daemon.metrics().counters();
    counters.put("peer_tasks", status.getTotals().getTasks());
    // Prometheus sees no rise in a counter whose first sample is already 1.
    Alarms.MEANINGS.keySet().forEach(name -> counters.putIfAbsent(name, 0L));
    Map<String, Long> gauges = daemon.metrics().gauges();
    gauges.put("peer_steps_running", (long) status.getRunningSteps());
    Runtime jvm = Runtime.getRuntime();
    gauges.put("peer_heap_bytes", jvm.totalMemory() - jvm.freeMemory());
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    counters.forEach((name, value) ->
        all.metricSnapshot(
            CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(Alarms.MEANINGS.get(name))
                .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                .build()));
    gauges.forEach((name, value) ->
        all.metricSnapshot(
            GaugeSnapshot.builder()
                .name(PREFIX + name)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build()));
    // Unlike a counter, it outlasts a restart, and needs no earlier sample to show a rise.
    GaugeSnapshot.Builder alarms =
        GaugeSnapshot.builder()
            .name(PREFIX + "alarm_last_time_seconds")
            .help("When each alarm of the last day was last raised.");
    daemon
        .metrics()
        .alarms()
        .recentMs()
        .forEach((name, ms) ->
            alarms.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("alarm", name))
                    .value(ms / 1000.0)
                    .build()));
    all.metricSnapshot(alarms.build());
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return Reply.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
