package quarry.cli.coop;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.wire.Charter;
import quarry.wire.ClientReply.Arrears;
import quarry.wire.PeerListing;

/** Each look at the grid takes 20 made-up seconds. */
class RevocationTurnTest {
  private static final Duration LOOK = Duration.ofSeconds(20);

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private int looks;

  @Test
  void theFirstGoesAtOnceAndTheNextWhenAllSeatsAreFilled() throws Exception {
    assertThat(looksBeforeRevoking(_ -> 9)).isZero();
    assertThat(looksBeforeRevoking(look -> 9 - look)).isEqualTo(9);
    assertThat(notes).noneMatch(note -> note.contains("Warning"));
  }

  @Test
  void aSlowCopyIsWaitedForAndALiarOnlyForTenMinutes() throws Exception {
    looksBeforeRevoking(_ -> 0);
    assertThat(looksBeforeRevoking(look -> look < 12 ? 1 : 0)).isEqualTo(12);
    assertThat(looksBeforeRevoking(_ -> 1)).isEqualTo(RevocationTurn.LONGEST_WAIT.dividedBy(LOOK));
    assertThat(notes.getLast()).contains("Warning");
  }

  @Test
  void aHolderThatTheProfileDoesNotKnowIsWaitedFor() throws Exception {
    List<PeerListing> listed =
        IntStream.rangeClosed(1, 2 * ArrearsPoll.MAX_ASKED)
            .mapToObj(port ->
                PeerListing.newBuilder()
                    .setPeerKey(new Hash(port, 0, 0, 0).bytes())
                    .setAddress(port == 1 ? "" : "127.0.0.1:" + port)
                    .setSteady(true)
                    .setAlwaysOn(port == 1_900)
                    .build())
            .toList();
    List<Integer> asked = new ArrayList<>();
    ArrearsPoll poll =
        new ArrearsPoll(
            () -> ArrearsPoll.keepersAmong(List.of(Contact.parse("127.0.0.1:9999")), listed),
            peers -> {
              asked.add(peers.size());
              return peers.stream()
                  .filter(it -> it.address().port() == 1_900 && ++looks < 3)
                  .collect(toMap(it -> it, _ -> Arrears.newBuilder().setCopies(1).build()));
            });

    assertThat(List.of(poll.arrears(), poll.arrears(), poll.arrears()))
        .extracting(Arrears::getCopies)
        .containsExactly(1L, 1L, 0L);
    assertThat(asked).containsExactly(0, ArrearsPoll.MAX_ASKED, 1, 1, ArrearsPoll.MAX_ASKED);
  }

  private int looksBeforeRevoking(IntUnaryOperator seatsAtLook) throws Exception {
    looks = 0;
    RevocationTurn.Grid grid =
        () -> {
          now = now.plus(LOOK);
          return Arrears.newBuilder().setSeats(seatsAtLook.applyAsInt(++looks)).build();
        };
    new RevocationTurn(folder, grid, () -> now, notes::add).take(Charter::getDefaultInstance);
    return looks;
  }
}
