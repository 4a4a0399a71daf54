package quarry.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.JavaProcess;
import quarry.core.members.Abilities;
import quarry.core.members.Member;
import quarry.core.operator.Topic;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.keys.Version;
import quarry.peer.update.KeptWorkers;
import quarry.peer.update.Launcher;
import quarry.peer.update.Releases;
import quarry.peer.update.Updater;
import quarry.runtime.job.JobPackage;

/** A release stays stopped, whatever was restored and whichever launcher starts it. */
@Timeout(240)
class WithdrawnReleaseTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path dir;
  private Profile operator;
  private List<Profile> machines;
  private final List<Daemon> running = new ArrayList<>();
  private final List<Updater> updaters = new ArrayList<>();

  @BeforeEach
  void found() throws IOException {
    quarry("init", "Test", "--members", 2, "--dir", dir.resolve("coop")).expect(Exit.OK);
    operator = join("operator");
    machines = List.of(join("one"), join("two"));
    up();
    release("key", "--dir", dir.resolve("coop"));
  }

  @AfterEach
  void down() {
    updaters.forEach(Updater::close);
    running.forEach(Daemon::close);
    running.clear();
  }

  @Test
  void aGridThatIsRestoredFromBeforeTheStopWaitsForTheOperator() throws Exception {
    Path archive = Files.writeString(dir.resolve("quarry-90.0.0-portable.tar.gz"), "no archive");
    release("publish", archive, "--over=1s");
    for (Daemon peer : running) {
      await(() -> peer.call(it -> it.publications().latest(Topic.RELEASE).isPresent()));
    }
    copyWhileDown("peer.db", "backup");
    release("stop");
    copyWhileDown("backup", "peer.db");
    for (Daemon peer : running) {
      updaters.add(Updater.start(peer, new KeptWorkers(peer.profile())));
    }

    assertThat(Patience.await(Duration.ofSeconds(35), this::hasTriedIt)).isFalse();
    release("publish", archive, "--over=1s");
    await(this::hasTriedIt);
  }

  @Test
  void aReleaseOnTrialGivesUpOnceItHearsOfTheStop() throws Exception {
    release("stop");
    Process child = startOnTrial(join("laptop"));
    try {
      assertThat(child.waitFor(PATIENCE)).isTrue();
      assertThat(child.exitValue()).isNotIn(Launcher.STOPPED, Launcher.UPDATED);
      assertThat(dir.resolve("laptop.log")).content().contains("withdrawn");
    } finally {
      JavaProcess.kill(child.toHandle());
    }
  }

  @Test
  void aRuntimeCountsForNewJobsOnlyOnceItsReleaseCannotGoBack() throws Exception {
    Path archive = dir.resolve("quarry-" + Version.CURRENT + "-portable.tar.gz");
    release("publish", Files.writeString(archive, "no archive"));
    Profile laptop = join("laptop");
    Process child = startOnTrial(laptop);
    try {
      await(() -> runtimesOf(laptop).isPresent());
      assertThat(runtimesOf(laptop)).contains(List.of());
      await(() -> runtimesOf(laptop).orElse(List.of()).contains(JobPackage.RUNTIME));
      assertThat(laptop.folder().resolve("releases/" + Version.CURRENT + "/proven")).exists();
    } finally {
      JavaProcess.kill(child.toHandle());
    }
  }

  private Optional<List<String>> runtimesOf(Profile machine) {
    return running
        .getFirst()
        .call(it -> Optional.ofNullable(it.membership().members().find(machine.identity().peer())))
        .map(Member::abilities)
        .filter(it -> !it.equals(Abilities.UNSAID))
        .map(Abilities::runtimes);
  }

  private Process startOnTrial(Profile laptop) throws IOException {
    laptop.setContacts(operator.contacts());
    List<String> args =
        List.of("peer", "--profile=" + laptop.folder(), "--listen=127.0.0.1:0", "--slots=0");
    ProcessBuilder command = JavaProcess.forPeer(Quarry.class, args, dir.resolve("laptop.log"));
    command.redirectInput(ProcessBuilder.Redirect.PIPE).environment().put("QUARRY_LAUNCHED", "1");
    return command.start();
  }

  private boolean hasTriedIt() throws IOException {
    return new Releases(machines.getFirst().folder()).failure().isPresent();
  }

  private void copyWhileDown(String from, String to) throws IOException {
    down();
    for (Profile machine : machines) {
      Files.copy(machine.folder().resolve(from), machine.folder().resolve(to), REPLACE_EXISTING);
    }
    up();
  }

  private void up() throws IOException {
    List<Contact> contacts = new ArrayList<>();
    for (Profile machine : machines) {
      machine.setContacts(contacts);
      running.add(
          Daemon.start(machine.folder(), DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0)));
      contacts.add(new Contact(running.getLast().address(), machine.identity().peer()));
    }
    operator.setContacts(contacts);
  }

  private Profile join(String name) throws IOException {
    return Cooperative.open(dir.resolve("coop"))
        .invite(name, "main", false, Instant.now().plus(Duration.ofDays(100)))
        .join(dir.resolve(name));
  }

  private void release(Object... words) {
    Stream<Object> places = Stream.of("--key", dir.resolve("key"), "--profile", operator.folder());
    quarry(Stream.concat(Stream.concat(Stream.of("release"), Stream.of(words)), places).toArray())
        .expect(Exit.OK);
  }

  private static void await(Patience.Condition condition) throws Exception {
    assertThat(Patience.await(PATIENCE, condition)).isTrue();
  }
}
