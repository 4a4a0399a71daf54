package quarry.core.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Message;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Moves bytes that are named by hash between one store and its like on other peers. */
public final class Transfers {
  private static final int REMEMBERED_SOURCES = 256;
  private static final long STUCK_MS = 1_000;

  private record Receipt(PeerId to, int serial) {}

  final Env env;
  final PartStore store;
  final Downlink downlink;

  private final Function<TransferMessage, Message> envelope;
  private final Members members;
  private final Uploads uploads;
  private final Map<Payload, Download> downloads = new LinkedHashMap<>();
  private final Lru<PeerId, SourceReputation> standings = new Lru<>(REMEMBERED_SOURCES);

  /** While an answer is handled: its receipt, which the next request to its sender takes along. */
  private @Nullable Receipt owed;

  public Transfers(
      Env env, Members members, PartStore store, Function<TransferMessage, Message> envelope) {
    this.env = env;
    this.members = members;
    this.store = store;
    this.envelope = envelope;
    downlink = new Downlink(env.network());
    uploads = new Uploads(this, env, store);
    env.monitor().watchInvariants(this::checkInvariants);
  }

  /**
   * Prepares to get those of a value's parts that the store lacks. A part has one fetch at a time.
   *
   * @param isSpare whether it only makes one more copy of what others keep
   */
  public Fetch fetchValue(
      Payload value, List<Part> parts, boolean isSpare, Consumer<Fetch.End> done) {
    return fetch(value, RetryPolicy.VALUES, parts, isSpare, done);
  }

  /** The same for a file, whose crowd has a name. That of a job is for all its files. */
  public Fetch fetchFile(Hash crowd, List<Part> parts, boolean isSpare, Consumer<Fetch.End> done) {
    return fetch(topicOf(crowd), RetryPolicy.FILES, parts, isSpare, done);
  }

  /** A wait for room, or for bytes that arrive slowly, does not count. */
  public boolean areFilesStuck(Hash crowd) {
    Download download = downloads.get(topicOf(crowd));
    return download != null && download.failingMs() >= STUCK_MS;
  }

  private static Payload topicOf(Hash crowd) {
    return Payload.newBuilder().setHash(crowd.bytes()).build();
  }

  private Fetch fetch(
      Payload topic,
      RetryPolicy retryPolicy,
      List<Part> parts,
      boolean isSpare,
      Consumer<Fetch.End> done) {
    Download download =
        downloads.computeIfAbsent(topic, _ -> new Download(this, retryPolicy, topic, isSpare));
    return new Fetch(download, parts, done, env.clock().nowMs());
  }

  public void receive(Identity from, TransferMessage message) {
    if (message.getReceipt() != 0) {
      uploads.receipt(from.peer(), message.getReceipt());
    }
    if (message.hasWant()) {
      receive(from, message.getWant());
    } else if (message.hasAnswer()) {
      receive(from, message.getAnswer());
    } else if (message.getReceipt() == 0) {
      env.monitor().count("payloads_messages_unknown", 1);
    }
  }

  private void receive(Identity from, TransferMessage.Want want) {
    Payload topic = want.hasTopic() ? want.getTopic() : want.getPart().getWhole();
    Malformed.unless(topic.getHash().size() <= Hash.BYTES, "a topic is too long");
    uploads.receive(from, topic, want);
    Download download = downloads.get(topic);
    if (download != null) {
      Distance direct = Distance.between(from, env.self());
      download.meet(
          from.peer(),
          (want.getHidden() && isHidden()) ? Distance.RELAYED : direct,
          want.getImports());
    }
  }

  private void receive(Identity from, TransferMessage.Answer answer) {
    Malformed.unless(answer.getOthersCount() <= Swarm.MAX_NAMED, "too many sources named");
    Malformed.unless(answer.getNews().getPartsCount() <= Download.MAX_NEWS, "too many parts named");
    Malformed.unless(answer.getData().size() <= answer.getPart().getSize(), "a part is too long");
    owed = answer.getSerial() == 0 ? null : new Receipt(from.peer(), answer.getSerial());
    Download download =
        downloads.get(answer.hasTopic() ? answer.getTopic() : answer.getPart().getWhole());
    if (download != null) {
      download.receive(from, answer);
    }
    if (owed != null) {
      send(from.peer(), TransferMessage.newBuilder());
    }
  }

  /** Throws if the windows have lost count. */
  private void checkInvariants() {
    long bytes = downloads.values().stream().mapToLong(Download::bytesUnderWay).sum();
    if (bytes != downlink.small.usedBytes + downlink.large.usedBytes) {
      throw new IllegalStateException("the windows do not count what is under way");
    }
  }

  public void unreachable(PeerId peer) {
    List.copyOf(downloads.values()).forEach(download -> download.unreachable(peer));
  }

  Window total(boolean small) {
    return small ? downlink.small : downlink.large;
  }

  @Nullable Download find(Payload topic) {
    return downloads.get(topic);
  }

  Distance distanceTo(PeerId peer, Distance guess) {
    return Distance.to(peer, guess, env.self(), members);
  }

  boolean isHidden() {
    Member self = members.find(env.self().peer());
    return self != null && self.presence().address().isEmpty();
  }

  SourceReputation standingOf(PeerId peer) {
    return standings.computeIfAbsent(peer, _ -> new SourceReputation());
  }

  void send(PeerId to, TransferMessage.Builder message) {
    if (owed != null && owed.to.equals(to)) {
      message.setReceipt(owed.serial);
      owed = null;
    }
    env.network().send(to, envelope.apply(message.build()));
  }

  void stored(Payload topic, Part part) {
    env.monitor().count("payloads_bytes_fetched", part.getSize());
    uploads.answerPolls(topic);
  }

  void falsified(PeerId by, Part part) {
    env.monitor()
        .event(
            "payloads_false_chunks",
            by + " sent a false chunk of " + Hash.from(part.getWhole().getHash()));
  }

  void ended(Payload topic, Download download) {
    if (downloads.remove(topic, download)) {
      uploads.answerPolls(topic);
    }
  }
}
