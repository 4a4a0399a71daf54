package quarry.core.client;

import com.google.protobuf.ByteString;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.model.Hasher;

/**
 * The jobs that were acknowledged to this profile. The receipts that save a job allow for crashes
 * to come, so a retry after those crashes must not ask for as many again.
 */
final class SavedJobs {
  /** A slow disk must not make the answer late. It goes on writing. */
  private static final long WRITE_LIMIT_MS = 400;

  private static final ByteString SAVED = ByteString.copyFromUtf8("saved");

  private final ProfileMemory profileMemory;
  private final Clock clock;

  SavedJobs(ProfileMemory profileMemory, Clock clock) {
    this.profileMemory = profileMemory;
    this.clock = clock;
  }

  /** Goes on whether or not it can be remembered. */
  void add(Hash id, Runnable then) {
    boolean[] isOver = {false};
    Runnable once =
        () -> {
          if (!isOver[0]) {
            isOver[0] = true;
            then.run();
          }
        };
    profileMemory.compareAndSet(keyOf(id), ByteString.EMPTY, SAVED, _ -> once.run());
    if (!isOver[0]) {
      clock.after(WRITE_LIMIT_MS, once);
    }
  }

  void ifHas(Hash id, Runnable then) {
    profileMemory.read(
        keyOf(id),
        read -> {
          if (read instanceof Answer.Got<ByteString>(ByteString value) && value.equals(SAVED)) {
            then.run();
          }
        });
  }

  private static Hash keyOf(Hash id) {
    return Hasher.of("saved 1").add(id.bytes()).hash();
  }
}
