package quarry.core.tiles;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.tiles.Cells.Cell;
import quarry.wire.StepReport;

/**
 * How a step's graph is tiled. It stands in front of the step's cut, and so reaches checkers and
 * ledgers with that.
 *
 * @param lanes how many tiles are to be ready side by side, where the graph is that wide
 * @param maxTasks in one tile
 */
public record Tiling(int lanes, int maxTasks) {
  static final int MAX_TASKS = 512;

  private static final ByteString MARK = ByteString.copyFromUtf8("\u007ftiling\u007f");
  private static final int BYTES = MARK.size() + 2 * Integer.BYTES;

  public Tiling {
    lanes = Math.max(1, lanes);
    maxTasks = Math.clamp(maxTasks, 1, MAX_TASKS);
  }

  public static @Nullable Tiling in(ByteString cut) {
    if (cut.size() < BYTES || !cut.startsWith(MARK)) {
      return null;
    }
    ByteBuffer numbers = cut.substring(MARK.size(), BYTES).asReadOnlyByteBuffer();
    return new Tiling(numbers.getInt(), numbers.getInt());
  }

  /** What the worker is told of a cut that has a tiling. */
  public static ByteString workersPartOf(ByteString cut) {
    return cut.substring(BYTES);
  }

  public ByteString before(ByteString cut) {
    ByteBuffer numbers = ByteBuffer.allocate(2 * Integer.BYTES).putInt(lanes).putInt(maxTasks);
    return MARK.concat(ByteString.copyFrom(numbers.flip())).concat(cut);
  }

  /** A worker's report with its graph tiled, if it has one that can be. */
  public StepReport applyTo(StepReport report) {
    List<Cell> cells = Cells.of(report.getGraph());
    if (cells.isEmpty()) {
      return report;
    }
    return report.toBuilder()
        .setGraph(TiledGraph.of(report.getGraph(), Partition.of(cells, this)))
        .setCut(before(report.getCut()))
        .clearBegun()
        .build();
  }
}
