package quarry.core.keepers.seats;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.model.Hash;

/**
 * The {@linkplain AwaitedJobs jobs whose results} this keeper's stages read. Each has one {@link
 * EndWatch}, however many stages read it, for as long as any of those has no end.
 *
 * <p>An end never changes, so all keepers find the same. A doubt about one holds no stage back, and
 * clients pass it on to the stage's result.
 */
public final class AwaitedEnds {
  private static final class Stage {
    final Hash id;
    final List<EndWatch> inputs = new ArrayList<>();

    /** Present while this peer is to run the stage. */
    @Nullable Runnable start;

    Stage(Hash id) {
      this.id = id;
    }

    Optional<EndWatch> awaited() {
      return inputs.stream().filter(it -> !it.hasEnded()).findFirst();
    }

    void startIfReady() {
      if (start != null && awaited().isEmpty()) {
        start.run();
      }
    }
  }

  private record Input(EndWatch watch, Set<Stage> readers) {}

  private final RecordStore recordStore;
  private final EndWatch.Shared shared;
  private final Map<Hash, Stage> stages = new HashMap<>();
  private final Map<Hash, Input> inputs = new HashMap<>();

  public AwaitedEnds(KeeperContext keeperContext, RecordStore recordStore, EndWatch.Grid grid) {
    this.recordStore = recordStore;
    shared = new EndWatch.Shared(keeperContext, recordStore, grid, this::ended);
  }

  /** For each change to a record of this peer, be it a stage's or an input's. */
  public void changed(Hash id) {
    Input input = inputs.get(id);
    if (input != null) {
      input.watch.changed();
    }
    Entry entry = recordStore.find(id);
    Stage stage = stages.get(id);
    if (entry != null && entry.chain != null && !entry.hasEnded() && entry.keepsBlobs) {
      open(entry.chain.job());
    } else if (stage != null && stage.start == null) {
      close(stage);
    }
  }

  /** A keeper of the job says that its record has changed. */
  public void movedOn(PeerId keeper, Hash id) {
    Input input = inputs.get(id);
    if (input != null) {
      input.watch.movedOn(keeper);
    }
  }

  /** Runs the action once all the job's inputs have ended, unless it is replaced or cancelled. */
  void whenEnded(Job job, Runnable start) {
    Stage stage = open(job);
    if (stage == null) {
      start.run();
    } else {
      stage.start = start;
      stage.startIfReady();
    }
  }

  void cancel(Hash id) {
    Stage stage = stages.get(id);
    if (stage != null) {
      stage.start = null;
      changed(id);
    }
  }

  /** Why the job has not started, if that is for an input. */
  Optional<String> waitReason(Hash id) {
    return Optional.ofNullable(stages.get(id)).flatMap(Stage::awaited).map(EndWatch::waitReason);
  }

  /** The inputs for whose loss the job should fail. */
  List<Hash> lostInputs(Hash id) {
    Stage stage = stages.get(id);
    return stage == null
        ? List.of()
        : stage.inputs.stream().filter(EndWatch::isLost).map(it -> it.id).toList();
  }

  /** Whether a stage needs this peer's copy of the job's record. */
  boolean isRead(Hash id) {
    return inputs.containsKey(id) && recordStore.rank(id) == Chain.ENDED;
  }

  private @Nullable Stage open(Job job) {
    Stage known = stages.get(job.id());
    if (known != null) {
      return known;
    }
    List<Hash> awaited = AwaitedJobs.of(job.body());
    if (awaited.isEmpty()) {
      return null;
    }
    Stage stage = new Stage(job.id());
    stages.put(stage.id, stage);
    for (Hash id : awaited) {
      Input input =
          inputs.computeIfAbsent(
              id, _ -> new Input(new EndWatch(shared, id), new LinkedHashSet<>()));
      if (input.readers.add(stage)) {
        stage.inputs.add(input.watch);
      }
    }
    return stage;
  }

  private void close(Stage stage) {
    stages.remove(stage.id);
    for (EndWatch watch : stage.inputs) {
      Set<Stage> readers = readersOf(watch);
      readers.remove(stage);
      if (readers.isEmpty()) {
        inputs.remove(watch.id);
        watch.stop();
      }
    }
  }

  private void ended(EndWatch watch) {
    List.copyOf(readersOf(watch)).forEach(Stage::startIfReady);
  }

  private Set<Stage> readersOf(EndWatch watch) {
    return requireNonNull(inputs.get(watch.id)).readers;
  }
}
