package quarry.core.work;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.core.certification.Batcher;
import quarry.core.checks.Certifier;
import quarry.core.checks.SelfTest;
import quarry.core.facts.FactStore;
import quarry.core.facts.Provenance;
import quarry.core.graph.TaskGraph;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Suspects;
import quarry.core.placement.JobContext;
import quarry.core.placement.Placement;
import quarry.core.placement.SideLoans;
import quarry.core.placement.StepTimes;
import quarry.model.Hash;
import quarry.wire.Lead;
import quarry.wire.LoanMessage;

/** This peer's share of one job: its graph, and the parts that work on that. */
final class JobShare {
  final Job job;
  final JobContext jobContext;
  final TaskGraph graph;
  final Placement placement;
  final SideLoans sideLoans;
  final Batcher batcher;
  final WantedPayloads wants;
  final Map<Hash, Holding> holdings = new LinkedHashMap<>();
  private final Certifier certifier;

  /** How often the job's code has been asked for, and whether it has come. */
  int libraryUses;

  boolean hasCode;

  JobShare(
      JobContext.Services services,
      Certifier certifier,
      SelfTest selfTest,
      Provenance provenance,
      Job job) {
    this.job = job;
    this.certifier = certifier;
    Env env = services.env();
    jobContext =
        new JobContext(
            services,
            services.scheduler().open(job),
            new FactStore(job, provenance),
            new Suspects(env, services.standing()),
            new StepTimes());
    graph =
        new TaskGraph(job, env.clock(), services.scheduler().valueRoomOf(jobContext.jobQueue()));
    placement =
        new Placement(
            jobContext,
            graph,
            (root, back) -> Objects.requireNonNull(holdings.get(root.id())).fail(back));
    sideLoans = new SideLoans(placement);
    batcher =
        new Batcher(
            env,
            jobContext.jobQueue(),
            graph,
            certifier,
            selfTest,
            provenance,
            placement::unproven);
    graph.start(placement, batcher);
    jobContext.jobQueue().weighBy(graph::openBytes, graph::heapBytes);
    wants = new WantedPayloads(job, graph, services.payloads());
  }

  /** Ends an event, before cores are filled. */
  void settle() {
    if (jobContext.jobQueue().leads().takeNews()) {
      spreadLeads();
    }
    placement.settle();
    wants.settle();
    if (placement.takeManyCertificates()) {
      holdings.values().forEach(holding -> batcher.review(holding.root.nodes()));
    }
    // A full grid leaves dozens of jobs here, and most events concern none of them.
    if (batcher.hasQueued()) {
      batcher.flush(placement.isBusy(), placement.isWaitedOn());
    }
  }

  /** The loans that are still being worked on join all who can use a lead. */
  private void spreadLeads() {
    Set<PeerId> neighbours = new LinkedHashSet<>(placement.holdersAtWork());
    for (Holding holding : holdings.values()) {
      if (holding.node().outcome() == null) {
        holding.claims.all().forEach(claim -> neighbours.add(claim.lender()));
      }
    }
    List<Lead> leads = jobContext.jobQueue().leads().toTell();
    neighbours.forEach(peer -> tell(peer, leads));
  }

  void tell(PeerId peer, List<Lead> leads) {
    Env env = jobContext.services().env();
    if (!leads.isEmpty() && !peer.equals(env.self().peer())) {
      var told = LoanMessage.Leads.newBuilder().setJob(job.id().a()).addAllLeads(leads);
      WorkMessages.send(env, peer, LoanMessage.newBuilder().setLeads(told));
    }
  }

  void tick() {
    jobContext.jobQueue().leads().tick();
    jobContext.store().tick();
    graph.resumeJoins();
    batcher.tick();
    placement.tick();
    wants.tick();
    List.copyOf(holdings.values()).forEach(Holding::tick);
  }

  /** Why nothing has finished lately. {@code ofTasks} is what the tasks themselves show. */
  String stall(String ofTasks) {
    String lateChecks = certifier.waitReason(jobContext.jobQueue());
    if (!hasCode) {
      return "a peer is fetching its code and inputs";
    } else if (!lateChecks.isEmpty()) {
      return lateChecks;
    }
    return ofTasks.isEmpty() && certifier.isChecking(jobContext.jobQueue())
        ? "finished work is being checked"
        : ofTasks;
  }
}
