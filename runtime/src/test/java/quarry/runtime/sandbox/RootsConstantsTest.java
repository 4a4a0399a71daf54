package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the root's constructor takes from a static field is the object that its run finds there. */
class RootsConstantsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        (Box box) { static final Box AUTO = new Box(1); public Main() { this(AUTO); }
          RUN { return Step.forward(new Give(box == AUTO)); }\
        """,
        """
        (Box box) { static final Box AUTO = new Box(1), SAME = AUTO; public Main() { this(AUTO); }
          RUN { return Step.forward(new Give(box == SAME)); }\
        """,
        """
        (Box box) { static final Box AUTO = new Box(1); static final List<Box> ALL = List.of(AUTO);
          public Main() { this(ALL.get(0)); } RUN { return Step.done("" + (box == AUTO)); }\
        """,
        """
        (List<Box> boxes) { static final Box END = new Box(0); public Main() { this(List.of(new Box(0), END)); }
          RUN { return Step.done((boxes.get(0) == END) + " " + (boxes.get(1) == END)); }\
        """,
        """
        (String name) { static final String NONE = "no".repeat(2); public Main() { this(NONE); }
          RUN { return Step.done("" + (name == NONE)); }\
        """,
        """
        (int[] board) { static final int[] START = {1, 2}; public Main() { this(START); }
          RUN { return Step.forward(new Give(board == START)); }\
        """,
        """
        (List<Integer> seen) { static final List<Integer> SEEN = new ArrayList<>(); public Main() { this(SEEN); }
          RUN { SEEN.add(1); return Step.done("" + seen); }\
        """,
        """
        (int[] data) { static final int[] DATA = {3, 1, 2}; public Main() { this(DATA); }
          RUN { return Step.forward(new Sort(data)); }\
        """,
        """
        (int n) { static final int[] DATA = {3, 1, 2}; public Main() { this(DATA.length); }
          RUN { return Step.forward(new Sort(DATA)); }\
        """,
        """
        (String name) { static final int[] DATA = {3, 1, 2}; public Main() { this("a"); }
          RUN { return Step.forward(new Sort(DATA)); }\
        """
      })
  void hasItsPlainValue(String root) throws IOException {
    assertThat(complaintAbout(root)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        (int[] board) { static final int[] START = {1, 2}; public Main() { this(START); }
          RUN { board[0] = 9; return Step.done("" + START[0]); }\
        """,
        """
        (int[] board) { static final int[] START = {1, 2}; public Main() { this(START); }
          RUN { START[0] = 9; return Step.done("" + board[0]); }\
        """,
        """
        (int[] row) { static final int[][] ROWS = {{1}, {2}}; static final int[] LAST = ROWS[1];
          public Main() { this(LAST); } RUN { row[0] = 9; return Step.done("" + ROWS[1][0]); }\
        """,
        """
        (int[] row) { static final int[][] ROWS = {{1}, {2}}; static final int[] LAST = ROWS[1];
          public Main() { this(ROWS[1]); } RUN { LAST[0] = 9; return Step.done("" + row[0]); }\
        """,
        """
        (int[] row) { static final int[][] ROWS = {{1}, {2}}; static final int[] LAST = ROWS[1];
          public Main() { this(LAST); } RUN { ROWS[1][0] = 9; return Step.done("" + row[0]); }\
        """,
        """
        (Box box) { static Box chosen; public Main() { this(chosen = new Box(1)); }
          RUN { return Step.done("" + (box == chosen)); }\
        """,
        """
        (Box box) { static Box auto; static Box auto() { if (auto == null) auto = new Box(1); return auto; }
          public Main() { this(auto()); } RUN { return Step.done("" + (box == auto())); }\
        """,
        """
        (List<Integer> seen) { static final List<Integer> SEEN = new ArrayList<>(List.of(5));
          public Main() { this(Collections.unmodifiableList(SEEN)); }
          RUN { SEEN.add(1); return Step.done("" + seen); }\
        """,
        """
        (List<Integer> seen) { static final Integer[] SEEN = {1, 2};
          public Main() { this(Arrays.asList(SEEN)); } RUN { seen.set(0, 9); return Step.done("" + SEEN[0]); }\
        """,
        """
        (List<Integer> seen) { static final List<Integer> SEEN = new ArrayList<>(); public Main() { this(SEEN); }
          RUN { seen.add(1); return Step.done("" + SEEN); }\
        """,
        """
        (List<Integer> seen) { static final List<Integer> SEEN = new ArrayList<>(List.of(5));
          public Main() { this(SEEN); } RUN { SEEN.clear(); SEEN.add(1); return Step.done("" + seen); }\
        """,
        """
        (int[] board) { static final int[] START = {1, 2}; public Main() { this(START); }
          RUN { Arrays.fill(START, 7); return Step.forward(new Sort(board)); }\
        """,
        """
        (int[] board) { static int[] start = {1, 2}; public Main() { this(start); }
          RUN { int[] old = start; start = new int[2]; return Step.done("" + (old == board)); }\
        """,
        """
        (Box box) { static Box now = new Box(1); public Main() { this(now); }
          RUN { boolean same = now == box; now = new Box(2); return Step.done("" + same); }\
        """,
        """
        (List<Integer> two) { static final List<Integer> ALL = new ArrayList<>(List.of(10, 20, 30));
          public Main() { this(ALL.subList(0, 2)); } static void raise() { ALL.set(0, 11); }
          RUN { raise(); return Step.done("" + two); }\
        """,
        """
        (List<Integer> back) { static final List<Integer> ALL = new ArrayList<>(List.of(10, 20, 30));
          public Main() { this(ALL.reversed()); } RUN { ALL.set(0, 11); return Step.done("" + back); }\
        """,
        """
        (Set<Integer> keys) { static final Map<Integer, Integer> ALL = new TreeMap<>(Map.of(1, 1, 2, 2));
          public Main() { this(ALL.keySet()); } RUN { ALL.remove(1); return Step.done("" + keys); }\
        """,
        """
        (Set<Integer> keys) { static final Map<Integer, Integer> ALL = new TreeMap<>(Map.of(1, 1, 2, 2));
          public Main() { this(ALL.keySet()); } RUN { ALL.clear(); ALL.put(3, 3); return Step.done("" + keys); }\
        """,
        """
        (List<Integer> all) { static final Integer[] ALL = {1, 2}; public Main() { this(Arrays.asList(ALL)); }
          RUN { ALL[0] = ALL[0] + 8; return Step.done("" + all); }\
        """,
        """
        (List<Integer> all) { static final Integer[] ALL = {1, 2}; public Main() { this(Arrays.asList(ALL)); }
          RUN { ALL[0] = 9; return Step.done("" + all); }\
        """,
        """
        (int[] row) { static final Map<Integer, int[]> ROWS = new HashMap<>();
          static int[] rowOf(int n) { return ROWS.computeIfAbsent(n, k -> new int[k]); }
          public Main() { this(rowOf(1)); } RUN { rowOf(1)[0] = 9; return Step.done("" + row[0]); }\
        """,
        """
        (StringBuilder log) { static final StringBuilder LOG = new StringBuilder(); public Main() { this(LOG); }
          RUN { log.append("a"); return Step.done("" + LOG); }\
        """
      })
  void orElseFailsAtALine(String root) throws IOException {
    assertThat(complaintAbout(root).stream()).allMatch(it -> it.contains("Main.java:"));
  }

  /** Throws if the job has another value than in plain Java. */
  private Optional<String> complaintAbout(String root) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Main%s
          record Box(int n) {}
          record Give(boolean it) implements Task<String> { RUN { return Step.done("" + it); } }
          record Sort(int[] all) implements Task<String> {
            RUN { Arrays.sort(all); return Step.done(Arrays.toString(all)); }
          }
        }
        """
            .formatted(root.replaceFirst("\\{", "implements Task<String> {"))
            .replace("RUN", "public Step<String> run()");
    return PlainJava.complaintAbout(Files.writeString(folder.resolve("Main.java"), source), root);
  }
}
