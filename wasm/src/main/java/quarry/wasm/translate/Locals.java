package quarry.wasm.translate;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Cursor;
import quarry.wasm.binary.Type;
import quarry.wasm.translate.Op.Variable;

/**
 * One function's local variables. Most floats in them are used up within the straight code that set
 * them, so a NaN there is made canonical only where that code ends, and only if other code may read
 * the variable before setting it.
 */
final class Locals {
  private static final int MAX_LOCALS = 50_000;

  /** The code that ends a straight stretch must fit in one method. */
  private static final int MAX_LOOSE = 64;

  private final Ops ops;
  private final Operands stack;
  private final List<Variable> all;

  /** Those that some straight code reads before it has set them. */
  private final Set<Variable> inherited = new HashSet<>();

  private Set<Variable> setHere = new HashSet<>();
  private Set<Variable> loose = new LinkedHashSet<>();

  Locals(Ops ops, Operands stack) {
    this.ops = ops;
    this.stack = stack;
    all = new ArrayList<>(ops.params);
  }

  /** Reads the declarations, and runs {@code beforeEach} before it clears each variable. */
  void declare(Cursor in, Runnable beforeEach) {
    for (int groups = in.count(MAX_LOCALS, "local variables"); groups > 0; groups--) {
      long count = in.u32();
      Type type = in.type();
      BadModule.supports(all.size() + count <= MAX_LOCALS, "more than 50,000 local variables");
      for (; count > 0; count--) {
        beforeEach.run();
        all.add(ops.variable(type));
        ops.push(type, 0);
        ops.store(all.getLast());
      }
    }
  }

  Variable named(Cursor in) {
    return in.oneOf(all, "local");
  }

  void get(Variable local) {
    if (!setHere.contains(local)) {
      inherited.add(local);
    }
    ops.load(local);
    stack.push(local.type(), loose.contains(local));
  }

  Variable set(Variable local) {
    if (loose.size() == MAX_LOOSE) {
      stack.canonicalise(1);
    }
    var _ = stack.isAnyLoose(1) ? loose.add(local) : loose.remove(local);
    stack.pop(local.type());
    ops.store(local);
    setHere.add(local);
    return local;
  }

  /** A jump, or the target of one, comes next. */
  void endStraightCode() {
    if (!setHere.isEmpty()) {
      loose.forEach(local -> ops.add(new Op.Canonicalise(local)));
      setHere = new HashSet<>();
      loose = new LinkedHashSet<>();
    }
  }

  /** The function has ended. */
  void dropNeedless() {
    ops.list.removeIf(
        op -> op instanceof Op.Canonicalise(Variable local) && !inherited.contains(local));
  }
}
