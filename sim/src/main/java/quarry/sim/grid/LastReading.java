package quarry.sim.grid;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.sim.history.Violation;
import quarry.wire.Part;

/** Reads an ended job once more when the run is over: its end, and every byte that this names. */
final class LastReading implements Consumer<Answer<JobStatus>> {
  /** A client may take a minute over one part. */
  static final long LIMIT_MS = 60_000;

  private final Client client;
  private final Hash id;
  private final Deque<Part> unread = new ArrayDeque<>();
  private ByteString index = ByteString.EMPTY;
  private String trouble = "no answer at the end of the run";
  private boolean over;
  private boolean isWithheld;

  LastReading(Client client, Hash id) {
    this.client = client;
    this.id = id;
  }

  @Override
  public void accept(Answer<JobStatus> told) {
    if (told instanceof Answer.Got<JobStatus>(JobStatus status) && status.chain().hasEnded()) {
      isWithheld = status.isWithheld();
      status.chain().payloads().forEach(payload -> unread.addAll(Parts.of(payload)));
      trouble = "the bytes of its result cannot be fetched";
      fetchNext();
    } else {
      trouble = told instanceof Answer.Got ? "it is said to run after its end" : trouble;
      over = true;
    }
  }

  boolean isWithheld() {
    return isWithheld;
  }

  boolean isOver() {
    return over;
  }

  Optional<Violation> violation() {
    return trouble.isEmpty()
        ? Optional.empty()
        : Optional.of(new Violation(Violation.Kind.LOST, id.hex(), trouble));
  }

  private void fetchNext() {
    Part part = unread.poll();
    if (part == null) {
      trouble = "";
      over = true;
      return;
    }
    client.part(
        id,
        part,
        index,
        told -> {
          if (told instanceof Answer.Got<ByteString>(ByteString bytes)) {
            index = part.getNumber() == Parts.INDEX ? bytes : index;
            fetchNext();
          } else {
            over = true;
          }
        });
  }
}
