package quarry.core.keepers.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.core.kernel.Repeater;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.Piece;
import quarry.model.inputs.InputIndex;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.SegmentMessage;

/** Serves clients' requests that carry or ask for a job's inputs. */
final class InputUploads {
  private static final long TICK_MS = 250;

  /** A client with nothing to send is answered by then, so it sees that the gateway lives. */
  private static final long POLL_MS = 1_000;

  /** An upload that is over lasts no longer, however often it is asked: a new one finds losses. */
  private static final long IDLE_MS = 30_000;

  private static final int MAX_UPLOADS_PER_OWNER = 256;
  private static final int MAX_SEGMENTS_HELD = 32;

  private record Waiter(GatewayRequest call, Runnable placed) {}

  private final class Open {
    final InputUpload upload;
    final List<Waiter> waiters = new ArrayList<>();
    long dropAtMs = keeperContext.nowMs() + IDLE_MS;

    Open(Chain chain) {
      upload =
          new InputUpload(
              keeperContext, chain, InputUploads.this::hasRoom, () -> answer(chain.id()));
    }
  }

  private final KeeperContext keeperContext;
  private final PartialChunks partialChunks;
  private final KeeperSearch fetcher;
  private final Map<Hash, Open> uploads = new LinkedHashMap<>();
  private final Repeater ticks;

  InputUploads(KeeperContext keeperContext, PartialChunks partialChunks, KeeperSearch fetcher) {
    this.fetcher = fetcher;
    this.keeperContext = keeperContext;
    ticks =
        new Repeater(
            keeperContext.env().clock(), () -> TICK_MS, () -> !uploads.isEmpty(), this::tick);
    this.partialChunks = partialChunks;
  }

  /** Stores the chunks, and then either asks the client for more or runs {@code placed}. */
  void save(
      Chain chain,
      List<ClientRequest.InputChunk> chunks,
      List<ByteString> relatedJobs,
      GatewayRequest call,
      Runnable placed) {
    OwnerId owner = chain.job().owner();
    if (!uploads.containsKey(chain.id()) && !makeRoomFor(owner)) {
      call.busy(Busy.Cause.OVERLOAD, "you have too many uploads at this peer");
      return;
    }
    Open open = uploads.computeIfAbsent(chain.id(), _ -> new Open(chain));
    open.upload.lookNear(relatedJobs);
    if (!open.upload.isOver()) {
      open.dropAtMs = keeperContext.nowMs() + IDLE_MS;
    }
    ticks.keepGoing();
    int[] writing = {chunks.size() + 1};
    Consumer<PayloadDisk.Written> written =
        result -> {
          switch (result) {
            case FULL -> call.busy(Busy.Cause.DISK_FULL, Gateway.OWN_DISK_FULL);
            case FALSE -> refuse(call, "an input has changed since the job was signed");
            case STORED -> {
              if (--writing[0] == 0) {
                await(open, new Waiter(call, placed));
              }
            }
          }
        };
    for (ClientRequest.InputChunk chunk : chunks) {
      Payload.Builder name = Payload.newBuilder().setHash(chunk.getHash());
      keeperContext.env().monitor().count("keepers_input_bytes_uploaded", chunk.getData().size());
      keeperContext
          .payloads()
          .put(chain.id(), name.setSize(chunk.getData().size()).build(), chunk.getData(), written);
    }
    written.accept(PayloadDisk.Written.STORED);
  }

  boolean has(Hash job) {
    return uploads.containsKey(job);
  }

  void receive(PeerId from, SegmentMessage message) {
    Open open = uploads.get(Hash.from(message.getJobId()));
    if (open != null) {
      open.upload.receive(from, message);
    }
  }

  /** Gives a client a part of a job's inputs, for a replay. */
  void serve(ClientRequest.GetPart request, GatewayRequest call) {
    Part part = request.getPart();
    Malformed.unless(
        Parts.isSound(part) && part.getWhole().getSize() <= Piece.MAX_BYTES, "no such part");
    Consumer<@Nullable ByteString> give =
        bytes -> {
          if (bytes == null) {
            call.busy(Busy.Cause.TOO_FEW_PEERS, "no peer has that part of the job's inputs");
          } else {
            call.answer(ClientReply.newBuilder().setChunk(bytes));
          }
        };
    Payloads.Hold hold =
        fetcher.fetch(
            Hash.from(request.getJobId()),
            List.of(part.getWhole()),
            List.of(),
            _ -> keeperContext.env().payloadDisk().read(part, give));
    call.whenAnswered(hold::release);
    call.after(CommitteeQuery.LONGEST_MS, () -> give.accept(null));
  }

  private void await(Open open, Waiter waiter) {
    open.waiters.add(waiter);
    waiter
        .call()
        .after(
            POLL_MS,
            () -> {
              if (open.waiters.remove(waiter)) {
                askFor(open.upload, List.of(), waiter.call());
              }
            });
    open.upload.advance();
  }

  private void answer(Hash id) {
    Open open = uploads.get(id);
    if (open == null || open.waiters.isEmpty()) {
      return;
    }
    InputUpload upload = open.upload;
    String failure = upload.failure();
    boolean isOver = upload.isOver();
    List<Payload> wanted = upload.wanted();
    if (failure == null && !isOver && wanted.isEmpty()) {
      return;
    }
    List<Waiter> waiters = List.copyOf(open.waiters);
    open.waiters.clear();
    if (failure != null || (isOver && !upload.isComplete())) {
      drop(id);
    }
    for (Waiter waiter : waiters) {
      if (failure != null) {
        refuse(waiter.call(), failure);
      } else if (isOver) {
        waiter.placed().run();
      } else {
        askFor(upload, wanted, waiter.call());
      }
    }
  }

  private void askFor(InputUpload upload, List<Payload> wanted, GatewayRequest call) {
    ClientReply.Missing.Builder missing =
        ClientReply.Missing.newBuilder()
            .setPlacedInputBytes(upload.placedBytes())
            .setCutOff(upload.isCutOff());
    wanted.forEach(chunk -> missing.addChunkHashes(chunk.getHash()));
    if (!wanted.isEmpty()) {
      missing.setHeldBytes(partialChunks.held(upload.chain.id(), missing.getChunkHashes(0)).size());
    }
    call.answer(ClientReply.newBuilder().setMissing(missing));
  }

  private static void refuse(GatewayRequest call, String reason) {
    call.answer(ClientReply.newBuilder().setRefused(reason));
  }

  private boolean makeRoomFor(OwnerId owner) {
    List<InputUpload> own =
        uploads.values().stream()
            .map(open -> open.upload)
            .filter(upload -> upload.chain.job().owner().equals(owner))
            .toList();
    if (own.size() < MAX_UPLOADS_PER_OWNER) {
      return true;
    }
    Optional<InputUpload> oldest = own.stream().filter(InputUpload::isOver).findFirst();
    oldest.ifPresent(upload -> drop(upload.chain.id()));
    return oldest.isPresent();
  }

  private boolean hasRoom() {
    long most = keeperContext.env().payloadDisk().roomBytes() / 8 / InputIndex.SEGMENT_BYTES;
    return uploads.values().stream().mapToInt(open -> open.upload.segmentsHeld()).sum()
        < Math.min(most, MAX_SEGMENTS_HELD);
  }

  private void drop(Hash id) {
    requireNonNull(uploads.remove(id)).upload.close();
  }

  private void tick() {
    for (Open open : List.copyOf(uploads.values())) {
      if (keeperContext.nowMs() >= open.dropAtMs) {
        drop(open.upload.chain.id());
      } else {
        keeperContext.env().monitor().guard(open.upload::advance);
      }
    }
  }
}
