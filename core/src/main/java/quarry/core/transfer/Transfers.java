package quarry.core.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Message;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Moves bytes that are named by hash between one store and its like on other peers. */
public final class Transfers {
  /** Asked for or on their way to the disk, and so the most that downloads keep in memory. */
  private static final long SMALL_TOTAL_BYTES = 4 << 20;

  private static final long LARGE_TOTAL_BYTES = 8 << 20;
  private static final int REMEMBERED_SOURCES = 256;

  final Env env;
  final Terms terms;
  final Store store;
  final Downlink downlink;

  private final Function<TransferMessage, Message> envelope;
  private final Uploads uploads;
  private final Window smallTotal = new Window(SMALL_TOTAL_BYTES);
  private final Window largeTotal = new Window(LARGE_TOTAL_BYTES);
  private final Map<Payload, Download> downloads = new LinkedHashMap<>();
  private final Lru<PeerId, Standing> standings = new Lru<>(REMEMBERED_SOURCES);

  public Transfers(Env env, Terms terms, Store store, Function<TransferMessage, Message> envelope) {
    this.env = env;
    this.terms = terms;
    this.store = store;
    this.envelope = envelope;
    downlink = new Downlink(env.network());
    uploads = new Uploads(env, terms, store, this::send);
  }

  /** Prepares to get those parts that the store lacks. A whole has one download at a time. */
  public Download download(Payload whole, List<Part> parts, Consumer<Download.End> done) {
    return download(terms, whole, parts, done);
  }

  /** The same, with the tries and the patience of other terms. */
  public Download download(
      Terms patience, Payload whole, List<Part> parts, Consumer<Download.End> done) {
    Download download = new Download(this, patience, whole, parts, done);
    if (downloads.putIfAbsent(whole, download) != null) {
      throw new IllegalStateException("two downloads of one whole");
    }
    return download;
  }

  public void receive(Identity from, TransferMessage message) {
    switch (message.getKindCase()) {
      case WANT -> {
        Part part = message.getWant().getPart();
        Download download = downloads.get(part.getWhole());
        if (store.has(part) || (download != null && download.willSoonHave(part, from.peer()))) {
          uploads.serve(from, message.getWant());
        } else {
          uploads.decline(from, part, download != null);
        }
      }
      case ANSWER -> {
        TransferMessage.Answer answer = message.getAnswer();
        Malformed.unless(answer.getOthersCount() <= Crowd.MAX_NAMED, "too many sources named");
        Malformed.unless(
            answer.getData().size() <= answer.getPart().getSize(), "a part is too long");
        Download download = downloads.get(answer.getPart().getWhole());
        if (download != null) {
          download.receive(
              from.peer(), answer, answer.getOthersList().stream().map(PeerId::from).toList());
        }
      }
      case NEED, KIND_NOT_SET -> env.monitor().count(terms.name() + "_messages_unknown", 1);
    }
  }

  public void unreachable(PeerId peer) {
    List.copyOf(downloads.values()).forEach(download -> download.unreachable(peer));
  }

  Window total(boolean small) {
    return small ? smallTotal : largeTotal;
  }

  Standing standingOf(PeerId peer) {
    return standings.computeIfAbsent(peer, _ -> new Standing());
  }

  void send(PeerId to, TransferMessage.Builder message) {
    env.network().send(to, envelope.apply(message.build()));
  }

  void stored(Part part) {
    env.monitor().count(terms.name() + "_bytes_fetched", part.getSize());
    uploads.arrived(part);
  }

  void falsified(PeerId by, Part part) {
    env.monitor()
        .event(
            terms.name() + "_false_chunks",
            by + " sent a false chunk of " + Hash.from(part.getWhole().getHash()));
  }

  void ended(Payload whole) {
    downloads.remove(whole);
    uploads.noMoreOf(whole);
  }
}
