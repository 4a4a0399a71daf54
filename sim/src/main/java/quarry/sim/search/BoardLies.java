package quarry.sim.search;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.Message;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Usage;

/**
 * A board that answers on time, so that it is never replaced, and does all the harm that it can: it
 * hides the idle peers, names random ones instead, asks for every name, and spoils the census.
 */
public final class BoardLies {
  static final int FALSE_NAMES = 48;

  private BoardLies() {}

  /** {@code strangers} gives the peers to name. */
  public static Message distort(Message message, Supplier<List<PeerId>> strangers) {
    StealingMessage.Builder lie = message.getStealing().toBuilder();
    if (lie.hasNotice()) {
      lie.getNoticeBuilder().clearThieves().addAllThieves(falseNames(strangers));
      if (lie.getNotice().hasUsage()) {
        Usage.Builder usage = lie.getNoticeBuilder().getUsageBuilder().setLevel(Integer.MAX_VALUE);
        for (int row = 0; row < usage.getCenticoresCount(); row++) {
          usage.setCenticores(row, row % 2 * 1_000_000);
        }
      }
    } else if (lie.getReport().hasFrom()) {
      lie.getReportBuilder()
          .setWanted(Integer.MAX_VALUE)
          .setOnlyBackups(false)
          .setIdleVersion(0)
          .setIdleLeftOut(false)
          .clearIdle()
          .addAllIdle(falseNames(strangers));
    } else {
      return message;
    }
    return Message.newBuilder().setStealing(lie).build();
  }

  /** Swaps a notice's names for made-up ones, which are said to be reached through one peer. */
  static Message through(Message message, PeerId via, RandomGenerator random) {
    if (!message.getStealing().hasNotice()) {
      return message;
    }
    Message.Builder lie = message.toBuilder();
    for (Idle.Builder name : lie.getStealingBuilder().getNoticeBuilder().getThievesBuilderList()) {
      name.setPeer(new Hash(random.nextLong(), 0, 0, 0).bytes()).setVia(via.bytes());
    }
    return lie.build();
  }

  private static List<Idle> falseNames(Supplier<List<PeerId>> strangers) {
    return strangers.get().stream()
        .map(peer -> Idle.newBuilder().setPeer(peer.bytes()).build())
        .toList();
  }
}
