package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.Certificates;
import quarry.core.identity.Charters;
import quarry.core.identity.Signatures;
import quarry.core.identity.Successions;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.peer.TestCooperative;
import quarry.wire.Charter;
import quarry.wire.Credential;
import quarry.wire.MemberCertificate;

class RotationTest {
  @TempDir Path folder;
  private TestCooperative cooperative;
  private Cooperative oldCopy;
  private Profile member;
  private Trust trust;

  @BeforeEach
  void found() throws IOException {
    cooperative = TestCooperative.in(folder);
    member = cooperative.join("member");
    trust = member.trust();
    Files.copy(cooperative.folder().resolve("cooperative.key"), folder.resolve("cooperative.key"));
    oldCopy = Cooperative.open(folder);
  }

  @Test
  void aLaterKeysCharterWinsWhateverTheSerialOfAnEarlier() throws IOException {
    for (int i = 0; i < 3; i++) {
      trust.update(oldCopy.revoke("member"));
      trust.update(oldCopy.amend(body -> body.setPanel(9)));
    }
    Charter rotated = cooperative.operator().rotate();
    assertThat(trust.update(rotated)).isTrue();
    assertThat(trust.update(oldCopy.amend(_ -> {}))).isFalse();
    assertThat(trust.charter()).isEqualTo(rotated);
    assertThat(trust.inForce()).isEqualTo(rotated.getBody());
  }

  @Test
  void aRevocationOutlastsARotationThatLacksIt() throws IOException {
    trust.update(oldCopy.revoke("member"));
    assertThat(trust.update(cooperative.operator().rotate())).isTrue();
    assertThat(trust.admits(member.identity())).isFalse();
  }

  @Test
  void butARetiredKeyRevokesNobody() throws IOException {
    trust.update(cooperative.operator().rotate());
    trust.update(oldCopy.revoke("member"));
    assertThat(trust.admits(member.identity())).isTrue();
  }

  @Test
  void aKeyCannotSignASerialOfItsSuccessor() {
    Ed25519Key root = Ed25519Key.generate();
    Charter.Body.Builder body = Certificates.newCharter(root.publicKey(), "Test");
    var signatures = new Signatures(root.publicKey(), Ed25519Key.VERIFIER, 8);
    Charter greedy = Certificates.charter(root, body.setSerial(Long.MAX_VALUE).build());
    assertThatThrownBy(() -> signatures.verify(greedy)).hasMessageContaining("range");
  }

  @Test
  void aForkIsRefusedEvenIfItIsLongerAndAfterARestart() throws IOException {
    member.adopt(cooperative.operator().rotate());
    for (int i = 0; i < 2; i++) {
      Charter fork = oldCopy.rotate();
      assertThatThrownBy(() -> Profile.open(member.folder()).adopt(fork))
          .hasMessageContaining("another succession");
    }
  }

  @Test
  void aSuccessionNeedsTheSignaturesOfBothKeys() throws IOException {
    Ed25519Key stranger = Ed25519Key.generate();
    Charter.Body seized =
        Successions.handOver(trust.charter().getBody(), stranger, stranger.publicKey());
    assertThatThrownBy(() -> trust.update(Certificates.charter(stranger, seized)))
        .isInstanceOf(Malformed.class);
    Charter.Body real = cooperative.operator().rotate().getBody();
    assertThatThrownBy(() -> trust.update(Certificates.charter(stranger, real)))
        .isInstanceOf(Malformed.class);

    MemberCertificate.Body invented =
        MemberCertificate.Body.newBuilder()
            .setOwnerKey(stranger.publicKey().bytes())
            .addAllSuccessions(seized.getSuccessionsList())
            .build();
    Credential forged =
        Certificates.machine(
            stranger, Certificates.member(stranger, invented), stranger.publicKey());
    assertThatThrownBy(() -> trust.signatures().identify(forged)).isInstanceOf(Malformed.class);
  }

  @Test
  void aRenewalKeepsItsKeyAndNewKeysOweNothingToTheOldRoot() throws IOException {
    cooperative.operator().rotate();
    Cooperative.open(cooperative.folder()).rotate();
    Cooperative operator = Cooperative.open(cooperative.folder());
    Profile renewed = invite(operator, "member").join(member.folder());
    assertThat(trust.signatures().identify(renewed.identity().credential()).owner())
        .isEqualTo(member.identity().owner());

    operator.revoke("member");
    oldCopy.revoke("member");
    for (String name : new String[] {"member", "newcomer"}) {
      assertThat(invite(operator, name).member().getOwnerKey())
          .isNotEqualTo(invite(oldCopy, name).member().getOwnerKey())
          .isNotEqualTo(member.identity().owner().bytes());
    }
  }

  @Test
  void aCopyThatHasRotatedRevokesTheKeysThatTheOriginalGaveOut() throws IOException {
    Cooperative lost = cooperative.operator();
    lost.revoke("member");
    List<ByteString> keys =
        List.of(
            invite(lost, "member").member().getOwnerKey(),
            invite(lost, "newcomer").member().getOwnerKey());
    oldCopy.catchUp(List.of(lost.charter()));
    oldCopy.rotate();
    invite(oldCopy, "newcomer");
    oldCopy.revoke("member");
    assertThat(oldCopy.revoke("newcomer").getBody().getRevokedList()).containsAll(keys);
  }

  @Test
  @ExpectedToFail(
      value = "the copy cannot tell such a member from a new one, who must get a new key",
      withExceptions = AssertionError.class)
  void aCopyThatHasRotatedRenewsAMemberWhomTheOriginalInvited() throws IOException {
    ByteString key = invite(cooperative.operator(), "newcomer").member().getOwnerKey();
    oldCopy.rotate();

    assertThat(invite(oldCopy, "newcomer").member().getOwnerKey()).isEqualTo(key);
  }

  @Test
  void itDoesOnceTheOperatorVouchesForTheKey() throws IOException {
    Profile newcomer = cooperative.join("newcomer");
    Hash key = newcomer.identity().owner().key();
    oldCopy.rotate();
    assertThatThrownBy(() -> invite(oldCopy, "newcomer").join(newcomer.folder()))
        .hasMessageContaining("--member-key " + key.hex());
    assertThatThrownBy(() -> oldCopy.vouchForMember("member", key))
        .hasMessageContaining("no earlier root key");

    oldCopy.vouchForMember("newcomer", key);

    assertThat(invite(oldCopy, "newcomer").join(newcomer.folder()).identity().owner().key())
        .isEqualTo(key);
    oldCopy.revoke("newcomer");
    assertThatThrownBy(() -> oldCopy.vouchForMember("newcomer", key))
        .hasMessageContaining("revoked");
  }

  @Test
  void aReleaseKeyThatAThiefHasNamedEndsWithTheRotationWhateverItsDate() throws IOException {
    Cooperative operator = cooperative.operator();
    Charter thiefs =
        oldCopy.amend(it -> Charters.nameReleaseKey(it, new Hash(6, 6, 6, 6), Long.MAX_VALUE));
    trust.update(thiefs);
    operator.catchUp(List.of(thiefs));

    operator.rotate();
    operator.catchUp(List.of(thiefs));

    trust.update(operator.charter());
    assertThat(trust.inForce().getReleaseKey()).isEmpty();
    Hash own = new Hash(1, 2, 3, 4);
    trust.update(operator.amend(it -> Charters.nameReleaseKey(it, own, 5)));
    assertThat(trust.inForce().getReleaseKey()).isEqualTo(own.bytes());
  }

  @Test
  @ExpectedToFail(
      value = "it looks like one that a lost copy signed in good time",
      withExceptions = AssertionError.class)
  void aMembershipThatARetiredKeySignsIsRefused() throws IOException {
    trust.update(cooperative.operator().rotate());

    assertThat(trust.admits(invite(oldCopy, "invented").join(folder.resolve("thief")).identity()))
        .isFalse();
  }

  @Test
  void aRevokedKeyFromACopyIsNoReasonToLeave() throws IOException {
    Cooperative original = cooperative.operator();
    original.revoke("member");
    Path again = member.folder().resolveSibling("again");
    invite(original, "member").join(again);
    assertThatThrownBy(() -> invite(oldCopy, "member").join(again))
        .hasMessageContaining("was revoked")
        .hasMessageNotContaining("quarry leave");

    oldCopy.catchUp(List.of(original.charter()));
    invite(oldCopy, "member").join(again);
  }

  @Test
  void aCommandThatBeganBeforeARotationDoesNotOverwriteTheNewKey() throws IOException {
    Charter rotated = Cooperative.open(cooperative.folder()).rotate();
    assertThatThrownBy(() -> cooperative.join("late")).hasMessageContaining("just changed");
    assertThat(Cooperative.open(cooperative.folder()).charter()).isEqualTo(rotated);
  }

  @Test
  void aRotationPastTheLimitIsRefused() throws IOException {
    for (int i = 0; i < Successions.MAX; i++) {
      assertThat(trust.update(cooperative.operator().rotate())).isTrue();
    }
    assertThatThrownBy(cooperative.operator()::rotate).hasMessageContaining("4 times");
  }

  private static Invitation invite(Cooperative operator, String name) throws IOException {
    return operator.invite(name, "north", true, Instant.now().plus(Duration.ofDays(365)));
  }
}
