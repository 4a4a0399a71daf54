package quarry.runtime.sandbox;

import java.lang.reflect.Executable;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import java.util.stream.Collector;
import quarry.runtime.sandbox.Aliases.Cell;
import quarry.runtime.sandbox.Aliases.Part;
import quarry.runtime.sandbox.Aliases.Thing;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.support.Platform;

/**
 * How objects flow through one call between a job and the JDK or the API. The method's generic
 * types tell: it can give only such a {@code T} as it was given.
 */
final class GenericFlow {
  /** What these give is no view of an operand. */
  private static final Pattern COPIES = Pattern.compile("copyOf.*|to[A-Z].*|of|get|complementOf");

  /** These give what they get under another type. */
  private static final Pattern CASTS = Pattern.compile("toArray|copyOf.*|cast|fill");

  /** The objects of one type variable: those that the call brings in, and all. */
  private record Variable(Cell brought, Cell all) {}

  private final GivenWrites job;
  private final Aliases aliases;
  private final Executable method;
  private final Cell receiver;
  private final Cell shown;
  private final boolean casts;
  private final Map<Type, Variable> variables = new HashMap<>();

  GenericFlow(GivenWrites job, Executable method, Cell receiver) {
    this.job = job;
    this.method = method;
    this.receiver = receiver;
    aliases = job.aliases;
    shown = aliases.cell();
    casts = CASTS.matcher(method.getName()).matches() && method.getDeclaringClass() != Map.class;
  }

  /** The job calls the method. {@code isWritten} tells which arguments it changes. */
  void call(List<Cell> arguments, IntPredicate isWritten, Cell result) {
    Class<?> owner = method.getDeclaringClass();
    if (casts && owner.getTypeParameters().length > 0) {
      receiver.load(Part.ELEMENTS).flowTo(variable(Object.class).all);
    }
    mayShow(owner, receiver);
    Type[] types = method.getGenericParameterTypes();
    for (int i = 0; i < types.length; i++) {
      take(types[i], arguments.get(i), isWritten.test(i));
      mayShow(method.getParameterTypes()[i], arguments.get(i));
    }
    if (method instanceof Method it) {
      if (it.getReturnType() == BaseStream.class) {
        receiver.flowTo(result);
      } else {
        give(it.getGenericReturnType(), result);
      }
    }
  }

  /** The method is called, and the job implements it. */
  void callBack(List<Cell> parameters, Cell result) {
    Type[] types = method.getGenericParameterTypes();
    for (int i = 0; i < types.length; i++) {
      if (types[i] instanceof Class<?> plain
          ? !plain.isPrimitive()
          : method.getDeclaringClass() == Comparable.class) {
        parameters.get(i).add(job.given(Source.ANYTHING));
      } else {
        give(types[i], parameters.get(i));
      }
    }
    take(((Method) method).getGenericReturnType(), result, false);
  }

  private void mayShow(Class<?> type, Cell operand) {
    if (!COPIES.matcher(method.getName()).matches()
        && type != Object.class
        && !isCode(type)
        && !BaseStream.class.isAssignableFrom(type)) {
      operand.flowTo(shown);
    }
  }

  /** The JDK gets these objects under this type. */
  private void take(Type type, Cell objects, boolean isWritten) {
    switch (type) {
      case ParameterizedType generic ->
          forEachSlot(generic, (key, inner) -> takeSlot(objects, key, inner, isWritten));
      case WildcardType wildcard -> take(boundOf(wildcard), objects, false);
      case GenericArrayType array ->
          takeSlot(objects, Part.ELEMENTS, array.getGenericComponentType(), isWritten);
      case Class<?> plain when casts && plain == Object[].class ->
          takeSlot(objects, Part.ELEMENTS, Object.class, isWritten);
      case Class<?> plain when !casts || plain != Object.class -> {}
      default -> objects.flowTo(variable(type).brought);
    }
  }

  private void takeSlot(Cell objects, Object key, Type inner, boolean isWritten) {
    boolean isSink = inner instanceof WildcardType it && it.getLowerBounds().length > 0;
    if (key instanceof TypeVariable<?> parameter ? isOutput(parameter) : !isSink) {
      take(inner, objects.load(key), false);
    }
    if (key instanceof TypeVariable<?> parameter ? isInput(parameter) : isSink || isWritten) {
      fill(objects, key, inner);
    }
  }

  private void fill(Cell objects, Object key, Type inner) {
    Cell stored = aliases.cell();
    give(inner, stored);
    objects.store(key, stored);
  }

  /** The JDK gives objects of this type. */
  private void give(Type type, Cell to) {
    switch (type) {
      case ParameterizedType generic when generic.getRawType() == Class.class ->
          to.add(job.given(Source.STATIC));
      case ParameterizedType generic -> {
        Thing made = make(to);
        forEachSlot(
            generic,
            (key, inner) -> {
              if (key instanceof TypeVariable<?> parameter && isInput(parameter)) {
                take(inner, made.slot(key), false);
              } else {
                give(inner, made.slot(key));
              }
            });
      }
      case WildcardType wildcard -> give(boundOf(wildcard), to);
      case GenericArrayType array ->
          give(array.getGenericComponentType(), make(to).slot(Part.ELEMENTS));
      case Class<?> plain when !casts || plain != Object.class -> givePlain(plain, to);
      default -> variable(type).all.flowTo(to);
    }
  }

  private void givePlain(Class<?> type, Cell to) {
    if (type.isArray()) {
      give(type.getComponentType(), make(to).slot(Part.ELEMENTS));
    } else if (type == Object.class) {
      to.add(job.given(Source.ANYTHING));
    } else if (Throwable.class.isAssignableFrom(type)) {
      job.thrown.flowTo(to);
    } else if (GivenWrites.mayLeadToAChange(Platform.describe(type))) {
      var _ = make(to);
    }
  }

  private Thing make(Cell to) {
    Thing made = aliases.thing(null, null);
    shown.flowTo(made.slot(Part.SHOWN));
    to.add(made);
    return made;
  }

  private Variable variable(Type type) {
    Type name = casts ? Object.class : type;
    Variable known = variables.get(name);
    if (known != null) {
      return known;
    }
    Variable variable = new Variable(aliases.cell(), aliases.cell());
    variables.put(name, variable);
    variable.brought.flowTo(variable.all);
    if (name instanceof TypeVariable<?> it && it.getGenericDeclaration() instanceof Class) {
      for (Object key : keysOf(it)) {
        receiver.load(key).flowTo(variable.all);
        receiver.store(key, variable.brought);
      }
    } else if (name instanceof TypeVariable<?> it
        && it.getBounds()[0] instanceof ParameterizedType bound
        && bound.getRawType() != Comparable.class) {
      // As a collector fills the collection that it is given.
      forEachSlot(bound, (key, inner) -> fill(variable.all, key, inner));
    }
    return variable;
  }

  private static Type boundOf(WildcardType wildcard) {
    Type[] lower = wildcard.getLowerBounds();
    Type bound = lower.length > 0 ? lower[0] : wildcard.getUpperBounds()[0];
    return bound == Object.class ? void.class : bound;
  }

  private interface SlotAction {
    void accept(Object key, Type inner);
  }

  private static void forEachSlot(ParameterizedType type, SlotAction action) {
    TypeVariable<?>[] parameters = ((Class<?>) type.getRawType()).getTypeParameters();
    for (int i = 0; i < parameters.length; i++) {
      for (Object key : keysOf(parameters[i])) {
        action.accept(key, type.getActualTypeArguments()[i]);
      }
    }
  }

  /** A function's slots are named by the parameters of its topmost interface. */
  static List<Object> keysOf(TypeVariable<?> parameter) {
    Class<?> owner = (Class<?>) parameter.getGenericDeclaration();
    if (owner.getName().contains("Gatherer")) {
      throw new Aliases.Lost();
    } else if (!isCode(owner)) {
      return List.of(parameter.getName().equals("K") ? Part.KEYS : Part.ELEMENTS);
    }
    List<Object> keys = new ArrayList<>();
    for (Type supertype : owner.getGenericInterfaces()) {
      if (supertype instanceof ParameterizedType generic) {
        forEachSlot(
            generic,
            (key, inner) -> {
              if (inner.equals(parameter)) {
                keys.add(key);
              }
            });
      }
    }
    return keys.isEmpty() ? List.of(parameter) : keys;
  }

  static boolean isFunction(Class<?> type) {
    return type.getPackageName().equals(Supplier.class.getPackageName());
  }

  private static boolean isCode(Class<?> type) {
    return isFunction(type)
        || type == Comparator.class
        || type == Collector.class
        || (type.isInterface() && Platform.isApi(type));
  }

  private static boolean isResult(TypeVariable<?> parameter) {
    Class<?> owner = (Class<?>) parameter.getGenericDeclaration();
    return parameter.getName().equals(owner == Supplier.class || Platform.isApi(owner) ? "T" : "R");
  }

  private static boolean isInput(TypeVariable<?> parameter) {
    return !isResult(parameter);
  }

  /** A search's nodes and a game's positions go both ways. */
  private static boolean isOutput(TypeVariable<?> parameter) {
    return isResult(parameter) || List.of("N", "P").contains(parameter.getName());
  }
}
