package quarry.core.checks;

import java.util.List;
import java.util.function.Supplier;
import quarry.core.cache.Lru;
import quarry.core.checks.Specimens.Case;
import quarry.core.facts.FactSources;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Fact;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;

/** Hands specimens to the peers that need them, since the board may have no place for them. */
final class SpecimenCouriers {
  /** A peer that is still not screened after so long may have restarted. */
  private static final long RETELL_MS = 30_000;

  private record Errand(PeerId peer, Hash subject) {}

  private final Env env;
  private final KeeperMail mail;
  private final Specimens specimens;
  private final LargeItems largeItems;
  private final Lru<Errand, Long> quietUntilMs = new Lru<>(4 * FactSources.MAX_VOTERS);

  SpecimenCouriers(Env env, KeeperMail mail, Specimens specimens, LargeItems largeItems) {
    this.env = env;
    this.mail = mail;
    this.specimens = specimens;
    this.largeItems = largeItems;
  }

  void tellKeepersOfLie(Specimen lie) {
    Job job = Job.verify(lie.getSubmission(), env.trust().signatures());
    Specimen shortened = largeItems.shortened(lie);
    mail.tell(job, keeper -> hand(keeper, shortened));
  }

  void tellKeepersOfRecalls(Job job) {
    mail.tell(job, keeper -> tellOfRecalls(job, () -> List.of(keeper)));
  }

  /** Those of a fact that a recall has voided, and of the facts below it. */
  void tellVoters(Job job, Fact fact) {
    tellOfRecalls(
        job,
        () ->
            FactSources.voters(List.of(fact)).stream()
                .map(it -> PeerId.from(it.getMachine()))
                .toList());
  }

  void tellOfRecalls(Job job, Supplier<List<PeerId>> peers) {
    for (Case given : specimens.of(job)) {
      if (given.isRecalled() && !specimens.isOnBoard(given)) {
        Hash version = Hasher.of("recall 1").add(given.name()).add(given.rank()).hash();
        peers.get().stream()
            .filter(peer -> isDue(new Errand(peer, version), RETELL_MS))
            .forEach(peer -> hand(peer, given.specimen()));
      }
    }
  }

  /** All keepers call the roll at about the same time, and one copy is enough. */
  void askFor(Hash name, PeerId caller) {
    if (isDue(new Errand(env.self().peer(), name), Timings.BID_MS)) {
      WorkMessages.send(
          env, caller, SpecimenMessage.newBuilder().setBasis(name.bytes()).setWantSpecimen(true));
    }
  }

  void serve(Identity asker, Hash name) {
    if (isDue(new Errand(asker.peer(), name), Timings.TICK_MS)) {
      specimens.named(name).ifPresent(it -> hand(asker.peer(), it.specimen()));
    }
  }

  private boolean isDue(Errand errand, long gapMs) {
    long nowMs = env.clock().nowMs();
    if (quietUntilMs.getOrDefault(errand, nowMs) > nowMs) {
      return false;
    }
    quietUntilMs.put(errand, nowMs + gapMs);
    return true;
  }

  private void hand(PeerId to, Specimen specimen) {
    WorkMessages.send(env, to, SpecimenMessage.newBuilder().setSpecimen(specimen.toByteString()));
  }
}
