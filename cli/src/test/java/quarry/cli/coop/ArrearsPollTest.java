package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.cli.coop.ArrearsPoll.Keeper;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.wire.ClientReply.Arrears;
import quarry.wire.PeerListing;

/** Peers go by their numbers. The profile knows one contact, which is off. */
class ArrearsPollTest {
  private final List<PeerListing> listed = new ArrayList<>();
  private final Set<Long> behind = new HashSet<>();
  private final Set<Long> silent = new HashSet<>();
  private final List<Integer> asked = new ArrayList<>();
  private final ArrearsPoll poll =
      new ArrearsPoll(
          () -> ArrearsPoll.keepersAmong(List.of(Contact.parse("127.0.0.1:9999")), listed),
          this::answers);

  @Test
  void aHolderThatTheProfileDoesNotKnowIsWaitedFor() throws IOException {
    IntStream.rangeClosed(1, 2 * ArrearsPoll.MAX_ASKED)
        .forEach(number -> listed.add(peer(number).setAlwaysOn(number == 1_900).build()));
    behind.add(1_900L);
    assertThat(List.of(poll.isSettled(), poll.isSettled())).containsOnly(false);
    behind.clear();
    assertThat(poll.isSettled()).isTrue();
    assertThat(asked).containsExactly(ArrearsPoll.MAX_ASKED + 1, 1, 1, ArrearsPoll.MAX_ASKED + 1);
  }

  @Test
  void soIsOneThatHasNoAddress() throws IOException {
    listed.add(peer(1).clearAddress().build());
    behind.add(1L);
    assertThat(poll.isSettled()).isFalse();
  }

  @Test
  void andOneThatIsNotSteadyWhereFewAre() throws IOException {
    listed.addAll(List.of(peer(1).setSteady(false).build(), peer(2).build()));
    behind.add(1L);
    assertThat(poll.isSettled()).isFalse();
  }

  @Test
  void aSilentPeerCountsUntilItAnswersOrIsFoundGone() throws IOException {
    listed.addAll(List.of(peer(1).build(), peer(2).build()));
    silent.addAll(List.of(1L, 2L));
    assertThat(poll.isSettled()).isFalse();
    silent.remove(1L);
    assertThat(poll.isSettled()).isFalse();
    listed.removeLast();
    assertThat(poll.isSettled()).isTrue();
  }

  @Test
  void oneThatWasBehindCountsUntilItSaysOtherwise() throws IOException {
    listed.add(peer(1).build());
    behind.add(1L);
    assertThat(poll.isSettled()).isFalse();
    silent.add(1L);
    listed.clear();
    assertThat(poll.isSettled()).isFalse();
    silent.clear();
    behind.clear();
    assertThat(poll.isSettled()).isTrue();
  }

  private static PeerListing.Builder peer(int number) {
    return PeerListing.newBuilder()
        .setPeerKey(new Hash(number, 0, 0, 0).bytes())
        .setAddress("127.0.0.1:" + number)
        .setSteady(true);
  }

  private Map<Keeper, Arrears> answers(List<Keeper> peers) {
    asked.add(peers.size());
    Map<Keeper, Arrears> answers = new HashMap<>();
    for (Keeper peer : peers) {
      if (peer.listed() != null && !silent.contains(peer.listed().key().a())) {
        int copies = behind.contains(peer.listed().key().a()) ? 1 : 0;
        answers.put(peer, Arrears.newBuilder().setCopies(copies).build());
      }
    }
    return answers;
  }
}
