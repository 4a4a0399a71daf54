package quarry.sim.transport;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;
import quarry.wire.WorkMessage;

/**
 * The names under which a line meters its traffic. A message is named by the schema, such as {@code
 * work.loan.lend}. Following that by reflection took a fortieth of a run.
 */
public final class TrafficKinds {
  public static final String HANDSHAKES = "transport.handshakes";
  public static final String SIGNALS = "transport.signals";
  public static final String BOUNCES = "transport.bounces";

  /** Stands before the kind of what a relay passes on for others. */
  public static final String PASSED_ON = "passed_on.";

  private static final Map<Enum<?>, String> NAMES = new ConcurrentHashMap<>();
  private static final Map<String, String> PASSED_ON_KINDS = new ConcurrentHashMap<>();

  private TrafficKinds() {}

  static String of(Message message) {
    return switch (message.getConcernCase()) {
      case MEMBERS -> name("members.", message.getMembers().getKindCase());
      case STEALING -> name("stealing.", message.getStealing().getKindCase());
      case WORK -> of(message.getWork());
      case KEEPERS -> of(message.getKeepers());
      case PAYLOADS -> name("payloads.", message.getPayloads().getKindCase());
      default -> name("", message.getConcernCase());
    };
  }

  private static String of(WorkMessage work) {
    return switch (work.getKindCase()) {
      case LOAN -> name("work.loan.", work.getLoan().getKindCase());
      case HOME -> name("work.home.", work.getHome().getKindCase());
      case CHECK -> name("work.check.", work.getCheck().getKindCase());
      case MAIL -> name("work.mail.", work.getMail().getKindCase());
      case SPECIMEN -> name("work.specimen.", work.getSpecimen().getKindCase());
      default -> name("work.", work.getKindCase());
    };
  }

  private static String of(KeepersMessage keepers) {
    return keepers.hasSegment()
        ? name("keepers.segment.", keepers.getSegment().getKindCase())
        : name("keepers.", keepers.getKindCase());
  }

  private static String name(String prefix, Enum<?> kind) {
    String known = NAMES.get(kind);
    return known != null
        ? known
        : NAMES.computeIfAbsent(kind, _ -> prefix + kind.name().toLowerCase(Locale.ROOT));
  }

  static String passedOn(String kind) {
    String known = PASSED_ON_KINDS.get(kind);
    return known != null ? known : PASSED_ON_KINDS.computeIfAbsent(kind, it -> PASSED_ON + it);
  }
}
