package quarry.runtime.job;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.runtime.confine.Confinement;
import quarry.runtime.worker.Frames;
import quarry.runtime.worker.HeapTrimmer;
import quarry.wire.PackagingReply;
import quarry.wire.PackagingRequest;

/**
 * {@link JobPackage#prepare} as two processes, for a caller that holds keys and so may run neither
 * javac nor job code. Each answers requests on its pipes until they close.
 */
public final class Packaging {
  public static final int MAX_FRAME_BYTES = 128 << 20;

  private interface Stage {
    PackagingReply.Builder answer(PackagingRequest request) throws RefusedJob, IOException;
  }

  private Packaging() {}

  /**
   * Makes the job's jar. It needs files, and loads no job code. Its arguments are the cache, and a
   * folder of its own to unpack sources in.
   */
  public static final class Compiler {
    private Compiler() {}

    public static void main(String[] args) throws IOException {
      JarCache cache = new JarCache(Path.of(args[0]));
      serve(request -> compile(request.getCodeList(), cache, Path.of(args[1])));
    }
  }

  /** Constructs the root task. That runs job code, so it is confined as a worker is. */
  public static final class Starter {
    private Starter() {}

    public static void main(String[] args) throws IOException {
      Confinement.apply();
      serve(Packaging::start);
    }
  }

  private static void serve(Stage stage) throws IOException {
    System.setOut(System.err);
    HeapTrimmer.start();
    DataInputStream in = new DataInputStream(new FileInputStream(FileDescriptor.in));
    OutputStream out = new FileOutputStream(FileDescriptor.out);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
      System.err.println("packaging: " + error);
      Runtime.getRuntime().halt(1);
    });
    try {
      while (true) {
        PackagingRequest request = PackagingRequest.parseFrom(Frames.read(in, MAX_FRAME_BYTES));
        // On another thread, so that this one sees at once if the caller is killed.
        Thread.ofPlatform().start(() -> reply(stage, request, out));
      }
    } catch (EOFException callerIsGone) {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void reply(Stage stage, PackagingRequest request, OutputStream out) {
    try {
      PackagingReply.Builder reply;
      try {
        reply = stage.answer(request);
      } catch (RefusedJob e) {
        reply = PackagingReply.newBuilder().setRefused(String.valueOf(e.getMessage()));
      }
      out.write(Frames.of(reply.build()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PackagingReply.Builder start(PackagingRequest request) throws RefusedJob {
    SortedMap<String, byte[]> inputs = new TreeMap<>();
    request.getInputsList().forEach(it -> inputs.put(it.getName(), it.getData().toByteArray()));
    byte[] jar = request.getCode(0).getData().toByteArray();
    JobPackage job = JobPackage.start(jar, inputs, request.getArgsList());
    return PackagingReply.newBuilder()
        .setRoot(
            PackagingReply.Root.newBuilder()
                .setTask(job.root())
                .setTitle(job.title())
                .setWorkTotal(job.workTotal()));
  }

  private static PackagingReply.Builder compile(
      List<PackagingRequest.File> files, JarCache cache, Path scratch)
      throws RefusedJob, IOException {
    // A compiler that was killed leaves its files.
    delete(scratch);
    // A folder's name is part of the cache's key, so it is always the same.
    Path folder = scratch.resolve("job");
    try {
      for (PackagingRequest.File file : files) {
        Path path = folder.resolve(file.getName());
        Files.createDirectories(path.resolveSibling(""));
        Files.write(path, file.getData().toByteArray());
      }
      byte[] jar = JobJar.build(entry(files, folder), cache);
      return PackagingReply.newBuilder().setJar(ByteString.copyFrom(jar));
    } catch (RefusedJob e) {
      throw new RefusedJob(String.valueOf(e.getMessage()).replace(folder + File.separator, ""));
    } catch (IOException e) {
      throw new RefusedJob("this peer cannot unpack the job in " + scratch + ": " + e.getMessage());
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

  /** What a user would name on the command line: one source, the first jar, or the folder. */
  private static Path entry(List<PackagingRequest.File> files, Path folder) throws RefusedJob {
    Path first = folder.resolve(files.getFirst().getName());
    if (files.stream().anyMatch(file -> file.getName().endsWith(".java"))) {
      return files.size() == 1 ? first : folder;
    }
    JobJar.requireLibrariesWithin(first, folder);
    return first;
  }
}
