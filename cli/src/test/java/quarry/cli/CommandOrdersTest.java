package quarry.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.Identity;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.DataFolder;
import quarry.peer.client.KnownPeers;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.update.Renewal;

/**
 * No order of the operator's commands, restores, overlaps and lagging peers undoes a revocation, a
 * change of the release key or a renewal.
 */
@Timeout(240)
class CommandOrdersTest {
  private static final List<Integer> PEERS = List.of(0, 1, 2);
  private static final int STEPS = 14;
  private static final String UNSAFE = "not yet safe";

  @TempDir Path dir;
  private Path folder;
  private Profile operator;
  private final Map<Integer, Daemon> running = new HashMap<>();
  private final Map<Integer, Contact> addresses = new HashMap<>();
  private final Map<String, Profile> members = new ConcurrentHashMap<>();
  private final List<Path> backups = new ArrayList<>();

  private final List<String> history = new CopyOnWriteArrayList<>();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final Set<String> renewed = ConcurrentHashMap.newKeySet();
  private final List<Path> releaseKeys = new CopyOnWriteArrayList<>();

  /** The number of the last release key that the folder made, and the same for each backup. */
  private volatile int releaseKeysOfFolder;

  private final Map<Path, Integer> releaseKeysOfBackup = new HashMap<>();

  @BeforeEach
  void up() throws Exception {
    folder = dir.resolve("cooperative");
    quarry("init", "Test", "--members", 3, "--dir", folder).expect(Exit.OK);
    operator = join("operator");
    for (int peer : PEERS) {
      join("peer" + peer);
    }
    enrol();
    enrol();
    heal();
    backUp();
  }

  @AfterEach
  void down() {
    running.values().forEach(Daemon::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void inRandomOrders(long seed) throws Exception {
    Random random = new Random(seed);
    int rotations = 0;
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(10)) {
        case 0 -> backUp();
        case 1 -> enrol();
        case 2 -> together(command(random, false), command(random, true));
        case 3 -> lag(random);
        case 4 -> {
          if (rotations++ < 4) {
            // As the manual says to, for members who have neither a peer nor a renewal.
            inviteEveryone();
            rotate();
          }
        }
        default -> command(random, true).run();
      }
      if (random.nextInt(3) == 0) {
        restore(backups.get(random.nextInt(backups.size())));
      }
    }
    assertNothingIsUndone();
  }

  @Test
  void aReplacedReleaseKeyStaysOutWhenAnOldCopyOutrunsTheGridAtALaggingPeer() throws Exception {
    replaceReleaseKey();
    heal();
    runOnly(List.of(1, 2));
    replaceReleaseKey();
    restore(backups.getFirst());
    runOnly(List.of(0));
    for (int count = 2; count < 5; count++) {
      run("shares", "operator", count);
    }
    heal();
    assertNothingIsUndone();
  }

  @Test
  void anOldCopyKeepsRenewalsAndRevocationsOfMembersWhomItNeverKnew() throws Exception {
    enrol();
    enrol();
    renew("m2");
    revoke("m3");
    revoke("m0");
    restore(backups.getFirst());
    renew("m0", "m1");
    assertNothingIsUndone();
  }

  @Test
  void aRotationKeepsTheRenewalsAndNeedsMoreThanALonePeer() throws Exception {
    renew("m0");
    restore(backups.getFirst());
    runOnly(List.of(0));
    assertThat(attempt("rotate").expect(Exit.NO_ANSWER).err()).contains("only 1 of 3");
    attempt("renew", "m1").expect(Exit.NO_ANSWER);
    heal();
    rotate();
    assertNothingIsUndone();
  }

  @Test
  void aRenewalThatBeganBeforeARevocationDecidesAfterIt() throws Exception {
    Thread renewal = Thread.ofPlatform().unstarted(() -> renew("--all"));
    Cooperative.inTurn(
            folder,
            _ -> {
              renewal.start();
              while (renewal.isAlive()
                  && Stream.of(renewal.getStackTrace())
                      .noneMatch(it -> it.getClassName().endsWith("FileTurn"))) {
                Thread.onSpinWait();
              }
              revoke("m0");
              return renewal;
            })
        .join();
    assertThat(renewed).contains("m1").doesNotContain("m0");
    assertNothingIsUndone();
  }

  @Test
  void anOldCopyRotatesOnlyOnceItKnowsTheMembersWhoAreOnline() throws Exception {
    join("peer3");
    runOnly(List.of(0, 1, 2, 3));
    awaitAgreement();
    restore(backups.getFirst());
    assertThat(attempt("rotate").expect(Exit.USAGE).err()).contains("peer3");
    join("peer3");
    rotate();
    assertThat(join("peer3").identity().credential().getMember().getBody().getSuccessionsCount())
        .isOne();
  }

  @Test
  void aMemberWhoIsAwayWithTooManyOthersIsRevokedOnlyByForce() throws Exception {
    runOnly(List.of(0));
    await(
        "the others are found gone",
        () -> running.get(0).call(peer -> peer.membership().members().offline().size()) == 2);
    assertThat(attempt("revoke", "peer1").expect(Exit.BUSY).err()).contains("does not answer");
    assertThat(Cooperative.open(folder).charter().getBody().getRevokedList()).isEmpty();
    assertThat(attempt("revoke", "peer1", "--force").expect(Exit.NO_ANSWER).err()).contains(UNSAFE);
    assertThat(Cooperative.open(folder).charter().getBody().getRevokedList()).hasSize(1);
    runOnly(List.of(0, 2));
    boolean _ = folder.resolve("revocation.lock").toFile().delete();
    attempt("revoke", "peer1", "--force").expect(Exit.OK);
  }

  @Test
  void machinesThatHaveLeftForGoodAreNotAway() throws Exception {
    for (int peer : List.of(1, 2)) {
      DataFolder.bequeath(dir.resolve("peer" + peer));
      running.remove(peer).close();
    }
    await(
        "the others are found gone",
        () -> running.get(0).call(peer -> peer.membership().members().offline().size()) == 2);
    attempt("revoke", "peer1").expect(Exit.OK);
  }

  @Test
  void aRenewalThatOnlyASleepingPeerKnowsOutlastsOneFromAnOldCopy() throws Exception {
    runOnly(List.of(0));
    renew("m0", "--few-peers");
    restore(backups.getFirst());
    runOnly(List.of(1, 2));
    renew("m1");
    renew("m1");
    heal();
    for (String member : List.of("m1", "m0")) {
      for (int peer : PEERS) {
        await(member + " is renewed at " + peer, () -> isRenewedAt(peer, members.get(member)));
      }
    }
    runOnly(List.of());
    runOnly(List.of(1));
    await("that outlasts a restart", () -> isRenewedAt(1, members.get("m0")));
  }

  @Test
  void andTheCopyLearnsItBeforeItRotates() throws Exception {
    runOnly(List.of(0));
    renew("m0", "--few-peers");
    restore(backups.getFirst());
    runOnly(List.of(1, 2));
    renew("m1");
    heal();
    await("m0 is renewed", () -> isRenewedAt(1, members.get("m0")));
    rotate();
    assertThat(Cooperative.open(folder).member("m0").orElseThrow().getExpiresMs())
        .isGreaterThan(members.get("m0").identity().expiresMs());
    assertNothingIsUndone();
  }

  @Test
  void aShortInvitationWithdrawsNoRenewal() throws Exception {
    renew("m0");
    Cooperative.open(folder).invite("m0", "main", true, Instant.now());
    renew("m1");
    assertThat(isRenewedAt(0, members.get("m0"))).isTrue();
  }

  @Test
  void aRightOfAShortInvitationIsRenewedOnlyAsLongAsAsked() throws Exception {
    Instant soon = Instant.now().plus(Duration.ofDays(31));
    Cooperative.open(folder).invite("guest", "main", false, soon.plusSeconds(10_000_000));
    Cooperative.open(folder).invite("guest", "main", true, Instant.now().plusSeconds(3600));
    run("renew", "guest", "--valid=30d");
    assertThat(Cooperative.open(folder).member("guest").orElseThrow().getExpiresMs())
        .isLessThan(soon.toEpochMilli());
  }

  @Test
  void norDoesItKeepTheNextFromTheFirstMachine() throws Exception {
    Cooperative.open(folder).invite("m0", "main", true, Instant.now().plusSeconds(3600));
    renew("m0", "--valid=50d");
    assertThat(isRenewedAt(0, members.get("m0"))).isTrue();
  }

  @Test
  void allKeepsTheTermsOfAnExpiredInvitationThatAnyOtherStillGives() throws Exception {
    Instant now = Instant.now();
    Cooperative.open(folder).invite("guest", "main", false, now.plus(Duration.ofDays(200)));
    Cooperative.open(folder).invite("guest", "main", true, now.plus(Duration.ofDays(100)));
    Cooperative.open(folder).invite("guest", "north", true, now);

    renew("--all");

    var renewed = Cooperative.open(folder).member("guest").orElseThrow();
    assertThat(renewed.getMaySubmit()).isTrue();
    assertThat(renewed.getCampus()).isEqualTo("north");
  }

  @Test
  void allIncludesAMemberWhoseShortInvitationHasExpiredButNotItsRights() throws Exception {
    Instant end = Instant.now().plus(Duration.ofDays(100));
    Profile guest =
        Cooperative.open(folder).invite("guest", "main", false, end).join(dir.resolve("guest"));
    Cooperative.open(folder).invite("guest", "main", true, Instant.now());

    renew("--all");

    assertThat(isRenewedAt(0, guest)).isTrue();
    assertThat(Cooperative.open(folder).member("guest").orElseThrow().getMaySubmit()).isFalse();
  }

  @Test
  void aShortRenewalReachesItsMachineAndALongerOneTheOthers() throws Exception {
    Instant end = Instant.now().plus(Duration.ofDays(10));
    Profile desktop =
        Cooperative.open(folder).invite("guest", "main", false, end).join(dir.resolve("desktop"));
    renew("guest");
    Profile laptop =
        Cooperative.open(folder)
            .invite("guest", "main", true, Instant.now().plusSeconds(3600))
            .join(dir.resolve("laptop"));

    renew("guest", "--valid=30d");

    Identity later = Renewal.fetchIfDue(laptop, addresses.get(0)).identity();
    assertThat(later.expiresMs()).isGreaterThan(laptop.identity().expiresMs());
    assertThat(later.maySubmit()).isTrue();
    assertThat(Renewal.fetchIfDue(desktop, addresses.get(0)).identity().expiresMs())
        .isGreaterThan(later.expiresMs());
  }

  @Test
  void aRotationKeepsTheFoldersOwnReleaseKeyButNotAThiefs() throws Exception {
    replaceReleaseKey();
    run("rotate");
    assertNothingIsUndone();

    backUp();
    replaceReleaseKey();
    restore(backups.getLast());
    assertThat(attempt("rotate").expect(Exit.USAGE).err()).contains("stolen");
    Shell rotated = attempt("rotate", "--drop-release-key").expect(Exit.OK);

    assertThat(releaseKeys).noneMatch(this::publishesWith);
    assertThat(rotated.err()).contains("is dropped");
  }

  @Test
  void anOldCopyNamesAMemberWhomItKnowsOnlyAsRevoked() throws Exception {
    revoke("m0");
    Profile again =
        Cooperative.open(folder)
            .invite("m0", "main", true, Instant.now().plusSeconds(3600))
            .join(dir.resolve("again"));
    restore(backups.getFirst());

    assertThat(attempt("renew", "--all").expect(Exit.OK).err()).contains("left out: m0");
    Cooperative.open(folder).invite("m0", "main", true, Instant.now().plusSeconds(3600));
    renew("--all");
    assertThat(isRenewedAt(0, again)).isTrue();
  }

  @Test
  void anOldCopyRotatesWithoutDroppingALaterReleaseKey() throws Exception {
    replaceReleaseKey();
    restore(backups.getFirst());

    assertThat(attempt("rotate").expect(Exit.USAGE).err()).contains("--key FILE");
    assertThat(Cooperative.open(folder).charter().getBody().getSuccessionsList()).isEmpty();
    run("rotate", "--key", releaseKeys.getLast());

    assertThat(publishesWith(releaseKeys.getLast())).isTrue();
  }

  private boolean isRenewedAt(int peer, Profile member) {
    try {
      var found = ClientConnection.renewalAt(member, addresses.get(peer), Duration.ofSeconds(5));
      return found.getBody().getExpiresMs() > member.identity().expiresMs();
    } catch (IOException notYet) {
      return false;
    }
  }

  @Test
  void aRevocationThatOnlyOnePeerHasIsNotConfirmed() throws Exception {
    runOnly(List.of(0));
    assertThat(attempt("revoke", "m0", "--force").expect(Exit.NO_ANSWER).err())
        .contains(UNSAFE, "only 1 of the 3");
  }

  @Test
  void norIsTheStopOfARelease() throws Exception {
    replaceReleaseKey();
    runOnly(List.of(0));
    Shell stop =
        quarry("release", "stop", "--key", releaseKeys.getLast(), "--profile", operator.folder());
    assertThat(stop.expect(Exit.NO_ANSWER).err()).contains("only 1 of the 3");
  }

  @Test
  void evenIfNeitherTheProfileNorThatPeerRemembersTheOthers() throws Exception {
    replaceReleaseKey();
    runOnly(List.of());
    runOnly(List.of(0));
    Path fresh = join("fresh").folder();
    Contact lone = addresses.get(0);
    Shell stop =
        quarry(
            "release", "stop", "--key", releaseKeys.getLast(), "--profile", fresh, "--via", lone);
    assertThat(stop.expect(Exit.NO_ANSWER).err()).contains("only 1 of the 2");
  }

  @Test
  void aRotationKeepsAConfirmedRevocationThoughTwoOfItsThreePeersSleep() throws Exception {
    List<Integer> six = List.of(0, 1, 2, 3, 4, 5);
    for (int peer : six.subList(3, 6)) {
      join("peer" + peer);
    }
    runOnly(six);
    awaitAgreement();
    backUp();
    runOnly(List.of(0, 1, 2));
    attempt("revoke", "m0", "--force").expect(Exit.OK);
    revoked.add("m0");
    restore(backups.getLast());

    runOnly(List.of(3, 4, 5));
    assertThat(attempt("rotate").expect(Exit.NO_ANSWER).err()).contains("only 3 of 6");
    runOnly(List.of(2, 3, 4, 5));
    rotate();
    runOnly(six);
    awaitAgreement();
    assertNothingIsUndone();
  }

  @Test
  void andThoughAllThreeJoinedAfterTheBackupAndOnlyOtherPeersRememberThem() throws Exception {
    List<Integer> later = List.of(3, 4, 5);
    for (int peer : later) {
      join("peer" + peer);
    }
    runOnly(List.of(0, 1, 2, 3, 4, 5));
    awaitAgreement();
    runOnly(later);
    attempt("revoke", "m0", "--force").expect(Exit.OK);
    restore(backups.getFirst());
    later.forEach(addresses::remove);

    heal();
    assertThat(attempt("rotate").expect(Exit.NO_ANSWER).err()).contains("peer3; peer4; peer5");
  }

  @Test
  void anUnusedAlwaysOnInvitationKeepsNoChangeFromBeingConfirmed() throws Exception {
    for (String name : List.of("peer0", "peer1", "library")) {
      Cooperative.open(folder)
          .invite(name, "main", true, true, Instant.now().plus(Duration.ofDays(100)));
    }
    operator.setContacts(List.of(addresses.get(0)));
    attempt("shares", "operator", 2).expect(Exit.OK);
  }

  @Test
  void peersKeepARevocationThatARotationLacksAndTheOperatorIsTold() throws Exception {
    runOnly(List.of(0, 1));
    revoke("m0");
    restore(backups.getFirst());
    runOnly(List.of(2));
    run("rotate", "--few-peers");
    heal();
    runOnly(List.of());
    heal();

    for (int peer : List.of(0, 1)) {
      assertThatThrownBy(() ->
              ClientConnection.open(members.get("m0"), addresses.get(peer), Duration.ofSeconds(5))
                  .close())
          .hasMessageContaining("revoked");
    }
    assertThat(attempt("shares", "operator", 2).err()).contains("still keep: m0");
    revoke("m0");
    assertThat(attempt("shares", "operator", 2).err()).doesNotContain("still keep");
    assertNothingIsUndone();
  }

  @Test
  void alwaysOnMembersCountThoughNoPeerOrProfileRemembersThem() throws Exception {
    for (int peer = 0; peer < 6; peer++) {
      Cooperative.open(folder)
          .invite("peer" + peer, "main", true, true, Instant.now().plus(Duration.ofDays(100)));
    }
    assertThat(attempt("rotate").expect(Exit.NO_ANSWER).err())
        .contains("only 3 of 6", "peer3; peer4; peer5");
    revoke("m0");
    assertThat(revoked).as("who has no peer").contains("m0");
    boolean _ = folder.resolve("revocation.lock").toFile().delete();
    attempt("revoke", "peer3").expect(Exit.BUSY);
    attempt("revoke", "peer3", "--force").expect(Exit.OK);
    attempt("rotate").expect(Exit.OK);
  }

  @Test
  void publishedRenewalsGiveBackNoRightThatTheFolderHasTaken() throws Exception {
    renew("m0");
    restore(backups.getFirst());
    Cooperative.open(folder).invite("m0", "main", false, Instant.now().plusSeconds(3600));
    renew("m1");
    assertThat(Cooperative.open(folder).member("m0").orElseThrow().getMaySubmit()).isFalse();
    assertNothingIsUndone();
  }

  @Test
  void aRevokedRecordDoesNotStandForAMemberWhoWasInvitedAgain() throws Exception {
    Cooperative.open(folder).invite("peer3", "main", false, Instant.now());
    revoke("peer3");
    backUp();
    join("peer3");
    runOnly(List.of(0, 1, 2, 3));
    awaitAgreement();
    restore(backups.getLast());
    assertThat(attempt("rotate").expect(Exit.USAGE).err()).contains("peer3");
  }

  @Test
  void nobodyAbsentIsRevokedWhileHalfTheKnownPeersAreOnNoList() throws Exception {
    List<Contact> known = new ArrayList<>(addresses.values());
    for (int peer : PEERS) {
      known.add(new Contact(addresses.get(peer).address(), join("lost" + peer).identity().peer()));
    }
    operator.setContacts(known);
    attempt("revoke", "lost0").expect(Exit.BUSY);
  }

  private Runnable command(Random random, boolean mayReplaceKey) {
    String member = "m" + random.nextInt(members.size());
    int shares = 1 + random.nextInt(9);
    return switch (random.nextInt(mayReplaceKey ? 7 : 5)) {
      case 0 -> () -> revoke(member);
      case 1 -> () -> renew(member);
      case 2 -> () -> renew("--all");
      case 3 -> () -> run("shares", "operator", shares);
      case 4 -> this::inviteEveryone;
      default -> this::replaceReleaseKey;
    };
  }

  /** One peer sleeps through a command, and is then the only one that an old copy reaches. */
  private void lag(Random random) throws Exception {
    int sleeper = random.nextInt(PEERS.size());
    runOnly(PEERS.stream().filter(it -> it != sleeper).toList());
    command(random, true).run();
    restore(backups.get(random.nextInt(backups.size())));
    runOnly(List.of(sleeper));
    for (int left = random.nextInt(3); left >= 0; left--) {
      command(random, true).run();
    }
    heal();
  }

  private static void together(Runnable one, Runnable other) {
    CompletableFuture<Void> first = CompletableFuture.runAsync(one, Thread.ofPlatform()::start);
    other.run();
    first.join();
  }

  private void assertNothingIsUndone() throws Exception {
    for (Path key : releaseKeys) {
      boolean isLatest = key.equals(releaseKeys.getLast());
      await(key + " counts: " + isLatest, () -> isLatest == publishesWith(key));
    }
    // The folder learns what the grid has, and a roster must then let nobody back in.
    run("shares", "operator", 1);
    inviteEveryone();
    assertThat(releaseKeys.stream().filter(this::publishesWith))
        .as("%s", history)
        .containsExactlyElementsOf(releaseKeys.reversed().stream().limit(1).toList());
    Cooperative cooperative = Cooperative.open(folder);
    assertThat(cooperative.certificatesInForce())
        .as("%s", history)
        .noneMatch(it -> revoked.contains(it.getBody().getName()));
    for (Map.Entry<String, Profile> member : members.entrySet()) {
      Profile profile = member.getValue();
      boolean isOut = revoked.contains(member.getKey());
      assertThat(cooperative.isRevoked(profile.identity().owner().bytes()))
          .as("%s is revoked after %s", member.getKey(), history)
          .isEqualTo(isOut);
      if (!isOut && renewed.contains(member.getKey())) {
        await(member.getKey() + " is renewed", () -> isRenewed(profile));
      }
    }
  }

  private boolean isRenewed(Profile profile) throws IOException {
    return ClientConnection.renewalAt(profile, addresses.get(0), Duration.ofSeconds(30))
            .getBody()
            .getExpiresMs()
        > profile.identity().expiresMs();
  }

  private boolean publishesWith(Path key) {
    return quarry("release", "stop", "--key", key, "--profile", operator.folder()).status()
        == Exit.OK;
  }

  private void revoke(String member) {
    // A revocation would wait for the peers that the test has stopped.
    boolean _ = folder.resolve("revocation.lock").toFile().delete();
    Shell shell = attempt("revoke", member);
    if (shell.status() == Exit.BUSY && running.size() == 1) {
      shell = attempt("revoke", member, "--force");
    }
    if (isDone(shell)) {
      revoked.add(member);
    }
  }

  private void renew(String... whom) {
    Shell shell = attempt(Stream.concat(Stream.of("renew", "--json"), Stream.of(whom)).toArray());
    if (isDone(shell)) {
      if (shell.status() == Exit.OK) {
        shell.json().get("renewed").forEach(it -> renewed.add(it.asString()));
      } else {
        members.keySet().stream()
            .filter(
                it -> List.of(whom).contains("--all") ? isKnown(it) : List.of(whom).contains(it))
            .forEach(renewed::add);
      }
    }
  }

  private boolean isKnown(String member) {
    try {
      return Cooperative.open(folder).member(member).isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An old copy may not know the member, and a lone peer is too few for a renewal. */
  private boolean isDone(Shell shell) {
    if (shell.status() == Exit.OK || isUnsafe(shell)) {
      return true;
    }
    assertThat(shell.out() + shell.err()).containsAnyOf("invited", "only 1 of 3");
    return false;
  }

  /** No disk is lost here, so even such a change must hold. */
  private boolean isUnsafe(Shell shell) {
    return running.size() < PEERS.size()
        && shell.status() == Exit.NO_ANSWER
        && (shell.out() + shell.err()).contains(UNSAFE);
  }

  private void replaceReleaseKey() {
    Path key = dir.resolve("release-" + releaseKeys.size());
    run("release", "key", "--key", key);
    releaseKeys.add(key);
    releaseKeysOfFolder = releaseKeys.size();
  }

  private void rotate() throws IOException {
    if (releaseKeys.size() > releaseKeysOfFolder) {
      // The folder did not make the grid's key, and so cannot tell it from a thief's.
      run("rotate", "--key", releaseKeys.getLast());
    } else {
      run("rotate");
    }
    backups.clear();
    backUp();
  }

  private void inviteEveryone() {
    quarry(
            "invite",
            "--from",
            dir.resolve("roster.csv"),
            "-o",
            dir.resolve("files"),
            "--dir",
            folder)
        .expect(Exit.OK);
    history.add("invite --from");
  }

  private void enrol() throws IOException {
    String name = "m" + members.size();
    members.put(name, join(name));
    Stream<String> names = IntStream.range(0, members.size()).mapToObj(i -> "m" + i);
    Files.write(dir.resolve("roster.csv"), Stream.concat(Stream.of("name"), names).toList());
  }

  private Profile join(String name) throws IOException {
    return Cooperative.open(folder)
        .invite(name, "main", true, Instant.now().plus(Duration.ofDays(100)))
        .join(dir.resolve(name));
  }

  private void run(Object... words) {
    Shell shell = attempt(words);
    if (!isUnsafe(shell)) {
      shell.expect(Exit.OK);
    }
  }

  private Shell attempt(Object... words) {
    Stream<Object> places = Stream.of("--dir", folder, "--profile", operator.folder());
    Shell shell = quarry(Stream.concat(Stream.of(words), places).toArray());
    history.add(List.of(words) + ": " + shell.status());
    return shell;
  }

  /** Of the operator's whole machine, so the profile's charter goes back too. */
  private void backUp() throws IOException {
    Path backup = Files.createTempDirectory(dir, "backup");
    Files.copy(folder.resolve("cooperative.key"), backup.resolve("cooperative.key"));
    Files.copy(operator.folder().resolve("charter"), backup.resolve("charter"));
    backups.add(backup);
    releaseKeysOfBackup.put(backup, releaseKeysOfFolder);
    history.add("back up");
  }

  private void restore(Path backup) throws IOException {
    Files.copy(
        backup.resolve("cooperative.key"), folder.resolve("cooperative.key"), REPLACE_EXISTING);
    Files.copy(backup.resolve("charter"), operator.folder().resolve("charter"), REPLACE_EXISTING);
    releaseKeysOfFolder = releaseKeysOfBackup.get(backup);
    history.add("restore " + backups.indexOf(backup));
  }

  private void runOnly(List<Integer> peers) throws IOException {
    for (int peer : List.copyOf(running.keySet())) {
      if (!peers.contains(peer)) {
        running.remove(peer).close();
      }
    }
    for (int peer : peers) {
      if (!running.containsKey(peer)) {
        Profile profile = Profile.open(dir.resolve("peer" + peer));
        profile.setContacts(running.keySet().stream().map(addresses::get).toList());
        Daemon daemon =
            Daemon.start(profile.folder(), DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0));
        running.put(peer, daemon);
        addresses.put(peer, new Contact(daemon.address(), profile.identity().peer()));
      }
    }
    operator.setContacts(List.copyOf(addresses.values()));
    Files.deleteIfExists(operator.folder().resolve(KnownPeers.FILE_NAME));
    history.add("peers " + peers);
  }

  private void heal() throws Exception {
    runOnly(PEERS);
    awaitAgreement();
  }

  private void awaitAgreement() throws Exception {
    await(
        "the peers agree",
        () ->
            running.values().stream()
                    .allMatch(
                        it -> it.call(peer -> peer.membership().members().size()) == running.size())
                && running.values().stream()
                        .map(it -> it.profile().charter().getBody().getSerial())
                        .distinct()
                        .count()
                    == 1);
  }

  private void await(String what, Patience.Condition condition) throws Exception {
    assertThat(Patience.await(Duration.ofMinutes(1), condition))
        .as("%s after %s", what, history)
        .isTrue();
  }
}
