package quarry.runtime.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multimap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.math3.special.Gamma;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Comparison;
import quarry.runtime.oracle.Marks;
import quarry.runtime.oracle.Runs;

/**
 * Many jobs in one text, each judged as it stands and with its static state marked. The text opens
 * a class {@code Job}. After each line {@code === Name} comes the body of a record that is a {@code
 * Task<String>}. The name may have components after it, and then a comment.
 */
final class Corpus {
  enum Marking {
    UNMARKED(source -> source),
    BY_CLASS(Marks::byClass),
    BY_FIELD(Marks::byField);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final UnaryOperator<String> edit;

    Marking(UnaryOperator<String> edit) {
      this.edit = edit;
    }
  }

  record Judgement(Verdict verdict, String detail) {}

  private static final Pattern HEADING = Pattern.compile("=== (\\w+)(\\(.*?\\))?(?: // (.*))?");

  /** By the start of their classes' names. */
  private static final Map<String, Supplier<Map<String, byte[]>>> LIBRARIES =
      Map.of(
          "com/google/", library(Multimap.class),
          "it/unimi/", library(IntList.class),
          "org/apache/", library(Gamma.class));

  private final Map<String, String> comments = new LinkedHashMap<>();
  private final List<String> sources = new ArrayList<>();
  private final Map<Marking, Map<String, byte[]>> forRuntime = new EnumMap<>(Marking.class);
  private final Map<Marking, Map<String, byte[]>> forOracle = new EnumMap<>(Marking.class);

  /** A line of {@code Job.java} has the number that it has in the text. */
  Corpus(String text, String... otherSources) {
    StringBuilder source = new StringBuilder();
    for (String line : text.lines().toList()) {
      Matcher heading = HEADING.matcher(line);
      if (heading.matches()) {
        source.append(comments.isEmpty() ? "" : "} ").append("public record " + heading.group(1));
        source.append(heading.group(2) == null ? "()" : heading.group(2));
        source.append(" implements Task<String> {\n");
        comments.put(heading.group(1), heading.group(3) == null ? "" : heading.group(3));
      } else {
        source.append(line).append('\n');
      }
    }
    sources.add(source + "} }");
    sources.addAll(List.of(otherSources));
    Map<List<String>, Map<String, byte[]>> compiled = new HashMap<>();
    for (Marking marking : Marking.values()) {
      List<String> marked = sources.stream().map(marking.edit).toList();
      List<String> lifted = marked.stream().map(Marks::lifted).toList();
      forRuntime.put(marking, compiled.computeIfAbsent(marked, Corpus::compile));
      forOracle.put(marking, compiled.computeIfAbsent(lifted, Corpus::compile));
    }
  }

  private static Map<String, byte[]> compile(List<String> sources) {
    return Jobs.compile(sources.toArray(String[]::new));
  }

  private static Supplier<Map<String, byte[]>> library(Class<?> member) {
    return Suppliers.memoize(() -> {
      try {
        return Jobs.libraryOf(member);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** By the jobs' names. */
  Map<String, String> comments() {
    return comments;
  }

  /** False if the job's classes are those of an earlier marking. */
  boolean changes(String name, Marking marking) {
    Map<String, byte[]> marked = classesOf(name, forRuntime.get(marking));
    return Arrays.stream(Marking.values())
        .filter(other -> other.compareTo(marking) < 0)
        .map(forRuntime::get)
        .noneMatch(other ->
            marked.keySet().stream().allMatch(it -> Arrays.equals(marked.get(it), other.get(it))));
  }

  /**
   * Asserts that the job has one end however it is cut, and that if the runtime stops it, that is
   * at a line and for a reason that the manual gives.
   */
  Judgement judge(String name, Marking marking, String title) throws IOException {
    Runs runs = PlainJava.runs(jar(name, forRuntime.get(marking)), title);
    String complaint = runs.complaint().orElse("");
    if (!runs.isStopped()) {
      Comparison comparison = Comparison.of(runs.underRun(), jar(name, forOracle.get(marking)));
      Verdict verdict =
          switch (comparison.agreement()) {
            case SAME -> runs.complaint().isPresent() ? Verdict.THROWS : Verdict.VALUE;
            case OPEN -> Verdict.OPEN;
            case REORDERED -> Verdict.REORDERED;
            case DIFFERS -> Verdict.DIFFERS;
          };
      return new Judgement(verdict, runs.underRun() + ", oracle: " + comparison.underOracle());
    }
    assertThat(runs.namesALine()).as("%s\na line in: %s", title, complaint).isTrue();
    assertThat(Verdict.of(complaint)).as("%s\nthe reason for: %s", title, complaint).isPresent();
    return new Judgement(Verdict.of(complaint).orElseThrow(), complaint);
  }

  /** The job as it stands. */
  byte[] jar(String name) throws IOException {
    return jar(name, forRuntime.get(Marking.UNMARKED));
  }

  /** A job gets each library that its classes name. */
  private byte[] jar(String name, Map<String, byte[]> all) throws IOException {
    Map<String, byte[]> own = classesOf(name, all);
    List<String> texts = own.values().stream().map(it -> new String(it, ISO_8859_1)).toList();
    LIBRARIES.forEach((prefix, library) -> {
      if (texts.stream().anyMatch(text -> text.contains(prefix))) {
        own.putAll(library.get());
      }
    });
    return TestJobs.jarOf(own, "Job$" + name);
  }

  /** All but those of the other jobs. */
  private Map<String, byte[]> classesOf(String name, Map<String, byte[]> all) {
    Map<String, byte[]> own = new TreeMap<>(all);
    own.keySet()
        .removeIf(type ->
            type.startsWith("Job$")
                && comments.containsKey(type.split("\\$", -1)[1])
                && !(type + "$").startsWith("Job$" + name + "$"));
    return own;
  }
}
