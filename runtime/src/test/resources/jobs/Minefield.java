import java.util.ArrayList;
import java.util.List;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/** A tree of six moves a position, in which one position in so many throws. */
public record Minefield(int plies, int oneIn, long seed) implements Task<Integer> {
  @Override
  public Step<Integer> run() {
    return Step.score(new Rules(plies, oneIn), new Spot(seed, 0));
  }

  record Spot(long id, int ply) {}

  record Rules(int plies, int oneIn) implements Minimax<Spot> {
    @Override
    public List<Spot> moves(Spot spot) {
      if (spot.ply > plies - 3 && (spot.id >>> 20) % oneIn == 0) {
        throw new IllegalStateException("a mine at " + spot.id);
      }
      List<Spot> moves = new ArrayList<>();
      for (int i = 1; i <= 6 && spot.ply < plies; i++) {
        long id = (spot.id + i) * 0x9E3779B97F4A7C15L;
        moves.add(new Spot((id ^ id >>> 29) * 0xBF58476D1CE4E5B9L, spot.ply + 1));
      }
      return moves;
    }

    @Override
    public int score(Spot spot) {
      return (spot.id >>> 40) % 100 < 22 ? -1 : 1;
    }
  }
}
