package quarry.runtime.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.runtime.job.PreparedJob;
import quarry.wire.PackagingReply;

/**
 * What a peer asks of the runtime on its class path, which is chiefly how to start that runtime's
 * processes. No method loads or runs job code.
 */
public interface InstalledRuntime {
  InstalledRuntime CURRENT =
      ServiceLoader.load(InstalledRuntime.class, InstalledRuntime.class.getClassLoader())
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("quarry-runtime is not on the class path"));

  /** The runtime's processes. Each speaks {@link Frames} on its standard streams. */
  enum Role {
    /** Runs steps. */
    WORKER,
    /** Checks and rewrites jobs' classes for the workers, and loads none of them. */
    REWRITER,
    /** Makes a job's jar, and loads none of it. */
    COMPILER,
    /** Constructs a root task, or replays a failed one. */
    STARTER
  }

  /** What jobs may pin: one name for each language. One worker runs them all. */
  List<String> names();

  String mainClass(Role role);

  String classPath();

  /** What a JVM needs to run job code. */
  List<String> jvmFlags();

  /** An agent's jar for one worker, when the program is not a build's one jar, which is its own. */
  Path temporaryAgent() throws IOException;

  /** Whether this system's confinement has yet to be run on a real machine, so may break a JVM. */
  boolean isConfinementOnTrial();

  /** Joins the compiler's jar, the starter's root, and the inputs that {@code packer} has made. */
  PreparedJob assemble(byte[] jar, PackagingReply.Root root, InputData inputs, InputPacker packer)
      throws IOException;
}
