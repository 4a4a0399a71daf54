package quarry.runtime.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import quarry.wire.Path;

/** A node is named by the choices that lead to it. A walk meets such names in ascending order. */
public final class Paths {
  private Paths() {}

  static int[] of(List<Integer> choices) {
    return choices.stream().mapToInt(Integer::intValue).toArray();
  }

  static List<Integer> boxed(int[] path) {
    return Arrays.stream(path).boxed().toList();
  }

  /** Empty for bytes that name no path, or too long a one. */
  public static int[] parse(ByteString wire, int maxLength) {
    try {
      Path path = Path.parseFrom(wire);
      return of(path.getChoicesCount() <= maxLength ? path.getChoicesList() : List.of());
    } catch (InvalidProtocolBufferException e) {
      return new int[0];
    }
  }

  public static Path wire(int[] path) {
    return Path.newBuilder().addAllChoices(boxed(path)).build();
  }
}
