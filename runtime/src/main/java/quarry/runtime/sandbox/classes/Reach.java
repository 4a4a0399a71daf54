package quarry.runtime.sandbox.classes;

import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassElement;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.EnclosingMethodAttribute;
import java.lang.classfile.attribute.InnerClassesAttribute;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.PermittedSubclassesAttribute;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds the classes and methods that a job's main class can reach; nothing else is loaded. A
 * forbidden call among them refuses the job if it is in the author's code. In a library, it fails
 * the step that gets there.
 */
public final class Reach {
  private static final int MAX_REPORTED = 100;
  private static final int MAX_CLASSES = 10_000;
  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("(?<=L)[^;<]+");

  public final JobClasses classes;
  public final Checker checker;

  private final SortedMap<String, JobClass> present = new TreeMap<>();
  private final Set<JobClass.Method> reached = new HashSet<>();
  private final Deque<JobClass> newClasses = new ArrayDeque<>();
  private final Deque<JobClass.Method> newMethods = new ArrayDeque<>();
  private final Set<String> calledVirtually = new HashSet<>();
  private final Map<String, List<JobClass.Method>> notYetCalled = new HashMap<>();
  private final Set<JobClass.Method> calledFromOutside = new HashSet<>();
  private final Set<String> writtenFields = new HashSet<>();
  private final Set<String> modCountOwners = new HashSet<>();
  private @Nullable GeneratorCode generators;
  private final Set<String> complaints = new LinkedHashSet<>();
  private boolean usesEnumSets;
  private boolean readsResults;
  private boolean makesArraysOfAddedTypes;

  /** The classes that code names as {@code X.class}, and whether it calls a constructor of any. */
  private final Set<String> literals = new HashSet<>();

  private boolean reflects;

  public Reach(JobClasses classes, Checker checker) throws Refusal {
    this.classes = classes;
    this.checker = checker;
    String problem = classes.problemWith(classes.mainClass());
    if (problem != null) {
      throw new Refusal(problem);
    }
    mention(classes.mainClass());
    while (!newClasses.isEmpty() || !newMethods.isEmpty()) {
      if (!newClasses.isEmpty()) {
        visit(newClasses.remove());
      } else {
        visit(newMethods.remove());
      }
      if (reflects && newClasses.isEmpty() && newMethods.isEmpty()) {
        present.values().forEach(this::exposeConstructors);
      }
      if (readsResults && newClasses.isEmpty() && newMethods.isEmpty()) {
        mentionWhatAResultMayHold();
      }
    }
    present.values().forEach(type -> complaints.addAll(LinkedMethods.complaintsAbout(type, this)));
    if (!complaints.isEmpty()) {
      throw new Refusal(String.join("\n", complaints.stream().limit(MAX_REPORTED).toList()));
    }
  }

  public JobClass main() {
    return Objects.requireNonNull(present.get(classes.mainClass()));
  }

  /** In name order. */
  public Collection<JobClass> present() {
    return present.values();
  }

  /** Those that are reached. */
  public List<JobClass.Method> methods() {
    return present().stream()
        .flatMap(type -> type.methods.values().stream())
        .filter(this::isReached)
        .toList();
  }

  public boolean isReached(JobClass.Method method) {
    return reached.contains(method);
  }

  /** Whether the JDK, the engine or the sandbox can call it, none of which pays for that. */
  public boolean isCalledFromOutside(JobClass.Method method) {
    return calledFromOutside.contains(method);
  }

  public boolean usesEnumSets() {
    return usesEnumSets;
  }

  /** Whether it makes an array of a type that the sandbox adds to lambdas or hash tables. */
  public boolean makesArraysOfAddedTypes() {
    return makesArraysOfAddedTypes;
  }

  public GeneratorCode generators() {
    if (generators == null) {
      generators = new GeneratorCode(this);
    }
    return generators;
  }

  /** Whether code may write a field of an object of this class that is not under construction. */
  public boolean changesObjectsOf(JobClass type) {
    JobClasses.Ancestry ancestry = classes.ancestry(type);
    return ancestry.own().stream().anyMatch(own -> modCountOwners.contains(own.name))
        || ancestry.own().stream()
            .flatMap(own -> own.instanceFields().stream())
            .anyMatch(it -> isWrittenAfterConstruction(it.id()));
  }

  /** Whether code may write the field of an object that is not under construction. */
  public boolean isWrittenAfterConstruction(String fieldId) {
    return writtenFields.contains(fieldId);
  }

  private void visit(JobClass type) {
    JobClasses.Ancestry ancestry = classes.ancestry(type);
    for (JobClass supertype : ancestry.own()) {
      mention(supertype.name);
      for (JobClass.Method method : supertype.methods.values()) {
        Class<?> outside =
            method.isVirtual() ? classes.platformOwner(type, method.name, method.type) : null;
        if (outside != null) {
          calledFromOutside.add(method);
          reach(method);
          checkInherited(type, method, outside);
        }
      }
    }
    for (JobClass.Method method : type.methods.values()) {
      if (method.name.equals("<clinit>") || method == type.perTaskInitialiser()) {
        if (!checker.isUninitialised(type)) {
          reach(method);
        }
      } else if (isCalledByReflection(method)
          || (method.isVirtual() && calledVirtually.contains(method.signature()))) {
        reach(method);
      } else if (method.isVirtual()) {
        notYetCalled.computeIfAbsent(method.signature(), _ -> new ArrayList<>()).add(method);
      }
    }
    if (type.perTaskInitialiser() != null) {
      calledFromOutside.add(type.perTaskInitialiser());
    }
    complaints.addAll(type.perTask.complaints());
    type.fields.values().forEach(field -> mention(field.model().fieldTypeSymbol()));
    type.model.forEach(element -> visitAttribute(type, element));
  }

  /** Another job has made those objects, so this one's code need not name their classes. */
  private void mentionWhatAResultMayHold() {
    mention(Platform.STAND_INS + "ConcurrentHashMap");
    for (JobClass type : classes.namedByTheAuthor()) {
      if ((type.isRecord() && !type.methods.containsKey("<clinit>()V"))
          || classes.isEnum(type)
          || classes.ancestry(type).own().stream().anyMatch(it -> present.containsKey(it.name))) {
        mention(type.name);
        type.fields.values().forEach(field -> mentionGenerics(field.model()));
      }
    }
  }

  private void exposeConstructors(JobClass type) {
    for (JobClass.Method method : type.methods.values()) {
      if (method.name.equals("<init>")
          && method.is(AccessFlag.PUBLIC)
          && (reached.contains(method)
              || (literals.contains(type.name) && !checker.isUninitialised(type)))) {
        calledFromOutside.add(method);
        reach(method);
      }
    }
  }

  /** A job's interface must not be a way to call a JDK method that its implementor inherits. */
  private void checkInherited(JobClass type, JobClass.Method declared, Class<?> outside) {
    boolean overridden =
        classes.ancestry(type).own().stream()
            .filter(supertype -> !supertype.is(AccessFlag.INTERFACE))
            .map(supertype -> supertype.methods.get(declared.signature()))
            .anyMatch(method -> method != null && method.isVirtual());
    if (overridden
        || type.is(AccessFlag.INTERFACE)
        || Checker.isHashOrText(declared.name, declared.type)) {
      return;
    }
    boolean ownDefault = hasOwnDefault(type, declared.signature());
    boolean inheritsCode =
        classes.ancestry(type).platform().stream()
            .flatMap(supertype -> Platform.methods(supertype, declared.name, declared.type))
            .filter(method -> !ownDefault || !method.getDeclaringClass().isInterface())
            .anyMatch(method -> !method.accessFlags().contains(AccessFlag.ABSTRACT));
    Rule rule = AllowList.forMethod(outside, declared.name, declared.type);
    if (inheritsCode && (rule.advice() != null || !rule.leavesCallUnchanged())) {
      complaints.add(
          type.displayName()
              + " inherits "
              + Checker.describe(Platform.describe(outside), declared.name, declared.type)
              + " as a method of "
              + declared.owner.displayName()
              + ": override it, or rename the interface's method");
    }
  }

  /** Whether one of the job's interfaces has a default that none below it declares again. */
  private boolean hasOwnDefault(JobClass type, String signature) {
    List<JobClass.Method> declared =
        classes.ancestry(type).own().stream()
            .filter(supertype -> supertype.is(AccessFlag.INTERFACE))
            .map(supertype -> supertype.methods.get(signature))
            .filter(method -> method != null && method.isVirtual())
            .toList();
    return declared.stream()
        .filter(method -> !method.is(AccessFlag.ABSTRACT))
        .anyMatch(method ->
            declared.stream()
                .allMatch(
                    other -> other == method || !classes.isSubtype(other.owner, method.owner)));
  }

  private boolean isCalledByReflection(JobClass.Method method) {
    JobClass owner = method.owner;
    if (classes.isEnum(owner)) {
      return method.name.equals("values");
    }
    boolean isAccessor =
        method.type.parameterCount() == 0
            && owner.fields.containsKey(
                method.name + ":" + method.type.returnType().descriptorString());
    return (owner.isRecord() && isAccessor)
        || (method.name.equals("<init>")
            && (owner.isRecord() || owner.name.equals(classes.mainClass())));
  }

  /** Reflection on a class, or decoding a value of it, needs the classes that these name. */
  private void visitAttribute(JobClass type, ClassElement element) {
    switch (element) {
      case NestHostAttribute nest -> mention(nest.nestHost().asInternalName());
      case EnclosingMethodAttribute outer -> mention(outer.enclosingClass().asInternalName());
      case PermittedSubclassesAttribute sealed ->
          sealed.permittedSubclasses().forEach(entry -> mention(entry.asInternalName()));
      case InnerClassesAttribute inner ->
          inner.classes().stream()
              .filter(info -> info.innerClass().name().equalsString(type.name))
              .forEach(
                  info -> info.outerClass().ifPresent(outer -> mention(outer.asInternalName())));
      case RecordAttribute record -> record.components().forEach(this::mentionGenerics);
      case MethodModel method when method.methodName().equalsString("<init>") ->
          mentionGenerics(method);
      default -> {}
    }
  }

  private void mentionGenerics(AttributedElement element) {
    element.findAttribute(Attributes.signature()).stream()
        .flatMap(generic -> CLASS_IN_SIGNATURE.matcher(generic.signature().stringValue()).results())
        .forEach(name -> mention(name.group()));
  }

  private void visit(JobClass.Method method) {
    mention(method.type.returnType());
    method.type.parameterList().forEach(this::mention);
    int line = 0;
    for (int at = 0; at < method.code().size(); at++) {
      CodeElement element = method.code().get(at);
      if (element instanceof LineNumber number) {
        line = number.line();
      } else if (element instanceof ExceptionCatch handler) {
        handler.catchType().ifPresent(type -> mention(type.asInternalName()));
      } else if (element instanceof Instruction instruction) {
        visit(method, line, at, instruction);
      }
    }
  }

  private static boolean holdsAnAddedType(ClassDesc type) {
    return type.isArray()
        ? holdsAnAddedType(type.componentType())
        : !type.isPrimitive() && HashTables.mayBeAdded(Platform.find(Platform.internalName(type)));
  }

  private void visit(JobClass.Method method, int line, int at, Instruction instruction) {
    Checker.Use use = checker.check(instruction);
    if (use instanceof Checker.Forbidden(String why)) {
      complain(method, line, why);
    } else if (use instanceof Checker.Harmless(ClassDesc type) && type != null) {
      mention(type);
      // A class's literal may go to Array.newInstance.
      makesArraysOfAddedTypes |=
          !(instruction instanceof NewObjectInstruction
                  || instruction instanceof TypeCheckInstruction)
              && holdsAnAddedType(type);
      if (instruction instanceof ConstantInstruction && type.isClassOrInterface()) {
        literals.add(Platform.internalName(type));
      }
    } else if (instruction instanceof InvokeInstruction call) {
      reflects |= use instanceof Checker.Call jdk && jdk.owner() == Constructor.class;
      if (use instanceof Checker.Call jdk && jdk.rule().has("seeded")) {
        complain(method, line, "makes a " + jdk.owner().getName() + ": " + Checker.GIVE_A_SEED);
      }
      makesArraysOfAddedTypes |=
          use instanceof Checker.Call jdk
              && jdk.owner() == Array.class
              && classes.isAuthors(method.owner.name);
      readsResults |=
          call.name().equalsString("result")
              && call.owner().name().equalsString("quarry/api/Inputs");
      usesEnumSets |= use instanceof Checker.Call jdk && jdk.owner() == EnumSet.class;
      mention(call.owner().asSymbol());
      mention(call.typeSymbol().returnType());
      call.typeSymbol().parameterList().forEach(this::mention);
      if (use instanceof Checker.OwnCall(JobClass.Method callee)) {
        reach(callee);
        if (ReviewedLibraries.leaksCache(callee)) {
          complain(
              method,
              line,
              "calls "
                  + callee.name
                  + ", which hands out a table that all of the library's users share: work those values out yourself");
        }
      }
      String signature = call.name().stringValue() + call.type().stringValue();
      if (call.opcode() != Opcode.INVOKESTATIC && calledVirtually.add(signature)) {
        notYetCalled.getOrDefault(signature, List.of()).forEach(this::reach);
      }
    } else if (use instanceof Checker.OwnField(JobClass.Field field)) {
      mention(((FieldInstruction) instruction).owner().asInternalName());
      if (instruction.opcode() == Opcode.PUTFIELD
          && !field.is(AccessFlag.FINAL)
          && !method.operands().writesOwnFieldInConstructor(at)) {
        writtenFields.add(field.id());
      }
    } else if (instruction.opcode() == Opcode.PUTFIELD
        && !method.operands().writesOwnFieldInConstructor(at)) {
      // The only field of the JDK's that a job may write is the modCount of its own list.
      modCountOwners.add(((FieldInstruction) instruction).owner().asInternalName());
    }
  }

  private void complain(JobClass.Method method, int line, String why) {
    if (classes.isAuthors(method.owner.name)) {
      complaints.add(method.owner.place(method, line) + " " + why);
    }
  }

  private void reach(JobClass.Method method) {
    if (classes.problemWith(method.type) == null && reached.add(method)) {
      newMethods.add(method);
    }
  }

  private void mention(ClassDesc type) {
    if (type.isArray()) {
      mention(type.componentType());
    } else if (!type.isPrimitive()) {
      mention(Platform.internalName(type));
    }
  }

  private void mention(String name) {
    JobClass type = present.containsKey(name) ? null : classes.find(name);
    if (type != null) {
      present.put(name, type);
      newClasses.add(type);
      if (present.size() > MAX_CLASSES) {
        throw new IllegalArgumentException("it uses more than " + MAX_CLASSES + " classes");
      }
    }
  }
}
