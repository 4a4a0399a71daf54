package quarry.core.loans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.kernel.Timings;
import quarry.wire.LoanMessage;

class ClaimsTest {
  private static final LoanMessage.Terms PLAIN = LoanMessage.Terms.getDefaultInstance();

  private final Script script = new Script();
  private final List<Long> forgotten = new ArrayList<>();
  private final Leases claims = new Leases(forgotten::add);

  @Test
  void aLenderFallsSilentOnceThenLapsesAndMayStillComeBack() {
    claims.renew(script.who(1), 1, PLAIN);
    assertThat(tick(Timings.SILENT_TICKS - 1)).containsOnly(false);
    assertThat(claims.isAwaited()).isTrue();
    assertThat(tick(2)).containsExactly(true, false);
    assertThat(claims.isAwaited()).isFalse();

    tick(Timings.LAPSE_TICKS);
    assertThat(claims.isEmpty()).isTrue();
    assertThat(claims.unheard()).extracting(Leases.Claim::ticket).containsExactly(1L);
    assertThat(forgotten).isEmpty();

    claims.renew(script.who(1), 1, PLAIN);
    assertThat(claims.isAwaited()).isTrue();
    assertThat(claims.unheard()).isEmpty();
  }

  @Test
  void onlyItsOwnLenderCanRenewAClaimAlsoOnceItHasLapsed() {
    claims.renew(script.who(1), 1, PLAIN);
    assertThat(claims.renew(script.who(2), 1, PLAIN.toBuilder().setResting(true).build())).isNull();
    assertThat(claims.isAwaited()).isTrue();

    tick(Timings.LAPSE_TICKS + 1);
    assertThat(claims.renew(script.who(2), 1, PLAIN)).isNull();
    assertThat(claims.renew(script.who(1), 1, PLAIN)).isNotNull();
  }

  @Test
  void aBrokenLinkSilencesOnlyItsOwnLender() {
    claims.renew(script.who(1), 1, PLAIN);
    claims.renew(script.who(2), 2, PLAIN);
    assertThat(claims.unreachable(script.id(1))).isFalse();
    assertThat(claims.unreachable(script.id(2))).isTrue();
  }

  @Test
  void onlyTheOldestLenderThatIsThereCanHaveTheTaskHandedOver() {
    claims.renew(script.who(1), 1, PLAIN);
    claims.renew(script.who(2), 2, PLAIN);
    assertThat(claims.obeys(2, script.id(5), false)).isFalse();
    assertThat(claims.obeys(1, script.id(6), false)).isTrue();

    tick(2);
    claims.renew(script.who(2), 2, PLAIN);
    assertThat(claims.obeys(2, script.id(5), false)).isTrue();
  }

  @Test
  void twoKeepersOutvoteTheFirstButNotOneWithTwoTickets() {
    claims.renew(script.who(1), 1, PLAIN);
    claims.renew(script.who(2), 2, PLAIN);
    claims.renew(script.who(2), 3, PLAIN);
    claims.renew(script.who(3), 4, PLAIN);
    assertThat(claims.obeys(2, script.id(5), true)).isFalse();
    assertThat(claims.obeys(3, script.id(5), true)).isFalse();
    assertThat(claims.obeys(4, script.id(5), true)).isTrue();
  }

  @Test
  void anHeirComesBeforeAStrangerWhoClaimedFirst() {
    claims.renew(script.who(1), 1, PLAIN);
    claims.bequeath(1, script.id(3));
    claims.remove(1);
    claims.renew(script.who(2), 2, PLAIN);
    assertThat(claims.obeys(2, script.id(2), false)).isFalse();

    claims.renew(script.who(3), 3, PLAIN);
    assertThat(claims.obeys(2, script.id(2), false)).isFalse();
    assertThat(claims.obeys(3, script.id(5), false)).isTrue();
  }

  @Test
  void anHeirThatNeverComesIsGivenUp() {
    claims.renew(script.who(1), 1, PLAIN);
    claims.bequeath(1, script.id(3));
    claims.remove(1);
    tick(2);
    claims.renew(script.who(2), 2, PLAIN);
    assertThat(claims.obeys(2, script.id(5), false)).isTrue();
  }

  @Test
  void aLenderThatRenewsSeldomIsNotSilentBetweenRenewals() {
    claims.renew(
        script.who(1), 1, PLAIN.toBuilder().setRenewalTicks(Timings.LATER_KEEPERS_TICKS).build());
    assertThat(tick(Timings.LATER_KEEPERS_TICKS)).containsOnly(false);
    assertThat(claims.isAwaited()).isTrue();
    assertThat(tick(Timings.SILENT_TICKS)).contains(true);
  }

  @Test
  void aParkedClaimOutlastsItsRareRenewals() {
    claims.renew(script.who(1), 1, PLAIN).sentResult(true);
    assertThat(tick(2 * Timings.PARKED_RENEWAL_TICKS)).containsOnly(false);
    assertThat(claims.has(1)).isTrue();
  }

  private List<Boolean> tick(int times) {
    return IntStream.range(0, times).mapToObj(_ -> claims.tick(_ -> false)).toList();
  }
}
