package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.wire.Decision;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;

/**
 * Faults come about twice a second, at keepers alone, while jobs are saved, ended and cancelled.
 * Every record that crosses the network is watched for a committee that has decided two things. Set
 * the properties storm.seeds and storm.first for a longer run, or for other seeds.
 */
class StormTest {
  @Test
  void everyAnswerIsTrueAndEachCommitteeDecidesOnce() {
    seeds(25).forEach(seed -> new Storm(seed).play());
  }

  /** One loss or one backup at most, which is all that five keepers withstand beside restarts. */
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void soTooWhileASpareSeatComesAndGoes(int members) {
    seeds(8)
        .forEach(seed -> {
          Storm storm = new Storm(seed, _ -> new Bench(seed, members));
          storm.losses = Storm.MAX_LOSSES - 1;
          storm.play();
        });
  }

  static IntStream seeds(int usualCount) {
    int first = Integer.getInteger("storm.first", 0);
    return IntStream.range(first, first + Integer.getInteger("storm.seeds", usualCount));
  }

  static class Storm {
    private static final int FAULTS = 100;
    private static final int MAX_LOSSES = 2;

    final int seed;
    final Bench bench;
    final SplittableRandom random;
    final List<Bench.Attempt> attempts = new ArrayList<>();
    final Map<Hash, Long> cancelledMs = new HashMap<>();
    int losses;
    private final Map<Hash, Hash> decisions = new HashMap<>();
    private final List<Runnable> repairs = new ArrayList<>();

    Storm(int seed) {
      this(seed, random -> new Bench(seed, random.nextInt(10, 17)));
    }

    Storm(int seed, Function<SplittableRandom, Bench> grid) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      bench = grid.apply(random);
    }

    void watchRecords() {
      bench.world.network().filter((_, _, message) -> watch(message.getKeepers()));
    }

    void play() {
      rage();
      bench.world.runFor(30_000);
      attempts.forEach(this::settle);
      bench.world.runFor(60_000);
      assertThat(bench.up().stream().flatMap(s -> s.keepers.seats().stream()).map(Chain::id))
          .as("seed %d", seed)
          .isEmpty();
      assertThat(bench.up().stream().flatMap(s -> s.roots.keySet().stream()))
          .as("seed %d", seed)
          .isEmpty();
      assertThat(bench.world.log().events("peer_messages_malformed")).isEmpty();
    }

    /** Causes the faults, and then repairs what can be repaired. */
    void rage() {
      bench.start();
      watchRecords();
      for (int i = 0; i < FAULTS; i++) {
        if (i % 8 == 0) {
          submit();
        }
        trouble(bench.stations.get(random.nextInt(bench.stations.size())));
        bench.world.runFor(delayMs(0, 1_000));
      }
      List.copyOf(repairs).forEach(this::repair);
    }

    long delayMs(int least, int bound) {
      return random.nextInt(least, bound);
    }

    private void submit() {
      Bench.Attempt attempt = bench.begin(bench.client(), bench.draft());
      attempts.add(attempt);
      long endMs = delayMs(100, 30_000);
      bench.world.after(endMs, () -> withId(attempt, bench::finish));
      if (random.nextBoolean()) {
        bench.world.after(endMs - 50, () -> withId(attempt, this::cancel));
      }
    }

    private void cancel(Hash id) {
      cancelledMs.put(id, bench.world.nowMs());
      bench.client().cancel(id, _ -> {});
    }

    private static void withId(Bench.Attempt attempt, Consumer<Hash> action) {
      if (attempt.ticket != null) {
        action.accept(Job.idOf(attempt.ticket.getSubmission().getBody()));
      }
    }

    private void settle(Bench.Attempt attempt) {
      Submitted reply = attempt.reply;
      if (reply instanceof Submitted.Unknown) {
        reply = bench.retry(bench.client(), attempt.ticket);
      }
      if (reply instanceof Submitted.Saved(Hash id)) {
        bench.finish(id);
        watch(bench.end(id).record());
      } else {
        assertThat(reply)
            .as("seed %d", seed)
            .isInstanceOfAny(Submitted.Busy.class, Submitted.Unreachable.class);
        assertThat(attempt.ticket).as("seed %d signed a job, and turned it away", seed).isNull();
      }
    }

    void trouble(Station station) {
      Machine machine = station.machine;
      SimNetwork network = bench.world.network();
      if (!machine.isAwake()) {
        return;
      }
      switch (random.nextInt(12)) {
        case 0, 1 -> stop(machine, machine::crash);
        case 2 -> stop(machine, machine::powerOff);
        case 3 -> station.keepers.leave(() -> stop(machine, machine::crash));
        case 4 -> {
          machine.pause(
              random.nextInt(2) == 0 ? Machine.SleepClock.STANDS_STILL : Machine.SleepClock.LEAPS);
          later(machine::resume);
        }
        case 5 -> {
          machine.disk().setFull(true);
          later(() -> machine.disk().setFull(false));
        }
        case 6 -> later(network.cut((from, _) -> from.equals(machine))::undo);
        case 7 -> {
          long half = random.nextLong();
          long side = half & random.nextLong();
          later(
              network.cut((a, b) -> ((side >> a.index()) & 1) != ((side >> b.index()) & 1))::undo);
        }
        case 8 -> {
          network.setWeather(new SimNetwork.Weather(0.15, 0.15, random.nextInt(1, 1_500)));
          later(() -> network.setWeather(SimNetwork.Weather.CLEAR));
        }
        case 9 -> lose(machine);
        case 10 -> {
          if (random.nextInt(8) == 0) {
            bench.up().forEach(other -> stop(other.machine, other.machine::powerOff));
          }
        }
        default -> machine.leapClock(random.nextInt(600_000));
      }
    }

    void lose(Machine machine) {
      if (random.nextInt(3) > 0 || ++losses > MAX_LOSSES) {
        return;
      }
      if (random.nextBoolean()) {
        machine.powerOff();
        bench.join();
        return;
      }
      SimDisk.Snapshot old = machine.disk().snapshot();
      later(() -> {
        machine.crash();
        machine.disk().restore(old);
        machine.restart();
      });
    }

    void stop(Machine machine, Runnable how) {
      if (machine.isUp()) {
        bench.world.after(0, how);
        later(() -> {
          if (!machine.isUp()) {
            machine.restart();
          }
        });
      }
    }

    void later(Runnable repair) {
      repairs.add(repair);
      bench.world.after(delayMs(100, 8_000), () -> repair(repair));
    }

    private void repair(Runnable repair) {
      if (repairs.remove(repair)) {
        repair.run();
      }
    }

    boolean watch(KeepersMessage message) {
      watch(message.getCopy().getRecord());
      watch(message.getTell().getRecord());
      watch(message.getInvite().getRecord());
      return true;
    }

    void watch(JobRecord record) {
      List<Decision> chain = new ArrayList<>(record.getHandoversList());
      if (record.hasEnd()) {
        chain.add(record.getEnd());
      }
      for (int epoch = 0; epoch < chain.size(); epoch++) {
        Hash question = Statements.question(Job.idOf(record.getSubmission().getBody()), epoch);
        Hash motion = Statements.motion(chain.get(epoch).getMotion());
        assertThat(decisions.computeIfAbsent(question, _ -> motion))
            .as("seed %d", seed)
            .isEqualTo(motion);
      }
    }
  }
}
