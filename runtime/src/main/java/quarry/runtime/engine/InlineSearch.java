package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Incumbents;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.Task;

/**
 * Runs a whole search as one call of a step, so that the shared tasks above it can be finished and
 * kept. The search's own steps are those of any host, on a clock that stands still.
 */
final class InlineSearch implements Searches.Pacer {
  /** The step that it is part of. */
  interface Step {
    /** Hears of more work, and says whether the search has to be given up. */
    boolean givesUpAfter(long fuel, long visits);
  }

  private final Program program;
  private final Incumbents incumbents;
  private final Caller caller;
  private final Step step;
  private final Map<Payload, ByteString> payloads = new HashMap<>();
  private final WireTasks wire;
  private boolean isGivenUp;

  /** The encoded size of its outcome. */
  long bytes;

  InlineSearch(
      Program program, Incumbents incumbents, Caller caller, PayloadCache cache, Step step) {
    this.program = program;
    this.incumbents = incumbents;
    this.caller = caller;
    this.step = step;
    wire = new WireTasks(program.codec(), new Scratch(payloads, cache));
  }

  /** Gives the held outcome, or null if it was given up. */
  @Nullable Object run(Body search) {
    Walk walk = new Walk();
    try {
      for (Task task = wire.task(search.rope(), 0); task != null; task = walk.next()) {
        Body body = Body.parse(wire.unload(task.getBody()));
        Searches searches = new Searches(program, incumbents, this, caller, wire, task);
        walk.take(searches.run(body, StepOrder.getDefaultInstance()).build());
        searches.nanos();
      }
    } catch (StepStopped stop) {
      if (!isGivenUp) {
        throw stop;
      }
      return null;
    }
    return held(Objects.requireNonNull(walk.outcome()));
  }

  @Override
  public long nanosAfter(long fuel, long visits) {
    isGivenUp = step.givesUpAfter(fuel, visits);
    if (isGivenUp) {
      throw new StepStopped(StepStopped.Reason.CANCELLED, "the search is long");
    }
    return 0;
  }

  @Override
  public boolean isHurried() {
    return false;
  }

  @Override
  public boolean isInlined() {
    return true;
  }

  private Object held(Outcome outcome) {
    payloads.keySet().retainAll(outcome.getPayloadsList());
    if (outcome.hasValue()) {
      Rope value = wire.unload(outcome.getValue());
      bytes = value.size();
      return Held.of(value);
    }
    Task shows = outcome.getFailure().getTask();
    List<Piece> pieces = new ArrayList<>(wire.unload(shows.getBody()).stored());
    pieces.addAll(wire.unload(shows.getInput()).stored());
    Held.Failed failed = new Held.Failed(outcome, pieces);
    bytes = failed.size();
    return failed;
  }

  /** A worker cannot read back from its peer what is new in the step. */
  private record Scratch(Map<Payload, ByteString> payloads, PayloadCache cache) implements Depot {
    @Override
    public ByteString read(Payload payload) {
      return Objects.requireNonNull(payloads.get(payload));
    }

    @Override
    public void write(Payload payload, ByteString bytes) {
      payloads.put(payload, bytes);
    }
  }
}
