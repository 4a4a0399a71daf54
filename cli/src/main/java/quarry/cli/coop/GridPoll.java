package quarry.cli.coop;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.coop.ArrearsPoll.Keeper;
import quarry.core.identity.PeerId;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.net.ClientConnection.HeldCharters;
import quarry.wire.ClientReply;
import quarry.wire.ClientReply.Arrears;
import quarry.wire.ClientRequest;
import quarry.wire.PeerListing;

/** Asks many peers what they have, since any one may lag or lie. */
record GridPoll(GridOptions grid, Output output) {
  static final Duration ANSWER_TIME = Duration.ofSeconds(5);

  static final int PEERS_ASKED = 64;
  private static final int LISTS_ASKED = 16;
  private static final int ASKED_AT_ONCE = 64;
  private static final Duration CONFIRMING = Duration.ofSeconds(15);

  interface Question<P, T> {
    T ask(P peer) throws IOException;
  }

  List<Contact> known() throws IOException {
    return grid.gateways(output).stream().limit(PEERS_ASKED).toList();
  }

  Map<Contact, HeldCharters> chartersAt(List<Contact> peers) throws IOException {
    Profile profile = grid.profile(output);
    return ask(peers, peer -> ClientConnection.chartersAt(profile, peer, ANSWER_TIME));
  }

  boolean knowsMachine(ByteString key) throws IOException {
    return known().stream().anyMatch(it -> PeerId.from(key).equals(it.key()))
        || Stream.concat(online().stream(), away().stream())
            .anyMatch(it -> it.getPeerKey().equals(key));
  }

  ArrearsPoll arrears() {
    return new ArrearsPoll(this::keepers, this::arrearsOf);
  }

  /** What the grid would lose with some machines. */
  enum Loss {
    NONE,
    /** One keeps saying that a job or a result cannot do without it. */
    CLAIMED,
    /** One keeps saying that a job or a result would not outlast the promised crashes. */
    SCARCE,
    /** One cannot be asked, and more members are away than the grid is sure to make up for. */
    UNKNOWN
  }

  /**
   * After other holders restart, a peer claims a loss until they have confirmed their copies, which
   * takes seconds.
   *
   * @param key that of the machine or the member to revoke
   * @param owner the member's name, if all of their machines are meant
   */
  Loss lossWithout(ByteString key, String owner, Cooperative cooperative) throws IOException {
    Predicate<PeerListing> meant =
        it -> it.getPeerKey().equals(key) || it.getOwnerName().equals(owner);
    List<PeerListing> listed = online().stream().filter(meant).toList();
    List<Keeper> peers = listed.stream().map(ArrearsPoll::keeperOf).toList();
    // A peer that falls silent has not taken its word back.
    Map<Keeper, Arrears> said = new HashMap<>(arrearsOf(peers));
    Instant until = Instant.now().plus(CONFIRMING);
    while (said.values().stream().anyMatch(it -> it.getSole() != 0 || it.getScarce() != 0)) {
      if (Instant.now().isAfter(until)) {
        return said.values().stream().anyMatch(it -> it.getSole() != 0)
            ? Loss.CLAIMED
            : Loss.SCARCE;
      }
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      said.putAll(arrearsOf(peers));
    }
    List<PeerListing> absent = new ArrayList<>(away());
    listed.stream().filter(it -> !said.containsKey(ArrearsPoll.keeperOf(it))).forEach(absent::add);
    List<PeerListing> missed = absent.stream().filter(it -> !it.getGone()).toList();
    Witnesses witnesses = Witnesses.ask(this, cooperative, false);
    long away =
        missed.stream().map(PeerListing::getOwnerName).distinct().count() + witnesses.forgotten();
    int survived = cooperative.charter().getBody().getCrashedKeepers();
    boolean isAway =
        missed.stream().anyMatch(meant)
            || (witnesses.forgotten() > 0 && witnesses.unlistedMembers().contains(owner));
    return (isAway && away > survived)
            || (listed.isEmpty() && witnesses.mayHaveForgottenAnyKeeper(online().size()))
            || arrearsOf(keepers()).values().stream()
                .anyMatch(it -> it.getMissedList().contains(key))
        ? Loss.UNKNOWN
        : Loss.NONE;
  }

  List<PeerListing> away() throws IOException {
    return away(false);
  }

  /** Among the remembered are those that a blackout has taken off the lists, and some long gone. */
  List<PeerListing> away(boolean withRemembered) throws IOException {
    var which = ClientRequest.ListPeers.newBuilder().setAway(true).setRemembered(withRemembered);
    var request = ClientRequest.newBuilder().setListPeers(which);
    Question<Contact, ClientReply> question =
        peer -> {
          try (var connection = ClientConnection.open(grid.profile(output), peer, ANSWER_TIME)) {
            return connection.call(request.build(), ANSWER_TIME);
          }
        };
    return ask(known().stream().limit(LISTS_ASKED).toList(), question).values().stream()
        .flatMap(it -> it.getPeers().getListingsList().stream())
        .toList();
  }

  private List<Keeper> keepers() throws IOException {
    return ArrearsPoll.keepersAmong(grid.gateways(output), online());
  }

  List<PeerListing> online() throws IOException {
    try (GridClient client = grid.connect(output)) {
      return client.peers();
    } catch (GridException.NoAnswer e) {
      throw new Problem(Exit.NO_ANSWER, "nothing was changed: " + e.getMessage());
    }
  }

  /** Those that cannot be dialled from here are asked through a gateway. */
  private Map<Keeper, Arrears> arrearsOf(List<Keeper> peers) throws IOException {
    Profile profile = grid.profile(output);
    Map<Keeper, Arrears> answers =
        ask(
            peers.stream().filter(it -> it.contact() != null).toList(),
            it -> arrearsAt(profile, requireNonNull(it.contact())));
    List<Keeper> hidden =
        peers.stream().filter(it -> it.listed() != null && !answers.containsKey(it)).toList();
    if (!hidden.isEmpty()) {
      try (GridClient client = grid.connect(output)) {
        answers.putAll(ask(hidden, it -> client.arrears(requireNonNull(it.listed()))));
      }
    }
    return answers;
  }

  /** The peer gets this profile's charter before it answers. */
  static Arrears arrearsAt(Profile profile, Contact peer) throws IOException {
    var request =
        ClientRequest.newBuilder().setGetArrears(ClientRequest.GetArrears.getDefaultInstance());
    try (ClientConnection connection = ClientConnection.open(profile, peer, ANSWER_TIME)) {
      ClientReply reply = connection.call(request.build(), ANSWER_TIME);
      if (!reply.hasArrears()) {
        throw new IOException("the peer did not tell its arrears");
      }
      return reply.getArrears();
    }
  }

  /** The answers of those that have one. */
  static <P, T> Map<P, T> ask(List<P> peers, Question<P, T> question) {
    Map<P, T> answers = new LinkedHashMap<>();
    peers.stream()
        .gather(
            Gatherers.mapConcurrent(
                ASKED_AT_ONCE, peer -> answer(question, peer).map(it -> Map.entry(peer, it))))
        .flatMap(Optional::stream)
        .forEach(it -> answers.put(it.getKey(), it.getValue()));
    return answers;
  }

  static <P, T> Optional<T> answer(Question<P, T> question, P peer) {
    try {
      return Optional.of(question.ask(peer));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }
}
