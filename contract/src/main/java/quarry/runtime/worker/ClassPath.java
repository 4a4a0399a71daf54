package quarry.runtime.worker;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds this program's own classes, whether they are in one jar, in several, or in folders. */
public final class ClassPath {
  private ClassPath() {}

  /**
   * The jar or folder that a class came from. Its code source cannot say: a class from the archive
   * names the place where the release was built, and nothing if that does not exist.
   */
  public static Path of(Class<?> type) {
    String name = type.getName().replace('.', '/') + ".class";
    String url = Objects.requireNonNull(type.getResource("/" + name), name).toString();
    String root = url.substring(0, url.length() - name.length());
    return Path.of(URI.create(root.replaceFirst("^jar:(.*)!/$", "$1")));
  }

  /** One of this program's own tasks, with the classes nested in it, as a job. */
  public static byte[] jarOf(Class<?> main) {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.MAIN_CLASS, main.getName());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes, manifest)) {
      for (Class<?> type : main.getNestMembers()) {
        String file = type.getName().replace('.', '/') + ".class";
        try (InputStream in = Objects.requireNonNull(type.getResourceAsStream("/" + file))) {
          jar.putNextEntry(new JarEntry(file));
          in.transferTo(jar);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** A class path that has all these classes. */
  public static String ofAll(Stream<Class<?>> types) {
    return types
        .map(type -> of(type).toString())
        .distinct()
        .collect(Collectors.joining(File.pathSeparator));
  }
}
