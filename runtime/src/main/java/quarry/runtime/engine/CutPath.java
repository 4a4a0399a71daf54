package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.search.Paths;

/**
 * Names the cuts of a job that has shared tasks. How many calls come before a cut depends on what
 * the worker knew, so it is named by the input that each node on the stack has come to. A task on
 * that line is run even if its value is known. Beside the line no limit on the frontier applies,
 * since nothing there is part of the graph.
 */
final class CutPath {
  /** Lower nodes are left out of a cut if what they have found is kept anyway. */
  private static final int USUAL_FRAMES = 32;

  /** A full frontier, and then the nodes of one run. */
  private static final int MAX_FRAMES = 4 * Limits.MAX_FORMULA_NODES;

  /** What a frame takes in a frontier if it holds no data to speak of. */
  private static final int LIGHT_FRAME_BYTES = 128;

  private static final long MAX_UNSAVED_FUEL = 10 * Meter.FUEL_PER_MILLI;

  /** Shared tasks are split only once they have taken this long. */
  private static final long WHOLE_NANOS = 100_000_000;

  private final OpenSharedTasks sharing;
  private int[] given = {};

  /** The given line is the one that ends before the step's second call. */
  private boolean isSplitOnly;

  /** How many nodes at the bottom of the stack are at the given inputs. */
  private int followed;

  /** The first node that a frontier could not hold, while it is on the stack. */
  private int crowdedFrames = Integer.MAX_VALUE;

  private long unsavedWhenCrowded;

  CutPath(OpenSharedTasks sharing) {
    this.sharing = sharing;
  }

  /** Bytes that name no line ask for the outcome. */
  void follow(ByteString cut) {
    given = Paths.parse(cut, MAX_FRAMES);
    isSplitOnly = cut.equals(Cuts.SPLIT_ONLY);
    followed = 0;
    crowdedFrames = Integer.MAX_VALUE;
  }

  boolean isGiven() {
    return given.length > 0 || isSplitOnly;
  }

  /** Whether the next call, with so many nodes on the stack, is on the given line. */
  boolean passesThrough(int frames) {
    return isGiven() && followed == frames;
  }

  /** Precedes each input of the top node, and says whether the given line ends there. */
  boolean endsAt(Node top, int frames) {
    if (isSplitOnly) {
      return !(top.inputs[top.next] instanceof Node);
    }
    int level = frames - 1;
    followed = Math.min(followed, level);
    if (followed == level && level < given.length && given[level] == top.next) {
      followed++;
    }
    return isGiven() && followed == given.length;
  }

  /**
   * Another peer would have to find again what this one has, and rounds need the task whole. A
   * crowded stack is left to {@link #isOverdue}.
   */
  boolean isBetterLeftWhole(long ageNanos, boolean isCrowded) {
    return sharing.misses > 0 && (ageNanos < WHOLE_NANOS || isCrowded);
  }

  /**
   * Whether the stack is too deep for a frontier, and yet takes little memory. A cut would throw
   * the top of it away.
   */
  boolean isDeepAndLight(int frames, long frontierBytes) {
    return sharing.isWithinTask()
        && frames > Limits.FRONTIER_FRAMES
        && frontierBytes <= Limits.FRONTIER_BYTES + (long) LIGHT_FRAME_BYTES * frames;
  }

  /** Whether a host should stop, as it is doing much that a cut would have to throw away. */
  boolean isOverdue(int frames, boolean isCrowded, long fuel) {
    long unsaved = fuel - sharing.savedFuel;
    if (!isCrowded || frames < crowdedFrames) {
      crowdedFrames = isCrowded ? frames : Integer.MAX_VALUE;
      unsavedWhenCrowded = unsaved;
    }
    return unsaved - unsavedWhenCrowded > Math.max(MAX_UNSAVED_FUEL, fuel / 2);
  }

  /** The node at which a host that stops now cuts its stack. */
  Node choose(Node top, int frames, long fuel) {
    Node chosen = top;
    int tooMany = Math.min(crowdedFrames, Limits.FRONTIER_FRAMES + 1);
    boolean fits = frames < tooMany;
    long unsaved = fuel - sharing.savedFuel;
    Node above = top;
    for (Node node = top.parent; node != null; above = node, node = node.parent) {
      frames--;
      // The nodes of one run share slots, so a cut lies only where one run called another.
      if (node.inputs[node.next] instanceof Node) {
        continue;
      } else if (fits && (frames < USUAL_FRAMES || unsaved - above.unsavedFuel > fuel / 16)) {
        break;
      }
      chosen = node;
      fits = frames < tooMany;
    }
    return chosen;
  }

  static ByteString to(Node top) {
    int frames = 0;
    for (@Nullable Node node = top; node != null; node = node.parent) {
      frames++;
    }
    int[] line = new int[frames];
    for (@Nullable Node node = top; node != null; node = node.parent) {
      line[--frames] = node.next;
    }
    return Paths.wire(line).toByteString();
  }
}
