package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobData;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;

/** Gives a ticket's bytes to the protocol that sends them. */
record TicketData(Ticket ticket, List<ByteString> relatedJobs, InputPacker.Progress progress)
    implements JobData {
  @Override
  public @Nullable ByteString chunk(Hash hash) {
    ByteString code = ticket.chunks().get(hash);
    try {
      return code != null ? code : ticket.inputs().readLocal(hash.bytes());
    } catch (UncheckedIOException fileIsGone) {
      return null;
    }
  }

  @Override
  public void placed(long bytes) {
    progress.at(bytes, ticket.inputs().tree().getBytes());
  }
}
