package quarry.core.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.facts.Conviction;
import quarry.core.identity.Trust;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.ClientReply;

/** Keeps the grid's last warning about a result, for when its end is shown from memory. */
record SeenConvictions(ProfileMemory profileMemory, Trust trust, Clock clock) {
  void note(JobStatus status, Runnable then) {
    if (status.convicted().isEmpty()) {
      then.run();
      return;
    }
    Hash key = keyOf(status.chain().id());
    ByteString proofs =
        ClientReply.Lies.newBuilder()
            .addAllProofs(status.convicted().stream().map(Conviction::proof).toList())
            .build()
            .toByteString();
    profileMemory.read(
        key,
        read -> {
          if (read instanceof Answer.Got<ByteString>(ByteString stored) && !stored.equals(proofs)) {
            profileMemory.compareAndSet(key, stored, proofs, _ -> then.run());
          } else {
            then.run();
          }
        });
  }

  void recall(Hash id, Consumer<List<Conviction>> done) {
    profileMemory.read(
        keyOf(id),
        read ->
            done.accept(
                read instanceof Answer.Got<ByteString>(ByteString stored)
                    ? decode(stored)
                    : List.of()));
  }

  private List<Conviction> decode(ByteString stored) {
    try {
      return Incoming.parseAsClient(ClientReply.Lies.parser(), stored).getProofsList().stream()
          .map(it -> Conviction.verify(it, trust))
          .filter(it -> it.untilMs() > clock.wallMs())
          .toList();
    } catch (InvalidProtocolBufferException | Malformed damaged) {
      return List.of();
    }
  }

  private static Hash keyOf(Hash id) {
    return Hasher.of("convicted 1").add(id.bytes()).hash();
  }
}
