package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Additions;
import quarry.core.identity.Certificates;
import quarry.core.identity.Charters;
import quarry.core.identity.Shares;
import quarry.core.identity.Signatures;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.wire.Charter;
import quarry.wire.CharterAdditions;

/** An old copy of the operator's folder undoes no count of shares, whatever its serial. */
class SharesTest {
  private static final Hash ADA = new Hash(1, 0, 0, 0);
  private static final Hash BOB = new Hash(2, 0, 0, 0);

  private final Ed25519Key root = Ed25519Key.generate();
  private final Charter.Body first = Certificates.newCharter(root.publicKey(), "Test").build();
  private long wallMs = 1000;

  @Test
  void eachResearchersLaterCountHoldsInAnyOrder() {
    Charter.Body shared = set(set(first, ADA, 5), BOB, 2);
    Charter.Body original = set(shared, ADA, 1);
    Charter.Body copy = set(set(set(shared, BOB, 3), BOB, 4), BOB, 7);
    for (List<Charter.Body> order : List.of(List.of(original, copy), List.of(copy, original))) {
      Trust trust = trustIn(order);
      assertThat(trust.sharesOf(ADA.a())).isOne();
      assertThat(trust.sharesOf(BOB.a())).isEqualTo(7);
      assertThat(order).allMatch(it -> Charters.covers(trust.inForce(), it));
    }
  }

  @Test
  void aClockThatWentBackStillChangesACount() {
    Charter.Body before = set(first, ADA, 5);
    wallMs = 0;
    assertThat(trustIn(List.of(before, set(before, ADA, 2))).sharesOf(ADA.a())).isEqualTo(2);
  }

  @Test
  void anyNumberOfChangesFitsTheCharterAndLeavesNoRival() {
    Charter.Body early = set(first, ADA, 5);
    Charter.Body late = set(early, ADA, 3);
    for (int i = 0; i < 1000; i++) {
      late = set(late, new Hash(10 + i, 0, 0, 0), 2);
    }
    Additions.CHARTER.check(late.getAdditions());
    Trust trust = trustIn(List.of(late, early));
    assertThat(trust.rivals()).isEmpty();
    assertThat(trust.sharesOf(ADA.a())).isEqualTo(3);
  }

  @Test
  void aRotationEndsADateThatAThiefHasSetFarAhead() {
    wallMs = Long.MAX_VALUE - 1;
    Charter.Body thiefs = set(first, ADA, 100);
    Charter.Body cleared = Charters.withFirstReleaseKey(thiefs, thiefs.getReleaseKey());
    wallMs = 5;
    assertThat(trustIn(List.of(cleared, set(cleared, ADA, 1))).sharesOf(ADA.a())).isOne();
  }

  @Test
  void theChangesStillFitAfterTheLastReleaseHasNamedAReleaseKey() {
    Charter.Body shared = set(first, ADA, 2);
    // 0.6.0 puts its one field after those that it does not know.
    var named = CharterAdditions.newBuilder().setReleaseKeyMs(++wallMs).build();
    Charter.Body late =
        shared.toBuilder().setAdditions(shared.getAdditions().concat(named.toByteString())).build();
    for (int i = 0; i < 50; i++) {
      late = set(late, new Hash(10 + i, 0, 0, 0), 2);
    }
    assertThat(late.getAdditions().size()).isLessThanOrEqualTo(Additions.CHARTER.maxBytes());
  }

  private Charter.Body set(Charter.Body charter, Hash researcher, int count) {
    Charter.Body.Builder changed = charter.toBuilder().setSerial(charter.getSerial() + 1);
    Shares.set(changed, researcher, count, ++wallMs);
    return changed.build();
  }

  private Trust trustIn(List<Charter.Body> charters) {
    var signatures = new Signatures(root.publicKey(), Ed25519Key.VERIFIER, 8);
    Trust trust = new Trust(signatures, Certificates.charter(root, first), () -> 0);
    charters.forEach(it -> trust.update(Certificates.charter(root, it)));
    return trust;
  }
}
