package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.sim.search.Batch;
import quarry.sim.search.Field;
import quarry.sim.search.Pool;
import quarry.sim.search.Scheme;
import quarry.sim.world.Geography;
import quarry.sim.world.Machine;
import quarry.wire.Submission;

/** A job's root gathers idle peers, and sends them tasks unasked. All times are simulated. */
class PledgesTest {
  private static final int PEERS = 48;
  private static final long HOP_MS = 40;
  private static final long TASK_MS = 100;

  /** The host's own time for some 200 messages. */
  private static final long SENDING_MS = 50;

  private final Field field = Field.campuses(PEERS, 1, Scheme.BOARDS);
  private final Pool host = field.pools().getFirst();
  private final Job job = Batch.job(field.newResearcher(), 0, 0);

  PledgesTest() {
    field
        .world()
        .network()
        .setGeography(
            new Geography() {
              @Override
              public long delayUs(Machine from, Machine to) {
                return from.campus() == to.campus() ? 1_000 : 1_000 * HOP_MS;
              }

              @Override
              public long jitterUs(long delayUs) {
                return 100;
              }
            });
  }

  @Test
  void eachRoundFillsTheGridInOneHopEvenAfterAQuietSpell() {
    field.world().runFor(120_000);
    gather(host, job);
    for (int round = 0; round < 5; round++) {
      host.submit(tasks(job, field.cores()));
      field.world().runFor(HOP_MS + SENDING_MS);
      assertThat(field.tally().busyCores()).isEqualTo(field.cores());
      field.world().runFor(TASK_MS + 250);
    }
    assertThat(field.tally().loansToBusy()).isZero();
  }

  @Test
  void aFewTasksStayOnTheirCampus() {
    gather(host, job);
    host.submit(tasks(job, host.slots() + 3));
    field.world().runFor(5);
    assertThat(field.tally().busyCores()).isEqualTo(host.slots() + 3);
  }

  @Test
  void coresThatArePledgedStillServeAnotherJob() {
    gather(host, job);
    Batch[] others = tasks(Batch.job(field.newResearcher(), 0, 0), 40);
    field.pools().getLast().submit(others);
    field.world().runFor(TASK_MS + 6 * HOP_MS);
    assertThat(others).allMatch(task -> task.startedMs() >= 0);
    assertThat(field.tally().loansToBusy()).isZero();
  }

  @Test
  void aPushThatCrossesOtherWorkComesBackAndRunsElsewhere() {
    gather(host, job);
    Batch[] tasks = tasks(job, field.cores() / 2);
    host.submit(tasks);
    field.pools().subList(1, PEERS / 2).forEach(pool -> pool.hold(pool.slots()));
    assertThat(field.world().runUntil(() -> Stream.of(tasks).allMatch(Batch::isDone), 1_000))
        .isTrue();
    assertThat(field.tally().loansToBusy()).isZero();
  }

  @Test
  void aJobThatDeclaresMoreMemoryThanAnyThiefHasIsNotLent() {
    OwnerId researcher = field.newResearcher();
    Submission.Builder large = Submission.newBuilder();
    large.getBodyBuilder().setMemoryMib(Pool.HEAP_MIB + 1);
    gather(host, job);
    host.hold(host.slots());
    Batch[] unfit = tasks(new Job(researcher.key(), researcher, large.build()), 4);
    Batch[] fit = tasks(job, 4);
    host.submit(unfit);
    host.submit(fit);
    field.world().runFor(5_000);
    assertThat(fit).allMatch(Batch::isDone);
    assertThat(unfit).allMatch(task -> task.startedMs() < 0);
  }

  private void gather(Pool leader, Job led) {
    leader.lead(new Batch(led, 1, 1, _ -> 1));
    field.world().runFor(3 * HOP_MS);
  }

  private static Batch[] tasks(Job of, int count) {
    return Stream.generate(() -> new Batch(of, 1, 1, _ -> TASK_MS))
        .limit(count)
        .toArray(Batch[]::new);
  }
}
