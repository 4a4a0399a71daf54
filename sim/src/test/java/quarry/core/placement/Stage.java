package quarry.core.placement;

import java.util.List;
import quarry.core.Script;
import quarry.core.checks.FoldedItems;
import quarry.core.checks.VoteThreshold;
import quarry.core.cores.Scheduler;
import quarry.core.facts.Defences;
import quarry.core.facts.FactStore;
import quarry.core.facts.Provenance;
import quarry.core.graph.Node;
import quarry.core.graph.Prover;
import quarry.core.graph.TaskGraph;
import quarry.core.homes.CheckpointWriter;
import quarry.core.homes.LedgerLookups;
import quarry.core.loans.Lender;
import quarry.core.loans.Suspects;
import quarry.wire.Graph;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** One job's placement on the machine of a script. Nothing runs there, and nothing is proved. */
abstract class Stage implements Prover {
  final Script script = new Script();
  final JobContext jobContext = newJobContext();
  final TaskGraph graph = new TaskGraph(script.job, script.env.clock(), _ -> true);
  final Placement placement = new Placement(jobContext, graph, (_, _) -> {});

  /** A step that waits for all these tasks. */
  static StepReport spawning(List<Task> parts) {
    Graph.Builder spawned = Graph.newBuilder();
    Vertex.Builder all = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (Task part : parts) {
      all.addInputs(spawned.getVerticesCount());
      spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(part);
    }
    return StepReport.newBuilder().setGraph(spawned.addVertices(all)).build();
  }

  private JobContext newJobContext() {
    var lies = script.peer.work().lies();
    var scheduler = new Scheduler(script.env, script.peer.payloads(), () -> {});
    return new JobContext(
        new JobContext.Services(
            script.env,
            script.standing,
            scheduler,
            script.peer.payloads(),
            new Lender(script.env, script.standing),
            new LedgerLookups(script.env, script.members),
            new CheckpointWriter(script.env, script.members),
            new FoldedItems(script.env, script.members),
            new VoteThreshold(script.env, lies, Defences.DEFAULT),
            () -> 0,
            () -> 0,
            _ -> false),
        scheduler.open(script.job),
        new FactStore(script.job, new Provenance(script.standing, lies, Defences.DEFAULT)),
        new Suspects(script.env, script.standing),
        new StepTimes());
  }

  @Override
  public void prove(Node node) {}

  @Override
  public boolean isAsked(Node node) {
    return false;
  }

  @Override
  public void withdraw(Node node) {}
}
