package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hash;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.Hooks;
import quarry.peer.TestCooperative;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Preferences;
import quarry.runtime.job.JobPackage;
import quarry.wire.JobListing;

/** Real peers, none of them steady, and more than the list takes. Only unlisted ones have cores. */
@Timeout(600)
class UnlistedPeersTest {
  private static final int LISTED = 192;
  private static final int UNLISTED = 40;
  private static final int WITH_CORES = 6;

  @TempDir Path folder;
  private final List<Daemon> daemons = new ArrayList<>();
  private TestCooperative cooperative;
  private Profile researcher;

  @BeforeEach
  void form() throws IOException {
    cooperative = TestCooperative.in(folder);
    cooperative.operator().setContacts(List.of(new Contact(start(0).address(), null)));
    while (daemons.size() < LISTED) {
      start(0);
    }
    eventually("all are listed", () -> daemons.stream().allMatch(it -> listedAt(it) == LISTED));
    for (int i = 0; i < UNLISTED; i++) {
      start(i < WITH_CORES ? 1 : 0);
    }
    researcher = cooperative.join("researcher");
    eventually(
        "all have registered",
        () -> daemons.stream().skip(LISTED).allMatch(UnlistedPeersTest::isRegistered));
  }

  @AfterEach
  void stop() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      daemons.forEach(daemon -> threads.execute(daemon::close));
    }
    assertThat(daemons).allMatch(it -> it.metrics().counter("peer_bugs") == 0);
    assertThat(daemons).allMatch(it -> it.metrics().counter("peer_messages_malformed") == 0);
  }

  @Test
  void unlistedPeersRunAJobAndAreShownToUsers() throws Exception {
    try (GridClient client = client()) {
      Hash job = client.submit(fibonacci(), _ -> {});
      assertThat(client.result(job, Duration.ofMinutes(3)).chain().state())
          .isEqualTo(JobListing.State.DONE);
      assertThat(client.peers().size()).isEqualTo(LISTED + UNLISTED);
    }
    LivePeers page = new LivePeers(daemons.getLast(), peer -> peer.membership().members());
    LivePeers.Snapshot seen = page.look();
    while (!seen.complete()) {
      seen = page.look();
    }
    assertThat(seen.members().size()).isEqualTo(LISTED + UNLISTED);
    assertThat(listedAt(daemons.getFirst())).isLessThan(LISTED + UNLISTED / 2);
  }

  private Daemon start(int slots) throws IOException {
    DaemonOptions casual = new DaemonOptions(WebServer.LOOPBACK, null, slots, false, Hooks.NONE);
    Path data = cooperative.join("owner" + daemons.size()).folder();
    Preferences.change(data, List.of("when_busy=yes", "on_battery=yes"));
    daemons.add(Daemon.start(data, casual));
    return daemons.getLast();
  }

  private static int listedAt(Daemon daemon) {
    return daemon.call(peer -> peer.membership().members().all().size());
  }

  private static boolean isRegistered(Daemon daemon) {
    return daemon.call(peer ->
        peer.membership().members().settled()
            && peer.membership()
                .members()
                .neighbours()
                .containsAll(peer.membership().registrars()));
  }

  private GridClient client() {
    return GridClient.only(researcher, List.of(new Contact(daemons.getLast().address(), null)));
  }

  private Draft fibonacci() throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples", "Fib.java");
    return Draft.of(
        JobPackage.prepare(source, List.of("10"), List.of(), folder.resolve("cache")), "", 1);
  }
}
