package quarry.core.homes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.facts.Provenance;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.Weight;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.Stock;

/**
 * A gateway's way to show a client what a task's homes hold. No holder hears of it, and nothing is
 * checked sooner for it, so a reader costs the job nothing.
 */
public final class LedgerPeeks {
  /** Holds back the facts that may yet turn out to be false. */
  public interface Screen {
    /** Calls back once, within half a second, with those that may be shown. */
    void sift(Job job, List<Fact> facts, Consumer<List<Fact>> done);
  }

  /** With the screen's time, under a client's patience with one gateway. */
  private static final long WAIT_MS = 1_200;

  /** In a second. Homes charge this peer's member, who needs most of their allowance for work. */
  private static final long WEIGHT_PER_CLIENT = 8 << 20;

  private static final long WEIGHT_OF_ASKING = 32 << 10;
  private static final long MAX_WEIGHT_PER_HOME = 8 << 20;
  private static final int MAX_OPEN_PER_CLIENT = 8;
  private static final int MAX_OPEN = 64;

  /** Of what all open looks hold. */
  private static final long MAX_HELD_WEIGHT = 64 << 20;

  private final Env env;
  private final Members members;
  private final Provenance provenance;
  private final Screen screen;
  private final ByteQuota byteQuota;
  private final List<Look> open = new ArrayList<>();

  public LedgerPeeks(Env env, Members members, Provenance provenance, Screen screen) {
    this.screen = screen;
    this.env = env;
    this.members = members;
    this.provenance = provenance;
    byteQuota = new ByteQuota(env.clock(), WEIGHT_PER_CLIENT, Timings.TICK_MS);
  }

  /** Replies exactly once. */
  public void serve(Identity client, Glance request, Consumer<ClientReply> reply) {
    OwnerId owner = client.owner();
    if (byteQuota.isSpent(owner)
        || open.size() >= MAX_OPEN
        || open.stream().filter(it -> it.client.equals(owner)).count() >= MAX_OPEN_PER_CLIENT) {
      Busy.Builder busy =
          Busy.newBuilder()
              .setCause(Busy.Cause.OVERLOAD)
              .setReason("too many parts are being read");
      reply.accept(ClientReply.newBuilder().setBusy(busy).build());
      return;
    }
    byteQuota.charge(owner, WEIGHT_OF_ASKING);
    try {
      Job job = Job.verify(request.getSubmission(), env.trust().signatures());
      new Look(owner, job, Hash.from(request.getTaskId()), reply).begin();
    } catch (Malformed e) {
      reply.accept(ClientReply.newBuilder().setRefused(String.valueOf(e.getMessage())).build());
    }
  }

  public void found(PeerId home, HomeMessage.Found found) {
    for (Look look : List.copyOf(open)) {
      if (look.taskId.bytes().equals(found.getTaskId()) && look.awaited.remove(home)) {
        look.take(found.getLedgersList());
      }
    }
  }

  private final class Look {
    final OwnerId client;
    final Job job;
    final Hash taskId;
    final Consumer<ClientReply> reply;
    final Set<PeerId> awaited = new HashSet<>();
    final Set<Fact> facts = new LinkedHashSet<>();
    final Set<Long> lent = new LinkedHashSet<>();
    final Set<Stock> stock = new LinkedHashSet<>();
    long heldWeight;
    boolean isSifting;

    Look(OwnerId client, Job job, Hash taskId, Consumer<ClientReply> reply) {
      this.client = client;
      this.job = job;
      this.taskId = taskId;
      this.reply = reply;
    }

    void begin() {
      open.add(this);
      env.clock().after(WAIT_MS, this::end);
      var lookup = HomeMessage.Lookup.newBuilder().setTaskId(taskId.bytes()).setForClient(true);
      for (PeerId home : LedgerWriter.homes(members, job, taskId, 0)) {
        awaited.add(home);
        WorkMessages.send(env, home, HomeMessage.newBuilder().setLookup(lookup));
      }
    }

    void take(List<Ledger> oldestFirst) {
      long weight = 0;
      long room =
          Math.min(
              MAX_WEIGHT_PER_HOME,
              MAX_HELD_WEIGHT - open.stream().mapToLong(it -> it.heldWeight).sum());
      for (Ledger ledger : oldestFirst.reversed()) {
        weight += Weight.of(ledger);
        if (weight > room) {
          break;
        }
        stock.addAll(ledger.getStockList());
        for (Ledger.Entry entry : ledger.getEntriesList()) {
          if (entry.hasHolder()) {
            lent.add(entry.getTask());
          } else if (entry.hasFact() && counts(entry.getFact())) {
            facts.add(entry.getFact());
          }
        }
      }
      heldWeight += Math.min(weight, room);
      byteQuota.charge(client, Math.min(weight, room));
      if (awaited.isEmpty()) {
        end();
      }
    }

    /** A client knows of no convictions. It checks the signatures, which spares this thread. */
    private boolean counts(Fact fact) {
      try {
        return !provenance.needsRepair(job, fact);
      } catch (Malformed forged) {
        return false;
      }
    }

    void end() {
      if (!isSifting) {
        isSifting = true;
        awaited.clear();
        screen.sift(job, List.copyOf(facts), this::show);
      }
    }

    private void show(List<Fact> sifted) {
      open.remove(this);
      var seen = Glance.Seen.newBuilder().addAllLent(lent).addAllStock(stock);
      sifted.stream().filter(this::counts).forEach(seen::addFacts);
      reply.accept(ClientReply.newBuilder().setSeen(seen).build());
    }
  }
}
