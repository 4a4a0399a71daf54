package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds a job's own generators by what their code does. To {@linkplain Updates scramble} a number
 * is to draw from it, and to assign such a number is to seed it.
 */
public final class GeneratorCode {
  public static final Set<ClassDesc> OF_THE_JDK =
      Set.of(
          Platform.describe(Random.class),
          Platform.describe(SplittableRandom.class),
          Platform.describe(RandomGenerator.class));

  public enum Deed {
    DRAW,
    SEED
  }

  /**
   * One method's deeds.
   *
   * @param atStores by the instruction that stores to a field
   * @param atOrigins by the origin of the array or atomic: a parameter, or what loads it
   */
  public record Deeds(Map<Integer, Deed> atStores, Map<Integer, Deed> atOrigins) {}

  /** Whether anything is marked, other than the reviewed caches. */
  public final boolean hasMarks;

  private final Reach reach;
  private final Map<JobClass.Method, Updates> updates = new HashMap<>();
  private final Map<JobClass.Method, Updates.Effect> effects = new HashMap<>();

  /** The fields that are scrambled, or whose contents are. */
  private final Set<JobClass.Field> states = new HashSet<>();

  /** The types of the arrays and atomics that are scrambled where their field is not known. */
  private final Set<ClassDesc> looseStates = new HashSet<>();

  /** The classes that are generators or hold one, and their supertypes. */
  private final Set<ClassDesc> holders = new HashSet<>(OF_THE_JDK);

  GeneratorCode(Reach reach) {
    this.reach = reach;
    hasMarks =
        reach.present().stream()
            .anyMatch(type ->
                type.isMarkedByTheJob()
                    || type.perTask.statics().stream().anyMatch(GeneratorCode::isMarked));
    for (JobClass type : reach.present()) {
      // Without marks, this only words a refusal.
      if (hasMarks || !type.instanceFields().isEmpty()) {
        type.methods.values().stream()
            .filter(it -> reach.isReached(it) && has(it, Updates::stores))
            .filter(it -> hasMarks || has(it, GeneratorCode::isMixing))
            .forEach(this::findStates);
      }
    }
    for (int known = 0; hasMarks && known < holders.size(); ) {
      known = holders.size();
      reach.present().stream()
          .filter(type -> fieldsOf(type).anyMatch(this::mayHoldOne))
          .flatMap(type -> reach.classes.ancestry(type).own().stream())
          .forEach(type -> holders.add(type.type()));
    }
    reach.present().stream()
        .filter(type -> hasMarks && GeneratorNames.areIn(type, reach.classes))
        .forEach(type -> holders.add(type.type()));
  }

  public static boolean isMarked(JobClass.Field field) {
    return field.isPerTask() && !ReviewedLibraries.isPerTask(field.id());
  }

  public boolean isGenerator(JobClass type) {
    return fieldsOf(type).anyMatch(states::contains);
  }

  public boolean mayHoldOne(JobClass.Field field) {
    return holders.contains(field.type()) || states.contains(field);
  }

  public Deeds deedsOf(JobClass.Method method) {
    Deeds deeds = new Deeds(new HashMap<>(), new HashMap<>());
    if ((!states.isEmpty() || !looseStates.isEmpty()) && has(method, Updates::stores)) {
      drawsOf(method).forEach(store -> add(method, store, Deed.DRAW, deeds));
      Updates own = updatesOf(method);
      own.assignments.stream()
          .filter(store -> !own.isDefault(store))
          .forEach(store -> add(method, store, Deed.SEED, deeds));
    }
    return deeds;
  }

  private void findStates(JobClass.Method method) {
    for (Updates.Store store : drawsOf(method)) {
      if (store.place().source() instanceof JobClass.Field field) {
        states.add(field);
      } else {
        store.holder().stream()
            .map(method::castTypeOf)
            .filter(Updates::holdsNumbers)
            .forEach(looseStates::add);
      }
    }
  }

  /**
   * A generator may scramble a whole buffer at a time. It then draws by moving an index, in a
   * method that also fills the buffer again and resets that index.
   */
  private List<Updates.Store> drawsOf(JobClass.Method method) {
    Updates own = updatesOf(method);
    List<Updates.Store> draws = new ArrayList<>(own.scrambles);
    for (Updates.Store count : own.counts) {
      if (own.isIndex(count)
          && own.assignments.stream().anyMatch(it -> it.place().equals(count.place()))
          && refills(method, new HashSet<>())) {
        draws.add(count);
      }
    }
    return draws;
  }

  /** Whether it scrambles, or a method of its class that it leads to does. */
  private boolean refills(JobClass.Method method, Set<JobClass.Method> seen) {
    return seen.add(method)
        && ((has(method, Updates::stores) && !updatesOf(method).scrambles.isEmpty())
            || has(
                method,
                it ->
                    it instanceof InvokeInstruction
                        && reach.checker.check(it)
                            instanceof Checker.OwnCall(JobClass.Method callee)
                        && callee.owner == method.owner
                        && refills(callee, seen)));
  }

  private void add(JobClass.Method method, Updates.Store store, Deed deed, Deeds deeds) {
    if (!store.place().isContents() && states.contains(store.place().source())) {
      deeds.atStores.put(store.at(), deed);
    }
    store.holder().stream()
        .filter(origin -> isState(method, origin))
        .forEach(origin -> deeds.atOrigins.put(origin, deed));
  }

  /** An array that is new has no origin of interest. */
  private boolean isState(JobClass.Method method, int origin) {
    return looseStates.contains(method.castTypeOf(origin))
        || (origin < 0
            && Updates.holdsNumbers(method.typeOf(origin))
            && isStateType(method, origin))
        || (origin >= 0
            && method.code().get(origin) instanceof FieldInstruction access
            && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
            && states.contains(field));
  }

  private boolean isStateType(JobClass.Method method, int parameter) {
    return states.stream().anyMatch(field -> field.type().equals(method.typeOf(parameter)));
  }

  private Updates updatesOf(JobClass.Method method) {
    return updates.computeIfAbsent(
        method, _ -> new Updates(method, reach.checker, this::effectOf).sorted());
  }

  /** It looks one call deep, so the answer does not depend on who asks first. */
  private Updates.Effect effectOf(JobClass.Method method) {
    return effects.computeIfAbsent(
        method,
        _ ->
            has(method, GeneratorCode::isMixing)
                ? new Updates(method, reach.checker, _ -> Updates.Effect.NEITHER).effect()
                : Updates.Effect.NEITHER);
  }

  private Stream<JobClass.Field> fieldsOf(JobClass type) {
    return reach.classes.ancestry(type).own().stream().flatMap(it -> it.instanceFields().stream());
  }

  private static boolean isMixing(Instruction instruction) {
    return Set.of(Opcode.IXOR, Opcode.LXOR, Opcode.IMUL, Opcode.LMUL)
        .contains(instruction.opcode());
  }

  private static boolean has(JobClass.Method method, Predicate<Instruction> test) {
    return method.code().stream().anyMatch(it -> it instanceof Instruction one && test.test(one));
  }
}
