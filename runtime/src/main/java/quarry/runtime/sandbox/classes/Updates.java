package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Platform;

/**
 * How one method changes the numbers that it keeps in fields, arrays and atomics. It <i>assigns</i>
 * a number if it does not use the old one. It <i>scrambles</i> it if it works the new one out from
 * the old alone, and not just by counting or doubling. See journal/generators-without-names.md.
 */
final class Updates {
  /** A table may grow by such a factor. */
  private static final double MAX_GROWTH = 4;

  /** No count or unit has a constant this large, and nearly every hash function does. */
  private static final double LEAST_MIXER = 1 << 30;

  private static final Set<ClassDesc> ATOMICS =
      Set.of(Platform.describe(AtomicInteger.class), Platform.describe(AtomicLong.class));
  private static final Pattern ROTATES = Pattern.compile("java/lang/(Long|Integer)\\.rotate.*");
  private static final ClassDesc BIG = Platform.describe(BigInteger.class);

  /**
   * A field, or the elements of the array or atomic that comes from a field or from some origins.
   */
  record Place(Object source, boolean isContents) {}

  /**
   * @param holder the origins of the array or atomic, and none for a field
   * @param slice all that the value is worked out from, in this method
   */
  record Store(int at, Place place, Set<Integer> holder, Set<Integer> slice) {}

  /** What a method's result is of its arguments. */
  enum Effect {
    MIXES,

    /** It multiplies one by a large odd number, as no rounding of a size does. */
    STEPS,
    NEITHER
  }

  final List<Store> assignments = new ArrayList<>();
  final List<Store> scrambles = new ArrayList<>();

  /** All its other stores. */
  final List<Store> counts = new ArrayList<>();

  private final JobClass.Method method;
  private final Checker checker;
  private final Function<JobClass.Method, Effect> effects;
  private final DataFlow values;
  private final List<Integer> instructions = new ArrayList<>();

  /** For each place that it stores to, those that the new values are worked out from. */
  private final Map<Place, Set<Place>> sources = new HashMap<>();

  /** The places whose new values the method works out from their old ones. */
  private final Set<Place> updated = new HashSet<>();

  Updates(JobClass.Method method, Checker checker, Function<JobClass.Method, Effect> effects) {
    this.method = method;
    this.checker = checker;
    this.effects = effects;
    values = method.values();
    for (int at = 0; at < method.code().size(); at++) {
      if (!values.operandsOf(at).isEmpty()) {
        instructions.add(at);
      }
    }
  }

  /** Whether the instruction may change such a number. */
  static boolean stores(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction field ->
          (field.opcode() == Opcode.PUTFIELD || field.opcode() == Opcode.PUTSTATIC)
              && isNumber(field.typeSymbol());
      case ArrayStoreInstruction store -> store.typeKind() != TypeKind.REFERENCE;
      case InvokeInstruction call ->
          isOnAtomic(call) && call.name().stringValue().matches(".*([sS]et|And).*");
      default -> false;
    };
  }

  /** Whether an object of that type holds numbers as an array does. */
  static boolean holdsNumbers(ClassDesc type) {
    return type.isArray() ? type.componentType().isPrimitive() : ATOMICS.contains(type);
  }

  /** Fills the three lists. */
  Updates sorted() {
    List<Store> stores = new ArrayList<>();
    instructions.stream()
        .filter(at -> stores(values.instruction(at)))
        .forEach(at -> add(at, stores));
    for (Store store : stores) {
      sources.computeIfAbsent(store.place, _ -> new HashSet<>()).addAll(placesIn(store.slice));
    }
    sources.keySet().stream().filter(it -> allSourcesOf(it).contains(it)).forEach(updated::add);
    for (Store store : stores) {
      if (!readsOld(store.slice, store.place)) {
        assignments.add(store);
      } else if (store.slice.stream().noneMatch(this::isInput) && scrambles(store)) {
        scrambles.add(store);
      } else {
        counts.add(store);
      }
    }
    return this;
  }

  /** Whether the store is to an object's field, by which the method picks an array's element. */
  boolean isIndex(Store store) {
    return values.instruction(store.at).opcode() == Opcode.PUTFIELD
        && instructions.stream()
            .filter(at -> values.instruction(at) instanceof ArrayLoadInstruction)
            .anyMatch(at -> placesIn(values.operandsOf(at).get(1)).contains(store.place));
  }

  Effect effect() {
    Predicate<Set<Integer>> isGiven = it -> sliceOf(it).stream().anyMatch(origin -> origin < 0);
    List<Integer> result =
        instructions.stream()
            .filter(at -> values.instruction(at) instanceof ReturnInstruction)
            .flatMap(at -> sliceOf(values.operandsOf(at).getFirst()).stream())
            .filter(at -> at >= 0)
            .toList();
    if (result.stream().anyMatch(at -> mixes(at, isGiven))) {
      return Effect.MIXES;
    }
    return result.stream()
            .filter(
                at -> Set.of(Opcode.IMUL, Opcode.LMUL).contains(values.instruction(at).opcode()))
            .map(values::operandsOf)
            .filter(factors -> factors.stream().anyMatch(isGiven))
            .flatMap(List::stream)
            .anyMatch(it -> constantIn(it) > MAX_GROWTH && constantIn(it) % 2 == 1)
        ? Effect.STEPS
        : Effect.NEITHER;
  }

  private void add(int at, List<Store> stores) {
    List<Set<Integer>> operands = values.operandsOf(at);
    Place place = placeOf(at);
    if (place != null) {
      // An atomic's own update reads it, and is the operation too.
      Set<Integer> value = readsAndWrites(at) ? Set.of(at) : operands.getLast();
      stores.add(
          new Store(at, place, place.isContents ? operands.getFirst() : Set.of(), sliceOf(value)));
    }
  }

  /** Whether it gives a field a constant just after a test of it, as {@code if (x == 0) x = 1}. */
  boolean isDefault(Store store) {
    if (values.instruction(store.at).opcode() != Opcode.PUTFIELD
        || constantIn(values.operandsOf(store.at).getLast()) == 0) {
      return false;
    }
    return values.flow.jumpersTo(values.flow.following(store.at)).stream()
        .filter(at -> at < store.at)
        .flatMap(at -> values.operandsOf(at).stream())
        .anyMatch(tested -> placesIn(sliceOf(tested)).contains(store.place));
  }

  private boolean scrambles(Store store) {
    Predicate<Set<Integer>> isOld = origins -> readsOld(sliceOf(origins), store.place);
    for (int at : store.slice) {
      if (at >= 0 && (mixes(at, isOld) || steps(at, store))) {
        return true;
      }
    }
    // A count that is scrambled on its way out serves as well.
    return !(values.instruction(store.at) instanceof ArrayStoreInstruction)
        && instructions.stream().anyMatch(at -> mixes(at, isOld) && !hasInput(at));
  }

  /** Whether it is one of the operations of a hash function, on an old value. */
  private boolean mixes(int at, Predicate<Set<Integer>> isOld) {
    List<Set<Integer>> operands = values.operandsOf(at);
    if (operands.isEmpty()) {
      return false;
    }
    Instruction instruction = values.instruction(at);
    boolean mixes =
        switch (instruction.opcode()) {
          case IXOR, LXOR -> operands.stream().allMatch(it -> isOld.test(it) || isOfState(it));
          case IMUL, LMUL -> operands.stream().anyMatch(it -> constantIn(it) >= LEAST_MIXER);
          default ->
              instruction instanceof InvokeInstruction call
                  && (checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
                      ? effects.apply(callee) == Effect.MIXES
                      : ROTATES
                          .matcher(call.owner().asInternalName() + "." + call.name())
                          .matches());
        };
    return mixes && operands.stream().anyMatch(isOld);
  }

  /** Whether it takes the very number that is stored further than a count or a doubling would. */
  private boolean steps(int at, Store store) {
    List<Set<Integer>> operands = values.operandsOf(at);
    List<Set<Integer>> others = operands.stream().filter(it -> !readsOwn(it, store)).toList();
    boolean usesOwn = others.size() < operands.size();
    return switch (values.instruction(at).opcode()) {
      case IADD, LADD, ISUB, LSUB ->
          usesOwn
              && others.stream()
                  .anyMatch(it -> constantIn(it) >= LEAST_MIXER || isLagged(it, store));
      case IMUL, LMUL, FMUL, DMUL -> usesOwn && others.stream().allMatch(this::isLargeFactor);
      default ->
          values.instruction(at) instanceof InvokeInstruction call
              && (readsAndWrites(at) ? isLargeUpdate(operands) : usesOwn && multiplies(call));
    };
  }

  private boolean multiplies(InvokeInstruction call) {
    return checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
        ? effects.apply(callee) == Effect.STEPS
        : call.owner().asSymbol().equals(BIG)
            && call.name().stringValue().matches("multiply|modPow");
  }

  /** Whether it is another element of a ring whose index the method keeps, and no loop gives. */
  private boolean isLagged(Set<Integer> origins, Store store) {
    if (!(values.instruction(store.at) instanceof ArrayStoreInstruction)) {
      return false;
    }
    Set<Integer> index = values.operandsOf(store.at).get(1);
    return placesIn(sliceOf(origins)).contains(store.place)
        && !Collections.disjoint(sources.keySet(), placesIn(sliceOf(index)));
  }

  private boolean isLargeFactor(Set<Integer> origins) {
    return constantIn(origins) > MAX_GROWTH
        || origins.stream()
            .map(this::fieldAt)
            .allMatch(it -> it != null && it.is(AccessFlag.FINAL) && isWhole(it.type()));
  }

  /** An atomic adds a large constant, or applies a function that captures nothing. */
  private boolean isLargeUpdate(List<Set<Integer>> operands) {
    Set<Integer> given = operands.getLast();
    return operands.size() == 2
        && (constantIn(given) >= LEAST_MIXER
            || given.stream().allMatch(it -> it >= 0 && isBareFunction(it)));
  }

  private boolean isBareFunction(int origin) {
    return values.instruction(origin) instanceof InvokeInstruction call
        && values.operandsOf(origin).isEmpty()
        && !call.typeSymbol().returnType().isPrimitive();
  }

  /** Whether the value depends on the field or the element that the store replaces. */
  private boolean readsOwn(Set<Integer> origins, Store store) {
    return sliceOf(origins).stream()
        .filter(at -> at >= 0 && store.place.equals(placeOf(at)))
        .anyMatch(at ->
            !(values.instruction(at) instanceof ArrayLoadInstruction)
                || sourceOf(values.operandsOf(at).get(1))
                    .equals(sourceOf(values.operandsOf(store.at).get(1))));
  }

  /** Whether it reads that place, or one that the method works out from it. */
  private boolean readsOld(Set<Integer> slice, Place place) {
    return placesIn(slice).stream()
        .anyMatch(read -> read.equals(place) || allSourcesOf(read).contains(place));
  }

  private Set<Place> allSourcesOf(Place place) {
    Set<Place> all = new HashSet<>();
    for (Deque<Place> open = new ArrayDeque<>(List.of(place)); !open.isEmpty(); ) {
      sources.getOrDefault(open.pop(), Set.of()).stream().filter(all::add).forEach(open::add);
    }
    return all;
  }

  private Set<Place> placesIn(Set<Integer> slice) {
    return slice.stream()
        .flatMap(at -> Stream.ofNullable(at < 0 ? null : placeOf(at)))
        .collect(Collectors.toSet());
  }

  private boolean isOfState(Set<Integer> origins) {
    return !Collections.disjoint(updated, placesIn(sliceOf(origins)));
  }

  private boolean hasInput(int at) {
    return sliceOf(Set.of(at)).stream().anyMatch(this::isInput);
  }

  /** Whether it is data from elsewhere: an argument, a loop's count or a variable's element. */
  private boolean isInput(int origin) {
    if (origin < 0) {
      return isNumber(method.typeOf(origin));
    }
    return switch (values.instruction(origin)) {
      case IncrementInstruction _ -> sliceOf(values.operandsOf(origin).getFirst()).contains(origin);
      case ArrayLoadInstruction _ ->
          !updated.contains(placeOf(origin))
              && !(sourceOf(values.operandsOf(origin).getFirst()) instanceof JobClass.Field table
                  && table.isStatic()
                  && !table.isPerTask());
      case InvokeInstruction call ->
          call.opcode() != Opcode.INVOKESTATIC
              && !isOnAtomic(call)
              && !call.owner().asSymbol().equals(BIG)
              && call.typeSymbol().parameterCount() == 0;
      default -> false;
    };
  }

  /** The origins, and all that went into them. It ends at what is loaded. */
  private Set<Integer> sliceOf(Collection<Integer> origins) {
    Set<Integer> slice = new HashSet<>(origins);
    for (Deque<Integer> open = new ArrayDeque<>(origins); !open.isEmpty(); ) {
      int at = open.pop();
      Instruction instruction = at < 0 ? null : values.instruction(at);
      if (instruction instanceof OperatorInstruction
          || instruction instanceof ConvertInstruction
          || instruction instanceof IncrementInstruction
          || instruction instanceof InvokeInstruction) {
        values.operandsOf(at).stream().flatMap(Set::stream).filter(slice::add).forEach(open::add);
      }
    }
    return slice;
  }

  /** What the instruction loads from or stores to, if anything. */
  private @Nullable Place placeOf(int at) {
    Instruction instruction = values.instruction(at);
    if (instruction instanceof ArrayLoadInstruction
        || instruction instanceof ArrayStoreInstruction
        || (instruction instanceof InvokeInstruction call && isOnAtomic(call))) {
      return new Place(sourceOf(values.operandsOf(at).getFirst()), true);
    }
    JobClass.Field field = fieldAt(at);
    return field == null ? null : new Place(field, false);
  }

  /** The same for two loads of one field, and for two equal constants. */
  private Object sourceOf(Set<Integer> origins) {
    Set<Object> sources = origins.stream().map(this::sourceOf).collect(Collectors.toSet());
    return sources.size() == 1 ? sources.iterator().next() : sources;
  }

  private Object sourceOf(int origin) {
    JobClass.Field field = fieldAt(origin);
    if (field != null) {
      return field;
    }
    return origin >= 0 && values.instruction(origin) instanceof ConstantInstruction constant
        ? Collections.singletonList(constant.constantValue())
        : origin;
  }

  JobClass.@Nullable Field fieldAt(int at) {
    return at >= 0
            && values.instruction(at) instanceof FieldInstruction access
            && checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
        ? field
        : null;
  }

  /** Its size, or 0 if it is no constant. */
  private double constantIn(Set<Integer> origins) {
    return sourceOf(origins) instanceof List<?> one && one.getFirst() instanceof Number number
        ? Math.abs(number.doubleValue())
        : 0;
  }

  private boolean readsAndWrites(int at) {
    return values.instruction(at) instanceof InvokeInstruction call
        && isOnAtomic(call)
        && call.name().stringValue().matches("getAnd(?!Set).*|.*AndGet");
  }

  private static boolean isOnAtomic(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKEVIRTUAL && ATOMICS.contains(call.owner().asSymbol());
  }

  private static boolean isWhole(ClassDesc type) {
    return type.descriptorString().matches("[IJ]");
  }

  private static boolean isNumber(ClassDesc type) {
    return type.isPrimitive() || Conversions.isBox(type) || type.equals(BIG);
  }
}
