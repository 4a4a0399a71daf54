package quarry.wasm.files;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** What one {@code open} gives. Several descriptors may share it. */
public final class OpenFile {
  /** WASI's rights to read and to write. */
  public static final long READS = 1 << 1;

  public static final long WRITES = 1 << 6;

  /** One name of a listing. */
  record Entry(String name, Node.Kind kind) {}

  final String path;
  final Node node;
  final long number;
  final long rights;
  long offset;
  boolean appends;

  /** A folder as it was when its listing began, so that no change shifts a later name. */
  List<Entry> listing = List.of();

  public OpenFile(String path, Node node, long number, long rights) {
    this.path = path;
    this.node = node;
    this.number = number;
    this.rights = rights;
  }

  /** For another run to go on from. */
  public static Map<Integer, OpenFile> copiesOf(Map<Integer, OpenFile> descriptors) {
    IdentityHashMap<OpenFile, OpenFile> copies = new IdentityHashMap<>();
    Map<Integer, OpenFile> copied = new HashMap<>(descriptors);
    copied.replaceAll((_, file) -> copies.computeIfAbsent(file, OpenFile::copy));
    return copied;
  }

  private OpenFile copy() {
    OpenFile copy = new OpenFile(path, node, number, rights);
    copy.offset = offset;
    copy.appends = appends;
    copy.listing = listing;
    return copy;
  }

  boolean may(long right) {
    return (rights & right) != 0;
  }
}
