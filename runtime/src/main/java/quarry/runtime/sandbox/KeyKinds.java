package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.Collection;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the class of a collection in a memo's key out of the value, since an equal key may be of
 * another. The class shows if it is asked for, and in which calls throw.
 */
public final class KeyKinds {
  /** Equal collections agree in these types. */
  private static final Pattern COMMON =
      Pattern.compile("java/(lang/(Object|Iterable)|util/(Collection|List|Set|Map))");

  private KeyKinds() {}

  /**
   * Whether the instruction is an author's question about the class of what may be a collection.
   */
  static boolean asks(Site site, Reach reach) {
    if (!reach.classes.isAuthors(site.method().owner.name)) {
      return false;
    } else if (site.instruction() instanceof TypeCheckInstruction test) {
      return test.opcode() == Opcode.INSTANCEOF && isFiner(test, reach);
    }
    return site.instruction() instanceof InvokeInstruction call
        && call.opcode() != Opcode.INVOKESTATIC
        && (call.name().stringValue() + call.type())
            .matches("getClass\\(\\).*|isInstance\\(Ljava/lang/Object;\\)Z");
  }

  /** Whether one collection may be of that type, and an equal one not. */
  static boolean isFiner(TypeCheckInstruction test, Reach reach) {
    String name = test.type().asInternalName();
    JobClass own = name.startsWith("[") ? null : reach.classes.find(name);
    return own != null
        ? reach.classes.ancestry(own).platform().stream().anyMatch(KeyKinds::isCollection)
        : name.matches("java/(util/(?!function/|stream/)[^$]*|lang/Cloneable|io/Serializable)")
            && !COMMON.matcher(name).matches();
  }

  /** For rewritten code: precedes such a question. */
  public static void asking(@Nullable Object object) {
    OwnStatics own = Meter.current().own;
    if (object != null && isCollection(object.getClass()) && own != null && isInSuchAMiss(own)) {
      blame(own, " asks for the class of a collection");
    }
  }

  /** The job catches what was thrown in a miss. */
  static void catching(Throwable thrown, OwnStatics own) {
    boolean mayBeACollections =
        thrown instanceof NullPointerException
            || thrown instanceof UnsupportedOperationException
            || thrown instanceof IndexOutOfBoundsException
            || thrown instanceof NoSuchElementException;
    if (isInSuchAMiss(own)
        && (thrown instanceof ClassCastException || (mayBeACollections && !isTheAuthors(thrown)))) {
      blame(own, " catches a " + Texts.getName(thrown.getClass()) + " that was thrown");
    }
  }

  /** Whether it arose in the author's own code, as for an index outside an array. */
  private static boolean isTheAuthors(Throwable thrown) {
    StackTraceElement[] frames = thrown.getStackTrace();
    return frames.length > 0
        && JobClassLoader.NAME.equals(frames[0].getClassLoaderName())
        && !Meter.current().statics.keyClasses.libraries.contains(frames[0].getClassName());
  }

  static boolean isCollection(Class<?> type) {
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
  }

  private static boolean isInSuchAMiss(OwnStatics own) {
    return own.misses.depth > 0 && own.misses.orders.hasHadACollection;
  }

  private static void blame(OwnStatics own, String what) {
    own.blame(
        Guards.here()
            + what
            + " in the work of a static memo table, which takes equal collections of two classes for"
            + " one key: test for that case first, or outside that work");
  }
}
