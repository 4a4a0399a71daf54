package quarry.runtime.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.api.Measured;
import quarry.runtime.codec.Names;
import quarry.runtime.engine.LargeRoot;
import quarry.runtime.engine.Program;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.wire.Task;

/**
 * A job that is ready to run or to submit: compiled, checked, and given its arguments. The same
 * sources and arguments give the same bytes.
 *
 * @param inputs the read-only files, by file name, and any {@link LargeRoot}
 * @param title the root task as text
 * @param workTotal all the work in the job's own measure, or 0 if it declares none
 */
@SuppressWarnings("ArrayRecordComponent") // Up to 256 MiB, so it is shared instead of copied.
public record JobPackage(
    byte[] jar, SortedMap<String, byte[]> inputs, Task root, String title, double workTotal) {
  public static final String RUNTIME = Program.RUNTIME;

  private static final long MAX_INPUT_BYTES = 256L << 20;
  private static final int MAX_INPUTS = 256;

  /**
   * Prepares a job.
   *
   * @param job a {@code .java} file; a folder of them, with any library jars; or a jar with a
   *     {@code Main-Class}, and any libraries in its {@code Class-Path}
   * @param args one for each parameter of a public constructor of the root task
   * @param cacheDir keeps compiled jars; made if it is missing
   */
  public static JobPackage prepare(Path job, List<String> args, List<Path> inputs, Path cacheDir)
      throws RefusedJob, IOException {
    return prepare(job, args, inputs, List.of(), cacheDir);
  }

  /** The same, with the classes that {@code perTask} names counting as {@code @PerTask}. */
  public static JobPackage prepare(
      Path job, List<String> args, List<Path> inputs, List<String> perTask, Path cacheDir)
      throws RefusedJob, IOException {
    SortedMap<String, byte[]> files = read(inputs);
    byte[] jar = JobJar.build(job, new JarCache(cacheDir));
    return start(PerTaskClasses.mark(jar, perTask), files, args);
  }

  /** Runs job code: the classes' initialisers and the root task's constructor. */
  static JobPackage start(byte[] jar, SortedMap<String, byte[]> files, List<String> args)
      throws RefusedJob {
    JobPackage job = OnStepThread.call(() -> withRoot(load(jar, files), jar, args));
    if (LargeRoot.isLarge(job.root)) {
      SortedMap<String, byte[]> inputs = new TreeMap<>(job.inputs);
      inputs.put(LargeRoot.INPUT, job.root.getBody().toByteArray());
      job = new JobPackage(jar, inputs, LargeRoot.STAND_IN, job.title, job.workTotal);
    }
    if (job.inputs.size() > MAX_INPUTS
        || job.inputs.values().stream().mapToLong(bytes -> bytes.length).sum() > MAX_INPUT_BYTES) {
      throw new RefusedJob(
          "a job takes at most 256 inputs and 256 MiB, counting a root task of over 128 KiB as one");
    }
    return job;
  }

  /** A refusal is the same on every peer, so the lines at which it arose are added only here. */
  static Program load(byte[] jar, Map<String, byte[]> files) throws RefusedJob {
    try {
      return Program.load(jar, files);
    } catch (Refusal e) {
      Throwable cause = e.getCause();
      String where = cause == null ? "" : Trace.of(cause).lines();
      throw new RefusedJob(e.getMessage() + where);
    }
  }

  static JobPackage withRoot(Program program, byte[] jar, List<String> args) throws RefusedJob {
    Class<?> main = program.code().mainClass();
    try {
      return program.setUp(() -> {
        Object root = Arguments.construct(main, jar, args);
        double work = root instanceof Measured measured ? measured.work() : 0;
        double total = Double.isFinite(work) && work > 0 ? work : 0;
        return new JobPackage(jar, program.inputs(), program.root(root), Names.of(root), total);
      });
    } catch (RuntimeException | Error e) {
      if (MachineErrors.includes(e)) {
        throw e;
      }
      throw new RefusedJob(main.getSimpleName() + " cannot start: " + Arguments.reason(e));
    }
  }

  private static SortedMap<String, byte[]> read(List<Path> inputs) throws RefusedJob, IOException {
    SortedMap<String, byte[]> files = new TreeMap<>();
    long bytes = 0;
    for (Path input : inputs) {
      if (!Files.isRegularFile(input)) {
        throw new RefusedJob("the input " + input + " is not a file");
      }
      bytes += Files.size(input);
      if (bytes > MAX_INPUT_BYTES) {
        throw new RefusedJob("with " + input + ", the inputs take more than 256 MiB");
      }
      String name = input.getFileName().toString();
      if (files.put(name, Files.readAllBytes(input)) != null) {
        throw new RefusedJob("two inputs are named " + name + "; a job finds them by file name");
      }
    }
    return files;
  }
}
