package quarry.peer.update;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.operator.Edition;
import quarry.core.operator.Topic;
import quarry.model.Hash;
import quarry.wire.Credential;
import quarry.wire.MemberCertificate;
import quarry.wire.Publication;

class RenewalTurnTest {
  private static final long DAY_MS = 86_400_000;

  private static MemberCertificate until(long day) {
    var body = MemberCertificate.Body.newBuilder().setExpiresMs(day * DAY_MS);
    return MemberCertificate.newBuilder().setBody(body).build();
  }

  private static RenewalTurn peer(int number) {
    Hash key = new Hash(number, 0, 0, 0);
    Credential credential = Credential.newBuilder().setMember(until(30)).build();
    return new RenewalTurn(new Identity(new PeerId(key), new OwnerId(key), credential));
  }

  private static Edition edition(long publishedMs) {
    var body = Publication.Body.newBuilder().setPublishedMs(publishedMs).setSpreadMs(DAY_MS);
    return new Edition(
        Topic.RENEWALS, ByteString.EMPTY, new Hash(publishedMs, 0, 0, 0), body.build());
  }

  @Test
  void thirtyThousandPeersDoNotReadAtOnceAndNoLaterEditionPutsThemOff() {
    List<RenewalTurn> peers = IntStream.range(0, 30_000).mapToObj(RenewalTurnTest::peer).toList();
    long before = 0;
    for (long nowMs = 0; nowMs <= 3_600_000; nowMs += 60_000) {
      long atMs = nowMs;
      Edition latest = edition(nowMs - nowMs % 1_200_000);
      long readers = peers.stream().filter(it -> it.isTimeToRead(latest, 30_000, atMs)).count();
      assertThat(readers - before).isLessThan(60 * 40);
      before = readers;
    }
    assertThat(before).isEqualTo(peers.size());
  }

  @Test
  void aCertificateThatALaterEditionReplacesIsNotTaken() {
    RenewalTurn peer = peer(1);
    peer.read(edition(0), until(400));
    peer.read(edition(1), until(7));

    assertThat(peer.takeIfDue(DAY_MS)).isEmpty();
  }

  @Test
  void soTheLatestIsReadFirstButOneThatNobodyServesWithdrawsNothing() {
    RenewalTurn peer = peer(1);
    peer.read(edition(0), until(400));

    assertThat(peer.isTimeToRead(edition(DAY_MS), 30_000, DAY_MS)).isTrue();
    peer.read(edition(DAY_MS), null);
    assertThat(peer.takeIfDue(DAY_MS)).contains(until(400));
  }
}
