package quarry.core.keepers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Parts;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Part;
import quarry.wire.Payload;

/** A gateway's way to give a client a value: it fetches it, and passes each part on as it comes. */
final class Courier {
  private static final int MAX_FETCHES = 256;
  private static final long POLL_MS = 10;

  private final Context context;
  private final Map<Payload, Payloads.Hold> fetches = new HashMap<>();

  Courier(Context context) {
    this.context = context;
  }

  void serve(ClientRequest.GetPart request, Call call) {
    Hash id = Hash.from(request.getJobId());
    Part part = request.getPart();
    Malformed.unless(Parts.isSound(part), "no value has such a part");
    Payload whole = part.getWhole();
    if (!context.payloads().has(part) && !fetches.containsKey(whole)) {
      if (fetches.size() >= MAX_FETCHES) {
        call.busy(Busy.Cause.OVERLOAD, "this peer is fetching too many values");
        return;
      }
      List<PeerId> holders =
          Context.peers(context.closest(id.a(), Shape.of(context.charter(), 0).size()));
      fetches.put(
          whole,
          context
              .payloads()
              .fetch(
                  id,
                  List.of(whole),
                  context.sources(context.self(), holders),
                  _ -> requireNonNull(fetches.remove(whole)).release()));
    }
    call.after(Inquiry.LONGEST_MS, () -> call.busy(Busy.Cause.OVERLOAD, "the value is on its way"));
    answerWhenHere(part, call);
  }

  private void answerWhenHere(Part part, Call call) {
    if (context.payloads().has(part)) {
      context.env().payloadDisk().read(part, bytes -> answer(bytes, call));
    } else if (fetches.containsKey(part.getWhole())) {
      call.after(POLL_MS, () -> answerWhenHere(part, call));
    } else {
      answer(null, call);
    }
  }

  private static void answer(@Nullable ByteString bytes, Call call) {
    if (bytes == null) {
      call.busy(
          Busy.Cause.TOO_FEW_PEERS,
          "no peer in reach serves the value, or this one has no room for it");
    } else {
      call.answer(ClientReply.newBuilder().setChunk(bytes));
    }
  }
}
