package quarry.model.inputs;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import quarry.model.Malformed;

/** The files of a folder of inputs, by their paths within it. */
final class InputFolder extends SimpleFileVisitor<Path> {
  /** What Linux, macOS or Windows hides. It goes by the name, so all give the same inputs. */
  private static final Pattern HIDDEN =
      Pattern.compile("(?is)\\..*|~\\$.*|thumbs\\.db|desktop\\.ini|icon\r");

  private static final int NAMES_SHOWN = 5;

  final SortedMap<String, Path> files = new TreeMap<>();
  private final SortedSet<String> skipped = new TreeSet<>();
  private final Path root;
  private final boolean takesHidden;

  private InputFolder(Path root, boolean takesHidden) {
    this.root = root;
    this.takesHidden = takesHidden;
  }

  /** It stops at one more than a job may have. */
  static InputFolder list(Path root, boolean takesHidden) throws IOException {
    InputFolder folder = new InputFolder(root, takesHidden);
    Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, folder);
    return folder;
  }

  /** Empty if nothing was skipped. */
  String noteOfSkipped() {
    return skipped.isEmpty()
        ? ""
        : "These hidden files and folders of %s are no inputs: %s%s."
            .formatted(
                root,
                skipped.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", ")),
                skipped.size() > NAMES_SHOWN
                    ? " and " + (skipped.size() - NAMES_SHOWN) + " more"
                    : "");
  }

  @Override
  public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
    return skips(folder) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    if (!skips(file)) {
      Malformed.unless(attributes.isRegularFile(), "the input " + file + " is not a file");
      files.put(nameOf(file), file);
    }
    return files.size() > InputIndex.MAX_FILES
        ? FileVisitResult.TERMINATE
        : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
    if (skips(file)) {
      return FileVisitResult.CONTINUE;
    } else if (failure instanceof FileSystemLoopException) {
      throw new Malformed("the input " + file + " links to a folder that holds it");
    }
    throw failure;
  }

  private boolean skips(Path path) {
    boolean skips =
        !takesHidden
            && !path.equals(root)
            && HIDDEN.matcher(String.valueOf(path.getFileName())).matches();
    if (skips) {
      skipped.add(nameOf(path));
    }
    return skips;
  }

  private String nameOf(Path path) {
    return root.relativize(path).toString().replace(File.separatorChar, '/');
  }
}
