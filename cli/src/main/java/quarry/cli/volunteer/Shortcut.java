package quarry.cli.volunteer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.UnaryOperator;
import quarry.cli.UserFolders;
import quarry.peer.http.Access;
import quarry.peer.keys.PrivateFiles;

/**
 * An entry among the user's applications.
 *
 * @param folder where the system looks for such entries
 * @param id unique to the profile, as the title is too
 */
record Shortcut(ServiceManager system, Path folder, String id, String title) {
  private static final String LINK_SCRIPT =
      """
      var shell = new ActiveXObject("WScript.Shell"), given = shell.Environment("Process");
      var link = shell.CreateShortcut(given.Item("QUARRY_LINK"));
      link.TargetPath = given.Item("QUARRY_PROGRAM");
      link.Arguments = given.Item("QUARRY_ARGUMENTS");
      link.Save();
      """;

  static Path folderOf(ServiceManager system) {
    return switch (system) {
      case SYSTEMD -> UserFolders.data().resolve("applications");
      case LAUNCHD -> UserFolders.home().resolve("Applications");
      case WINDOWS -> UserFolders.roaming().resolve("Microsoft/Windows/Start Menu/Programs");
    };
  }

  void add(List<String> command) throws IOException, InterruptedException {
    switch (system) {
      case SYSTEMD -> addDesktopEntry(command);
      case LAUNCHD -> addBundle(command);
      case WINDOWS -> addLink(command);
    }
  }

  /** Leaves what it cannot delete, such as a folder with other files in it. */
  void remove() {
    List<Path> files =
        switch (system) {
          case SYSTEMD -> List.of(desktopEntry(), icon());
          case LAUNCHD ->
              List.of(
                  inBundle("Contents/MacOS/open"),
                  inBundle("Contents/MacOS"),
                  inBundle("Contents/Info.plist"),
                  inBundle("Contents"),
                  inBundle(""));
          case WINDOWS -> List.of(link());
        };
    files.forEach(file -> file.toFile().delete());
  }

  private void addDesktopEntry(List<String> command) throws IOException {
    try (InputStream picture = requireNonNull(Access.class.getResourceAsStream("icon.svg"))) {
      PrivateFiles.write(icon(), picture::transferTo);
    }
    // Java is an argument of nice, because an entry's program may have no "=" in its path.
    PrivateFiles.write(
        desktopEntry(),
        """
        [Desktop Entry]
        Type=Application
        Name=%s
        Comment=See, pause and limit what this machine gives
        Icon=%s
        Exec=nice -n 0 %s
        Categories=Science;
        """
            .formatted(title, entryText(icon().toString()), line(command, Shortcut::entryWord)));
  }

  /** The script ends at once, since macOS does not start an application that is still running. */
  private void addBundle(List<String> command) throws IOException {
    PrivateFiles.write(
        inBundle("Contents/Info.plist"),
        """
        <?xml version="1.0" encoding="UTF-8"?>
        <plist version="1.0">
        <dict>
          <key>CFBundleIdentifier</key><string>%s.page</string>
          <key>CFBundleExecutable</key><string>open</string>
          <key>CFBundlePackageType</key><string>APPL</string>
          <key>LSArchitecturePriority</key><array><string>arm64</string><string>x86_64</string></array>
          <key>LSUIElement</key><true/>
        </dict>
        </plist>
        """
            .formatted(id));
    Path script = inBundle("Contents/MacOS/open");
    PrivateFiles.write(
        script,
        "#!/bin/sh\nnohup %s >/dev/null 2>&1 &\n"
            .formatted(line(command, word -> "'" + word.replace("'", "'\\''") + "'")));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }

  private void addLink(List<String> command) throws IOException, InterruptedException {
    Files.createDirectories(folder);
    Path script = Files.writeString(Files.createTempFile("quarry-shortcut", ".js"), LINK_SCRIPT);
    try {
      ProcessBuilder host =
          new ProcessBuilder("cscript", "//NoLogo", "//E:JScript", script.toString());
      String arguments = line(command.subList(1, command.size()), word -> "\"" + word + "\"");
      host.environment().put("QUARRY_LINK", link().toString());
      host.environment().put("QUARRY_PROGRAM", command.getFirst());
      host.environment().put("QUARRY_ARGUMENTS", arguments);
      Service.run(host);
    } finally {
      Files.delete(script);
    }
    // The script host ends with status 0 after an error too.
    if (!Files.exists(link())) {
      throw new IOException("Windows did not write " + link());
    }
  }

  private Path desktopEntry() {
    return folder.resolve(id + ".desktop");
  }

  private Path icon() {
    return folder.resolve(id + ".svg");
  }

  private Path inBundle(String path) {
    return folder.resolve(title + ".app").resolve(path);
  }

  private Path link() {
    return folder.resolve(title + ".lnk");
  }

  private static String line(List<String> words, UnaryOperator<String> quote) {
    return words.stream().map(quote).collect(joining(" "));
  }

  private static String entryWord(String word) {
    return entryText("\"" + word.replaceAll("[\"`$\\\\]", "\\\\$0").replace("%", "%%") + "\"");
  }

  private static String entryText(String text) {
    return text.replace("\\", "\\\\").replace("\n", "\\n");
  }
}
