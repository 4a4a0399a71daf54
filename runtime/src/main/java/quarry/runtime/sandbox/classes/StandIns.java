package quarry.runtime.sandbox.classes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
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
    Set<Integer> onlyText = new HashSet<>();
    Set<Integer> classNames = new HashSet<>();
    for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
      if (entry instanceof StringEntry text) {
        onlyText.add(text.utf8().index());
      } else if (entry instanceof ClassEntry type) {
        classNames.add(type.name().index());
      }
    }
    onlyText.removeAll(classNames);
    ByteBuffer in = ByteBuffer.wrap(classFile).position(POOL_AT);
    ByteBuffer out = ByteBuffer.allocate(2 * classFile.length).put(classFile, 0, POOL_AT);
    for (int index = 1; index < in.getChar(POOL_AT - 2); index++) {
      byte tag = in.get();
      byte[] entry = new byte[tag == PoolEntry.TAG_UTF8 ? in.getChar() : sizeOf(tag)];
      in.get(entry);
      out.put(tag);
      if (tag == PoolEntry.TAG_UTF8) {
        entry =
            onlyText.contains(index)
                ? entry
                : redirect(new String(entry, ISO_8859_1)).getBytes(ISO_8859_1);
        out.putChar((char) entry.length);
      } else if (entry.length == Long.BYTES) {
        index++;
      }
      out.put(entry);
    }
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
