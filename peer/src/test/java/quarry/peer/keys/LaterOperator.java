package quarry.peer.keys;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import quarry.core.identity.Certificates;
import quarry.wire.CooperativeFile;
import quarry.wire.InvitationFile;

/**
 * The operator with a later release, whose certificates have fields that this one does not know.
 */
public final class LaterOperator {
  private LaterOperator() {}

  /** A new machine of the named member. */
  public static Profile join(Path cooperative, String name, ByteString additions)
      throws IOException {
    Path file = Files.createTempDirectory(cooperative, name).resolve("invitation");
    Cooperative.open(cooperative)
        .invite(name, "north", true, Instant.now().plus(Duration.ofDays(365)))
        .write(file);
    InvitationFile plain = new MessageFile<>("invitation", InvitationFile.parser()).read(file);
    CooperativeFile state =
        new MessageFile<>("cooperative", CooperativeFile.parser())
            .read(cooperative.resolve("cooperative.key"));
    var body = plain.getMember().getBody().toBuilder().setAdditions(additions).build();
    var member = Certificates.member(new Ed25519Key(state.getRootSeed()), body);
    return new Invitation(plain.toBuilder().setMember(member).build())
        .join(file.resolveSibling("profile"));
  }
}
