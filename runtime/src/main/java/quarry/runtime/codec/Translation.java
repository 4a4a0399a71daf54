package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.CheckedTask;
import quarry.model.Malformed;
import quarry.runtime.sandbox.Counterparts;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JobFields;
import quarry.runtime.sandbox.LambdaSite;
import quarry.runtime.sandbox.Shape;

/**
 * Carries a task or a value over to an edited version of its job. The bytes number classes, fields
 * and constants, and an edit changes those numbers, so everything is matched by name.
 */
public record Translation(Version from, Version to) {
  /** One version of the job. */
  public record Version(Codec codec, List<LambdaSite> lambdas) {
    private @Nullable LambdaSite site(Class<?> type) {
      LambdaSite site = Counterparts.find(type.getName(), lambdas);
      return site != null && site.isLambda() ? site : null;
    }

    private List<String> fieldNames(JobType type) {
      LambdaSite site = site(type.type);
      return site != null
          ? site.captures()
          : type.components.stream().map(RecordComponent::getName).toList();
    }
  }

  /** A continuation and the values that it joins. */
  public record Join(Parcel code, Parcel input) {}

  /** A search's problem and one of its nodes, as objects of the edited job. */
  public record Search(Object problem, @Nullable Object node) {}

  /** Needs a meter. Throws {@link Malformed}, naming the edit that is in the way. */
  public Parcel apply(ByteString bytes, Style style) {
    Baggage baggage = begin(0);
    return baggage.pack(baggage.complete(new Translator(bytes, style, baggage).readAll()), style);
  }

  /**
   * The same for a continuation at that depth. It is handed on with its values as a run would do
   * that, so what they share stays one object. The result is one level deeper.
   */
  public Join apply(ByteString codeBytes, ByteString inputBytes, int depth) {
    Baggage baggage = begin(depth);
    Translator translator = new Translator(codeBytes, Style.TASK, baggage);
    Object code = translator.readAll();
    Object input = baggage.complete(new Translator(inputBytes, Style.VALUE, baggage).readAll());
    mustKeepIdentities(translator.unread(), code, input);
    Join join =
        new Join(
            baggage.handOut(code, Style.TASK, Holders.Use.ONCE, true),
            baggage.handOut(input, Style.VALUE, Holders.Use.ONCE, false));
    long _ = baggage.holders.finish();
    int _ = Holders.release(join.code, null);
    if (baggage.isLast) {
      join.code.markAsLast();
    }
    return join;
  }

  /** The same for a search's problem and a node, which has the problem's objects by number. */
  public Search applyToSearch(ByteString problemBytes, ByteString nodeBytes) {
    Baggage baggage = begin(0);
    Translator ofProblem = new Translator(problemBytes, Style.TASK, baggage);
    Object problem = Objects.requireNonNull(ofProblem.readAll());
    Translator ofNode = new Translator(nodeBytes, Style.TASK, baggage);
    ofNode.problemsObjects = ofProblem.built;
    return new Search(problem, ofNode.readAll());
  }

  private Baggage begin(int depth) {
    Malformed.unless(
        from.codec.comparesObjects || !to.codec.comparesObjects,
        "it compares objects by identity, which the failed job did not keep");
    Baggage baggage = new Baggage(to.codec);
    baggage.labels.begin(depth);
    baggage.holders.begin(depth + 1);
    return baggage;
  }

  /** What the failed code captured and could not read has come with no labels. */
  private void mustKeepIdentities(
      Set<Object> unread, @Nullable Object code, @Nullable Object input) {
    Set<Object> stillUnread = Reading.hiddenFrom(Objects.requireNonNull(code), to.codec);
    Set<Class<?>> joined =
        Reading.allIn(Collections.singletonList(input)).stream()
            .<Class<?>>map(Object::getClass)
            .collect(Collectors.toSet());
    Malformed.unless(
        unread.stream()
            .noneMatch(it ->
                !stillUnread.contains(it) && showsIdentity(it) && joined.contains(it.getClass())),
        "it now reads a component whose objects the join's values may hold too, and the failed job did not keep their identity");
  }

  /** What a field held that only the root read has travelled as a copy. */
  private void mustHoldNoCopyOfAConstant(@Nullable Object value) {
    Set<String> copied =
        from.codec.constants.classesOfOthersIn(
            from.codec.handover.rootsOwnUnlikeIn(to.codec.handover));
    Malformed.unless(
        copied.isEmpty()
            || Reading.allIn(Collections.singletonList(value)).stream()
                .filter(it -> copied.contains(it.getClass().getName()))
                .filter(it -> to.codec.constants.hasAny(it.getClass()))
                .noneMatch(it -> to.codec.constants.numberOf(it) < 0 && isToldFromACopy(it)),
        "it now uses a static field that only the root read, and the failed job did not keep the identity of what that holds");
  }

  /** A checked task or a memo passes a copy on, but only in a job that cannot tell. */
  private void mustAskNoNewIdentity(@Nullable Object value) {
    if (!from.codec.handover.hasMemos() && !from.codec.hasAny(CheckedTask.class)) {
      return;
    }
    Reading.allIn(Collections.singletonList(value)).stream()
        .filter(it -> !Codec.hasNoIdentity(it) && to.codec.constants.numberOf(it) < 0)
        .map(Object::getClass)
        .distinct()
        .filter(type -> !Shape.isLambda(type))
        .forEach(type ->
            Malformed.unless(
                !isNewlyCompared(type),
                "it now compares objects of the class %s by identity, which the failed job did not keep if they came from a checked task or a memo"
                    .formatted(type.getTypeName())));
  }

  /** With another such object, or with a constant. */
  private boolean isNewlyCompared(Class<?> type) {
    Handover now = to.codec.handover;
    Handover before = from.codec.handover;
    return (now.placeThatTellsApart(type) != null
            && before.placeThatTellsApart(oldClassOf(type)) == null)
        || (now.lookalikes.placeThatCompares(type) != null
            && before.lookalikes.placeThatCompares(oldClassOf(type)) == null);
  }

  private Class<?> oldClassOf(Class<?> type) {
    return Objects.equals(type.getClassLoader(), to.codec.classAt(0).getClassLoader())
        ? from.codec.classNamed(type.getTypeName())
        : type;
  }

  /** By a comparison, or by a write to one of the two. */
  private boolean isToldFromACopy(Object object) {
    Handover handover = to.codec.handover;
    return to.codec.comparesObjects
        || handover.placeThatTellsApart(object.getClass()) != null
        || handover.lookalikes.placeThatCompares(object.getClass()) != null
        || (Watch.canChange(object)
            && (handover.changesStatics || handover.mayBeWrittenIfGiven(object)));
  }

  /** The old values in the new order. */
  private static List<@Nullable Object> byName(
      String what, List<String> names, List<String> oldNames, List<@Nullable Object> oldValues) {
    List<@Nullable Object> values = new ArrayList<>();
    for (String name : names) {
      Malformed.unless(
          oldNames.contains(name),
          "%s now needs '%s', and the task holds only %s".formatted(what, name, oldNames));
      values.add(oldValues.get(oldNames.indexOf(name)));
    }
    return values;
  }

  private boolean showsIdentity(Object object) {
    return to.codec.comparesObjects
        || object.getClass().isArray()
        || Codec.equalsOnlyItself(object);
  }

  private Class<?> counterpart(Class<?> type) {
    if (type.isArray()) {
      return counterpart(type.getComponentType()).arrayType();
    }
    String name = new Counterparts(from.lambdas, to.lambdas).of(type.getName());
    try {
      return to.codec.classNamed(name);
    } catch (Malformed e) {
      throw new Malformed("the task holds a " + name + ", which is gone");
    }
  }

  private final class Translator extends Decoder {
    private final Baggage baggage;

    /** Of the record that was built last, which is the outermost. */
    private Supplier<Set<Object>> unread = Set::of;

    private List<Object> problemsObjects = List.of();

    private final Map<Class<?>, Class<?>> oldTypes = new HashMap<>();

    Translator(ByteString bytes, Style style, Baggage baggage) {
      super(from.codec, style, Parcel.of(bytes), 0, baggage);
      this.baggage = baggage;
    }

    @Nullable Object readAll() {
      Object value = readWhole();
      mustHoldNoCopyOfAConstant(value);
      mustAskNoNewIdentity(value);
      baggage.originals.add(value);
      return value;
    }

    /** What the failed code captured and could not read. */
    Set<Object> unread() {
      return unread.get();
    }

    @Override
    Decoder alike(Parcel parcel) {
      return new Translator(parcel.rope().bytes(), Style.TASK, baggage);
    }

    /** No other continuation will run. */
    @Override
    Predicate<Object> unshared(@Nullable Object value, int[] readers) {
      return _ -> true;
    }

    @Override
    Object parts(Kind kind, List<@Nullable Object> parts) {
      if (kind.isOwn()) {
        return super.parts(kind, withFieldsByName(parts));
      }
      Malformed.unless(
          Presorted.isInOrder(kind, parts),
          "the task holds a sorted set, map or queue, whose order has changed");
      return super.parts(kind, parts);
    }

    /** See {@link OwnObjects#parts}. */
    private List<@Nullable Object> withFieldsByName(List<@Nullable Object> parts) {
      Class<?> type = Objects.requireNonNull(parts.getFirst()).getClass().getComponentType();
      List<String> names = JobFields.fieldNames(type);
      List<String> oldNames = JobFields.fieldNames(Objects.requireNonNull(oldTypes.get(type)));
      if (names.equals(oldNames)) {
        return parts;
      }
      Malformed.unless(
          Stream.of(names, oldNames).allMatch(it -> Set.copyOf(it).size() == it.size()),
          "the fields of " + type.getName() + " have changed, and one hides another");
      List<@Nullable Object> matched =
          byName(type.getName(), names, oldNames, parts.subList(1, parts.size()));
      matched.addFirst(parts.getFirst());
      return matched;
    }

    @Override
    @Nullable Object compactConstant(int number) {
      int inProblem = number - from.codec.constants.size();
      if (inProblem >= 0 && inProblem < problemsObjects.size()) {
        return problemsObjects.get(inProblem);
      }
      ByteString named = from.codec.encode(super.compactConstant(number), Style.VALUE);
      return new Translator(named, Style.VALUE, new Baggage(to.codec)).readWhole();
    }

    /**
     * A constant that was edited stays as it was, since the task was made with that. Code that
     * could tell it by identity must find it unedited, and unlike any other.
     */
    @Override
    @Nullable Object namedConstant(int number, @Nullable Object contents) {
      if (contents == null) {
        return null;
      }
      Object old = from.codec.constants.at(number);
      List<Object> alike = constantsLike(contents, to.codec);
      Malformed.unless(
          contents instanceof String
              || Reading.allIn(List.of(contents)).stream()
                  .noneMatch(Translation.this::isToldFromACopy)
              || (alike.size() == 1 && constantsLike(old, from.codec).size() == 1),
          "the task holds a static "
              + Names.ofClass(contents.getClass())
              + " that was edited, or that only its identity tells from another");
      return alike.isEmpty() ? contents : alike.getFirst();
    }

    private static List<Object> constantsLike(Object object, Codec codec) {
      ByteString wanted = codec.encode(object, Style.CONTENTS);
      return codec
          .constants
          .ofClass(object.getClass())
          .filter(constant -> codec.encode(constant, Style.CONTENTS).equals(wanted))
          .toList();
    }

    @Override
    Class<?> elementType(String name) {
      Class<?> old = super.elementType(name);
      Class<?> type = counterpart(old);
      oldTypes.put(type, old);
      return type;
    }

    @Override
    Object constant(Enum<?> old) {
      Class<?> type = counterpart(old.getDeclaringClass());
      return Stream.ofNullable(type.getEnumConstants())
          .flatMap(Stream::of)
          .filter(it -> ((Enum<?>) it).name().equals(old.name()))
          .findAny()
          .orElseThrow(() -> new Malformed(type.getName() + " no longer has " + old.name()));
    }

    @Override
    Object construct(JobType old, @Nullable Object[] oldFields) {
      JobType type = to.codec.record(counterpart(old.type));
      LambdaSite site = to.site(type.type);
      String what = site == null ? type.type.getName() : site.describe();
      unread = () -> Reading.hiddenAmong(oldFields, old.footprint.capturesRead(), to.codec);
      List<String> names = to.fieldNames(type);
      @Nullable Object[] fields =
          byName(what, names, from.fieldNames(old), Arrays.asList(oldFields)).toArray();
      try {
        return super.construct(type, fields);
      } catch (Malformed e) {
        throw new Malformed("the type of one of " + names + " has changed in " + what);
      }
    }
  }
}
