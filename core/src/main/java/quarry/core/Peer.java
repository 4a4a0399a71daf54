package quarry.core;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quarry.core.blobs.BlobStore;
import quarry.core.facts.Defences;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.Acquittals;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Membership;
import quarry.core.members.Rosters;
import quarry.core.operator.OperatorRequests;
import quarry.core.operator.Publications;
import quarry.core.operator.UsageSurvey;
import quarry.core.payloads.PayloadStore;
import quarry.core.payloads.Payloads;
import quarry.core.stealing.Stealing;
import quarry.core.transport.Bundles;
import quarry.core.work.Work;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeptJob;
import quarry.wire.Message;

/** One peer's protocols, wired together. A real process and the simulator both drive this class. */
public final class Peer {
  private final Env env;
  private final Membership membership;
  private final BlobStore blobs;
  private final PayloadStore payloads;
  private final Work work;
  private final Stealing stealing;
  private final Keepers keepers;
  private final Publications publications;
  private final OperatorRequests operatorRequests;
  private final UsageSurvey usage;

  /** The machine is about to shut down or to sleep. */
  private boolean isStopping;

  private boolean hasBequeathed;

  /**
   * Simulated peers share one {@code rosters}, and so the memory of their member lists.
   *
   * @param spareTrafficBytes how much this machine may still send and receive today
   */
  public Peer(Env env, Rosters rosters, LongSupplier spareTrafficBytes) {
    this(env, rosters, spareTrafficBytes, Defences.DEFAULT, KeeperLimits.DEFAULT);
  }

  public Peer(
      Env env,
      Rosters rosters,
      LongSupplier spareTrafficBytes,
      Defences defences,
      KeeperLimits keeperLimits) {
    this.env = env;
    membership = new Membership(env, rosters);
    Bundles bundles = new Bundles(env.withNetwork(membership.network()), membership.members());
    Env joined = env.withNetwork(membership.network().sendingBy(bundles));
    payloads = new PayloadStore(joined, membership.members());
    blobs = new BlobStore(joined, payloads);
    work =
        new Work(joined, membership.coworkers(), membership.bulletins(), blobs, payloads, defences);
    stealing = new Stealing(joined, membership.coworkers(), work.workload());
    keepers =
        new Keepers(
            joined, membership.members(), blobs, payloads, work.roots(), work.gate(), keeperLimits);
    bundles.countSeatsBy(keepers::seatCount);
    keepers.onEnd(new Acquittals(joined, membership.bulletins(), work.lies())::ended);
    work.fetchInputsBy(keepers.inputFetcher());
    publications = new Publications(joined, membership.members(), membership.bulletins(), payloads);
    operatorRequests = new OperatorRequests(joined, membership.bulletins(), publications);
    usage = new UsageSurvey(joined, membership.members());
    usage.reportJobsFrom(this::keptJobs);
    membership.readSpareTrafficFrom(spareTrafficBytes);
    keepers.readSpareTrafficFrom(spareTrafficBytes);
  }

  private Stream<KeptJob> keptJobs() {
    return keepers.seats().stream()
        .map(job -> UsageSurvey.describe(job.record().getCard(), keepers.progress(job.id())));
  }

  /** Joins the grid through the contacts, and through any peers that the disk remembers. */
  public void start(Member.Presence presence, List<Member> contacts, int slots) {
    payloads.start();
    membership.listWhile(keepers::hasSeats);
    membership.start(presence, contacts);
    work.start(stealing, keepers, slots);
    stealing.start();
    keepers.start();
    keepers.watchExpiry(() -> membership.setGoing(isStopping || keepers.isLeaving()));
  }

  public void receive(Identity from, Message message) {
    if (!env.trust().admits(from)) {
      env.monitor().count("peer_messages_refused", 1);
      return;
    }
    if (!message.hasMembers()) {
      membership.heard(from);
    }
    try {
      switch (message.getConcernCase()) {
        case MEMBERS -> membership.receive(from, message.getMembers());
        case STEALING -> stealing.receive(from, message.getStealing());
        case WORK -> work.receive(from, message.getWork());
        case KEEPERS -> keepers.receive(from, message.getKeepers());
        case PAYLOADS -> payloads.receive(from, message.getPayloads());
        case USAGE -> usage.receive(from, message.getUsage());
        // What is wrong with one job's part must not cost the other jobs theirs.
        case BUNDLE ->
            Bundles.open(message).forEach(part -> env.monitor().guard(() -> receive(from, part)));
        case CONCERN_NOT_SET -> env.monitor().count("peer_messages_unknown", 1);
      }
    } catch (Malformed e) {
      env.monitor().event("peer_messages_malformed", from + ": " + e.getMessage());
    }
  }

  /** A link to the peer broke or could not be made. A hint that saves waiting for a timeout. */
  public void unreachable(PeerId peer) {
    membership.unreachable(peer);
    payloads.unreachable(peer);
    stealing.unreachable(peer);
    work.unreachable(peer);
    keepers.unreachable(peer);
  }

  /** Answers a client. The callback runs exactly once, within a bounded time. */
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    if (request.hasListLies() && env.trust().admits(client)) {
      ClientReply.Lies.Builder lies = ClientReply.Lies.newBuilder();
      work.lies().convictions().forEach(conviction -> lies.addProofs(conviction.proof()));
      reply.accept(ClientReply.newBuilder().setLies(lies).build());
    } else if (request.hasPublish() && env.trust().admits(client)) {
      publications.serve(request.getPublish(), reply);
    } else if (request.hasListRivals() && env.trust().admits(client)) {
      operatorRequests.listRivals(reply);
    } else if (request.getListPeers().getAway() && env.trust().admits(client)) {
      reply.accept(OperatorRequests.listAway(membership, request.getListPeers().getRemembered()));
    } else if (request.hasGetRenewals() && env.trust().admits(client)) {
      operatorRequests.getRenewals(request.getGetRenewals(), reply);
    } else if (request.hasGetUsage() && env.trust().admits(client)) {
      usage.take(figures -> reply.accept(ClientReply.newBuilder().setUsage(figures).build()));
    } else if (request.hasGlance() && env.trust().admits(client)) {
      work.glances().serve(client, request.getGlance(), reply);
    } else {
      keepers.serve(client, request, answer -> reply.accept(withConvicted(answer)));
    }
  }

  /** Adds the proofs that have discredited a job's result since it was decided. */
  private ClientReply withConvicted(ClientReply answer) {
    JobRecord record = answer.getFound().getRecord();
    if (!record.getEnd().getMotion().hasOutcome()) {
      return answer;
    }
    Job job = Job.verify(record.getSubmission(), env.trust().signatures());
    ClientReply.Builder fuller = answer.toBuilder();
    fuller.getFoundBuilder().setIsNobodyConvicted(!work.lies().hasAny());
    work.provenance()
        .against(job, record.getEnd().getMotion())
        .forEach(conviction -> fuller.getFoundBuilder().addConvicted(conviction.proof()));
    return fuller.build();
  }

  /**
   * Hands over loans and jobs before a shutdown. Calls back when done, or when it has tried enough.
   */
  public void leave(Runnable done) {
    isStopping = true;
    membership.setGoing(true);
    Consumer<Runnable> goodbye = hasBequeathed ? membership::leaveForGood : membership::leave;
    work.leave(() -> keepers.leave(() -> work.whenStatesCopied(() -> goodbye.accept(done))));
  }

  /**
   * Passes saved jobs and results on, before the disk is erased. Calls back with the number that
   * still need this peer. If there are any, it goes on as before.
   */
  public void bequeath(IntConsumer done) {
    membership.setGoing(true);
    keepers.bequeath(left -> {
      hasBequeathed = left == 0;
      if (!isStopping) {
        stay();
      }
      done.accept(left);
    });
  }

  /** Hands over as for a shutdown, but stays a member: the machine is about to sleep. */
  public void doze(Runnable done) {
    isStopping = true;
    membership.setGoing(true);
    work.leave(() -> {});
    keepers.leave(() -> work.whenStatesCopied(done));
  }

  /** Ends a {@link #doze}, whether the machine slept or not. */
  public void wake(int slots) {
    isStopping = false;
    stay();
    work.setSlots(slots);
  }

  private void stay() {
    if (keepers.stay()) {
      membership.setGoing(keepers.isLeaving());
    }
  }

  /** The running jobs in whose committees this peer sits. */
  public List<Chain> seats() {
    return keepers.seats();
  }

  public Membership membership() {
    return membership;
  }

  public Payloads payloads() {
    return payloads;
  }

  public Publications publications() {
    return publications;
  }

  public UsageSurvey usage() {
    return usage;
  }

  public Work work() {
    return work;
  }
}
