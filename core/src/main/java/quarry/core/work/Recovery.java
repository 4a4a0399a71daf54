package quarry.core.work;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.members.Member;
import quarry.core.work.Node.State;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Progress;
import quarry.wire.Snapshot;
import quarry.wire.Vertex;

/** Writes to homes, and reads them and earlier holders before a task is taken up again. */
final class Recovery {
  private static final int HOMES = 3;
  private static final int MAX_SNAPSHOTS = 4096;

  /** Past these, lost loans are lent on unread, or many frontiers would pile up on one peer. */
  private static final int MAX_READINGS = 2;

  private static final int MAX_READY = 64;

  /** Homes are a cache: past this, recomputing is better than waiting. */
  private static final long WAIT_MS = 800;

  private static final int MAX_ENDING_BYTES = 64 << 10;

  /** A home passes on what it gets soon after a lookup, such as an orphan's note. */
  static final long LATE_NEWS_MS = 10_000;

  private final Host host;
  private final Map<Hash, Reading> readings = new HashMap<>();

  Recovery(Host host) {
    this.host = host;
  }

  /** Stores what there is to say of a holding at the homes of its own task, or its lender's. */
  void deposit(Hash taskId, Holding subject, Snapshot snapshot) {
    write(
        taskId,
        HomeMessage.Deposit.newBuilder()
            .setSubjectId(subject.root.id.bytes())
            .setSnapshot(snapshot.toByteString())
            .setAgeMs(subject.ageMs(host.nowMs()))
            .setJobId(subject.job().id().bytes())
            .setSuccessors(1 + Math.max(1, subject.job().collusion())));
  }

  /** Frees what earlier holders of a task stored, which only a certificate can show to be stale. */
  void announceEnd(Node root, Fact certificate) {
    Fact fact = host.provenance.pruned(certificate);
    if (fact.getSerializedSize() <= MAX_ENDING_BYTES) {
      var deposit =
          HomeMessage.Deposit.newBuilder()
              .setSubjectId(root.id.bytes())
              .setAgeMs(root.holding.ageMs(host.nowMs()));
      deposit.getEndingBuilder().setSubmission(root.holding.job().submission()).setFact(fact);
      write(root.id, deposit);
    }
  }

  void erase(Hash taskId, Hash subjectId) {
    write(taskId, HomeMessage.Deposit.newBuilder().setSubjectId(subjectId.bytes()));
  }

  private void write(Hash taskId, HomeMessage.Deposit.Builder content) {
    HomeMessage.Deposit deposit = content.setTaskId(taskId.bytes()).build();
    for (PeerId home : homes(taskId, HOMES)) {
      host.send(home, HomeMessage.newBuilder().setDeposit(deposit));
    }
  }

  /** Takes back a task whose thief is gone. If it turns out to be there, it hands over. */
  void afterLoss(Node node, Loan loan) {
    node.unread =
        node.kind == Vertex.Kind.SPAWN
            && (isBusy() || node.holding.share.ready.size() >= MAX_READY);
    if (node.unread) {
      host.tree.place(node);
      return;
    }
    node.become(State.RECOVERING);
    Reading reading = read(node);
    reading.lost = loan.progress;
    reading.sources.add(new Source(loan.thief, true));
    host.send(loan.thief, LoanMessage.newBuilder().setTakeOver(loan.asTicket()));
  }

  boolean isBusy() {
    return readings.values().stream().filter(it -> it.node.is(State.RECOVERING)).count()
        >= MAX_READINGS;
  }

  /** Starts on a task that others have had, and that these loans may still hold. */
  void resume(Node root, List<LoanMessage.Ticket> earlier) {
    root.become(State.RECOVERING);
    merge(root, earlier);
  }

  /** Takes over other holders of a task that this peer holds, and learns what they know. */
  void merge(Node root, List<LoanMessage.Ticket> earlier) {
    Reading reading = read(root);
    for (LoanMessage.Ticket ticket : earlier) {
      PeerId holder = PeerId.from(ticket.getHolder());
      reading.await(new Source(holder, true));
      host.send(holder, LoanMessage.newBuilder().setTakeOver(ticket));
    }
  }

  void found(Identity from, HomeMessage.Found found) {
    Reading reading = readings.get(Hash.from(found.getTaskId()));
    Source source = new Source(from.peer(), found.getFromHolder());
    if (reading == null || !reading.sources.contains(source) || reading.node.is(State.DROPPED)) {
      return;
    }
    Node node = reading.node;
    Set<Hash> orphans = new HashSet<>();
    for (ByteString bytes : found.getSnapshotsList()) {
      Hash hash = Hasher.of("snapshot").add(bytes).hash();
      Sighting earlier = reading.seen.get(hash);
      Credit credit =
          source.holder()
              ? Credit.HOLDER
              : earlier == null || earlier.from().equals(from.peer())
                  ? Credit.ONE_HOME
                  : Credit.TWO_HOMES;
      if (earlier == null
          ? reading.seen.size() < MAX_SNAPSHOTS
          : credit.compareTo(earlier.credit()) > 0) {
        Snapshot snapshot =
            earlier == null ? verified(node.holding.job(), bytes) : earlier.snapshot();
        reading.seen.put(hash, new Sighting(from.peer(), credit, snapshot));
        learn(reading, credit == Credit.TWO_HOMES ? snapshot : bareClaims(snapshot, from), credit);
        if (snapshot.getAgeMs() == 0) {
          snapshot.getEntriesList().forEach(entry -> orphans.add(Hash.from(entry.getTaskId())));
        }
      }
    }
    reading.awaited.remove(source);
    if (!node.is(State.RECOVERING) && !node.is(State.NEW)) {
      applyLate(node, orphans, source.holder());
    } else if (reading.awaited.isEmpty()) {
      proceed(reading);
    }
  }

  void unreachable(PeerId peer) {
    for (Reading reading : List.copyOf(readings.values())) {
      if (reading.awaited.removeIf(source -> source.peer().equals(peer))
          && reading.awaited.isEmpty()) {
        proceed(reading);
      }
    }
  }

  private Reading read(Node node) {
    Reading reading = new Reading(node);
    readings.put(node.id, reading);
    // One more than were written to, in case a newcomer has pushed a home down the list.
    for (PeerId home : homes(node.id, HOMES + 1)) {
      reading.await(new Source(home, false));
      host.send(home, HomeMessage.newBuilder().setLookup(node.id.bytes()));
    }
    host.cores.after(WAIT_MS, () -> proceed(reading));
    host.env.clock().after(LATE_NEWS_MS, () -> readings.remove(node.id, reading));
    return reading;
  }

  /**
   * Takes the facts of every snapshot, but who holds what from the most credible, then the newest.
   */
  private void learn(Reading reading, Snapshot snapshot, Credit credit) {
    Knowledge knowledge = reading.node.holding.knowledge;
    reading.node.holding.share.suspects.addAll(snapshot.getSuspectsList());
    // An orphan's note has no age, and speaks only of itself.
    boolean newest =
        credit == Credit.HOLDER
            || (snapshot.getAgeMs() > 0 && credit.compareTo(reading.credit) > 0)
            || (credit == reading.credit && snapshot.getAgeMs() > reading.newest.getAgeMs());
    for (Snapshot.Entry entry : snapshot.getEntriesList()) {
      Hash id = Hash.from(entry.getTaskId());
      boolean credible =
          !(entry.hasFact()
              && host.provenance.isDiscredited(reading.node.holding.job(), entry.getFact()));
      if (newest || entry.getFact().hasOutcome() || !knowledge.mentions(id)) {
        Snapshot.Entry.Builder usable =
            credible ? entry.toBuilder() : entry.toBuilder().clearFact();
        // The task itself is being taken from its holder.
        knowledge.add((id.equals(reading.node.id) ? usable.clearHolder() : usable).build());
      }
    }
    if (newest && snapshot.getEntriesCount() > 0) {
      reading.credit = credit;
      reading.newest = snapshot.toBuilder().clearEntries().build();
    }
  }

  /**
   * A peer's word on its own loans puts no backup off and settles no task. If it has a hint, it
   * gives that as any thief does.
   */
  private Snapshot bareClaims(Snapshot snapshot, Identity teller) {
    Snapshot.Builder bare = snapshot.toBuilder();
    for (Snapshot.Entry.Builder entry : bare.getEntriesBuilderList()) {
      Member holder =
          entry.getHolder().isEmpty() ? null : host.members.find(PeerId.from(entry.getHolder()));
      if (holder != null && holder.owner().equals(teller.owner())) {
        entry.clearAgeMs().clearHeldMs().clearHint();
      }
    }
    return bare.build();
  }

  private void proceed(Reading reading) {
    Node node = reading.node;
    if (node.is(State.RECOVERING) && !reading.over) {
      reading.over = true;
      suspectSilentHolders(reading);
      Progress wasted =
          Progress.newBuilder().setReworkCpuMicros(reading.lost.getCpuMicros()).build();
      node.holding.addFinished(
          reading.seen.isEmpty() ? wasted : reading.newest.getFinished(), host.nowMs());
      if (node.parent == null && reading.newest.getAgeMs() < Integer.MAX_VALUE) {
        node.holding.predecessorAgeMs = Math.max(0, reading.newest.getAgeMs());
      }
      host.count(reading.seen.isEmpty() ? "homes_misses" : "homes_hits");
      if ((node.parent != null || !reading.seen.isEmpty())
          && !node.holding.knowledge.mentions(node.id)) {
        // Its step runs here, where any orphans' notes are or will come.
        node.holding.knowledge.add(Knowledge.entry(node.id, null).build());
      }
      host.tree.replace(node);
    }
  }

  /** An honest holder answers even if it will not hand over. Only a root is taken by strangers. */
  private static void suspectSilentHolders(Reading reading) {
    Holding holding = reading.node.holding;
    if (reading.node.id.equals(holding.job().rootId())) {
      List<Source> silent = reading.awaited.stream().filter(Source::holder).toList();
      silent.forEach(source -> holding.share.suspects.add(source.peer()));
    }
  }

  private void applyLate(Node top, Set<Hash> orphans, boolean fromHolder) {
    Knowledge knowledge = top.holding.knowledge;
    for (Node node : top.subtree(each -> !each.is(State.DONE))) {
      // A node that is being read itself takes its entry when that ends.
      if (node.kind == Vertex.Kind.CHECK
          || node.is(State.RECOVERING)
          || node.is(State.NEW)
          || !knowledge.mentions(node.id)) {
        continue;
      }
      if (node.is(State.READY) || (orphans.contains(node.id) && isBetterLeftToOrphan(node))) {
        host.tree.replace(node);
      } else {
        Snapshot.Entry entry = Objects.requireNonNull(knowledge.take(node.id));
        if (entry.getFact().hasOutcome() || (entry.hasFact() && node.is(State.RUNNING))) {
          host.tree.accept(node, entry.getFact());
        } else if (fromHolder && node.is(State.LENT) && !entry.getHolder().isEmpty()) {
          host.lender.addRival(node, PeerId.from(entry.getHolder()));
        }
      }
    }
  }

  /** An orphan that is heard of late has still had the task for longer than anyone since. */
  private boolean isBetterLeftToOrphan(Node node) {
    PeerId holder = node.holding.knowledge.holderOf(node.id);
    return holder != null
        && !node.is(State.DONE)
        && !host.isGone(holder, node.holding.job())
        && node.loans().stream().noneMatch(loan -> loan.adopted);
  }

  private List<PeerId> homes(Hash taskId, int count) {
    return host.members.closestAcrossCampuses(taskId, count, _ -> true).stream()
        .map(Member::peer)
        .toList();
  }

  private Snapshot verified(Job job, ByteString bytes) {
    Snapshot snapshot;
    try {
      snapshot = Incoming.parse(Snapshot.parser(), bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a snapshot cannot be read");
    }
    for (Snapshot.Entry entry : snapshot.getEntriesList()) {
      int holderBytes = entry.getHolder().size();
      Malformed.unless(holderBytes == 0 || holderBytes == Hash.BYTES, "a holder is not a key");
      if (entry.hasFact()) {
        Malformed.unless(entry.getFact().getTaskId().equals(entry.getTaskId()), "a misfiled fact");
        Facts.requireCertified(job, entry.getFact(), host.env.trust().signatures());
      }
    }
    return snapshot;
  }

  /** One peer may be asked both as a home and as a holder. */
  private record Source(PeerId peer, boolean holder) {}

  /** One home alone may have made a snapshot up. From least to most. */
  private enum Credit {
    ONE_HOME,
    TWO_HOMES,
    HOLDER
  }

  private record Sighting(PeerId from, Credit credit, Snapshot snapshot) {}

  /** One look for what is known of a task. */
  private static final class Reading {
    final Node node;
    final Set<Source> sources = new HashSet<>();
    final Set<Source> awaited = new LinkedHashSet<>();
    final Map<Hash, Sighting> seen = new HashMap<>();
    Snapshot newest = Snapshot.getDefaultInstance();
    Progress lost = Progress.getDefaultInstance();
    Credit credit = Credit.ONE_HOME;
    boolean over;

    Reading(Node node) {
      this.node = node;
    }

    void await(Source source) {
      sources.add(source);
      awaited.add(source);
    }
  }
}
