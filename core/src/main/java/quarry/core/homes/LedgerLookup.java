package quarry.core.homes;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Cost;
import quarry.core.facts.FactStore;
import quarry.core.facts.Facts;
import quarry.core.graph.TaskGraph;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.HomeMessage;
import quarry.wire.Lead;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * One look for what is known of a task, at its homes and its earlier holders. Facts are taken from
 * anyone, each on its own merits. Notes of who holds what are taken from the last holder itself, or
 * else only if two homes agree, since one alone may have made them up.
 */
public final class LedgerLookup {
  private static final int MAX_SIGHTINGS = 200_000;

  /** Of one peer's that wait to be read. */
  private static final int MAX_ANSWERS = 16;

  /** Of the heap. Past it, only each peer's first answer is kept. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** Above any that a home's copy can have. */
  private static final int HOLDER_RANK = 2 * FactStore.CREDIBLE_RANK;

  /** One event takes in so many entries, or bytes. A fact's signatures may take a millisecond. */
  private static final int SLICE_ENTRIES = 128;

  private static final int SLICE_BYTES = 2 << 20;

  /** Hears what has been put in the store. */
  public interface Listener {
    /** All have answered, or the time is up. {@code last} is the last holder's ledger, if found. */
    void over(@Nullable Ledger last, List<PeerId> silentHolders);

    /** More has come since. */
    default void heardLate() {}

    /** Once at most, before either: a holder has sent more than its homes can have kept. */
    default void heardLarge() {}

    /** Some host has cut the task so. The store keeps only one of its graphs. */
    default void heardGraph(Graph graph) {}

    /** The same with its certificate, however late it comes and whatever the store prefers. */
    default void heardSpawn(Certified spawn) {}

    default void heardSpan(long task, long micros) {}

    default void heardLeads(PeerId shownBy, PeerId writer, List<Lead> leads) {}

    /** Once it is not, late news of the task is of no use. */
    default boolean isWanted() {
      return true;
    }
  }

  private record Note(Ledger ledger, Ledger.Entry entry, boolean fromHolder) {}

  /** An answer that has not been taken in whole yet. */
  private static final class Answer {
    final PeerId from;
    final HomeMessage.Found found;
    final long heapBytes;
    int ledger;
    int entry;

    Answer(PeerId from, HomeMessage.Found found) {
      this.from = from;
      this.found = found;
      heapBytes =
          found.getSerializedSize()
              + found.getLedgersList().stream()
                  .flatMap(it -> it.getEntriesList().stream())
                  .mapToLong(it -> TaskGraph.bytesToOpen(it.getFact().getGraph()))
                  .sum();
    }
  }

  private final Env env;
  private final ArrayDeque<Answer> backlog = new ArrayDeque<>(0);

  private final Payloads payloads;
  private final Job job;
  private final FactStore store;
  private final Listener listener;
  private final long ageMs;
  private final long startMs;
  private final Map<PeerId, LoanMessage.Ticket> holders = new LinkedHashMap<>();
  private final Set<PeerId> awaitedHolders = new LinkedHashSet<>();

  /** Once for each lookup that it has not answered. */
  private final List<PeerId> awaitedHomes = new ArrayList<>();

  /** For the digest of each writer's entry, a bit for each home that has shown it. */
  private final Map<Long, Integer> sightings = new HashMap<>();

  /** Notes wait for the end, which shows whose count. */
  private final List<Note> notes = new ArrayList<>();

  /** Who is said to hold each task, on the word of one home so far. */
  private final Map<Long, PeerId> rumours = new LinkedHashMap<>();

  /** The tasks that the last holder has said something of. */
  private final Set<Long> mentioned = new HashSet<>();

  /** The size of the fact that was read of each task, which tells it from a later one. */
  private final Map<Long, Integer> factsRead = new HashMap<>();

  final Hash taskId;
  private List<PeerId> homes = List.of();
  private @Nullable Ledger last;
  private boolean lastIsFromHolder;
  private boolean over;

  /** No home has been asked for its facts yet. */
  private boolean lacksFacts;

  private boolean hasHeardLarge;

  /** Once the time is up, how many of the answers that came before are still to be read. */
  private int dueAnswers = -1;

  /** {@code ageMs} is how long the task has been worked on, which no note's times can pass. */
  public LedgerLookup(
      Env env,
      Payloads payloads,
      Job job,
      Hash taskId,
      long ageMs,
      FactStore store,
      Listener listener) {
    this.env = env;
    this.payloads = payloads;
    this.job = job;
    this.taskId = taskId;
    // A real clock moves within an event, so a task's beginning can be read after the present.
    this.ageMs = Math.max(0, ageMs);
    this.store = store;
    this.listener = listener;
    startMs = env.clock().nowMs();
  }

  void start(Members members, List<LoanMessage.Ticket> earlier) {
    // One more than were written to, in case a newcomer has pushed a home down the list.
    homes = LedgerWriter.homes(members, job, taskId, 1);
    // A holder that hands over has nearly all the facts, which each home would send again.
    lacksFacts =
        ageMs >= Timings.LASTING_MS
            && earlier.stream()
                .anyMatch(
                    it -> it.getTicket() != 0 && members.isAlive(PeerId.from(it.getHolder())));
    lookUp(homes, HomeMessage.Lookup.newBuilder().setWithoutFacts(lacksFacts));
    if (lacksFacts) {
      env.clock().after(Timings.HAND_OVER_MS, this::askForFacts);
    }
    takeOver(earlier);
    env.clock()
        .after(
            Timings.READ_MS,
            () -> {
              dueAnswers = backlog.size();
              endIfAnswered();
            });
  }

  /** One home, drawn at random, shows what a holder that handed over has kept back. */
  private void askForFacts() {
    if (lacksFacts && last != null && isHandedOver() && !homes.isEmpty()) {
      PeerId home = homes.get(env.random().nextInt(Math.max(1, homes.size() - 1)));
      lookUp(List.of(home), HomeMessage.Lookup.newBuilder().setExcept(last.getWriter()));
    } else if (lacksFacts) {
      lookUp(homes, HomeMessage.Lookup.newBuilder());
    }
    lacksFacts = false;
  }

  private void lookUp(List<PeerId> at, HomeMessage.Lookup.Builder lookup) {
    awaitedHomes.addAll(at);
    var message = HomeMessage.newBuilder().setLookup(lookup.setTaskId(taskId.bytes()));
    at.forEach(home -> WorkMessages.send(env, home, message));
  }

  private boolean isHandedOver() {
    return lastIsFromHolder && store.peek(taskId) != null;
  }

  boolean isOpenFor(FactStore other) {
    return store == other && env.clock().nowMs() - startMs < Timings.LATE_NEWS_MS;
  }

  /** Whether it has ended, and nobody waits for late news any more. */
  boolean isSpent() {
    return over && (!listener.isWanted() || env.clock().nowMs() - startMs >= Timings.LATE_FACTS_MS);
  }

  /** Whether that home is likely to have the entry's fact from an earlier holder. */
  boolean expectsAt(PeerId home, Ledger.Entry entry) {
    return entry.hasFact()
        && factsRead.getOrDefault(entry.getTask(), 0) == entry.getFact().getSerializedSize()
        && homes.contains(home);
  }

  boolean hasAsked(PeerId holder) {
    return holders.containsKey(holder);
  }

  void takeOver(List<LoanMessage.Ticket> earlier) {
    for (LoanMessage.Ticket ticket : earlier) {
      PeerId holder = PeerId.from(ticket.getHolder());
      boolean isNew = holders.put(holder, ticket) == null;
      // With no ticket it only says whose ledger to believe.
      if (ticket.getTicket() != 0) {
        if (isNew) {
          awaitedHolders.add(holder);
        }
        WorkMessages.send(
            env,
            holder,
            LoanMessage.newBuilder().setTakeOver(ticket.toBuilder().setTaskId(taskId.bytes())));
      }
    }
  }

  void found(PeerId from, HomeMessage.Found found) {
    boolean fromHolder = found.getFromHolder();
    if (!(fromHolder ? holders.containsKey(from) : homes.contains(from))) {
      return;
    }
    Answer answer = new Answer(from, found);
    long earlier = backlog.stream().filter(it -> it.from.equals(from)).count();
    long queuedBytes = answer.heapBytes + backlog.stream().mapToLong(it -> it.heapBytes).sum();
    // A holder may be a home too, and its own ledger counts most.
    boolean isFirst =
        backlog.stream()
            .noneMatch(it -> it.from.equals(from) && it.found.getFromHolder() == fromHolder);
    if (isFirst || (queuedBytes <= MAX_QUEUED_BYTES && earlier < MAX_ANSWERS)) {
      backlog.add(answer);
      if (backlog.size() == 1) {
        readOn();
      }
    }
  }

  /** Takes in a part of the first answer, and leaves the rest to later events. */
  private void readOn() {
    Answer answer = backlog.getFirst();
    boolean fromHolder = answer.found.getFromHolder();
    long cost = 0;
    while (answer.ledger < answer.found.getLedgersCount() && cost < SLICE_BYTES) {
      Ledger ledger = answer.found.getLedgers(answer.ledger);
      Ledger header =
          ledger.toBuilder()
              .clearEntries()
              .setWriter(fromHolder ? answer.from.bytes() : ledger.getWriter())
              .build();
      try {
        for (; answer.entry < ledger.getEntriesCount() && cost < SLICE_BYTES; answer.entry++) {
          Ledger.Entry entry = ledger.getEntries(answer.entry);
          cost += Math.max(entry.getSerializedSize(), SLICE_BYTES / SLICE_ENTRIES);
          learn(answer.from, fromHolder, header, entry);
        }
        if (answer.entry < ledger.getEntriesCount()) {
          break;
        }
        finish(fromHolder, header);
        listener.heardLeads(answer.from, PeerId.from(header.getWriter()), header.getLeadsList());
      } catch (Malformed e) {
        // Anyone can write to a home, so this says nothing of the home or of the other ledgers.
        env.monitor().count("homes_false_ledgers", 1);
      }
      answer.ledger++;
      answer.entry = 0;
    }
    boolean isRead = answer.ledger == answer.found.getLedgersCount();
    if (isRead) {
      backlog.removeFirst();
    }
    if (!backlog.isEmpty()) {
      env.clock().after(1, this::readOn);
    }
    if (isRead) {
      answered(answer.from, answer.found);
    }
  }

  private void answered(PeerId from, HomeMessage.Found found) {
    (found.getFromHolder() ? awaitedHolders : awaitedHomes).remove(from);
    dueAnswers -= dueAnswers > 0 ? 1 : 0;
    if (found.getFromHolder()
        && found.getSerializedSize() > Home.MAX_LEDGER_BYTES
        && last != null
        && !hasHeardLarge) {
      hasHeardLarge = true;
      listener.heardLarge();
    }
    if (over) {
      takeNotes();
      listener.heardLate();
    } else {
      endIfAnswered();
    }
  }

  void unreachable(PeerId peer) {
    awaitedHomes.removeIf(peer::equals);
    awaitedHolders.remove(peer);
    endIfAnswered();
  }

  private void endIfAnswered() {
    if (awaitedHolders.isEmpty()) {
      askForFacts();
    }
    // What the homes add to a holder's own ledger can come as late news.

    if (dueAnswers == 0
        || (awaitedHolders.isEmpty() && (awaitedHomes.isEmpty() || isHandedOver()))) {
      end();
    }
  }

  private void end() {
    if (!over) {
      over = true;
      takeRumours();
      takeNotes();
      env.monitor().count(last == null && sightings.isEmpty() ? "homes_misses" : "homes_hits", 1);
      listener.over(last, List.copyOf(awaitedHolders));
    }
  }

  private void learn(PeerId from, boolean fromHolder, Ledger ledger, Ledger.Entry entry) {
    boolean isNamed = holders.containsKey(PeerId.from(ledger.getWriter()));

    long digest = Hasher.of("entry 1").add(ledger.getWriter()).add(withoutGraph(entry)).hash().a();
    int seenAt = sightings.getOrDefault(digest, 0);
    int seenNowAt = seenAt | (fromHolder ? 0 : 1 << homes.indexOf(from));

    boolean credible = fromHolder || Integer.bitCount(seenNowAt) >= Math.min(2, homes.size() - 1);
    // One of the two homes that had a checkpoint may have gone with its writer.
    boolean isCheckpoint = ledger.getStateCount() > 0;
    int rank =
        fromHolder
            ? HOLDER_RANK
            : (credible || isCheckpoint ? FactStore.CREDIBLE_RANK : 1) + (isNamed ? 2 : 0);
    if (hasLostItsVoters(entry.getFact())) {
      env.monitor().count("homes_facts_lapsed", 1);
      return;
    } else if (entry.hasFact() && (seenAt == 0 || entry.getFact().hasGraph() || isCheckpoint)) {
      Certified fact = Certified.verify(job, entry.getFact(), env.trust().signatures());
      if (isCheckpoint) {
        // Its earlier links only lead to the last, so their own states may be lost.
        store.markOffered(Facts.payloads(fact.fact()));
      }
      if (factsRead.size() < MAX_SIGHTINGS) {
        factsRead.put(entry.getTask(), entry.getFact().getSerializedSize());
      }
      store.add(fact.costing(Cost.of(entry.getCost()).asRegained()), rank);
      locate(fact, ledger);
      if (fact.fact().hasGraph() && fact.taskId().equals(taskId)) {
        listener.heardSpawn(fact);
        if (!over && !lastIsFromHolder) {
          listener.heardGraph(fact.fact().getGraph());
        }
      }
    } else if (entry.hasCut()) {
      store.addCut(entry.getTask(), entry.getCut(), rank);
    } else if (!entry.getHintedCut().isEmpty()) {
      store.addCut(entry.getTask(), entry.getHintedCut(), rank);
    }
    listener.heardSpan(entry.getTask(), entry.getSpanMicros());
    Malformed.unless(
        !entry.hasHolder() || entry.getHolder().size() == Hash.BYTES, "a holder is no key");
    entry.getEarlierHoldersList().forEach(PeerId::from);
    Malformed.unless(entry.getEarlierHoldersCount() < FactStore.MAX_HOLDERS, "too many holders");
    if (seenNowAt != 0 && sightings.size() < MAX_SIGHTINGS) {
      sightings.put(digest, seenNowAt);
    }
    if (credible && entry.getTask() != taskId.a()) {
      notes.add(new Note(ledger, withoutGraph(entry), fromHolder));
    } else if (entry.hasHolder() && !over && rumours.size() < MAX_SIGHTINGS) {
      rumours.put(entry.getTask(), PeerId.from(entry.getHolder()));
    }
  }

  /** In a resumed job, members who have since expired or been revoked have no vote. */
  private boolean hasLostItsVoters(Fact fact) {
    List<Identity> signers = fact.getVotesList().stream().map(Facts::signerOf).toList();
    return !signers.stream().allMatch(job.electorate()::admits)
        && job.electorate().count(signers) <= job.collusion();
  }

  /** Its votes tell it from any other, and a graph may take megabytes. */
  private static Ledger.Entry withoutGraph(Ledger.Entry entry) {
    return entry.getFact().hasGraph()
        ? entry.toBuilder().setFact(entry.getFact().toBuilder().clearGraph()).build()
        : entry;
  }

  private void finish(boolean fromHolder, Ledger ledger) {
    boolean isNamed = holders.containsKey(PeerId.from(ledger.getWriter()));
    boolean lastIsNamed = last != null && holders.containsKey(PeerId.from(last.getWriter()));
    if (ledger.getAgeMs() != 0
        && (fromHolder || (!lastIsFromHolder && (isNamed || !lastIsNamed)))) {
      // Of several holders before the last, the one that had counted most came latest.
      last =
          !isNamed
                  && last != null
                  && ledger.getFinished().getCpuMicros() < last.getFinished().getCpuMicros()
              ? ledger.toBuilder().setFinished(last.getFinished()).build()
              : ledger;
      lastIsFromHolder = fromHolder;
    }
  }

  /** A home has no payloads. The writer knows who has, and the voters outlast its stock. */
  private void locate(Certified fact, Ledger ledger) {
    List<Payload> named = Facts.payloads(fact.fact());
    if (!named.isEmpty()) {
      for (Identity voter : fact.voters()) {
        payloads.heldBy(job, named, voter.peer());
      }
      payloads.heard(job, named, PeerId.from(ledger.getWriter()), ledger.getStockList());
    }
  }

  /**
   * Those of the last holder count, and each orphan's about itself. An earlier holder's count only
   * where the last is silent, as it is about what it never reached.
   */
  private void takeNotes() {
    notes.stream().filter(this::isLast).forEach(note -> mentioned.add(note.entry().getTask()));
    for (Note note : notes) {
      Ledger ledger = note.ledger();
      Ledger.Entry entry = note.entry();
      boolean isOrphans = ledger.getAgeMs() == 0 && entry.getHolder().equals(ledger.getWriter());
      if (isOrphans
          || isLast(note)
          || (entry.hasHolder() && !mentioned.contains(entry.getTask()))) {
        take(ledger, entry, isLast(note));
      }
    }
    notes.clear();
  }

  /** The other homes may be down. A rumour gives nobody a task, but has its homes read. */
  private void takeRumours() {
    notes.forEach(note -> rumours.remove(note.entry().getTask()));
    rumours.remove(taskId.a());
    long nowMs = env.clock().nowMs();
    if (!lastIsFromHolder) {
      rumours.forEach((task, peer) ->
          store.addHolder(
              task, new FactStore.Holder(peer, null, nowMs, nowMs, FactStore.Title.SPENT)));
    }
    rumours.clear();
  }

  private boolean isLast(Note note) {
    return last != null
        && (lastIsFromHolder
            ? note.fromHolder()
            : note.ledger().getWriter().equals(last.getWriter()));
  }

  private void take(Ledger ledger, Ledger.Entry entry, boolean isLast) {
    long nowMs = env.clock().nowMs();
    long sinceMs = nowMs - Math.clamp(ledger.getAgeMs() - entry.getSinceMs(), 0, ageMs);
    long placedMs =
        Math.max(sinceMs, nowMs - Math.clamp(ledger.getAgeMs() - entry.getPlacedMs(), 0, ageMs));
    if (entry.hasTrouble()) {
      store.addTrouble(
          entry.getTask(), new FactStore.Trouble(entry.getTrouble(), placedMs, sinceMs));
      return;
    } else if (!entry.hasHolder()) {
      return;
    }
    PeerId holder = PeerId.from(entry.getHolder());
    LoanMessage.Ticket taken =
        entry.getHolder().equals(ledger.getWriter()) ? holders.get(holder) : null;

    Outcome hint = isLast && entry.hasHint() ? entry.getHint() : null;
    if (hint != null) {
      payloads.heard(job, hint.getPayloadsList(), holder, ledger.getStockList());
    }
    for (ByteString earlier : entry.getEarlierHoldersList()) {
      if (!earlier.equals(ledger.getWriter())) {
        store.addHolder(
            entry.getTask(),
            new FactStore.Holder(
                PeerId.from(earlier), null, sinceMs, placedMs, FactStore.Title.LENT));
      }
    }
    // A holder's word on what it keeps gives it the time of one step, and no more.
    store.addHolder(
        entry.getTask(),
        taken == null
            ? new FactStore.Holder(holder, hint, sinceMs, placedMs, FactStore.Title.LENT)
            : new FactStore.Holder(
                holder,
                hint,
                nowMs,
                nowMs,
                taken.getSpent() ? FactStore.Title.SPENT : FactStore.Title.KEPT));
  }
}
