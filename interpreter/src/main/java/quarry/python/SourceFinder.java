package quarry.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.runtime.job.JobFlags;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * Collects a job's files. Every member can read them, so a single file takes along only the modules
 * and packages beside it that it imports.
 */
final class SourceFinder {
  private static final String MAIN = "main.py";
  private static final int MAX_FILES = 20_000;
  private static final Pattern IMPORT =
      Pattern.compile(
          "(?mU)(?:^|[:;])\\h*(?:from\\h+(\\w+)[\\w.]*\\h+import\\b|import\\h+([\\w.,\\h]+))");
  private static final Pattern COMMENT = Pattern.compile("#.*");
  private static final Pattern MODULE = Pattern.compile("(?U)(?:^|,)\\h*(\\w+)");
  private static final Pattern COMPILED = Pattern.compile("__pycache__|.*\\.(pyc|so|pyd|dylib)");

  private final Path folder;
  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final Set<String> modules = new HashSet<>();
  private long bytes;

  private SourceFinder(Path folder) {
    this.folder = folder;
  }

  static boolean isJob(Path job) throws IOException {
    if (!Files.isDirectory(job)) {
      return job.toString().endsWith(".py");
    }
    try (DirectoryStream<Path> others = Files.newDirectoryStream(job, "*.{java,jar,c,cpp,rs}")) {
      return Files.exists(job.resolve(MAIN)) && !others.iterator().hasNext();
    }
  }

  static Sources read(Path job, String runtime) throws Refusal, IOException {
    boolean isFolder = Files.isDirectory(job);
    Path main = (isFolder ? job.resolve(MAIN) : job).toAbsolutePath();
    SourceFinder finder = new SourceFinder(main.resolveSibling(""));
    finder.add(main);
    if (isFolder) {
      finder.addFolder(finder.folder, false);
    }
    return new Sources(runtime, String.valueOf(main.getFileName()), JobFlags.NONE, finder.files);
  }

  /** A package has its data files too. Hidden files and virtual environments are left out. */
  private void addFolder(Path parent, boolean isInPackage) throws Refusal, IOException {
    try (DirectoryStream<Path> visible = Files.newDirectoryStream(parent, "[!.]*")) {
      for (Path path : visible) {
        if (COMPILED.matcher(String.valueOf(path.getFileName())).matches()) {
          continue;
        }
        if (Files.isDirectory(path) && !Files.exists(path.resolve("pyvenv.cfg"))) {
          addFolder(path, isInPackage || isPackage(path));
        } else if (Files.isRegularFile(path) && (isInPackage || path.toString().endsWith(".py"))) {
          add(path);
        }
      }
    }
  }

  private static boolean isPackage(Path path) {
    return Files.exists(path.resolve("__init__.py"));
  }

  private void add(Path file) throws Refusal, IOException {
    String name = folder.relativize(file).toString().replace(File.separatorChar, '/');
    if (files.containsKey(name)) {
      return;
    }
    bytes += Files.size(file);
    if (bytes > Sources.MAX_BYTES || files.size() == MAX_FILES) {
      throw new Refusal(
          "with %s, the job's code passes 60 MiB or 20,000 files: give data with --input"
              .formatted(name));
    }
    byte[] content = Files.readAllBytes(file);
    files.put(name, content);
    if (name.endsWith(".py")) {
      String code = COMMENT.matcher(new String(content, UTF_8)).replaceAll("");
      for (Matcher line = IMPORT.matcher(code); line.find(); ) {
        String names = line.group(1) == null ? line.group(2) : line.group(1);
        for (Matcher module = MODULE.matcher(names); module.find(); ) {
          addModule(module.group(1));
        }
      }
    }
  }

  private void addModule(String name) throws Refusal, IOException {
    // The runtime has its own of both.
    if (!modules.add(name) || name.equals("quarry") || name.equals("numpy")) {
      return;
    }
    if (Files.isDirectory(folder.resolve(name))) {
      addFolder(folder.resolve(name), isPackage(folder.resolve(name)));
    }
    if (Files.isRegularFile(folder.resolve(name + ".py"))) {
      add(folder.resolve(name + ".py"));
    }
  }
}
