package quarry.runtime.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs that neither have their plain value nor fail at a line. */
class KnownDifferencesTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(value = "a tree arrives balanced anew", withExceptions = AssertionError.class)
  void aTreeWithAToleranceTravels() throws IOException {
    String source =
        """
        import java.util.*; import java.util.stream.*; import quarry.api.*;
        public record Job() implements Task<String> {
          public Step<String> run() {
            var all = new TreeSet<Double>((x, y) -> Math.abs(x - y) < 0.6 ? 0 : Double.compare(x, y));
            for (int i = 0; i < 20; i++) all.add((double) i);
            return Step.done(0).then(_ -> Step.done("" + IntStream.range(0, 19).mapToObj(i -> all.floor(i + 0.5)).toList()));
          }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(
      value = "a cached hash code does not say where it came from",
      withExceptions = AssertionError.class)
  void aCachedIdentityHashOfAMemosObjectIsAskedFor() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<Integer> {
          static final Map<Integer, Object> NODES = new HashMap<>();
          static Object node(int n) { return NODES.computeIfAbsent(n, _ -> new Object()); }
          static final class Key { final int hash; Key(Object node) { hash = node.hashCode(); } public int hashCode() { return hash; } }
          record Part(int i) implements Task<Integer> {
            public Step<Integer> run() { node(i); return Step.done(new Key(node(0)).hashCode()); }
          }
          public Step<Integer> run() { return Step.all(2, Part::new).then(all -> Step.done(new HashSet<>(all).size())); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(value = "a box's class is not followed", withExceptions = AssertionError.class)
  void aMissStoresANumberInAnotherBoxThanItReturns() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final Map<Integer, Object> MEMO = new HashMap<>();
          static Object letter(int n) { Object known = MEMO.get(n); if (known != null) return known; char c = (char) ('a' + n); MEMO.put(n, (int) c); return c; }
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + letter(0)); } }
          public Step<String> run() { return Step.all(2, Part::new).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(
      value = "the JDK's throws are not followed",
      withExceptions = AssertionError.class)
  void onlyAHitHasTheJdkCheckItsValue() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final int[] MEMO = new int[20];
          static int times(int n) { if (MEMO[n] != 0) { Objects.checkIndex(MEMO[n], 50); return MEMO[n]; } return MEMO[n] = n * 7; }
          record Part(int i) implements Task<Integer> {
            public Step<Integer> run() { try { return Step.done(times(9)); } catch (RuntimeException e) { return Step.done(-1); } }
          }
          public Step<String> run() { return Step.all(2, Part::new).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(value = "flags count as one value", withExceptions = AssertionError.class)
  void aKeyLeavesOutOneOfTwoFlags() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static Map<String,Integer> m=new HashMap<>(); static int g(int k,int turn,int left){boolean mine=turn%2==0,last=left==0; String key=k+","+mine; Integer v=m.get(key); if(v!=null)return v; int r=last?k:mine?k+1:k-1; m.put(key,r); return r;} static long f(int n){return g(1,0,n%2);}
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + f(i)); } }
          public Step<String> run() { return Step.all(4, k -> new Part(new int[] {5, 12, 7, 12}[k])).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(value = "that call is not seen", withExceptions = AssertionError.class)
  void anInitialiserCallsAGrowingListsHelper() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static List<Integer> P=new ArrayList<>(List.of(2,3)); static int last(){return P.getLast();} static class H{static final int L=last();} static int f(int n){while(P.size()<=n)P.add(last()+2); return P.get(n)+H.L;}
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + f(i)); } }
          public Step<String> run() { return Step.all(4, k -> new Part(new int[] {5, 12, 7, 12}[k])).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(value = "it passes for a temporary", withExceptions = AssertionError.class)
  void aHitChangesItsResultThroughAChain() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static Map<Integer,String> m=new HashMap<>(); static StringBuilder f(int n){String c=m.get(n); if(c!=null){StringBuilder b=new StringBuilder(c); b.append(" cached").append("!"); return b;} c="v"+n; m.put(n,c); return new StringBuilder(c);}
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + f(i)); } }
          public Step<String> run() { return Step.all(4, k -> new Part(new int[] {5, 12, 7, 12}[k])).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
