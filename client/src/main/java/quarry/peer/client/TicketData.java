package quarry.peer.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobData;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;

/** Gives a ticket's bytes to the protocol that sends them. */
final class TicketData implements JobData {
  /** The latest report of progress, for the thread that submits. */
  final BlockingQueue<Runnable> reports = new LinkedBlockingQueue<>();

  private final Ticket ticket;
  private final List<ByteString> relatedJobs;
  private final InputPacker.Progress progress;
  private final Map<ByteString, ByteString> sources = new HashMap<>();
  private @Nullable String loss;
  private boolean isAbandoned;

  TicketData(Ticket ticket, List<ByteString> relatedJobs, InputPacker.Progress progress) {
    this.ticket = ticket;
    this.relatedJobs = relatedJobs;
    this.progress = progress;
    ticket
        .inputs()
        .local()
        .getSourcesList()
        .forEach(it -> sources.put(it.getChunkHash(), it.getJob()));
  }

  /** Gives no more bytes, which ends an upload that nobody waits for. */
  void abandon() {
    isAbandoned = true;
  }

  @Override
  public @Nullable ByteString chunk(Hash hash) {
    if (isAbandoned) {
      loss = "the upload was given up";
      return null;
    }
    ByteString code = ticket.chunks().get(hash);
    try {
      return code != null ? code : ticket.inputs().readLocal(hash.bytes());
    } catch (UncheckedIOException e) {
      loss =
          e.getCause() instanceof FileSystemException unreadable
              ? "the input " + unreadable.getFile() + " can no longer be read"
              : requireNonNull(e.getCause()).getMessage();
      return null;
    }
  }

  @Override
  public @Nullable String loss() {
    return loss;
  }

  @Override
  public List<ByteString> relatedJobs() {
    return relatedJobs;
  }

  @Override
  public @Nullable ByteString sourceOf(Hash chunk) {
    return sources.get(chunk.bytes());
  }

  @Override
  public void placed(long bytes) {
    reports.clear();
    reports.add(() -> progress.at(bytes, ticket.inputs().tree().getBytes()));
  }
}
