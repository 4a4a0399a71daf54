package quarry.core.keepers.gateway;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.members.Member;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;

/**
 * Asks one keeper whether a job still runs. Asking whole committees would overrun the few always-on
 * machines that sit in all of a large grid's. The answer is only a hint: one who goes on wondering
 * asks other keepers too.
 */
public final class EndProbes {
  private static final int MAX_OPEN = 256;

  private record Probe(PeerId asked, Runnable mayHaveEnded) {}

  private final KeeperContext keeperContext;
  private final Lru<Hash, Probe> open = new Lru<>(MAX_OPEN);

  public EndProbes(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
  }

  /**
   * Whom to put a question to, counted from 1: the first peer every other time, the second every
   * fourth time, and so on. So few links are needed, and no liar is asked twice in a row.
   */
  public static PeerId inTurn(List<PeerId> peers, int question) {
    return peers.get(Integer.numberOfTrailingZeros(question) % peers.size());
  }

  /**
   * The action runs if the keeper says that the job has ended. One that does not know the job is no
   * sign of that: in a part of the grid that is cut off, none does.
   */
  public void start(Hash id, int question, Runnable mayHaveEnded) {
    List<PeerId> likely =
        keeperContext.closest(id.a(), FaultTolerance.of(keeperContext.charter(), 0).size()).stream()
            .map(Member::peer)
            .filter(it -> !it.equals(keeperContext.self()))
            .sorted(KeeperSearch.likingOf(keeperContext.self()))
            .toList();
    if (!likely.isEmpty()) {
      PeerId asked = inTurn(likely, question);
      open.put(id, new Probe(asked, mayHaveEnded));
      KeepersMessage.Builder message = KeepersMessage.newBuilder();
      message.getAskBuilder().setJobId(id.bytes());
      keeperContext.send(asked, message);
    }
  }

  public void receive(PeerId from, KeepersMessage.Tell tell) {
    Hash id = Hash.from(tell.getJobId());
    Probe probe = open.get(id);
    if (probe != null && probe.asked.equals(from)) {
      open.remove(id);
      if (tell.getRank() == Chain.ENDED) {
        probe.mayHaveEnded.run();
      }
    }
  }
}
