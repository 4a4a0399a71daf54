package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * What this peer can sign about a task, with all that a checker needs to find the same. The claim
 * is never asserted: it is derived from steps that ran here and from certified facts, by the same
 * {@link Derivation} that the checker uses.
 */
public final class OwnEvidence implements Evidence.Sound {
  /**
   * A checker allows an item no more fuel than this for the time that it claims, so that none can
   * pass for short. A tight loop burns about 12,000.
   */
  public static final long MAX_FUEL_PER_MICRO = 50_000;

  /** What a step costs a checker beside its own time. */
  private static final long STEP_MICROS = 200;

  private static final long VALUE_BYTES_PER_MICRO = 25;

  private static final int LARGE_INPUT_BYTES = 16 << 10;

  /** A step that ran here. */
  private record Step(
      Fact result,
      ByteString cut,
      ByteString advice,
      long fuel,
      long cpuMicros,
      boolean vouched,
      long inputBytes) {}

  private final Task task;
  private final Fact claim;
  private final Parts parts;

  private OwnEvidence(Task task, Fact claim, Parts parts) {
    this.task = task;
    this.claim = claim;
    this.parts = parts;
  }

  /** The report is this peer's worker's, and has an outcome or a graph. */
  public static OwnEvidence ofStep(Job job, Hash taskId, Task task, StepReport report) {
    Fact result = Facts.resultOf(taskId, report);
    Parts parts = new Parts();
    parts.add(
        taskId,
        new Step(
            result,
            report.getCut(),
            report.getAdvice(),
            report.getFuel(),
            report.getCpuMicros(),
            report.getVouched(),
            largeInputBytes(task)));
    OwnEvidence derived = result.hasOutcome() ? null : parts.derive(job, task);
    return derived == null ? new OwnEvidence(task, result, parts) : derived;
  }

  /** The size of an input that is in place, if it is large enough to add to a check's time. */
  public static long largeInputBytes(Task task) {
    return task.getInput().size() > LARGE_INPUT_BYTES ? task.getInput().size() : 0;
  }

  @Override
  public Fact fact() {
    return claim;
  }

  /** Whether it is a check that has accepted its input, wherever that came from. */
  public boolean isVouched() {
    Step step = parts.steps.get(Hash.from(claim.getTaskId()));
    return step != null && step.vouched() && step.result().hasOutcome();
  }

  /** What checking it takes. */
  public long cpuMicros() {
    return parts.cpuMicros;
  }

  /**
   * That time, with a microsecond for each byte to be sent, and the time to fetch the values that
   * it rests on. Those stay in the caches until it is certified.
   */
  public long weight() {
    return parts.cpuMicros
        + parts.bytes
        + STEP_MICROS * parts.steps.size()
        + parts.valueBytes / VALUE_BYTES_PER_MICRO;
  }

  /** What its own value would add to the weight of an item that rests on it. */
  public long outcomeFetchMicros() {
    long bytes = 0;
    for (Payload payload : claim.getOutcome().getPayloadsList()) {
      bytes += payload.getSize();
    }
    return bytes / VALUE_BYTES_PER_MICRO;
  }

  public Collection<Certified> facts() {
    return Collections.unmodifiableCollection(parts.facts.values());
  }

  /** Where each of its steps that spawned was cut. */
  public Map<Hash, ByteString> cuts() {
    Map<Hash, ByteString> cuts = new LinkedHashMap<>();
    parts.steps.forEach((id, step) -> {
      if (step.result().hasGraph()) {
        cuts.put(id, step.cut());
      }
    });
    return cuts;
  }

  /** How to run the task's own step again, if that ran here and spawned. */
  public @Nullable StepReport spawningStep() {
    Step step = parts.steps.get(Hash.from(claim.getTaskId()));
    return step == null || !step.result().hasGraph()
        ? null
        : StepReport.newBuilder()
            .setCut(step.cut())
            .setFuel(step.fuel())
            .setCpuMicros(step.cpuMicros())
            .build();
  }

  /** What a checker may have to fetch, and then some. */
  public List<Payload> payloads() {
    List<Payload> payloads = new ArrayList<>(task.getPayloadsList());
    parts.facts.values().forEach(fact -> payloads.addAll(Facts.payloads(fact.fact())));
    parts.witnesses.forEach(witness -> payloads.addAll(witness.getInput().getPayloadsList()));
    return payloads;
  }

  /** It has no date yet. */
  public CheckItem item() {
    CheckItem.Builder item = CheckItem.newBuilder().setTask(task).setCpuMicros(parts.cpuMicros);
    parts.steps.forEach((id, step) -> {
      item.addSteps(
          CheckItem.Step.newBuilder().setTask(id.a()).setCut(step.cut()).setAdvice(step.advice()));
      item.setFuel(item.getFuel() + step.fuel());
    });
    parts.facts.values().forEach(fact -> item.addFacts(fact.fact().toBuilder().clearSources()));
    item.setCpuMicros(Math.max(parts.cpuMicros, item.getFuel() / MAX_FUEL_PER_MICRO));
    return item.addAllWitnesses(parts.witnesses).build();
  }

  /** Sound evidence about some tasks: one step or fact for each. */
  public static final class Parts {
    private final Map<Hash, Step> steps = new LinkedHashMap<>(2);
    private final Map<Hash, Certified> facts = new LinkedHashMap<>(2);
    private final List<CheckItem.Witness> witnesses = new ArrayList<>(0);
    private long cpuMicros;
    private long bytes;
    private long valueBytes;

    public void add(Evidence.Sound evidence) {
      switch (evidence) {
        case Certified fact -> add(fact);
        case OwnEvidence own -> {
          own.parts.steps.forEach(this::add);
          own.parts.facts.values().forEach(this::add);
          own.parts.witnesses.forEach(this::add);
        }
      }
    }

    /** Adds a check that has vouched for this vertex of the parent's graph. */
    public void addWitness(Hash parentId, int vertex, OwnEvidence check) {
      add(check);
      add(
          CheckItem.Witness.newBuilder()
              .setTask(parentId.a())
              .setVertex(vertex)
              .setInput(check.task.toBuilder().clearBody())
              .build());
    }

    public long bytes() {
      return bytes;
    }

    /**
     * They must hold the task's own step or fact, and are not to be changed afterwards. Null if its
     * lists take so much memory that no checker would vote on it.
     */
    public @Nullable OwnEvidence derive(Job job, Task task) {
      Derivation derivation = new Derivation(job, task, List.of(), witnesses);
      steps.values().forEach(step -> derivation.know(step.result(), step.vouched()));
      facts.values().forEach(fact -> derivation.know(fact.fact(), false));
      try {
        derivation.advance();
      } catch (Derivation.TooLarge e) {
        return null;
      }
      return new OwnEvidence(task, Objects.requireNonNull(derivation.result()), this);
    }

    private void add(Hash id, Step step) {
      if (isNew(id)) {
        steps.put(id, step);
        cpuMicros += step.cpuMicros();
        bytes += step.advice().size();
        valueBytes += step.inputBytes();
      }
    }

    private void add(Certified fact) {
      if (isNew(fact.taskId())) {
        facts.put(fact.taskId(), fact);
        bytes += Facts.signedBytes(fact.fact());
        for (Payload payload : fact.fact().getOutcome().getPayloadsList()) {
          valueBytes += Math.clamp(payload.getSize(), 0, Integer.MAX_VALUE);
        }
      }
    }

    private void add(CheckItem.Witness witness) {
      witnesses.add(witness);
      bytes += witness.getSerializedSize();
    }

    private boolean isNew(Hash id) {
      return !steps.containsKey(id) && !facts.containsKey(id);
    }
  }
}
