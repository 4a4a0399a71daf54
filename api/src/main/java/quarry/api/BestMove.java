package quarry.api;

import java.util.Optional;

/**
 * What {@link Step#bestMove} finds.
 *
 * @param move the position after the first move that gets that score; empty if there are no moves
 */
public record BestMove<P>(int score, Optional<P> move) {}
