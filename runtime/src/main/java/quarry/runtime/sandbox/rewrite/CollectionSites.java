package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.CollectionClasses;
import quarry.runtime.sandbox.support.FrozenCollections;
import quarry.runtime.sandbox.support.Initialisers;
import quarry.runtime.sandbox.support.Platform;

/** Writes one method's calls to {@link FrozenCollections}. */
final class CollectionSites {
  private static final Map<ClassDesc, Class<?>> FREEZABLE =
      FrozenCollections.FREEZABLE.stream()
          .collect(Collectors.toUnmodifiableMap(Platform::describe, type -> type));

  private final JobClass.Method method;
  private final Reach reach;
  private final CodeBuilder code;

  /** For each collection that waits for its constructor, whether that leaves it on the stack. */
  private final Deque<Boolean> begun = new ArrayDeque<>();

  CollectionSites(JobClass.Method method, Reach reach, CodeBuilder code) {
    this.method = method;
    this.reach = reach;
    this.code = code;
  }

  /** The class that a job's own really extends, in place of this one. */
  static ClassDesc extended(ClassDesc type) {
    Class<?> base = FREEZABLE.get(PlatformCall.made(type));
    return base == null ? type : Platform.describe(CollectionClasses.freezable(base));
  }

  /** Follows a {@code new}. A collection that no compiler would make so cannot be frozen. */
  void begin(ClassDesc made, int at) {
    if (FREEZABLE.containsKey(made)) {
      List<Opcode> next =
          method.code().subList(at + 1, method.code().size()).stream()
              .filter(Instruction.class::isInstance)
              .limit(2)
              .map(element -> ((Instruction) element).opcode())
              .toList();
      begun.push(next.getFirst() == Opcode.DUP && !next.getLast().name().matches("DUP|ASTORE.*"));
    }
  }

  /** {@code itself} writes the call, and is told the class to call it on. */
  void writeCall(InvokeInstruction call, Checker.Call use, Consumer<ClassDesc> itself) {
    ClassDesc owner = call.owner().asSymbol();
    String name = call.name().stringValue();
    if (name.equals(INIT_NAME)) {
      construct(owner, itself);
    } else if (!mayBeOnEnumSet(call, use)) {
      itself.accept(owner);
    } else if (name.equals("iterator")) {
      code.dup();
      itself.accept(owner);
      SupportCalls.call(code.swap(), FrozenCollections.class, "guardIfEnumSet");
    } else {
      if (CollectionClasses.isWrite(name)) {
        // No method of a set that writes has more than one argument.
        SupportCalls.call(
            call.typeSymbol().parameterCount() == 0 ? code.dup() : code.dup2().pop(),
            FrozenCollections.class,
            "writingIfEnumSet");
      }
      itself.accept(owner);
    }
    if (use.rule().has("fresh")) {
      adopt(call.typeSymbol().returnType());
    }
  }

  /** The JDK writes to a map through the views that it asks the map for. */
  void writeBeforeReturn() {
    if (reach.usesEnumSets()
        && method.name.matches("keySet|values|entrySet")
        && reach.isCalledFromOutside(method)) {
      SupportCalls.call(code.dup(), FrozenCollections.class, "writingIfEnumSet");
    }
  }

  private boolean mayBeOnEnumSet(InvokeInstruction call, Checker.Call use) {
    return reach.usesEnumSets()
        && call.opcode() != Opcode.INVOKESTATIC
        && use.substitute() == null
        && use.owner() != Object.class
        && use.owner().isAssignableFrom(EnumSet.class);
  }

  private void construct(ClassDesc owner, Consumer<ClassDesc> itself) {
    ClassDesc made = PlatformCall.made(owner);
    if (!FREEZABLE.containsKey(made) || begun.isEmpty()) {
      itself.accept(FREEZABLE.containsKey(made) ? extended(owner) : made);
      return;
    }
    itself.accept(made);
    if (begun.pop()) {
      adopt(made);
    }
  }

  /** With a branch of its own at each place, the compiler still knows a task's exact class. */
  private void adopt(ClassDesc type) {
    SupportCalls.call(code, Initialisers.class, "areRunning")
        .ifThen(yes -> SupportCalls.call(yes, FrozenCollections.class, "adopt").checkcast(type));
  }
}
