package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.peer.DiskFaults;
import quarry.peer.Eventually;
import quarry.peer.TestCooperative;
import quarry.peer.client.JobOptions;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Controls;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Volunteer;
import quarry.wire.JobRecord;

/** Whichever call fails, no key, charter, limit or idempotency key passes for absent. */
@EnabledOnOs(OS.LINUX)
public class FailingProfileTest {
  private static final Ticket TICKET = new Ticket(JobRecord.getDefaultInstance(), Map.of());
  private static final JobOptions OPTIONS = new JobOptions(null, null, null, null, null);

  @ParameterizedTest
  @ValueSource(classes = {JoiningAgain.class, Wishes.class, IdempotencyKeys.class, HungDisk.class})
  void nothingIsLostOrMistaken(Class<?> episode, @TempDir Path scratch) throws Exception {
    DiskFaults.run(episode, scratch);
  }

  /** With an invitation whose charter is older than the profile's. */
  public static final class JoiningAgain implements DiskFaults.Episode {
    private final TestCooperative cooperative;
    private final Invitation invitation;
    private final Profile profile;

    public JoiningAgain(Path folder) throws IOException {
      cooperative = TestCooperative.in(folder);
      Instant expires = Instant.now().plus(Duration.ofDays(365));
      invitation = cooperative.operator().invite("ada", "north", true, expires);
      profile = invitation.join(folder.resolve("ada"));
      profile.adopt(cooperative.operator().amend(_ -> {}));
    }

    @Override
    public void act() throws IOException {
      assertThatThrownBy(() -> Cooperative.create(cooperative.folder(), "Another", _ -> {}))
          .isInstanceOf(IOException.class);
      invitation.join(profile.folder());
    }

    @Override
    public void verify() throws IOException {
      Profile found = Profile.open(profile.folder());
      assertThat(found.identity().peer()).isEqualTo(profile.identity().peer());
      assertThat(found.charter()).isEqualTo(profile.charter());
      assertThat(Cooperative.open(cooperative.folder()).charter()).isEqualTo(profile.charter());
    }
  }

  public static final class Wishes implements DiskFaults.Episode {
    private final Path folder;

    public Wishes(Path parent) throws IOException {
      Profile profile = TestCooperative.in(parent).join("ada");
      folder = profile.folder();
      Preferences.change(folder, List.of("disk_mb=777"));
      new Controls(folder).pauseUntil(Instant.MAX);
      Volunteer volunteer =
          new Volunteer(profile, Preferences.volunteer(4), true, Volunteer.Sensors.real(() -> 0));
      volunteer.tick(quarry.wire.VolunteerStatus.Connection.getDefaultInstance(), 0);
      volunteer.save();
    }

    @Override
    public void act() throws IOException {
      verify();
      Preferences.change(folder, List.of("cores=1"));
    }

    @Override
    public void verify() throws IOException {
      assertThat(new Controls(folder).pausedUntil(Instant.now())).isPresent();
      assertThat(Preferences.volunteer(4).in(folder).diskMb()).isEqualTo(777);
      assertThat(Volunteer.lastStatus(folder).getUpdatedMs()).isPositive();
    }
  }

  public static final class IdempotencyKeys implements DiskFaults.Episode {
    private final Retries retries;
    private boolean isKept;

    public IdempotencyKeys(Path folder) throws Exception {
      retries = new Retries(TestCooperative.in(folder).join("ada").folder());
      try (Retries.Claim claim = retries.claim("old")) {
        claim.keep(TICKET, OPTIONS);
      }
    }

    @Override
    public void act() throws InterruptedException {
      try (Retries.Claim old = retries.claim("old");
          Retries.Claim fresh = retries.claim("new")) {
        assertThat(old.signed()).isEqualTo(TICKET.id());
        assertThat(fresh.signed()).isNull();
        fresh.keep(TICKET, OPTIONS);
        isKept = true;
      } catch (Problem told) {
        assertThat(told.kind()).isIn(Problem.Kind.BUSY, Problem.Kind.NO_ANSWER);
      }
    }

    @Override
    public void verify() throws Exception {
      try (Retries.Claim fresh = retries.claim("new")) {
        assertThat(!isKept || TICKET.id().equals(fresh.signed())).isTrue();
        fresh.forget();
      }
      isKept = false;
    }
  }

  public static final class HungDisk implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      Path profile = TestCooperative.in(folder).join("ada").folder();
      Retries retries = new Retries(profile);
      DiskFaults.arm(folder, 0, DiskFaults.Spell.FOR_GOOD, DiskFaults.HANG);
      try (Retries.Claim claim = retries.claim("key")) {
        assertThatThrownBy(claim::signed).hasMessageContaining("has not answered");
        assertThatThrownBy(() -> claim.keep(TICKET, OPTIONS)).hasMessageContaining("cannot write");
      }
      assertThatThrownBy(() -> retries.claim("key")).hasMessageContaining("has not returned");
      assertThatThrownBy(() -> Profile.open(profile)).hasMessageContaining("has not answered");
      DiskFaults.disarm();
      Eventually.eventually("the key is free", () -> isFree(retries));
      try (var files = Files.list(profile.resolve(Retries.FOLDER_NAME))) {
        assertThat(files).hasSize(1);
      }
    }

    private static boolean isFree(Retries retries) {
      try (Retries.Claim _ = retries.claim("key")) {
        return true;
      } catch (Problem | InterruptedException held) {
        return false;
      }
    }
  }
}
