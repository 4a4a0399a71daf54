package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Guesses whether a loop's turns will pass {@link Turns}. Only such a loop may stop early, since it
 * must then be watched in every order, and any other is better left to run in the {@link
 * FixedOrder}. A wrong guess fails a task, and never changes a value.
 */
final class TidyTurns {
  private static final int MAX_NESTING = 3;

  private final JobClass.Method method;
  private final DataFlow values;
  private final Reach reach;

  /** Whether the value with that origin is a part of the key, or what the loop goes through. */
  private final IntPredicate isKeys;

  /** For the call that makes the iterator or the stream. */
  TidyTurns(Site site, Reach reach, IntPredicate isKeys) {
    method = site.method();
    values = method.values();
    this.reach = reach;
    this.isKeys = isKeys.or(tableOf(site.at())::contains);
  }

  /** {@code next} is the call that takes an element. */
  boolean areLikelyIn(BitSet body, int next) {
    return body.stream()
        .allMatch(at ->
            !values.flow.isInATry(at)
                && values.instruction(at).opcode() != Opcode.ATHROW
                && (at == next || takesNoState(at, body)));
  }

  /** For one of a stream's calls. */
  boolean areLikelyAt(int call) {
    return values.operandsOf(call).stream()
        .skip(1)
        .flatMap(Set::stream)
        .allMatch(this::isStatelessLambda);
  }

  /** The origins of what the call goes through, or of the map whose view that is. */
  private Set<Integer> tableOf(int at) {
    Set<Integer> origins = values.operandsOf(at).getFirst();
    int view = origins.size() == 1 ? origins.iterator().next() : -1;
    return view >= 0 && view < at && nameOf(view).matches("\\w*Map\\.(keySet|values|entrySet)0")
        ? tableOf(view)
        : origins;
  }

  private String nameOf(int at) {
    return values.instruction(at) instanceof InvokeInstruction call
            && reach.checker.check(call) instanceof Checker.Call
        ? call.owner().asSymbol().displayName()
            + "."
            + call.name()
            + call.typeSymbol().parameterCount()
        : "";
  }

  private boolean isStatelessLambda(int origin) {
    return origin >= 0
        && values.instruction(origin) instanceof InvokeInstruction maker
        && maker.name().equalsString(Lambdas.FACTORY)
        && values.operandsOf(origin).stream().flatMap(Set::stream).allMatch(this::carriesNothing);
  }

  /** A miss may change no static object. */
  private boolean carriesNothing(int origin) {
    return !MemoKey.mayChange(method, origin, reach.classes)
        || isKeys.test(origin)
        || isFixed(method.castTypeOf(origin), MAX_NESTING)
        || (origin >= 0 && values.instruction(origin).opcode() == Opcode.GETSTATIC);
  }

  private boolean isFixed(ClassDesc type, int depth) {
    if (type.isArray() || !StaticTypes.mayBeMutable(type, reach.classes)) {
      return !type.isArray();
    }
    JobClass own = reach.classes.find(Platform.internalName(type));
    return own != null
        && depth > 0
        && own.superName.matches("java/lang/(Object|Record)")
        && !own.is(AccessFlag.INTERFACE)
        && reach.present().stream().noneMatch(it -> it.superName.equals(own.name))
        && own.instanceFields().stream()
            .allMatch(it -> it.is(AccessFlag.FINAL) && isFixed(it.type(), depth - 1));
  }

  /** Of what was made before the loop and could change, it only reads numbers. */
  private boolean takesNoState(int at, BitSet body) {
    Instruction user = values.instruction(at);
    return (user instanceof ArrayLoadInstruction && user.opcode() != Opcode.AALOAD)
        || user.opcode() == Opcode.ARRAYLENGTH
        || nameOf(at).matches(".*\\.(contains(Key)?1|(size|isEmpty)0)")
        || values.operandsOf(at).stream()
            .flatMap(Set::stream)
            .allMatch(origin -> (origin >= 0 && body.get(origin)) || carriesNothing(origin));
  }
}
