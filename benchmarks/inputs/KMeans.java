import java.util.*;
import quarry.api.*;

/** Lloyd's k-means. Each task reads its own range of a file of doubles, or of a .csv file. */
public record KMeans(String file, int k, int rounds, int parts) implements Task<double[][]> {
  static final int D = 10;

  public Step<double[][]> run() {
    double[] first = points(file, 0, 1000);
    double[][] centres = new double[k][];
    for (int j = 0; j < k; j++) centres[j] = Arrays.copyOfRange(first, j * D, j * D + D);
    return iterate(centres, rounds);
  }

  Step<double[][]> iterate(double[][] centres, int left) {
    if (left == 0) return Step.done(centres);
    return Step.all(parts, i -> new Assign(file, centres, i, parts))
        .then(sums -> iterate(means(sums), left - 1));
  }

  double[][] means(List<double[][]> sums) {
    double[][] centres = new double[k][D];
    for (int j = 0; j < k; j++) {
      double count = 0;
      for (double[][] sum : sums) {
        count += sum[j][D];
        for (int t = 0; t < D; t++) centres[j][t] += sum[j][t];
      }
      for (int t = 0; t < D; t++) centres[j][t] /= count;
    }
    return centres;
  }

  static double[] points(String file, int part, int parts) {
    long size = Inputs.size(file);
    if (file.endsWith(".csv")) {
      List<String> lines = Inputs.lines(file, size * part / parts, size * (part + 1) / parts);
      double[] x = new double[lines.size() * D];
      int at = 0;
      for (String line : lines)
        for (String cell : line.split(",")) x[at++] = Double.parseDouble(cell);
      return x;
    }
    long rows = size / (8 * D), from = rows * part / parts, to = rows * (part + 1) / parts;
    double[] x = new double[(int) (to - from) * D];
    Inputs.bytes(file, from * 8 * D, 8 * x.length).asDoubleBuffer().get(x);
    return x;
  }

  record Assign(String file, double[][] centres, int part, int parts) implements Task<double[][]> {
    public Step<double[][]> run() {
      double[] x = points(file, part, parts);
      double[][] sum = new double[centres.length][D + 1];
      for (int i = 0; i < x.length; i += D) {
        int best = 0;
        double least = Double.MAX_VALUE;
        for (int j = 0; j < centres.length; j++) {
          double distance = 0;
          for (int t = 0; t < D; t++) {
            double e = x[i + t] - centres[j][t];
            distance += e * e;
          }
          if (distance < least) {
            least = distance;
            best = j;
          }
        }
        for (int t = 0; t < D; t++) sum[best][t] += x[i + t];
        sum[best][D]++;
      }
      return Step.done(sum);
    }
  }
}
