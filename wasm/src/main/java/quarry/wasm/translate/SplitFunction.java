package quarry.wasm.translate;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Type;
import quarry.wasm.translate.Op.Simple;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/**
 * A function that is too large for one method of the JVM, as several. Its variables lie in an
 * array. Each part is entered at a numbered place and returns the number of the next, until one
 * returns {@link #DONE} with the result in the array's first element.
 */
final class SplitFunction {
  static final MethodTypeDesc PART_TYPE =
      MethodTypeDesc.of(CD_int, Ops.LONGS, CD_int, Ops.INSTANCE);

  /** As {@link Op#bytes} counts. A part's method takes up to nine times as much. */
  private static final int MAX_PART_BYTES = 7_000;

  /** The entry must be able to call them all. */
  private static final int MAX_PARTS = 2_000;

  private static final int DONE = -1;
  private static final int PART_SHIFT = 16;
  private static final int FRAME_SLOT = 0;
  private static final int PLACE_SLOT = 1;
  private static final int INSTANCE_SLOT = 2;
  private static final int BITS_SLOT = 5;

  private record Part(List<Op> ops, SortedMap<Integer, Target> entries) {}

  private final Callees.Method method;
  private final Ops function;
  private final List<Part> parts = new ArrayList<>();
  private final Map<Target, Integer> partOf = new HashMap<>();
  private final Map<Target, Integer> places = new HashMap<>();

  /** A part ends at the first seam after {@code partBytes}. */
  SplitFunction(Callees.Method method, Ops function, int partBytes) {
    this.method = method;
    this.function = function;
    beginPart(new Target());
    int bytes = 0;
    for (Op op : function.list) {
      if (op == Simple.SEAM && bytes > partBytes) {
        Target next = new Target();
        parts.getLast().ops.add(new Op.Jump(Opcode.GOTO, next));
        beginPart(next);
        bytes = 0;
      }
      add(op);
      bytes += op.bytes() + (op instanceof Op.Mark ? 1 : 0);
      BadModule.supports(bytes <= MAX_PART_BYTES, "so long an expression");
    }
    for (int part = 0; part < parts.size(); part++) {
      for (Op op : parts.get(part).ops) {
        for (Target target : targetsOf(op)) {
          if (partOf(target) != part) {
            makeEntry(target);
          }
        }
      }
    }
  }

  private static List<Target> targetsOf(Op op) {
    return switch (op) {
      case Op.Jump jump -> List.of(jump.target());
      case Op.Switch table -> List.copyOf(table.cases().values());
      default -> List.of();
    };
  }

  private void beginPart(Target start) {
    BadModule.supports(parts.size() < MAX_PARTS, "so large a function");
    parts.add(new Part(new ArrayList<>(), new TreeMap<>()));
    add(new Op.Mark(start));
    makeEntry(start);
  }

  private void add(Op op) {
    parts.getLast().ops.add(op);
    if (op instanceof Op.Mark(Target target)) {
      partOf.put(target, parts.size() - 1);
    }
  }

  private int partOf(Target target) {
    return Objects.requireNonNull(partOf.get(target));
  }

  private void makeEntry(Target target) {
    SortedMap<Integer, Target> entries = parts.get(partOf(target)).entries;
    int place = (partOf(target) << PART_SHIFT) + entries.size();
    if (places.putIfAbsent(target, place) == null) {
      entries.put(place, target);
    }
  }

  int partCount() {
    return parts.size();
  }

  /** A part has the function's name, for stack traces, and a class of its own. */
  Callees.Method methodOf(int part) {
    return new Callees.Method(method.owner() + method.name() + "part" + part, method.name());
  }

  /** Writes the method that callers see. */
  void writeEntry(CodeBuilder code) {
    int frame = function.instanceSlot + 1;
    int place = frame + 1;
    code.loadConstant(function.slots).newarray(TypeKind.LONG).astore(frame);
    List<Variable> given = new ArrayList<>(function.params);
    given.add(function.stackRoom);
    for (Variable variable : given) {
      code.aload(frame).loadConstant(variable.slot());
      Ops.toBits(variable.type(), code.loadLocal(variable.type().kind, variable.slot()));
      code.lastore();
    }
    List<SwitchCase> cases = new ArrayList<>();
    parts.forEach(_ -> cases.add(SwitchCase.of(cases.size(), code.newLabel())));
    Label next = code.iconst_0().istore(place).newBoundLabel();
    Label done = code.newLabel();
    code.iload(place).loadConstant(PART_SHIFT).ishr().tableswitch(done, cases);
    for (SwitchCase part : cases) {
      code.labelBinding(part.target()).aload(frame).iload(place).aload(function.instanceSlot);
      code.invokestatic(ClassDesc.of(methodOf(part.caseValue()).owner()), method.name(), PART_TYPE);
      code.istore(place).goto_(next);
    }
    code.labelBinding(done);
    List<Type> results = function.signature.results();
    if (results.size() == 1) {
      Ops.fromBits(results.getFirst(), code.aload(frame).iconst_0().laload());
    }
    code.return_(TypeKind.from(Callees.typeOf(function.signature).returnType()));
  }

  void writePart(int number, CodeBuilder code) {
    Part part = parts.get(number);
    PartWriter writer = new PartWriter(code);
    writer.write(Simple.RESTORE);
    code.iload(PLACE_SLOT);
    writer.write(new Op.Switch(part.entries, part.entries.firstEntry().getValue()));
    part.ops.forEach(writer::write);
    Label exit = code.newLabel();
    writer.labels.forEach((target, label) -> {
      if (partOf(target) != number) {
        code.labelBinding(label).loadConstant(places.get(target)).goto_(exit);
      }
    });
    code.labelBinding(exit);
    writer.write(Simple.SAVE);
    code.ireturn();
  }

  private final class PartWriter extends MethodWriter {
    PartWriter(CodeBuilder code) {
      super(code, INSTANCE_SLOT, TypeKind.INT);
    }

    @Override
    void load(Variable variable) {
      Ops.fromBits(variable.type(), code.aload(FRAME_SLOT).loadConstant(variable.slot()).laload());
    }

    @Override
    void store(Variable variable) {
      Ops.toBits(variable.type(), code);
      code.lstore(BITS_SLOT).aload(FRAME_SLOT).loadConstant(variable.slot());
      code.lload(BITS_SLOT).lastore();
    }

    @Override
    void leave() {
      List<Type> results = function.signature.results();
      if (results.size() == 1) {
        store(new Variable(results.getFirst(), 0));
      }
      code.loadConstant(DONE).ireturn();
    }
  }
}
