package quarry.api;

import java.util.List;

/**
 * What a {@link BranchAndBound} search finds.
 *
 * @param path the nodes from the start to the solution, both included
 */
public record Solution<N>(double cost, List<N> path) {
  /** The solution itself. */
  public N node() {
    return path.getLast();
  }
}
