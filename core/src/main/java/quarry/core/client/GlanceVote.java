package quarry.core.client;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.Glance;

/**
 * Asks gateways what a task's homes hold. An honest one holds back facts that are disputed or rest
 * on convicts, and no signature shows that. So a fact counts once more gateways show it than may
 * lie, or all that answer.
 */
final class GlanceVote extends GatewayRetry<Answer<Glance.Seen>> {
  private final ClientRequest request;
  private final int liars;
  private final BitSet asked = new BitSet();
  private final BitSet answered = new BitSet();
  private final Map<Fact, Integer> showings = new LinkedHashMap<>();
  private final Glance.Seen.Builder hints = Glance.Seen.newBuilder();
  private List<Fact> first = List.of();

  GlanceVote(
      GatewayRotation rotation, Glance glance, int liars, Consumer<Answer<Glance.Seen>> done) {
    super(rotation, done);
    request = ClientRequest.newBuilder().setGlance(glance).build();
    this.liars = liars;
  }

  @Override
  void attempt(int gateway) {
    int turn = turn();
    if (answered.get(gateway)) {
      if (IntStream.range(0, rotation.count()).anyMatch(this::mayYetAnswer)) {
        moveOn(turn, "no other peer answers");
      } else {
        finish(verdict());
      }
      return;
    }
    asked.set(gateway);
    ask(
        gateway,
        request,
        PATIENCE_MS,
        reply -> {
          expect(reply, reply.hasSeen());
          if (!answered.get(gateway)) {
            count(gateway, reply.getSeen());
          }
          if (answered.cardinality() > Math.min(2 * liars, rotation.count() - 1)
              || first.stream().allMatch(fact -> showings.getOrDefault(fact, 0) > liars)) {
            finish(verdict());
          } else {
            moveOn(turn, "no other peer answers");
          }
        });
  }

  @Override
  Answer<Glance.Seen> giveUp(String lastTrouble) {
    return answered.isEmpty() ? new Answer.Unknown<>(lastTrouble) : verdict();
  }

  private boolean mayYetAnswer(int gateway) {
    return !asked.get(gateway) && !rotation.roll().isSilent(gateway);
  }

  private void count(int gateway, Glance.Seen seen) {
    if (answered.isEmpty()) {
      rotation.prefer(gateway);
      first = seen.getFactsList();
    }
    answered.set(gateway);
    seen.getFactsList().stream().distinct().forEach(fact -> showings.merge(fact, 1, Integer::sum));
    hints.addAllLent(seen.getLentList()).addAllStock(seen.getStockList());
  }

  private Answer<Glance.Seen> verdict() {
    int needed = Math.min(liars + 1, answered.cardinality());
    Glance.Seen.Builder seen = hints.clone();
    showings.forEach((fact, count) -> {
      if (count >= needed) {
        seen.addFacts(fact);
      }
    });
    return new Answer.Got<>(seen.build());
  }
}
