package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Platform;

/** Says what each instruction of a job refers to, and whether the job may do that. */
public final class Checker {
  /** What an instruction turns out to be. */
  public sealed interface Use {}

  /** It names no member. {@code type} is the type that it names, if any. */
  public record Harmless(@Nullable ClassDesc type) implements Use {}

  /** {@code why} follows the instruction's place in a sentence. */
  public record Forbidden(String why) implements Use {}

  public record OwnCall(JobClass.Method method) implements Use {}

  public record OwnField(JobClass.Field field) implements Use {}

  public record PlatformField(Rule rule) implements Use {}

  /** {@code substitute} is what the rule's {@code via} tag names. */
  public record Call(Class<?> owner, Rule rule, @Nullable Method substitute) implements Use {}

  static final String GIVE_A_SEED = "give it a seed from the task's fields";
  private static final String NO_SEED =
      GIVE_A_SEED + ". If a library does not take one, --still-clock gives every task the same";
  private static final String NO_CLOCK =
      "tasks cannot read the clock; count iterations, and give generators a seed. If it only times"
          + " itself, --still-clock gives it a clock that never moves";

  private final JobClasses classes;
  private final Map<String, String> uninitialised;
  private final Map<String, Use> calls = new HashMap<>();

  /** {@code uninitialised} has the library classes whose initialisers failed, each with why. */
  public Checker(JobClasses classes, Map<String, String> uninitialised) {
    this.classes = classes;
    this.uninitialised = uninitialised;
  }

  public boolean isUninitialised(JobClass type) {
    return uninitialised.containsKey(type.name);
  }

  public Use check(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call ->
          calls.computeIfAbsent(
              call.opcode().name()
                  + " "
                  + call.owner().asInternalName()
                  + "."
                  + call.name().stringValue()
                  + "."
                  + call.type().stringValue(),
              _ -> unlessBarred(checkCall(call)));
      case FieldInstruction access -> unlessBarred(checkField(access));
      case NewObjectInstruction creation -> checkType(creation.className().asSymbol());
      case NewReferenceArrayInstruction creation -> checkType(creation.componentType().asSymbol());
      case NewMultiArrayInstruction creation -> checkType(creation.arrayType().asSymbol());
      case TypeCheckInstruction test -> checkType(test.type().asSymbol());
      case ConstantInstruction.LoadConstantInstruction load ->
          switch (load.constantValue()) {
            case ClassDesc type when load.constantEntry() instanceof ClassEntry -> checkType(type);
            case String _, Number _ -> new Harmless(null);
            default ->
                new Forbidden("loads a method handle or a dynamic constant: compile it with javac");
          };
      case InvokeDynamicInstruction call ->
          new Forbidden(
              "uses the bootstrap method "
                  + call.bootstrapMethod().methodName()
                  + ": compile it with javac");
      case DiscontinuedInstruction _ ->
          new Forbidden("uses the old instructions jsr and ret: compile it with a newer javac");
      default -> new Harmless(null);
    };
  }

  /**
   * Plain Java runs a class's initialiser before any of its static methods or constructors, and one
   * that failed here might have changed other classes there.
   */
  private Use unlessBarred(Use use) {
    JobClass target =
        switch (use) {
          case OwnCall(JobClass.Method callee)
              when callee.is(AccessFlag.STATIC) || callee.name.equals("<init>") ->
              callee.owner;
          case OwnField(JobClass.Field field) when field.isStatic() -> field.owner();
          default -> null;
        };
    if (target != null && !uninitialised.isEmpty() && classes.find(target.name) != null) {
      for (JobClass type : Triggers.initialisedWith(target, classes)) {
        if (isUninitialised(type) && !ReviewedLibraries.include(type, classes)) {
          return usesUninitialised(type.displayName(), type);
        }
      }
    }
    return use;
  }

  private Forbidden usesUninitialised(String what, JobClass type) {
    return new Forbidden(
        "uses "
            + what
            + ", whose initialiser cannot run in a job: "
            + uninitialised.get(type.name));
  }

  private Use checkType(ClassDesc type) {
    String problem = classes.problemWith(type);
    return problem == null ? new Harmless(type) : unusable(problem);
  }

  private Use checkField(FieldInstruction access) {
    String ownerName = access.owner().asInternalName();
    String name = access.name().stringValue();
    String problem = classes.problemWith(ownerName);
    problem = problem != null ? problem : classes.problemWith(access.typeSymbol());
    if (problem != null) {
      return unusable(problem);
    }
    JobClass own = classes.find(ownerName);
    JobClass.Field field =
        own == null ? null : classes.resolveField(own, name, access.type().stringValue());
    if (field != null) {
      return field.is(AccessFlag.STATIC) && isUninitialised(field.owner())
          ? usesUninitialised(field.id(), field.owner())
          : new OwnField(field);
    }
    if (own != null
        && name.equals("modCount")
        && AbstractList.class.isAssignableFrom(classes.ancestry(own).platformSuperclass())) {
      return new PlatformField(Rule.API);
    }
    Class<?> owner =
        own == null ? Platform.find(ownerName) : classes.ancestry(own).platformSuperclass();
    boolean reads = access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.GETFIELD;
    Rule rule =
        owner != null && reads ? AllowList.forField(owner, name) : AllowList.forbidden(ownerName);
    return rule.advice() == null
        ? new PlatformField(rule)
        : new Forbidden("uses " + ownerName.replace('/', '.') + "." + name + ": " + rule.advice());
  }

  private Use checkCall(InvokeInstruction call) {
    String name = call.name().stringValue();
    MethodTypeDesc type = call.typeSymbol();
    ClassDesc ownerType = call.owner().asSymbol();
    String problem = classes.problemWith(ownerType);
    problem = problem != null ? problem : classes.problemWith(type);
    if (problem != null) {
      return unusable(problem);
    }
    JobClass own = classes.find(call.owner().asInternalName());
    Class<?> owner =
        ownerType.isArray() ? Object.class : Platform.find(call.owner().asInternalName());
    if (own != null) {
      JobClass.Method method = classes.resolve(own, name, type);
      // An interface may declare hashCode, and an enum inherit the JDK's.
      boolean mayBeJdks = own.is(AccessFlag.INTERFACE) && isHashOrText(name, type);
      if (method != null && !mayBeJdks) {
        return method.is(AccessFlag.NATIVE)
            ? new Forbidden("calls the native method " + name + ": write it in Java")
            : new OwnCall(method);
      }
      owner = classes.platformOwner(own, name, type);
    }
    if (owner == null) {
      String className = call.owner().asInternalName().replace('/', '.');
      String shown = Platform.shownName(className);
      return new Forbidden(
          "calls "
              + describe(ownerType, name, type)
              + (shown.equals(className)
                  ? ", which does not exist"
                  : ": " + AllowList.forbidden(shown).advice()));
    }
    return checkPlatformCall(call, owner);
  }

  private Use checkPlatformCall(InvokeInstruction call, Class<?> owner) {
    String name = call.name().stringValue();
    MethodTypeDesc type = call.typeSymbol();
    boolean toSuper = call.opcode() == Opcode.INVOKESPECIAL && !name.equals("<init>");
    Rule rule = AllowList.forMethod(owner, name, type);
    String advice = rule.advice();
    Method substitute = null;
    if (toSuper && isHashOrText(name, type)) {
      return new Call(owner, Rule.API, null);
    } else if (toSuper && Throwable.class.isAssignableFrom(owner) && rule.has("via")) {
      // Only a job's own exception can call this, and it may see its own message.
      advice = name.endsWith("Message") ? null : "call it without super";
      rule = Rule.API;
    } else if (toSuper && rule.has("via") && !name.equals("getClass")) {
      advice = "call it without super";
    } else if (rule.has("via")) {
      substitute = AllowList.substitute(rule, name, operands(call, owner));
      advice = substitute == null ? AllowList.forbidden(owner.getName()).advice() : null;
    }
    if (rule.has("clock") && !classes.hasStillClock()) {
      advice = rule.has("seeded") ? NO_SEED : NO_CLOCK;
    }
    return advice == null
        ? new Call(owner, rule, substitute)
        : new Forbidden("calls " + describe(Platform.describe(owner), name, type) + ": " + advice);
  }

  /** The receiver, unless it is under construction, and then the arguments. */
  public static List<ClassDesc> operands(InvokeInstruction call, Class<?> owner) {
    List<ClassDesc> operands = new ArrayList<>(call.typeSymbol().parameterList());
    if (call.opcode() != Opcode.INVOKESTATIC && !call.name().equalsString("<init>")) {
      operands.addFirst(Platform.describe(owner));
    }
    return operands;
  }

  public static boolean isHashOrText(String name, MethodTypeDesc type) {
    String signature = name + type.descriptorString();
    return signature.equals("hashCode()I") || signature.equals("toString()Ljava/lang/String;");
  }

  static String describe(ClassDesc owner, String name, MethodTypeDesc type) {
    String className = Platform.shownName(Platform.internalName(owner).replace('/', '.'));
    return (name.equals("<init>") ? "new " + className : className + "." + name)
        + type.parameterList().stream()
            .map(ClassDesc::displayName)
            .collect(Collectors.joining(", ", "(", ")"));
  }

  private static Forbidden unusable(String problem) {
    return new Forbidden("needs a class that jobs cannot use: " + problem);
  }
}
