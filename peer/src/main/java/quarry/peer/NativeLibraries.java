package quarry.peer;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * SQLite and BoringSSL, which a build unpacks beside its jar. Left to themselves, they would be
 * unpacked at each start into the temporary folder, which may be full or forbid programs, and from
 * which Windows deletes no library that is loaded.
 */
public final class NativeLibraries {
  private static final String TLS =
      "netty_tcnative_"
          + PlatformDependent.normalizedOs()
          + "_"
          + PlatformDependent.normalizedArch();

  private NativeLibraries() {}

  public static List<String> fileNames() {
    return List.of(LibraryLoaderUtil.getNativeLibName(), System.mapLibraryName(TLS));
  }

  public static void unpack(Path folder) throws IOException {
    String sqlite = LibraryLoaderUtil.getNativeLibName();
    copy(LibraryLoaderUtil.getNativeLibResourcePath() + "/" + sqlite, folder.resolve(sqlite));
    String tls = System.mapLibraryName(TLS);
    copy("/META-INF/native/" + tls.replace(".dylib", ".jnilib"), folder.resolve(tls));
  }

  /** Not every system has both. */
  private static void copy(String resource, Path file) throws IOException {
    try (InputStream library = NativeLibraries.class.getResourceAsStream(resource)) {
      if (library != null) {
        Files.copy(library, file);
      }
    }
  }
}
