package quarry.runtime.worker;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import quarry.model.inputs.InputData;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.warmup.Practice;
import quarry.wire.Task;

/** Loads and runs a tiny job, since the first that a JVM loads takes a third of a second more. */
public final class WarmUp {
  private WarmUp() {}

  /** Call it on a step thread. */
  public static void run() {
    try {
      Program program = Program.load(jar(), InputData.NONE);
      Class<?> main = program.code().mainClass();
      Task root = program.setUp(() -> program.root(main.getConstructor().newInstance()));
      SequentialRun.run(program, root, Limits.NO_INLINING, System.err);
    } catch (IOException | Refusal | ReflectiveOperationException e) {
      throw new IllegalStateException("the worker cannot run its own job", e);
    }
  }

  private static byte[] jar() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.MAIN_CLASS, Practice.class.getName());
    String file = Practice.class.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes, manifest);
        InputStream in = Objects.requireNonNull(Practice.class.getResourceAsStream("/" + file))) {
      jar.putNextEntry(new JarEntry(file));
      in.transferTo(jar);
    }
    return bytes.toByteArray();
  }
}
