package quarry.runtime.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.Runtimes;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.Translated;
import quarry.runtime.sandbox.classes.Refusal;

/** A kind of code other than Java's, which another module provides as a service. */
public interface Language {
  List<Language> ALL =
      ServiceLoader.load(Language.class, Language.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  /** Empty for a jar. */
  static Optional<Language> of(byte[] code) {
    return ALL.stream().filter(language -> language.runs(code)).findFirst();
  }

  /** If not, it has no {@link #runtime}, and {@link #build} says how to install it. */
  default boolean isInstalled() {
    return true;
  }

  /** What its jobs pin. It ends in {@link Runtimes#VERSION}, since they share the engine. */
  String runtime();

  boolean runs(byte[] code);

  /** Whether it knows the file or folder that a user names as a job. */
  boolean builds(Path job) throws IOException;

  /** The code that the job travels as. It may start a compiler, and runs nothing of the job. */
  byte[] build(Path job) throws Refusal, IOException;

  /** What {@link #load} may get from {@link Translated#ELSEWHERE}. It loads none of the classes. */
  default Translated translate(byte[] code) {
    return new Translated(Map.of());
  }

  /** That code with what its submitter says about it, unless it may not run so. */
  byte[] mark(byte[] code, JobFlags flags) throws Refusal, IOException;

  /**
   * As {@link JobCode#load}. The result is a bridge with {@link JobCode#foreign} code, and its main
   * class is made from the list of the job's arguments.
   */
  JobCode load(byte[] code, Runnable checkpoint) throws Refusal;
}
