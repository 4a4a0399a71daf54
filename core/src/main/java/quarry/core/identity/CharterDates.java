package quarry.core.identity;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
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

  /** This release's fields go last, wherever they stood, and those of later releases stay. */
  static void change(Charter.Body.Builder charter, Consumer<CharterAdditions.Builder> change) {
    CharterAdditions.Builder dates = of(charter).toBuilder();
    change.accept(dates);
    charter.setAdditions(otherFields(charter.getAdditions()).concat(dates.build().toByteString()));
  }

  private static ByteString otherFields(ByteString additions) {
    try {
      var _ = Incoming.parse(CharterAdditions.parser(), additions);
      ByteString.Output others = ByteString.newOutput();
      CodedInputStream fields = additions.newCodedInput();
      while (!fields.isAtEnd()) {
        int start = fields.getTotalBytesRead();
        int tag = fields.readTag();
        fields.skipField(tag);
        if (CharterAdditions.getDescriptor().findFieldByNumber(WireFormat.getTagFieldNumber(tag))
            == null) {
          additions.substring(start, fields.getTotalBytesRead()).writeTo(others);
        }
      }
      return others.toByteString();
    } catch (IOException ofAnotherForm) {
      // No release could read a field behind them.
      return ByteString.EMPTY;
    }
  }
}
