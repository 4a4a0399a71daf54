package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.Identity;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.net.ClientConnection.HeldCharters;
import quarry.wire.PeerListing;

class WitnessesTest {
  @TempDir Path dir;
  private Cooperative cooperative;
  private final List<Identity> peers = new ArrayList<>();

  @BeforeEach
  void found() throws IOException {
    cooperative = Cooperative.create(dir.resolve("cooperative"), "Test", _ -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whoeverMayRotateHearsAPeerThatConfirmedWhateverThePeersListOrAnnounce(boolean alwaysOn)
      throws IOException {
    for (int i = 0; i < 8; i++) {
      join("m" + i, false, alwaysOn);
    }
    for (int i = 0; alwaysOn && i < 3; i++) {
      join("laptop" + i, false, false);
    }
    Random random = new Random(1);
    int bothAllowed = 0;
    for (int round = 0; round < 2000; round++) {
      List<Identity> savers = some(peers, random);
      List<Identity> heard = some(peers, random);
      Witnesses confirming = seenBy(savers, random);
      if (confirming.countAmong(savers) >= confirming.needed()
          && !seenBy(heard, random).mayHaveMissedAChange()) {
        bothAllowed++;
        assertThat(heard).containsAnyElementsOf(savers);
      }
    }
    assertThat(bothAllowed).isGreaterThan(100);
  }

  @Test
  void aFirstContactThatDoesNotAnswerCountsThoughItHasNoKey() throws IOException {
    for (int i = 0; i < 4; i++) {
      join("m" + i, true, false);
    }
    List<Contact> first = peers.stream().map(it -> new Contact(addressOf(it), null)).toList();
    Witnesses witnesses =
        new Witnesses(
            List.of(listing(peers.getFirst()).build()),
            first,
            Map.of(first.getFirst(), answerOf(peers.getFirst())),
            cooperative);
    assertThat(witnesses.needed()).isEqualTo(3);
    assertThat(witnesses.silent()).hasSize(3);
    assertThat(witnesses.forgotten()).isEqualTo(3);
  }

  @Test
  void theMachinesOfOneAlwaysOnMemberAreOneWitness() throws IOException {
    for (String name : List.of("lab", "lab", "lab", "other", "third")) {
      join(name, false, true);
    }
    Witnesses witnesses = new Witnesses(List.of(), List.of(), Map.of(), cooperative);
    assertThat(witnesses.countAmong(peers.subList(0, 3))).isOne();
  }

  @Test
  void onlyTheOperatorOrTheDateEndsAWitness() throws IOException {
    for (int i = 0; i < 4; i++) {
      join("m" + i, false, true);
    }
    cooperative.invite("expired", "main", false, true, Instant.now().minusSeconds(1));
    cooperative.revoke("m3");
    List<PeerListing> gone = peers.stream().map(it -> listing(it).setGone(true).build()).toList();
    assertThat(new Witnesses(gone, List.of(), Map.of(), cooperative).silent())
        .containsExactly("m0", "m1", "m2");
  }

  @Test
  void aRotationHearsAMachineThatConfirmedThoughItsMemberHasAnother() throws IOException {
    for (String name : List.of("lab", "m1", "m2", "lab", "m4", "m5")) {
      join(name, false, true);
    }
    assertTheFirstThreeAreMissed(cooperative);
    assertTheFirstThreeAreMissed(cooperative, List.of());
  }

  @Test
  void andThoughOneVolunteerHasAllThree() throws IOException {
    for (String name : List.of("lab", "lab", "lab", "m3", "m4", "m5")) {
      join(name, false, false);
    }
    assertTheFirstThreeAreMissed(cooperative);
  }

  @Test
  void andThoughAllThreeWereInvitedAfterTheBackup() throws IOException {
    assertTheFirstThreeAreMissed(backUpAndInviteThreeMore());
  }

  @Test
  @ExpectedToFail(
      value = "neither the folder nor a peer that answers knows of those who confirmed",
      withExceptions = AssertionError.class)
  void andThoughNobodyElseHasEverMetThem() throws IOException {
    assertTheFirstThreeAreMissed(backUpAndInviteThreeMore(), List.of());
  }

  @Test
  @ExpectedToFail(
      value = "the folder counts members, and no peer that answers remembers their machines",
      withExceptions = AssertionError.class)
  void andThoughNobodyElseHasMetThatVolunteersMachines() throws IOException {
    for (String name : List.of("lab", "lab", "lab", "m3", "m4", "m5")) {
      join(name, false, false);
    }
    assertTheFirstThreeAreMissed(cooperative, List.of());
  }

  private Cooperative backUpAndInviteThreeMore() throws IOException {
    for (int i = 0; i < 3; i++) {
      join("early" + i, false, true);
    }
    Cooperative backup = Cooperative.open(dir.resolve("cooperative"));
    for (int i = 0; i < 3; i++) {
      join("later" + i, false, true);
    }
    Collections.reverse(peers);
    return backup;
  }

  @Test
  void anUnusedInvitationKeepsNoChangeFromBeingConfirmed() throws IOException {
    for (int i = 0; i < 6; i++) {
      join("m" + i, false, i < 2);
    }
    cooperative.invite("library", "main", false, true, Instant.now().plus(Duration.ofDays(1)));
    Witnesses witnesses = afterABlackout(peers, cooperative);
    assertThat(witnesses.countAmong(peers)).isGreaterThanOrEqualTo(witnesses.needed());
  }

  @Test
  void aRotationHearsOneOfTwoWhoConfirmedThoughMoreWereInvitedSince() throws IOException {
    for (String name : List.of("m0", "m1", "laptop", "m3")) {
      join(name, false, name.startsWith("m"));
    }
    Witnesses confirming = afterABlackout(peers.subList(0, 3), cooperative);
    assertThat(confirming.countAmong(peers.subList(0, 2))).isLessThan(confirming.needed());
    assertThat(confirming.countAmong(peers.subList(0, 3))).isEqualTo(confirming.needed());
    join("m4", false, true);
    join("m5", false, true);
    assertThat(afterABlackout(peers.subList(3, 6), cooperative).mayHaveMissedAChange()).isTrue();
    assertThat(afterABlackout(peers.subList(1, 5), cooperative).mayHaveMissedAChange()).isFalse();
  }

  /** Each name is invited again with the other right. A revoked one keeps the right. */
  @ParameterizedTest
  @ValueSource(strings = {"m0", "laptop", "m0 m0", "m1 laptop m1", "revoked"})
  void andThoughRightsHaveChangedSinceAnyBackup(String changes) throws IOException {
    for (String name : List.of("laptop", "m0", "m1", "m2", "m3", "m4", "other")) {
      join(name, false, name.startsWith("m"));
    }
    List<Cooperative> backups = new ArrayList<>();
    for (String change : changes.split(" ", -1)) {
      boolean isRevoked = change.equals("revoked");
      String name = isRevoked ? "m0" : change;
      if (isRevoked) {
        cooperative.revoke(name);
      }
      backups.add(Cooperative.open(dir.resolve("cooperative")));
      join(name, false, isRevoked || !cooperative.member(name).orElseThrow().getAlwaysOn());
    }
    Identity third = peers.get(6);
    int confirmed = 0;
    for (Identity one : peers) {
      for (Identity other : peers) {
        List<Identity> savers = List.of(one, other, third);
        List<Identity> rest = peers.stream().filter(it -> !savers.contains(it)).toList();
        if (afterABlackout(savers, cooperative).countAmong(savers) >= Witnesses.ENOUGH) {
          confirmed++;
          assertThat(backups)
              .allMatch(it -> afterABlackout(rest, peers, it).mayHaveMissedAChange());
        }
      }
    }
    assertThat(confirmed).isPositive();
  }

  private void assertTheFirstThreeAreMissed(Cooperative rotating) {
    assertTheFirstThreeAreMissed(rotating, peers);
  }

  /** If the first three peers can confirm a change, the others alone must not allow a rotation. */
  private void assertTheFirstThreeAreMissed(Cooperative rotating, List<Identity> remembered) {
    List<Identity> savers = peers.subList(0, 3);
    Witnesses confirming = afterABlackout(savers, cooperative);
    boolean isConfirmed = confirming.countAmong(savers) >= confirming.needed();
    Witnesses rest = afterABlackout(peers.subList(3, peers.size()), remembered, rotating);
    assertThat(isConfirmed && !rest.mayHaveMissedAChange())
        .as("silent: %s", rest.silent())
        .isFalse();
  }

  private Witnesses afterABlackout(List<Identity> back, Cooperative folder) {
    return afterABlackout(back, List.of(), folder);
  }

  /** Only those that are back are listed, and those that their disks remember. */
  private Witnesses afterABlackout(
      List<Identity> back, List<Identity> remembered, Cooperative folder) {
    Map<Contact, HeldCharters> answers = new HashMap<>();
    back.forEach(it -> answers.put(new Contact(addressOf(it), it.peer()), answerOf(it)));
    List<PeerListing> listed =
        Stream.concat(back.stream(), remembered.stream())
            .map(it -> listing(it).setAlwaysOn(isAlwaysOn(it)).build())
            .toList();
    return new Witnesses(listed, List.copyOf(answers.keySet()), answers, folder);
  }

  private static boolean isAlwaysOn(Identity peer) {
    return peer.credential().getMember().getBody().getAlwaysOn();
  }

  private Witnesses seenBy(List<Identity> answering, Random random) {
    List<PeerListing> listed =
        some(peers, random).stream()
            .map(it ->
                listing(it)
                    .setAlwaysOn(it.ownerName().startsWith("m") && random.nextBoolean())
                    .setGone(random.nextInt(8) == 0)
                    .build())
            .toList();
    Map<Contact, HeldCharters> answers = new HashMap<>();
    answering.forEach(it -> answers.put(new Contact(addressOf(it), it.peer()), answerOf(it)));
    return new Witnesses(listed, List.copyOf(answers.keySet()), answers, cooperative);
  }

  private static List<Identity> some(List<Identity> all, Random random) {
    double chance = random.nextDouble();
    return all.stream().filter(_ -> random.nextDouble() < chance).toList();
  }

  private PeerListing.Builder listing(Identity peer) {
    return PeerListing.newBuilder()
        .setPeerKey(peer.peer().bytes())
        .setOwnerName(peer.ownerName())
        .setAddress(addressOf(peer).toString());
  }

  private Address addressOf(Identity peer) {
    return new Address("127.0.0.1", 1 + peers.indexOf(peer));
  }

  private static HeldCharters answerOf(Identity peer) {
    return new HeldCharters(peer, List.of(), List.of(), true);
  }

  private void join(String name, boolean maySubmit, boolean alwaysOn) throws IOException {
    Instant end = Instant.now().plus(Duration.ofDays(1));
    peers.add(
        cooperative
            .invite(name, "main", maySubmit, alwaysOn, end)
            .join(dir.resolve("peer" + peers.size()))
            .identity());
  }
}
