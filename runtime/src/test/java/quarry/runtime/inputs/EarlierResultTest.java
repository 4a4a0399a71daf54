package quarry.runtime.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.math3.linear.RealVector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Hash;
import quarry.model.Rope;
import quarry.model.inputs.InputPacker;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;

/** A job's value means the same in a job with other code, or that job fails and says why. */
class EarlierResultTest {
  private static final String TREE =
      """
      record Tree(Tree left, Tree right) {
        static final Tree LEAF = new Tree(null, null);
        int leaves() { return this == LEAF ? 1 : left == null ? 0 : left.leaves() + right.leaves(); }
      }
      """;

  @TempDir Path folder;

  @Test
  void literalsKeepTheirText() throws Exception {
    Outcome labels = give("", "List.of(\"malignant\", \"benign\", \"benign\", \"malignant\")");
    assertThat(answer(labels, "", "List<String>", "\"got \" + it + \"other\".length()"))
        .isEqualTo("got [malignant, benign, benign, malignant]5");
  }

  @Test
  void staticDataOfTheSameSourceKeepsItsContents() throws Exception {
    Outcome table = give("static final int[] T = {1, 2};", "List.of(T, T)");
    assertThat(
            answer(
                table,
                "static final int[] T = {3, 4};",
                "List<int[]>",
                "Arrays.toString(it.get(0)) + (it.get(0) == it.get(1)) + T[0]"))
        .isEqualTo("[1, 2]true3");
  }

  @Test
  void aSentinelThatBothJobsDeclareIsStillItself() throws Exception {
    Outcome tree = give(TREE, "new Tree(Tree.LEAF, new Tree(Tree.LEAF, new Tree(null, null)))");
    assertThat(answer(tree, TREE, "Tree", "\"one\".length() * \"more\".length() + it.leaves()"))
        .isEqualTo(14);
  }

  @Test
  void staticObjectsWithCyclesAreFoundInTheReadersTables() throws Exception {
    String cities =
        """
        static class City { String name; City next; City(String name) { this.name = name; } }
        static final List<City> ALL = List.of(new City("a"), new City("b"));
        static { ALL.get(0).next = ALL.get(1); ALL.get(1).next = ALL.get(0); }
        """;
    Outcome city = give(cities, "ALL.get(1)");
    assertThat(answer(city, cities, "City", "\"at\".length() + it.next.name + ALL.indexOf(it)"))
        .isEqualTo("2a1");
  }

  @Test
  void sentinelsThatOnlyIdentityTellsApartGoByTheirFields() throws Exception {
    String marks = "static class Mark {} static final Mark %s = new Mark(), %s = new Mark();";
    Outcome win = give(marks.formatted("WIN", "LOSS"), "WIN");
    assertThat(answer(win, marks.formatted("LOSS", "WIN"), "Mark", "it == WIN")).isEqualTo(true);
    String loss = "static class Mark {} static final Mark LOSS = new Mark();";
    assertThat(failure(win, loss, "Mark", "it == LOSS")).contains("may or may not");
    assertThat(failure(asOfRevision4(win), loss, "Mark", "it == LOSS")).contains("did not say");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "count++"})
  void aFurtherFieldOfTheReadersTurnsNoConstantIntoAnother(String id) throws Exception {
    String nodes =
        """
        static int count;
        static class Node { final int id; Node(int id) { this.id = id; } }
        static final List<Node> NODES = List.of(new Node(%s), new Node(%<s), new Node(%<s));
        """
            .formatted(id);
    String depot = "static final Node DEPOT = NODES.get(0);";
    assertThat(failure(give(nodes, "NODES.get(1)"), nodes + depot, "Node", "NODES.indexOf(it)"))
        .contains("may or may not");
  }

  /** Its keys remember their hash codes. The reader has a static object before the others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableKeyedByConstantsFindsItsKeysOrIsRefused(boolean areHashedEarly) throws Exception {
    String keys =
        """
        static class Kind {}
        static final Kind WOLF = new Kind();
        static final Set<Kind> HASHED = %s ? new HashSet<>(List.of(WOLF)) : null;
        static class Key {
          final Kind kind; final int hash;
          Key(Kind kind) { this.kind = kind; hash = Objects.hash(kind); }
          public int hashCode() { return hash; }
          public boolean equals(Object other) { return other instanceof Key key && key.kind == kind; }
        }
        """
            .formatted(areHashedEarly);
    String more =
        "static class Area {} static final Area AREA = new Area(); static final Object LOCK = new Object();";
    Outcome table = give(keys, "new HashSet<>(List.of(new Key(WOLF)))");
    Outcome found = read(table, more + keys, "Set<Key>", "it.contains(new Key(WOLF))");

    if (areHashedEarly) {
      assertThat(found.getFailure().getMessage()).contains("whose hash code has changed");
    } else {
      assertThat(TestJobs.answerOf(found)).isEqualTo(true);
    }
  }

  @Test
  void aConstantStringIsItselfThoughTheReaderHasOtherLiterals() throws Exception {
    String sites =
        "record Site(String state) { static final String ALIVE = \"alive\"; boolean lives() { return state == ALIVE; } }";
    Outcome site = give(sites, "new Site(Site.ALIVE)");
    assertThat(answer(site, sites, "Site", "\"a\".concat(\"b\") + it.lives()")).isEqualTo("abtrue");
  }

  @ExpectedToFail(
      withExceptions = AssertionError.class,
      value = "only classes that the reader makes or names are loaded")
  @Test
  void aLibrarysClassNeedOnlyImplementATypeThatTheReaderNames() throws Exception {
    Files.copy(
        Path.of(RealVector.class.getProtectionDomain().getCodeSource().getLocation().toURI()),
        folder.resolve("math.jar"));
    String linear = RealVector.class.getPackageName();
    Outcome vector = give("", "new " + linear + ".OpenMapRealVector(new double[] {3, 4})");
    assertThat(answer(vector, "", linear + ".RealVector", "it.getEntry(1)")).isEqualTo(4.0);
  }

  @Test
  void aClassNeedOnlyBeDeclared() throws Exception {
    String types =
        """
        interface Shape { int area(); }
        record Square(int side) implements Shape { public int area() { return side * side; } }
        static class Note {}
        record Unused() { static final long START = System.nanoTime(); }
        static class Dot implements Shape { List<Note> notes = new ArrayList<>(); public int area() { return notes.size(); } }
        static Dot dot() { Dot dot = new Dot(); dot.notes.add(new Note()); return dot; }
        """;
    Outcome shapes = give(types, "List.of(new Square(2), dot())");
    assertThat(answer(shapes, types, "List<Shape>", "it.stream().mapToInt(Shape::area).sum()"))
        .isEqualTo(5);
  }

  @Test
  void aConcurrentHashMapIsReadAsAnyMap() throws Exception {
    Outcome counts = give("", "new java.util.concurrent.ConcurrentHashMap<>(Map.of(1, 2))");
    assertThat(answer(counts, "", "Map<Integer, Integer>", "it.get(1) + it.values().size()"))
        .isEqualTo(3);
  }

  @Test
  void aRecordThatMayBeACopyIsRefusedIfTheReaderAsks() throws Exception {
    String types =
        """
        record City(int x) {}
        record Pick(City city) implements Task<City> { public Step<City> run() { return Step.done(city); } }
        """;
    String body =
        "var city = new City(1); return Step.forward(new Pick(city)).then(it -> Step.done(List.of(city, it)));";
    Outcome copied = run(types, body, new InputPacker());
    String same = "it.get(0) == it.get(1)";
    assertThat(failure(copied, types, "List<City>", same)).contains("two equal records");
    assertThat(answer(copied, types, "List<City>", "it.get(0).equals(it.get(1))")).isEqualTo(true);
    Outcome kept =
        run(types, body.replace("(city, it)", "(city, it == city ? it : null)"), new InputPacker());
    assertThat(answer(kept, types, "List<City>", same)).isEqualTo(true);
  }

  @Test
  void alsoIfItAsksThroughAnIdentityMap() throws Exception {
    String types = "record City(int x) {}";
    String body =
        "var city = new City(1); return Step.done(city).then(it -> Step.done(List.of(city, it)));";
    String asks = "it.stream().allMatch(Collections.newSetFromMap(new IdentityHashMap<>())::add)";
    assertThat(failure(run(types, body, new InputPacker()), types, "List<City>", asks))
        .contains("two equal records");
  }

  /** A value that is one constant, under a number in place of its name. */
  private static Outcome asOfRevision4(Outcome constant) {
    byte[] bytes = constant.getValue().toByteArray();
    bytes[1] = 0;
    return Outcome.newBuilder().setValue(ByteString.copyFrom(bytes)).build();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a, b) -> %s",
        "new Comparator<Integer>() { public int compare(Integer a, Integer b) { return %s; } }"
      })
  void codeThatIsNamedByItsPlaceIsRefused(String comparator) throws Exception {
    String order = "static Comparator<Integer> order() { return " + comparator + "; }";
    Outcome falling = give(order.formatted("b - a"), "order()");
    assertThat(
            failure(
                falling,
                order.formatted("a - b"),
                "Comparator<Integer>",
                "it.compare(1, 2) + order().compare(1, 1)"))
        .contains("a lambda or an anonymous class");
  }

  @Test
  void aTreeThatTheReaderOrdersOtherwiseIsRefused() throws Exception {
    String key =
        "record Key(int n) implements Comparable<Key> { public int compareTo(Key k) { return %s; } }";
    Outcome set =
        give(
            key.formatted("n - k.n"), "new TreeSet<>(List.of(new Key(1), new Key(2), new Key(3)))");
    assertThat(failure(set, key.formatted("k.n - n"), "Set<Key>", "it.contains(new Key(1))"))
        .contains("orders otherwise");
  }

  @Test
  void aStaticViewIsPrintedButNotTakenForAPlainCollection() throws Exception {
    Outcome view =
        give(
            """
            static final TreeMap<String, Integer> ALL = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            static { ALL.put("a", 1); }
            static final Set<String> KEYS = ALL.keySet();
            """,
            "List.of(KEYS, KEYS)");
    assertThat(TestJobs.answerOf(view)).hasToString("[[a], [a]]");
    assertThat(failure(view, "", "List<Collection<String>>", "it.get(0).contains(\"A\")"))
        .contains("let that job give a copy");
  }

  @Test
  void aStaticListIsReadUnlessAnEarlierReleaseWroteItLikeAView() throws Exception {
    Outcome list = give("static final List<Integer> ALL = new ArrayList<>(List.of(4));", "ALL");
    assertThat(answer(list, "", "List<Integer>", "it.get(0)")).isEqualTo(4);
    Outcome old = asOfRevision4(list);
    assertThat(failure(old, "", "List<Integer>", "it.get(0)")).contains("let that job give a copy");
  }

  @Test
  void aMissingClassIsNamed() throws Exception {
    Outcome point = give("record Point(int x) {}", "new Point(1)");
    assertThat(failure(point, "", "Object", "it")).contains("Job$Point");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text(%s)", "size(%s)", "lines(%s, 0, 1)", "bytes(%s).get()"})
  void aResultIsNotReadAsAFile(String call) throws Exception {
    assertThat(failure(give("", "\"10\""), "", "Object", "Inputs." + call.formatted("\"it\"")))
        .contains("is the result of a job");
  }

  private Outcome give(String members, String value) throws Exception {
    return run(members, "return Step.done(" + value + ");", new InputPacker());
  }

  private Object answer(Outcome earlier, String members, String type, String value)
      throws Exception {
    return TestJobs.answerOf(read(earlier, members, type, value));
  }

  private String failure(Outcome earlier, String members, String type, String value)
      throws Exception {
    return read(earlier, members, type, value).getFailure().getMessage();
  }

  private Outcome read(Outcome earlier, String members, String type, String value)
      throws Exception {
    return run(
        members,
        "%s it = Inputs.result(\"it\"); return Step.done(%s);".formatted(type, value),
        new InputPacker().addResult("it", new Hash(1, 2, 3, 4), Rope.of(earlier.getValue())));
  }

  private Outcome run(String members, String body, InputPacker inputs) throws Exception {
    String text =
        "import java.util.*; import quarry.api.*; public record Job() implements Task<Object> { %s public Step<Object> run() { %s } }"
            .formatted(members, body);
    Path file = Files.writeString(folder.resolve("Job.java"), text);
    JobPackage job =
        JobPackage.prepare(
            Files.exists(folder.resolve("math.jar")) ? folder : file,
            List.of(),
            inputs,
            JobFlags.NONE,
            folder.resolve("cache"),
            InputPacker.Progress.NONE);
    return SequentialRun.run(job, TestJobs.SILENT).outcome();
  }
}
