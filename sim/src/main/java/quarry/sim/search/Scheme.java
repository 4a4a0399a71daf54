package quarry.sim.search;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.Members;
import quarry.core.stealing.Stealing;
import quarry.core.stealing.WorkMatcher;
import quarry.core.stealing.Workload;
import quarry.wire.StealingMessage;

/** A way to find work: the product's, and the two simpler ones that it is measured against. */
public enum Scheme {
  BOARDS,
  LIFELINES,
  RANDOM;

  record Search(
      WorkMatcher finder,
      Runnable start,
      BiConsumer<Identity, StealingMessage> receive,
      Consumer<PeerId> unreachable) {}

  Search create(Env env, Members members, Workload workload) {
    if (this == RANDOM) {
      RandomStealing random = new RandomStealing(env, members, workload);
      return new Search(random, random::changed, random::receive, _ -> {});
    }
    Network withoutBoards =
        (to, message) -> {
          if (!message.getStealing().hasReport()) {
            env.network().send(to, message);
          }
        };
    Stealing stealing =
        new Stealing(this == BOARDS ? env : env.withNetwork(withoutBoards), members, workload);
    return new Search(stealing, stealing::start, stealing::receive, stealing::unreachable);
  }
}
