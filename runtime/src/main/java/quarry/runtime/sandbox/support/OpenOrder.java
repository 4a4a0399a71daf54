package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose order Java leaves open. Until something looks at that order, the runtime may
 * still choose it. Job code cannot name these methods.
 */
public interface OpenOrder {
  /** What is known of one table. Steps race for that of a frozen one, which is never asked. */
  final class Looks {
    private static final MethodHandle CHANGES = JdkFields.getter(HashMap.class, "modCount");
    private static final int NEVER = -1;

    private int sizeWhenSeen = NEVER;

    /** A copy is expected to have the order of its original, for as long as it is unchanged. */
    private int changesWhenCopied = NEVER;

    public void see(int size) {
      sizeWhenSeen = size;
    }

    /** Whether nobody could tell if the table got another order now. */
    public static boolean allowSorting(Object table) {
      return table instanceof OpenOrder open
          && open.quarry$looks().sizeWhenSeen == NEVER
          && open.quarry$looks().changesWhenCopied != changesOf(table);
    }

    /** Runs a call that walks the table, and whose result does not show in which order. */
    static <T> T unseen(@Nullable Object table, Supplier<T> call) {
      if (!(table instanceof OpenOrder open)) {
        return call.get();
      }
      int before = open.quarry$looks().sizeWhenSeen;
      T result = call.get();
      open.quarry$looks().sizeWhenSeen = before;
      return result;
    }

    /** Precedes the copying of anything. Gives what to pass to {@link #copied}. */
    static int before(Object original) {
      return original instanceof OpenOrder open ? open.quarry$looks().sizeWhenSeen : NEVER;
    }

    static void copied(Object original, int before, OpenOrder copy) {
      if (original instanceof OpenOrder open) {
        open.quarry$looks().sizeWhenSeen = before;
        if (original instanceof Freezable
            || copy instanceof Freezable
            || before == HashTables.mapOf(copy).size()
            || open.quarry$looks().changesWhenCopied == changesOf(original)) {
          copy.quarry$looks().changesWhenCopied = changesOf(copy);
        }
      }
    }

    private static int changesOf(Object table) {
      return (int) JdkFields.read(CHANGES, HashTables.mapOf(table));
    }
  }

  Looks quarry$looks();
}
