package quarry.wasm.files;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.files.Node.Kind;

/** Linux's rules for paths, and for the calls that look up, make and remove names. */
final class PathCalls {
  private static final int MAX_PATH_BYTES = 4095;
  private static final int MAX_NAME_BYTES = 255;

  private static final int CREATES = 1;
  private static final int WANTS_FOLDER = 2;
  private static final int IS_EXCLUSIVE = 4;
  private static final int TRUNCATES = 8;

  /** A path in the tree, and the last name of the path as it was given. */
  record Found(String path, String last, boolean endsInSlash, @Nullable Kind kind) {
    Kind existing() {
      if (kind == null) {
        throw new Errno(Errno.NO_ENTRY);
      }
      Errno.unless(kind == Kind.FOLDER || !endsInSlash, Errno.NO_FOLDER);
      return kind;
    }
  }

  private final Tree tree;

  PathCalls(Tree tree) {
    this.tree = tree;
  }

  Found find(String folder, ByteBuffer given) {
    Errno.unless(given.remaining() <= MAX_PATH_BYTES, Errno.NAME_TOO_LONG);
    Errno.unless(given.hasRemaining(), Errno.NO_ENTRY);
    ByteString bytes = ByteString.copyFrom(given);
    String text = bytes.toStringUtf8();
    if (!bytes.isValidUtf8()) {
      throw TaskFailure.mistake("the name of a file is not UTF-8: " + text);
    }
    String path = text.startsWith("/") ? "" : folder;
    String last = "";
    for (String name : text.split("/", -1)) {
      Errno.unless(ByteString.copyFromUtf8(name).size() <= MAX_NAME_BYTES, Errno.NAME_TOO_LONG);
      last = name.isEmpty() ? last : name;
      if (name.equals("..")) {
        path = tree.parentOf(folderAt(path));
      } else if (!name.isEmpty() && !name.equals(".")) {
        path = path.isEmpty() ? name : path + "/" + name;
      }
    }
    return at(last.equals(".") ? folderAt(path) : path, last, text.endsWith("/"));
  }

  private String folderAt(String path) {
    Found folder = at(path, "", true);
    var _ = folder.existing();
    return folder.path;
  }

  private Found at(String given, String last, boolean endsInSlash) {
    String path = tree.spelling(given);
    Kind kind = tree.kindOf(path);
    for (int end = path.indexOf('/'); kind == null && end > 0; end = path.indexOf('/', end + 1)) {
      Errno.unless(!tree.isFile(path.substring(0, end)), Errno.NO_FOLDER);
    }
    return new Found(path, last, endsInSlash, kind);
  }

  OpenFile open(Found name, int how, long rights) {
    boolean writes = (rights & OpenFile.WRITES) != 0 || (how & TRUNCATES) != 0;
    Kind kind = (how & CREATES) == 0 ? existing(name) : created(name, how);
    // Rust asks for all rights to a folder.
    Errno.unless(
        (how & WANTS_FOLDER) != 0 ? kind == Kind.FOLDER : kind != Kind.FOLDER || !writes,
        kind == Kind.FOLDER ? Errno.IS_FOLDER : Errno.NO_FOLDER);
    OpenFile stream = tree.streamAt(name.path);
    if (stream != null) {
      return stream;
    } else if (writes && kind != Kind.FOLDER) {
      tree.checkWritable();
    }
    Node node = tree.nodeAt(name.path);
    tree.opened(node);
    if ((how & TRUNCATES) != 0 && kind == Kind.FILE) {
      tree.resize(node, 0);
    }
    return new OpenFile(name.path, node, tree.numberOf(name.path), rights);
  }

  private Kind existing(Found name) {
    if (name.kind == null) {
      tree.missed(name.path);
    }
    return name.existing();
  }

  private Kind created(Found name, int how) {
    Errno.unless(!name.endsInSlash, Errno.IS_FOLDER);
    if (name.kind == null) {
      tree.create(name.path, Kind.FILE);
      return Kind.FILE;
    }
    Errno.unless((how & IS_EXCLUSIVE) == 0, Errno.EXISTS);
    Errno.unless(name.kind != Kind.FOLDER, Errno.IS_FOLDER);
    return name.kind;
  }

  void makeFolder(Found name) {
    Errno.unless(name.kind == null, Errno.EXISTS);
    tree.create(name.path, Kind.FOLDER);
  }

  void removeFolder(Found name) {
    Errno.unless(name.existing() == Kind.FOLDER, Errno.NO_FOLDER);
    Errno.unless(!name.last.equals("."), Errno.INVALID);
    Errno.unless(!name.last.equals(".."), Errno.NOT_EMPTY);
    tree.remove(name.path);
  }

  void removeFile(Found name) {
    Errno.unless(name.existing() != Kind.FOLDER, Errno.IS_FOLDER);
    tree.remove(name.path);
  }

  void rename(Found from, Found to) {
    if (from.existing() != Kind.FOLDER) {
      Errno.unless(!to.endsInSlash, Errno.NO_FOLDER);
      Errno.unless(!from.path.startsWith(to.path + "/"), Errno.NOT_EMPTY);
      Errno.unless(to.kind != Kind.FOLDER, Errno.IS_FOLDER);
    }
    if (!from.path.equals(to.path)) {
      tree.rename(from.path, to.path);
    }
  }
}
