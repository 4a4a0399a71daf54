package quarry.runtime.search;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.search.Incumbent.Best;
import quarry.wire.Found;

/** Reads and joins the values of the parts of branch and bound. */
final class Finds {
  /** Each becomes a task of one graph. */
  private static final int MAX_DEFERRED = 64;

  private Finds() {}

  /** Of parts in the order of the walk. Too many stretches are merged with what lies between. */
  static Found of(List<?> parts) {
    Found.Builder all = Found.newBuilder();
    List<Found.Stretch> deferred = new ArrayList<>();
    for (Object part : parts) {
      Found found = in(part);
      Best leaf = bestOf(found);
      if (leaf != null && leaf.beats(bestOf(all.build()))) {
        all.setBest(found.getBest());
      }
      all.setEffort(Math.max(all.getEffort(), found.getEffort()));
      deferred.addAll(found.getDeferredList());
    }
    int each = Math.ceilDiv(deferred.size(), MAX_DEFERRED);
    for (int i = 0; i < deferred.size(); i += each) {
      Found.Stretch last = deferred.get(Math.min(i + each, deferred.size()) - 1);
      all.addDeferred(last.toBuilder().clearFrom().addAllFrom(deferred.get(i).getFromList()));
    }
    return all.build();
  }

  static Found in(@Nullable Object value) {
    try {
      Found found = value instanceof byte[] bytes ? Found.parseFrom(bytes) : null;
      if (found != null && found.getDeferredCount() <= MAX_DEFERRED) {
        return found;
      }
    } catch (InvalidProtocolBufferException fromALiar) {
      // It is refused below.
    }
    throw new Malformed("a part of a search gave no leaf");
  }

  static @Nullable Best bestOf(Found found) {
    return found.hasBest() ? Best.claimed(found.getBest()) : null;
  }
}
