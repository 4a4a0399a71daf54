package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.api.Inputs;
import quarry.api.Step;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.WriteTracer.Place;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.JobInstance;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds what may be written to by a class's code, or by that of any task, function or other object
 * which it leads to. A quick pass over the calls finds the kinds of object. If there are any,
 * {@link GivenWrites} finds which.
 */
public final class WritesBelow {
  /** Among the kinds: a static field or an enum's is written. */
  static final Class<?> STATIC_WRITE = Class.class;

  /** Among the kinds: the code gets hold of a static object, so that a write may be aimed at it. */
  static final Class<?> STATIC_READ = Readable.class;

  /** Among the kinds: the code makes an {@code any}. */
  static final Class<?> ANY = Step.class;

  /** For one class, and for the whole job, which is then about two seconds' work. */
  private static final int MAX_STEPS = 400_000;

  private static final int MAX_STEPS_IN_ALL = 4_000_000;

  private static final Pattern CHANGES =
      Pattern.compile(
          "(add|remove|retain|clear|set|sort|replace|offer|poll|push|pop|put|merge|compute|insert"
              + "|append|delete|repeat|flip|and|xor|lazySet).*|or|reverse|.*And.*");
  private static final Pattern CHANGES_ARGUMENT =
      Pattern.compile("sort|copy|shuffle|reverse|rotate|fill|swap|addAll");

  /** These go through to the array behind a list. */
  private static final Pattern CHANGES_ELEMENTS =
      Pattern.compile("set|sort|replaceAll|copy|shuffle|reverse|rotate|fill|swap");

  private static final List<Class<?>> COLLECTIONS =
      List.of(Collection.class, Map.class, Map.Entry.class, Iterator.class);
  private static final List<Class<?>> OTHER_KINDS =
      List.of(JobInstance.class, Object[].class, BitSet.class, Appendable.class);

  private final Reach reach;

  /** By method, by the signature of a virtual call, and by the class of an object that is made. */
  private final Effects effects = new Effects();

  private final WriteTracer writes;
  private final WriteSites sites;
  private final boolean isNeeded;
  private int stepsLeft = MAX_STEPS_IN_ALL;

  /** How many calls back {@link GivenWrites} looks. A large job gets less. */
  private int pathLength = 3;

  WritesBelow(Reach reach) {
    this.reach = reach;
    writes = new WriteTracer(reach, WritesBelow::makesObject, effects);
    for (JobClass type : reach.present()) {
      effects.calls(reach, type);
      reach.classes.ancestry(type).own().stream()
          .flatMap(own -> own.methods.values().stream())
          .filter(reach::isCalledFromOutside)
          .forEach(method -> effects.calls(type, method));
    }
    List<JobClass.Method> methods = reach.methods();
    methods.forEach(this::visit);
    ArrayWrites.find(reach, methods, writes);
    sites = new WriteSites(reach, writes.all());
    writes.trace(methods);
    effects.spread();
    isNeeded = effects.of(reach).contains(ANY) && byKind(reach).findAny().isPresent();
  }

  /** Empty in a job that has no {@code any}, where nobody asks. */
  Set<WriteTarget> of(JobClass type) {
    if (!isNeeded || sites.calledFromOutside(type).isEmpty()) {
      return Set.of();
    }
    Set<WriteTarget> atMost =
        Stream.concat(byKind(type), Stream.of(WriteTarget.UNFOLLOWED))
            .collect(Collectors.toUnmodifiableSet());
    if (!reach.classes.isAuthors(type.name)) {
      return atMost;
    }
    Aliases aliases = new Aliases(Math.min(MAX_STEPS, stepsLeft));
    try {
      return new GivenWrites(sites, aliases, pathLength).of(type);
    } catch (Aliases.Lost | IllegalArgumentException tooTangled) {
      if (aliases.steps <= MAX_STEPS || pathLength == 1) {
        return atMost;
      }
    } finally {
      stepsLeft -= aliases.steps;
    }
    pathLength = 1;
    return of(type);
  }

  private Stream<WriteTarget> byKind(Object code) {
    return effects.of(code).stream()
        .filter(kind -> kind != STATIC_READ && kind != ANY)
        .map(kind -> new WriteTarget(kind == STATIC_WRITE ? Source.STATIC : Source.ANYTHING, kind));
  }

  /** Whether such code may get hold of a static object. */
  boolean readsStatics(JobClass type) {
    return effects.of(type).contains(STATIC_READ);
  }

  private static boolean makesObject(Place place) {
    Opcode opcode = place.method().values().instruction(place.at()).opcode();
    return opcode == Opcode.NEW || opcode == Opcode.ANEWARRAY || ArrayWrites.makesArray(place);
  }

  /** The kind of the objects of a class that can change. */
  public static Class<?> kindOf(Class<?> type) {
    for (Class<?> kind : OTHER_KINDS) {
      if (kind.isAssignableFrom(type)) {
        return kind;
      }
    }
    return type.isArray()
        ? type
        : COLLECTIONS.stream().anyMatch(it -> it.isAssignableFrom(type))
            ? Collection.class
            : Object.class;
  }

  private void visit(JobClass.Method method) {
    // The others count only where an object of their class is made or held.
    if (method.isVirtual() && !reach.isCalledFromOutside(method)) {
      effects.calls(method.signature(), method);
    }
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof Instruction instruction) {
        visit(new Place(method, at), instruction);
      }
    }
  }

  private void visit(Place place, Instruction instruction) {
    switch (instruction) {
      case InvokeInstruction call -> visitCall(place, call);
      case FieldInstruction access
          when reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field) ->
          visitField(place, access.opcode(), field);
      case NewObjectInstruction made -> {
        JobClass type = reach.classes.find(made.className().asInternalName());
        if (type != null) {
          effects.calls(place.method(), type);
        }
      }
      case ArrayStoreInstruction store
          when store.opcode() == Opcode.AASTORE
              && !place.method().operands().storesToNewArray(place.at()) ->
          writes.add(place, 0, Object[].class);
      default -> {}
    }
  }

  private void visitField(Place place, Opcode opcode, JobClass.Field field) {
    JobClass.Method method = place.method();
    boolean isStatic = field.isStatic() || reach.classes.isEnum(field.owner());
    if (field.isPerTask()) {
      JobClass.Method initialiser = field.owner().perTaskInitialiser();
      if (initialiser != null) {
        effects.calls(method, initialiser);
      }
    } else if (opcode == Opcode.GETSTATIC || opcode == Opcode.GETFIELD) {
      if (isStatic && mayChange(field) && !isOnlyIndexed(method, place.at())) {
        writes.blame(method, STATIC_READ);
      }
    } else if (isStatic) {
      writes.blame(method, STATIC_WRITE);
    } else if (!field.is(AccessFlag.FINAL)
        && !method.operands().writesOwnFieldInConstructor(place.at())) {
      writes.add(place, 0, JobInstance.class);
    }
  }

  private boolean mayChange(JobClass.Field field) {
    ClassDesc type = field.type();
    return !(type.isPrimitive()
        || type.equals(ConstantDescs.CD_String)
        || reach.classes.isEnum(type)
        || field.is(AccessFlag.SYNTHETIC));
  }

  /** Whether the value is a table from which the method only reads numbers. */
  private boolean isOnlyIndexed(JobClass.Method method, int origin) {
    return reach.classes.isAuthors(method.owner.name)
        && method.values().usersOf(origin).stream()
            .allMatch(use -> {
              Instruction user = method.values().instruction(use.at());
              return user.opcode() == Opcode.AALOAD
                  ? use.at() > origin && isOnlyIndexed(method, use.at())
                  : user instanceof ArrayLoadInstruction || user.opcode() == Opcode.ARRAYLENGTH;
            });
  }

  private void visitCall(Place place, InvokeInstruction call) {
    JobClass.Method method = place.method();
    if (call.opcode() != Opcode.INVOKESTATIC) {
      effects.calls(method, call.name().stringValue() + call.type().stringValue());
    }
    switch (reach.checker.check(call)) {
      case Checker.OwnCall(JobClass.Method callee) -> effects.calls(method, callee);
      case Checker.Call jdk when jdk.rule().has("writes") -> {
        int target = jdk.rule().number("writes");
        if (call.typeSymbol().parameterType(target).descriptorString().endsWith(";")) {
          writes.add(
              place, target + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1), Object[].class);
        }
      }
      case Checker.Call jdk -> visitPlatformCall(place, call, jdk.owner());
      default -> {}
    }
  }

  private void visitPlatformCall(Place place, InvokeInstruction call, Class<?> owner) {
    String name = call.name().stringValue();
    Class<?> kind = owner == Collections.class ? Collection.class : kindOf(owner);
    int supplier = call.typeSymbol().parameterList().indexOf(Platform.describe(Supplier.class));
    if (owner == Step.class && name.startsWith("any")) {
      writes.blame(place.method(), ANY);
    } else if ((name.equals("newInstance") && call.opcode() != Opcode.INVOKESTATIC)
        || (owner == Inputs.class && name.equals("result"))) {
      // These make objects of any class.
      effects.calls(place.method(), reach);
    } else if (owner == Collectors.class && supplier >= 0) {
      writes.add(place, supplier, Collection.class);
    } else if ((kind != Object.class || owner.getPackageName().endsWith(".atomic"))
        && (call.opcode() == Opcode.INVOKESTATIC ? CHANGES_ARGUMENT : CHANGES)
            .matcher(name)
            .matches()) {
      writes.add(place, 0, kind);
      if (kind == Collection.class && CHANGES_ELEMENTS.matcher(name).matches()) {
        writes.add(place, 0, Object[].class);
      }
    }
  }
}
