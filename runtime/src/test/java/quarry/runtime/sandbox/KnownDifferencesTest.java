package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;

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

  @Test
  void aMarkedTallyIsReturned() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final Tally OWN = new Tally(); }
                return Step.forward((Task<Tally>) () -> { Marked.OWN.sum++; return Step.done(Marked.OWN); })
                    .then(tally -> Step.done("" + new Tally().is(tally)));
                """))
        .isEmpty();
  }

  @Test
  void soIsAMarkedArrayInWhichNothingWasCounted() throws IOException {
    assertThat(
            complaintAbout(
                """
                class Marked { @PerTask static final int[] LEAST = {99}; @PerTask static final int[] SUM = {0}; @PerTask static int[] best = {-1}; }
                Task<int[][]> count = () -> {
                  int[] least = Marked.LEAST;
                  List.<Integer>of().stream().distinct().forEach(it -> { least[0] = it; Marked.best = new int[] {it}; });
                  return Step.done(new int[][] {least, Marked.SUM, Marked.best});
                };
                return Step.forward(count).then(all -> Step.done(Arrays.deepToString(all)));
                """))
        .isEmpty();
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
  void aQueueBreaksTiesThatDoNotMatter() throws IOException {
    assertThat(
            complaintAbout(
                """
                Queue<int[]> queue = new PriorityQueue<>(Comparator.comparingInt(System::identityHashCode));
                queue.addAll(List.of(new int[1], new int[1]));
                return Step.done("" + queue.size());
                """))
        .isEmpty();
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

  @Test
  @ExpectedToFail(value = "equal tasks draw equal codes", withExceptions = AssertionError.class)
  void objectsOfTwoTasksAreToldApartByTheirDefaultTexts() throws IOException {
    assertPlainOrStopped(
        """
        return Step.<String>all(2, _ -> () -> Step.done(new Kind().toString()))
            .then(texts -> Step.done("" + new HashSet<>(texts).size()));
        """);
  }

  @Test
  @ExpectedToFail(
      value = "their order may rest on the codes",
      withExceptions = AssertionError.class)
  void arraysThatTiedHarmlesslyAreHandedOn() throws IOException {
    assertThat(
            complaintAbout(
                """
                List<int[]> rows = new ArrayList<>(List.of(new int[1], new int[1]));
                rows.sort(Comparator.comparingInt(System::identityHashCode));
                return Step.done(0).then(_ -> Step.done("" + rows.size()));
                """))
        .isEmpty();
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return Step.<String>all(50, i -> () -> Step.done(i < 0 ? null : new Kind().toString())).then(all -> Step.done(\"\" + Set.copyOf(all).size()));",
        "return Step.<Long>all(50, i -> () -> Step.done(31L * new Kind().hashCode() + i / 99)).then(all -> Step.done(\"\" + Set.copyOf(all).size()));",
        "int a = new Kind().hashCode(), b = new Kind().hashCode(); return Step.done(0).then(_ -> Step.done(\"\" + (a == b)));",
        """
        record State(Kind at, int cost) {}
        return Step.<Kind>all(5, _ -> () -> Step.done(new Kind())).then(all -> {
          Queue<State> open = new PriorityQueue<>((a, b) -> Integer.compare(a.hashCode(), b.hashCode()));
          for (Kind it : all) open.add(new State(it, 1));
          Set<Kind> seen = new HashSet<>();
          while (!open.isEmpty()) seen.add(open.poll().at);
          return Step.done("" + seen.containsAll(all));
        });
        """
      })
  void identityCodesThatCannotMisleadFailNoJob(String statements) throws IOException {
    assertThat(complaintAbout(statements)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a code that holds only in its task may be cached",
      withExceptions = AssertionError.class)
  void aCachedHashBreaksTiesBetweenAlikeObjects() throws IOException {
    assertThat(
            complaintAbout(
                """
                class State { Kind at; int hash; State(Kind it) { at = it; } public int hashCode() { return hash == 0 ? hash = at.hashCode() : hash; } }
                return Step.<Kind>all(2, _ -> () -> Step.done(new Kind())).then(all -> {
                  var states = all.stream().map(State::new).sorted((a, b) -> Integer.compare(a.hashCode(), b.hashCode())).toList();
                  return Step.done(states.size() + " " + new HashSet<>(all).size());
                });
                """))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "only values are searched for such arrays",
      withExceptions = AssertionError.class)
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

  @Test
  @ExpectedToFail(value = "a job's HashSet is a linked one", withExceptions = AssertionError.class)
  void theJdkStoresAHashSetInAnArrayOfLinkedOnes() throws IOException {
    assertThat(
            complaintAbout(
                "System.arraycopy(new Object[] {new HashSet<>()}, 0, new LinkedHashSet<?>[1], 0, 1); return Step.done(\"\");"))
        .isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "a search pays for one text's length",
      withExceptions = AssertionError.class)
  void aSearchOfATextPaysForItsNearMatches() throws Exception {
    String statements = "return \"a\".repeat(20_000).contains(\"a\".repeat(10_000) + 'b');";
    assertThat(Jobs.run(Jobs.load(statements, ""), "").fuel()).isGreaterThan(1 << 20);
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
