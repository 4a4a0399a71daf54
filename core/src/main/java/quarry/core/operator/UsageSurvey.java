package quarry.core.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Malformed;
import quarry.wire.GridUsage;
import quarry.wire.Message;
import quarry.wire.UsageMessage;

/**
 * Asks a bounded sample of the live peers what work they have done, and scales their answers to the
 * grid. The listed and the unlisted are sampled apart, since the first do far more each.
 */
public final class UsageSurvey {
  private static final int LISTED_ASKED = 256;
  private static final int UNLISTED_ASKED = 128;
  private static final int MAX_ROWS = 256;
  private static final int MAX_NAME_CHARS = 200;
  private static final String OTHERS = "others";
  private static final long WAIT_MS = 4000;

  /** Its figures are given again for so long for each peer asked, which bounds the traffic. */
  private static final long FRESH_MS_PER_PEER = 500;

  /** A survey under way. */
  private static final class Round {
    final List<Consumer<GridUsage>> waiters = new ArrayList<>();
    final List<Stratum> strata = new ArrayList<>();
    final Set<PeerId> awaited = new LinkedHashSet<>();
    final Map<PeerId, UsageMessage.Report> reports = new HashMap<>();
  }

  /** Those that were asked, of so many peers. */
  private record Stratum(List<Member> asked, int size) {}

  private final Env env;
  private final Members members;
  private final ByteQuota answers;
  private Supplier<Map<String, Long>> ownCpuMicros = Map::of;
  private @Nullable Round round;
  private GridUsage last = GridUsage.getDefaultInstance();
  private long freshUntilMs = Long.MIN_VALUE;

  public UsageSurvey(Env env, Members members) {
    this.env = env;
    this.members = members;
    answers = new ByteQuota(env.clock(), 256 << 10, 60_000);
  }

  /** Names the source of this machine's CPU time for each researcher. */
  public void reportFrom(Supplier<Map<String, Long>> cpuMicros) {
    ownCpuMicros = cpuMicros;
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
    if (!message.hasReport()) {
      answer(from);
    } else if (round != null && round.awaited.contains(from.peer())) {
      Map<String, Long> rows = message.getReport().getCpuMsByResearcherMap();
      Malformed.unless(
          rows.size() <= MAX_ROWS
              && rows.entrySet().stream()
                  .allMatch(it -> it.getKey().length() <= MAX_NAME_CHARS && it.getValue() >= 0),
          "a report of usage is too large");
      round.reports.put(from.peer(), message.getReport());
      round.awaited.remove(from.peer());
      if (round.awaited.isEmpty()) {
        end(round);
      }
    }
  }

  private void answer(Identity asker) {
    if (answers.isSpent(asker.owner())) {
      return;
    }
    Map<String, Long> rows = new LinkedHashMap<>();
    ownCpuMicros.get().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(it ->
            rows.merge(
                rows.size() < MAX_ROWS - 1 ? it.getKey() : OTHERS,
                it.getValue() / 1000,
                Long::sum));
    var report = UsageMessage.Report.newBuilder().putAllCpuMsByResearcher(rows).build();
    answers.charge(asker.owner(), 1024L + report.getSerializedSize());
    send(asker.peer(), UsageMessage.newBuilder().setReport(report));
  }

  private Round begin() {
    Round begun = new Round();
    List<Member> listed = new ArrayList<>(members.all());
    Collections.shuffle(listed, env.random());
    begun.strata.add(new Stratum(listed.stream().limit(LISTED_ASKED).toList(), listed.size()));
    if (members.size() > listed.size()) {
      Set<PeerId> keys = listed.stream().map(Member::peer).collect(Collectors.toSet());
      begun.strata.add(
          new Stratum(
              members.sample(UNLISTED_ASKED, it -> !keys.contains(it.peer())),
              members.size() - listed.size()));
    }
    begun.strata.forEach(stratum -> stratum.asked().forEach(it -> begun.awaited.add(it.peer())));
    begun.awaited.forEach(peer -> send(peer, UsageMessage.newBuilder()));
    env.clock().after(WAIT_MS, () -> end(begun));
    return begun;
  }

  private void end(Round ended) {
    if (!ended.equals(round)) {
      return;
    }
    round = null;
    Map<String, Double> byResearcher = new TreeMap<>();
    Map<String, Double> byCampus = new TreeMap<>();
    for (Stratum stratum : ended.strata) {
      for (Member member : stratum.asked()) {
        // The silent count as nothing, so a grid that is asked whole is not scaled at all.
        double secondsPerMs = stratum.size() / 1000.0 / stratum.asked().size();
        ended
            .reports
            .getOrDefault(member.peer(), UsageMessage.Report.getDefaultInstance())
            .getCpuMsByResearcherMap()
            .forEach((researcher, cpuMs) -> {
              double seconds = (double) cpuMs * secondsPerMs;
              boolean hasRow =
                  byResearcher.size() < 16 * MAX_ROWS || byResearcher.containsKey(researcher);
              byResearcher.merge(hasRow ? researcher : OTHERS, seconds, Double::sum);
              byCampus.merge(member.identity().campus(), seconds, Double::sum);
            });
      }
    }
    last =
        GridUsage.newBuilder()
            .putAllCpuSByResearcher(byResearcher)
            .putAllCpuSByCampus(byCampus)
            .setPeers(ended.strata.stream().mapToInt(Stratum::size).sum())
            .setPeersReporting(ended.reports.size())
            .build();
    freshUntilMs =
        env.clock().nowMs() + FRESH_MS_PER_PEER * (ended.reports.size() + ended.awaited.size());
    ended.waiters.forEach(it -> it.accept(last));
  }

  private void send(PeerId to, UsageMessage.Builder message) {
    env.network().send(to, Message.newBuilder().setUsage(message).build());
  }
}
