package quarry.peer.client;

import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.GridUsage;
import quarry.wire.JobCard;
import quarry.wire.KeptJob;

/**
 * What a survey says of the grid's running jobs, cores and alarms. Only the jobs' cards can be
 * verified, and are. All text is safe to print.
 */
public final class Overview {
  /**
   * A running job.
   *
   * @param cores those that run its tasks, without its checks
   * @param confirmed whether more of its keepers name it than may lie
   */
  public record Job(
      Hash id,
      String researcher,
      String name,
      String title,
      long submittedMs,
      long cores,
      String waitReason,
      boolean confirmed) {}

  /**
   * An event that machines have had in the last day.
   *
   * @param members the owners of some of them
   * @param peers those machines, each as its owner's name and the start of its key
   */
  public record Alarm(
      String name,
      String meaning,
      int machines,
      long lastMs,
      List<String> members,
      List<String> peers) {}

  private final GridUsage usage;
  private final Trust trust;

  public Overview(GridUsage usage, Trust trust) {
    this.usage = usage;
    this.trust = trust;
  }

  /** Those with the most cores first. */
  public List<Job> jobs() {
    return usage.getJobsList().stream()
        .flatMap(this::verified)
        .sorted(
            Comparator.comparing(Job::confirmed)
                .thenComparingLong(Job::cores)
                .thenComparingLong(Job::submittedMs)
                .reversed())
        .toList();
  }

  /** The latest first. */
  public List<Alarm> alarms() {
    return usage.getAlarmsList().stream()
        .filter(it -> Alarms.MEANINGS.containsKey(it.getName()))
        .map(it ->
            new Alarm(
                it.getName(),
                Alarms.MEANINGS.getOrDefault(it.getName(), ""),
                it.getMachines(),
                it.getLastMs(),
                it.getMembersList().stream().map(Overview::plain).distinct().toList(),
                peersOf(it)))
        .sorted(Comparator.comparingLong(Alarm::lastMs).reversed())
        .toList();
  }

  /** A gateway of 0.6.0 sends no keys. */
  private static List<String> peersOf(GridUsage.Alarm alarm) {
    return IntStream.range(0, alarm.getMembersCount())
        .mapToObj(i ->
            plain(alarm.getMembers(i))
                + (i < alarm.getPeerKeysCount() ? "/" + PeerId.from(alarm.getPeerKeys(i)) : ""))
        .toList();
  }

  /** The running jobs that {@link #jobs} lacks, since the keepers' reports had no room. */
  public List<Hash> otherJobs() {
    if (usage.getOtherJobsCount() == 0) {
      return List.of();
    }
    Set<Hash> listed = jobs().stream().map(Job::id).collect(Collectors.toSet());
    return usage.getOtherJobsList().stream()
        .map(Hash::from)
        .filter(it -> !listed.contains(it))
        .toList();
  }

  public String cores() {
    return "Cores: %,d at work, %,d idle, %,d paused."
        .formatted(
            usage.getCores().getWorking(),
            usage.getCores().getIdle(),
            usage.getCores().getPaused());
  }

  public String note() {
    int others = otherJobs().size();
    return "Reported %,d s ago by %,d of the %,d peers online, and not certified."
            .formatted(
                Math.max(0, System.currentTimeMillis() - usage.getTakenMs()) / 1000,
                usage.getPeersReporting(),
                usage.getPeers())
        + (usage.getPeersAsked() < usage.getPeers()
            ? " They are a sample, from which the numbers of cores and machines are estimated."
            : "")
        + (others > 0
            ? " The list of jobs lacks %,d more, whose IDs `quarry list --all --json` gives."
                .formatted(others)
            : "");
  }

  /** With the keys {@code jobs} and {@code alarms}, for the caller to drop if it has no use. */
  public Map<String, Object> json() {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("note", note());
    object.put("taken", Instant.ofEpochMilli(usage.getTakenMs()).toString());
    object.put("peers", usage.getPeers());
    object.put("peers_asked", usage.getPeersAsked());
    object.put("peers_reporting", usage.getPeersReporting());
    Map<String, Object> cores = new LinkedHashMap<>();
    cores.put("working", usage.getCores().getWorking());
    cores.put("idle", usage.getCores().getIdle());
    cores.put("paused", usage.getCores().getPaused());
    object.put("cores", cores);
    object.put("jobs", jobs().stream().map(Overview::json).toList());
    object.put("other_jobs", otherJobs().stream().map(Hash::hex).toList());
    object.put("alarms", alarms().stream().map(Overview::json).toList());
    return object;
  }

  private Stream<Job> verified(KeptJob job) {
    JobCard.Body card = job.getCard().getBody();
    try {
      return Stream.of(
          new Job(
              Hash.from(card.getJobId()),
              trust
                  .signatures()
                  .signer(Statements.card(card), job.getCard().getSignature())
                  .ownerName(),
              plain(card.getName()),
              plain(card.getTitle()),
              card.getCreatedMs(),
              Math.max(0, job.getCores()),
              plain(job.getWaitReason()),
              job.getKeepers() > trust.inForce().getLyingKeepers()));
    } catch (Malformed forged) {
      return Stream.empty();
    }
  }

  private static String plain(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }

  private static Map<String, Object> json(Job job) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("id", job.id().hex());
    object.put("researcher", job.researcher());
    object.put("name", job.name());
    object.put("title", job.title());
    object.put("submitted", Instant.ofEpochMilli(job.submittedMs()).toString());
    object.put("cores", job.cores());
    object.put("wait_reason", job.waitReason());
    object.put("confirmed", job.confirmed());
    return object;
  }

  private static Map<String, Object> json(Alarm alarm) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("name", alarm.name());
    object.put("meaning", alarm.meaning());
    object.put("machines", alarm.machines());
    object.put("last", Instant.ofEpochMilli(alarm.lastMs()).toString());
    object.put("members", alarm.members());
    object.put("peers", alarm.peers());
    return object;
  }
}
