package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Ending;

/** Programs that are prone to differ from plain Java in silence, to fail, or to take no fuel. */
class KnownDifferencesTest {
  @TempDir Path folder;

  @Test
  void anAttemptWritesAndThenThrows() throws IOException {
    assertPlainOrStopped(
        """
        int[] count = {0};
        Task<Integer> task = () -> { count[0]++; throw new IllegalStateException(); };
        return Step.attempt(task).then(_ -> Step.done("" + count[0]));
        """);
  }

  /** The last of 65 calls is alone in its range, and the limit on depth ends a range of many. */
  @ParameterizedTest
  @CsvSource({"65, throw new IllegalStateException()", "70, Deep.down()"})
  void aJoinsFunctionWritesAndThenFails(int count, String failing) throws IOException {
    assertPlainOrStopped(
        """
        class Deep { static int down() { return down() + 1; } }
        List<Integer> rejected = new ArrayList<>();
        Task<List<Integer>> rows = () -> Step.<Integer>all(%d, i -> {
          if (i == 64) { rejected.add(i); %s; }
          return () -> Step.done(i);
        });
        return Step.attempt(rows).then(_ -> Step.done("" + rejected));
        """
            .formatted(count, failing));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java.math.BigInteger.TEN.pow(30)",
        "new java.math.BigDecimal(99)",
        "\"no\".repeat(2)"
      })
  void aMarkedSentinelIsComparedInAnotherTask(String sentinel) throws IOException {
    assertThat(
            complaintAbout(
                """
                class Solver { @PerTask static final Object NO_WAY = %s; }
                return Step.done(Solver.NO_WAY).then(it -> Step.done("" + (it == Solver.NO_WAY)));
                """
                    .formatted(sentinel)))
        .get()
        .asString()
        .contains("a task hands it on");
  }

  @Test
  void aMarkedBigNumberLeavesAJobThatComparesNoObjects() throws Exception {
    String source =
        """
        public record Job() implements Task<Integer> {
          @PerTask static final BigInteger[] MEMO = {BigInteger.TEN.pow(30)};
          public Step<Integer> run() { return Step.done(MEMO[0]).then(it -> Step.done(it.bitLength())); }
        }
        """;
    assertThat(TestJobs.answerOf(TestJobs.source(source))).isEqualTo(100);
  }

  @Test
  void anObjectLeavesAMarkedSubclassOfACollection() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Pool { @PerTask static final List<Kind> ALL = new ArrayList<>() {{ add(new Kind()); }}; }
                return Step.done(Pool.ALL.get(0)).then(it -> Step.done("" + Pool.ALL.contains(it)));
                """))
        .get()
        .asString()
        .contains("a task hands it on");
  }

  @Test
  void twoEmptyStringsAreJoined() throws IOException {
    assertPlainOrStopped("String empty = \"\"; return Step.done(\"\" + (empty + empty == \"\"));");
  }

  @Test
  void aTableTravelsWithAChangedKey() throws IOException {
    assertPlainOrStopped(
        """
        List<Integer> key = new ArrayList<>();
        Set<List<Integer>> set = new HashSet<>(List.of(key));
        key.add(1);
        return Step.done(0).then(_ -> Step.done("" + set.contains(key)));
        """);
  }

  @Test
  void tasksReturnIdentityHashCodes() throws IOException {
    assertPlainOrStopped(
        """
        return Step.<Integer>all(2, _ -> () -> Step.done(new Object().hashCode()))
            .then(codes -> Step.done("" + new HashSet<>(codes).size()));
        """);
  }

  @Test
  void aKeyCountsItsHashingInAPartOfAPart() throws IOException {
    assertPlainOrStopped(
        """
        class Stats { final int[] hashes = {0}; }
        class Key { final Stats stats = new Stats(); public int hashCode() { stats.hashes[0]++; return 1; } }
        Set<Key> set = new HashSet<>(List.of(new Key()));
        return Step.done(0).then(_ -> Step.done("" + set.iterator().next().stats.hashes[0]));
        """);
  }

  @Test
  void aTreeOrdersByIdentityCodesInLongs() throws IOException {
    assertPlainOrStopped(
        """
        class Town implements Comparable<Town> {
          public int compareTo(Town o) { long x = System.identityHashCode(this), y = System.identityHashCode(o); return x < y ? -1 : x > y ? 1 : 0; }
        }
        return Step.<Town>all(9, _ -> () -> Step.done(new Town())).then(all -> {
          Set<Town> set = new TreeSet<>(all);
          return Step.<String>forward(() -> Step.done("" + set.containsAll(all.reversed())));
        });
        """);
  }

  @Test
  void aMarkedArrayOfZerosIsASentinel() throws Exception {
    String job =
        """
        @PerTask
        public record Job() implements Task<String> {
          static final int[] STAY = {0, 0};
          static final Map<Integer, Integer> MEMO = new HashMap<>();
          static int[] move(int n) { return MEMO.computeIfAbsent(n, k -> k % 2) == 0 ? STAY : new int[] {n, 1}; }
          static int count(List<int[]> all, int[] wanted) { int n = 0; for (int[] it : all) if (it == wanted) n++; return n; }
          public Step<String> run() {
            return Step.<int[]>all(10, i -> () -> Step.done(move(i))).then(all -> Step.done(count(all, STAY) + " stay"));
          }
        }
        """;
    assertThat(SequentialRun.run(TestJobs.source(job), TestJobs.SILENT).outcome().toString())
        .doesNotContain("0 stay");
  }

  @Test
  void aFreeLockIsUnlocked() throws IOException {
    assertPlainOrStopped(
        "new java.util.concurrent.locks.ReentrantLock().unlock(); return Step.done(\"\");");
  }

  @ParameterizedTest
  @CsvSource({"Marked.SUM, true", "Marked.SUM.clone(), false"})
  void aMarkedTallyIsReturnedOnlyAsACopy(String value, boolean fails) throws IOException {
    Optional<String> complaint =
        complaintAbout(
            """
            class Marked { @PerTask static final int[] SUM = {0}; }
            return Step.forward((Task<int[]>) () -> { Marked.SUM[0]++; return Step.done(%s); })
                .then(sum -> Step.done("" + sum[0]));
            """
                .formatted(value));
    assertThat(complaint.filter(it -> it.contains("hand on a copy"))).isEqualTo(complaint);
    assertThat(complaint.isPresent()).isEqualTo(fails);
  }

  @Test
  void aMarkedArrayIsPassedDownAndRemovedFromAList() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final int[] UP = {0, 1}; }
                List<int[]> free = new ArrayList<>(List.of(Marked.UP));
                return Step.forward(() -> Step.done("" + free.removeAll(List.of(Marked.UP))));
                """))
        .isPresent();
  }

  @Test
  void identityHashCodesAreKeptInAnArray() throws IOException {
    assertPlainOrStopped(
        """
        int[] codes = {System.identityHashCode(new int[1]), System.identityHashCode(new int[1])};
        return Step.done("" + (codes[0] == codes[1]));
        """);
  }

  @Test
  void aHelperNamedForHashesBreaksTies() throws IOException {
    assertPlainOrStopped(
        """
        class Codes { static int hashOf(Object it) { return System.identityHashCode(it); } }
        return Step.done("" + (Integer.compare(Codes.hashOf(new int[1]), Codes.hashOf(new int[1])) == 0));
        """);
  }

  @Test
  void recordsOfArraysBreakTies() throws IOException {
    assertPlainOrStopped(
        """
        record Row(int[] cells) {}
        return Step.done("" + (Integer.compare(new Row(new int[1]).hashCode(), new Row(new int[1]).hashCode()) == 0));
        """);
  }

  @Test
  void markedConstantsMeetInASet() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final Kind ODD = new Kind(); }
                return Step.<Kind>all(2, _ -> () -> Step.done(Marked.ODD))
                    .then(all -> Step.done("" + new HashSet<>(all).size()));
                """))
        .isPresent();
  }

  @Test
  void aConstructorKeepsIdentityHashCodes() throws IOException {
    assertPlainOrStopped(
        """
        record Entry(int tie) {}
        return Step.done("" + new Entry(System.identityHashCode(new int[1])).equals(new Entry(System.identityHashCode(new int[1]))));
        """);
  }

  @Test
  void markedArraysMeetInASet() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final int[] UP = {0, 1}; }
                return Step.<int[]>all(2, _ -> () -> Step.done(Marked.UP))
                    .then(all -> Step.done("" + new HashSet<>(all).size()));
                """))
        .isPresent();
  }

  /** Java lets hash codes collide, and equal tasks draw equal ones. */
  @Test
  void defaultTextsOfEqualTasksObjectsAreEqualOnEveryPeer() throws Exception {
    String job =
        """
        public record Job() implements Task<Integer> {
          static class Kind {}
          public Step<Integer> run() {
            return Step.<String>all(2, _ -> () -> Step.done(new Kind().toString()))
                .then(texts -> Step.done(new HashSet<>(texts).size()));
          }
        }
        """;
    assertThat(PlainJava.runs(TestJobs.source(job).jar(), "texts").underRun())
        .isEqualTo(new Ending.Value(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Collections.frequency(all, all.get(0))",
        "Marked.NAMES.get(all.get(0))",
        "new Move(all.get(0)).equals(new Move(all.get(1)))",
        "all.stream().distinct().count()",
        "((int[]) all.get(0) == (int[]) all.get(1))",
        "(all.get(0) == all.get(1))"
      })
  void markedArraysMeetInsideTheJdk(String meeting) throws IOException {
    assertThat(
            complaintAbout(
                """
                @PerTask class Marked { static final int[] UP = {0, 1}; static final Map<int[], String> NAMES = Map.of(UP, "up"); }
                record Move(int[] by) {}
                return Step.<int[]>all(2, _ -> () -> Step.done(Marked.UP)).then(all -> Step.done("" + %s));
                """
                    .formatted(meeting)))
        .isPresent();
  }

  @Test
  void defaultTextsOfUnlikeTasksObjectsDiffer() throws IOException {
    assertThat(
            complaintAbout(
                "return Step.<String>all(50, i -> () -> Step.done(i < 0 ? null : new Kind().toString())).then(all -> Step.done(\"\" + Set.copyOf(all).size()));"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Kind().hashCode()",
        "new Object().hashCode()",
        "new int[1].hashCode()",
        "new StringBuilder().hashCode()",
        "List.of(new Kind()).hashCode()",
        "Objects.hashCode(new Kind())",
        "System.identityHashCode(\"text\")",
        "Comparator.comparingInt(System::identityHashCode).compare(new int[1], new int[1])"
      })
  void anIdentityHashCodeIsReadOnlyToMakeAHashCode(String code) throws IOException {
    assertThat(complaintAbout("return Step.done(\"\" + %s);".formatted(code)).orElseThrow())
        .contains("Job.java:2", "reads an identity hash code");
    assertThat(
            complaintAbout(
                """
                class Key { public int hashCode() { return %s; } }
                return Step.done("" + new HashSet<>(List.of(new Key(), new Key())).size());
                """
                    .formatted(code)))
        .isEmpty();
  }

  @Test
  void aMarkedArrayIsPassedDownAndMeetsItsTwinInAStream() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final int[] UP = {0, 1}; }
                int[] move = Marked.UP;
                return Step.forward(() -> Step.done("" + List.of(move, Marked.UP).stream().distinct().count()));
                """))
        .isPresent();
  }

  /** The oracle cannot tell, since it lets a job's sets be linked ones. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a = new LinkedHashSet<?>[2]; System.arraycopy(new Object[] {set}, 0, a, 0, 1)",
        "a = new Record[2]; System.arraycopy(new Object[] {(Runnable) () -> {}}, 0, a, 0, 1)",
        "a = new LinkedHashSet<?>[2]; Arrays.fill(a, set)",
        "a = new LinkedHashSet<?>[2]; Arrays.asList(a).set(0, set)",
        "a = new LinkedHashSet<?>[2]; Arrays.asList(a).subList(0, 1).replaceAll(_ -> set)",
        "a = new LinkedHashSet<?>[2]; var it = Arrays.asList(a).listIterator(); it.next(); it.set(set)",
        "a = new LinkedHashSet<?>[2]; Collections.fill(Arrays.asList(a), set)",
        "a = (new LinkedHashSet<?>[1][2])[0]; a[0] = set",
        "a = (Object[]) java.lang.reflect.Array.newInstance(new LinkedHashSet<>().getClass(), 2); a[0] = set",
        "a = Arrays.copyOf(new Object[2], 2, LinkedHashSet[].class); a[0] = set"
      })
  void noArrayTakesWhatOnlyTheSandboxMakesFit(String store) throws Exception {
    String job =
        """
        public record Job() implements Task<String> {
          public Step<String> run() {
            Object set = new HashSet<>();
            Object[] a = {};
            try { %s; } catch (ArrayStoreException e) { return Step.done(Arrays.toString(a)); }
            return Step.done("stored");
          }
        }
        """
            .formatted(store);
    assertThat(TestJobs.answerOf(TestJobs.source(job))).isEqualTo("[null, null]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.contains(part)",
        "text.indexOf(part)",
        "text.indexOf(part, 1)",
        "text.indexOf(part, 1, 19_000)",
        "text.lastIndexOf(part)",
        "text.replace(part, \"\").length()",
        "new StringBuilder(text).indexOf(part)",
        "new StringBuffer(text).lastIndexOf(part, 15_000)"
      })
  void aSearchOfATextPaysForItsNearMatches(String search) throws Exception {
    String statements =
        "String text = \"a\".repeat(20_000), part = \"a\".repeat(10_000) + 'b'; return "
            + search
            + ";";
    assertThat(Jobs.run(Jobs.load(statements, ""), "").fuel()).isGreaterThan(1 << 20);
  }

  @Test
  void aSearchForALongTextFindsWhatTheJdkFinds() throws IOException {
    assertThat(
            complaintAbout(
                """
                Random random = new Random(1);
                List<Object> found = new ArrayList<>();
                for (int i = 0; i < 3000; i++) {
                  StringBuilder built = new StringBuilder();
                  random.ints(random.nextInt(300), 0, 40).forEach(it -> built.append(it == 0 ? '\\u20ac' : 'a'));
                  String text = built.toString();
                  int start = random.nextInt(text.length() + 1), from = random.nextInt(-5, 305);
                  String part = text.substring(start, Math.min(text.length(), start + random.nextInt(70))) + (i % 4 == 0 ? "a" : "");
                  int to = random.nextInt(text.length() + 1);
                  Collections.addAll(found, text.contains(part), text.indexOf(part, from), text.lastIndexOf(part, from), text.lastIndexOf(part),
                      built.indexOf(part), built.lastIndexOf(part, from), text.indexOf(part, random.nextInt(to + 1), to), text.replace(part, "-").length());
                }
                return Step.done("" + found);
                """))
        .isEmpty();
  }

  private void assertPlainOrStopped(String statements) throws IOException {
    var _ = complaintAbout(statements);
  }

  private Optional<String> complaintAbout(String statements) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> { public Step<String> run() { %s } }
        class Kind {}
        class Tally { int sum; boolean is(Tally other) { return other == this; } }
        """
            .formatted(statements);
    return PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
