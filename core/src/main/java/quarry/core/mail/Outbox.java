package quarry.core.mail;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.MailMessage;
import quarry.wire.MailMessage.Letter;
import quarry.wire.MailMessage.Receipt;
import quarry.wire.SpecimenMessage;

/**
 * A host's word for a job's keepers. Where they can bear that, it goes straight to them. Otherwise
 * it goes to two clerks, then to four more, and then to one keeper after another, until a quorum's
 * receipts have come.
 */
public final class Outbox {
  /** On top of a clerk's round, for the keepers' answers. */
  private static final long ANSWER_MS = 1_500;

  /**
   * Slow keepers look like lying clerks. So the last resort is spread over this long for each peer
   * of the grid, and its rate does not grow with the grid.
   */
  private static final long SPREAD_MS_PER_PEER = 1;

  /** Keepers take a letter only near its date. */
  private static final long MAX_SPREAD_MS = 30_000;

  /** What a letter waits for a clerk's round, on average. */
  private static final long LEAD_MS = 500;

  private enum Kind {
    PLAIN,
    URGENT,
    RETRACTABLE,
    ASKED_FOR
  }

  /** Word that may turn out to be needless. */
  public interface Notice {
    /** Whoever has got it straight from this peer is sent the message. */
    void retract(SpecimenMessage.Builder message);
  }

  private final Env env;
  private final Members members;
  private final KeeperMail mail;
  private final ToLongFunction<Hash> attainedMicros;
  private final IntSupplier gridSize;
  private final int clerklessPeers;

  /** By the names of their letters. */
  private final Map<Long, Posting> awaited = new HashMap<>(0);

  /**
   * The latest secrets for which no receipts have come, with their jobs. They go along with the
   * next notice, since a keeper that has missed them has no room for it.
   */
  private final Lru<ByteString, Hash> retracted = new Lru<>(Letters.MAX_RETRACTED);

  /**
   * @param attainedMicros gives the least CPU time that a job is known to have had
   * @param gridSize does not shrink in a cut, which is when keepers get the most word
   */
  public Outbox(
      Env env,
      Members members,
      KeeperMail mail,
      ToLongFunction<Hash> attainedMicros,
      IntSupplier gridSize,
      int clerklessPeers) {
    this.gridSize = gridSize;
    this.clerklessPeers = clerklessPeers;
    this.attainedMicros = attainedMicros;
    this.env = env;
    this.members = members;
    this.mail = mail;
  }

  /** How long keepers wait for word that is on its way, once the job has an outcome. */
  public long graceMs(Job job, long cpuMicros) {
    // A host may take the grid for larger than this keeper does.
    return isLargerThan(clerklessPeers / 2) && job.collusion() > 0
        ? Math.min(
            JobPace.of(job, cpuMicros, env.clock().wallMs()).spareMs(),
            patienceMs() + Clerks.roundMs(members))
        : 0;
  }

  /** How much earlier a host tells of what it sees coming, so that clerks make that no later. */
  public long leadMs() {
    return isLargerThan(clerklessPeers) ? LEAD_MS : 0;
  }

  private boolean isLargerThan(int peers) {
    return members.mayOmitPeers() && gridSize.getAsInt() > peers;
  }

  private long patienceMs() {
    return Clerks.roundMs(members) + ANSWER_MS;
  }

  /** Keepers open it only if it has not been retracted soon, or when the job has an outcome. */
  public Notice tellForNow(Job job, SpecimenMessage.Builder word) {
    Posting posting = new Posting(job, word, Kind.RETRACTABLE);
    posting.send();
    return posting;
  }

  /** The same for word that the job's end may be just behind. */
  public Notice tellForNowUrgently(Job job, SpecimenMessage.Builder word) {
    Posting posting = new Posting(job, word, Kind.RETRACTABLE);
    posting.sendBeforeTheEnd();
    return posting;
  }

  public void tell(Job job, SpecimenMessage.Builder word) {
    new Posting(job, word, Kind.PLAIN).send();
  }

  /** For rare word that must be out of this campus at once, and with the keepers before the end. */
  public void tellUrgently(Job job, SpecimenMessage.Builder word) {
    new Posting(job, word, Kind.URGENT).sendBeforeTheEnd();
  }

  /** For word that keepers ask for if they miss it, and believe of f + 1 others. */
  public void tellSome(Job job, SpecimenMessage.Builder word) {
    new Posting(job, word, Kind.ASKED_FOR).send();
  }

  /** The same with no clerk, for what is rare and urgent. */
  public void tellSomeNow(Job job, SpecimenMessage.Builder word) {
    mail.guesses(job).stream()
        .limit(members.mayOmitPeers() ? someOf(job).seats() : Long.MAX_VALUE)
        .forEach(keeper -> WorkMessages.send(env, keeper, word));
  }

  private static KeeperMail.Bench someOf(Job job) {
    return new KeeperMail.Bench(2 * job.collusion() + 2, 2 * job.collusion() + 1);
  }

  public void receive(MailMessage.Receipts answer) {
    Malformed.unless(answer.getReceiptsCount() <= 2 * KeeperMail.GUESSES, "too many receipts");
    for (Receipt receipt : answer.getReceiptsList()) {
      Posting posting = awaited.get(answer.getLetter());
      if (posting != null) {
        posting.hear(receipt);
      }
    }
  }

  private List<ByteString> retractedIn(Job job) {
    return retracted.entrySet().stream()
        .filter(it -> it.getValue().equals(job.id()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private final class Posting implements Notice {
    final Job job;
    final SpecimenMessage.Builder word;
    final Kind kind;
    final Set<PeerId> holders = new HashSet<>(0);
    final Set<PeerId> doubtersOfDate = new HashSet<>(0);

    /** Those who have got the word from this peer itself, in order. */
    final List<PeerId> toldStraight = new ArrayList<>(0);

    boolean isRetracted;
    ByteString secret = ByteString.EMPTY;
    Letter letter = Letter.getDefaultInstance();
    long name;

    /** The likeliest holders of seats, whose receipts alone count. */
    List<PeerId> seats = List.of();

    final List<PeerId> handed = new ArrayList<>(0);
    Clock.Timer next = () -> {};

    Posting(Job job, SpecimenMessage.Builder word, Kind kind) {
      this.kind = kind;
      this.job = job;
      this.word = word;
    }

    /** The keepers of a young job do not wait for a clerk's round. */
    void sendBeforeTheEnd() {
      if (graceMs(job, attainedMicros.applyAsLong(job.id())) < Clerks.roundMs(members) + LEAD_MS) {
        tellStraight();
      } else {
        send();
      }
    }

    void send() {
      // A pass that is withheld costs only time.
      boolean needsClerks = isLargerThan(isAskedFor() ? 0 : clerklessPeers);
      List<Member> guesses = needsClerks ? mail.likeliest(job.id()) : List.of();
      List<PeerId> clerks =
          guesses.isEmpty() ? List.of() : Clerks.of(job.id(), guesses.getFirst(), members, env);
      if (clerks.size() < Clerks.AT_ONCE) {
        tellStraight();
        return;
      }
      KeeperMail.Bench bench = isAskedFor() ? someOf(job) : mail.benchOf(job, guesses);
      seats = guesses.stream().limit(bench.seats()).map(Member::peer).toList();
      // A seat stays where it is when a closer machine comes back.
      long alwaysOn = isAskedFor() ? 0 : guesses.stream().filter(Member::isAlwaysOn).count();
      ByteString body = word.build().toByteString();
      secret = kind == Kind.RETRACTABLE ? Letters.secretFor(body, env) : secret;
      letter =
          Letters.signed(
              Letter.newBuilder()
                  .setJobId(job.id().bytes())
                  .setBody(body)
                  .setDatedMs(env.clock().wallMs())
                  .setSeal(secret.isEmpty() ? secret : Letters.sealOf(secret))
                  .addAllRetracted(secret.isEmpty() ? List.of() : retractedIn(job))
                  .setReaders((int) Math.max(seats.size(), alwaysOn))
                  .setNeeded(bench.quorum()),
              env);
      name = Letters.nameOf(letter);
      awaited.put(name, this);
      env.monitor().count("mail_letters", 1);
      hand(clerks.subList(0, Clerks.AT_ONCE));
      Member first = guesses.getFirst();
      if (kind == Kind.URGENT) {
        hand(Clerks.abroad(Clerks.AT_ONCE, job.id(), first, members, env));
      }
      next = env.clock().after(patienceMs(), () -> askSpares(clerks, first));
    }

    private void hand(List<PeerId> clerks) {
      for (PeerId clerk : clerks) {
        if (!handed.contains(clerk)) {
          handed.add(clerk);
          WorkMessages.send(env, clerk, MailMessage.newBuilder().setLetter(letter));
        }
      }
    }

    private boolean isAskedFor() {
      return kind == Kind.ASKED_FOR;
    }

    private void askSpares(List<PeerId> clerks, Member firstKeeper) {
      env.monitor().count("mail_spares_asked", 1);
      hand(clerks);
      hand(Clerks.abroad(Clerks.IN_ALL - clerks.size(), job.id(), firstKeeper, members, env));
      long spreadMs = Math.min(SPREAD_MS_PER_PEER * members.size(), MAX_SPREAD_MS);
      // A committee allows for f liars, or for two.
      int tries = isAskedFor() ? 0 : Math.max(2, job.collusion()) + 1;
      next =
          env.clock().after(patienceMs() + env.random().nextLong(spreadMs), () -> askKeeper(tries));
    }

    /** Any peer can be a clerk. One keeper at a time costs them an eleventh of telling them all. */
    private void askKeeper(int tries) {
      List<PeerId> unheard =
          seats.stream().filter(it -> !handed.contains(it) && !holders.contains(it)).toList();
      if (tries == 0 || unheard.isEmpty()) {
        stop();
        return;
      }
      env.monitor().count("mail_past_clerks", 1);
      hand(List.of(unheard.get(env.random().nextInt(unheard.size()))));
      next = env.clock().after(patienceMs(), () -> askKeeper(tries - 1));
    }

    void tellStraight() {
      if (isAskedFor()) {
        tellSomeNow(job, word);
        return;
      }
      mail.tell(
          job,
          keeper -> {
            if (!isRetracted && !holders.contains(keeper)) {
              toldStraight.add(keeper);
              WorkMessages.send(env, keeper, word);
            }
          });
    }

    void hear(Receipt receipt) {
      PeerId keeper = PeerId.from(receipt.getKeeper());
      boolean isTaken = receipt.getTakenList().contains(name);
      if (!seats.contains(keeper)
          || holders.contains(keeper)
          || !(isTaken || receipt.getMisdatedList().contains(name))) {
        return;
      }
      Malformed.unless(
          Letters.isShort(receipt) && Letters.isSigned(receipt, env), "a receipt is forged");
      (isTaken ? holders : doubtersOfDate).add(keeper);
      if (holders.size() >= letter.getNeeded()) {
        letter.getRetractedList().forEach(retracted::remove);
        stop();
      } else if (doubtersOfDate.size() > seats.size() - letter.getNeeded()) {
        stop();
        tellStraight();
      }
    }

    private void stop() {
      next.cancel();
      awaited.remove(name, this);
    }

    @Override
    public void retract(SpecimenMessage.Builder message) {
      isRetracted = true;
      stop();
      toldStraight.forEach(keeper -> WorkMessages.send(env, keeper, message));
      if (!handed.isEmpty()) {
        retracted.put(secret, job.id());
      }
      var retraction = MailMessage.newBuilder();
      retraction
          .getRetractionBuilder()
          .setJobId(job.id().bytes())
          .setSecret(secret)
          .setReaders(letter.getReaders());
      handed.forEach(clerk -> WorkMessages.send(env, clerk, retraction));
    }
  }
}
