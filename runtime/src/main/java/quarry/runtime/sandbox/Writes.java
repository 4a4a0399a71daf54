package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells whether some code may change an object that was there before. If in doubt, it may. */
final class Writes {
  /** The JDK's methods that change neither their receiver nor an argument. */
  private static final Pattern READS =
      Pattern.compile(
          "get(OrDefault|First|Last|Key|Value)?|contains(Key|Value|All)?|size|isEmpty|length|charAt"
              + "|(lastI|i)ndexOf|peek(First|Last)?|element|first(Key|Entry)?|last(Key|Entry)?"
              + "|(floor|ceiling|higher|lower)(Key|Entry)?|has(Next|Previous)|iterator|listIterator"
              + "|keySet|values|entrySet|subList|stream|substring|cardinality|intersects"
              + "|reversed|descending(Map|Set|KeySet|Iterator)|(head|tail|sub)(Map|Set)|comparator|getClass"
              + "|parallelStream|spliterator|sequenced.*|navigableKeySet|search|elementAt|(first|last)Element"
              + "|chars|codePoint.*|subSequence|to(Long|Byte)Array|(next|previous)Index"
              + "|(next|previous)(Set|Clear)Bit|equals|hashCode|toString|deepToString|compareTo|clone"
              + "|(int|long|double)Value|valueOf|of|copyOf|asList|entry|ordinal|name|requireNonNull|format(ted)?");

  private static final int MAX_NESTING = 4;

  private Writes() {}

  /** Whether that method of the JDK's is known to change nothing. */
  static boolean onlyReads(String name) {
    return READS.matcher(name).matches();
  }

  /** Whether such code may run after the one instruction and before the other. */
  static boolean mayLieBetween(JobClass.Method method, int from, int to, Reach reach) {
    Flow flow = method.values().flow;
    return flow.reachable(flow.following(from), to).stream()
        .filter(at -> at != from && flow.reachable(at, from).get(to))
        .anyMatch(at -> mayWrite(new Site(method, at), from, reach, 0));
  }

  private static boolean mayLieIn(JobClass.Method method, Reach reach, int nesting) {
    return IntStream.range(0, method.code().size())
        .filter(at -> method.code().get(at) instanceof Instruction)
        .anyMatch(at -> mayWrite(new Site(method, at), -1, reach, nesting));
  }

  /** What is made after the instruction at {@code from} does not count. */
  private static boolean mayWrite(Site site, int from, Reach reach, int nesting) {
    Instruction instruction = site.instruction();
    if (instruction instanceof ArrayStoreInstruction || instruction.opcode() == Opcode.PUTFIELD) {
      return !isToNewObject(site, from);
    }
    if (!(instruction instanceof InvokeInstruction call)) {
      return false;
    }
    String name = call.name().stringValue();
    return switch (reach.checker.check(call)) {
      case Checker.OwnCall(JobClass.Method callee) ->
          !name.equals(Lambdas.FACTORY)
              && !(name.startsWith(Desugar.HELPER)
                  && callee.type.returnType().equals(ConstantDescs.CD_String))
              && (nesting == MAX_NESTING
                  || (callee.isVirtual() && !callee.owner.is(AccessFlag.FINAL))
                  || mayLieIn(callee, reach, nesting + 1));
      case Checker.Call jdk ->
          !(onlyReads(name)
              || name.equals("<init>")
              || jdk.owner() == Math.class
              || (jdk.owner() == String.class && !jdk.rule().has("writes"))
              || Conversions.isBox(Platform.describe(jdk.owner())));
      default -> true;
    };
  }

  private static boolean isToNewObject(Site store, int from) {
    DataFlow values = store.method().values();
    return values.operandsOf(store.at()).stream()
        .limit(1)
        .flatMap(Set::stream)
        .allMatch(origin ->
            origin < 0
                ? from < 0
                    && origin == DataFlow.parameter(0)
                    && store.method().name.equals("<init>")
                : (origin > from || MemoKey.madeAt(store.method(), origin) >= store.at())
                    && values.instruction(origin).opcode().name().contains("NEW"));
  }
}
