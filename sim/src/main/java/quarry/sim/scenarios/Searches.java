package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.search.Field;
import quarry.sim.search.Flood;
import quarry.sim.search.Scheme;
import quarry.sim.search.Trials;
import quarry.sim.search.Trouble;
import quarry.sim.world.SimNetwork.Traffic;

/** The scenarios that try the search for work by itself. */
public final class Searches {
  /** The smallest round number that makes boards three levels high. */
  private static final int USUAL_PEERS = 2_000;

  private static final int NEEDLE_TRIALS = 24;
  private static final int LAB_PEERS = 16;
  private static final String ALONE =
      "Peers run the production search for work over plain tasks, without loans or checks, and"
          + " with a member list that keeps the dead and never learns of newcomers.";

  private Searches() {}

  public static Report storm(Settings settings) {
    return underEachTrouble("storm", settings, Trials::storm);
  }

  public static Report needle(Settings settings) {
    return underEachTrouble("needle", settings, trials -> trials.needle(NEEDLE_TRIALS));
  }

  public static Report burst(Settings settings) {
    Field field = field(settings, Scheme.BOARDS);
    return underEachTrouble("burst", settings, trials -> trials.burst(false))
        .put("one_job_fills_90_percent_s", new Trials(field, Trouble.NONE).rampS());
  }

  public static Report scarceBurst(Settings settings) {
    return underEachTrouble("burst-scarce", settings, trials -> trials.burst(true));
  }

  /** Up to 64 peers make a lab of one-core machines with five researchers. */
  public static Report flood(Settings settings) {
    int peers = settings.peersOr(LAB_PEERS);
    boolean lab = peers <= 4 * LAB_PEERS;
    Field field =
        lab ? Field.lab(peers, settings.seed(), Scheme.BOARDS) : field(settings, Scheme.BOARDS);
    int researchers = Math.clamp(peers / 50, 5, 200);
    Flood.Result result = new Flood(field, researchers).run(lab ? 60_000 : 20_000, lab ? 100 : 10);
    return new Report("flood-search", peers, settings.seed())
        .add("jobs", result.jobs())
        .put("researchers", researchers)
        .put("least_share", Collections.min(result.shares()))
        .put("greatest_share", Collections.max(result.shares()))
        .put("flooder_share", result.flooderShare())
        .put("code_loads_per_core_minute", result.codeLoadsPerCoreMinute())
        .put("small_job_start_s", result.startS())
        .put("slowdown", result.slowdown())
        .put("busiest_victim_requests_per_s", field.tally().peakRequestsPerS())
        .put("busiest_peer_messages_per_s", field.peakMessagesPerS())
        .note(ALONE);
  }

  /** Boards against lifelines alone and against random stealing, with nothing going wrong. */
  public static Report compare(Settings settings) {
    Report report = new Report("schemes", settings.peersOr(USUAL_PEERS), settings.seed());
    for (Scheme scheme : Scheme.values()) {
      BiConsumer<String, Function<Trials, Trials.Result>> measure =
          (name, trial) -> {
            Trials.Result result = trial.apply(new Trials(field(settings, scheme), Trouble.NONE));
            report.put(key(scheme) + "_" + name, figures(result));
          };
      measure.accept("storm", Trials::storm);
      measure.accept("burst", trials -> trials.burst(false));
      measure.accept("burst_scarce", trials -> trials.burst(true));
      measure.accept("needle", trials -> trials.needle(NEEDLE_TRIALS));
      Field idle = field(settings, scheme);
      idle.world().runFor(10_000);
      report.put(key(scheme) + "_idle_bytes_per_s", traffic(idle, meter -> meter.bytes() / 10.0));
      report.put(key(scheme) + "_idle_links", traffic(idle, meter -> (double) meter.links()));
      report.put(key(scheme) + "_fills_90_percent_s", new Trials(idle, Trouble.NONE).rampS());
    }
    return report.note(ALONE).note("A wait of 10 s stands for one that was given up on.");
  }

  private static Report underEachTrouble(
      String name, Settings settings, Function<Trials, Trials.Result> trial) {
    Report report = new Report(name, settings.peersOr(USUAL_PEERS), settings.seed());
    List<Double> waitsS = new ArrayList<>();
    int requestsPerS = 0;
    int messagesPerS = 0;
    for (Trouble trouble : Trouble.values()) {
      Trials.Result result = trial.apply(new Trials(field(settings, Scheme.BOARDS), trouble));
      report.add("faults_injected", result.faults()).add("lies_told", result.liesTold());
      report.put("with_" + key(trouble), figures(result));
      if (trouble != Trouble.ALL_AT_ONCE) {
        waitsS.addAll(result.waitsS());
        requestsPerS = Math.max(requestsPerS, result.requestsPerS());
        messagesPerS = Math.max(messagesPerS, result.messagesPerS());
      }
    }
    return report
        .put("wait_for_work_s", Spread.of(waitsS))
        .put("busiest_victim_requests_per_s", requestsPerS)
        .put("busiest_peer_messages_per_s", messagesPerS)
        .note(ALONE)
        .note("The totals leave out all_at_once, which is beyond the promise.");
  }

  private static Map<String, Object> figures(Trials.Result result) {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("wait_s", result.waits());
    figures.put("requests_per_s", result.requestsPerS());
    figures.put("messages_per_s", result.messagesPerS());
    return figures;
  }

  private static Spread traffic(Field field, Function<Traffic, Double> figure) {
    return Spread.of(
        field.world().machines().stream()
            .map(field.world().network()::traffic)
            .map(figure)
            .toList());
  }

  private static Field field(Settings settings, Scheme scheme) {
    return Field.campuses(settings.peersOr(USUAL_PEERS), settings.seed(), scheme);
  }

  private static String key(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
