package quarry.runtime.job;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardLocation;

/**
 * The class files that javac reads and writes. It never sees a library's jar, since it would run
 * the plugins that one names, and follow its manifest to any file of this machine.
 */
final class MemoryFiles extends ForwardingJavaFileManager<JavaFileManager> {
  private static final String SUFFIX = ".class";

  private final SortedMap<String, byte[]> libraries;
  private final Map<String, byte[]> written = new TreeMap<>();

  /** Class files go by their names in a jar. */
  MemoryFiles(JavaFileManager platform, SortedMap<String, byte[]> libraries) {
    super(platform);
    this.libraries = libraries;
  }

  Map<String, byte[]> written() {
    return written;
  }

  @Override
  public Iterable<JavaFileObject> list(
      Location location, String packageName, Set<JavaFileObject.Kind> kinds, boolean recurse)
      throws IOException {
    List<JavaFileObject> files = new ArrayList<>();
    super.list(location, packageName, kinds, recurse).forEach(files::add);
    if (location == StandardLocation.CLASS_PATH && kinds.contains(JavaFileObject.Kind.CLASS)) {
      String folder = packageName.isEmpty() ? "" : packageName.replace('.', '/') + "/";
      for (String name : libraries.subMap(folder, folder + Character.MAX_VALUE).keySet()) {
        if (recurse || name.indexOf('/', folder.length()) < 0) {
          files.add(new ClassFile(name));
        }
      }
    }
    return files;
  }

  @Override
  public String inferBinaryName(Location location, JavaFileObject file) {
    return file instanceof ClassFile ours
        ? ours.name.substring(0, ours.name.length() - SUFFIX.length()).replace('/', '.')
        : super.inferBinaryName(location, file);
  }

  @Override
  public JavaFileObject getJavaFileForOutput(
      Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
    return new ClassFile(className.replace('.', '/') + SUFFIX);
  }

  private final class ClassFile extends SimpleJavaFileObject {
    private final String name;

    ClassFile(String name) {
      super(URI.create("memory:///class"), Kind.CLASS);
      this.name = name;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public InputStream openInputStream() {
      return new ByteArrayInputStream(libraries.get(name));
    }

    @Override
    public OutputStream openOutputStream() {
      return new ByteArrayOutputStream() {
        @Override
        public void close() {
          written.put(name, toByteArray());
        }
      };
    }
  }
}
