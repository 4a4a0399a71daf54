package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Task;
import quarry.api.Witnessed;
import quarry.runtime.sandbox.JobRecord;

/** Finds what a continuation can read of all that it captures. */
final class Reading {
  private Reading() {}

  /**
   * A lambda often captures the whole task that made it, and then only the components that it reads
   * count. Null if it can read everything.
   */
  static @Nullable Set<Object> by(Object continuation, Codec codec) {
    if (!(continuation instanceof JobRecord code)) {
      return null;
    }
    Set<String> fieldsRead = codec.typeOf(code).footprint.fieldsRead();
    List<@Nullable Object> open = new ArrayList<>();
    List<Object> entered = new ArrayList<>(List.of(code));
    boolean skipped = false;
    for (Object captured : code.quarry$fields()) {
      if (captured instanceof JobRecord host && isHost(host, code)) {
        entered.add(host);
        JobType type = codec.typeOf(host);
        @Nullable Object[] fields = host.quarry$fields();
        for (int component : type.varying(Style.TASK)) {
          boolean read = fieldsRead.contains(type.fieldId(component));
          open.add(read ? fields[component] : null);
          skipped |= !read;
        }
      } else {
        open.add(captured);
      }
    }
    if (!skipped) {
      return null;
    }
    Set<Object> read = Collections.newSetFromMap(new IdentityHashMap<>());
    read.addAll(entered);
    read.addAll(allIn(open));
    return read;
  }

  /** Those objects and all that they hold, each once, in the same order on every peer. */
  static List<Object> allIn(List<@Nullable Object> roots) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> all = new ArrayList<>();
    List<@Nullable Object> open = new ArrayList<>(roots);
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && !Constants.isPlain(next) && seen.add(next)) {
        all.add(next);
        addParts(next, open);
      }
    }
    return all;
  }

  private static boolean isHost(JobRecord record, JobRecord lambda) {
    return record instanceof Task
        && lambda.getClass().getName().startsWith(record.getClass().getName() + "$$Lambda");
  }

  private static void addParts(Object object, List<@Nullable Object> open) {
    switch (object) {
      case JobRecord record -> Collections.addAll(open, record.quarry$fields());
      case Object[] elements -> Collections.addAll(open, elements);
      case Optional<?> optional -> open.add(optional.orElse(null));
      case Witnessed<?, ?> pair -> Collections.addAll(open, pair.value(), pair.witness());
      default -> {
        Kind kind = Kind.of(object);
        open.addAll(kind == null ? List.of() : kind.parts(object));
      }
    }
  }
}
