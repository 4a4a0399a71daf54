package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.client.ProfileMemory;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.JobListing;
import quarry.wire.JobListing.State;
import quarry.wire.JobRecord;
import quarry.wire.Outcome;

/** Every drive of a grid goes back to an image, which no keeper can notice. A researcher can. */
class ProfileMemoryTest {
  private final Bench bench = new Bench(1, 5).start();
  private final MapMemory profile = new MapMemory();
  private final Chain job = bench.save();
  private final List<SimDisk.Snapshot> images;

  ProfileMemoryTest() {
    bench.world.runFor(2_000);
    images = images();
    bench.laptop.memory = profile;
  }

  @Test
  void aSecondEndIsNeverShown() {
    assertThat(cancel()).isEqualTo(State.CANCELLED);
    goBack();
    bench.finish(job.id());
    bench.world.runFor(30_000);
    assertThat(stateForAnotherProfile()).isEqualTo(State.DONE);

    assertThat(state()).isEqualTo(State.CANCELLED);
    assertThat(cancel()).isEqualTo(State.CANCELLED);
    List<JobListing> list = Bench.got(bench.await(bench.client()::list, 10_000));
    assertThat(list).extracting(JobListing::getState).containsExactly(State.CANCELLED);
    assertThat(bench.world.log().events("keepers_second_ends")).isNotEmpty();
  }

  @Test
  void keepersThatForgotAnEndGetItBack() {
    cancel();
    goBack();
    assertThat(stateForAnotherProfile()).isEqualTo(State.RUNNING);

    assertThat(state()).isEqualTo(State.CANCELLED);
    bench.world.runFor(15_000);
    assertThat(bench.isRunning(job.id())).isFalse();
    assertThat(stateForAnotherProfile()).isEqualTo(State.CANCELLED);
  }

  @Test
  void soDoesAGridThatForgotTheWholeJob() {
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    goBack(images.stream().map(_ -> SimDisk.Snapshot.EMPTY).toList());

    bench.assertAnswer(job.id());
    bench.world.runFor(15_000);
    assertThat(stateForAnotherProfile()).isEqualTo(State.DONE);
  }

  @Test
  void cancellingAJobThatWasSeenDoneGivesItNoSecondEnd() {
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    bench.outcomes.clear();
    goBack();

    assertThat(cancel()).isEqualTo(State.DONE);
    bench.world.runFor(15_000);
    assertThat(stateForAnotherProfile()).isEqualTo(State.DONE);
  }

  @Test
  void aValueWhoseBytesAreLostIsComputedAgain() {
    Content value = Content.synthetic(1, 3 << 20);
    Outcome outcome =
        Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build();
    bench.stations.getFirst().machine.disk().payloads().make(value);
    bench.finish(job.id(), outcome);
    bench.end(job.id());
    bench.outcomes.clear();
    goBack();

    assertThat(state()).isEqualTo(State.DONE);
    bench.world.runFor(120_000);
    assertThat(bench.isRunning(job.id())).isTrue();
    bench.stations.getFirst().machine.disk().payloads().make(value);
    bench.finish(job.id(), outcome);
    bench.world.runFor(30_000);
    assertThat(stateForAnotherProfile()).isEqualTo(State.DONE);
    assertThat(state()).isEqualTo(State.DONE);
    assertThat(bench.world.log().events("keepers_second_ends")).isEmpty();
  }

  @Test
  void aFollowerYieldsToWhatAnotherClientOfItsProfileSawMeanwhile() {
    MapMemory other = new MapMemory();
    bench.laptop.memory = other;
    cancel();
    goBack();
    bench.laptop.memory = profile;
    AtomicReference<Answer<JobStatus>> followed = new AtomicReference<>();
    bench.client().result(job.id(), 60_000, followed::set);
    bench.world.runFor(1_000);
    profile.values.putAll(other.values);
    bench.finish(job.id());
    bench.world.runFor(60_000);
    assertThat(Bench.got(followed.get()).chain().state()).isEqualTo(State.CANCELLED);
  }

  @Test
  void anExpiredEndIsShownAndNotStoredAgain() {
    cancel();
    bench.world.runFor(10_000);
    goBack(images.stream().map(_ -> SimDisk.Snapshot.EMPTY).toList());
    bench.laptop.machine.shiftWallClock(40L * 24 * 3_600_000);

    assertThat(state()).isEqualTo(State.CANCELLED);
    bench.world.runFor(15_000);
    bench.laptop.memory = ProfileMemory.NONE;
    assertThat(ask()).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aFailedReadIsNotTakenForAnEmptyMemory() {
    cancel();
    profile.isReadable = false;
    assertThat(ask()).isEqualTo(new Answer.Unknown<>("unreadable"));
  }

  @Test
  void aProfileThatCannotBeWrittenStillGetsResults() {
    profile.isWritable = false;
    bench.save();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aDamagedEndIsReplaced() {
    cancel();
    ByteString whole = profile.values.get(job.id());
    profile.values.put(job.id(), whole.substring(0, whole.size() - 9));
    assertThat(state()).isEqualTo(State.CANCELLED);
    assertThat(profile.values.get(job.id()).size()).isEqualTo(whole.size());
  }

  @Test
  void aNameNeverGoesBackToAnOlderJob() {
    Hash older = bench.save(bench.draft().setName("run")).id();
    bench.world.runFor(2_000);
    List<SimDisk.Snapshot> before = images();
    Hash newer = bench.save(bench.draft().setName("run")).id();
    goBack(before);
    assertThat(meant("run")).isEqualTo(newer);
    bench.laptop.memory = ProfileMemory.NONE;
    assertThat(meant("run")).isEqualTo(older);
  }

  @Test
  void butGoesOnToANewerOneFromAnotherProfile() {
    bench.save(bench.draft().setName("run"));
    bench.laptop.memory = ProfileMemory.NONE;
    Hash newer = bench.save(bench.draft().setName("run")).id();
    bench.laptop.memory = profile;
    assertThat(meant("run")).isEqualTo(newer);
    goBack();
    assertThat(meant("run")).isEqualTo(newer);
  }

  @Test
  void anAcknowledgedJobStaysSavedWhenTooFewKeepersAreLeftToSaveOne() {
    // Else the keepers would bear witness themselves.
    bench.world.network().filter((_, _, it) -> it.getKeepers().getTell().getSaved().isEmpty());
    JobRecord unsent =
        bench.await(done -> bench.client().sign(bench.draft().build(), done, _ -> {}), 10_000);
    Chain known = bench.save();
    bench.stations.subList(3, 5).forEach(it -> it.machine.powerOff());
    assertThat(bench.retry(bench.client(), known.record()))
        .isEqualTo(new Submitted.Saved(known.id()));
    assertThat(bench.retry(bench.client(), unsent))
        .as("it has never had enough keepers")
        .isInstanceOf(Submitted.Unknown.class);
  }

  @Test
  void aNameMeansTheLaterJobThoughTheClockWasPutBackBetweenThem() {
    bench.laptop.machine.shiftWallClock(14_000);
    bench.save(bench.draft().setName("run"));
    bench.laptop.machine.shiftWallClock(-14_000);
    Hash newer = bench.save(bench.draft().setName("run")).id();
    assertThat(meant("run")).isEqualTo(newer);
  }

  private List<SimDisk.Snapshot> images() {
    return bench.stations.stream().map(it -> it.machine.disk().snapshot()).toList();
  }

  private void goBack() {
    goBack(images);
  }

  private void goBack(List<SimDisk.Snapshot> contents) {
    bench.stations.forEach(it -> it.machine.crash());
    for (int i = 0; i < contents.size(); i++) {
      bench.stations.get(i).machine.disk().restore(contents.get(i));
      bench.stations.get(i).machine.restart();
    }
    bench.world.runFor(20_000);
  }

  private State cancel() {
    JobStatus status = Bench.got(bench.await(it -> bench.client().cancel(job.id(), it), 10_000));
    return status.chain().state();
  }

  private Answer<JobStatus> ask() {
    return bench.await(done -> bench.client().status(job.id(), done), 10_000);
  }

  private State state() {
    return Bench.got(ask()).chain().state();
  }

  private State stateForAnotherProfile() {
    bench.laptop.memory = ProfileMemory.NONE;
    State state = state();
    bench.laptop.memory = profile;
    return state;
  }

  private Hash meant(String name) {
    return Bench.got(bench.await(done -> bench.client().resolve(name, done), 10_000));
  }
}
