package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimPayloads.Content;
import quarry.sim.world.World;
import quarry.wire.JobListing;
import quarry.wire.Outcome;

/**
 * A {@link StormTest} among keepers at their limits and peers without room, in which certificates
 * are renewed and whole committees leave. Then a large grid loses one disk after another.
 */
class CrowdedStormTest {
  @Test
  void everySavedJobEndsAndEachCommitteeDecidesOnce() {
    StormTest.seeds(4).forEach(seed -> new CrowdedStorm(seed).play());
  }

  @Test
  void aLargeGridKeepsItsJobsWhileDiskAfterDiskIsEmptied() {
    StormTest.seeds(1).forEach(seed -> new EmptyingStorm(seed).play());
  }

  private static final class CrowdedStorm extends StormTest.Storm {
    private static final KeeperLimits.Load FEW = new KeeperLimits.Load(2, 1000, 1 << 30);

    CrowdedStorm(int seed) {
      super(seed, _ -> new Bench(seed, 24, new KeeperLimits(FEW, FEW)));
    }

    @Override
    void play() {
      for (Station station : bench.stations) {
        var member = station.machine.owner().certificate().getBody().toBuilder();
        member.setExpiresMs(World.START_WALL_MS + 200_000);
        station.machine.renew(bench.world.cooperative().certify(member));
      }
      bench.stations.forEach(Station::boot);
      bench.world.runFor(10_000);
      watchRecords();
      List<Chain> jobs = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        Bench.Attempt attempt = bench.submit(bench.client(), bench.draft());
        if (attempt.reply instanceof Submitted.Saved) {
          jobs.add(Chain.verify(attempt.ticket, bench.signatures()));
        }
      }
      assertThat(jobs).as("seed %d", seed).hasSizeBetween(2, 11);
      bench.stations.forEach(this::renew);
      bench.world.runFor(150_000);
      for (int round = 0; round < 6; round++) {
        List<Station> keepers =
            bench.keepersOf(bench.seated(jobs.get(random.nextInt(jobs.size())).id()));
        disturb(new ArrayList<>(keepers));
      }
      List<Station> shuffled = new ArrayList<>(bench.up());
      Collections.shuffle(shuffled, random);
      // No task runs here to make a value again, so its one maker must have room for it.
      jobs.forEach(job -> shuffled.remove(makerOf(job)));
      shuffled.stream().limit(12).forEach(it -> it.machine.disk().payloads().setRoomBytes(1 << 20));

      for (Chain job : jobs) {
        Content value = Content.synthetic(job.id().a(), 2 << 20);
        makerOf(job).machine.disk().payloads().make(value);
        bench.finish(
            job.id(),
            Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
      }
      bench.world.runUntil(
          () -> jobs.stream().noneMatch(job -> bench.isRunning(job.id())), 300_000);
      assertThat(
              jobs.stream()
                  .filter(job -> bench.isRunning(job.id()))
                  .map(job -> bench.status(job.id()))
                  .map(it -> it.chain().epoch() + " hand-overs: " + it.progress().getWaitReason()))
          .as("seed %d", seed)
          .isEmpty();

      jobs.forEach(job -> watch(bench.end(job.id()).record()));
      assertThat(bench.world.log().events("peer_messages_malformed")).isEmpty();
    }

    private Station makerOf(Chain job) {
      return bench.keepersOf(bench.seated(job.id())).getFirst();
    }

    private void renew(Station station) {
      station.machine.crash();
      station.machine.renew(station.machine.owner().certificate());
      station.machine.restart();
      bench.world.runFor(3_000);
    }

    /** Two keepers vanish, or all leave with a warning. As many newcomers take their place. */
    private void disturb(List<Station> keepers) {
      Collections.shuffle(keepers, random);
      List<Station> going = random.nextBoolean() ? keepers : keepers.subList(0, 2);
      for (Station keeper : going) {
        Runnable off = () -> bench.world.after(100, keeper.machine::powerOff);
        bench.world.after(random.nextInt(300), going.size() > 2 ? () -> keeper.leave(off) : off);
      }
      bench.world.runFor(20_000);
      going.forEach(_ -> bench.join());
      bench.world.runFor(20_000);
    }
  }

  private static final class EmptyingStorm extends StormTest.Storm {
    EmptyingStorm(int seed) {
      super(seed, _ -> new Bench(seed, 70));
    }

    @Override
    void play() {
      bench.start();
      watchRecords();
      List<Chain> jobs = Stream.generate(() -> bench.save()).limit(4).toList();
      bench.finish(jobs.getFirst().id());
      bench.client().cancel(jobs.getLast().id(), _ -> {});
      List<Station> victims =
          new ArrayList<>(
              jobs.stream().flatMap(job -> bench.keepersOf(job).stream()).distinct().toList());
      Collections.shuffle(victims, random);
      for (int i = 0; i < victims.size(); i++) {
        bench.world.runFor(i % 2 == 0 ? 30_000 : random.nextInt(1_000));
        Machine machine = victims.get(i).machine;
        machine.crash();
        machine.disk().restore(SimDisk.Snapshot.EMPTY);
        machine.restart();
      }
      jobs.forEach(job -> bench.finish(job.id()));
      jobs.subList(0, 3).forEach(job -> bench.assertAnswer(job.id()));
      assertThat(bench.end(jobs.getLast().id()).state())
          .as("seed %d", seed)
          .isEqualTo(JobListing.State.CANCELLED);
    }
  }
}
