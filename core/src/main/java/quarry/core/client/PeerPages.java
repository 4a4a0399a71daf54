package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.wire.ClientReply.Peers;
import quarry.wire.ClientRequest.ListPeers;
import quarry.wire.PeerListing;

/** Gathers the live peers, page by page. */
final class PeerPages {
  /** Enough for 2 million peers. A gateway that leads on and on is left after this. */
  private static final int MAX_PAGES = 5000;

  private final BiConsumer<ListPeers, Consumer<Answer<Peers>>> ask;
  private final Consumer<Answer<List<PeerListing>>> done;
  private final Map<ByteString, PeerListing> peers = new LinkedHashMap<>();
  private int pages;

  PeerPages(
      BiConsumer<ListPeers, Consumer<Answer<Peers>>> ask,
      Consumer<Answer<List<PeerListing>>> done) {
    this.ask = ask;
    this.done = done;
  }

  void begin() {
    request(ListPeers.getDefaultInstance());
  }

  private void request(ListPeers page) {
    ask.accept(page, answer -> answer.then(done, this::take));
  }

  private void take(Peers page) {
    page.getListingsList().forEach(peer -> peers.put(peer.getPeerKey(), peer));
    if (!page.hasNext()) {
      done.accept(new Answer.Got<>(List.copyOf(peers.values())));
    } else if (++pages > MAX_PAGES) {
      done.accept(new Answer.Unknown<>("the list of peers has no end"));
    } else {
      request(ListPeers.newBuilder().setFrom(page.getNext()).build());
    }
  }
}
