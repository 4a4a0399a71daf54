package quarry.core.work;

import java.util.List;
import quarry.core.blobs.Blobs;
import quarry.core.cores.Cores;
import quarry.core.cores.Library;
import quarry.core.facts.Certifier;
import quarry.core.facts.Checker;
import quarry.core.facts.Defences;
import quarry.core.facts.LieProofs;
import quarry.core.facts.Provenance;
import quarry.core.facts.Scrutiny;
import quarry.core.facts.Witness;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Bulletins;
import quarry.core.members.Members;
import quarry.core.stealing.Finder;
import quarry.core.stealing.Workload;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.WorkMessage;

/** Runs, lends and certifies tasks: this peer as host, thief, lender, home and checker. */
public final class Work {
  private static final long TICK_MS = 1_000;

  /** Time for last checks to come back and their results to be sent on. */
  private static final long LEAVE_MS = 1_500;

  private final Env env;
  private final Cores cores;
  private final LieProofs lies;
  private final Checker checker;
  private final Witness witness;
  private final Host host;
  private final Homes homes;
  private final Offers offers;
  private boolean ticking;
  private boolean waking;

  public Work(Env env, Members members, Bulletins bulletins, Blobs blobs, Defences defences) {
    this.env = env;
    cores = new Cores(env);
    lies = new LieProofs(env, bulletins);
    Library library = new Library(env, blobs, cores);
    Scrutiny scrutiny = new Scrutiny(env, lies, defences);
    Certifier certifier = new Certifier(env, members, cores, library, scrutiny, lies);
    checker = new Checker(env, cores, library, certifier);
    witness = new Witness(env, library, checker);
    host =
        new Host(
            env,
            members,
            cores,
            library,
            scrutiny,
            certifier,
            new Provenance(env, certifier, defences),
            this::wake);
    lies.onShun(this::doubtLater);
    homes = new Homes(host);
    offers = new Offers(host, checker, this::wake);
  }

  public Workload workload() {
    return offers;
  }

  public Roots roots() {
    return host.roots;
  }

  public LieProofs lies() {
    return lies;
  }

  public void start(Finder finder, int slots) {
    host.runner.rankBy(finder::rank);
    host.thief.findThrough(finder);
    cores.setSlots(slots);
    cores.start(
        List.of(checker::startSmall, host.runner::startSmall),
        List.of(host.runner::startUrgent, checker, host.runner::startOrdinary),
        () -> {
          host.tree.together(() -> {});
          keepTicking();
          finder.changed();
        });
  }

  /** With no slots, running steps stop at once and unfinished loans go back to their lenders. */
  public void setSlots(int slots) {
    cores.setSlots(slots);
    if (slots == 0) {
      checker.abandon((_, _) -> true);
      host.tree.together(host.handover::giveAllBack);
    }
    cores.fill();
  }

  public void receive(Identity from, WorkMessage message) {
    try {
      switch (message.getKindCase()) {
        case LOAN -> host.tree.together(() -> receive(from, message.getLoan()));
        case HOME -> host.tree.together(() -> receive(from, message.getHome()));
        case CHECK -> host.tree.together(() -> receive(from, message.getCheck()));
        case KIND_NOT_SET -> throw new Malformed("an empty work message");
      }
    } finally {
      cores.fill();
    }
  }

  public void unreachable(PeerId peer) {
    host.tree.together(() -> {
      host.upkeep.unreachable(peer);
      host.lender.unreachable(peer);
      host.recovery.unreachable(peer);
      host.certifier.unreachable(peer);
    });
    cores.fill();
  }

  public void leave(Runnable done) {
    setSlots(0);
    env.clock().after(host.thief.isIdle() ? 0 : LEAVE_MS, done);
  }

  private void receive(Identity from, LoanMessage message) {
    switch (message.getKindCase()) {
      case LEND, RENEW, RELEASE, TAKE_OVER -> host.thief.receive(from, message);
      case REPORT, RESULT, GIVE_BACK -> host.replies.receive(from, message);
      case ROOT -> host.roots.receive(from, message.getRoot());
      case KIND_NOT_SET -> throw new Malformed("an empty loan message");
    }
  }

  private void receive(Identity from, HomeMessage message) {
    switch (message.getKindCase()) {
      case DEPOSIT -> homes.deposit(from, message.getDeposit());
      case LOOKUP -> homes.lookup(from, Hash.from(message.getLookup()));
      case FOUND -> host.recovery.found(from, message.getFound());
      case KIND_NOT_SET -> throw new Malformed("an empty home message");
    }
  }

  private void receive(Identity from, CheckMessage message) {
    switch (message.getKindCase()) {
      case WAIT_MS, REFUSE, VERDICT -> host.certifier.receive(from, message);
      case SHOW -> witness.receive(from, message);
      default -> checker.receive(from, message);
    }
  }

  /** For changes made from inside another protocol, which must not be called back at once. */
  private void wake() {
    if (!waking) {
      waking = true;
      cores.after(0, () -> waking = false);
    }
  }

  private void doubtLater() {
    cores.after(
        0,
        () -> {
          checker.abandon(env.trust()::shuns);
          host.tree.together(() -> host.thief.roots().forEach(host.proofs::doubt));
        });
  }

  /** A peer with nothing in hand has no timer. */
  private void keepTicking() {
    if (!ticking && !(host.thief.isIdle() && host.lender.isIdle() && host.roots.isIdle())) {
      ticking = true;
      cores.after(TICK_MS, () -> host.tree.together(this::tick));
    }
  }

  private void tick() {
    ticking = false;
    host.batcher.tick();
    host.upkeep.tick();
    host.lender.tick();
    host.roots.tick();
  }
}
