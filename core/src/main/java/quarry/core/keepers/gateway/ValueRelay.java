package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.transfer.Fetch;
import quarry.core.transfer.Transfers;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Gets parts of values from their holders and checks them, in memory, so that it needs no room. */
final class ValueRelay {
  private static final int MAX_INDEXES = 64;

  private record Request(
      Hash job, Part part, List<PeerId> holders, Consumer<@Nullable ByteString> done) {}

  /** The requests for one payload. Those that come during a download wait for the next. */
  private static final class Waiting {
    final List<Request> requests = new ArrayList<>();
    ByteString index = ByteString.EMPTY;
    @Nullable Fetch download;
  }

  private final KeeperContext keeperContext;
  private final Transfers transfers;
  private final Map<Payload, Waiting> fetches = new LinkedHashMap<>();
  private final Lru<Payload, ByteString> indexes = new Lru<>(MAX_INDEXES);

  ValueRelay(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
    transfers =
        new Transfers(
            keeperContext.env(),
            keeperContext.members(),
            new Passing(),
            message ->
                Message.newBuilder()
                    .setKeepers(KeepersMessage.newBuilder().setValueParts(message))
                    .build());
  }

  /** Calls back once, later, with null if no holder serves it. Returns a way to call it off. */
  Runnable get(Hash job, Part part, List<PeerId> holders, Consumer<@Nullable ByteString> done) {
    Payload whole = part.getWhole();
    Waiting fetch = fetches.computeIfAbsent(whole, _ -> new Waiting());
    Request request = new Request(job, part, holders, done);
    fetch.requests.add(request);
    if (fetch.requests.size() == 1) {
      proceedSoon(whole, fetch);
    }
    return () -> fetch.requests.remove(request);
  }

  void addSource(Hash job, PeerId holder) {
    for (Waiting fetch : List.copyOf(fetches.values())) {
      if (fetch.download != null && fetch.requests.stream().anyMatch(it -> it.job().equals(job))) {
        fetch.download.addSources(List.of(holder));
      }
    }
  }

  void receive(Identity from, TransferMessage message) {
    transfers.receive(from, message);
  }

  void unreachable(PeerId peer) {
    transfers.unreachable(peer);
  }

  private void proceedSoon(Payload whole, Waiting fetch) {
    keeperContext.env().clock().after(0, () -> proceed(whole, fetch));
  }

  private void proceed(Payload whole, Waiting fetch) {
    if (fetch.download != null) {
      return;
    }
    fetch.index = indexes.getOrDefault(whole, fetch.index);
    if (!fetch.index.isEmpty()) {
      deliver(fetch, Parts.of(whole, Parts.INDEX), fetch.index);
    }
    List<Request> batch = List.copyOf(fetch.requests);
    if (batch.isEmpty()) {
      fetches.remove(whole, fetch);
      return;
    }
    Stream<Part> index =
        Parts.count(whole) > 1 ? Stream.of(Parts.of(whole, Parts.INDEX)) : Stream.empty();
    List<Part> parts = Stream.concat(index, batch.stream().map(Request::part)).distinct().toList();
    Fetch download =
        transfers.fetchValue(
            whole,
            parts,
            false,
            _ -> {
              fetch.download = null;
              batch.forEach(request -> answer(fetch, request, null));
              proceedSoon(whole, fetch);
            });
    fetch.download = download;
    download.addSources(batch.stream().flatMap(it -> it.holders().stream()).distinct().toList());
  }

  private static void deliver(Waiting fetch, Part part, ByteString bytes) {
    for (Request request : List.copyOf(fetch.requests)) {
      if (request.part().equals(part)) {
        answer(fetch, request, bytes);
      }
    }
  }

  private static void answer(Waiting fetch, Request request, @Nullable ByteString bytes) {
    if (fetch.requests.remove(request)) {
      request.done().accept(bytes);
    }
  }

  /** What transfers see: this peer's disk to serve from, and nowhere to put what comes. */
  private final class Passing implements quarry.core.transfer.PartStore {
    @Override
    public boolean has(Part part) {
      Waiting fetch = fetches.get(part.getWhole());
      return fetch == null
          ? keeperContext.payloads().has(part)
          : part.getNumber() == Parts.INDEX && !fetch.index.isEmpty();
    }

    @Override
    public void read(Part part, Consumer<@Nullable ByteString> done) {
      Waiting fetch = fetches.get(part.getWhole());
      if (fetch == null) {
        keeperContext.env().payloadDisk().read(part, done);
      } else {
        done.accept(fetch.index);
      }
    }

    @Override
    public void write(Part part, ByteString bytes, Consumer<Written> done) {
      keeperContext
          .env()
          .clock()
          .after(0, () -> done.accept(take(part, bytes) ? Written.STORED : Written.FALSE));
    }

    private boolean take(Part part, ByteString bytes) {
      Waiting fetch = fetches.get(part.getWhole());
      if (fetch == null) {
        return true;
      }
      if (!Parts.matches(part, bytes.asReadOnlyByteBuffer(), fetch.index)) {
        return false;
      }
      if (part.getNumber() == Parts.INDEX) {
        fetch.index = bytes;
        indexes.put(part.getWhole(), bytes);
      }
      deliver(fetch, part, bytes);
      return true;
    }
  }
}
