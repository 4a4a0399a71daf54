package quarry.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Runs once on a built jar, and gives picocli's classes stack maps. They are compiled for Java 5,
 * which the JVM's class archive leaves out, so every command would parse and verify them.
 */
public final class ArchivablePicocli {
  private ArchivablePicocli() {}

  public static void main(String[] args) throws IOException {
    ClassFile files =
        ClassFile.of(
            ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
            ClassFile.ConstantPoolSharingOption.NEW_POOL);
    ClassFileVersion version = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);
    ClassTransform raise =
        (out, part) -> out.with(part instanceof ClassFileVersion ? version : part);
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[0]));
        Stream<Path> classes = Files.list(jar.getPath("picocli"))) {
      for (Path file : classes.toList()) {
        Files.write(file, files.transformClass(files.parse(file), raise));
      }
    }
  }
}
