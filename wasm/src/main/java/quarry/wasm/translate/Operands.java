package quarry.wasm.translate;

import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Type;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/**
 * The types on the operand stack. The innermost block's values are on the JVM's stack, and those
 * below wait in variables, one for each height and type.
 */
final class Operands {
  private static final String MISMATCH = "an instruction's operands have the wrong types";
  private static final int MAX_HEIGHT = 1_000;

  private record Place(int height, Type type) {}

  private final Ops ops;
  private final Map<Place, Variable> variables = new HashMap<>();

  /** A null stands for any type, in code that follows a jump. */
  private final List<@Nullable Type> types = new ArrayList<>();

  /** Which values may be a NaN whose bits the machine chose. */
  private final BitSet loose = new BitSet();

  /** The height at which the innermost block's values start. */
  int floor;

  /** Whether that block has jumped away, after which any operands may be taken. */
  boolean hasJumped;

  /** The most values that there have been at once. */
  int greatestHeight;

  Operands(Ops ops) {
    this.ops = ops;
  }

  int height() {
    return types.size();
  }

  Variable variableAt(int height, Type type) {
    return variables.computeIfAbsent(new Place(height, type), _ -> ops.variable(type));
  }

  void push(@Nullable Type type) {
    push(type, false);
  }

  void push(@Nullable Type type, boolean isLoose) {
    BadModule.supports(height() < MAX_HEIGHT, "more than 1,000 operands at once");
    loose.set(height(), isLoose);
    types.add(type);
    greatestHeight = Math.max(greatestHeight, height());
  }

  void pushAll(List<Type> all) {
    all.forEach(this::push);
  }

  @Nullable Type pop() {
    BadModule.unless(height() > floor || hasJumped, MISMATCH);
    return height() > floor ? types.removeLast() : null;
  }

  /** Gives the type that both allow. */
  @Nullable Type pop(@Nullable Type expected) {
    Type found = pop();
    BadModule.unless(found == null || expected == null || found == expected, MISMATCH);
    return found == null ? expected : found;
  }

  void popAll(List<Type> expected) {
    for (int i = expected.size() - 1; i >= 0; i--) {
      pop(expected.get(i));
    }
  }

  /** Takes the top value off the JVM's stack. The variable holds it until this instruction ends. */
  Variable popToVariable(Type type) {
    pop(type);
    Op.Load load = ops.takeBack(Op.Load.class);
    if (load != null) {
      return load.variable();
    }
    Variable variable = variableAt(height(), type);
    ops.store(variable);
    return variable;
  }

  /** Checks the top values, and leaves them. */
  void require(List<Type> expected) {
    for (int i = 0, at = height() - expected.size(); i < expected.size(); i++, at++) {
      BadModule.unless(
          at < floor ? hasJumped : types.get(at) == null || types.get(at) == expected.get(i),
          MISMATCH);
    }
  }

  /** Drops the innermost block's values, as nothing runs after a jump. */
  void jumped() {
    types.subList(floor, height()).clear();
    hasJumped = true;
  }

  /** Keeps the lower of the two top values if that branch is taken, and else the upper. */
  void select(@Nullable Type declared, Opcode branch) {
    Type type = pop(pop(declared));
    if (type != null) {
      Variable upper = variableAt(height() + 1, type);
      Target keepsLower = new Target();
      Target chosen = new Target();
      ops.jump(branch, keepsLower);
      canonicaliseTop(height() + 1, type);
      ops.store(upper);
      ops.pop(type);
      ops.load(upper);
      ops.jump(Opcode.GOTO, chosen);
      ops.mark(keepsLower);
      ops.pop(type);
      canonicaliseTop(height(), type);
      ops.mark(chosen);
    }
    push(type);
  }

  boolean isAnyLoose(int count) {
    int first = loose.nextSetBit(Math.max(floor, height() - count));
    return first >= 0 && first < height();
  }

  /** Makes every NaN among so many top values the same on all machines. */
  void canonicalise(int count) {
    if (!isAnyLoose(count)) {
      return;
    }
    int lowest = loose.nextSetBit(Math.max(floor, height() - count));
    spillDownTo(lowest + 1);
    canonicaliseTop(lowest);
    reloadFrom(lowest + 1);
  }

  /** Empties the JVM's stack into variables. */
  void spill() {
    spillDownTo(floor);
  }

  /** Puts the innermost block's values back on the JVM's stack, which is empty. */
  void reload() {
    reloadFrom(floor);
  }

  /**
   * Empties the JVM's stack for a jump: so many top values go to the variables from that height on.
   * The types stay, for the code that does not jump.
   */
  void handOver(int count, int toHeight) {
    for (int at = height() - 1, i = count - 1; at >= floor; at--, i--) {
      if (i >= 0) {
        boolean wasLoose = loose.get(at);
        canonicaliseTop(at);
        loose.set(at, wasLoose);
        ops.store(variableAt(toHeight + i, typeAt(at)));
      } else {
        ops.pop(typeAt(at));
      }
    }
  }

  private void spillDownTo(int height) {
    for (int at = height() - 1; at >= height; at--) {
      canonicaliseTop(at);
      ops.store(variableAt(at, typeAt(at)));
    }
  }

  private void reloadFrom(int height) {
    for (int at = height; at < height(); at++) {
      ops.load(variableAt(at, typeAt(at)));
    }
  }

  private void canonicaliseTop(int at) {
    canonicaliseTop(at, typeAt(at));
  }

  private void canonicaliseTop(int at, Type type) {
    if (loose.get(at)) {
      loose.clear(at);
      ops.add(15, code -> Ops.canonicalise(type, code));
    }
  }

  /** No code is kept where a type is unknown, so any will do there. */
  private Type typeAt(int at) {
    return Objects.requireNonNullElse(types.get(at), Type.I32);
  }
}
