package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.Collection;
import java.util.Iterator;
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
   * Whether the instruction asks for the class of what may be a collection. A trusted library does
   * that on its caller's behalf only with {@code isInstance}.
   */
  static boolean asks(Site site, Reach reach) {
    String owner = site.method().owner.name;
    return switch (site.instruction()) {
      case TypeCheckInstruction test ->
          test.opcode() == Opcode.INSTANCEOF
              && !reach.classes.isTrusted(owner)
              && isFiner(test, reach);
      case InvokeInstruction call when call.opcode() != Opcode.INVOKESTATIC -> {
        String signature = call.name().stringValue() + call.type();
        yield signature.equals("isInstance(Ljava/lang/Object;)Z")
            || (signature.startsWith("getClass()") && !reach.classes.isTrusted(owner));
      }
      default -> false;
    };
  }

  /** Whether one collection may be of that type, and an equal one not. */
  static boolean isFiner(TypeCheckInstruction test, Reach reach) {
    String name = test.type().asInternalName();
    return !name.startsWith("[")
        && !COMMON.matcher(name).matches()
        && (name.matches("java/(util/(?!function/|stream/)[^$]*|lang/Cloneable|io/Serializable)")
            || reach.present().stream()
                .map(reach.classes::ancestry)
                .filter(it -> it.platform().stream().anyMatch(KeyKinds::isCollection))
                .anyMatch(it -> includes(it, test.type().asSymbol())));
  }

  private static boolean includes(JobClasses.Ancestry ancestry, ClassDesc type) {
    return ancestry.own().stream().anyMatch(own -> own.type().equals(type))
        || ancestry.platform().stream().anyMatch(jdk -> Comparands.isSubtype(jdk, type));
  }

  /** For rewritten code: precedes such a question. */
  public static void asking(@Nullable Object object) {
    OwnStatics own = Meter.current().own;
    if (object == null || own == null || !isInSuchAMiss(own)) {
      return;
    }
    if (isCollection(object.getClass())) {
      blame(own, " asks for the class of a collection");
    } else if (object instanceof Iterator && !JobClassLoader.defined(object.getClass())) {
      blame(own, " asks for the class of a collection's iterator");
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
