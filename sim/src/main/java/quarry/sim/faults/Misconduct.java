package quarry.sim.faults;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.model.Values;
import quarry.sim.grid.Host;
import quarry.sim.world.Mix;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Makes a host misbehave, by standing between its honest peer and its workers. */
public final class Misconduct {
  /** Stands in for {@link Workers#run}. */
  public interface Runner {
    Workers.Step run(Job job, StepOrder order, Consumer<StepReport> done);
  }

  private Misconduct() {}

  /**
   * The host gives a wrong value for a share of its steps, in checks too. Wrong numbers differ from
   * liar to liar; wrong booleans cannot. Call this before the host starts, like all methods here.
   *
   * @param fromMs the time of the world until which it is honest
   */
  public static void lie(Host host, double share, long fromMs) {
    RandomGenerator random = host.machine().world().newRandom();
    long quirk = random.nextLong();
    changeReports(
        host,
        report -> {
          if (!report.getOutcome().hasValue()
              || host.machine().world().nowMs() < fromMs
              || random.nextDouble() >= share) {
            return report;
          }
          host.machine().monitor().count("lies_told", 1);
          ByteString wrong = falsify(report.getOutcome().getValue(), quirk);
          return report.toBuilder().setOutcome(Outcome.newBuilder().setValue(wrong)).build();
        });
  }

  /** The host takes loans and checks, keeps its loans alive, and never finishes a step. */
  public static void hoard(Host host) {
    wrapWorkers(host, env -> (_, _, _) -> endless(env));
  }

  /** A step that never ends. */
  public static Workers.Step endless(Env env) {
    return new Countdown(env.clock(), Integer.MAX_VALUE, () -> {});
  }

  public static void changeReports(Host host, UnaryOperator<StepReport> change) {
    wrapWorkers(
        host,
        env ->
            (job, order, done) -> env.workers().run(job, order, r -> done.accept(change.apply(r))));
  }

  /** The wrapper is given the true environment at each boot. */
  public static void wrapWorkers(Host host, Function<Env, Runner> wrapper) {
    host.markDishonest();
    host.machine().wrap(env -> env.withWorkers(workers(env.workers(), wrapper.apply(env))));
  }

  /** Another value of the same type, which depends only on the true one and the quirk. */
  public static ByteString falsify(ByteString value, long quirk) {
    if (value.size() == 1) {
      return value.equals(Values.TRUE) ? Values.FALSE : Values.TRUE;
    }
    byte[] bytes = value.toByteArray();
    long noise = (Mix.of(quirk, value) | 1) & 0x7f7f7f7f;
    // Of anything but a long number only the last byte, so that the value can still be decoded.
    for (int i = 0; i < (bytes.length == 1 + Long.BYTES ? Integer.BYTES : 1); i++) {
      bytes[bytes.length - 1 - i] ^= (byte) (noise >>> (8 * i));
    }
    return ByteString.copyFrom(bytes);
  }

  public static Workers workers(Workers real, Runner runner) {
    return new ForwardingWorkers(real) {

      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        return runner.run(job, order, done);
      }
    };
  }
}
