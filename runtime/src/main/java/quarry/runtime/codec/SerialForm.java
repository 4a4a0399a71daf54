package quarry.runtime.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one of the JDK's objects holds and has no getter for. Its serial form is the only public way
 * to learn that. Nothing is written or read back, and the objects that it holds are not entered.
 */
final class SerialForm extends ObjectOutputStream {
  private final List<Object> objects = new ArrayList<>();
  private Class<?> enumClass = Enum.class;

  private SerialForm(Object object) throws IOException {
    super(OutputStream.nullOutputStream());
    enableReplaceObject(true);
    writeObject(object);
  }

  /** The object's serial form, and then what that refers to. */
  static List<Object> of(Object object) {
    return read(object).objects;
  }

  /** The class of an {@code EnumSet}'s or an {@code EnumMap}'s keys. */
  static Class<?> enumClassOf(Object object) {
    return read(object).enumClass;
  }

  private static SerialForm read(Object object) {
    try (SerialForm insides = new SerialForm(object)) {
      return insides;
    } catch (IOException e) {
      throw new UncheckedIOException("writing to nowhere", e);
    }
  }

  @Override
  protected @Nullable Object replaceObject(Object object) {
    objects.add(object);
    return objects.size() == 1 ? object : null;
  }

  @Override
  protected void annotateClass(Class<?> type) {
    if (type.isEnum()) {
      enumClass = type;
    }
  }
}
