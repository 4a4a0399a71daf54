package quarry.cli;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import quarry.peer.JvmFlags;
import quarry.peer.disk.NativeLibraries;
import quarry.peer.keys.Version;
import quarry.runtime.sandbox.support.ChangedJdk;
import quarry.runtime.sandbox.support.Meter;

/**
 * Runs once on a built jar, and puts JVM flags and native libraries beside it. They are for the
 * platform that is named after the jar, for all if that is "portable", and otherwise for this one.
 */
public final class PlatformFiles {
  private PlatformFiles() {}

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    Path file = Path.of(args[0]);
    String platform = args.length > 1 ? args[1] : Version.PLATFORM;
    Files.write(file.resolveSibling("peer.flags"), JvmFlags.forPeerOn(platform));
    Files.write(file.resolveSibling("run.flags"), Meter.JVM_FLAGS);
    try (FileSystem jar = FileSystems.newFileSystem(file)) {
      if (platform.equals("portable")) {
        for (String each : NativeLibraries.PLATFORMS) {
          NativeLibraries.unpack(jar, each, Files.createDirectory(file.resolveSibling(each)));
        }
      } else {
        NativeLibraries.unpack(jar, platform, file.resolveSibling(""));
      }
      NativeLibraries.removeConscrypt(jar);
      ChangedJdk.addTo(jar);
    }
  }
}
