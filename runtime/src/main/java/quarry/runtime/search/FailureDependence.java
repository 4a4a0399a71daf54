package quarry.runtime.search;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.runtime.search.CyclicProbe.Question;
import quarry.wire.Outcome;

/**
 * Finds whether a probe that a {@link CyclicProbe} has left open depends on a position that fails
 * or lies too deep. Endless play is a draw, so only the player who needs more than 0 has to force
 * anything. It depends on such positions if that player could do so, were they all wins.
 */
final class FailureDependence {
  /** For each open question, how many more of its open inputs that player has to win. */
  private final Map<Goal, Integer> missing = new HashMap<>();

  private final Map<Goal, Outcome> wonBy = new HashMap<>();
  private final ArrayDeque<Goal> news = new ArrayDeque<>();

  private FailureDependence() {}

  /** The failure that it depends on, or {@link Join#ENDLESS} for a line that is too long. */
  static @Nullable Outcome about(Question root) {
    FailureDependence doubt = new FailureDependence();
    doubt.survey(root);
    doubt.spread();
    return doubt.wonBy.get(root);
  }

  private void survey(Question root) {
    ArrayDeque<Question> open = new ArrayDeque<>(List.of(root));
    missing.put(root, 0);
    while (!open.isEmpty()) {
      Question question = open.pop();
      boolean hasToForce = question.above >= 0;
      int openInputs = 0;
      for (Goal input : question.inputs) {
        Question reply = (Question) input;
        if (!reply.isResolved) {
          openInputs++;
          if (missing.putIfAbsent(reply, 0) == null) {
            open.addLast(reply);
          }
        } else if (hasToForce && reply.failure != null) {
          win(question, reply.failure);
        }
      }
      missing.put(question, hasToForce ? 1 : openInputs);
      if (!question.isOpen) {
        win(question, Join.ENDLESS);
      }
    }
  }

  private void spread() {
    while (!news.isEmpty()) {
      Goal won = news.pop();
      Outcome cause = Objects.requireNonNull(wonBy.get(won));
      for (Goal user : won.users) {
        if (missing.containsKey(user) && missing.merge(user, -1, Integer::sum) == 0) {
          win(user, cause);
        }
      }
    }
  }

  private void win(Goal question, Outcome cause) {
    if (wonBy.putIfAbsent(question, cause) == null) {
      news.addLast(question);
    }
  }
}
