package quarry.runtime.sandbox;

import java.lang.classfile.Attributes;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.rewrite.StaticTypes;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Freezable;
import quarry.runtime.sandbox.support.Frozen;

/** What the codec needs to know of a job's code, to hand objects from one task to another. */
public final class Handover {
  private final List<Object> constants = new ArrayList<>();
  private final Map<String, Set<Class<?>>> written = new HashMap<>();
  private final Map<String, String> lines = new HashMap<>();

  /** The names of the classes with a field that is written after construction. */
  private final Set<String> changing = new HashSet<>();

  /** The kinds of static state that a write could be aimed at, as {@link Footprints} names them. */
  private final Set<Class<?>> staticKinds = new HashSet<>(Set.of(Class.class));

  private final boolean assumesTheWorst;
  private final boolean comparesObjects;
  private final Frozen frozen;

  /** The classes are initialised. */
  Handover(Reach reach, StaticTypes types, Frozen frozen) {
    this.frozen = frozen;
    Footprints footprints = new Footprints(reach);
    assumesTheWorst = reach.classes.assumesTheWorst();
    comparesObjects = assumesTheWorst || Comparisons.anyOfObjects(reach);
    for (JobClass type : reach.present()) {
      if (type.isRecord()) {
        written.put(type.displayName(), assumesTheWorst ? ArrayWrites.ALL : footprints.of(type));
      }
      if (reach.classes.ancestry(type).own().stream()
          .flatMap(own -> own.instanceFields().stream())
          .anyMatch(it -> reach.isWrittenAfterConstruction(it.id()))) {
        changing.add(type.displayName());
      }
      type.methods.values().stream().filter(reach::isReached).forEach(this::read);
    }
    frozen.objects().stream()
        .filter(object -> !object.getClass().isArray() || types.guards(object.getClass()))
        .forEach(constants::add);
    for (Object constant : constants) {
      if (ArrayWrites.ALL.contains(constant.getClass())) {
        staticKinds.add(constant.getClass());
      } else if (constant instanceof Object[]
          || constant instanceof Freezable
          || constant instanceof EnumSet
          || changesFieldsOf(constant.getClass())) {
        staticKinds.add(Object.class);
      }
    }
  }

  private void read(JobClass.Method method) {
    String file =
        method
            .owner
            .model
            .findAttribute(Attributes.sourceFile())
            .map(source -> source.sourceFile().stringValue() + ":")
            .orElse("line ");
    int line = 0;
    for (Object element : method.code()) {
      if (element instanceof LineNumber number) {
        line = number.line();
        if (method.name.equals("<init>")) {
          lines.putIfAbsent(method.owner.displayName(), file + line);
        }
      } else if (element instanceof InvokeInstruction call
          && line > 0
          && call.owner().asInternalName().contains(AddedNames.LAMBDA)) {
        lines.putIfAbsent(call.owner().asInternalName().replace('/', '.'), file + line);
      } else if (element instanceof ConstantInstruction.LoadConstantInstruction load
          && load.constantEntry() instanceof StringEntry text) {
        constants.add(text.stringValue().intern());
      }
    }
  }

  /**
   * The string literals and the frozen objects, in the same order on every peer. A liar can hand a
   * task any of them, so an array is left out if no task can get hold of it, and stores of its kind
   * are therefore unguarded.
   */
  public List<Object> frozenObjects() {
    return constants;
  }

  /** See {@link Frozen#fieldOf}. */
  public String fieldOf(Object constant) {
    return frozen.fieldOf(constant);
  }

  /** Whether the job's code may write to a field of this class, once it is made. */
  public boolean changesFieldsOf(Class<?> type) {
    return changing.contains(type.getName());
  }

  /** Whether the job's code may ask if two records, strings or the like are the same one. */
  public boolean comparesObjects() {
    return comparesObjects;
  }

  /**
   * The classes of primitive array that a task, continuation or maker of this class may write to,
   * other than arrays that it has just made. It needs no copy of the rest. {@link Footprints} adds
   * two other kinds.
   */
  public Set<Class<?>> arraysWrittenBy(Class<?> record) {
    return Objects.requireNonNull(written.get(record.getName()));
  }

  /** Whether a task, continuation or maker of this class may try to change static state. */
  public boolean mayChangeStatics(Class<?> record) {
    return assumesTheWorst || !Collections.disjoint(arraysWrittenBy(record), staticKinds);
  }

  /** Where a record or a lambda stands, like {@code Job.java:12}. */
  public String lineOf(Class<?> record) {
    return lines.getOrDefault(record.getName(), "an unknown line");
  }
}
