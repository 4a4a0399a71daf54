import java.util.List;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/** The first player is sure of 1, which no move gets. The first move can go on for ever. */
public record StandPat() implements Task<String> {
  public Step<String> run() {
    return Step.bestMove(new Rules(), "start")
        .then(best -> Step.done(best.score() + " by " + best.move().get()));
  }

  record Rules() implements Minimax<String> {
    public List<String> moves(String at) {
      if (at.equals("start")) return List.of("circle", "blunder");
      return at.equals("circle") ? List.of("circle") : List.of();
    }

    public int score(String at) {
      return 5;
    }

    public int atLeast(String at) {
      return at.equals("start") ? 1 : -MAX_SCORE;
    }
  }
}
