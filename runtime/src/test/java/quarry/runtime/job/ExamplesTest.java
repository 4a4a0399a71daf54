package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static quarry.runtime.job.TestJobs.answerOf;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each example against an answer that the engine did not make. */
class ExamplesTest {
  private static JobPackage example(String name, String args) throws Exception {
    return TestJobs.prepare(
        TestJobs.ROOT.resolve("examples/" + name + ".java"),
        args.isEmpty() ? new String[0] : args.split(" "));
  }

  /** The trees' and Diamond's answers come from Python; the others are published. */
  @ParameterizedTest
  @CsvSource({
    "Fib, 25, 75025",
    "Queens, 1, 1",
    "Queens, 12, 14200",
    "Uts, T1, 4130071",
    "Tree, binary 1000 0.01, 6816986346220478722",
    "Tree, wide 10_000 0, 7438233838564350260",
    "Tree, skewed 3000 0, 2451085839903125741",
    "Diamond, '', '{sum=37550402023, widestGap=114}'",
    "ConnectFour, 5 4, DRAW",
    "ConnectFour, 6 4, SECOND_PLAYER_WINS",
    "SubsetSum, 28, true",
    "Tsp, 1 1, 0",
    "Tsp, 22 3, 3700",
    "Score, 5 4 -, 0",
    "Score, 7 6 4453211244, -3",
    "Score, 7 6 112233, 18",
    "Perft, 9, 39394572",
  })
  void givesTheKnownAnswer(String name, String args, String answer) throws Exception {
    assertThat(answerOf(example(name, args))).hasToString(answer);
  }

  @Test
  void theIntegralIsTheClosedForm() throws Exception {
    JobPackage job = example("Integrate", "");
    double value = (Double) answerOf(job);
    assertThat(value).isCloseTo((1 - Math.cos(200 * 200)) / 2, within(1e-6));
    assertThat((Double) PlainRun.of(job, List.of()).run()).isCloseTo(value, within(1e-9));
  }

  @Test
  void aLoneStarKeepsItsEnergy() throws Exception {
    Random random = new Random(0);
    var _ = random.doubles(3).toArray();
    double energy = random.doubles(3, -0.3, 0.3).map(speed -> speed * speed / 2).sum();
    List<?> energies = (List<?>) answerOf(example("Orbits", "1 1 1000"));
    assertThat((Double) energies.getFirst()).isCloseTo(energy, within(1e-12));
  }

  @Test
  void factorFindsThePrimesThatItsNumbersWereMadeFrom() throws Exception {
    long sum = 0;
    for (int i = 0; i < 40; i++) {
      sum += Math.min(prime(2 * i), prime(2 * i + 1));
    }
    assertThat(answerOf(example("Factor", "40 36"))).isEqualTo(sum);
  }

  private static long prime(int index) {
    long candidate = (1L << 17) + Math.floorMod(new Random(index).nextLong(), 1 << 17);
    while (!BigInteger.valueOf(candidate).isProbablePrime(50)) {
      candidate--;
    }
    return candidate;
  }

  @ParameterizedTest
  @CsvSource({
    "Chain, 2000 3 0.001",
    "Diamond, 100",
    "Factor, 5 20",
    "SubsetSum, 26 4",
    "Game, 6 1 0"
  })
  void agreesWithPlainJava(String name, String args) throws Exception {
    JobPackage job = example(name, args);
    Object plain = PlainRun.of(job, List.of(args.split(" "))).run();
    assertThat(answerOf(job).toString().replaceAll("[{}]", ""))
        .isEqualTo(plain.toString().replaceAll("Summary\\[|]", ""));
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 4", "7, 1", "1, 5", "5, 3"})
  void connectFourAgreesWithExhaustiveMinimax(int width, int height) throws Exception {
    int score = minimax(new char[width][height], 'x', new HashMap<>());
    assertThat(answerOf(example("ConnectFour", width + " " + height)))
        .isEqualTo(List.of("SECOND_PLAYER_WINS", "DRAW", "FIRST_PLAYER_WINS").get(score + 1));
  }

  private static int minimax(char[][] board, char player, Map<String, Integer> known) {
    StringBuilder key = new StringBuilder();
    for (char[] column : board) {
      key.append(column);
    }
    Integer best = known.get(key.toString());
    if (best != null) {
      return best;
    }
    for (int x = 0; x < board.length; x++) {
      int y = new String(board[x]).indexOf(0);
      if (y >= 0) {
        board[x][y] = player;
        int score = makesFour(board, x, y) ? 1 : -minimax(board, player == 'x' ? 'o' : 'x', known);
        best = best == null ? score : Math.max(best, score);
        board[x][y] = 0;
      }
    }
    known.put(key.toString(), best == null ? 0 : best);
    return best == null ? 0 : best;
  }

  private static boolean makesFour(char[][] board, int x, int y) {
    for (int[] way : new int[][] {{1, 0}, {0, 1}, {1, 1}, {1, -1}}) {
      int line = 0;
      for (int i = -3; i <= 3 && line < 4; i++) {
        int cx = x + i * way[0];
        int cy = y + i * way[1];
        boolean inside = cx >= 0 && cx < board.length && cy >= 0 && cy < board[0].length;
        line = inside && board[cx][cy] == board[x][y] ? line + 1 : 0;
      }
      if (line == 4) {
        return true;
      }
    }
    return false;
  }
}
