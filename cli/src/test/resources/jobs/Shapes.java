import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;

/** A root of some shape, whose part i gives [i]. The last part may instead fail or never end. */
public record Shapes(String shape, int count, String last) implements Task<Object> {
  record Part(int[] value, int[] common, String end) implements Task<int[]> {
    public Step<int[]> run() {
      for (long i = 1; end.equals("endless") && i != 0; i += 2) {}
      return Step.done(new int[] {value[end.equals("fails") ? 1 : 0]});
    }
  }

  static final class Link {
    Link next = this;
  }

  @SuppressWarnings("unchecked")
  public Step<Object> run() {
    int[] common = {0};
    Link link = new Link();
    List<Task<int[]>> tasks = new ArrayList<>();
    List<Step<int[]>> steps = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      tasks.add(part(i, null));
      steps.add(Step.forward(part(i, null)));
    }
    Step<?> step =
        switch (shape) {
          case "listed" -> Step.all(tasks);
          case "indexed" -> Step.all(count, i -> part(i, null));
          case "sharing" -> Step.all(count, i -> part(i, common));
          case "formula" -> Step.allOf(steps);
          case "both" -> Step.both(steps.get(0), steps.get(1), (a, b) -> Step.done(a[1]));
          case "slots" -> {
            Slot<int[]> first = new Slot<>("first");
            steps.get(0).to(first);
            steps.set(0, first);
            steps.set(1, first.then(it -> Step.done(new int[] {it[0] + 1})));
            yield Step.allOf(steps);
          }
          case "thenThrows" ->
              Step.all(tasks).then(it -> Step.done(it.get(-1))).then(it -> other());
          case "second" -> Step.all(tasks).then(it -> other());
          case "secondSharing" ->
              Step.all(tasks).then(it -> Step.<int[]>all(3, i -> () -> Step.done(common)));
          case "secondThenThrows" ->
              Step.all(tasks).then(it -> other()).then(it -> Step.done(it.get(-1)));
          case "forward" -> Step.forward(() -> other());
          case "attempt" -> Step.attempt(() -> other());
          case "any" -> Step.any(3, i -> () -> Step.done(false)).then(it -> other());
          case "first" ->
              Step.<Integer>first(3, i -> () -> Step.done(Optional.of(i))).then(it -> other());
          case "cycle" -> Step.<Link>all(count, i -> () -> Step.done(link));
          default -> Step.done(List.of(1, 2));
        };
    return (Step<Object>) step;
  }

  private Part part(int index, int[] common) {
    return new Part(new int[] {index}, common, index == count - 1 ? last : "");
  }

  private static Step<List<Integer>> other() {
    return Step.all(3, i -> () -> Step.done(20 + i));
  }
}
