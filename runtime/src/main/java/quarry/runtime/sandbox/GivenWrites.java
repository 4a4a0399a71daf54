package quarry.runtime.sandbox;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quarry.runtime.sandbox.Aliases.Cell;
import quarry.runtime.sandbox.Aliases.Thing;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.support.Platform;

/**
 * Follows what an object of one class holds through all the code that the object leads to, in its
 * own task or below, and finds what of it may be written to. A write to a copy does not count,
 * however the copy was made.
 */
final class GivenWrites {
  /** A method, and the last few calls that led to it. */
  private record Call(JobClass.Method method, List<Object> path) {}

  final Aliases aliases;
  final WriteSites sites;

  /** Any handler may catch any exception. */
  final Cell thrown;

  /** Its slots are the {@code PerTask} fields. */
  final Thing perTask;

  private final int pathLength;
  private final Map<Call, MethodFlow> flows = new HashMap<>();
  private final Map<Source, Thing> given = new HashMap<>();

  /** Any two given objects may be the same, so they have their fields in common. */
  private final Thing givenFields;

  private final Set<WriteTarget> targets = new HashSet<>();

  /** Calls that differ within the last {@code pathLength} are told apart. */
  GivenWrites(WriteSites sites, Aliases aliases, int pathLength) {
    this.sites = sites;
    this.aliases = aliases;
    this.pathLength = pathLength;
    thrown = aliases.cell();
    perTask = aliases.thing(null, null);
    givenFields = aliases.thing(null, null);
  }

  /** Throws {@link Aliases.Lost}. */
  Set<WriteTarget> of(JobClass type) {
    Thing self = aliases.thing(type, new Source(type.displayName(), "", 0));
    self.filler = (key, slot) -> fill(self, Source.ANYTHING, key, slot);
    Thing caller = aliases.thing(null, null);
    caller.filler = (key, slot) -> slot.add(given(sourceOfOperands(key)));
    callBack(type, self, caller, List.of(), _ -> true);
    aliases.solve();
    return Set.copyOf(targets);
  }

  static boolean mayLeadToAChange(ClassDesc type) {
    return !type.isPrimitive() && !type.equals(ConstantDescs.CD_String);
  }

  Thing given(Source source) {
    return given.computeIfAbsent(
        source,
        _ -> {
          Thing thing = aliases.thing(null, source);
          thing.filler = (key, slot) -> fill(thing, source.deeper(), key, slot);
          return thing;
        });
  }

  private void fill(Thing thing, Source parts, Object key, Cell slot) {
    if (key instanceof TypeVariable<?> parameter) {
      slot.add(given(sourceOfOperands(key)));
      var code = (Class<?>) parameter.getGenericDeclaration();
      for (JobClass type : thing.type == null ? sites.implementers(code) : List.of(thing.type)) {
        callBack(type, thing, thing, List.of(thing), code::isAssignableFrom);
      }
    } else {
      slot.add(given(parts));
    }
  }

  /** The job's own calls of its functions are all followed. */
  private static Source sourceOfOperands(Object key) {
    return key instanceof TypeVariable<?> parameter
            && GenericFlow.isFunction((Class<?>) parameter.getGenericDeclaration())
        ? Source.RELAYED
        : Source.ANYTHING;
  }

  Cell field(Thing owner, JobClass.Field field) {
    if (owner.source == null) {
      return owner.slot(field);
    } else if (owner.source.equals(Source.STATIC) || owner.source.equals(Source.RELAYED)) {
      return aliases.cell(owner);
    }
    Cell slot = givenFields.slot(field);
    String name = field.model().fieldName().stringValue();
    slot.add(given(new Source(field.owner().displayName(), name, 0)));
    return slot;
  }

  /** The JDK and the engine may call whatever they know of it. */
  Thing make(JobClass type, List<Object> path) {
    Thing made = aliases.thing(type, null);
    callBack(type, made, made, path, _ -> true);
    if (Throwable.class.isAssignableFrom(sites.reach.classes.ancestry(type).platformSuperclass())) {
      thrown.add(made);
    }
    return made;
  }

  /** The arguments come from the slots of {@code operands}, and the results go there. */
  private void callBack(
      JobClass type, Thing self, Thing operands, List<Object> path, Predicate<Class<?>> through) {
    for (JobClass.Method method : sites.calledFromOutside(type)) {
      for (Method declared : declarations(type, method)) {
        if (through.test(declared.getDeclaringClass())) {
          MethodFlow flow = flowOf(method, path);
          flow.parameters.getFirst().add(self);
          new GenericFlow(this, declared, aliases.cell(operands))
              .callBack(flow.parameters.subList(1, flow.parameters.size()), flow.result);
        }
      }
    }
  }

  private List<Method> declarations(JobClass type, JobClass.Method method) {
    return sites.reach.classes.ancestry(type).platform().stream()
        .flatMap(owner -> Platform.methods(owner, method.name, method.type))
        .filter(it -> !it.isBridge())
        .distinct()
        .toList();
  }

  /** Those of the job's methods that a virtual call may run on the object. */
  List<JobClass.Method> implementations(Thing receiver, JobClass owner, String signature) {
    if (receiver.type != null) {
      return sites.reach.classes.ancestry(receiver.type).own().contains(owner)
          ? inherited(receiver.type, signature)
          : List.of();
    }
    return receiver.filler == null
        ? List.of()
        : sites.implementers(owner).stream()
            .flatMap(type -> inherited(type, signature).stream())
            .distinct()
            .toList();
  }

  private List<JobClass.Method> inherited(JobClass type, String signature) {
    List<JobClass.Method> methods = sites.implementations(type, signature);
    Class<?> superclass = sites.reach.classes.ancestry(type).platformSuperclass();
    if (methods.isEmpty()
        && !type.is(AccessFlag.ABSTRACT)
        && WritesBelow.kindOf(superclass) != Object.class) {
      // One of the JDK's methods stands behind an interface of the job's.
      throw new Aliases.Lost();
    }
    return methods;
  }

  MethodFlow flowOf(JobClass.Method method, List<Object> path) {
    return flows.computeIfAbsent(new Call(method, path), _ -> new MethodFlow(this, method, path));
  }

  List<Object> extend(List<Object> path, Object call) {
    List<Object> longer = new ArrayList<>(path);
    longer.add(call);
    return List.copyOf(longer.subList(Math.max(0, longer.size() - pathLength), longer.size()));
  }

  void write(Cell objects, Class<?> kind) {
    objects
        .withShown()
        .forEach(thing -> {
          if (thing.source != null) {
            targets.add(new WriteTarget(thing.source, kind));
          }
        });
  }
}
