package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * What an emptied collection of a library's may keep. Its interface says what the usual calls give,
 * whatever its arrays held before. Any other use, such as a call for the array, may show that.
 */
enum SpareRoom {
  NONE,
  /** The old elements of its arrays. */
  ELEMENTS,
  /**
   * Also larger arrays, and the numbers that go with them. A hash table's order depends on those.
   */
  CAPACITY;

  private static final String TYPED = "(Boolean|Byte|Char|Short|Int|Long|Float|Double)?";

  /** The calls that only look keys up. None goes through the collection itself. */
  private static final Pattern LOOKUPS =
      Pattern.compile(
          "clear|size|isEmpty|add(All|To)?|contains(All|Key)?|getOrDefault|put(All|IfAbsent)?"
              + "|rem|replace|count|setCount"
              + "|(get|remove|merge|compute)"
              + TYPED
              + "(IfAbsent|IfPresent)?");

  private static final Pattern IN_ORDER =
      Pattern.compile(
          "set|sort|unstableSort|(lastI|i)ndexOf|subList|toString|forEach|keySet|values|inverse"
              + "|\\w*([eE]ntrySet|[iI]terator|[sS]tream)|to\\w*Array|elementSet"
              + "|removeAll|containsValue|equals|hashCode"
              + "|(add|get|remove|push|pop|top|peek|poll|offer|enqueue|dequeue|first|last)"
              + "(First|Last)?"
              + TYPED
              + "(Key)?");

  /** The calls that go through a collection which they are given, and do not keep it. */
  private static final Pattern READERS =
      Pattern.compile(
          "java/.*\\.(append|valueOf|join|copyOf|sort|reverse|shuffle|swap|max|min|frequency)"
              + "|.*\\.(add|put|contains|remove|retain)All");

  /** These are collections that keep an order, though no interface of the JDK's says so. */
  private static final Pattern ORDERED =
      Pattern.compile(
          "it\\.unimi\\.dsi\\.fastutil\\.\\w+\\.\\w+(FIFO|Priority)Queue|com\\.google\\.common\\.collect\\.HashBiMap");

  private static final String SAMPLE =
      "org.apache.commons.math3.stat.descriptive.DescriptiveStatistics";
  private static final Pattern OF_SAMPLE =
      Pattern.compile("clear|addValue|setWindowSize|toString|get\\w+(?<!Impl)");

  /** The fields of those and of fastutil's trees that each call sets before it reads them. */
  private static final Pattern TEMPORARY =
      Pattern.compile(
          "org\\.apache\\.commons\\.math3\\..*\\.Percentile\\.quantile"
              + "|it\\.unimi\\.dsi\\.fastutil\\..*Tree(Set|Map)\\.modified");

  /** For the object of a static field with these uses. */
  static SpareRoom of(Object object, FieldUses field) {
    List<Use> uses =
        field
            .withinLambdas()
            .filter(use -> use.direct() && use.kind() != FieldUses.Kind.GET)
            .toList();
    String name = object.getClass().getName();
    boolean isOrdered =
        object instanceof Queue
            || object instanceof SequencedCollection
            || object instanceof SequencedMap
            || ORDERED.matcher(name).matches();
    if (name.equals(SAMPLE)) {
      return uses.stream().allMatch(use -> calls(use, OF_SAMPLE)) ? CAPACITY : NONE;
    } else if (!(object instanceof Collection || object instanceof Map || isOrdered)) {
      return NONE;
    } else if (!uses.stream()
        .allMatch(use -> calls(use, LOOKUPS) || calls(use, IN_ORDER) || isRead(use, field))) {
      return NONE;
    }
    // Which keys a lookup meets on its way, and how often each is hashed, depends on the capacity.
    boolean showsCapacity =
        (!isOrdered && !uses.stream().allMatch(use -> calls(use, LOOKUPS)))
            || ((!isOrdered || name.contains("Hash")) && field.keysOf(uses).mayRunAuthorsCode());
    return showsCapacity ? ELEMENTS : CAPACITY;
  }

  /**
   * Whether two emptied objects may differ in this field.
   *
   * @param isResized whether it holds arrays of two lengths
   * @param hasGrown whether any field of the two does
   */
  boolean covers(Field field, boolean isResized, boolean hasGrown) {
    // As in the JDK, this only tells an iterator that its collection has changed.
    if (field.getName().equals("modCount")) {
      return true;
    } else if (field.getType().isArray()) {
      return this == CAPACITY || (this == ELEMENTS && !isResized);
    }
    return (this == CAPACITY && hasGrown && field.getType() == int.class)
        || (this != NONE && TEMPORARY.matcher(JobFields.idOf(field)).matches());
  }

  private static boolean calls(Use use, Pattern methods) {
    return use.operand() == 0
        && use.site().instruction().opcode() != Opcode.INVOKESTATIC
        && methods.matcher(use.called()).matches();
  }

  /** A collection's constructor copies the one that it is given. */
  private static boolean isRead(Use use, FieldUses field) {
    return use.site().instruction() instanceof InvokeInstruction call
        && (READERS.matcher(call.owner().asInternalName() + "." + use.called()).matches()
            || (use.called().equals("<init>")
                && call.owner().asInternalName().matches(".*(List|Set|Map|Deque|Queue)")
                && field.keepsContracts(call)));
  }
}
