package quarry.core.tiles;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.model.Hasher;
import quarry.model.Join;
import quarry.model.Tuples;
import quarry.model.Values;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;
import quarry.wire.Vertex.Kind;

final class TilingTest {
  private final Random random = new Random(1);
  private final Graph.Builder graph = Graph.newBuilder();
  private int tasksPerFailure = Integer.MAX_VALUE;

  @Test
  void aFalseTileCannotRepeatOneInputIntoAHugeGraph() {
    Outcome large = Outcome.newBuilder().setValue(ByteString.copyFrom(new byte[400_000])).build();
    IntStream.range(0, 4000).forEach(_ -> add(Kind.DONE, List.of()));
    add(Kind.TUPLE, List.of(0));
    ByteString input = Tuples.of(Collections.nCopies(4000, large)).getValue();
    StepReport opened = Tile.step(Tile.of(graph.build()).toBuilder().setInput(input).build());
    assertThat(opened.getSerializedSize()).isLessThan(10 * input.size());
    assertThat(opened.getTrouble()).isNotEmpty();
  }

  @Test
  void aTiledGraphHasThePlainOnesValueOrFailureInEveryOrderOfArrival() {
    int failures = 0;
    for (int trial = 0; trial < 1000; trial++) {
      Graph plain = randomGraph(2 + random.nextInt(120));
      Graph tiled = tile(plain, new Tiling(random.nextInt(9), random.nextInt(40)));
      tasksPerFailure = trial % 2 == 0 ? 20 : Integer.MAX_VALUE;
      Outcome expected = resolve(plain);
      assertThat(resolve(tiled)).isEqualTo(expected);
      failures += expected.hasFailure() ? 1 : 0;
    }
    assertThat(failures).isBetween(300, 500);
  }

  @Test
  void chainsBecomeColumnsThatShowOnlyTheirEnds() {
    Graph tiled = tile(mesh(8, 20, List::of), new Tiling(8, 10));
    assertThat(tilesOf(tiled)).hasSize(16);
    assertThat(tiled.getVerticesList()).filteredOn(it -> it.getKind() == Kind.PICK).hasSize(16);
  }

  @Test
  void onlyShortTasksOfAGraphThatIsWiderThanTheGridAreTiled() {
    Graph stencil = mesh(64, 20, x -> List.of((x + 63) % 64, x, (x + 1) % 64));
    assertThat(new CostModel(16, 1, 1, 2_000, 20).choose(stencil)).isEqualTo(new Tiling(16, 4));
    assertThat(new CostModel(16, 1, 1, 200_000, 20).choose(stencil)).isNull();
    assertThat(new CostModel(16, 1, 1, 2_000, 40_000).choose(stencil)).isNull();
    assertThat(new CostModel(64, 1, 1, 2_000, 20).choose(stencil)).isNull();
  }

  @Test
  void aCutCarriesItsTiling() {
    ByteString inner = ByteString.copyFromUtf8("any");
    ByteString cut = new Tiling(3, 7).before(inner);
    assertThat(Tiling.in(cut)).isEqualTo(new Tiling(3, 7));
    assertThat(Tiling.workersPartOf(cut)).isEqualTo(inner);
    assertThat(Tiling.in(inner)).isNull();
  }

  @Test
  void aSearchIsNotTiled() {
    add(Kind.ANY, List.of(add(Kind.SPAWN, List.of()), add(Kind.SPAWN, List.of())));
    assertThat(tile(graph.build(), new Tiling(1, 8))).isEqualTo(graph.build());
  }

  @Test
  void aTileThatDoublesAValueIsAMistake() {
    int value = add(Kind.SPAWN, List.of());
    for (int i = 0; i < 30; i++) {
      value = add(Kind.ALL, List.of(value, value));
    }
    add(Kind.TUPLE, List.of(value));
    assertThat(Tile.step(Tile.of(graph.build())).getOutcome().hasFailure()).isTrue();
  }

  @Test
  void aTileThatCopiesALargeInputOftenIsTroubleAndNoOutcome() {
    int input = add(Kind.DONE, List.of());
    add(Kind.TUPLE, IntStream.range(0, 100).mapToObj(_ -> add(Kind.THEN, List.of(input))).toList());
    Outcome large = Outcome.newBuilder().setValue(ByteString.copyFrom(new byte[100_000])).build();
    Task tile =
        Tile.of(graph.build()).toBuilder().setInput(Tuples.of(List.of(large)).getValue()).build();
    assertThat(Tile.step(tile).hasTrouble()).isTrue();
  }

  @Test
  void aGarbledTileOpensSoundlyOrIsAMistake() {
    Task tile = tilesOf(tile(mesh(2, 6, List::of), new Tiling(1, 12))).getFirst();
    for (int trial = 0; trial < 5000; trial++) {
      byte[] body = tile.getBody().toByteArray();
      body[random.nextInt(body.length)] = (byte) random.nextInt(20);
      Task garbled = tile.toBuilder().setBody(ByteString.copyFrom(body)).build();
      assertThat(run(garbled).getKindCase()).isNotEqualTo(Outcome.KindCase.KIND_NOT_SET);
    }
  }

  private static Graph tile(Graph plain, Tiling tiling) {
    return tiling.applyTo(StepReport.newBuilder().setGraph(plain).build()).getGraph();
  }

  private static List<Task> tilesOf(Graph tiled) {
    return tiled.getVerticesList().stream().map(Vertex::getTask).filter(Task::getTile).toList();
  }

  private Graph mesh(int width, int rows, IntFunction<List<Integer>> needs) {
    List<Integer> row =
        IntStream.range(0, width).mapToObj(_ -> add(Kind.SPAWN, List.of())).toList();
    for (int i = 1; i < rows; i++) {
      List<Integer> above = row;
      row = new ArrayList<>();
      for (int x = 0; x < width; x++) {
        row.add(
            add(
                Kind.THEN,
                List.of(add(Kind.ALL, needs.apply(x).stream().map(above::get).toList()))));
      }
    }
    add(Kind.ALL, row);
    return graph.build();
  }

  private Graph randomGraph(int size) {
    graph.clear();
    List<Kind> kinds =
        List.of(Kind.SPAWN, Kind.DONE, Kind.THEN, Kind.THEN, Kind.THEN, Kind.ALL, Kind.ALL);
    TreeSet<Integer> unused = new TreeSet<>();
    for (int v = 0; v < size; v++) {
      Kind kind = kinds.get(v == 0 ? 0 : random.nextInt(kinds.size()));
      int count = kind == Kind.THEN ? 1 : kind == Kind.ALL ? random.nextInt(4) : 0;
      List<Integer> inputs =
          random.ints(count, Math.max(0, v - 8), Math.max(1, v)).boxed().toList();
      unused.removeAll(inputs);
      unused.add(add(kind, inputs));
      graph.getVerticesBuilder(v).setPacks(kind == Kind.THEN && random.nextInt(8) == 0);
      if (random.nextInt(10) == 0) {
        graph.getVerticesBuilder(v).addPath("task " + v);
      }
    }
    add(Kind.ALL, List.copyOf(unused.reversed()));
    return graph.build();
  }

  private int add(Kind kind, List<Integer> inputs) {
    int v = graph.getVerticesCount();
    Vertex.Builder vertex = graph.addVerticesBuilder().setKind(kind).addAllInputs(inputs);
    if (kind == Kind.DONE) {
      vertex.setOutcome(value(v));
    } else if (kind == Kind.SPAWN || kind == Kind.THEN) {
      vertex.getTaskBuilder().setDepth(1).setBody(value(v).getValue());
    }
    return v;
  }

  private Outcome resolve(Graph whole) {
    TreeMap<Integer, Task> ready = new TreeMap<>();
    Join join = new Join(whole, ready::put);
    while (join.result() == null) {
      int v = List.copyOf(ready.keySet()).get(random.nextInt(ready.size()));
      join.resolve(v, run(ready.remove(v)));
    }
    return Objects.requireNonNull(join.result());
  }

  private Outcome run(Task task) {
    if (task.getTile()) {
      StepReport opened = Tile.step(task);
      return opened.hasGraph() ? resolve(opened.getGraph()) : opened.getOutcome();
    }
    long hash = Hasher.of("test").add(task).hash().a();
    return hash % tasksPerFailure == 0
        ? Outcome.newBuilder().setFailure(Failure.newBuilder().setMessage("at " + hash)).build()
        : value(hash);
  }

  private static Outcome value(long number) {
    return Outcome.newBuilder()
        .setValue(ByteString.copyFromUtf8((char) Values.FIRST_RUNTIME_TAG + "" + number))
        .build();
  }
}
