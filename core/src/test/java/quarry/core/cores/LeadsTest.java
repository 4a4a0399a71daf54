package quarry.core.cores;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.Lead;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

class LeadsTest {
  private final SearchBounds leads = new SearchBounds();

  @Test
  void aFalseLeadIsNotPassedOnAndHidesNoTrueOne() {
    leads.hear(peer(1), List.of(lead(-1000, "false")));
    leads.hear(peer(2), List.of(lead(50, "true")));
    assertThat(leads.toTell()).isEmpty();
    assertThat(leads.takeNews()).isFalse();

    StepOrder order = order();
    assertThat(order.getLeadsList()).containsExactly(lead(-1000, "false"), lead(50, "true"));
    leads.hear(peer(3), List.of(lead(40, "came during the step")));
    report(order, lead(50, "true"));

    assertThat(leads.takeNews()).isTrue();
    assertThat(leads.toTell()).containsExactly(lead(50, "true"));
    assertThat(order().getLeadsList())
        .containsExactly(lead(50, "true"), lead(40, "came during the step"));
  }

  @Test
  void whatIsKnownOrWorseIsNoNews() {
    report(order(), lead(50, "best"));
    leads.takeNews();
    leads.hear(peer(1), List.of(lead(50, "best"), lead(60, "worse"), lead(Double.NaN, "odd")));
    report(StepOrder.getDefaultInstance(), lead(70, "of a slower step"));
    assertThat(leads.takeNews()).isFalse();
    assertThat(order().getLeadsList()).containsExactly(lead(50, "best"));
  }

  @Test
  void searchesThatHaveEndedPushOutNoLead() {
    report(order(), lead(50, "best"));
    for (int search = 100; search < 200; search++) {
      report(order(), lead(1, "").toBuilder().setSearch(search).build());
    }
    assertThat(leads.toTell()).containsExactly(lead(50, "best"));
  }

  @Test
  void aNewcomerHearsTheLeadOfEachOfManySearches() {
    for (int search = 0; search < 300; search++) {
      report(order(), lead(1, "found late").toBuilder().setSearch(search).build());
      leads.takeNews();
    }
    SearchBounds newcomer = new SearchBounds();
    Set<Lead> given = new HashSet<>();
    for (int tick = 0; tick < 40; tick++) {
      leads.tick();
      assertThat(leads.takeNews()).isTrue();
      newcomer.hear(peer(1), leads.toTell());
      given.addAll(newcomer.addTo(StepOrder.getDefaultInstance()).getLeadsList());
    }
    assertThat(given).hasSize(300);
  }

  @Test
  void aFloodLeavesAnOrderSmall() {
    for (int i = 0; i < 1000; i++) {
      leads.hear(peer(i), List.of(lead(i, "x".repeat(30_000)), lead(i, "y".repeat(30_000))));
    }
    assertThat(order().getSerializedSize()).isBetween(1, 1 << 20);
  }

  private StepOrder order() {
    return leads.addTo(StepOrder.getDefaultInstance());
  }

  private void report(StepOrder order, Lead lead) {
    leads.stepped(order, StepReport.newBuilder().setLead(lead).build());
  }

  private static Lead lead(double rank, String proof) {
    return Lead.newBuilder()
        .setSearch(7)
        .setRank(rank)
        .setProof(ByteString.copyFromUtf8(proof))
        .build();
  }

  private static PeerId peer(int number) {
    return PeerId.from(new Hash(number, 0, 0, 0).bytes());
  }
}
