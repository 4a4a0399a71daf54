package quarry.lab.script;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.lab.script.Fault.Kind;
import quarry.sim.liars.Lie;
import quarry.wire.Charter;

/** Every scenario that runs on real processes. The simulator plays the same scripts. */
@SuppressWarnings("ImmutableEnumChecker")
public enum RealScenario {
  FLEET("laptops behind NAT on slow lines, and jobs of real sizes", 600, VolunteerFleet::write),
  FLEET_HEAVY(
      "fleet with a researcher for five peers, and jars of up to 20 MB",
      600,
      VolunteerFleet::write),
  CAMPUS("many researchers' jobs of every kind, with churn, pauses and liars", 60, Campus::campus),
  CAMPUS_BASELINE("a frozen campus, for comparing versions", 60, Campus::baseline),
  CAMPUS_DEATHS("campus-baseline, and two peers die at peak load", 60, Campus::deaths),
  REAL("campus with the kinds of job that researchers write", 60, RealLoad::real),
  REAL_CALM("real with no faults, liars or slow machines", 60, RealLoad::calm),
  REAL_STEADY("the same jobs at 70% of capacity, arriving all the time", 60, RealLoad::steady),
  REAL_DEATHS("real-steady, and two peers die at peak load", 60, RealLoad::deaths),
  REAL_SEARCH("real, with searches for a fifth of its plain time", 60, RealLoad::withSearches),
  ALONE("one job of each of those kinds, one after another", 60, RealLoad::alone),
  ORPHANS("the hosts of a deep spine and a wide join die in pairs", 40, RealScenario::orphans),
  PARTITION(
      "a campus, then half the grid, is cut off; disks go back in time", 120, Strain::partition),
  OVERLOAD("jobs come in at three times the grid's capacity", 100, Strain::overload),
  LIARS("liars of every kind, hoarders and stragglers", 40, Liars::scattered),
  BLOC("exactly f members plot together", 40, Liars::bloc),
  BLOC_TOO_LARGE("the control: f + 1 members plot, and win", 40, Liars::largerBloc),
  AGREEING("2% of the peers give the same wrong answers", 40, Liars::agreeing),
  STRAGGLERS("5% of the peers are 20 times slower, or never finish", 20, RealScenario::probe),
  WIDE_JOIN("a wide join's holder and its lender vanish at 90%", 45, RealScenario::probe),
  SLEEPERS("40% of the peers sleep for the whole duration, under load", 600, Strain::sleepers),
  NIGHT("laptops close between lectures, and then 70% sleep", 120, Night::write),
  PAIRS(
      "a job's keepers vanish pair after pair, until no first one is left",
      100,
      RealScenario::probe),
  EVERY_PAIR(
      "every pair of peers vanishes, at each of three moments of a job", 3, RealScenario::probe),
  RETENTION(
      "all holders of a result are replaced; it expires, and is replayed",
      120,
      RealScenario::probe),
  GATEWAYS(
      "Java clients and the quarry command go to lying gateways first", 60, RealScenario::gateways),
  MIXED_JVMS(
      "workers under different JVM flags certify values, failures and limits",
      60,
      RealScenario::mixedJvms),
  STORM("1% of the peers have work", 20, RealScenario::storm),
  NEEDLE("one ready task and one idle peer", 30, RealScenario::needle),
  BURST("10,000 tasks are ready at once", 20, RealScenario::burst),
  BLACK_BOX("trees of 50 ms tasks, with the faults of campus", 60, Checking::blackBox),
  WITNESS("the same for tasks with a cheap check", 60, Checking::witness),
  GAME("the same for and/or games", 60, Checking::game),
  SOLUTION("the same for searches that end at one solution", 60, Checking::solution),
  CHAIN("the same for a long critical path, on twice the peers it can use", 80, Checking::chain),
  SEARCH(
      "branch and bound, scored games and shared tasks, with faults, and liars about all three",
      60,
      Searching::write),
  TREE("one tree with no faults, as a benchmark", 30, RealScenario::tree);

  private static final int LEAF_MS = 50;
  private static final int WIDE = 10_000;

  private final String description;
  private final int usualSeconds;
  private final Consumer<Author> plot;

  RealScenario(String description, int usualSeconds, Consumer<Author> plot) {
    this.description = description;
    this.usualSeconds = usualSeconds;
    this.plot = plot;
  }

  public static Optional<RealScenario> find(String name) {
    return Stream.of(values()).filter(scenario -> scenario.toString().equals(name)).findFirst();
  }

  public String description() {
    return description;
  }

  public Duration usualDuration() {
    return Duration.ofSeconds(usualSeconds);
  }

  /** Whether it has jobs for which the simulator has no stand-in. */
  public boolean mustCompute() {
    return List.of(WITNESS, GAME, SOLUTION, CHAIN, SEARCH, REAL_SEARCH, MIXED_JVMS, ALONE)
        .contains(this);
  }

  /** Whether its job is the simulator's alone. */
  public boolean mustWait() {
    return this == WIDE_JOIN || this == FLEET || this == FLEET_HEAVY;
  }

  /** Changes what the scenario needs changed in a new cooperative's charter. */
  public void amend(Charter.Body.Builder charter, Setup setup) {
    if (this == RETENTION) {
      charter.setRetentionMs(setup.durationMs());
    }
  }

  public Script write(Setup setup) {
    Author author = new Author(setup);
    plot.accept(author);
    return author.script;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static void orphans(Author author) {
    long durationMs = author.setup.durationMs();
    long halfMs = author.setup.capacityMs(durationMs) / 2;
    // The skewed tree of 3,000 leaves is 40 levels deep.
    author.order(0, 0, Recipe.tree("skewed", 3000, leafMs(halfMs, 3000)));
    author.order(0, 1, Recipe.tree("wide", WIDE, leafMs(halfMs, WIDE)));
    for (double when : List.of(0.25, 0.55, 0.85)) {
      author.script.faults().add(new Fault(Math.round(when * durationMs), Kind.BEHEAD, 2, 2000));
    }
  }

  private static void gateways(Author author) {
    author.cast(0.25, 1, List.of(Conduct.telling(Lie.FALSE_GATEWAY)));
    probe(author);
  }

  private static void mixedJvms(Author author) {
    Stream.of(
            "-XX:+TieredCompilation",
            "-Xint -Xss256k -ea -XX:AutoBoxCacheMax=20000",
            "-XX:-UseLibmIntrinsic -Duser.language=tr -Duser.country=TR"
                + " -Duser.timezone=Asia/Kathmandu -Dfile.encoding=ISO-8859-1",
            "-XX:-TieredCompilation -XX:-UseCompactObjectHeaders -Xss64m -Duser.language=ar")
        .forEach(flags -> author.script.workerFlags().add(List.of(flags.split(" ", -1))));
    author.note("Workers take these flags in turn: " + author.script.workerFlags());
    probe(author);
  }

  /** One small job with no fault. The rest is a drill's. */
  private static void probe(Author author) {
    author.order(0, 0, author.setup.treeThatFills(1000));
  }

  private static void storm(Author author) {
    int busy = Math.max(1, author.setup.peers() / 100);
    for (long atMs = 0; atMs < author.setup.durationMs(); atMs += 2000) {
      for (int researcher = 0; researcher < busy; researcher++) {
        long afterMs = author.random.nextInt(2000);
        author.order(
            atMs + afterMs, researcher, Recipe.tree("wide", 4 * author.setup.slots(), 500));
      }
    }
  }

  /** Long tasks take every core but one, and then a job of one task arrives, again and again. */
  private static void needle(Author author) {
    Setup setup = author.setup;
    int longMs = Math.clamp(setup.durationMs() * 2 / 3, LEAF_MS, 30_000);
    author.order(0, 0, Recipe.tree("wide", setup.peers() * setup.slots() - 1, longMs));
    for (long atMs = longMs / 4; atMs < longMs; atMs += 1500) {
      author.order(atMs, 1, Recipe.tree("binary", 1, LEAF_MS));
    }
  }

  private static void burst(Author author) {
    long workMs = author.setup.capacityMs(author.setup.durationMs());
    author.order(0, 0, Recipe.tree("wide", WIDE, leafMs(workMs, WIDE)));
  }

  private static void tree(Author author) {
    author.order(0, 0, author.setup.tree());
  }

  private static int leafMs(long workMs, int leaves) {
    return Math.clamp(workMs / leaves, 1, 30_000);
  }
}
