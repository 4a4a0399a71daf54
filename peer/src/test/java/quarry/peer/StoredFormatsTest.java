package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.Identity;
import quarry.core.job.Electorate;
import quarry.core.keepers.record.Chain;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Controls;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Volunteer;
import quarry.wire.Submission;

/**
 * Opens the files that release 0.1.0 wrote for a cooperative of one, after it ran Fib 10. Never
 * write them anew: a release with new formats adds a folder. Their keys guard nothing.
 */
@Timeout(60)
class StoredFormatsTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats/0.1.0");

  @TempDir Path folder;

  @BeforeEach
  void copy() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(file.getFileName().toString()));
      }
    }
  }

  @Test
  void keysStillBelongTogether() throws IOException {
    Profile old = Profile.open(folder);
    Profile joined = Invitation.read(folder.resolve("invitation")).join(folder.resolve("new"));
    assertThat(old.trust().signatures().identify(old.identity().credential()).owner())
        .isEqualTo(joined.identity().owner());
    Invitation renewal = Cooperative.open(folder).invite("member", "north", true, Instant.now());
    assertThat(renewal.member().getOwnerKey()).isEqualTo(old.identity().owner().bytes());
  }

  @Test
  void aMemberWhoWasInvitedAgainKeepsTheNewKeyAndHasOneVote() throws IOException {
    Path stored = FIXTURES.resolveSibling("0.1.0-invited-again");
    Identity lost = Invitation.read(stored.resolve("lost")).join(folder.resolve("a")).identity();
    Identity now =
        Invitation.read(stored.resolve("replacement")).join(folder.resolve("b")).identity();
    Files.copy(stored.resolve("cooperative.key"), folder.resolve("b/cooperative.key"));
    Cooperative cooperative = Cooperative.open(folder.resolve("b"));
    assertThat(cooperative.invite("member", "main", false, Instant.now()).member().getOwnerKey())
        .isEqualTo(now.owner().bytes());

    Submission.Body.Builder job = Submission.Body.newBuilder();
    assertThat(Electorate.of(job.build()).count(List.of(lost, now))).isOne();
    job.setRoll(Electorate.roll(cooperative.charter().getBody()));
    assertThat(List.of(lost, now))
        .filteredOn(Electorate.of(job.build())::admits)
        .containsExactly(now);
  }

  @Test
  void settingsAndTotalsAreRead() throws IOException {
    assertThat(Preferences.volunteer(8).in(folder).cores()).isEqualTo(3);
    assertThat(new Controls(folder).pausedUntil(Instant.EPOCH))
        .contains(Instant.parse("2001-02-03T04:05:06Z"));
    assertThat(Profile.open(folder).contacts()).isEmpty();
    assertThat(Volunteer.lastStatus(folder).getTotals().getCpuMicrosByResearcherMap())
        .containsOnlyKeys("member");
  }

  @Test
  void aPeerServesTheResultInItsDatabaseAndTheExportAndTicketMatchIt() throws IOException {
    Chain exported = ExportedResult.verify(folder.resolve("result.json")).chain();
    assertThat(JobJson.result(exported).get("value")).hasToString("55");
    Ticket ticket = Ticket.read(folder.resolve("ticket"));
    assertThat(ticket.id()).isEqualTo(exported.id());
    try (Daemon peer =
            Daemon.start(folder, DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0));
        GridClient client =
            new GridClient(peer.profile(), List.of(new Contact(peer.address(), null)))) {
      assertThat(client.result(ticket.id(), Duration.ofSeconds(30)).chain().record())
          .isEqualTo(exported.record());
    }
  }
}
