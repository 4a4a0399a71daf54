package quarry.runtime.job;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import quarry.runtime.codec.Titles;
import quarry.runtime.engine.Language;
import quarry.runtime.sandbox.classes.Refusal;

/** The classes that a jar's manifest marks, since their author cannot write {@code @PerTask}. */
final class PerTaskClasses {
  private static final int MAX_QUOTED_CHARS = 200;

  private PerTaskClasses() {}

  /** The jar with these flags too. A nested class may be written with a dot or a $. */
  static byte[] mark(byte[] jar, JobFlags flags) throws RefusedJob, IOException {
    Optional<Language> language = Language.of(jar);
    if (language.isPresent()) {
      try {
        return language.get().mark(jar, flags);
      } catch (Refusal e) {
        throw new RefusedJob(String.valueOf(e.getMessage()));
      }
    } else if (flags.isEmpty()) {
      return jar;
    }
    JobJar.Contents contents = JobJar.read(jar);
    List<String> known =
        contents.classes().keySet().stream()
            .map(file -> file.replaceFirst("\\.class$", "").replace('/', '.'))
            .toList();
    SortedSet<String> marked = new TreeSet<>(contents.perTask());
    for (String name : flags.perTask()) {
      marked.add(known.contains(name) ? name : nested(name, known));
    }
    return JobJar.write(
        new JobJar.Contents(
            contents.classes(),
            contents.mainClass(),
            marked,
            contents.stillClock() || flags.stillClock()));
  }

  private static String nested(String name, List<String> known) throws RefusedJob {
    String ending = "." + name.replace('$', '.');
    List<String> alike =
        known.stream().filter(it -> ("." + it.replace('$', '.')).endsWith(ending)).toList();
    for (String each : alike) {
      if (each.length() == name.length()) {
        return each;
      }
    }
    throw new RefusedJob(
        "cannot mark '%s' as per-task, since neither the job nor its libraries have that class; %s"
            .formatted(
                Titles.clip(name, MAX_QUOTED_CHARS),
                alike.isEmpty()
                    ? "give a class's name with its package"
                    : "did you mean " + alike.getFirst().replace('$', '.') + "?"));
  }
}
