package quarry.lab;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Problem;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.cli.grid.LocalGrid;
import quarry.cli.grid.PeerCommand;
import quarry.core.identity.Certificates;
import quarry.core.job.Job;
import quarry.core.keepers.record.FaultTolerance;
import quarry.lab.drills.Drill;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Settings;
import quarry.sim.scenarios.fleet.Demand;
import quarry.sim.scenarios.fleet.FleetOptions;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;
import quarry.sim.scenarios.fleet.FleetScript;

/** The options that choose a run on real processes. */
final class SetupOptions {
  enum Tasks {
    COMPUTE,
    WAIT
  }

  enum TreeShape {
    BINARY,
    WIDE,
    SKEWED
  }

  @Parameters(paramLabel = "SCENARIO", description = "`quarry lab scenarios` lists them.")
  private String scenario;

  @Option(names = "--peers", paramLabel = "N", description = "Peer processes (default: 16).")
  private int peers = 16;

  @Option(names = "--slots", paramLabel = "K", description = "Cores for each (default: 1).")
  private int slots = 1;

  @Option(names = "--seed", paramLabel = "S", description = "Draws jobs and faults (default: 1).")
  private long seed = 1;

  @Option(names = "--collusion", paramLabel = "F", description = "The jobs' f (default: 1).")
  private int collusion = 1;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "About how long the work lasts, such as 1h for a soak.")
  private @Nullable Duration duration;

  @Option(
      names = "--tasks",
      paramLabel = "compute|wait",
      description = "Whether tasks compute or wait (default: wait if slots outnumber cores).")
  @Nullable Tasks tasks;

  @Option(
      names = "--shape",
      paramLabel = "binary|wide|skewed",
      description = "For tree (default: binary).")
  private TreeShape shape = TreeShape.BINARY;

  @Option(names = "--leaves", paramLabel = "N", description = "For tree (default: 4096).")
  private int leaves = 4096;

  @Option(names = "--leaf-ms", paramLabel = "MS", description = "For tree (default: 50).")
  private int leafMs = 50;

  @Option(
      names = "--lie",
      paramLabel = "KIND",
      description = "What all the scenario's liars tell, such as always_wrong (default: by seed).")
  private @Nullable Lie lie;

  @Option(
      names = "--one-member",
      description = "The liars are one member's machines, and hold each other's keys.")
  private boolean oneOwner;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "PART",
      description =
          "For fleet: leave out bell, churn, liars, wasters, code, inputs, rounds or nat.")
  private Set<Ingredient> without = EnumSet.noneOf(Ingredient.class);

  /** With every other option at its default. */
  static Setup usual(RealScenario scenario, Settings settings) {
    SetupOptions options = new SetupOptions();
    options.scenario = scenario.toString();
    options.peers = settings.peersOr(options.peers);
    options.seed = settings.seed();
    options.collusion = settings.collusion();
    options.tasks = Tasks.WAIT;
    return options.unchecked();
  }

  RealScenario scenario() {
    return RealScenario.find(scenario)
        .orElseThrow(
            () -> Problem.usage("no real scenario is named " + scenario + "; try:\n" + names()));
  }

  /** For commands that cannot see and reach every real peer. */
  void refuseDrills() {
    if (Drill.isNeededBy(scenario())) {
      throw Problem.usage(scenario + " reacts to the whole fleet, so only `lab run` can play it");
    } else if (setup().liarsAgree()) {
      throw Problem.usage("only `lab run` can play liars who agree or plot");
    }
  }

  static Table names() {
    Table table = new Table();
    Stream.of(RealScenario.values()).forEach(it -> table.row("", it, it.description()));
    return table;
  }

  /** With too few owners left once the liars are shunned, every submission would be busy. */
  Script script(Setup setup) {
    if (setup.waiting() && scenario().mustCompute()) {
      throw Problem.usage(
          scenario + " needs --tasks compute, and a core for each slot if its times are to count");
    }
    if (!setup.waiting() && scenario().mustWait()) {
      throw Problem.usage(scenario + " needs --tasks wait");
    }
    Script script = scenario().write(setup);
    long liars = script.conducts().values().stream().filter(it -> !it.isHonest()).count();
    if (peers - liars < keepers()) {
      throw Problem.usage(
          "a job needs %d honest keepers, and %s has %s; raise --peers"
              .formatted(keepers(), scenario, Units.count(liars, "dishonest peer")));
    }
    return script;
  }

  private int keepers() {
    return FaultTolerance.of(Certificates.newCharter(new Hash(0, 0, 0, 0), "").build(), collusion)
        .size();
  }

  Setup setup() {
    Problem.requireRange("--collusion", collusion, 0, Job.MAX_COLLUSION);
    Problem.requireRange("--peers", peers, keepers(), LocalGrid.MAX_PEERS);
    Problem.requireRange("--slots", slots, 1, PeerCommand.MAX_SLOTS);
    Problem.requireRange("--leaves", leaves, 1, Integer.MAX_VALUE);
    Problem.requireRange("--leaf-ms", leafMs, 0, 30_000);
    Problem.requireRange("--duration, in seconds,", length().toSeconds(), 1, 86_400);
    if (isFleet()) {
      Problem.requireRange("--peers", peers, FleetScript.MIN_PEERS, LocalGrid.MAX_PEERS);
      Problem.requireRange(
          "--duration, in seconds,",
          length().toSeconds(),
          FleetOptions.MIN_LENGTH_MS / 1000,
          86_400);
    } else if (!without.isEmpty()) {
      throw Problem.usage("--without is only for fleet and fleet-heavy");
    }
    if (without.contains(Ingredient.JOBS) || without.contains(Ingredient.DRAIN)) {
      throw Problem.usage("only `lab sim` can leave out the jobs or the drain");
    }
    return unchecked();
  }

  private boolean isFleet() {
    return Demand.of(scenario).isPresent();
  }

  private Duration length() {
    return Objects.requireNonNullElse(duration, scenario().usualDuration());
  }

  private Setup unchecked() {
    boolean oversubscribed =
        isFleet() || peers * slots > Runtime.getRuntime().availableProcessors();
    return new Setup(
        scenario,
        peers,
        slots,
        seed,
        collusion,
        length().toMillis(),
        tasks == null ? oversubscribed : tasks == Tasks.WAIT,
        Recipe.tree(shape.name().toLowerCase(Locale.ROOT), leaves, leafMs),
        lie,
        oneOwner,
        isFleet() ? FleetOptions.lasting(length().toMillis()).leavingOut(without) : null);
  }
}
