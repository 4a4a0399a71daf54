package quarry.runtime.sandbox.support;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that makes the JDK's hash tables repeatable. They arrange keys with one hash code by
 * their addresses, and a job sees that in the calls to its {@code equals} and {@code compareTo}.
 * With this agent a new key always goes to the left, which the tables' own rules allow.
 */
public final class TieBreaks {
  private TieBreaks() {}

  /** An agent's jar for one JVM that has this class on its class path, but not in a build's jar. */
  public static Path temporaryJar() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", TieBreaks.class.getName());
    manifest.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    Path jar = Files.createTempFile("quarry-agent", ".jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar.toAbsolutePath();
  }

  /** For {@code java -jar}, which unlike {@code -javaagent} takes any path. */
  public static void agentmain(String unused, Instrumentation jvm)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    premain(null, jvm);
  }

  /** {@code spentJar} is the file that {@link #temporaryJar} wrote, if it named this agent. */
  public static void premain(@Nullable String spentJar, Instrumentation jvm)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    Class<?> node = Class.forName("java.util.HashMap$TreeNode");
    CodeTransform sameAddress =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.name().equalsString("identityHashCode")) {
            code.pop().iconst_0();
          } else {
            code.with(element);
          }
        };
    try (InputStream in = node.getResourceAsStream("HashMap$TreeNode.class")) {
      ClassFile files = ClassFile.of();
      byte[] changed =
          files.transformClass(
              files.parse(in.readAllBytes()),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString("tieBreakOrder"), sameAddress));
      jvm.redefineClasses(new ClassDefinition(node, changed));
    }
    if (spentJar != null) {
      boolean _ = new File(spentJar).delete();
    }
  }
}
