package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.runtime.sandbox.support.Platform;

/** Which of a job's methods an instruction can lead to. No class is ever added to a loaded job. */
public final class Callees {
  private static final int MAX_CANDIDATES = 8;

  /** Final classes that cannot hold an object of the job's. */
  private static final Set<ClassDesc> INERT =
      Stream.of(
              String.class,
              Boolean.class,
              Character.class,
              Byte.class,
              Short.class,
              Integer.class,
              Long.class,
              Float.class,
              Double.class)
          .map(Platform::describe)
          .collect(Collectors.toUnmodifiableSet());

  private final Reach reach;
  private final Map<String, List<JobClass.Method>> bySignature = new HashMap<>();

  public Callees(Reach reach) {
    this.reach = reach;
    for (JobClass type : reach.present()) {
      for (JobClass.Method method : type.methods.values()) {
        if (method.isVirtual() && reach.isReached(method)) {
          bySignature.computeIfAbsent(method.signature(), _ -> new ArrayList<>()).add(method);
        }
      }
    }
  }

  /** The methods that a call may run; none if that is not known. */
  public List<JobClass.Method> of(JobClass.Method named, Opcode opcode) {
    if (opcode == Opcode.INVOKESPECIAL && !named.name.equals(INIT_NAME)) {
      // It starts its search at the direct superclass, whatever class it names.
      return List.of();
    }
    if (!named.isVirtual()
        || (opcode == Opcode.INVOKEVIRTUAL
            && (named.is(AccessFlag.FINAL) || named.owner.is(AccessFlag.FINAL)))) {
      return List.of(named);
    }
    List<JobClass.Method> alike = bySignature.getOrDefault(named.signature(), List.of());
    // If the JDK has the method too, a class may inherit it from there.
    return alike.size() > MAX_CANDIDATES || alike.stream().anyMatch(reach::isCalledFromOutside)
        ? List.of()
        : alike.stream().filter(method -> !method.is(AccessFlag.ABSTRACT)).toList();
  }

  /** Whether the JDK or the sandbox may run job code on behalf of this instruction. */
  public boolean mayCallBack(Instruction instruction, Checker.Use use) {
    if (!(use instanceof Checker.Call platform && instruction instanceof InvokeInstruction call)) {
      return false;
    }
    // Other constructors may call methods that the job overrides.
    return call.name().equalsString(INIT_NAME)
        ? platform.owner() != Object.class && platform.owner() != Record.class
        : !Checker.operands(call, platform.owner()).stream().allMatch(Callees::isInert);
  }

  private static boolean isInert(ClassDesc type) {
    return type.isArray()
        ? isInert(type.componentType())
        : type.isPrimitive() || INERT.contains(type);
  }
}
