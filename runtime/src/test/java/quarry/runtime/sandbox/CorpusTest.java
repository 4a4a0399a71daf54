package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import quarry.runtime.oracle.Ending;
import quarry.runtime.sandbox.Corpus.Judgement;
import quarry.runtime.sandbox.Corpus.Marking;

/**
 * Programs with static state, most of them written to show a difference from plain Java. Each must
 * have the oracle's value, unless its heading gives another {@link Verdict}: for it as it stands,
 * as in {@code // unmarked: WRITE}, or with {@code @PerTask}, as in {@code marked: TRAVEL}. {@code
 * by field:} is for a verdict that differs from that with the marks on classes. A job whose value
 * the manual lets differ ends its heading with {@code gives:} and that value.
 */
class CorpusTest {
  private static final Map<Marking, List<String>> LABELS =
      Map.of(
          Marking.UNMARKED, List.of("unmarked"),
          Marking.BY_CLASS, List.of("marked"),
          Marking.BY_FIELD, List.of("by field", "marked"));

  @TestFactory
  Stream<DynamicTest> staticFields() {
    return Stream.of("statics", "never-read", "scratch", "roots", "edges", "rules")
        .flatMap(this::testsIn);
  }

  @TestFactory
  Stream<DynamicTest> language() {
    return testsIn("language");
  }

  @TestFactory
  Stream<DynamicTest> sentinels() {
    return testsIn("sentinels");
  }

  @TestFactory
  Stream<DynamicTest> leaks() {
    return testsIn("leaks");
  }

  @TestFactory
  Stream<DynamicTest> memos() {
    return Stream.of("memos", "hits", "keys", "turns").flatMap(this::testsIn);
  }

  @TestFactory
  Stream<DynamicTest> initialisers() {
    return Stream.concat(testsIn("late"), testsIn("initialisers", "second-package"));
  }

  @TestFactory
  Stream<DynamicTest> libraries() {
    return Stream.concat(testsIn("libraries"), testsIn("helped", "helpers"));
  }

  @TestFactory
  Stream<DynamicTest> objectsThatTravel() {
    return Stream.of("travel", "sharing", "lending", "arrivals", "plain-classes")
        .flatMap(this::testsIn);
  }

  private Stream<DynamicTest> testsIn(String file, String... otherPackages) {
    String[] others =
        Arrays.stream(otherPackages)
            .map(it -> Jobs.resource(it + ".java.txt"))
            .toArray(String[]::new);
    Corpus corpus = new Corpus(Jobs.resource(file + ".java.txt"), others);
    assertThat(corpus.comments()).hasSizeGreaterThan(10);
    return corpus.comments().keySet().stream()
        .flatMap(name ->
            Arrays.stream(Marking.values())
                .filter(marking -> corpus.changes(name, marking))
                .map(marking -> {
                  String title = file + " " + name + " " + marking;
                  return dynamicTest(title, () -> check(corpus, name, marking, title));
                }));
  }

  private static void check(Corpus corpus, String name, Marking marking, String title)
      throws IOException {
    Verdict expected =
        LABELS.get(marking).stream()
            .map(label -> Pattern.compile("\\b" + label + ": (\\w+)"))
            .flatMap(pattern -> pattern.matcher(corpus.comments().get(name)).results())
            .map(found -> Verdict.valueOf(found.group(1)))
            .findFirst()
            .orElse(Verdict.VALUE);
    Judgement found = corpus.judge(name, marking, title);
    assertThat(found.verdict()).as("%s: %s", title, found.detail()).isEqualTo(expected);
    String[] gives = corpus.comments().get(name).split("gives: ", 2);
    if (gives.length > 1 && expected != Verdict.TRAVEL) {
      assertThat(found.detail()).as(title).startsWith(new Ending.Value(gives[1]).toString());
    }
  }
}
