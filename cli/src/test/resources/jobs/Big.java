import java.util.ArrayList;
import java.util.List;
import quarry.api.Step;
import quarry.api.Task;

/** A value of about so many MiB. */
public record Big(String kind, int mib) implements Task<Object> {
  record Point(int x, String name) {}

  public Step<Object> run() {
    int count = mib << 17;
    if (kind.equals("text")) {
      return Step.done("0123456789abcde\n".repeat(mib << 16));
    } else if (kind.equals("points")) {
      List<Point> points = new ArrayList<>();
      for (int i = 0; i < count / 8; i++) {
        points.add(new Point(i, "p" + i));
      }
      return Step.done(points);
    }
    long[] squares = new long[count];
    for (int i = 0; i < count; i++) {
      squares[i] = (long) i * i;
    }
    return Step.done(squares);
  }
}
