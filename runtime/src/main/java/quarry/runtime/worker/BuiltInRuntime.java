package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import quarry.api.Task;
import quarry.model.Join;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.runtime.confine.Confinement;
import quarry.runtime.engine.Language;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.Packaging;
import quarry.runtime.job.PreparedJob;
import quarry.runtime.sandbox.support.Buckets;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.PackagingReply;

/** This module as a peer sees it, which finds it as a service. */
public final class BuiltInRuntime implements InstalledRuntime {
  @Override
  public List<String> names() {
    return JobPackage.runtimes();
  }

  @Override
  public String mainClass(Role role) {
    return switch (role) {
      case WORKER -> Worker.class.getName();
      case REWRITER -> SharedRewriter.class.getName();
      case COMPILER -> Packaging.Compiler.class.getName();
      case STARTER -> Packaging.Starter.class.getName();
    };
  }

  @Override
  public String classPath() {
    return ClassPath.ofAll(
        Stream.concat(
            Stream.of(Worker.class, Frames.class, Task.class, Join.class, ByteString.class),
            Language.ALL.stream().map(Object::getClass)));
  }

  @Override
  public List<String> jvmFlags() {
    return Stream.concat(Meter.JVM_FLAGS.stream(), CompilerFlags.all().stream()).toList();
  }

  @Override
  public Path temporaryAgent() throws IOException {
    return Buckets.temporaryJar();
  }

  @Override
  public boolean isConfinementOnTrial() {
    return Confinement.isOnTrial();
  }

  @Override
  public PreparedJob assemble(
      byte[] jar, PackagingReply.Root root, InputData inputs, InputPacker packer)
      throws IOException {
    InputData all =
        root.getRowTasks().isEmpty()
            ? inputs
            : packer.add(JobInputs.LARGE_ROOT, root.getRowTasks()).pack(InputPacker.Progress.NONE);
    return new JobPackage(jar, all, root.getTask(), root.getTitle(), root.getWorkTotal())
        .withSmallRoot(packer);
  }
}
