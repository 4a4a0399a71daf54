package quarry.core.operator;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import quarry.core.identity.SigningKey;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.Publication;

/** What the operator publishes. */
public enum Topic {
  /** Few keep it, since each peer that has updated serves it too. */
  RELEASE(4),
  RENEWALS(8);

  /** How many peers keep each file, besides the seeds. */
  final int copies;

  Topic(int copies) {
    this.copies = copies;
  }

  static Topic of(Publication publication) {
    return Stream.of(values())
        .filter(it -> it.name().equals(publication.getTopic()))
        .findFirst()
        .orElseThrow(() -> new Malformed("this peer does not know that kind of publication"));
  }

  public Publication sign(Publication.Body body, SigningKey key) {
    return Publication.newBuilder()
        .setTopic(name())
        .setBody(body.toByteString())
        .setSignature(key.sign(digest(body.toByteString())))
        .build();
  }

  /** The ID of the edition with that encoded body. */
  public Hash digest(ByteString body) {
    return Hasher.of("publication 1 " + name()).add(body).hash();
  }

  /** The release key, which may be empty, or the present root key. */
  ByteString keyIn(Trust trust) {
    if (this == RELEASE) {
      return trust.inForce().getReleaseKey();
    }
    Charter.Body charter = trust.charter().getBody();
    return charter.getSuccessionsCount() == 0
        ? charter.getRootKey()
        : charter.getSuccessionsList().getLast().getNextKey();
  }
}
