package quarry.core.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.JobCard;

/**
 * Keeps a name from going back to an older job. The grid's list may lack its newest line for a
 * while, so the profile remembers the card of the newest job that it saved or found by each name.
 */
final class GivenNames {
  /** Members whose certificates expire before a job's date have no vote in it. */
  private static final long MOST_POSTDATED_MS = 3_600_000;

  private final ProfileMemory profileMemory;
  private final Trust trust;

  GivenNames(ProfileMemory profileMemory, Trust trust) {
    this.profileMemory = profileMemory;
    this.trust = trust;
  }

  /** For a job that is saved, whether or not its name can be remembered. */
  void give(JobCard card, Runnable then) {
    if (card.getBody().getName().isEmpty()) {
      then.run();
    } else {
      newest(card.getBody().getName(), card, _ -> then.run());
    }
  }

  /**
   * That date, or a later one if a clock that was fast dated the name's last job after it.
   *
   * @param listedMs the date of the last that the grid lists, or 0
   */
  void dateForNewest(String name, long listedMs, long dateMs, LongConsumer done) {
    if (name.isEmpty()) {
      done.accept(dateMs);
      return;
    }
    newest(
        name,
        null,
        answer -> {
          long lastMs =
              answer instanceof Answer.Got<JobCard>(JobCard card)
                  ? card.getBody().getCreatedMs()
                  : 0;
          done.accept(
              LongStream.of(lastMs, listedMs)
                  .filter(ms -> ms >= dateMs && ms - dateMs <= MOST_POSTDATED_MS)
                  .map(ms -> ms + 1)
                  .max()
                  .orElse(dateMs));
        });
  }

  /** The newer of the offered card and the remembered one, or the default card if neither is. */
  void newest(String name, @Nullable JobCard offered, Consumer<Answer<JobCard>> done) {
    Hash key = Hasher.of("name 1").add(ByteString.copyFromUtf8(name)).hash();
    profileMemory.read(key, read -> read.then(done, stored -> settle(key, stored, offered, done)));
  }

  private void settle(
      Hash key, ByteString stored, @Nullable JobCard offered, Consumer<Answer<JobCard>> done) {
    JobCard known = decode(stored);
    if (offered == null || offered.getBody().getCreatedMs() <= known.getBody().getCreatedMs()) {
      done.accept(new Answer.Got<>(offered != null && !known.hasBody() ? offered : known));
      return;
    }
    ByteString value = offered.toByteString();
    profileMemory.compareAndSet(
        key,
        stored,
        value,
        set -> {
          if (set instanceof Answer.Got<ByteString>(ByteString latest) && !latest.equals(value)) {
            settle(key, latest, offered, done);
          } else {
            done.accept(new Answer.Got<>(offered));
          }
        });
  }

  /** The default card if nothing is stored, or it is damaged or of another cooperative. */
  private JobCard decode(ByteString stored) {
    try {
      JobCard card = Incoming.parse(JobCard.parser(), stored);
      if (card.hasBody()) {
        trust.signatures().signer(Statements.card(card.getBody()), card.getSignature());
      }
      return card;
    } catch (InvalidProtocolBufferException | Malformed damaged) {
      return JobCard.getDefaultInstance();
    }
  }
}
