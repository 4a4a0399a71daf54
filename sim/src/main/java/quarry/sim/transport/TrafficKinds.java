package quarry.sim.transport;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The names under which a line meters its traffic. A message is named by the schema, such as {@code
 * work.loan.lend}, so a new kind of message needs no change here.
 */
public final class TrafficKinds {
  public static final String HANDSHAKES = "transport.handshakes";
  public static final String SIGNALS = "transport.signals";
  public static final String BOUNCES = "transport.bounces";

  /** Stands before the kind of what a relay passes on for others. */
  public static final String PASSED_ON = "passed_on.";

  private static final int LEVELS = 3;
  private static final Kind TOP = new Kind("");
  private static final Map<String, String> PASSED_ON_KINDS = new ConcurrentHashMap<>();

  /** A name with those that extend it, so that each is made only once. */
  private static final class Kind {
    final String name;
    final Map<FieldDescriptor, Kind> inner = new ConcurrentHashMap<>();

    Kind(String name) {
      this.name = name;
    }

    Kind inside(FieldDescriptor field) {
      Kind known = inner.get(field);
      return known != null
          ? known
          : inner.computeIfAbsent(
              field, _ -> new Kind((name.isEmpty() ? "" : name + ".") + field.getName()));
    }
  }

  private TrafficKinds() {}

  static String of(Message message) {
    Kind kind = TOP;
    Object part = message;
    for (int level = 0; level < LEVELS && part instanceof Message outer; level++) {
      List<OneofDescriptor> choices = outer.getDescriptorForType().getRealOneofs();
      FieldDescriptor field =
          choices.isEmpty() ? null : outer.getOneofFieldDescriptor(choices.getFirst());
      if (field == null) {
        break;
      }
      kind = kind.inside(field);
      part = outer.getField(field);
    }
    return kind.name;
  }

  static String passedOn(String kind) {
    return PASSED_ON_KINDS.computeIfAbsent(kind, it -> PASSED_ON + it);
  }
}
