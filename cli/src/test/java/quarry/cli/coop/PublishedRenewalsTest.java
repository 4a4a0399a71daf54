package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.wire.MemberCertificate;

class PublishedRenewalsTest {
  @Test
  void noShardPassesTheOneChunkInWhichPeersLook() {
    var large = MemberCertificate.Body.newBuilder().setName("n".repeat(20_000));
    var members =
        IntStream.range(0, 128)
            .mapToObj(i ->
                MemberCertificate.newBuilder()
                    .setBody(large.setOwnerKey(new Hash(i, 0, 0, 0).bytes()))
                    .build());
    assertThat(PublishedRenewals.shards(members.toList()))
        .map(it -> it.chunks().size())
        .containsOnly(1);
  }
}
