package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import quarry.core.blobs.Chunks;
import quarry.core.cores.InputFetcher;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.Books;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;
import quarry.sim.world.Engine;

/** The figures of a run of {@code fleet}, but for those of its traffic. */
final class FleetFigures {
  /** Small jobs that come so long after a disturbance still count as met by it. */
  private static final long AFTERMATH_MS = 60_000;

  /**
   * The bell or the cut.
   *
   * @param settledMs from when goodput should come back: the last lid, or the start of the cut
   */
  private record Disturbance(String name, long fromMs, long settledMs, long toMs) {
    boolean meets(long atMs) {
      return fromMs <= atMs && atMs < toMs + AFTERMATH_MS;
    }
  }

  private final FleetScript script;
  private final FleetOptions options;
  private final Grid grid;
  private final CoreMeter cores;
  private final SmallJobTimes smallJobs;
  private final long jobsEnded;
  private final long jobsUnsaved;

  /** Make it when the load ends. */
  FleetFigures(FleetScript script, Grid grid, CoreMeter cores, SmallJobTimes smallJobs) {
    this.script = script;
    this.grid = grid;
    this.cores = cores;
    this.smallJobs = smallJobs;
    options = script.options();
    jobsEnded = grid.orders().stream().filter(Order::isClosed).count();
    jobsUnsaved = grid.orders().stream().filter(order -> !order.isSaved()).count();
  }

  /** The figures so far. It leaves the run as it is, and judges no job. */
  Report ofLoad() {
    return addTo(
        new Report(script.research().demand().scenario(), grid.fleet().peers(), script.seed())
            .unchecked());
  }

  /** Ends the run. */
  Report report() {
    return addTo(grid.report(script.research().demand().scenario()));
  }

  private Report addTo(Report report) {
    Books.Totals books = grid.engine().totals();
    double neededUs = Math.max(1, books.firstUs() + books.checkUs());
    report
        .put("goodput_while_full", cores.goodput(options.fullFromMs(), options.lengthMs()))
        .put("goodput_by_30_s", cores.goodputByWindow())
        .put("core_time", cores.shares(options.fullFromMs(), options.lengthMs()))
        .put("repeated_work", (books.extraUs() + books.abandonedUs()) / neededUs)
        .put("redone_after_convictions", grid.engine().discreditedUs() / neededUs)
        .put("saved_after_s", savedAfterS())
        .put(
            "input_fetched_over_read",
            (total(Engine.INPUT_BYTES_FETCHED) + total(InputFetcher.RANGE_BYTES))
                / Math.max(1, total(Engine.INPUT_BYTES_READ)))
        .put("jobs_ended_under_load", jobsEnded)
        .put("jobs_unsaved_when_load_ended", jobsUnsaved)
        .put("lies", script.betrayals().stream().map(Betrayal::lie).distinct().sorted().toList())
        .put("simulated_s", grid.world().nowMs() / 1000)
        .put("events", grid.world().events());
    addDisturbances(report);
    report.note(
        "%d researchers keep a job open for %d s, f = %d. A job that would outlast the load is shortened."
            .formatted(
                script.research().researchers(), options.lengthMs() / 1000, script.collusion()));
    if (!options.without().isEmpty()) {
      report.note("LEFT OUT: " + options.without().stream().sorted().toList() + ".");
    }
    if (!options.has(Ingredient.DRAIN)) {
      report.note("Open jobs were cancelled, so goodput and slowdown are of the others alone.");
    }
    return report;
  }

  private double total(String counter) {
    return grid.hosts().stream()
        .mapToDouble(host -> (double) host.machine().monitor().value(counter))
        .sum();
  }

  /** From a job's first attempt, for those with files of over a megabyte. */
  private Spread savedAfterS() {
    Map<String, Long> firstMs = new HashMap<>();
    List<Double> seconds = new ArrayList<>();
    for (History.Attempt attempt : grid.history().attempts()) {
      long sentMs = firstMs.merge(attempt.plan(), attempt.sentMs(), Math::min);
      if (attempt.reply() == History.Reply.SAVED && attempt.fileBytes() > Chunks.CHUNK_BYTES) {
        seconds.add((attempt.answeredMs() - sentMs) / 1000.0);
      }
    }
    return Spread.of(seconds);
  }

  private void addDisturbances(Report report) {
    List<Disturbance> all = new ArrayList<>();
    if (options.has(Ingredient.BELL)) {
      long overMs = options.bellAtMs() + FleetOptions.BELL_MS;
      all.add(new Disturbance("bell", options.bellAtMs(), overMs, overMs));
    }
    options
        .cutAtMs()
        .ifPresent(atMs -> all.add(new Disturbance("cut", atMs, atMs, atMs + FleetOptions.CUT_MS)));
    Spread usual =
        smallJobs.seconds(
            atMs -> atMs >= options.fullFromMs() && all.stream().noneMatch(it -> it.meets(atMs)));
    report.put("small_job_s", usual);
    for (Disturbance it : all) {
      OptionalLong backS = cores.backAfterS(it.fromMs(), it.settledMs());
      report
          .put(
              "goodput_back_after_" + it.name() + "_s",
              backS.isPresent() ? backS.getAsLong() : "never")
          .put("small_job_s_in_" + it.name(), smallJobs.seconds(it::meets));
    }
  }
}
