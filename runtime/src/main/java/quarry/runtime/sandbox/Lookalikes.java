package quarry.runtime.sandbox;

import java.io.Serializable;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where an author's code could tell an object from what travels in its place: a collection of
 * another class, or a checked task's copy of a constant. That includes all code but that of the
 * {@link TrustedLibraries}.
 */
public final class Lookalikes {
  /** The methods whose answers the stand-in works out from the elements. */
  private static final Pattern DERIVED =
      Pattern.compile(
          "(contains(All|Key|Value)?|getOrDefault|(lastI|i)ndexOf|equals|hashCode|toString|keySet"
              + "|values|(parallelS|s)tream|spliterator|forEach|toArray|subList|reversed|getFirst"
              + "|getLast)\\(.*|get\\(Ljava/lang/Object;.*");

  /**
   * The number of the question that {@code getClass} asks. Those after it are for one type each.
   */
  static final int ANY_CLASS = 0;

  /** A copy implements those of these that its original does. */
  private static final Set<Class<?>> BASIC =
      Set.of(Iterable.class, Collection.class, List.class, Set.class, Map.class, Map.Entry.class);

  private static final Set<Class<?>> MARKERS =
      Set.of(RandomAccess.class, Cloneable.class, Serializable.class);

  /** The types of the casts and tests that {@link StandIns} watches, with their numbers. */
  private final Map<ClassDesc, Integer> watched = new LinkedHashMap<>();

  private final Map<Site, Integer> questions = new HashMap<>();

  /** The calls of a class's {@code isInstance} and {@code cast}. */
  private final Set<Site> reflective = new HashSet<>();

  /** The job's collections and entries, and their supertypes among its classes. */
  private final Set<ClassDesc> ownCollections = new HashSet<>();

  /** The first place for each type that {@code instanceof} tests for. */
  private final Map<ClassDesc, String> tested = new LinkedHashMap<>();

  /** The same for each declared type whose {@code getClass} is asked for. */
  private final Map<ClassDesc, String> asked = new LinkedHashMap<>();

  /** The same for the declared types on the two sides of an {@code ==}. */
  private final Map<List<List<ClassDesc>>, String> compared = new LinkedHashMap<>();

  /** By the name of a class, the first such method that it has of its own. */
  private final Map<String, String> overrides = new HashMap<>();

  Lookalikes(Reach reach) {
    reach.present().stream()
        .map(reach.classes::ancestry)
        .filter(ancestry -> ancestry.platform().stream().anyMatch(Lookalikes::holdsElements))
        .forEach(ancestry -> ancestry.own().forEach(own -> ownCollections.add(own.type())));
    for (JobClass type : reach.present()) {
      for (JobClass own : reach.classes.ancestry(type).own()) {
        for (JobClass.Method method : own.methods.values()) {
          if (!reach.classes.isTrusted(own.name)
              && !method.is(AccessFlag.STATIC)
              && !method.code().isEmpty()
              && DERIVED.matcher(method.signature()).matches()) {
            overrides.putIfAbsent(type.displayName(), method.name);
          }
        }
      }
      if (!reach.classes.isTrusted(type.name)) {
        type.methods.values().stream().filter(reach::isReached).forEach(this::read);
      }
    }
  }

  private void read(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      Site site = new Site(method, at);
      if (method.name.equals("equals") && !isAboutAPart(site)) {
        continue;
      }
      if (method.code().get(at) instanceof TypeCheckInstruction test) {
        readTest(site, test);
      } else if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)
          && !method.values().operandsOf(at).isEmpty()) {
        compared.computeIfAbsent(
            method.values().operandsOf(at).stream()
                .map(side -> side.stream().sorted().map(method::castTypeOf).toList())
                .toList(),
            _ -> site.place());
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && call.name().equalsString("getClass")
          && call.type().equalsString("()Ljava/lang/Class;")
          && call.opcode() != Opcode.INVOKESTATIC) {
        questions.put(site, ANY_CLASS);
        method.values().operandsOf(at).stream()
            .limit(1)
            .flatMap(origins -> origins.stream().sorted())
            .forEach(origin -> asked.computeIfAbsent(method.castTypeOf(origin), _ -> site.place()));
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && call.owner().name().equalsString("java/lang/Class")
          && call.name().stringValue().matches("isInstance|cast")
          && call.typeSymbol().parameterList().equals(List.of(ConstantDescs.CD_Object))) {
        reflective.add(site);
      }
    }
  }

  /** An {@code equals} method asks whether its argument is itself, or of its own kind. */
  private static boolean isAboutAPart(Site site) {
    return site.method().code().get(site.at()) instanceof Instruction instruction
        && (instruction instanceof TypeCheckInstruction
            || (instruction instanceof InvokeInstruction
                && site.method().values().operandsOf(site.at()).stream()
                    .flatMap(Set::stream)
                    .allMatch(origin -> origin >= 0)));
  }

  private void readTest(Site site, TypeCheckInstruction test) {
    ClassDesc type = test.type().asSymbol();
    Class<?> jdk = type.isArray() ? null : Platform.find(test.type().asInternalName());
    if (jdk != null ? mayTell(jdk) : ownCollections.contains(type)) {
      watched.putIfAbsent(type, ANY_CLASS + 1 + watched.size());
      questions.put(site, watched.get(type));
    }
    if (test.opcode() == Opcode.INSTANCEOF) {
      tested.computeIfAbsent(type, _ -> site.place());
    }
  }

  private static boolean holdsElements(Class<?> type) {
    return BASIC.stream().anyMatch(basic -> basic.isAssignableFrom(type));
  }

  /** Whether a collection may be of that type and its copy not, or the other way round. */
  static boolean mayTell(Class<?> type) {
    return MARKERS.contains(type)
        || (holdsElements(type)
            ? !BASIC.contains(type)
            : JobClassLoader.defined(type) && !type.isRecord() && !type.isEnum());
  }

  /** Writes what precedes an instruction that may ask for an object's class. */
  void writeBefore(Site site, CodeBuilder code) {
    Integer question = questions.get(site);
    if (question != null) {
      Support.call(code.dup().loadConstant(question), StandIns.class, "asking");
    } else if (reflective.contains(site)) {
      Support.call(code.dup2(), StandIns.class, "askingOf");
    }
  }

  /** A method of that class of the job's that the JDK's collections would answer otherwise. */
  public @Nullable String overrideIn(Class<?> own) {
    return overrides.get(own.getName());
  }

  /** Where {@code ==} may be given two objects of that class, be one of them a constant. */
  public @Nullable String placeThatCompares(Class<?> type) {
    return compared.entrySet().stream()
        .filter(it ->
            it.getKey().stream()
                .allMatch(side -> side.stream().anyMatch(of -> Comparands.isSubtype(type, of))))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Whether {@link #questionsThatTell} or {@link #placeThatTells} may find anything. */
  public boolean asksForClasses() {
    return !tested.isEmpty() || !questions.isEmpty() || !reflective.isEmpty();
  }

  /** The watched questions that have another answer for the one class than for the other. */
  public int[] questionsThatTell(Class<?> real, Class<?> standIn) {
    boolean showsClass =
        !real.equals(standIn) && (!reflective.isEmpty() || placeThatAsks(real) != null);
    return IntStream.concat(
            showsClass ? IntStream.of(ANY_CLASS) : IntStream.empty(),
            watched.entrySet().stream()
                .filter(it -> tells(it.getKey(), real, standIn))
                .mapToInt(Map.Entry::getValue))
        .toArray();
  }

  /**
   * Where an {@code instanceof} or a {@code getClass} may get such an answer.
   *
   * @param isWatched whether those that {@link StandIns} watches are left out
   */
  public @Nullable String placeThatTells(Class<?> real, Class<?> standIn, boolean isWatched) {
    return tested.entrySet().stream()
        .filter(it -> tells(it.getKey(), real, standIn))
        .filter(it -> !(isWatched && watched.containsKey(it.getKey())))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(isWatched || real.equals(standIn) ? null : placeThatAsks(real));
  }

  private static boolean tells(ClassDesc type, Class<?> real, Class<?> standIn) {
    return Comparands.isSubtype(real, type) != Comparands.isSubtype(standIn, type);
  }

  private @Nullable String placeThatAsks(Class<?> real) {
    return asked.entrySet().stream()
        .filter(it -> Comparands.isSubtype(real, it.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }
}
