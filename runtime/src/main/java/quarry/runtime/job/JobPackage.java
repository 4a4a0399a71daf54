package quarry.runtime.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import quarry.api.Measured;
import quarry.model.Malformed;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.runtime.codec.Names;
import quarry.runtime.engine.Language;
import quarry.runtime.engine.LargeRoot;
import quarry.runtime.engine.Program;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.wire.Task;

/**
 * A job that is ready to run or to submit: compiled, checked, and given its arguments. The same
 * sources and arguments give the same bytes.
 *
 * @param jar what peers fetch and load
 * @param inputs the read-only files, and any {@link LargeRoot}
 * @param title the root task as text
 * @param workTotal all the work in the job's own measure, or 0 if it declares none
 * @param wholeJar with the unused classes of its libraries too, which plain Java may need to link
 */
@SuppressWarnings("ArrayRecordComponent") // Up to 64 MiB, so it is shared instead of copied.
public record JobPackage(
    byte[] jar, InputData inputs, Task root, String title, double workTotal, byte[] wholeJar)
    implements PreparedJob {
  public static final String RUNTIME = Runtimes.JAVA;

  /** What messages call the root task of a job in another language. */
  static final String FOREIGN_ROOT = "main";

  public JobPackage(byte[] jar, InputData inputs, Task root, String title, double workTotal) {
    this(jar, inputs, root, title, workTotal, jar);
  }

  /** Java's runtime, and that of each other {@link Language}. One worker has them all. */
  public static List<String> runtimes() {
    Stream<Language> others = Language.ALL.stream().filter(Language::isInstalled);
    return Stream.concat(Stream.of(RUNTIME), others.map(Language::runtime)).toList();
  }

  /** The one of those that this job needs. */
  @Override
  public String runtime() {
    return runtimeOf(jar);
  }

  static String runtimeOf(byte[] jar) {
    return Language.of(jar).map(Language::runtime).orElse(RUNTIME);
  }

  /**
   * Prepares a job.
   *
   * @param job a {@code .java} file; a folder of them, with any library jars; or a jar with a
   *     {@code Main-Class}, and any libraries in its {@code Class-Path}; or what another {@link
   *     Language} builds
   * @param args one for each parameter of a public constructor of the root task
   * @param inputs files, and folders of files
   * @param cacheDir keeps compiled jars; made if it is missing
   */
  public static JobPackage prepare(Path job, List<String> args, List<Path> inputs, Path cacheDir)
      throws RefusedJob, IOException {
    return prepare(job, args, inputs, JobFlags.NONE, cacheDir);
  }

  /** The same, with {@code --per-task} or {@code --still-clock}. */
  public static JobPackage prepare(
      Path job, List<String> args, List<Path> inputs, JobFlags flags, Path cacheDir)
      throws RefusedJob, IOException {
    return prepare(job, args, packerOf(inputs), flags, cacheDir, InputPacker.Progress.NONE);
  }

  /** The same, with inputs of any kind. The progress is that of hashing them. */
  public static JobPackage prepare(
      Path job,
      List<String> args,
      InputPacker inputs,
      JobFlags flags,
      Path cacheDir,
      InputPacker.Progress progress)
      throws RefusedJob, IOException {
    byte[] whole = jarOf(job, flags, cacheDir);
    byte[] jar = TrimmedJar.of(whole, new JarCache(cacheDir));
    try {
      JobPackage it = start(jar, inputs.pack(progress), args);
      return new JobPackage(jar, it.inputs, it.root, it.title, it.workTotal, whole)
          .withSmallRoot(inputs);
    } catch (Malformed pastLimit) {
      throw new RefusedJob(String.valueOf(pastLimit.getMessage()));
    }
  }

  /** Compiles a job, and runs none of it. */
  public static byte[] jarOf(Path job, JobFlags flags, Path cacheDir)
      throws RefusedJob, IOException {
    return PerTaskClasses.mark(JobJar.build(job, new JarCache(cacheDir)), flags);
  }

  /** Lists files and folders, and reads none of them yet. */
  public static InputPacker packerOf(List<Path> inputs) throws RefusedJob, IOException {
    InputPacker packer = new InputPacker();
    try {
      for (Path input : inputs) {
        packer.add(input);
      }
    } catch (Malformed pastLimit) {
      throw new RefusedJob(String.valueOf(pastLimit.getMessage()));
    }
    return packer;
  }

  /** Moves a {@link LargeRoot} into the inputs, which that packer has made. */
  public JobPackage withSmallRoot(InputPacker packer) throws IOException {
    if (!LargeRoot.isLarge(root)) {
      return this;
    }
    InputData all =
        packer.add(JobInputs.LARGE_ROOT, root.getBody()).pack(InputPacker.Progress.NONE);
    return new JobPackage(jar, all, LargeRoot.STAND_IN, title, workTotal, wholeJar);
  }

  /** Runs job code: the classes' initialisers and the root task's constructor. */
  static JobPackage start(byte[] jar, InputData inputs, List<String> args) throws RefusedJob {
    return OnStepThread.call(
        () -> withRoot(load(jar, inputs), jar, inputs, Words.inOrder(args, List.of())));
  }

  /** A refusal is the same on every peer, so the lines at which it arose are added only here. */
  static Program load(byte[] jar, InputData files) throws RefusedJob {
    try {
      return Program.load(jar, files);
    } catch (Refusal e) {
      Throwable cause = e.getCause();
      String where = cause == null ? "" : Trace.of(cause).lines();
      throw new RefusedJob(e.getMessage() + where);
    }
  }

  /** Call it within {@link Program#setUp}. */
  private static JobPackage withForeignRoot(
      Program program, byte[] jar, InputData inputs, Words args) throws RefusedJob {
    ForeignCode foreign = Objects.requireNonNull(program.code().foreign());
    try {
      args.requireForms(foreign.parameters(), FOREIGN_ROOT);
      List<String> bound = new ArrayList<>(foreign.bind(args.names(), args.texts()));
      Object root = program.code().mainClass().getConstructor(List.class).newInstance(bound);
      return new JobPackage(jar, inputs, program.root(root), foreign.title(bound), 0);
    } catch (IllegalArgumentException e) {
      throw new RefusedJob(String.valueOf(e.getMessage()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static JobPackage withRoot(Program program, byte[] jar, InputData inputs, Words args)
      throws RefusedJob {
    Class<?> main = program.code().mainClass();
    return withRoot(
        program,
        jar,
        inputs,
        args,
        () -> new Arguments(main, jar).construct(args.texts(), args.forms()));
  }

  /** {@code construct} makes the root of a job in Java from the arguments, which may be cells. */
  static JobPackage withRoot(
      Program program,
      byte[] jar,
      InputData inputs,
      Words args,
      ScopedValue.CallableOp<Object, RefusedJob> construct)
      throws RefusedJob {
    Class<?> main = program.code().mainClass();
    try {
      return program.setUp(() -> {
        if (program.code().foreign() != null) {
          return withForeignRoot(program, jar, inputs, args);
        }
        Object root = construct.call();
        double work = root instanceof Measured measured ? measured.work() : 0;
        double total = Double.isFinite(work) && work > 0 ? work : 0;
        return new JobPackage(jar, inputs, program.root(root), Names.of(root), total);
      });
    } catch (RuntimeException | Error e) {
      if (MachineErrors.includes(e)) {
        throw e;
      }
      throw new RefusedJob(main.getSimpleName() + " cannot start: " + Arguments.reason(e));
    }
  }
}
