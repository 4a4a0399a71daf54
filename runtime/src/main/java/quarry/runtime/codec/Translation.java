package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.LambdaSite;

/**
 * Carries a task or a value over to an edited version of its job. The bytes number classes, fields
 * and constants, and an edit changes those numbers, so everything is matched by name.
 */
public record Translation(Version from, Version to) {
  /** One version of the job. */
  public record Version(Codec codec, List<LambdaSite> lambdas) {
    private @Nullable LambdaSite site(Class<?> type) {
      return lambdas.stream()
          .filter(it -> it.className().equals(type.getName()))
          .findAny()
          .orElse(null);
    }

    private List<LambdaSite> beside(LambdaSite site) {
      return lambdas.stream().filter(site::standsWith).toList();
    }

    private List<String> fieldNames(JobType type) {
      LambdaSite site = site(type.type);
      return site != null
          ? site.captures()
          : type.components.stream().map(RecordComponent::getName).toList();
    }
  }

  /** Needs a meter. Throws {@link Malformed}, naming the edit that is in the way. */
  public ByteString apply(ByteString bytes, Style style) {
    return to.codec.encode(new Translator(bytes, style).readWhole(), style);
  }

  private Class<?> counterpart(Class<?> type) {
    if (type.isArray()) {
      return counterpart(type.getComponentType()).arrayType();
    }
    LambdaSite site = from.site(type);
    String name = site == null ? type.getName() : counterpart(site).className();
    try {
      return to.codec.classNamed(name);
    } catch (Malformed e) {
      throw new Malformed("the task holds a " + name + ", which is gone");
    }
  }

  /** A lambda has no name, so its place among like ones and its code must tell the same story. */
  private LambdaSite counterpart(LambdaSite site) {
    List<LambdaSite> before = from.beside(site);
    List<LambdaSite> after = to.beside(site);
    List<LambdaSite> same = withCode(site, after);
    boolean isSure =
        before.size() == after.size()
            ? keepsItsPlace(site, before, after) && (!same.isEmpty() || !mayHaveMoved(site))
            : same.size() == 1 && (isWithin(before, after) || isWithin(after, before));
    Malformed.unless(
        isSure,
        "the task holds %s, where like ones were edited too, moved, or added or removed. Mend it alone"
            .formatted(describe(site)));
    Malformed.unless(
        !site.captures().contains(LambdaSite.UNNAMED),
        "the task holds " + describe(site) + ", whose variables have no names without javac -g");
    return before.size() == after.size() ? after.get(before.indexOf(site)) : same.getFirst();
  }

  /** Whether another method has gained a like lambda. Those inside lambdas come with an edit. */
  private boolean mayHaveMoved(LambdaSite site) {
    return to.lambdas.stream()
        .filter(it -> it.type().equals(site.type()) && !it.method().contains(".lambda$"))
        .anyMatch(it -> to.beside(it).size() > from.beside(it).size());
  }

  /** Two that were both edited may have changed places, unless their captures tell them apart. */
  private static boolean keepsItsPlace(
      LambdaSite site, List<LambdaSite> before, List<LambdaSite> after) {
    int place = before.indexOf(site);
    Set<String> captures = Set.copyOf(site.captures());
    boolean isEdited = !after.get(place).code().equals(site.code());
    return !isEdited
        || IntStream.range(0, before.size())
            .filter(i -> i != place && !before.get(i).code().equals(after.get(i).code()))
            .allMatch(i ->
                Set.copyOf(after.get(place).captures()).equals(captures)
                    && !Set.copyOf(before.get(i).captures()).equals(captures));
  }

  private static List<LambdaSite> withCode(LambdaSite site, List<LambdaSite> sites) {
    return sites.stream().filter(it -> it.code().equals(site.code())).toList();
  }

  private static boolean isWithin(List<LambdaSite> some, List<LambdaSite> all) {
    return some.stream().allMatch(it -> withCode(it, some).size() <= withCode(it, all).size());
  }

  private static String describe(LambdaSite site) {
    return "a lambda of " + site.method().replace("lambda$", "");
  }

  private final class Translator extends Decoder {
    Translator(ByteString bytes, Style style) {
      super(from.codec, style, Parcel.of(bytes), 0, new Baggage(from.codec));
    }

    @Override
    Decoder alike(Parcel parcel) {
      return new Translator(parcel.rope().bytes(), Style.TASK);
    }

    @Override
    @Nullable Object compactConstant(int number) {
      ByteString named = from.codec.encode(super.compactConstant(number), Style.VALUE);
      return new Translator(named, Style.VALUE).readWhole();
    }

    /** A constant that was edited stays as it was, since the task was made with that. */
    @Override
    @Nullable Object namedConstant(int number, @Nullable Object contents) {
      if (contents == null) {
        return null;
      }
      ByteString wanted = to.codec.encode(contents, Style.CONTENTS);
      return to.codec
          .constants
          .ofClass(contents.getClass())
          .filter(constant -> to.codec.encode(constant, Style.CONTENTS).equals(wanted))
          .findFirst()
          .orElse(contents);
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
      JobType type = to.codec.record(counterpart(old.type));
      LambdaSite site = to.site(type.type);
      String what = site == null ? type.type.getName() : describe(site);
      List<String> oldNames = from.fieldNames(old);
      List<String> names = to.fieldNames(type);
      @Nullable Object[] fields = new Object[names.size()];
      for (int i = 0; i < fields.length; i++) {
        int index = oldNames.indexOf(names.get(i));
        Malformed.unless(
            index >= 0,
            "%s now needs '%s', and the task holds only %s"
                .formatted(what, names.get(i), oldNames));
        fields[i] = oldFields[index];
      }
      try {
        return super.construct(type, fields);
      } catch (Malformed e) {
        throw new Malformed("the type of one of " + names + " has changed in " + what);
      }
    }
  }
}
