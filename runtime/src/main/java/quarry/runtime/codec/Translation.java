package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.Identity;
import quarry.runtime.sandbox.support.JobInstance;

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

  private static final String ADVICE =
      "leave the static fields of the class that holds it as they were";

  /** A continuation and the values that it joins. */
  public record Join(Parcel code, Parcel input) {}

  /** A search's problem and one of its nodes, as objects of the edited job. */
  public record Search(Object problem, @Nullable Object node) {}

  /** Needs a meter. Throws {@link Malformed}, naming the edit that is in the way. */
  public Parcel apply(ByteString bytes, Style style) {
    RunState run = begin(0).run;
    ChangedHashes hashes = new ChangedHashes();
    Object value = new Translator(bytes, style, run, hashes).readWhole();
    hashes.refuseStaleIn(to.codec.schema, ADVICE, value);
    return new Encoder(style, run, null).encode(value);
  }

  /**
   * The same for a continuation at that depth. It is handed on with its values as a run would do
   * that, so what they share stays one object. The result is one level deeper.
   */
  public Join apply(ByteString codeBytes, ByteString inputBytes, int depth) {
    TaskCodec taskCodec = begin(depth);
    ChangedHashes hashes = new ChangedHashes();
    Object code = new Translator(codeBytes, Style.TASK, taskCodec.run, hashes).readWhole();
    Object input = new Translator(inputBytes, Style.VALUE, taskCodec.run, hashes).readWhole();
    hashes.refuseStaleIn(to.codec.schema, ADVICE, code, input);
    Join join =
        new Join(
            taskCodec.handOut(code, Style.TASK, Holders.Use.ONCE),
            taskCodec.handOut(input, Style.VALUE, Holders.Use.ONCE));
    long _ = taskCodec.holders().finish();
    int _ = Holders.release(join.code, null);
    if (taskCodec.isLast()) {
      join.code.markAsLast();
    }
    return join;
  }

  /** The same for a search's problem and a node, which has the problem's objects by number. */
  public Search applyToSearch(ByteString problemBytes, ByteString nodeBytes) {
    TaskCodec taskCodec = begin(0);
    ChangedHashes hashes = new ChangedHashes();
    Translator ofProblem = new Translator(problemBytes, Style.TASK, taskCodec.run, hashes);
    Object problem = Objects.requireNonNull(ofProblem.readWhole());
    Translator ofNode = new Translator(nodeBytes, Style.TASK, taskCodec.run, hashes);
    ofNode.problemsObjects = ofProblem.built;
    Object node = ofNode.readWhole();
    hashes.refuseStaleIn(to.codec.schema, ADVICE, problem, node);
    return new Search(problem, node);
  }

  private TaskCodec begin(int depth) {
    Malformed.unless(
        from.codec.comparesObjects || !to.codec.comparesObjects,
        "it compares objects by identity, which the failed job did not keep");
    TaskCodec taskCodec = new TaskCodec(to.codec);
    taskCodec.run.begin(depth);
    return taskCodec;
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

  private Class<?> counterpart(Class<?> type) {
    if (type.isArray()) {
      return counterpart(type.getComponentType()).arrayType();
    }
    String name = new Counterparts(from.lambdas, to.lambdas).of(type.getName());
    try {
      return to.codec.schema.classNamed(name);
    } catch (Malformed e) {
      throw new Malformed("the task holds a " + name + ", which is gone");
    }
  }

  private final class Translator extends Decoder {
    private final RunState run;
    private final ChangedHashes hashes;
    private final StaticPlaces oldPlaces = new StaticPlaces(from.codec.schema);
    private final StaticPlaces newPlaces = new StaticPlaces(to.codec.schema);

    private List<Object> problemsObjects = List.of();

    Translator(ByteString bytes, Style style, RunState run, ChangedHashes hashes) {
      super(from.codec.schema, style, Parcel.of(bytes), 0, run);
      this.run = run;
      this.hashes = hashes;
    }

    @Override
    Decoder alike(Parcel parcel) {
      return new Translator(parcel.rope().bytes(), Style.TASK, run, hashes);
    }

    @Override
    Object parts(Kind kind, List<@Nullable Object> parts) {
      mustBeInOrder(
          kind, parts, "the task holds a sorted set, map or queue, whose order has changed");
      return super.parts(kind, parts);
    }

    @Override
    List<@Nullable Object> fieldsFor(
        Object blank, Class<?> written, List<@Nullable Object> fields) {
      String type = blank.getClass().getName();
      List<String> names = PlainObjects.layoutOf(blank.getClass()).names();
      List<String> oldNames = PlainObjects.layoutOf(written).names();
      if (names.equals(oldNames)) {
        return fields;
      }
      Malformed.unless(
          Stream.of(names, oldNames).allMatch(it -> Set.copyOf(it).size() == it.size()),
          "the fields of " + type + " have changed, and one hides another");
      return byName(type, names, oldNames, fields);
    }

    @Override
    @Nullable Object compactConstant(int number) {
      int inProblem = number - from.codec.schema.constants.size();
      if (inProblem >= 0 && inProblem < problemsObjects.size()) {
        return problemsObjects.get(inProblem);
      }
      ByteString named = from.codec.encode(super.compactConstant(number), Style.VALUE);
      return new Translator(named, Style.VALUE, new RunState(to.codec.schema), hashes).readWhole();
    }

    /**
     * A constant that was edited stays as it was, since the task was made with that. Code that
     * could tell it by identity must find it unedited: in its field as before, or else unlike any
     * other.
     */
    @Override
    @Nullable Object namedConstant(int number, @Nullable Object contents) {
      if (contents == null) {
        return null;
      }
      Object old = from.codec.schema.constants.named(number);
      Malformed.unless(
          !(contents instanceof StringBuilder),
          "the task holds a static "
              + Names.ofClass(old.getClass())
              + ", which cannot be compared with the mended job's");
      // The contents may still lack their fields.
      boolean isBlank =
          Reachable.from(contents, to.codec.schema.constants).stream()
              .anyMatch(JobInstance.class::isInstance);
      List<Object> alike = isBlank ? List.of() : newPlaces.like(contents);
      if (alike.isEmpty()) {
        // Contents that lie on a cycle lead to the constant itself, and so are unlike it.
        alike = newPlaces.like(contents, Encoder.unnumbered(old, from.codec.schema));
      }
      List<Object> rivals = oldPlaces.like(old);
      String field = from.codec.schema.handover.fieldOf(old);
      List<Object> before = inField(field, rivals, from.codec);
      List<Object> now = inField(field, alike, to.codec);
      boolean isInPlace =
          before.size() == now.size()
              && (rivals.size() == 1 || oldPlaces.agree(rivals, newPlaces, alike));
      for (int i = 0; isInPlace && i < now.size(); i++) {
        if (Identity.same(before.get(i), old)) {
          return hashes.replace(old, now.get(i));
        }
      }
      Malformed.unless(
          contents instanceof String
              || (Kinds.of(old) == Kinds.of(contents)
                  && Reachable.from(contents, to.codec.schema.constants).stream()
                      .noneMatch(to.codec.schema::needsIdentity))
              || (alike.size() == 1 && rivals.size() == 1),
          "the task holds a static "
              + Names.ofClass(contents.getClass())
              + " that was edited, or that only its identity tells from another");
      return alike.isEmpty() ? contents : hashes.replace(old, alike.getFirst());
    }

    private static List<Object> inField(String field, List<Object> constants, Codec codec) {
      return constants.stream()
          .filter(it -> codec.schema.handover.fieldOf(it).equals(field))
          .toList();
    }

    @Override
    Class<?> elementType(String name) {
      return counterpart(super.elementType(name));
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
      JobType type = to.codec.schema.record(counterpart(old.type));
      LambdaSite site = to.site(type.type);
      String what = site == null ? type.type.getName() : site.describe();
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
