package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A memo may mark an entry while it works on it, and throw if it meets that mark. A value that
 * happens to equal the mark would make only a later call throw, so its store fails the task.
 */
public final class Marks {
  private Marks() {}

  /** Adds a check of the store, unless it stores a constant. A mark is a {@code Long}, or null. */
  static void ruleOut(List<Object> marks, Site store, Map<Site, MemoKey.Check> checks) {
    DataFlow values = store.method().values();
    Set<Integer> stored = values.operandsOf(store.at()).getLast();
    if (marks.isEmpty()
        || (stored.size() == 1
            && stored.stream()
                .allMatch(
                    at -> at >= 0 && values.instruction(at) instanceof ConstantInstruction))) {
      return;
    }
    ClassDesc type = Spill.typesOf(store.instruction()).getLast();
    checks.put(
        store,
        (code, _, place) -> {
          for (Object mark : marks) {
            Conversions.convert(
                TypeKind.from(type).slotSize() == 2 ? code.dup2() : code.dup(), type, CD_Object);
            code.ldc(mark instanceof Long ? mark.toString() : "null").ldc(place);
            Support.call(code, Marks.class, "stores");
          }
        });
  }

  /** For rewritten code. */
  public static void stores(@Nullable Object value, String mark, String place) {
    String text =
        switch (value) {
          case null -> "null";
          case Boolean flag -> flag ? "1" : "0";
          case Character letter -> Integer.toString(letter);
          case Byte _, Short _, Integer _, Long _ -> value.toString();
          default -> "";
        };
    if (text.equals(mark) && !Statics.isInitialising()) {
      Statics.own(Meter.current())
          .blame(
              place
                  + " keeps the value "
                  + mark
                  + " in a static memo table, where it also marks an entry that is being worked"
                  + " out: keep the marks in a table of their own");
    }
  }
}
