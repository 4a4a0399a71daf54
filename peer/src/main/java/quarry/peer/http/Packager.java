package quarry.peer.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.peer.workers.ChildJvm;
import quarry.peer.workers.ProcessWorkers;
import quarry.runtime.job.PreparedJob;
import quarry.runtime.worker.ChildProtocol;
import quarry.runtime.worker.InstalledRuntime;
import quarry.wire.PackagingReply;
import quarry.wire.PackagingRequest;

/** Makes an upload ready to sign. This process holds the keys, so it loads none of the job. */
final class Packager implements AutoCloseable {
  private static final ProcessWorkers.Options JVM =
      new ProcessWorkers.Options(
          1024,
          List.of(
              "-XX:TieredStopAtLevel=1",
              "-XX:CICompilerCount=1",
              "-XX:-ShrinkHeapInSteps",
              "-XX:MarkSweepDeadRatio=0",
              "-XX:MaxHeapFreeRatio=50"));

  private final Stage compiler;
  private final Stage starter;

  Packager(Path profile, Path cache) {
    ProcessBuilder compile = ChildJvm.builder(InstalledRuntime.Role.COMPILER, JVM);
    compile.command().add(cache.toString());
    // Not in the temporary folder, which may be full.
    compile
        .command()
        .add(profile.toAbsolutePath().normalize().resolve(".quarry-upload").toString());
    compiler = new Stage("compiling", compile);
    starter = new Stage("starting", ChildJvm.builder(InstalledRuntime.Role.STARTER, JVM));
  }

  PreparedJob prepare(Upload upload, InputPacker packer, UploadRoom.Share share)
      throws IOException, InterruptedException {
    starter.warm();
    ByteString jar =
        compiler
            .call(
                PackagingRequest.newBuilder()
                    .addAllCode(files(upload.code))
                    .setFolder(upload.folder)
                    .addAllPerTask(upload.perTask)
                    .setStillClock(upload.stillClock)
                    .build(),
                InputData.NONE)
            .getJar();
    share.take(jar.size());
    InputData inputs = packer.pack(InputPacker.Progress.NONE);
    PackagingRequest start =
        PackagingRequest.newBuilder()
            .addCode(PackagingRequest.File.newBuilder().setData(jar))
            .setInputs(inputs.tree())
            .addAllArgs(upload.args.getCellsList())
            .addAllArgForms(upload.args.getFormsList())
            .addAllColumns(upload.columns)
            .setHasTuples(upload.hasTuples)
            .setRows(upload.rows)
            .build();
    if (start.getSerializedSize() > ChildProtocol.MAX_PACKAGING_BYTES) {
      throw new Problem(
          Problem.Kind.TOO_LARGE, "unpacked, the job takes more than 128 MiB; use `quarry submit`");
    }
    PackagingReply.Root root = starter.call(start, inputs, terms -> rewrite(jar, terms)).getRoot();
    share.take(root.getTask().getBody().size() + root.getRowTasks().size());
    return InstalledRuntime.CURRENT.assemble(jar.toByteArray(), root, inputs, packer);
  }

  /** This only saves time, so any trouble is left to the starter. */
  private ByteString rewrite(ByteString jar, ByteString terms)
      throws IOException, InterruptedException {
    PackagingRequest request =
        PackagingRequest.newBuilder()
            .addCode(PackagingRequest.File.newBuilder().setData(jar))
            .setRewriteWithout(terms)
            .build();
    try {
      return compiler.call(request, InputData.NONE).getRewritten();
    } catch (Problem busyOrEnded) {
      return ByteString.EMPTY;
    }
  }

  private static List<PackagingRequest.File> files(Map<String, byte[]> files) {
    return files.entrySet().stream()
        .map(file ->
            PackagingRequest.File.newBuilder()
                .setName(file.getKey())
                .setData(UnsafeByteOperations.unsafeWrap(file.getValue()))
                .build())
        .toList();
  }

  @Override
  public void close() {
    compiler.close();
    starter.close();
  }
}
