package quarry.wasm.translate;

import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.machine.Instance;
import quarry.wasm.machine.Trap;
import quarry.wasm.translate.Op.Simple;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/** One function's code and variables, as they are written. Code that nothing reaches is dropped. */
final class Ops {
  static final ClassDesc INSTANCE = describe(Instance.class);
  static final ClassDesc LONGS = CD_long.arrayType();

  private static final ClassDesc TRAP = describe(Trap.class);
  private static final int MAX_OPS = 1_000_000;
  private static final int MAX_CASES = 256;

  /** Each branch stands beside its opposite. */
  private static final List<Opcode> BRANCHES =
      List.of(
          Opcode.IFEQ,
          Opcode.IFNE,
          Opcode.IFLT,
          Opcode.IFGE,
          Opcode.IFGT,
          Opcode.IFLE,
          Opcode.IF_ICMPEQ,
          Opcode.IF_ICMPNE,
          Opcode.IF_ICMPLT,
          Opcode.IF_ICMPGE,
          Opcode.IF_ICMPGT,
          Opcode.IF_ICMPLE);

  final Signature signature;
  final List<Op> list = new ArrayList<>();
  final List<Variable> params;

  /** How many bytes of the thread's stack the function and its callees may take. */
  final Variable stackRoom;

  /** The memory and the fuel have the two slots after it. */
  final int instanceSlot;

  int slots;

  /** Dropped ops count too, since they took as long to make. */
  int written;

  private boolean isLive = true;

  Ops(Signature signature) {
    this.signature = signature;
    params = signature.params().stream().map(this::variable).toList();
    stackRoom = variable(Type.I32);
    instanceSlot = slots;
    slots += 3;
  }

  static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  static Opcode opposite(Opcode branch) {
    return BRANCHES.get(BRANCHES.indexOf(branch) ^ 1);
  }

  static Op.Plain instruction(Opcode opcode) {
    var it =
        opcode.kind() == Opcode.Kind.CONVERT
            ? ConvertInstruction.of(opcode)
            : OperatorInstruction.of(opcode);
    return new Op.Plain(1, code -> code.with(it));
  }

  static Op.Plain call(Class<?> owner, String name, String descriptor) {
    ClassDesc type = describe(owner);
    MethodTypeDesc method = MethodTypeDesc.ofDescriptor(descriptor);
    return new Op.Plain(3, code -> code.invokestatic(type, name, method));
  }

  /** It is a branch, which the processor predicts, and so adds nothing to a chain of arithmetic. */
  static void canonicalise(Type type, CodeBuilder code) {
    if (type == Type.F32) {
      code.dup().dup().fcmpl().ifThen(nan -> nan.pop().loadConstant(Float.NaN));
    } else {
      code.dup2().dup2().dcmpl().ifThen(nan -> nan.pop2().loadConstant(Double.NaN));
    }
  }

  /** Turns a value into a long that holds its bits. */
  static void toBits(Type type, CodeBuilder code) {
    switch (type) {
      case F32 -> call(Float.class, "floatToRawIntBits", "(F)I").code().accept(code);
      case F64 -> call(Double.class, "doubleToRawLongBits", "(D)J").code().accept(code);
      default -> {}
    }
    if (type.kind.slotSize() == 1) {
      code.i2l();
    }
  }

  static void fromBits(Type type, CodeBuilder code) {
    if (type.kind.slotSize() == 1) {
      code.l2i();
    }
    switch (type) {
      case F32 -> call(Float.class, "intBitsToFloat", "(I)F").code().accept(code);
      case F64 -> call(Double.class, "longBitsToDouble", "(J)D").code().accept(code);
      default -> {}
    }
  }

  Variable variable(Type type) {
    slots += type.kind.slotSize();
    return new Variable(type, slots - type.kind.slotSize());
  }

  int bytes() {
    return list.stream().mapToInt(Op::bytes).sum();
  }

  void add(Op op) {
    BadModule.supports(++written <= MAX_OPS, "so large a function");
    if (isLive) {
      list.add(op);
    }
  }

  void add(int bytes, Consumer<CodeBuilder> code) {
    add(new Op.Plain(bytes, code));
  }

  void load(Variable variable) {
    add(new Op.Load(variable));
  }

  void store(Variable variable) {
    add(new Op.Store(variable));
  }

  void push(int value) {
    add(new Op.Constant(value));
  }

  /** The constant pool would change a NaN's bits. */
  void push(Type type, long bits) {
    float narrow = Float.intBitsToFloat((int) bits);
    double wide = Double.longBitsToDouble(bits);
    if (type == Type.I32) {
      push((int) bits);
    } else if (type == Type.F32 && !Float.isNaN(narrow)) {
      add(3, code -> code.loadConstant(narrow));
    } else if (type == Type.F64 && !Double.isNaN(wide)) {
      add(3, code -> code.loadConstant(wide));
    } else {
      add(7, code -> fromBits(type, code.loadConstant(bits)));
    }
  }

  void pop(Type type) {
    add(1, type.kind.slotSize() == 1 ? CodeBuilder::pop : CodeBuilder::pop2);
  }

  /** Reads from one of the instance's arrays of bits. */
  void loadFrom(String array, int index, Type type) {
    add(Simple.PUSH_INSTANCE);
    add(
        11,
        code -> fromBits(type, code.getfield(INSTANCE, array, LONGS).loadConstant(index).laload()));
  }

  void storeIn(String array, int index, Variable value) {
    add(Simple.PUSH_INSTANCE);
    add(6, code -> code.getfield(INSTANCE, array, LONGS).loadConstant(index));
    load(value);
    add(4, code -> toBits(value.type(), code));
    add(1, CodeBuilder::lastore);
  }

  /** The branch that is taken if the i32 on top is not 0. It may take back the comparison. */
  Opcode takeCondition() {
    Op.Test test = takeBack(Op.Test.class);
    return test == null ? Opcode.IFNE : test.branch();
  }

  /** Removes the op that made the top value, if it is of that kind. */
  <T extends Op> @Nullable T takeBack(Class<T> kind) {
    boolean isLast = isLive && !list.isEmpty() && kind.isInstance(list.getLast());
    return isLast ? kind.cast(list.removeLast()) : null;
  }

  void jump(Opcode opcode, Target target) {
    target.isUsed |= isLive;
    add(new Op.Jump(opcode, target));
    isLive &= opcode != Opcode.GOTO;
  }

  /** Many cases become several switches, since each must fit in a method. */
  void jump(Variable key, SortedMap<Integer, Target> cases, Target otherwise) {
    TreeMap<Integer, Target> left = new TreeMap<>(cases);
    while (isLive && !left.isEmpty()) {
      SortedMap<Integer, Target> some = new TreeMap<>();
      while (some.size() < MAX_CASES && !left.isEmpty()) {
        var next = left.pollFirstEntry();
        next.getValue().isUsed = true;
        some.put(next.getKey(), next.getValue());
      }
      Target rest = new Target();
      load(key);
      add(new Op.Switch(some, rest));
      mark(rest);
      if (!left.isEmpty()) {
        add(Simple.SEAM);
      }
    }
    jump(Opcode.GOTO, otherwise);
  }

  void mark(Target target) {
    isLive |= target.isUsed;
    add(new Op.Mark(target));
  }

  /** Throws what that factory of {@link Trap} gives. */
  void trap(String factory) {
    add(4, code -> code.invokestatic(TRAP, factory, MethodTypeDesc.of(TRAP)).athrow());
    isLive = false;
  }

  void trapIfNegative(Variable variable, String factory) {
    Target fine = new Target();
    load(variable);
    jump(Opcode.IFGE, fine);
    trap(factory);
    mark(fine);
  }

  /** Traps unless the sum of the long and that number could be an array's index. */
  void trapUnlessIndex(Variable variable, long plus, String factory) {
    Target fine = new Target();
    load(variable);
    if (plus != 0) {
      add(4, code -> code.loadConstant(plus).ladd());
    }
    add(5, code -> code.loadConstant(31).lushr().lconst_0().lcmp());
    jump(Opcode.IFEQ, fine);
    trap(factory);
    mark(fine);
  }

  void leave() {
    add(Simple.RETURN);
    isLive = false;
  }

  /** Puts what {@code writer} writes before all other code. */
  void prepend(Runnable writer) {
    List<Op> body = new ArrayList<>(list);
    list.clear();
    isLive = true;
    writer.run();
    list.addAll(body);
  }
}
