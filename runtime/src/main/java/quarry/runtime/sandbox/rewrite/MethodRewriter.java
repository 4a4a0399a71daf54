package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Guards;
import quarry.runtime.sandbox.support.Hashes;
import quarry.runtime.sandbox.support.Meter;

/** Writes one method's code with its metering: fuel, call depth and uncatchable stops. */
final class MethodRewriter {
  /** A frame this large counts as one more call, so that the depth limit bounds the real stack. */
  private static final int SLOTS_PER_FRAME = 128;

  private static final List<Class<?>> HASHED_BY_CONTENT =
      List.of(List.class, Set.class, Map.class, Map.Entry.class);

  private final JobClass.Method method;
  private final Reach reach;
  private final FuelPlan plan;

  /** Null in a job without marks. */
  private final @Nullable GeneratorChecks generators;

  private final CodeBuilder code;
  private final InstructionRewriter instructions;
  private final Tab tab;
  private final boolean isEquals;
  private final boolean hashesCollection;
  private final int depthSlot;
  private final int usedSlot;
  private final int frames;
  private final StateBarriers barriers;

  /** For each handler, the code that runs before it. */
  private final Map<Label, Label> gates = new LinkedHashMap<>();

  MethodRewriter(
      JobClass.Method method,
      Reach reach,
      FuelPlan plan,
      StaticTypes statics,
      StaticLayout layout,
      @Nullable Outlines outlines,
      CodeBuilder code) {
    this.method = method;
    this.reach = reach;
    this.plan = plan;
    this.code = code;
    isEquals =
        method.signature().equals("equals(Ljava/lang/Object;)Z")
            && method.isVirtual()
            && plan.isMetered();
    hashesCollection =
        method.signature().equals("hashCode()I")
            && reach.classes.ancestry(method.owner).platform().stream()
                .anyMatch(
                    type -> HASHED_BY_CONTENT.stream().anyMatch(c -> c.isAssignableFrom(type)));
    depthSlot = method.operands().firstFreeSlot();
    usedSlot = depthSlot + 1;
    tab = new Tab(method, reach.checker, plan, code, usedSlot + 2);
    int freeSlot = usedSlot + 2 + Tab.SLOTS;
    barriers = new StateBarriers(method, reach, layout, code, freeSlot);
    generators =
        reach.generators().hasMarks
            ? new GeneratorChecks(method, reach, layout, code, freeSlot)
            : null;
    instructions =
        new InstructionRewriter(method, reach, statics, barriers, outlines, code, freeSlot);
    int stack = method.model.code().map(c -> ((CodeAttribute) c).maxStack()).orElse(0);
    frames =
        !plan.countsDepth()
            ? 0
            : (plan.twin() == null ? 1 : 2) * (1 + (depthSlot + stack) / SLOTS_PER_FRAME);
  }

  void write() {
    OverflowLines overflows = new OverflowLines(method, reach, code);
    writeEntry();
    int line = 0;
    for (int at = 0; at < method.code().size(); at++) {
      CodeElement element = method.code().get(at);
      switch (element) {
        case Instruction instruction -> {
          tab.payBefore(at);
          writeInstruction(instruction, at, line, overflows);
        }
        case LineNumber number -> {
          line = number.line();
          code.with(number);
        }
        case ExceptionCatch handler -> addHandler(handler);
        case LabelTarget _ -> {
          barriers.passLabel();
          code.with(element);
        }
        // For debuggers. In a library, a trap can leave a variable without a slot.
        case LocalVariable _ when reach.classes.isAuthors(method.owner.name) -> code.with(element);
        default -> {}
      }
    }
    writeGates();
    overflows.close();
    tab.close();
  }

  private void writeInstruction(
      Instruction instruction, int at, int line, OverflowLines overflows) {
    barriers.writeBefore(instruction, at);
    if (generators != null) {
      generators.writeBefore(instruction, at);
    }
    if (instruction instanceof ReturnInstruction) {
      writeExit();
    }
    if (instruction instanceof InvokeInstruction call && plan.callsTwin(at)) {
      code.invoke(
          call.opcode(),
          call.owner().asSymbol(),
          method.name + AddedNames.RESERVED,
          method.type,
          call.isInterface());
    } else {
      overflows.before(at);
      instructions.write(tab.redirect(instruction, at), at, line);
      overflows.after(at);
    }
    if (generators != null) {
      generators.writeAfter(at);
    }
    barriers.writeAfter(at);
  }

  private void writeEntry() {
    barriers.writeEntry();
    if (generators != null) {
      generators.writeEntry();
    }
    if (hashesCollection) {
      SupportCalls.call(code, Hashes.class, "collectionBegins").istore(usedSlot);
    }
    if (!plan.isMetered()) {
      return;
    }
    BaseCase baseCase = plan.baseCase();
    if (baseCase != null && !method.isInitialiser()) {
      baseCase.write(code);
    }
    tab.open();
    if (plan.countsDepth()) {
      callMeter(meter().loadConstant(frames), "enter").istore(depthSlot);
    } else if (plan.flow().hasHandlers()) {
      callMeter(meter(), "depthLeft").istore(depthSlot);
    }
    if (isEquals) {
      callMeter(meter(), "enterEquals").storeLocal(TypeKind.LONG, usedSlot);
    }
  }

  private void writeExit() {
    if (method.type.returnType().isArray() && reach.isCalledFromOutside(method)) {
      // The JDK sorts what toArray returns in place.
      SupportCalls.call(code.dup(), Guards.class, "writingArgument");
    }
    if (hashesCollection) {
      SupportCalls.call(code.iload(usedSlot), Hashes.class, "collectionEnds");
    }
    tab.settle();
    if (isEquals) {
      callMeter(meter().lload(usedSlot), "leaveEquals");
    }
    if (plan.countsDepth()) {
      callMeter(meter().iload(depthSlot), "leave");
    }
    barriers.writeExit();
  }

  private void addHandler(ExceptionCatch handler) {
    if (handler.catchType().map(type -> reach.classes.problemWith(type.asSymbol())).isEmpty()) {
      Label gate = gates.computeIfAbsent(handler.handler(), _ -> code.newLabel());
      code.exceptionCatch(handler.tryStart(), handler.tryEnd(), gate, handler.catchType());
    }
  }

  /** The gates lie after all of the method's own code, where no handler covers them. */
  private void writeGates() {
    gates.forEach((handler, gate) -> {
      SupportCalls.meter(code.labelBinding(gate).dup()).swap();
      callMeter(code.iload(depthSlot).loadConstant(frames).isub(), "caught");
      code.goto_(handler);
    });
  }

  private CodeBuilder meter() {
    return SupportCalls.meter(code);
  }

  private static CodeBuilder callMeter(CodeBuilder code, String name) {
    return SupportCalls.call(code, Meter.class, name);
  }
}
