package quarry.core.operator;

import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.GridUsage;
import quarry.wire.JobCard;
import quarry.wire.KeptJob;
import quarry.wire.Message;
import quarry.wire.Progress;
import quarry.wire.UsageMessage;
import quarry.wire.UsageMessage.Report;

/**
 * Asks a bounded sample of the live peers for their work, cores, alarms and kept jobs, and scales
 * the answers to the grid. The always-on peers keep the jobs and the listed ones do far more work
 * than the rest, so the three kinds are sampled apart.
 */
public final class UsageSurvey {
  private static final int LISTED_ASKED = 256;
  private static final int UNLISTED_ASKED = 128;

  /** Of the listed that are not always on, however many are. */
  private static final int LEAST_ASKED = 64;

  private static final long WAIT_MS = 4000;
  private static final int MAX_REASON_CHARS = 300;

  /** In so long, a member may ask a peer for the bytes of one largest report. */
  private static final long QUOTA_MS = 60_000;

  /** What a report costs beyond its bytes. */
  private static final int REPORT_OVERHEAD_BYTES = 1024;

  /** With its field's tag and length. */
  private static final int ID_BYTES = Hash.BYTES + 2;

  /** Its figures are given again for so long for each peer asked, which bounds the traffic. */
  private static final long FRESH_MS_PER_PEER = 500;

  /** A survey under way. */
  private static final class Round {
    final List<Consumer<GridUsage>> waiters = new ArrayList<>();
    final SurveyTally tally;

    /** With the number of peers that each stands for. */
    final Map<PeerId, Double> awaited = new LinkedHashMap<>();

    int peers;
    int asked;
    long largestBytes;

    Round(long wallMs) {
      tally = new SurveyTally(wallMs);
    }

    /** The silent count as nothing, so a grid that is asked whole is not scaled at all. */
    void await(List<Member> sample, int of) {
      sample.forEach(it -> awaited.put(it.peer(), (double) of / sample.size()));
      peers += of;
      asked += sample.size();
    }
  }

  private final Env env;
  private final Members members;
  private final ByteQuota answers;
  private Supplier<Map<String, Long>> ownCpuMicros = Map::of;
  private Supplier<Stream<KeptJob>> keptJobs = Stream::empty;
  private Supplier<Report> ownState = Report::getDefaultInstance;
  private @Nullable Round round;
  private GridUsage last = GridUsage.getDefaultInstance();
  private long freshUntilMs = Long.MIN_VALUE;

  public UsageSurvey(Env env, Members members) {
    this.env = env;
    this.members = members;
    answers = new ByteQuota(env.clock(), SurveyTally.MAX_REPORT_BYTES, QUOTA_MS);
  }

  /** What a keeper reports of a running job. */
  public static KeptJob describe(JobCard card, Progress progress) {
    String reason = progress.getWaitReason();
    return KeptJob.newBuilder()
        .setCard(card)
        .setCores(progress.getRunning())
        .setWaitReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)))
        .build();
  }

  /** Names the source of this machine's CPU time for each researcher. */
  public void reportFrom(Supplier<Map<String, Long>> cpuMicros) {
    ownCpuMicros = cpuMicros;
  }

  /** Names the source of the running jobs that this peer keeps. */
  public void reportJobsFrom(Supplier<Stream<KeptJob>> jobs) {
    keptJobs = jobs;
  }

  /** Names the source of this machine's cores and alarms. */
  public void reportStateFrom(Supplier<Report> state) {
    ownState = state;
  }

  /** Calls back once, within seconds. */
  public void take(Consumer<GridUsage> done) {
    if (env.clock().nowMs() < freshUntilMs) {
      done.accept(last);
    } else {
      round = round != null ? round : begin();
      round.waiters.add(done);
    }
  }

  public void receive(Identity from, UsageMessage message) {
    Double weight = round == null ? null : round.awaited.get(from.peer());
    if (!message.hasReport()) {
      answer(from, message.getJobsFrom());
    } else if (round != null && weight != null) {
      round.tally.add(from, message.getReport(), weight);
      round.largestBytes = Math.max(round.largestBytes, message.getReport().getSerializedSize());
      round.awaited.remove(from.peer());
      if (round.awaited.isEmpty()) {
        end(round);
      }
    }
  }

  private void answer(Identity asker, long jobsFrom) {
    if (answers.isSpent(asker.owner())) {
      return;
    }
    Map<String, Long> rows = new LinkedHashMap<>();
    ownCpuMicros.get().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(it ->
            rows.merge(
                rows.size() < SurveyTally.MAX_ROWS - 1 ? it.getKey() : SurveyTally.OTHERS,
                it.getValue() / 1000,
                Long::sum));
    Report.Builder report = ownState.get().toBuilder().putAllCpuMsByResearcher(rows);
    List<KeptJob> jobs =
        keptJobs
            .get()
            .sorted(
                Comparator.comparingLong(KeptJob::getCores)
                    .reversed()
                    .thenComparing(
                        it -> SurveyTally.idOf(it).a() - jobsFrom, Long::compareUnsigned))
            .toList();
    int bytes = REPORT_OVERHEAD_BYTES + report.build().getSerializedSize() + jobs.size() * ID_BYTES;
    for (KeptJob job : jobs) {
      int more = CodedOutputStream.computeMessageSize(Report.JOBS_FIELD_NUMBER, job) - ID_BYTES;
      if (bytes + more <= SurveyTally.MAX_REPORT_BYTES) {
        bytes += more;
        report.addJobs(job);
      } else {
        report.addOtherJobs(job.getCard().getBody().getJobId());
      }
    }
    answers.charge(asker.owner(), bytes);
    send(asker.peer(), UsageMessage.newBuilder().setReport(report));
  }

  private Round begin() {
    Round begun = new Round(env.clock().wallMs());
    List<Member> listed = new ArrayList<>(members.all());
    Collections.shuffle(listed, env.random());
    for (boolean alwaysOn : new boolean[] {true, false}) {
      List<Member> kind = listed.stream().filter(it -> it.isAlwaysOn() == alwaysOn).toList();
      int most = Math.max(LEAST_ASKED, LISTED_ASKED - begun.asked);
      begun.await(kind.stream().limit(most).toList(), kind.size());
    }
    if (members.size() > listed.size()) {
      Set<PeerId> keys = listed.stream().map(Member::peer).collect(Collectors.toSet());
      begun.await(
          members.sample(UNLISTED_ASKED, it -> !keys.contains(it.peer())),
          members.size() - listed.size());
    }
    long keepers = listed.stream().filter(Member::isAlwaysOn).count();
    long step = Long.divideUnsigned(-1, Math.max(1, keepers > 0 ? keepers : begun.asked));
    long jobsFrom = 0;
    for (PeerId peer : begun.awaited.keySet()) {
      send(peer, UsageMessage.newBuilder().setJobsFrom(jobsFrom));
      jobsFrom += step;
    }
    env.clock().after(WAIT_MS, () -> end(begun));
    return begun;
  }

  private void end(Round ended) {
    if (!ended.equals(round)) {
      return;
    }
    round = null;
    last =
        ended
            .tally
            .sum(env.trust().inForce().getLyingKeepers())
            .setPeers(ended.peers)
            .setPeersAsked(ended.asked)
            .build();
    // A keeper of many jobs would not answer sooner.
    long quotaMs =
        QUOTA_MS * (ended.largestBytes + REPORT_OVERHEAD_BYTES) / SurveyTally.MAX_REPORT_BYTES;
    freshUntilMs = env.clock().nowMs() + Math.max(FRESH_MS_PER_PEER * ended.asked, quotaMs);
    ended.waiters.forEach(it -> it.accept(last));
  }

  private void send(PeerId to, UsageMessage.Builder message) {
    env.network().send(to, Message.newBuilder().setUsage(message).build());
  }
}
