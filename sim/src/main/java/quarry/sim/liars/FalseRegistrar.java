package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import quarry.core.cache.Lru;
import quarry.core.kernel.Env;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** A registrar that hides its peers, gives old entries or none, and miscounts the grid. */
final class FalseRegistrar {
  private final Env env;
  private final Lru<ByteString, MembersMessage.Entry> firstSeen = new Lru<>(256);

  private FalseRegistrar(Env env) {
    this.env = env;
  }

  static Env wrap(Env env, BooleanSupplier lies) {
    FalseRegistrar liar = new FalseRegistrar(env);
    return env.withNetwork((to, truth) -> {
      Message told = truth.hasMembers() && lies.getAsBoolean() ? liar.change(truth) : truth;
      env.monitor().count(Liar.LIES, told.equals(truth) ? 0 : 1);
      if (!told.equals(Liar.silence())) {
        env.network().send(to, told);
      }
    });
  }

  private Message change(Message truth) {
    Message.Builder told = truth.toBuilder();
    MembersMessage.Builder members = told.getMembersBuilder();
    int way = env.random().nextInt(3);
    if (members.hasBeat()) {
      members.getBeatBuilder().setHeadcount(way == 0 ? 0 : Integer.MAX_VALUE).clearNews();
    } else if (way == 0 && (members.hasFound() || members.hasSegmentAnswer())) {
      return Liar.silence();
    } else if (members.hasSegmentAnswer()) {
      List<MembersMessage.Entry> all = members.getSegmentAnswer().getEntriesList();
      members
          .getSegmentAnswerBuilder()
          .clearKept()
          .clearEntries()
          .addAllEntries(all.stream().limit(way - 1).map(this::oldest).toList());
    } else if (members.getFound().hasEntry() && way == 1) {
      members.getFoundBuilder().clearEntry();
    } else if (members.getFound().hasEntry()) {
      members.getFoundBuilder().setEntry(oldest(members.getFound().getEntry()));
    }
    return told.build();
  }

  private MembersMessage.Entry oldest(MembersMessage.Entry entry) {
    return firstSeen.computeIfAbsent(entry.getSignature().getSigner().getMachineKey(), _ -> entry);
  }
}
