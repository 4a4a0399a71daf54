import java.util.stream.IntStream;

/** Prints how many turns of Shapes a core makes in a millisecond of plain Java, with all busy. */
final class Pace {
  private static final long TURNS = 200_000_000;

  void main() {
    int cores = Runtime.getRuntime().availableProcessors();
    double[] paces =
        IntStream.range(0, 10 * cores).parallel().mapToDouble(Pace::time).sorted().toArray();
    IO.println(Math.round(paces[paces.length / 2]));
  }

  private static double time(int seed) {
    long before = System.nanoTime();
    return Shapes.cell(seed, TURNS) < 0 ? 0 : TURNS * 1e6 / (System.nanoTime() - before);
  }
}
