package quarry.lab.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.TeamNote;

/** Workers that tell their game's team the opposite of what they have found. */
public final class FalseClaims extends ForwardingWorkers {
  /** A claim is its bound, its move and its flags, of which the lowest says "at least". */
  private static final int NUMBERS = 3;

  /** Beyond the score of any of the lab's games. */
  private static final int FAR = 1000;

  private final Workers honest;
  private final BooleanSupplier lies;

  /** {@code lies} is asked about each claim. */
  public FalseClaims(Workers honest, BooleanSupplier lies) {
    super(honest);
    this.honest = honest;
    this.lies = lies;
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    return honest.run(job, order, done);
  }

  @Override
  public void onNote(BiConsumer<Job, Note> listener) {
    honest.onNote((job, note) -> listener.accept(job, falsify(note)));
  }

  private Note falsify(Note note) {
    try {
      TeamNote.Builder told = TeamNote.parseFrom(note.getBody()).toBuilder();
      for (int at = 0; at < told.getClaimsCount(); at += NUMBERS) {
        int flags = told.getClaims(at + 2);
        if (lies.getAsBoolean()) {
          told.setClaims(at, flags % 2 == 1 ? -FAR : FAR).setClaims(at + 1, 0);
          told.setClaims(at + 2, flags ^ 1);
        }
      }
      return note.toBuilder().setBody(told.build().toByteString()).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a worker's own note cannot be read", e);
    }
  }
}
