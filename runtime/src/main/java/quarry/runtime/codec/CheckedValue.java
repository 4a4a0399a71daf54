package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value of a checked task is only contents. So a part that is like an object from outside the
 * task may have been that object or a copy, and the job must not be able to tell.
 */
public final class CheckedValue {
  private final Codec codec;
  private final List<Object> parts = new ArrayList<>();

  /** The value was decoded from its {@linkplain Style#CONTENTS contents}, and so is a tree. */
  public CheckedValue(@Nullable Object value, Codec codec) {
    this.codec = codec;
    List<@Nullable Object> open = new ArrayList<>(Collections.singleton(value));
    while (!open.isEmpty()) {
      Object part = open.removeLast();
      if (part != null && !Codec.hasNoIdentity(part)) {
        if (codec.needsIdentity(part)) {
          parts.add(part);
        }
        Reading.addParts(part, open);
      }
    }
  }

  /**
   * Throws {@link TaskFailure} if {@code solve} gave a static or a memo's object that the job could
   * tell from the copy that is passed on.
   *
   * @param baggage the one that unpacked the value
   */
  public static void mustNotBeStatic(
      @Nullable Object value, Baggage baggage, Class<?> task, Codec codec) {
    Set<Object> all = Reading.allIn(Collections.singletonList(value));
    List<Object> remembered =
        all.stream()
            .filter(it -> it.getClass().isArray() && baggage.watch.markOf(it, it) == Tag.KEPT)
            .toList();
    Twins.failIfComparable(remembered.stream(), codec.handover);
    if (Stream.concat(
                remembered.stream(), all.stream().filter(it -> codec.constants.numberOf(it) >= 0))
            .filter(
                it -> Watch.canChange(it) && !(it.getClass().isArray() && Array.getLength(it) == 0))
            .anyMatch(codec.handover::mayBeWritten)
        || Twins.mayBeWritten(
            all,
            it -> !it.getClass().isArray() && baggage.watch.isLasting(it, it),
            codec.handover)) {
      throw TaskFailure.mistake(
          "the checked task at "
              + codec.handover.lineOf(task)
              + " gives back an array or collection that a static field holds, or a view of one, but only its contents"
              + " are passed on, and the job may change one of the two: give back a copy or an index");
    }
  }

  /** Throws {@link TaskFailure} if the job may compare a part with a constant that it is like. */
  public void mustNotPassForAConstant() {
    Set<Class<?>> groups = parts.stream().map(Labels::groupOf).collect(Collectors.toSet());
    Map<Class<?>, @Nullable String> places = new HashMap<>();
    List<Object> compared = new ArrayList<>();
    codec
        .constants
        .ofClass(Object.class)
        .filter(constant -> groups.contains(Labels.groupOf(constant)))
        .forEach(constant -> {
          Class<?> type = constant.getClass();
          if (!places.containsKey(type)) {
            String place = codec.handover.lookalikes.placeThatCompares(type);
            places.put(type, place != null ? place : codec.handover.placeThatEquates(type));
          }
          if (places.get(type) != null) {
            compared.add(codec.handover.versionOf(constant));
          }
        });
    twinsAmong(compared)
        .forEach((index, twins) ->
            failIfCompared(index, "a constant", places.get(twins.getFirst().getClass())));
  }

  /** The same for the objects of a {@link Loan}. Each is tied to the parts that it is like. */
  public void tieTo(List<?> lent, Baggage baggage) {
    // No other task holds what was lent only as a part of another object.
    twinsAmong(lent.stream().filter(it -> it != null && baggage.shownThrough(it) != null).toList())
        .forEach((index, twins) -> {
          Object twin =
              twins.stream().filter(Codec::mayChange).findFirst().orElse(twins.getFirst());
          failIfCompared(
              index, "one that it was given", codec.handover.placeThatTellsApart(twin.getClass()));
          if (Codec.mayChange(twin)) {
            long label = Objects.requireNonNull(baggage.shownThrough(twin)).label();
            String route = twins.size() > 1 ? Route.ALIKE : null;
            baggage.families().arrived(parts.get(index), new Families.Shown(label, route));
          }
        });
  }

  /** By the index of each part that has any, the objects of equal contents. */
  private Map<Integer, List<Object>> twinsAmong(List<?> objects) {
    Map<ByteString, List<Object>> byContents = new HashMap<>();
    for (Object object : objects) {
      try {
        byContents
            .computeIfAbsent(codec.encode(object, Style.CONTENTS), _ -> new ArrayList<>())
            .add(object);
      } catch (TaskFailure cannotBeInTheValue) {
        // Such as a sorted set.
      }
    }
    Map<Integer, List<Object>> twins = new LinkedHashMap<>();
    for (int i = 0; i < parts.size() && !byContents.isEmpty(); i++) {
      List<Object> alike = byContents.get(codec.encode(parts.get(i), Style.CONTENTS));
      if (alike != null) {
        twins.put(i, alike);
      }
    }
    return twins;
  }

  private void failIfCompared(int index, String twin, @Nullable String place) {
    Object part = parts.get(index);
    if (place != null) {
      throw TaskFailure.mistake(
          "a checked task gives back %s like %s, and %s may ask whether the two are one, which a check cannot vouch for: give back an index, or compare contents"
              .formatted(
                  part instanceof Collection || part instanceof Map
                      ? "a collection"
                      : "an object of the class " + part.getClass().getTypeName(),
                  twin,
                  place));
    }
  }
}
