package quarry.core.operator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Cores;
import quarry.wire.GridUsage;
import quarry.wire.JobCard;
import quarry.wire.KeptJob;
import quarry.wire.UsageMessage.Report;

/** Adds up the reports of one survey as they arrive. Any of them may be a liar's. */
final class SurveyTally {
  static final int MAX_ROWS = 256;
  static final int MAX_REPORT_BYTES = 256 << 10;
  static final String OTHERS = "others";

  private static final int MAX_NAME_CHARS = 200;
  private static final int MAX_ALARMS = 64;
  private static final int MAX_CORES = 256;
  private static final int MAX_JOB_BYTES = 4 << 10;
  private static final int MAX_JOBS_LISTED = 2048;
  private static final int MAX_MACHINES_NAMED = 20;

  /** About what it takes to remember an ID that comes alone. */
  private static final int ID_HEAP_BYTES = 256;

  /** One member may have a thousand machines. */
  private static final int MAX_JOB_BYTES_PER_MEMBER = 4 * MAX_REPORT_BYTES;

  /** The machines that have raised one alarm. */
  private static final class Raised {
    final List<Identity> peers = new ArrayList<>();
    double machines;
    long lastMs;
  }

  private final Map<String, Double> byResearcher = new TreeMap<>();
  private final Map<String, Double> byCampus = new TreeMap<>();
  private final Map<String, Raised> alarms = new TreeMap<>();

  /** By the whole card, so that a forged one takes no true one's place. */
  private final Map<JobCard, Map<OwnerId, KeptJob>> jobs = new LinkedHashMap<>();

  /** Who has named each job, with its card or without. */
  private final Map<Hash, Set<OwnerId>> namers = new LinkedHashMap<>();

  private final Map<OwnerId, Integer> jobBytes = new HashMap<>();
  private final long wallMs;
  private double working;
  private double idle;
  private double paused;
  private int reports;

  SurveyTally(long wallMs) {
    this.wallMs = wallMs;
  }

  /** The report stands for {@code weight} machines. */
  void add(Identity from, Report report, double weight) {
    check(report);
    reports++;
    report
        .getCpuMsByResearcherMap()
        .forEach((researcher, cpuMs) -> {
          double seconds = (double) cpuMs * weight / 1000;
          boolean hasRow =
              byResearcher.size() < 16 * MAX_ROWS || byResearcher.containsKey(researcher);
          byResearcher.merge(hasRow ? researcher : OTHERS, seconds, Double::sum);
          byCampus.merge(from.campus(), seconds, Double::sum);
        });
    working += weight * Math.clamp(report.getCores().getWorking(), 0, MAX_CORES);
    idle += weight * Math.clamp(report.getCores().getIdle(), 0, MAX_CORES);
    paused += weight * Math.clamp(report.getCores().getPaused(), 0, MAX_CORES);
    report
        .getAlarmAgesMsMap()
        .forEach((name, ageMs) -> {
          Raised raised = alarms.computeIfAbsent(name, _ -> new Raised());
          raised.peers.add(from);
          raised.machines += weight;
          raised.lastMs = Math.max(raised.lastMs, wallMs - Math.clamp(ageMs, 0, wallMs));
        });
    for (KeptJob job : report.getJobsList()) {
      if (name(from.owner(), idOf(job), job.getSerializedSize())) {
        jobs.computeIfAbsent(job.getCard(), _ -> new LinkedHashMap<>()).put(from.owner(), job);
      }
    }
    report.getOtherJobsList().forEach(id -> name(from.owner(), Hash.from(id), ID_HEAP_BYTES));
  }

  /** False if the member has named too many. */
  private boolean name(OwnerId member, Hash job, int bytes) {
    if (jobBytes.merge(member, bytes, Integer::sum) > MAX_JOB_BYTES_PER_MEMBER) {
      return false;
    }
    namers.computeIfAbsent(job, _ -> new HashSet<>()).add(member);
    return true;
  }

  static Hash idOf(KeptJob job) {
    return Hash.from(job.getCard().getBody().getJobId());
  }

  GridUsage.Builder sum(int lyingKeepers) {
    List<KeptJob> listed =
        jobs.values().stream()
            .sorted(Comparator.comparingInt(it -> -it.size()))
            .limit(MAX_JOBS_LISTED)
            .map(SurveyTally::median)
            .toList();
    Map<Hash, Set<OwnerId>> others = new LinkedHashMap<>(namers);
    others.values().removeIf(it -> it.size() <= lyingKeepers);
    // One keeper's card may be forged, and is then dropped.
    listed.stream()
        .filter(it -> it.getKeepers() > lyingKeepers)
        .forEach(it -> others.remove(idOf(it)));
    return GridUsage.newBuilder()
        .setTakenMs(wallMs)
        .setPeersReporting(reports)
        .putAllCpuSByResearcher(byResearcher)
        .putAllCpuSByCampus(byCampus)
        .setCores(
            Cores.newBuilder()
                .setWorking((int) Math.round(working))
                .setIdle((int) Math.round(idle))
                .setPaused((int) Math.round(paused)))
        .addAllAlarms(
            alarms.entrySet().stream()
                .sorted(
                    Comparator.comparingInt(it ->
                        -(int)
                            it.getValue().peers.stream().map(Identity::person).distinct().count()))
                .limit(16 * MAX_ALARMS)
                .map(it -> describe(it.getKey(), it.getValue()))
                .toList())
        .addAllJobs(listed)
        .addAllOtherJobs(others.keySet().stream().map(Hash::bytes).toList());
  }

  private static void check(Report report) {
    Malformed.unless(
        report.getSerializedSize() <= MAX_REPORT_BYTES
            && isTable(report.getCpuMsByResearcherMap(), MAX_ROWS)
            && isTable(report.getAlarmAgesMsMap(), MAX_ALARMS)
            && report.getJobsCount() <= MAX_JOBS_LISTED
            && report.getJobsList().stream()
                .allMatch(it -> it.getSerializedSize() <= MAX_JOB_BYTES),
        "a report of usage is too large");
  }

  private static boolean isTable(Map<String, Long> rows, int maxRows) {
    return rows.size() <= maxRows
        && rows.entrySet().stream()
            .allMatch(it -> it.getKey().length() <= MAX_NAME_CHARS && it.getValue() >= 0);
  }

  private static GridUsage.Alarm describe(String name, Raised raised) {
    List<Identity> named =
        raised.peers.stream()
            .sorted(Comparator.comparing(Identity::ownerName))
            .limit(MAX_MACHINES_NAMED)
            .toList();
    return GridUsage.Alarm.newBuilder()
        .setName(name)
        .setMachines((int) Math.round(raised.machines))
        .setLastMs(raised.lastMs)
        .addAllMembers(named.stream().map(Identity::ownerName).toList())
        .addAllPeerKeys(named.stream().map(it -> it.peer().bytes()).toList())
        .build();
  }

  private static KeptJob median(Map<OwnerId, KeptJob> words) {
    List<KeptJob> sorted =
        words.values().stream().sorted(Comparator.comparingLong(KeptJob::getCores)).toList();
    return sorted.get(sorted.size() / 2).toBuilder().setKeepers(sorted.size()).build();
  }
}
