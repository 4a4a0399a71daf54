package quarry.core.mail;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.MailMessage;
import quarry.wire.MailMessage.Letter;
import quarry.wire.MailMessage.Receipt;
import quarry.wire.MailMessage.Retraction;

/**
 * Passes hosts' letters on to keepers, and their receipts back. A keeper gets one bundle a round,
 * and none while it owes a receipt, so a slow one gets fewer. Nothing here needs to outlive a
 * restart, since a host that gets no receipts turns elsewhere.
 */
public final class Clerk {
  /** After so long a bundle counts as lost, and the next goes. */
  private static final long UNANSWERED_MS = 5_000;

  /** What has waited for so long has gone another way, if its host is still there. */
  private static final long KEPT_MS = 30_000;

  /**
   * Too few receipts go to a host this long after a round from the first, and then from the next.
   */
  private static final long STRAGGLERS_MS = 200;

  /** Of all that is kept, counted once however many keepers it is for. */
  private static final int MAX_KEPT_BYTES = 16 << 20;

  /** A member may send 16 KiB a second, and each message counts as 1 KiB more. */
  private static final double MS_PER_BYTE = 1000.0 / (16 << 10);

  private static final int BYTES_PER_MESSAGE = 1 << 10;
  private static final long BURST_MS = 10_000;
  private static final int REMEMBERED = 1024;

  /** Looking a job's seats up costs its keepers several messages each. */
  private static final long MS_PER_LOOKUP = 1_000;

  /**
   * In a campus that is cut off, most of the likeliest keepers have no seat, and each is a dial.
   */
  private static final long SEATLESS_MS = 60_000;

  private record Guess(Hash job, PeerId keeper) {}

  /** A letter or a retraction. */
  private static final class Parcel {
    final PeerId host;
    final Hash job;
    final @Nullable Letter letter;
    final long name;
    final ByteString secret;
    final List<PeerId> readers = new ArrayList<>();
    final List<Receipt> receipts = new ArrayList<>(0);

    /** How many of the receipts its host has been sent. */
    int told;

    int refusals;
    boolean isLookedUp;
    boolean isStale;

    Parcel(PeerId host, Hash job, @Nullable Letter letter, ByteString secret) {
      this.host = host;
      this.job = job;
      this.letter = letter;
      this.secret = secret;
      name = letter == null ? 0 : Letters.nameOf(letter);
    }

    int needed() {
      return letter == null ? 0 : letter.getNeeded();
    }

    int bytes() {
      return letter == null ? Hash.BYTES : letter.getSerializedSize();
    }
  }

  /** What is on its way to one keeper. */
  private static final class Bag {
    final ArrayDeque<Parcel> waiting = new ArrayDeque<>();

    /** The letters of the last two bundles, since a receipt may come after the next has gone. */
    List<Parcel> unanswered = List.of();

    List<Parcel> earlier = List.of();
    long sentMs;
    Clock.Timer next = () -> {};
  }

  private final Env env;
  private final Members members;
  private final KeeperMail mail;
  private final Map<PeerId, Bag> bags = new HashMap<>(0);
  private final Lru<Person, RateLimit> rations = new Lru<>(REMEMBERED);
  private final Lru<Guess, Long> seatlessUntilMs = new Lru<>(4 * REMEMBERED);
  private final RateLimit lookups = new RateLimit(MS_PER_LOOKUP, 4 * MS_PER_LOOKUP);
  private int keptBytes;

  public Clerk(Env env, Members members, KeeperMail mail) {
    this.env = env;
    this.members = members;
    this.mail = mail;
  }

  public void take(Identity host, Letter letter) {
    Malformed.unless(
        letter.getSerializedSize() <= Letters.MAX_BYTES
            && letter.getRetractedCount() <= Letters.MAX_RETRACTED
            && letter.getRetractedList().stream().allMatch(it -> it.size() == Hash.BYTES),
        "a letter is padded");
    if (admits(host, letter.getSerializedSize())) {
      Malformed.unless(Letters.writerOf(letter, env).equals(host), "a letter is another's");
      Hash job = Hash.from(letter.getJobId());
      forward(new Parcel(host.peer(), job, letter, ByteString.EMPTY), letter.getReaders());
    }
  }

  public void take(Identity host, Retraction retraction) {
    ByteString secret = Hash.from(retraction.getSecret()).bytes();
    if (admits(host, 0)) {
      Hash job = Hash.from(retraction.getJobId());
      forward(new Parcel(host.peer(), job, null, secret), retraction.getReaders());
    }
  }

  private boolean admits(Identity host, int bytes) {
    long nowMs = env.clock().nowMs();
    RateLimit ration =
        rations.computeIfAbsent(host.person(), _ -> new RateLimit(MS_PER_BYTE, BURST_MS));
    if (!ration.hasRoom(nowMs) || keptBytes + bytes > MAX_KEPT_BYTES) {
      env.monitor().count("mail_rationed", 1);
      return false;
    }
    ration.charge(nowMs, BYTES_PER_MESSAGE + bytes);
    return true;
  }

  private void forward(Parcel parcel, int readers) {
    keptBytes += BYTES_PER_MESSAGE + parcel.bytes();
    env.clock()
        .after(
            KEPT_MS,
            () -> {
              parcel.isStale = true;
              keptBytes -= BYTES_PER_MESSAGE + parcel.bytes();
            });
    mail.likeliest(parcel.job).stream()
        .limit(Integer.toUnsignedLong(readers))
        .filter(it -> it.isAlwaysOn() || !isSeatless(new Guess(parcel.job, it.peer())))
        .map(Member::peer)
        .forEach(keeper -> put(parcel, keeper));
    mail.seatsIfKnown(parcel.job).forEach(keeper -> put(parcel, keeper));
    findSeatsIfTooFew(parcel);
  }

  private boolean isSeatless(Guess guess) {
    return seatlessUntilMs.getOrDefault(guess, Long.MIN_VALUE) > env.clock().nowMs();
  }

  private void put(Parcel parcel, PeerId keeper) {
    if (parcel.readers.contains(keeper)) {
      return;
    }
    parcel.readers.add(keeper);
    Bag known = bags.get(keeper);
    Bag bag = known == null ? new Bag() : known;
    bag.waiting.add(parcel);
    if (known == null) {
      bags.put(keeper, bag);
      send(keeper, bag);
    }
  }

  private void send(PeerId keeper, Bag bag) {
    bag.waiting.removeIf(it -> it.isStale);
    if (bag.waiting.isEmpty()) {
      bags.remove(keeper);
      return;
    }
    var message = MailMessage.newBuilder();
    var bundle = message.getBundleBuilder();
    List<Parcel> letters = new ArrayList<>();
    int bytes = 0;
    for (int i = 0; i < Letters.MAX_PER_BUNDLE && !bag.waiting.isEmpty(); i++) {
      bytes += bag.waiting.getFirst().bytes();
      if (bytes > Letters.MAX_BUNDLE_BYTES) {
        break;
      }
      Parcel parcel = bag.waiting.removeFirst();
      if (parcel.letter == null) {
        bundle.addSecrets(parcel.secret);
      } else {
        bundle.addLetters(parcel.letter);
        letters.add(parcel);
      }
    }
    WorkMessages.send(env, keeper, message);
    bag.earlier = bag.unanswered;
    bag.unanswered = letters;
    bag.sentMs = env.clock().nowMs();
    sendAfter(keeper, bag, Clerks.roundMs(members) + (letters.isEmpty() ? 0 : UNANSWERED_MS));
  }

  private void sendAfter(PeerId keeper, Bag bag, long gapMs) {
    bag.next.cancel();
    long delayMs = Math.max(0, bag.sentMs + gapMs - env.clock().nowMs());
    bag.next = env.clock().after(delayMs, () -> send(keeper, bag));
  }

  public void receive(PeerId keeper, Receipt receipt) {
    Bag bag = bags.get(keeper);
    if (bag == null) {
      return;
    }
    Malformed.unless(
        receipt.getKeeper().equals(keeper.bytes())
            && Letters.isShort(receipt)
            && Letters.isSigned(receipt, env),
        "a receipt is forged");
    Set<Long> named = new HashSet<>(receipt.getTakenList());
    named.addAll(receipt.getMisdatedList());
    List<Parcel> answered = bag.earlier;
    bag.earlier = List.of();
    if (answered.stream().noneMatch(it -> named.contains(it.name))) {
      answered = bag.unanswered;
      bag.unanswered = List.of();
      sendAfter(keeper, bag, Clerks.roundMs(members));
    }
    answered.forEach(
        parcel -> answered(parcel, keeper, named.contains(parcel.name) ? receipt : null));
  }

  private void answered(Parcel parcel, PeerId keeper, @Nullable Receipt receipt) {
    int needed = parcel.needed();
    if (receipt == null) {
      seatlessUntilMs.put(new Guess(parcel.job, keeper), env.clock().nowMs() + SEATLESS_MS);
      parcel.refusals++;
      findSeatsIfTooFew(parcel);
      return;
    }
    parcel.receipts.add(receipt);
    // The host may not count the last of the readers.
    if (parcel.receipts.size() == needed + 1) {
      tellHost(parcel, needed);
    } else if (parcel.receipts.size() == parcel.told + 1 && parcel.told <= needed) {
      env.clock().after(Clerks.roundMs(members) + STRAGGLERS_MS, () -> tellHost(parcel, needed));
    }
  }

  private void tellHost(Parcel parcel, int needed) {
    if (parcel.told <= needed && parcel.told < parcel.receipts.size()) {
      var message = MailMessage.newBuilder();
      message
          .getReceiptsBuilder()
          .setLetter(parcel.name)
          .addAllReceipts(parcel.receipts.subList(parcel.told, parcel.receipts.size()));
      parcel.told = parcel.receipts.size();
      WorkMessages.send(env, parcel.host, message);
    }
  }

  /** The likeliest keepers may have no seats. */
  private void findSeatsIfTooFew(Parcel parcel) {
    long nowMs = env.clock().nowMs();
    if (parcel.readers.size() - parcel.refusals < parcel.needed()
        && !parcel.isLookedUp
        && mail.seatsIfKnown(parcel.job).isEmpty()
        && lookups.hasRoom(nowMs)) {
      parcel.isLookedUp = true;
      lookups.charge(nowMs, 1);
      mail.missedBy(List.of(), parcel.job, seats -> seats.forEach(it -> put(parcel, it)));
    }
  }
}
