package quarry.peer.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import quarry.peer.keys.Version;
import quarry.runtime.worker.ClassPath;

/**
 * SQLite, BoringSSL and Conscrypt, which a build unpacks beside its jar. Left to themselves, they
 * would be unpacked at each start into the temporary folder, which may be full or forbid programs,
 * and from which Windows deletes no library that is loaded.
 */
public final class NativeLibraries {
  /** Those that a release can be built for, named as {@link Version#PLATFORM} is. */
  public static final List<String> PLATFORMS =
      List.of(
          "linux-x86_64",
          "linux-aarch64",
          "darwin-x86_64",
          "darwin-aarch64",
          "windows-x86_64",
          "windows-aarch64");

  private static final String SQLITE = "/org/sqlite/native/";
  private static final String OTHERS = "/META-INF/native/";

  private NativeLibraries() {}

  /** Where this machine's are. A portable archive has a folder for each platform. */
  public static Path folder() {
    Path own = ClassPath.of(NativeLibraries.class).resolveSibling(Version.PLATFORM);
    return Files.isDirectory(own) ? own : own.resolveSibling("");
  }

  public static List<String> fileNames() {
    return resources(Version.PLATFORM).stream().map(NativeLibraries::fileName).toList();
  }

  /**
   * Copies those that exist. Windows on ARM has only SQLite, and the JDK stands in for the rest.
   */
  public static void unpack(FileSystem jar, String platform, Path folder) throws IOException {
    for (String resource : resources(platform)) {
      if (Files.exists(jar.getPath(resource))) {
        Files.copy(jar.getPath(resource), folder.resolve(fileName(resource)));
      }
    }
  }

  /** Conscrypt looks at the library path only if the jar has no copy for it to unpack. */
  public static void removeConscrypt(FileSystem jar) throws IOException {
    try (DirectoryStream<Path> copies =
        Files.newDirectoryStream(jar.getPath(OTHERS), "*conscrypt*")) {
      for (Path copy : copies) {
        Files.delete(copy);
      }
    }
  }

  static List<String> resources(String platform) {
    String processor = platform.substring(platform.indexOf('-') + 1);
    String spelled = processor.replace("aarch64", "aarch_64");
    return switch (platform.substring(0, platform.indexOf('-'))) {
      case "linux" ->
          List.of(
              SQLITE + "Linux/" + processor + "/libsqlitejdbc.so",
              OTHERS + "libnetty_tcnative_linux_" + spelled + ".so",
              OTHERS + "libconscrypt_openjdk_jni-linux-" + spelled + ".so");
      case "darwin" ->
          List.of(
              SQLITE + "Mac/" + processor + "/libsqlitejdbc.dylib",
              OTHERS + "libnetty_tcnative_osx_" + spelled + ".jnilib",
              OTHERS + "libconscrypt_openjdk_jni-osx-" + spelled + ".dylib");
      case "windows" ->
          List.of(
              SQLITE + "Windows/" + processor + "/sqlitejdbc.dll",
              OTHERS + "netty_tcnative_windows_" + spelled + ".dll",
              OTHERS + "conscrypt_openjdk_jni-windows-" + spelled + ".dll");
      default -> List.of();
    };
  }

  private static String fileName(String resource) {
    return resource.substring(resource.lastIndexOf('/') + 1).replace(".jnilib", ".dylib");
  }
}
