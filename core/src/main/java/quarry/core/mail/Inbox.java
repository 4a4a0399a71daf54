package quarry.core.mail;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.MailMessage;
import quarry.wire.MailMessage.Bundle;
import quarry.wire.MailMessage.Letter;
import quarry.wire.SpecimenMessage;

/**
 * A keeper's letters. Nearly all that can be retracted soon are, so those lie unopened for a while,
 * and cost no verifying. They are opened at once when their job has an outcome.
 */
public final class Inbox {
  static final long UNOPENED_MS = Timings.STRANDED_MS;

  /** Or a clerk could fill a job's places with old notices. */
  private static final long MAX_DATE_ERROR_MS = 60_000;

  /** In twice that time. In a flood they are forgotten sooner, and no letter is refused. */
  private static final int MAX_SEEN = 400_000;

  private static final int PASSES_PER_SECOND = 50;

  /** Beyond so many they are opened as they come. */
  private static final int MAX_PASSES = 32_000;

  /** The same for those that one member has brought, since all may be verified in one event. */
  private static final int MAX_PER_CLERK = 2048;

  private static final int MAX_PASS_BYTES = 2 << 10;
  private static final int REMEMBERED = 4096;

  /** An honest clerk sends one full bundle a second at most. */
  private static final double MS_PER_LETTER = 500.0 / Letters.MAX_PER_BUNDLE;

  /** So many secrets inside letters count as one more. */
  private static final int SECRETS_PER_LETTER = 4;

  private static final long BURST_MS = 2_000;

  /** This peer as a keeper. */
  public interface Reader {
    boolean keeps(Hash jobId);

    boolean hasEnded(Hash jobId);

    /** Whether it is about to judge an outcome of the job, or to raise an alarm. */
    boolean isJudging(Hash jobId);

    /** Whether it would make use of the word, if that were the writer's. It verifies nothing. */
    boolean wants(Hash jobId, Identity writer, SpecimenMessage word);

    void read(Hash jobId, Identity writer, SpecimenMessage word);
  }

  private record Unopened(Hash job, Letter letter, Person clerk, long dueMs) {}

  private record Opened(Hash job, Identity writer, ByteString basis) {}

  private final Env env;
  private final Reader reader;
  private final StoredLetters stored;
  private final Lru<Person, RateLimit> rations = new Lru<>(REMEMBERED);

  /** By their names, the oldest first. */
  private final Map<Long, Unopened> unopened = new LinkedHashMap<>(0);

  /** They come in bursts, as when a cut heals, and are not needed before their job's outcome. */
  private final ArrayDeque<Unopened> passes = new ArrayDeque<>(0);

  /** How many of both each has brought. */
  private final Map<Person, Integer> lyingByClerk = new HashMap<>(0);

  private final RateLimit passTime = RateLimit.perSecond(PASSES_PER_SECOND);

  /** By their seals. */
  private final Lru<ByteString, Opened> opened = new Lru<>(REMEMBERED);

  /** The names of recent letters, and the seals of recent retractions. */
  private Set<Long> seen = new HashSet<>(0);

  private Set<Long> seenBefore = Set.of();
  private long seenSinceMs;
  private boolean isPolling;

  public Inbox(Env env, Reader reader) {
    this.env = env;
    this.reader = reader;
    stored = new StoredLetters(env);
  }

  /** Takes back what lay unopened before a restart. */
  public void start() {
    for (Bundle row : stored.restore()) {
      row.getSecretsList().forEach(this::retract);
      for (Letter letter : row.getLettersList()) {
        long name = Letters.nameOf(letter);
        note(name);
        putAside(env.self().person(), name, letter);
      }
    }
  }

  public void receive(Identity clerk, Bundle bundle) {
    int count = bundle.getLettersCount() + bundle.getSecretsCount();
    Malformed.unless(
        count <= Letters.MAX_PER_BUNDLE
            && bundle.getSerializedSize() <= 2 * Letters.MAX_BUNDLE_BYTES,
        "a bundle is padded");
    RateLimit ration =
        rations.computeIfAbsent(clerk.person(), _ -> new RateLimit(MS_PER_LETTER, BURST_MS));
    if (!ration.hasRoom(env.clock().nowMs())) {
      env.monitor().count("mail_rationed", 1);
      return;
    }
    count +=
        bundle.getLettersList().stream().mapToInt(Letter::getRetractedCount).sum()
            / SECRETS_PER_LETTER;
    ration.charge(env.clock().nowMs(), Math.max(count, bundle.getSerializedSize() >> 9));

    bundle.getSecretsList().forEach(this::takeSecret);
    List<Long> taken = new ArrayList<>();
    List<Long> misdated = new ArrayList<>();
    for (Letter letter : bundle.getLettersList()) {
      Hash job = Hash.from(letter.getJobId());
      long name = Letters.nameOf(letter);
      if (!reader.keeps(job)) {
        if (reader.hasEnded(job)) {
          taken.add(name);
        }
      } else if (isMisdated(letter)) {
        misdated.add(name);
      } else {
        taken.add(name);
        take(clerk.person(), job, name, letter);
      }
    }
    if (bundle.getLettersCount() > 0) {
      var answer = MailMessage.newBuilder().setReceipt(Letters.receipt(taken, misdated, env));
      WorkMessages.send(env, clerk.peer(), answer);
    }
  }

  private boolean isMisdated(Letter letter) {
    long wallMs = env.clock().wallMs();
    return letter.getDatedMs() < wallMs - MAX_DATE_ERROR_MS
        || letter.getDatedMs() > wallMs + MAX_DATE_ERROR_MS;
  }

  private void takeSecret(ByteString secret) {
    if (retract(Hash.from(secret).bytes()) && !stored.isFull()) {
      stored.addSecret(secret);
    }
  }

  private void take(Person clerk, Hash job, long name, Letter letter) {
    if (!note(name)) {
      return;
    }
    letter.getRetractedList().forEach(this::takeSecret);
    boolean mayWait = !reader.isJudging(job) && lyingByClerk.getOrDefault(clerk, 0) < MAX_PER_CLERK;
    if (mayWait && passes.size() < MAX_PASSES && isPass(letter)) {
      lyingByClerk.merge(clerk, 1, Integer::sum);
      passes.add(new Unopened(job, letter, clerk, 0));
      openDue();
    } else if (mayWait && !letter.getSeal().isEmpty() && !stored.isFull()) {
      stored.add(letter);
      putAside(clerk, name, letter);
    } else {
      open(job, letter);
    }
  }

  private static boolean isPass(Letter letter) {
    try {
      return letter.getSerializedSize() <= MAX_PASS_BYTES && Letters.bodyOf(letter).hasTested();
    } catch (Malformed unreadable) {
      return false;
    }
  }

  private void putAside(Person clerk, long name, Letter letter) {
    long dueMs = env.clock().nowMs() + UNOPENED_MS;
    Unopened aside = new Unopened(Hash.from(letter.getJobId()), letter, clerk, dueMs);
    if (unopened.putIfAbsent(name, aside) == null) {
      lyingByClerk.merge(clerk, 1, Integer::sum);
    }
    openDue();
  }

  private void openDue() {
    while (!unopened.isEmpty()) {
      Iterator<Unopened> oldest = unopened.values().iterator();
      Unopened next = oldest.next();
      if (next.dueMs() > env.clock().nowMs()) {
        break;
      }
      oldest.remove();
      open(next);
    }
    while (!passes.isEmpty() && passTime.hasRoom(env.clock().nowMs())) {
      passTime.charge(env.clock().nowMs(), 1);
      open(passes.removeFirst());
    }
    if (!(unopened.isEmpty() && passes.isEmpty()) && !isPolling) {
      isPolling = true;
      env.clock()
          .atTick(() -> {
            isPolling = false;
            openDue();
          });
    }
  }

  /** Before an outcome is judged, or another keeper is told what this one knows. */
  public void openAll(Hash jobId) {
    List<Unopened> letters =
        Stream.concat(unopened.values().stream(), passes.stream())
            .filter(it -> it.job().equals(jobId))
            .toList();
    unopened.values().removeIf(it -> it.job().equals(jobId));
    passes.removeIf(it -> it.job().equals(jobId));
    letters.forEach(this::open);
  }

  private void open(Unopened aside) {
    lyingByClerk.computeIfPresent(aside.clerk(), (_, count) -> count == 1 ? null : count - 1);
    open(aside.job(), aside.letter());
  }

  private void open(Hash job, Letter letter) {
    try {
      if (!letter.getSeal().isEmpty() && isSeen(Hash.from(letter.getSeal()).a())) {
        return;
      }
      SpecimenMessage word = Letters.bodyOf(letter);
      if (reader.wants(job, Identity.of(letter.getSignature().getSigner()), word)) {
        env.monitor().count("mail_opened", 1);
        Identity writer = Letters.writerOf(letter, env);
        if (env.trust().admits(writer)) {
          reader.read(job, writer, word);
          if (!letter.getSeal().isEmpty()) {
            opened.putIfAbsent(letter.getSeal(), new Opened(job, writer, word.getBasis()));
          }
        }
      }
    } catch (Malformed forged) {
      // Its writer may be to blame and not its clerk, so the rest of its bundle stands.
      env.monitor().count("mail_forged", 1);
    }
  }

  /** Says whether that is news. */
  private boolean retract(ByteString secret) {
    ByteString seal = Letters.sealOf(secret);
    Opened known = opened.remove(seal);
    if (known != null) {
      var word =
          SpecimenMessage.newBuilder().setBasis(known.basis()).setDropped(known.job().bytes());
      reader.read(known.job(), known.writer(), word.build());
    }
    return note(Hash.from(seal).a());
  }

  private boolean isSeen(long mark) {
    return seen.contains(mark) || seenBefore.contains(mark);
  }

  /** Says whether it is new. It is remembered for as long as a letter's date can hold. */
  private boolean note(long mark) {
    long nowMs = env.clock().nowMs();
    if (nowMs - seenSinceMs > 2 * MAX_DATE_ERROR_MS || seen.size() >= MAX_SEEN) {
      seenBefore = seen;
      seen = new HashSet<>(0);
      seenSinceMs = nowMs;
    }
    return !seenBefore.contains(mark) && seen.add(mark);
  }
}
