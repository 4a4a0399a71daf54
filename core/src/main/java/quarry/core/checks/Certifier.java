package quarry.core.checks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Account;
import quarry.core.cores.Library;
import quarry.core.cores.Scheduler;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Standing;
import quarry.core.payloads.Payloads;
import quarry.core.stealing.Crew;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.Vote;

/** Turns this peer's own answers into certified facts, a batch at a time. */
public final class Certifier {
  /** In one batch. */
  public static final int MAX_ITEMS = 256;

  private static final int MAX_DISPUTES = 8;

  /** A host runs no further ahead of its checks than this, for each slot. */
  private static final int AHEAD_BATCHES = 4;

  /** A crew's members have seconds of checks queued, and most hosts have none to run meanwhile. */
  private static final int AHEAD_BATCHES_IN_CREWS = 8;

  private static final long AHEAD_MICROS = 1_000_000;
  private static final int MAX_BATCHES = 12;

  final Env env;
  final Standing standing;
  final Scrutiny scrutiny;
  final Payloads payloads;
  final Decks decks;
  final GridSize gridSize;
  final Discords discords;
  final ItemTimes itemTimes;
  final VerdictTimes verdictTimes = new VerdictTimes();
  final Dissents dissents;
  final LieProofs lies;
  final Scheduler scheduler;
  final Library library;
  private final Map<Long, Inquiry> inquiries = new LinkedHashMap<>();
  private Consumer<Specimen> onProof = _ -> {};
  private int disputes;
  private int inCrews;

  public Certifier(
      Env env,
      Standing standing,
      Scheduler scheduler,
      Library library,
      Payloads payloads,
      Scrutiny scrutiny,
      LieProofs lies) {
    this.env = env;
    this.standing = standing;
    this.scheduler = scheduler;
    this.library = library;
    this.payloads = payloads;
    this.scrutiny = scrutiny;
    this.lies = lies;
    itemTimes = new ItemTimes(env.clock());
    dissents =
        new Dissents(
            env,
            standing.members(),
            basis -> inquiries.values().stream().anyMatch(it -> it.asksAbout(basis)));
    gridSize = new GridSize(env.clock(), standing.members());
    decks = new Decks(env, standing.members());
    discords = new Discords(env, standing.members());
  }

  /** The listener hears of each lie that is proven here. */
  public void onProof(Consumer<Specimen> listener) {
    onProof = listener;
  }

  public void tick() {
    gridSize.tick();
  }

  /** Says who checks each job. */
  public void drawFrom(Function<Job, Crew> crews) {
    decks.drawFrom(crews);
  }

  /** Questions that need no other vote are settled before this returns. */
  public void certify(Job job, List<Question> questions, boolean awaited) {
    questions.forEach(question -> itemTimes.ran(job, question.item.getCpuMicros() / 1000));
    questions.forEach(question -> question.whenWithdrawn(() -> pursueDissent(job, question)));
    start(job, questions, awaited ? Inquiry.Purpose.AWAITED : Inquiry.Purpose.ROUTINE, env.self());
  }

  /** Whether to start no more first runs until checks come back. */
  public boolean isFarAhead() {
    return isFarAheadFor(null);
  }

  /** A small job is not held up by the checks of large ones. */
  public boolean isFarAhead(Account account) {
    return isSmall(account) ? isFull(account) : isFarAheadFor(account);
  }

  /** Whether the job's next batch must wait for earlier ones. */
  public boolean isFull(Account account) {
    return isOver(isSmall(account) ? 2 * MAX_BATCHES : MAX_BATCHES, account);
  }

  public boolean isChecking(Account account) {
    return inquiries.values().stream().anyMatch(inquiry -> inquiry.account == account);
  }

  /** Why one of the job's batches has waited far longer than it takes, or empty. */
  public String waitReason(Account account) {
    for (Inquiry inquiry : inquiries.values()) {
      long waitedMs = env.clock().nowMs() - inquiry.sinceMs;
      if (inquiry.account == account
          && inquiry.purpose != Inquiry.Purpose.DISPUTE
          && waitedMs > Timings.EXPLAIN_MS + (inquiry.hasChecker() ? inquiry.micros / 1000 : 0)) {
        if (inquiry.isUnfetched()) {
          return "finished work waits for checkers that can fetch its data, and have room for it";
        }
        return inquiry.hasChecker()
            ? "finished work has waited %d s for its check".formatted(waitedMs / 1000)
            : "finished work needs checks by %d other %s, and too few have a core to give"
                .formatted(
                    Math.max(1, account.job().collusion()),
                    account.job().collusion() > 1 ? "members" : "member");
      }
    }
    return "";
  }

  public void receive(Identity from, CheckMessage message) {
    Inquiry inquiry = inquiries.get(message.getInquiry());
    if (inquiry == null && message.hasStillWanted()) {
      WorkMessages.send(env, from.peer(), message.toBuilder().setWithdraw(true));
    } else if (inquiry != null) {
      inquiry.receive(from, message);
    }
  }

  /** Someone has been shunned, which may end a dispute. */
  public void doubt() {
    dissents.dropSettled();
    List.copyOf(inquiries.values()).forEach(Inquiry::advance);
  }

  public void unreachable(PeerId peer) {
    List.copyOf(inquiries.values()).forEach(inquiry -> inquiry.unreachable(peer));
  }

  /**
   * Calls a panel on a verified vote that differs from what this peer found. {@code over} runs when
   * that has ended, or at once if none is called.
   */
  void dispute(
      Job job,
      CheckItem item,
      Fact found,
      Hash mask,
      Vote vote,
      boolean isSpecimen,
      Runnable over) {
    Identity accused = Facts.signerOf(vote);
    if (disputes < MAX_DISPUTES && !env.trust().shuns(accused.owner(), job.researcher())) {
      Question question =
          new Question(job, item, found, Items.payloads(item), (_, _) -> over.run());
      question.isSpecimen = isSpecimen;
      question.record(accused, mask, vote);
      start(job, List.of(question), Inquiry.Purpose.DISPUTE, accused);
    } else {
      over.run();
    }
  }

  /**
   * Notes a verified vote that differs from this peer's own, in case the keepers want it judged.
   */
  void differed(Job job, CheckItem item, Fact found, Vote own, Hash mask, Vote vote) {
    LieProof votes =
        LieProof.newBuilder()
            .setBasis(Facts.basis(job, item))
            .setTaskId(found.getTaskId())
            .setAnswer(Facts.answer(found).bytes())
            .addPanel(own)
            .setLieMask(mask.bytes())
            .setLie(vote)
            .build();
    dissents.add(job, votes, item, over -> dispute(job, item, found, mask, vote, true, over));
  }

  /**
   * A backup often overtakes a task whose voters differ. That dissent may be the only sign of a bug
   * that has won elsewhere in the job, so a panel still judges it, and can fail no job.
   */
  private void pursueDissent(Job job, Question withdrawn) {
    withdrawn.against(withdrawn.ownAnswer).stream()
        .filter(ballot -> job.reliesOn(ballot.voter(), env.trust()))
        .findFirst()
        .ifPresent(other ->
            dispute(
                job, withdrawn.item, withdrawn.own, other.mask(), other.vote(), true, () -> {}));
  }

  void convict(Job job, Question question, Hash answer, List<Vote> votes) {
    for (Question.Ballot lie : question.against(answer)) {
      LieProof proof =
          lies.expose(
              Facts.basis(job, question.item),
              question.taskId,
              answer,
              votes,
              lie.mask(),
              lie.vote());
      if (proof != null) {
        onProof.accept(
            Specimen.newBuilder()
                .setSubmission(job.submission())
                .setItem(question.item)
                .setProof(proof)
                .build());
      }
    }
  }

  void carried(Job job, Question question, Hash answer, List<Vote> votes) {
    Fact fact =
        question.answer(answer).toBuilder()
            .addAllVotes(votes)
            .setContested(!question.against(answer).isEmpty())
            .build();
    question.settle(Certified.verify(job, fact, env.trust().signatures()));
  }

  void closed(Inquiry inquiry) {
    inquiries.remove(inquiry.id);
    tally(inquiry, -1);
    library.close(inquiry.account.job());
    scheduler.close(inquiry.account);
  }

  void start(Job job, List<Question> questions, Inquiry.Purpose purpose, Identity party) {
    Inquiry inquiry = new Inquiry(this, scheduler.open(job), questions, purpose);
    // Checkers fetch the job's blobs from this peer.
    library.open(job, env.self().peer(), _ -> {});
    inquiries.put(inquiry.id, inquiry);
    tally(inquiry, 1);
    inquiry.start(List.of(env.self(), party));
  }

  private void tally(Inquiry inquiry, int sign) {
    inCrews += inquiry.isInCrew ? sign : 0;
    disputes += inquiry.purpose == Inquiry.Purpose.DISPUTE ? sign : 0;
  }

  boolean isGridFull() {
    return scheduler.idleSlots() == 0;
  }

  private boolean isFarAheadFor(@Nullable Account account) {
    return isOver(MAX_BATCHES, account)
        || (isOver(waitsForCrews() ? AHEAD_BATCHES_IN_CREWS : AHEAD_BATCHES, account)
            && inTheWayOf(account).mapToLong(inquiry -> inquiry.micros).sum()
                > AHEAD_MICROS * scheduler.slots().count());
  }

  private boolean waitsForCrews() {
    return 2 * inCrews > inquiries.size();
  }

  private boolean isOver(int batchesPerSlot, @Nullable Account account) {
    long most = (long) batchesPerSlot * Math.max(1, scheduler.slots().count());
    return inquiries.size() > most && inTheWayOf(account).count() > most;
  }

  /** A job that finds no checkers holds only itself back. */
  private Stream<Inquiry> inTheWayOf(@Nullable Account account) {
    return inquiries.values().stream()
        .filter(it -> it.purpose != Inquiry.Purpose.DISPUTE)
        .filter(it -> it.account == account || !it.isStranded());
  }

  private boolean isSmall(Account account) {
    return scheduler.slots().hasHeadStart(account.job().owner(), account.attainedMicros());
  }
}
