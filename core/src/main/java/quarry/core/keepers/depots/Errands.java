package quarry.core.keepers.depots;

import java.util.HashMap;
import java.util.Map;
import quarry.core.identity.PeerId;
import quarry.core.keepers.gateway.KeeperSearch;
import quarry.core.keepers.storage.KeeperContext;
import quarry.wire.DepotMessage;
import quarry.wire.KeepersMessage;

/** This peer's open errands, and what they share. */
final class Errands {
  final KeeperContext context;
  final KeeperSearch keepers;
  final Rows rows;
  final Doubts doubts;
  final KeeperTurn turn;

  private final Map<Long, Errand> open = new HashMap<>();
  private long calls;

  Errands(KeeperContext context, KeeperSearch keepers, Rows rows) {
    this.context = context;
    this.keepers = keepers;
    this.rows = rows;
    doubts = new Doubts(context.env().clock());
    turn = new KeeperTurn(context);
  }

  long newCall() {
    return ++calls;
  }

  long open(Errand errand) {
    long call = newCall();
    open.put(call, errand);
    return call;
  }

  void close(long call) {
    open.remove(call);
  }

  void receive(PeerId from, DepotMessage answer) {
    Errand errand = open.get(answer.getCall());
    if (errand != null) {
      errand.receive(from, answer);
    }
  }

  void send(PeerId to, DepotMessage.Builder message) {
    context.send(to, KeepersMessage.newBuilder().setDepot(message));
  }
}
