package quarry.runtime.job;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.model.inputs.InputData;
import quarry.runtime.confine.Confinement;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.worker.ChildProtocol;
import quarry.runtime.worker.Frames;
import quarry.runtime.worker.HeapTrimmer;
import quarry.wire.PackagingReply;
import quarry.wire.PackagingRequest;
import quarry.wire.Payload;

/**
 * {@link JobPackage#prepare} as two processes, for a caller that holds keys and so may run neither
 * javac nor job code. Each answers requests on its pipes until they close.
 */
public final class Packaging {
  private static final int MAX_ROOT_BYTES = 100 << 20;

  /** They pass through the peer's memory. */
  private static final int MAX_REWRITTEN_BYTES = 16 << 20;

  private static final OutputStream OUT = new FileOutputStream(FileDescriptor.out);
  private static final BlockingQueue<ByteString> ANSWERS = new LinkedBlockingQueue<>();

  private interface Stage {
    PackagingReply.Builder answer(PackagingRequest request) throws RefusedJob, IOException;
  }

  private Packaging() {}

  /**
   * Makes the job's jar, and rewrites its classes. It needs files, and loads no job code. Its
   * arguments are the cache, and a folder of its own to unpack sources in.
   */
  public static final class Compiler {
    private Compiler() {}

    public static void main(String[] args) throws IOException {
      JarCache cache = new JarCache(Path.of(args[0]));
      RewriteCache rewritings = new RewriteCache(cache.folder());
      serve(
          request ->
              request.hasRewriteWithout()
                  ? rewrite(request, rewritings)
                  : compile(request, cache, Path.of(args[1])),
          rewritings);
    }
  }

  /**
   * Constructs the root task, or replays a failed one. That runs job code, so it is confined as a
   * worker is.
   */
  public static final class Starter {
    private Starter() {}

    public static void main(String[] args) throws IOException {
      // Unlike a worker, this process gets no second start if its confinement breaks it.
      if (!Confinement.isOnTrial()) {
        Confinement.apply();
      }
      RecentRewritings recent = new RecentRewritings();
      Rewritten.Cache rewritings =
          (jar, leftOut, own) -> recent.get(jar, leftOut, () -> askCompiler(leftOut, own));
      serve(Packaging::start, rewritings);
    }
  }

  private static void serve(Stage stage, Rewritten.Cache cache) throws IOException {
    System.setOut(System.err);
    HeapTrimmer.start();
    var rewritings = ScopedValue.where(Rewritten.CACHE, cache);
    DataInputStream in = new DataInputStream(new FileInputStream(FileDescriptor.in));

    Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
      System.err.println("packaging: " + error);
      Runtime.getRuntime().halt(1);
    });
    try {
      while (true) {
        PackagingRequest request =
            PackagingRequest.parseFrom(Frames.read(in, ChildProtocol.MAX_PACKAGING_BYTES));
        if (request.hasAnswer()) {
          ANSWERS.add(request.getAnswer());
        } else {
          // On another thread, so that this one sees at once if the caller is killed.
          Thread.ofPlatform().start(() -> rewritings.run(() -> reply(stage, request)));
        }
      }
    } catch (EOFException callerIsGone) {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void reply(Stage stage, PackagingRequest request) {
    PackagingReply.Builder reply;
    try {
      reply = stage.answer(request);
    } catch (RefusedJob e) {
      reply = PackagingReply.newBuilder().setRefused(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      reply = PackagingReply.newBuilder().setTrouble(String.valueOf(e.getMessage()));
    }
    send(reply);
  }

  private static ByteString read(Payload chunk) {
    return ask(PackagingReply.newBuilder().setWanted(chunk));
  }

  /** The compiler has the user's cache, which a process that runs job code must never write. */
  private static Rewritten askCompiler(Map<String, String> leftOut, Rewritten.Rewriting own)
      throws Refusal {
    ByteString terms = ByteString.copyFrom(Rewritten.termsOf(leftOut));
    ByteString answer = ask(PackagingReply.newBuilder().setRewriteWithout(terms));
    Optional<Rewritten> classes = Rewritten.parse(answer.asReadOnlyByteBuffer());
    return classes.isPresent() ? classes.get() : own.call();
  }

  private static PackagingReply.Builder rewrite(PackagingRequest request, RewriteCache cache) {
    byte[] jar = request.getCode(0).getData().toByteArray();
    byte[] classes;
    try {
      classes = OnStepThread.call(() -> cache.get(jar, request.getRewriteWithout()).toBytes());
    } catch (RefusedJob | RuntimeException unsound) {
      // The starter meets the same, and words the refusal.
      classes = new byte[0];
    }
    return PackagingReply.newBuilder()
        .setRewritten(
            classes.length <= MAX_REWRITTEN_BYTES
                ? ByteString.copyFrom(classes)
                : ByteString.EMPTY);
  }

  private static ByteString ask(PackagingReply.Builder question) {
    send(question);
    try {
      return ANSWERS.take();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void send(PackagingReply.Builder reply) {
    try {
      OUT.write(Frames.of(reply.build()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PackagingReply.Builder start(PackagingRequest request)
      throws RefusedJob, IOException {
    InputData inputs = InputData.remote(request.getInputs(), Packaging::read);
    byte[] jar = request.getCode(0).getData().toByteArray();
    if (request.hasFailedTask()) {
      PrintStream silent = new PrintStream(OutputStream.nullOutputStream());
      return PackagingReply.newBuilder()
          .setTrace(
              Replay.run(jar, inputs, request.getFailedTask(), silent).thrown().stream()
                  .map(it -> it.headline() + it.lines())
                  .collect(Collectors.joining("\nCaused by: ")));
    }
    ByteString.Output rowTasks = ByteString.newOutput();
    Sweep.Row args = new Sweep.Row(0, request.getArgsList(), request.getArgFormsList());
    JobPackage job =
        request.getRows().isEmpty()
            ? startOne(jar, inputs, args)
            : Sweep.start(jar, inputs, args, _ -> tableOf(request), Sweep.Memory.NONE, rowTasks);
    if (rowTasks.size() > MAX_ROOT_BYTES) {
      throw new RefusedJob("the rows' tasks take more than 100 MiB; use `quarry sweep`");
    } else if (job.root().getBody().size() > MAX_ROOT_BYTES) {
      throw new RefusedJob("the root task takes more than 100 MiB; use `quarry submit`");
    }
    return PackagingReply.newBuilder()
        .setRoot(
            PackagingReply.Root.newBuilder()
                .setTask(job.root())
                .setTitle(job.title())
                .setRowTasks(rowTasks.toByteString())
                .setWorkTotal(job.workTotal()));
  }

  private static JobPackage startOne(byte[] jar, InputData inputs, Sweep.Row args)
      throws RefusedJob {
    Words words = Words.inOrder(args.cells(), args.forms());
    return OnStepThread.call(
        () -> JobPackage.withRoot(JobPackage.load(jar, inputs), jar, inputs, words));
  }

  private static Sweep.Table tableOf(PackagingRequest request) {
    InputStream in = request.getRows().newInput();
    Stream<Sweep.Row> rows =
        LongStream.iterate(0, it -> it + 1)
            .mapToObj(number -> nextRow(in, number))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow);
    return new Sweep.Table(request.getColumnsList(), rows.iterator(), request.getHasTuples());
  }

  private static Optional<Sweep.Row> nextRow(InputStream in, long number) {
    try {
      return Optional.ofNullable(PackagingRequest.Row.parseDelimitedFrom(in))
          .map(row -> new Sweep.Row(number, row.getCellsList(), row.getFormsList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PackagingReply.Builder compile(
      PackagingRequest request, JarCache cache, Path scratch) throws RefusedJob, IOException {
    // A compiler that was killed leaves its files.
    delete(scratch);
    Path folder = scratch.resolve("job");
    try {
      for (PackagingRequest.File file : request.getCodeList()) {
        Path path = folder.resolve(file.getName());
        Files.createDirectories(path.resolveSibling(""));
        Files.write(path, file.getData().toByteArray());
      }
      byte[] jar =
          PerTaskClasses.mark(
              build(request, folder, cache),
              new JobFlags(request.getPerTaskList(), request.getStillClock()));
      return PackagingReply.newBuilder().setJar(ByteString.copyFrom(TrimmedJar.of(jar, cache)));
    } catch (RefusedJob e) {
      throw new RefusedJob(String.valueOf(e.getMessage()).replace(folder + File.separator, ""));
    } catch (InvalidPathException e) {
      throw new RefusedJob("this peer's system cannot name a file " + e.getInput());
    } finally {
      delete(scratch);
    }
  }

  private static void delete(Path scratch) throws IOException {
    if (Files.exists(scratch)) {
      try (Stream<Path> tree = Files.walk(scratch)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Builds what a user would name on the command line: one file, the first jar, or a folder. */
  private static byte[] build(PackagingRequest request, Path folder, JarCache cache)
      throws RefusedJob, IOException {
    List<PackagingRequest.File> files = request.getCodeList();
    Path first = folder.resolve(files.getFirst().getName());
    if (!request.getFolder().isEmpty()) {
      return JobJar.build(folder, request.getFolder(), cache);
    } else if (files.stream().allMatch(file -> file.getName().endsWith(".jar"))) {
      JobJar.requireLibrariesWithin(first, folder);
    } else if (files.size() > 1 && !first.toString().endsWith(".py")) {
      return JobJar.build(folder, "the upload", cache);
    }
    return JobJar.build(first, cache);
  }
}
