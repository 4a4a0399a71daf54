package quarry.core.tiles;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.core.tiles.Cells.Cell;
import quarry.wire.Graph;
import quarry.wire.Vertex;

/** Copies vertices of a plain graph into a new one: the tiled graph, or one tile's. */
final class TiledGraph {
  private final Graph plain;
  private final Graph.Builder copy = Graph.newBuilder();

  /** The new vertex that has the outcome of each plain one. */
  private final Map<Integer, Integer> places = new HashMap<>();

  private TiledGraph(Graph plain) {
    this.plain = plain;
  }

  /**
   * Each group of several cells becomes a tuple of its inputs, a tile, and a pick for each output.
   */
  static Graph of(Graph plain, List<List<Cell>> groups) {
    TiledGraph tiled = new TiledGraph(plain);
    for (List<Cell> group : groups) {
      if (group.size() == 1) {
        tiled.add(group.getFirst());
      } else {
        tiled.addTile(group);
      }
    }
    return tiled.copy.build();
  }

  private void addTile(List<Cell> group) {
    Set<Cell> inside = new HashSet<>(group);
    TiledGraph tile = new TiledGraph(plain);
    Vertex.Builder inputs = vertex(Vertex.Kind.TUPLE);
    for (Cell cell : group) {
      for (Cell need : cell.needs) {
        if (!inside.contains(need) && !tile.places.containsKey(need.head)) {
          tile.places.put(need.head, tile.append(vertex(Vertex.Kind.DONE)));
          inputs.addInputs(placeOf(need.head));
        }
      }
    }
    group.forEach(tile::add);
    List<Cell> used = group.stream().filter(cell -> !inside.containsAll(cell.users)).toList();
    Vertex.Builder outputs = vertex(Vertex.Kind.TUPLE);
    used.forEach(cell -> outputs.addInputs(tile.placeOf(cell.head)));
    tile.append(outputs);

    Vertex.Builder call =
        inputs.getInputsCount() == 0
            ? vertex(Vertex.Kind.SPAWN)
            : vertex(Vertex.Kind.THEN).addInputs(append(inputs));
    int result = append(call.setTask(Tile.of(tile.copy.build())));
    for (int i = 0; i < used.size(); i++) {
      places.put(used.get(i).head, append(vertex(Vertex.Kind.PICK).addInputs(result).setPick(i)));
    }
  }

  private void add(Cell cell) {
    for (int v : cell.vertices.reversed()) {
      Vertex.Builder vertex = plain.getVertices(v).toBuilder();
      for (int i = 0; i < vertex.getInputsCount(); i++) {
        vertex.setInputs(i, placeOf(vertex.getInputs(i)));
      }
      places.put(v, append(vertex));
    }
  }

  private int placeOf(int plainVertex) {
    return Objects.requireNonNull(places.get(plainVertex));
  }

  private int append(Vertex.Builder vertex) {
    return copy.addVertices(vertex).getVerticesCount() - 1;
  }

  private static Vertex.Builder vertex(Vertex.Kind kind) {
    return Vertex.newBuilder().setKind(kind);
  }
}
