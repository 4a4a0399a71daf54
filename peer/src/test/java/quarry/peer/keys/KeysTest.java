package quarry.peer.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.Identity;
import quarry.peer.TestCooperative;

class KeysTest {
  private final Instant now = Instant.now();
  @TempDir Path folder;
  private TestCooperative cooperative;

  @BeforeEach
  void found() throws IOException {
    cooperative = TestCooperative.in(folder);
  }

  private Invitation invite(String name, int days) throws IOException {
    return cooperative.operator().invite(name, "north", true, now.plus(Duration.ofDays(days)));
  }

  @Test
  void anotherSpellingOfAMembersNameGetsNoSecondVote() throws IOException {
    invite("Ren\u00e9e Li", 1);
    for (String spelling : List.of("ren\u00e9e li", "Rene\u0301e Li", "Ren\u00e9e \u00a0Li")) {
      assertThatThrownBy(() -> invite(spelling, 1)).hasMessageContaining("was invited before");
    }
    assertThat(invite("Ren\u00e9e Li 2", 1).member().getName()).endsWith("2");
  }

  @Test
  void thePublicKeyIsThatOfRfc8032() {
    String seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    assertThat(new Ed25519Key(ByteString.fromHex(seed)).publicKey().hex())
        .isEqualTo("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  }

  @Test
  void anInvitationSurvivesAnEditorAndDamageIsNamed() throws IOException {
    Contact contact = Contact.parse("lab.example.edu:7000");
    cooperative.operator().setContacts(List.of(contact));
    Path file = folder.resolve("my invitation.txt");
    invite("member", 365).write(file);
    String text = Files.readString(file);
    Files.writeString(file, "\uFEFF\r\n" + text.replace("\n", "\r\n") + "\r\n");
    Profile profile = Invitation.read(file).join(folder.resolve("laptop"));
    assertThat(Profile.open(profile.folder()).contacts()).containsExactly(contact);
    assertThat(profile.trust().signatures().identify(profile.identity().credential()).ownerName())
        .isEqualTo("member");

    Files.writeString(file, text.substring(0, text.length() - 41));
    assertThatThrownBy(() -> Invitation.read(file)).hasMessageContaining("damaged or cut short");
    Files.writeString(file, text.replace("invitation 1", "invitation 2"));
    assertThatThrownBy(() -> Invitation.read(file)).hasMessageContaining("newer Quarry");
    Files.writeString(file, "Dear member,");
    assertThatThrownBy(() -> Invitation.read(file)).hasMessageContaining("has no line");
  }

  @Test
  void anInvitationPastedFromAnEmailJoins() throws IOException {
    Path file = folder.resolve("pasted.txt");
    String earlier = "";
    // Names of three lengths give the three ways in which base 64 ends.
    for (String name : List.of("a", "ab", "abc")) {
      invite(name, 365).write(file);
      String text = Files.readString(file);
      String mail =
          "Grüße,\nyour Quarry invitation 1 of 1:\n\n" + text + "Bye\n-- \nTel. +1 555/0100";
      for (String pasted :
          List.of(
              mail,
              mail.replaceAll("(?m)^", "> > ").replace(' ', '\u00a0'),
              mail.replace('\n', ' '),
              mail.replace("quarry invitation", "Quarry\n> invitation"),
              mail + "\n" + text.replaceAll("(?m)^", "| "))) {
        for (Charset charset : List.of(UTF_8, UTF_16, ISO_8859_1)) {
          Files.writeString(file, pasted, charset);
          assertThat(Invitation.read(file).member().getName()).isEqualTo(name);
        }
      }
      earlier += mail + "\n";
    }
    Files.writeString(file, earlier);
    assertThatThrownBy(() -> Invitation.read(file)).hasMessageContaining("more than one");
    Files.writeString(file, earlier, UTF_16LE);
    assertThatThrownBy(() -> Invitation.read(file)).hasMessageContaining("not UTF-8");
  }

  @Test
  void contactsTakeCommentsAndPastedTextAndAMistakeIsNamedByItsLine() throws IOException {
    Profile profile = cooperative.join("member");
    Path file = profile.folder().resolve("contacts.txt");
    String text = "# café\r\n\u00a0lab.example.edu:7000\u00a0# upstairs\r\n\t\r\n[::1] : 80#here";
    for (Charset charset : List.of(UTF_8, UTF_16)) {
      Files.writeString(file, "\u200e" + text, charset);
      assertThat(profile.contacts()).hasToString("[lab.example.edu:7000, [::1]:80]");
    }
    Files.writeString(file, text, ISO_8859_1);
    assertThatThrownBy(profile::contacts).hasMessageContaining("not UTF-8 text at line 2");
    Files.writeString(file, "a:1\n\nhttp://b\n");
    assertThatThrownBy(profile::contacts).hasMessageContaining("line 3: \"http://b\" is not");
  }

  @Test
  void aRenameThatIsDeniedForAMomentIsTriedAgain() throws IOException {
    int[] tries = {0};
    PrivateFiles.retryWhileDenied(() -> {
      if (++tries[0] < 4) {
        throw new AccessDeniedException("status");
      }
    });
    assertThat(tries[0]).isEqualTo(4);
  }

  @Test
  void keysAreReadableOnlyByTheirUser() throws IOException {
    Path invitation = folder.resolve("invitation");
    invite("member", 365).write(invitation);
    Path laptop = Invitation.read(invitation).join(folder.resolve("laptop")).folder();
    assertThat(Files.getPosixFilePermissions(laptop))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (Path file :
        List.of(
            invitation,
            laptop.resolve("machine.key"),
            cooperative.folder().resolve("cooperative.key"))) {
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aMembersMachinesShareOneVoteAndAreRevokedTogether() throws IOException {
    Identity laptop = cooperative.join("member").identity();
    Identity desktop = cooperative.join("member").identity();
    Profile witness = cooperative.join("witness");
    assertThat(laptop.owner()).isEqualTo(desktop.owner());
    witness.adopt(cooperative.operator().revoke(laptop.peer().key()));
    assertThat(List.of(laptop, desktop)).filteredOn(witness.trust()::admits).containsOnly(desktop);
    witness.adopt(Cooperative.open(cooperative.folder()).revoke("member"));
    assertThat(Profile.open(witness.folder()).trust().admits(desktop)).isFalse();
    assertThatThrownBy(() -> cooperative.operator().revoke("membr")).hasMessageContaining("nobody");
    assertThatThrownBy(() -> witness.adopt(TestCooperative.in(folder).operator().charter()))
        .hasMessageContaining("not from Test");
  }

  @Test
  void aRevokedMemberWhoIsInvitedAgainGetsANewKey() throws IOException {
    cooperative.join("member");
    cooperative.operator().revoke("member");
    Profile fresh = cooperative.join("member");
    assertThat(fresh.trust().admits(fresh.identity())).isTrue();
  }

  @Test
  void expiryWarnsEarlyAndRenewingKeepsTheMachinesIdentity() throws IOException {
    Path laptop = folder.resolve("laptop");
    Profile old = invite("member", 40).join(laptop);
    assertThat(old.expiryWarning(now)).isEmpty();
    assertThat(old.expiryWarning(now.plus(Duration.ofDays(11))).get()).contains("expires on");
    assertThat(old.expiryWarning(now.plus(Duration.ofDays(41))).get()).contains("expired on");
    Profile renewed = invite("member", 400).join(laptop);
    assertThat(renewed.identity().peer()).isEqualTo(old.identity().peer());
    assertThat(renewed.expiryWarning(now.plus(Duration.ofDays(41)))).isEmpty();
    assertThatThrownBy(() -> invite("other", 400).join(laptop)).hasMessageContaining("belongs to");
    assertThatThrownBy(() -> invite("late", -1).join(laptop)).hasMessageContaining("expired");
  }

  @Test
  void joiningAgainMendsADamagedCharter() throws IOException {
    Path laptop = folder.resolve("laptop");
    Profile old = invite("member", 40).join(laptop);
    Files.write(laptop.resolve("charter"), new byte[300]);
    assertThatThrownBy(() -> Profile.open(laptop)).hasMessageContaining("quarry join");
    assertThatThrownBy(() -> invite("other", 40).join(laptop)).hasMessageContaining("belongs to");
    Invitation foreign =
        Cooperative.create(folder.resolve("foreign"), "Elsewhere", _ -> {})
            .invite("stranger", "north", true, Instant.now().plus(Duration.ofDays(1)));
    assertThatThrownBy(() -> foreign.join(laptop))
        .hasMessageContaining("another membership, member")
        .hasMessageNotContaining("Elsewhere");
    invite("member", 40).join(laptop);
    assertThat(Profile.open(laptop).identity().peer()).isEqualTo(old.identity().peer());
  }

  @Test
  void addressesAreReadAsPeopleTypeThem() {
    assertThat(Address.parse(" lab.example.edu ")).hasToString("lab.example.edu:7411");
    assertThat(Address.parse("[2001:db8::1]:80")).hasToString("[2001:db8::1]:80");
    for (String wrong : List.of("", "host:99999", "http://host", "::1", "abc@host:1")) {
      assertThatThrownBy(() -> Contact.parse(wrong)).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
