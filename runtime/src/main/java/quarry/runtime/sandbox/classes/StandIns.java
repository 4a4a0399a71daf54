package quarry.runtime.sandbox.classes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ConstantPool;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Platform;

/** Points a job's classes at the stand-ins of the package {@code quarry.jdk}, and finds those. */
final class StandIns {
  private static final Pattern REPLACED =
      Pattern.compile(
          "(?<=^|L)(?:"
              + String.join("|", Platform.STOOD_IN_FOR).replace('.', '/')
              + ")(?=[;<]|$)");
  private static final Pattern PACKAGE = Pattern.compile(".*/");
  private static final int POOL_AT = 10;

  private StandIns() {}

  static byte @Nullable [] classFile(String name) {
    if (!name.startsWith(Platform.STAND_INS) || !name.matches(Platform.STAND_INS + "[\\w$]+")) {
      return null;
    }
    try (InputStream in = StandIns.class.getResourceAsStream("/" + name + ".class")) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new InternalError("this release's own classes cannot be read", e);
    }
  }

  /** The class file with other names in its constants. The ClassFile API cannot rename. */
  static byte[] redirect(byte[] classFile) {
    ConstantPool pool = ClassFile.of().parse(classFile).constantPool();
    ByteBuffer in = ByteBuffer.wrap(classFile).position(POOL_AT);
    ByteBuffer out = ByteBuffer.allocate(3 * classFile.length).put(classFile, 0, POOL_AT);
    // A string may share its entry with a name, so it gets an unchanged copy at the pool's end.
    Map<Integer, Integer> copyIndexes = new LinkedHashMap<>();
    Map<Integer, byte[]> originals = new HashMap<>();
    for (int index = 1; index < pool.size(); index++) {
      byte tag = in.get();
      byte[] entry = new byte[tag == PoolEntry.TAG_UTF8 ? in.getChar() : sizeOf(tag)];
      in.get(entry);
      out.put(tag);
      if (tag == PoolEntry.TAG_UTF8) {
        originals.put(index, entry);
        entry = redirect(new String(entry, ISO_8859_1)).getBytes(ISO_8859_1);
        out.putChar((char) entry.length);
      } else if (pool.entryByIndex(index) instanceof StringEntry text
          && !text.equalsString(redirect(text.stringValue()))) {
        copyIndexes.putIfAbsent(text.utf8().index(), pool.size() + copyIndexes.size());
        ByteBuffer.wrap(entry)
            .putChar((char) (int) copyIndexes.getOrDefault(text.utf8().index(), 0));
      } else if (entry.length == Long.BYTES) {
        index++;
      }
      out.put(entry);
    }
    copyIndexes.keySet().stream()
        .map(originals::get)
        .forEach(text -> out.put((byte) PoolEntry.TAG_UTF8).putChar((char) text.length).put(text));
    if (pool.size() + copyIndexes.size() > Character.MAX_VALUE) {
      throw new IllegalArgumentException("a class has too many constants");
    }
    out.putChar(POOL_AT - 2, (char) (pool.size() + copyIndexes.size()));
    return Arrays.copyOf(out.put(in).array(), out.position());
  }

  private static String redirect(String text) {
    return !text.contains("java/")
        ? text
        : REPLACED
            .matcher(text)
            .replaceAll(name -> PACKAGE.matcher(name.group()).replaceFirst(Platform.STAND_INS));
  }

  private static int sizeOf(byte tag) {
    return switch (tag) {
      case PoolEntry.TAG_CLASS,
          PoolEntry.TAG_STRING,
          PoolEntry.TAG_METHOD_TYPE,
          PoolEntry.TAG_MODULE,
          PoolEntry.TAG_PACKAGE ->
          2;
      case PoolEntry.TAG_METHOD_HANDLE -> 3;
      case PoolEntry.TAG_LONG, PoolEntry.TAG_DOUBLE -> 8;
      default -> 4;
    };
  }
}
