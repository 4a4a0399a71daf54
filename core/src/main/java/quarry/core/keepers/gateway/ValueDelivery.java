package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.ValuePins;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.KeepersMessage;
import quarry.wire.Part;
import quarry.wire.TransferMessage;

/** A gateway's way to give a client a value: from its own disk, or from whoever keeps it. */
public final class ValueDelivery {
  private static final int MAX_SEARCHES = 256;
  private static final int MAX_NAMED_HOLDERS = 16;
  private static final long WIDEN_MS = 300;
  private static final long SEARCH_MS = 2_000;
  private static final long POLL_MS = 10;

  /** Who keeps one job's value. */
  private static final class Search {
    final Set<PeerId> asked = new HashSet<>();
    final List<PeerId> holders = new ArrayList<>();
    boolean over;
  }

  private final KeeperContext keeperContext;
  private final ValuePins valuePins;
  private final ValueRelay valueRelay;
  private final Lru<Hash, Search> searches = new Lru<>(MAX_SEARCHES);

  public ValueDelivery(KeeperContext keeperContext, ValuePins valuePins) {
    this.keeperContext = keeperContext;
    this.valuePins = valuePins;
    valueRelay = new ValueRelay(keeperContext);
  }

  void serve(ClientRequest.GetPart request, GatewayRequest gatewayRequest) {
    Hash id = Hash.from(request.getJobId());
    Part part = request.getPart();
    Malformed.unless(Parts.isSound(part), "no value has such a part");
    gatewayRequest.after(
        CommitteeQuery.LONGEST_MS,
        () -> gatewayRequest.busy(Busy.Cause.OVERLOAD, "the value is on its way"));
    if (request.getHoldersCount() > 0 && !keeperContext.payloads().has(part)) {
      List<PeerId> holders =
          request.getHoldersList().stream()
              .limit(MAX_NAMED_HOLDERS)
              .map(PeerId::from)
              .filter(peer -> !peer.equals(keeperContext.self()))
              .toList();
      gatewayRequest.whenAnswered(
          valueRelay.get(id, part, holders, bytes -> answer(bytes, gatewayRequest)));
      return;
    } else if (!keeperContext.payloads().has(part)) {
      fetch(id, search(id), part, gatewayRequest);
      return;
    }
    keeperContext
        .env()
        .payloadDisk()
        .read(
            part,
            bytes -> {
              if (bytes == null) {
                fetch(id, search(id), part, gatewayRequest);
              } else {
                answer(bytes, gatewayRequest);
              }
            });
  }

  public void sought(PeerId gateway, Hash id) {
    if (valuePins.keeps(id)) {
      keeperContext.send(gateway, KeepersMessage.newBuilder().setValueHeld(id.bytes()));
    }
  }

  /** These peers have the value, although they may no longer be close to the job. */
  void expect(Hash id, List<PeerId> holders) {
    for (PeerId holder : holders) {
      if (!holder.equals(keeperContext.self())) {
        search(id).asked.add(holder);
        held(holder, id);
      }
    }
  }

  public void held(PeerId holder, Hash id) {
    Search search = searches.get(id);
    if (search != null && search.asked.contains(holder) && !search.holders.contains(holder)) {
      search.holders.add(holder);
      valueRelay.addSource(id, holder);
    }
  }

  public void receive(Identity from, TransferMessage message) {
    valueRelay.receive(from, message);
  }

  public void unreachable(PeerId peer) {
    valueRelay.unreachable(peer);
  }

  private void fetch(Hash id, Search search, Part part, GatewayRequest gatewayRequest) {
    if (gatewayRequest.isAnswered()) {
      return;
    }
    if (search.holders.isEmpty() && !search.over) {
      gatewayRequest.after(POLL_MS, () -> fetch(id, search, part, gatewayRequest));
      return;
    }
    Runnable cancel =
        valueRelay.get(
            id,
            part,
            search.holders,
            bytes -> {
              if (bytes == null && search.over) {
                searches.remove(id, search);
              }
              answer(bytes, gatewayRequest);
            });
    gatewayRequest.whenAnswered(cancel);
  }

  private Search search(Hash id) {
    Search known = searches.get(id);
    if (known != null) {
      return known;
    }
    Search search = new Search();
    searches.put(id, search);
    ask(id, search, FaultTolerance.of(keeperContext.charter(), 0).size());
    keeperContext
        .env()
        .clock()
        .after(
            WIDEN_MS,
            () -> {
              if (search.holders.size() < keeperContext.survivors()) {
                ask(id, search, KeeperContext.REACH);
              }
            });
    keeperContext.env().clock().after(SEARCH_MS, () -> search.over = true);
    return search;
  }

  private void ask(Hash id, Search search, int count) {
    for (PeerId peer : KeeperContext.peers(keeperContext.closest(id.a(), count))) {
      if (!peer.equals(keeperContext.self()) && !search.holders.contains(peer)) {
        search.asked.add(peer);
        keeperContext.send(peer, KeepersMessage.newBuilder().setValueSought(id.bytes()));
      }
    }
  }

  private static void answer(@Nullable ByteString bytes, GatewayRequest gatewayRequest) {
    if (bytes == null) {
      gatewayRequest.busy(Busy.Cause.TOO_FEW_PEERS, "no peer in reach serves the value");
    } else {
      gatewayRequest.answer(ClientReply.newBuilder().setChunk(bytes));
    }
  }
}
