package quarry.sim.scenarios;

import static quarry.sim.scenarios.Hazards.CHURN_PER_HOUR;
import static quarry.sim.scenarios.Hazards.LIAR_SHARE;

import java.util.List;
import java.util.Optional;
import quarry.sim.history.Report;
import quarry.sim.scenarios.fleet.Demand;
import quarry.sim.scenarios.fleet.FleetRun;
import quarry.sim.scenarios.fleet.FleetScript;

/**
 * The experiments that no script of the lab can hold: they react to the grid, compare it with a
 * twin, judge every vote, or run on tens of thousands of peers. Any other scenario is a script,
 * which real processes and the simulator both play.
 */
public final class Scenarios {

  private static final int USUAL_FLEET_PEERS = 200;

  private static final int FULL_PEERS = 30_000;

  /** Five jobs, of which one has inputs and one goes in rounds. */
  private static final int MAGNIFIED_PEERS = 750;

  private static final int MIN_MAGNIFIED_PEERS = 300;

  private Scenarios() {}

  public static List<Scenario> all() {
    return List.of(
        new Scenario(
            Demand.USUAL.scenario(),
            "campus on laptops behind NAT, with slow links, caps and jobs of real sizes",
            settings -> fleet(Demand.USUAL, settings)),
        new Scenario(
            Demand.HEAVY.scenario(),
            "fleet with a researcher for five peers, and jars of up to 20 MB",
            settings -> fleet(Demand.HEAVY, settings)),
        new Scenario(
            Demand.MAGNIFIED.scenario(),
            "a small fleet whose keepers bear the load of 30,000 peers",
            Scenarios::magnified),
        new Scenario(
            "campus",
            "a full grid with mixed jobs, liars, pauses, roaming and 5% churn an hour",
            settings -> Campus.run("campus", settings, CHURN_PER_HOUR, LIAR_SHARE)),
        new Scenario(
            "campus-honest",
            "campus without liars",
            settings -> Campus.run("campus-honest", settings, CHURN_PER_HOUR, 0)),
        new Scenario(
            "campus-churn",
            "campus with 100% churn an hour",
            settings -> Campus.run("campus-churn", settings, 1, LIAR_SHARE)),
        new Scenario("liars", "2% of the peers lie, in ways that the seed picks", Liars::scattered),
        new Scenario("bloc", "exactly f members plot together", Liars::bloc),
        new Scenario(
            "bloc-too-large", "the control: f + 1 members plot, and win", Liars::largerBloc),
        new Scenario(
            "liar-delay", "the time that one liar adds to a job, for every lie", LiarDelay::run),
        new Scenario(
            "agreeing", "2% of 1,000 peers give the same wrong answers", Agreeing::byTurns),
        new Scenario(
            "rare-bug",
            "2% of the peers get the same 1 task in 1,000 wrong, in a job of an hour",
            RareBug::byTurns),
        new Scenario(
            "audits",
            "a cheat in a job with --collusion 0, which can be wrong",
            new Audits(Audits.Manner.CHEATING, 1, 400)::run),
        new Scenario("orphans", "hosts of wide and deep joins vanish, two at a time", Orphans::run),
        new Scenario(
            "recoveries",
            "orphans with homes, with orphans' results alone, and with abort-and-redo",
            Orphans::compare),
        new Scenario(
            "pairs", "every pair of machines vanishes, at three moments of a job", Pairs::run),
        new Scenario(
            "night", "laptops close between lectures, and 70% sleep at night", Night::attested),
        new Scenario(
            "night-unattested",
            "the control: night, and the operator vouches for nobody",
            Night::unattested),
        new Scenario(
            "stragglers", "5% of the peers are 20 times slower, or never finish", Stragglers::run),
        new Scenario(
            "huge", "one job of 50 million tasks and depth 40, with churn and liars", Huge::run),
        new Scenario("idle", "the traffic and links of peers with no job", Idle::run),
        new Scenario("storm", "1% of the peers have work, and the rest are idle", Searches::storm),
        new Scenario("needle", "one ready task and one idle core in a busy grid", Searches::needle),
        new Scenario("burst", "a task for every third peer turns up at once", Searches::burst),
        new Scenario(
            "burst-scarce", "burst, with hardly more idle cores than tasks", Searches::scarceBurst),
        new Scenario("fill", "short jobs, each alone on an idle grid", LoneJobs::fill),
        new Scenario(
            "graphs",
            "stencils, rounds and wide joins, each alone on 256 cores in four sites",
            Graphs::run),
        new Scenario("small-behind", "a small job behind 100 large ones", LoneJobs::behind),
        new Scenario("keeper-fault", "small jobs while a keeper dies or freezes", KeeperFault::run),
        new Scenario("flood", "one researcher fills the grid with 100 jobs", FairShares::run),
        new Scenario(
            "flood-search", "flood without loans or checks, for large grids", Searches::flood),
        new Scenario(
            "schemes", "boards, lifelines alone and random stealing compared", Searches::compare),
        new Scenario(
            "chaos", "a random grid with random jobs and faults of every kind", Chaos::run),
        new Scenario(
            "chaos-all",
            "chaos with every lie, memory needs, resumed jobs and keepers at their limits",
            Chaos::runAll));
  }

  private static Report fleet(Demand demand, Settings settings) {
    return FleetRun.play(
        script(demand, settings, USUAL_FLEET_PEERS, FleetScript.MIN_PEERS), settings.progress());
  }

  private static Report magnified(Settings settings) {
    FleetScript script = script(Demand.MAGNIFIED, settings, MAGNIFIED_PEERS, MIN_MAGNIFIED_PEERS);
    return FleetRun.playAsIf(FULL_PEERS, script, settings.progress());
  }

  private static FleetScript script(Demand demand, Settings settings, int usual, int least) {
    int peers = settings.peersOr(usual);
    if (peers < least) {
      throw new Settings.Unfit(demand.scenario() + " needs " + least + " peers or more");
    }
    return FleetScript.write(
        demand, peers, settings.seed(), settings.collusion(), settings.fleet());
  }

  public static Optional<Scenario> find(String name) {
    return all().stream().filter(scenario -> scenario.name().equals(name)).findFirst();
  }
}
