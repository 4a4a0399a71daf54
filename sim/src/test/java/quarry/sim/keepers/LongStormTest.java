package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.client.Submitted;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;

/**
 * {@link StormTest} with faults and jobs that outlast the retention, replays of old records, power
 * cuts in mid-decision and, in odd seeds, a keeper that says every job is over.
 */
class LongStormTest {
  @Test
  void everySavedJobEndsAndEachCommitteeDecidesOnce() {
    StormTest.seeds(8).forEach(seed -> new LongStorm(seed).play());
  }

  static final class LongStorm extends StormTest.Storm {
    private final long retentionMs;
    private final List<JobRecord> seen = new ArrayList<>();
    private final Set<Hash> ended = new HashSet<>();
    private boolean raging = true;

    LongStorm(int seed) {
      super(seed);
      retentionMs = random.nextInt(20_000, 60_000);
      bench.world.cooperative().amend(charter -> charter.setRetentionMs(retentionMs));
      if (seed % 2 == 1) {
        losses++;
        bench.stations.getFirst().sayJobsAreOver(() -> bench.world.nowMs() % 20_000 > 10_000);
      }
    }

    @Override
    void play() {
      readDisks();
      rage();
      raging = false;
      List<Hash> saved = new ArrayList<>();
      bench.world.runFor(10_000);
      for (Bench.Attempt attempt : attempts) {
        if (attempt.reply instanceof Submitted.Saved(Hash id)) {
          saved.add(id);
          bench.finish(id);
        }
      }
      bench.world.runUntil(() -> ended.containsAll(saved), 600_000);
      saved.removeIf(this::hasExpiredCancelled);
      assertThat(ended).as("seed %d", seed).containsAll(saved);
      // Time for a second end, and for whatever follows from dropping the first.
      bench.world.runFor(2 * retentionMs);
      assertThat(bench.world.log().events("peer_messages_malformed")).isEmpty();
    }

    /**
     * A job that its owner has cancelled is dropped with no end if its keepers then have no quorum
     * for a retention, as {@link HalfSavedTest} demands. These faults can last that long.
     */
    private boolean hasExpiredCancelled(Hash id) {
      return cancelledMs.containsKey(id)
          && bench.world.log().events("keepers_cancellations_expired").stream()
              .anyMatch(it ->
                  it.detail().equals(id.toString())
                      && it.atMs() > cancelledMs.get(id) + retentionMs);
    }

    @Override
    long delayMs(int least, int bound) {
      return super.delayMs(least, bound) * (random.nextInt(4) == 0 ? 16 : 1);
    }

    @Override
    void trouble(Station station) {
      super.trouble(station);
      if (!seen.isEmpty() && station.machine.isAwake()) {
        KeepersMessage.Copy.Builder copy =
            KeepersMessage.Copy.newBuilder().setRecord(seen.get(random.nextInt(seen.size())));
        Message replay =
            Message.newBuilder().setKeepers(KeepersMessage.newBuilder().setCopy(copy)).build();
        for (Station other : bench.up()) {
          if (!other.equals(station)) {
            station.machine.env().network().send(other.machine.id(), replay);
          }
        }
      }
    }

    @Override
    boolean watch(KeepersMessage message) {
      if (raging && message.getStand().hasCommit() && random.nextInt(400) == 0) {
        bench.up().stream()
            .filter(station -> station.machine.isAwake() && random.nextBoolean())
            .forEach(station -> stop(station.machine, station.machine::powerOff));
      }
      return super.watch(message);
    }

    @Override
    void watch(JobRecord record) {
      super.watch(record);
      if (record.hasEnd()) {
        ended.add(Job.idOf(record.getSubmission().getBody()));
      } else if (record.hasSubmission() && !seen.contains(record)) {
        seen.add(record);
      }
    }

    /** A result may expire before any client can ask, and need not cross the network. */
    private void readDisks() {
      bench.stations.forEach(station -> station.records().forEach(this::watch));
      bench.world.after(retentionMs / 4, this::readDisks);
    }
  }
}
