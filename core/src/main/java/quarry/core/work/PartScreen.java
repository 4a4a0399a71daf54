package quarry.core.work;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.cache.Lru;
import quarry.core.checks.SelfTest;
import quarry.core.facts.FactSources;
import quarry.core.homes.LedgerPeeks;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.SpecimenMessage;

/**
 * The {@link Quarantine} of finished parts, at a gateway. None is shown while the job's keepers
 * know of a dispute. After a proven lie, all but f of a part's voters must have passed each
 * specimen.
 */
final class PartScreen implements LedgerPeeks.Screen {
  private static final long WAIT_MS = 500;
  private static final int KEEPERS_ASKED = 8;
  private static final int MAX_PASSES = 4096;

  private record Pass(PeerId voter, Hash specimen) {}

  private final Env env;
  private final KeeperMail mail;
  private final SelfTest selfTest;
  private final Lru<Pass, Boolean> passes = new Lru<>(MAX_PASSES);
  private final List<Sifting> open = new ArrayList<>(0);

  PartScreen(Env env, KeeperMail mail, SelfTest selfTest) {
    this.env = env;
    this.mail = mail;
    this.selfTest = selfTest;
  }

  @Override
  public void sift(Job job, List<Fact> facts, Consumer<List<Fact>> done) {
    if (facts.isEmpty()) {
      done.accept(facts);
    } else {
      new Sifting(job, facts, done).begin();
    }
  }

  void hear(PeerId from, SpecimenMessage message) {
    if (message.hasTested()
        && !message.getTested().getFailed()
        && !message.getTested().getOutlasted()) {
      // One that comes late serves the next read.
      Pass pass = new Pass(from, Hash.from(message.getBasis()));
      passes.put(pass, true);
      List.copyOf(open).forEach(sifting -> sifting.hear(pass));
    } else if (message.hasDisputes()) {
      List.copyOf(open).forEach(sifting -> sifting.hear(from, message.getDisputes()));
    }
  }

  /** At f = 0 the convict's parts are void already, and nothing stands behind the others. */
  private List<Hash> specimensOf(Job job) {
    return selfTest.suspicionsIn(job, 0).stream()
        .filter(it -> job.collusion() > 0 && !it.isRecalled())
        .map(SelfTest.Suspicion::name)
        .toList();
  }

  private final class Sifting {
    final Job job;
    final List<Fact> facts;
    final Consumer<List<Fact>> done;
    final Set<PeerId> unheardKeepers = new LinkedHashSet<>();
    final Set<Pass> awaited = new LinkedHashSet<>();
    int asked;
    boolean hasAskedAll;

    Sifting(Job job, List<Fact> facts, Consumer<List<Fact>> done) {
      this.job = job;
      this.facts = facts;
      this.done = done;
    }

    void begin() {
      open.add(this);
      env.clock().after(WAIT_MS, () -> end(hasHeardMost()));
      List<PeerId> guesses = mail.guesses(job).stream().limit(KEEPERS_ASKED).toList();
      ask(guesses);
      specimensOf(job).forEach(this::callRoll);
      mail.missedBy(
          guesses,
          job.id(),
          missed -> {
            hasAskedAll = true;
            ask(missed);
            endIfAllAreHeard();
          });
    }

    private void ask(List<PeerId> keepers) {
      unheardKeepers.addAll(keepers);
      asked += keepers.size();
      var question = SpecimenMessage.newBuilder().setWantDisputes(job.id().bytes());
      keepers.forEach(keeper -> WorkMessages.send(env, keeper, question));
    }

    private void callRoll(Hash specimen) {
      List<Pass> missing =
          facts.stream()
              .filter(fact -> !isTested(fact, specimen))
              .flatMap(fact -> FactSources.voters(List.of(fact)).stream())
              .map(voter -> new Pass(PeerId.from(voter.getMachine()), specimen))
              .filter(pass -> !passes.containsKey(pass))
              .distinct()
              .limit(FactSources.MAX_VOTERS)
              .toList();
      awaited.addAll(missing);

      var call = SpecimenMessage.newBuilder().setBasis(specimen.bytes());
      call.getRollCallBuilder().setJobId(job.id().bytes()).setLongestMs(Long.MAX_VALUE);
      missing.forEach(pass -> WorkMessages.send(env, pass.voter(), call));
    }

    void hear(Pass pass) {
      awaited.remove(pass);
      endIfAllAreHeard();
    }

    void hear(PeerId keeper, SpecimenMessage.Disputes told) {
      if (told.getJobId().equals(job.id().bytes())
          && unheardKeepers.remove(keeper)
          && told.getAnyOpen()) {
        end(false);
      }
      endIfAllAreHeard();
    }

    private boolean hasHeardMost() {
      return 2 * unheardKeepers.size() <= asked;
    }

    private void endIfAllAreHeard() {
      if (hasAskedAll && unheardKeepers.isEmpty() && awaited.isEmpty()) {
        end(true);
      }
    }

    private void end(boolean isUndisputed) {
      if (open.remove(this)) {
        List<Hash> specimens = specimensOf(job);
        done.accept(
            facts.stream()
                .filter(
                    fact -> isUndisputed && specimens.stream().allMatch(it -> isTested(fact, it)))
                .toList());
      }
    }

    private boolean isTested(Fact fact, Hash specimen) {
      return FactSources.isClear(
          job, fact, specimen, it -> passes.containsKey(new Pass(it, specimen)));
    }
  }
}
