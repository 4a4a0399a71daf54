package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.AccessFlag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the author's classes keep of an object when it is a part of a memo's key. */
final class KeyClasses {
  static final String EQUALS = "equals(Ljava/lang/Object;)Z";
  static final String COMPARE_TO = "compareTo(Ljava/lang/Object;)I";
  private static final String TO_STRING = "toString()Ljava/lang/String;";

  /** The names of the classes with an {@code equals} that the compiler did not write. */
  final Set<String> ownEquals = new HashSet<>();

  final Set<String> libraries = new HashSet<>();

  /** Those of them that are taken at their word. */
  final Set<String> trusted = new HashSet<>();

  /** Those whose text tells all of their fields, if the texts of those are telling. */
  final Set<String> telling = new HashSet<>();

  /** Those of them whose {@code toString} the compiler did not write. */
  final Set<String> ownText = new HashSet<>();

  /** By class, a field that tasks read and that its {@code equals} is not proved to compare. */
  final Map<String, String> loose = new HashMap<>();

  /** The classes with a {@code compareTo} that is not proved to compare every field. */
  final Set<String> coarselySorted = new HashSet<>();

  /** Those whose {@code equals} or {@code compareTo} takes 0.0 and -0.0 for one number. */
  final Set<String> mergingZeros = new HashSet<>();

  private final Map<JobClass, List<JobClass.Field>> leftOut = new HashMap<>();

  /**
   * The classes that inherit an {@code equals} which does not ask for the class, each with whether
   * other code may.
   */
  private final Map<JobClass, Boolean> heirs = new HashMap<>();

  /** For initialisers, and jobs without memos. */
  KeyClasses() {}

  KeyClasses(Reach reach, CodeWalk tasks) {
    for (JobClass type : reach.present()) {
      JobClass.Method text = type.methods.get(TO_STRING);
      if (!reach.classes.isAuthors(type.name)) {
        libraries.add(type.displayName());
      }
      if (reach.classes.isTrusted(type.name)) {
        trusted.add(type.displayName());
      } else if ((text != null
          && reach.isReached(text)
          && (isGeneratedText(text) || MemoKey.showsAllFields(text, reach)))) {
        telling.add(type.displayName());
        if (!isGeneratedText(text)) {
          ownText.add(type.displayName());
        }
      }
      if (!reach.classes.isTrusted(type.name) && mergesZeros(type, reach)) {
        mergingZeros.add(type.displayName());
      }
      if (!leftOut(type, COMPARE_TO, reach).isEmpty()) {
        coarselySorted.add(type.displayName());
      }
      if (!type.name.contains(Lambdas.NAME_PART)
          && (type.isRecord()
              ? Comparisons.hasOwnEquals(type)
              : methodOf(type, EQUALS, reach) != null)) {
        ownEquals.add(type.displayName());
        leftOut.put(type, leftOut(type, EQUALS, reach));
        if (isHeir(type, reach)) {
          heirs.put(type, isAskedFor(type, reach));
        }
      }
    }
    loose.putAll(
        looseWhere(field ->
            tasks.accessesOf(field).stream()
                .anyMatch(site -> !site.method().name.matches("<init>|equals|hashCode"))));
  }

  /** The proof of what a method compares looks no further than its own code. */
  private static boolean mergesZeros(JobClass type, Reach reach) {
    return reach.classes.ancestry(type).own().stream()
        .flatMap(own -> own.methods.values().stream())
        .filter(method -> method.name.matches("equals|compareTo") && reach.isReached(method))
        .flatMap(method -> method.code().stream())
        .anyMatch(it -> it instanceof Instruction test && test.opcode().name().matches("[FD]CMP."));
  }

  private static boolean isHeir(JobClass type, Reach reach) {
    JobClass.Method equals = methodOf(type, EQUALS, reach);
    return equals != null
        && equals.owner != type
        && !reach.classes.isTrusted(equals.owner.name)
        && equals.code().stream()
            .noneMatch(
                it -> it instanceof InvokeInstruction call && call.name().equalsString("getClass"));
  }

  /** Whether an author's test of a type, or {@code getClass}, may tell an heir from its kin. */
  private static boolean isAskedFor(JobClass heir, Reach reach) {
    JobClass base = Objects.requireNonNull(methodOf(heir, EQUALS, reach)).owner;
    List<String> finer =
        reach.classes.ancestry(heir).own().stream()
            .filter(type -> !reach.classes.isSubtype(base, type))
            .map(type -> type.name)
            .toList();
    return reach.present().stream()
        .filter(type -> !reach.classes.isTrusted(type.name))
        .flatMap(type -> type.methods.values().stream())
        .filter(method -> reach.isReached(method) && !method.signature().equals(EQUALS))
        .flatMap(method -> method.code().stream())
        .anyMatch(it ->
            switch (it) {
              case TypeCheckInstruction test ->
                  test.opcode() == Opcode.INSTANCEOF
                      && finer.contains(test.type().asInternalName());
              case InvokeInstruction call ->
                  call.name().stringValue().matches("getClass|isInstance");
              default -> false;
            });
  }

  /** By class, such a field that this miss may read, or else that it runs the class's own code. */
  Map<String, String> looseFor(CodeWalk miss) {
    Map<String, String> found =
        looseWhere(
            field -> miss.accesses.containsKey(field) || (miss.makesTexts && isShown(field)));
    heirs.keySet().stream()
        .filter(type ->
            heirs.getOrDefault(type, false)
                || type.methods.values().stream().anyMatch(it -> it.isVirtual() && miss.covers(it)))
        .forEach(type -> found.putIfAbsent(type.displayName(), "their classes"));
    return found;
  }

  private static boolean isShown(JobClass.Field field) {
    JobClass.Method text = field.owner().methods.get(TO_STRING);
    return text != null
        && (isGeneratedText(text)
            || text.code().stream()
                .anyMatch(it ->
                    it instanceof FieldInstruction read
                        && read.name().equals(field.model().fieldName())));
  }

  private Map<String, String> looseWhere(Predicate<JobClass.Field> isRead) {
    Map<String, String> found = new HashMap<>();
    leftOut.forEach((type, fields) ->
        fields.stream()
            .filter(isRead)
            .findFirst()
            .ifPresent(field -> found.put(type.displayName(), field.id())));
    return found;
  }

  /** The fields of one of the author's classes that its comparison is not proved to compare. */
  static List<JobClass.Field> leftOut(JobClass type, String signature, Reach reach) {
    JobClass.Method method = methodOf(type, signature, reach);
    if (method == null
        || reach.classes.isTrusted(method.owner.name)
        || !reach.isReached(method)
        || (signature.equals(EQUALS) && !Comparisons.isOwnHashOrEquals(method))) {
      return List.of();
    }
    for (Object element : method.is(AccessFlag.BRIDGE) ? method.code() : List.of()) {
      if (element instanceof InvokeInstruction call
          && reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method typed)) {
        method = typed;
      }
    }
    List<JobClass.Field> fields =
        reach.classes.ancestry(type).own().stream()
            .flatMap(each -> each.instanceFields().stream())
            .toList();
    Set<String> compared =
        ComparedFields.by(
            method, fields.stream().map(KeyClasses::nameOf).collect(Collectors.toSet()), reach);
    return fields.stream().filter(field -> !compared.contains(nameOf(field))).toList();
  }

  private static String nameOf(JobClass.Field field) {
    return field.model().fieldName().stringValue();
  }

  private static JobClass.@Nullable Method methodOf(JobClass type, String signature, Reach reach) {
    JobClass.Method method = type.methods.get(signature);
    JobClass parent = method == null ? reach.classes.find(type.superName) : null;
    return parent == null ? method : methodOf(parent, signature, reach);
  }

  /** Whether it is a record's {@code toString} as the compiler writes it. */
  static boolean isGeneratedText(JobClass.Method method) {
    List<?> code = method.code().stream().filter(Instruction.class::isInstance).toList();
    return method.owner.isRecord()
        && method.signature().equals(TO_STRING)
        && code.size() == 3
        && code.get(1) instanceof InvokeInstruction call
        && call.name().stringValue().startsWith(Desugar.HELPER);
  }

  /**
   * Visits the object, and each part of it on which its {@code equals} depends.
   *
   * @param intoOwn whether to go on into what a job's own {@code equals} may compare
   */
  void forEachPart(@Nullable Object root, boolean intoOwn, Consumer<Object> visitor) {
    if (root == null || Identity.isPlainValue(root)) {
      return;
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));
    List<@Nullable Object> open = new ArrayList<>(Collections.singletonList(root));
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && !StaticCopier.isImmutableLeaf(next) && seen.add(next)) {
        visitor.accept(next);
        if (!ownEquals.contains(next.getClass().getName())) {
          open.addAll(equalsOnlyItself(next) ? List.of() : partsOf(next));
        } else if (intoOwn) {
          JobFields.fieldValues(next).forEach(field -> addContents(field, open));
        }
      }
    }
  }

  private static void addContents(@Nullable Object field, List<@Nullable Object> open) {
    if (field instanceof Object[] elements) {
      boolean hasRows = field.getClass().componentType().isArray();
      Arrays.stream(elements).forEach(hasRows ? row -> addContents(row, open) : open::add);
    } else {
      open.add(field);
    }
  }

  /** Whether the object, which is no plain value, equals no other. */
  boolean equalsOnlyItself(Object object) {
    return object instanceof JobRecord
        ? Shape.isLambda(object.getClass())
        : !(object instanceof List
            || object instanceof Set
            || object instanceof Map
            || object instanceof Map.Entry
            || object instanceof Optional
            || object instanceof Record
            || object instanceof BitSet
            || object instanceof ByteBuffer
            || ownEquals.contains(object.getClass().getName()));
  }

  /**
   * An object's fields or elements. It runs none of the job's code but for a wrapped collection's.
   */
  static Collection<? extends @Nullable Object> partsOf(Object object) {
    return switch (object) {
      case JobRecord record -> Arrays.asList(record.quarry$fields());
      case JobObject _, Record _ -> ObjectState.of(object, Set.of()).parts();
      case Collection<?> elements -> elements;
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream()).toList();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      default -> List.of();
    };
  }
}
