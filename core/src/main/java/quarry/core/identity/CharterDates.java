package quarry.core.identity;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;
import quarry.model.Incoming;
import quarry.wire.Charter;
import quarry.wire.CharterAdditions;

/** A charter's additions say when each setting was made, so that the later of two can win. */
final class CharterDates {
  private CharterDates() {}

  static CharterAdditions of(Charter.BodyOrBuilder charter) {
    try {
      return Incoming.parse(CharterAdditions.parser(), charter.getAdditions());
    } catch (InvalidProtocolBufferException ofAnotherForm) {
      return CharterAdditions.getDefaultInstance();
    }
  }

  /** This release's fields go last, and the fields of later releases stay as they are. */
  static void change(Charter.Body.Builder charter, Consumer<CharterAdditions.Builder> change) {
    ByteString all = charter.getAdditions();
    CharterAdditions.Builder dates = of(charter).toBuilder();
    ByteString known = dates.build().toByteString();
    ByteString others = all.endsWith(known) ? all.substring(0, all.size() - known.size()) : all;
    change.accept(dates);
    charter.setAdditions(others.concat(dates.build().toByteString()));
  }
}
