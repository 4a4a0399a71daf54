package quarry.sim.liars;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.transport.Bundles;
import quarry.sim.faults.Misconduct;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.WorkMessage;

/**
 * Makes a liar of an honest peer, simulated or real. It stands between the peer and its workers and
 * network, changes what passes, and sends messages of its own under the peer's key.
 */
public final class Liar {
  /** The counter of lies. */
  public static final String LIES = "lies_told";

  final Env env;
  final Plot plot;
  private final Predicate<Lie> tells;
  private final Lru<PeerId, Boolean> acquaintances = new Lru<>(48);

  private Liar(Env env, Plot plot, Predicate<Lie> tells) {
    this.env = env;
    this.plot = plot;
    this.tells = tells;
  }

  /** {@code tells} is asked anew at each chance to lie, so a peer can turn at any time. */
  public static Env wrap(Env env, Plot plot, Predicate<Lie> tells) {
    Liar liar = new Liar(env, plot, tells);
    FalseFacts facts = new FalseFacts(liar);
    FalseLoans loans = new FalseLoans(liar);
    FalseRoles roles = new FalseRoles(liar);
    NeedlessLoans needless = new NeedlessLoans(liar);
    FalseNews news = new FalseNews(liar);
    FalseChecks checks = new FalseChecks(liar);
    Network lying =
        (to, truth) -> {
          liar.acquaintances.put(to, true);
          Message told =
              roles.change(to, loans.change(to, facts.change(to, needless.change(to, truth))));
          told = FalseBytes.change(liar, checks.change(news.change(to, told)));
          if (liar.tells(Lie.GARBLED_MESSAGES) && env.random().nextInt(5) == 0) {
            told = Garbler.garble(told, env.random());
          }
          if (!told.equals(truth)) {
            liar.count();
          }
          if (!told.equals(silence())) {
            env.network().send(to, told);
          }
        };
    return env.withNetwork((to, truth) ->
            Bundles.open(truth).stream()
                .flatMap(part -> apart(part).stream())
                .forEach(each -> lying.send(to, each)))
        .withWorkers(Misconduct.workers(env.workers(), new FalseSteps(liar)));
  }

  /**
   * Results that go together get a message each, so that each can be a lie. The counts of CPU time
   * are left behind, or each message that is built anew without them would pass for a lie.
   */
  private static List<Message> apart(Message whole) {
    Message truth =
        whole.hasWork()
            ? whole.toBuilder()
                .setWork(whole.getWork().toBuilder().clearSpent().clearTotals())
                .build()
            : whole;
    LoanMessage loan = truth.getWork().getLoan();
    return loan.hasResults()
        ? loan.getResults().getResultsList().stream()
            .map(it -> message(LoanMessage.newBuilder().setResult(it)))
            .toList()
        : List.of(truth);
  }

  /** Stands for a message that is not sent. */
  static Message silence() {
    return Message.getDefaultInstance();
  }

  static Message message(LoanMessage.Builder loan) {
    return Message.newBuilder().setWork(WorkMessage.newBuilder().setLoan(loan)).build();
  }

  boolean tells(Lie lie) {
    return tells.test(lie);
  }

  /** The peers that it has lately written to. */
  List<PeerId> acquaintances() {
    return new ArrayList<>(acquaintances.keySet());
  }

  PeerId accomplice() {
    return plot.keys().get(env.random().nextInt(plot.keys().size())).identity().peer();
  }

  /** Sends a lie that the honest peer inside knows nothing of. */
  void say(PeerId to, Message message) {
    count();
    env.network().send(to, message);
  }

  void count() {
    env.monitor().count(LIES, 1);
  }
}
