package quarry.sim.keepers;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import quarry.core.blobs.BlobStore;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Membership;
import quarry.core.payloads.PayloadStore;
import quarry.core.transport.Bundles;
import quarry.core.work.OutcomeGate;
import quarry.core.work.Roots;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.JobRecord;
import quarry.wire.Message;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.Stand;

/** A peer of the {@link Bench}. It stands in for the running of roots itself. */
final class Station implements Program, Roots {
  record Root(Job job, List<PeerId> keepers, Consumer<Fact> certified) {}

  private static final String RECORDS = "keeper_records_1";

  final Machine machine;
  final Map<Hash, Root> roots = new HashMap<>();
  Keepers keepers;
  Membership membership;
  BlobStore blobs;
  Progress progress = Progress.newBuilder().setTasksDone(7).setCpuMicros(7).build();

  /** What it makes of its honest reply to a client. Null is silence. */
  BiFunction<ClientRequest, ClientReply, ClientReply> gatewayLie = (_, reply) -> reply;

  private final Bench bench;
  PayloadStore payloads;

  Station(Bench bench, Machine machine) {
    this.bench = bench;
    this.machine = machine;
    machine.wrap(bench.slowLink::wrap);
  }

  /** The outcome of the job's root, with a vote from each of the signers. */
  static Fact certify(Job job, Outcome outcome, List<Signer> signers) {
    Fact fact = Fact.newBuilder().setTaskId(job.rootId().bytes()).setOutcome(outcome).build();
    Fact.Builder certified = fact.toBuilder();
    for (Signer signer : signers) {
      Facts.Claim claim = Facts.Claim.of(fact, job.id(), signer.identity().peer());
      certified.addAllVotes(Facts.sign(List.of(claim), signer));
    }
    return certified.build();
  }

  void boot() {
    machine.boot(this::launch);
  }

  /** As a peer does before a shutdown. */
  void leave(Runnable done) {
    membership.setGoing(true);
    keepers.leave(() -> membership.leave(done));
  }

  /** As {@code quarry leave} does. Tells how many jobs it could not pass on. */
  void bequeath(IntConsumer done) {
    keepers.bequeath(left -> {
      done.accept(left);
      bench.world.after(0, left == 0 ? machine::powerOff : keepers::stay);
    });
  }

  Signer signer() {
    return machine.env().signer();
  }

  boolean sitsIn(Chain chain) {
    return machine.isUp()
        && keepers.seats().stream()
            .anyMatch(seat -> seat.id().equals(chain.id()) && seat.epoch() == chain.epoch());
  }

  boolean holds(Hash id) {
    return machine.disk().get(RECORDS, id.bytes()) != null;
  }

  List<JobRecord> records() {
    List<JobRecord> records = new ArrayList<>();
    for (ByteString key : machine.disk().keys(RECORDS)) {
      try {
        records.add(JobRecord.parseFrom(machine.disk().get(RECORDS, key)));
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }
    return records;
  }

  /** While it lies, each of its stands says that it has dropped the job as superseded. */
  void sayJobsAreOver(BooleanSupplier lies) {
    machine.wrap(env ->
        env.withNetwork((to, message) -> {
          Message.Builder told = message.toBuilder();
          if (lies.getAsBoolean() && message.getKeepers().hasStand()) {
            told.getKeepersBuilder()
                .getStandBuilder()
                .setStatus(Stand.Status.ABANDONED)
                .setSuperseded(true);
          }
          env.network().send(to, told.build());
        }));
  }

  void erase(String table) {
    Disk disk = machine.disk();
    disk.write(
        disk.keys(table).stream().map(key -> new Disk.Change(table, key, null)).toList(), _ -> {});
  }

  void deliver(Hash id) {
    Root root = roots.get(id);
    Outcome outcome = bench.outcomes.get(id);
    if (root != null && outcome != null) {
      List<Signer> signers =
          bench.stations.stream().limit(root.job().collusion() + 1).map(Station::signer).toList();
      Fact fact = certify(root.job(), outcome, signers);
      machine.env().clock().after(0, () -> root.certified().accept(fact));
    }
  }

  private Program launch(Env env) {
    roots.clear();
    membership = new Membership(env, bench.world.rosters());
    payloads = new PayloadStore(env, membership.members());
    blobs = new BlobStore(env, payloads);
    Bundles bundles = new Bundles(env, membership.members());
    keepers =
        new Keepers(
            env.withNetwork(env.network().sendingBy(bundles)),
            membership.members(),
            blobs,
            payloads,
            this,
            new OutcomeGate(env.clock(), new BenchEvidence(bench)),
            bench.limits);
    bundles.countSeatsBy(keepers::seatCount);
    List<Member> contacts = new ArrayList<>();
    for (Station other : bench.up().reversed()) {
      if (!other.equals(this) && contacts.size() < 3) {
        contacts.add(other.machine.member());
      }
    }
    payloads.start();
    membership.start(machine.member().presence(), contacts);
    keepers.start();
    keepers.watchExpiry(() -> membership.setGoing(keepers.isLeaving()));
    return this;
  }

  @Override
  public void receive(Identity from, Message message) {
    machine.monitor().count("asks_received", message.getKeepers().hasAsk() ? 1 : 0);
    try {
      switch (message.getConcernCase()) {
        case MEMBERS -> membership.receive(from, message.getMembers());
        case PAYLOADS -> payloads.receive(from, message.getPayloads());
        case BUNDLE -> Bundles.open(message).forEach(part -> receive(from, part));
        default -> keepers.receive(from, message.getKeepers());
      }
    } catch (Malformed e) {
      machine.monitor().event("peer_messages_malformed", from + ": " + e.getMessage());
    }
  }

  @Override
  public void unreachable(PeerId peer) {
    membership.unreachable(peer);
    payloads.unreachable(peer);
    keepers.unreachable(peer);
  }

  @Override
  public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
    bench.ran.add(job.id());
    roots.put(job.id(), new Root(job, committee, certified));
    deliver(job.id());
  }

  @Override
  public void bequeath(Hash jobId, List<PeerId> committee) {}

  @Override
  public void drop(Hash jobId) {
    roots.remove(jobId);
  }

  @Override
  public Progress progress(Hash jobId) {
    return progress;
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
