package quarry.peer.update;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Identity;
import quarry.core.members.Member;
import quarry.core.operator.Edition;
import quarry.core.operator.Topic;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.peer.Daemon;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.keys.Version;
import quarry.peer.workers.ChildJvm;
import quarry.peer.workers.ProcessWorkers;
import quarry.peer.workers.WorkerCommand;
import quarry.wire.Blob;
import quarry.wire.MemberCertificate;
import quarry.wire.Payload;

/** Watches for a running peer's turn to update or renew, and then has it hand over and stop. */
public final class Updater implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

  private static final int LOOKS_TO_BE_CURRENT = 4;
  private static final int ACQUAINTANCES_ASKED = 16;

  /** When to try one edition again: ever more seldom, up to every few hours. */
  private static final class Pace {
    private static final long LONGEST_MS = Duration.ofHours(4).toMillis();
    private @Nullable Hash edition;
    private long gapMs;
    private long nextMs;

    boolean takeTurn(@Nullable Hash of) {
      long nowMs = System.currentTimeMillis();
      boolean isNew = !Objects.equals(of, edition);
      if (!isNew && nowMs < nextMs) {
        return false;
      }
      edition = of;
      gapMs = Math.clamp(isNew ? 0 : 2 * gapMs, LOOK_EVERY.toMillis(), LONGEST_MS);
      nextMs = nowMs + gapMs;
      return true;
    }
  }

  private final Daemon daemon;
  private final KeptWorkers workers;
  private final Releases releases;
  private final Identity self;
  private final Pace updates = new Pace();
  private final Pace renewals = new Pace();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("quarry-updater").unstarted(this::run);
  private final RenewalTurn turn;
  private final long startMs = System.currentTimeMillis();
  private int looksInCompany;
  private volatile boolean stoppedPeer;
  private volatile boolean withdrawn;

  private Updater(Daemon daemon, KeptWorkers workers) {
    this.daemon = daemon;
    this.workers = workers;
    releases = new Releases(daemon.profile().folder());
    self = daemon.profile().identity();
    turn = new RenewalTurn(self);
  }

  public static Updater start(Daemon daemon, KeptWorkers workers) {
    Updater updater = new Updater(daemon, workers);
    updater.thread.start();
    return updater;
  }

  /** If so, the peer should start again, as the newest release. */
  public boolean hasStoppedPeer() {
    return stoppedPeer;
  }

  /** Throws if it has stopped the peer so that the launcher gives this release up. */
  public void requireStillWanted() throws IOException {
    if (withdrawn) {
      throw new IOException("it was withdrawn or declined during its trial");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    for (boolean first = true; !stoppedPeer; first = false) {
      try {
        awaitLook();
        if (first) {
          releases
              .failure()
              .ifPresent(it -> daemon.metrics().event("peer_updates_failed", it.reason()));
          long _ = restoredMs();
        }
        if (Launcher.isOnTrial(releases)) {
          tryToProve();
        } else {
          // The proof may have failed after its mark was written.
          workers.endTrial();
          if (renew() || update()) {
            stopPeer();
          }
        }
      } catch (IOException | RuntimeException | ExecutionException e) {
        daemon.metrics().event("peer_updates_failed", String.valueOf(e.getMessage()));
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  private void stopPeer() {
    stoppedPeer = true;
    daemon.close();
  }

  /** Counts the waits in which other peers were heard, since the start or the last sleep. */
  private void awaitLook() throws InterruptedException {
    Instant overdue = Instant.now().plus(LOOK_EVERY.multipliedBy(12));
    long heard = daemon.metrics().counter("net_messages_received");
    Thread.sleep(LOOK_EVERY);
    if (Instant.now().isAfter(overdue)) {
      looksInCompany = 0;
    } else if (daemon.metrics().counter("net_messages_received") > heard
        && daemon.call(peer -> peer.membership().members().settled())) {
      looksInCompany++;
    }
  }

  private void tryToProve() throws IOException {
    if (looksInCompany < LOOKS_TO_BE_CURRENT) {
      return;
    }
    // The launcher of 0.4.0 starts whatever it finds, however long the machine was off.
    if (!releases.hasRaisedFormat(Version.CURRENT)
        && (!daemon.volunteer().preferences().updates()
            || Withdrawals.covers(Version.CURRENT, latest(Topic.RELEASE)))) {
      withdrawn = true;
      stopPeer();
      return;
    }
    Process worker = ChildJvm.start(WorkerCommand.BUILT_IN.builder(ProcessWorkers.Options.DEFAULT));
    try {
      if (worker.getInputStream().read() >= 0) {
        releases.prove(Version.CURRENT, workers.programs());
        workers.endTrial();
        daemon.metrics().event("peer_updates", "release " + Version.CURRENT + " has come up");
      }
    } finally {
      worker.destroyForcibly();
    }
  }

  /** Some that the peer knows, since the first contacts may be gone. */
  private List<Contact> acquaintances() {
    List<Member> known = new ArrayList<>(daemon.call(peer -> peer.membership().members().all()));
    known.addAll(daemon.call(peer -> peer.membership().contacts()));
    Collections.shuffle(known);
    return known.stream()
        .filter(it -> !it.presence().address().isEmpty())
        .limit(ACQUAINTANCES_ASKED)
        .flatMap(it -> Contact.announced(it.presence().address(), it.peer()).stream())
        .toList();
  }

  /** Whether the profile now has a later certificate than the running peer. */
  private boolean renew() throws IOException, InterruptedException, ExecutionException {
    Path folder = releases.profile();
    if (self.expiresMs() < System.currentTimeMillis()) {
      return renewals.takeTurn(null)
          && isRenewed(Renewal.fetchIfDueAmong(Profile.open(folder), acquaintances()));
    }
    lookForRenewal();
    Optional<MemberCertificate> due = turn.takeIfDue(System.currentTimeMillis());
    return due.isPresent() && isRenewed(Profile.open(folder).renew(due.get()));
  }

  private void lookForRenewal() throws InterruptedException, ExecutionException {
    Edition edition = latest(Topic.RENEWALS).orElse(null);
    int peers = daemon.call(peer -> peer.membership().members().size());
    if (edition == null
        || !turn.isTimeToRead(edition, peers, System.currentTimeMillis())
        || !renewals.takeTurn(edition.id())) {
      return;
    }
    CompletableFuture<Optional<MemberCertificate>> coming = new CompletableFuture<>();
    daemon.execute(peer ->
        peer.publications().findRenewal(self, it -> coming.complete(Optional.ofNullable(it))));
    turn.read(edition, coming.get().orElse(null));
  }

  private boolean isRenewed(Profile profile) {
    long expiresMs = profile.identity().expiresMs();
    if (expiresMs > self.expiresMs()) {
      daemon.metrics().event("peer_renewals", "until " + Instant.ofEpochMilli(expiresMs));
    }
    return expiresMs > self.expiresMs();
  }

  /** Whether a newer release now lies ready. */
  private boolean update() throws IOException, InterruptedException, ExecutionException {
    Edition edition = dueRelease();
    Version version =
        edition == null ? null : Version.parse(edition.body().getVersion()).orElse(null);
    if (edition == null
        || version == null
        || !version.isAfter(Version.CURRENT)
        || !isWanted(edition)
        || !updates.takeTurn(edition.id())) {
      return false;
    }
    Blob archive =
        Stream.of(Version.PLATFORM, "portable")
            .flatMap(name ->
                edition.body().getFilesList().stream().filter(it -> it.getName().equals(name)))
            .findFirst()
            .orElseThrow(() ->
                new IOException("release " + version + " has no archive for " + Version.PLATFORM));
    CompletableFuture<Boolean> fetched = new CompletableFuture<>();
    Payloads.Hold hold =
        daemon.call(peer -> peer.publications().fetch(edition, archive, fetched::complete));
    try {
      if (!fetched.get()) {
        throw new IOException("nobody served release " + version + ", or there is no room for it");
      } else if (!isWanted(edition)) {
        return false;
      }
      unpack(version, archive);
    } finally {
      daemon.execute(_ -> hold.release());
    }
    daemon.metrics().event("peer_updates", "it hands over, and starts release " + version);
    return true;
  }

  private boolean isWanted(Edition edition) throws IOException {
    Instant published = Instant.ofEpochMilli(edition.body().getPublishedMs());
    return daemon.volunteer().preferences().updates()
        && edition.equals(dueRelease())
        && !Withdrawals.mayBeForgotten(edition, restoredMs(), othersReleases())
        && releases
            .failure()
            .filter(it -> it.bars(edition.body().getVersion(), published, Instant.now()))
            .isEmpty();
  }

  private void unpack(Version version, Blob archive) throws IOException, InterruptedException {
    try {
      releases.unpack(
          version,
          out -> {
            for (int i = 0; i < archive.getChunkHashesCount(); i++) {
              Payload chunk = Chunks.payload(archive, i);
              ByteBuffer bytes = ByteBuffer.allocate((int) chunk.getSize());
              daemon.payloadFiles().read(chunk, 0, bytes);
              if (!PayloadHash.ofChunk(ByteBuffer.wrap(bytes.array()))
                  .bytes()
                  .equals(chunk.getHash())) {
                throw new IOException("its archive was damaged on this disk");
              }
              out.write(bytes.array());
            }
          });
    } catch (IOException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      releases.giveUp(version, String.valueOf(e.getMessage()));
      throw e;
    }
  }

  private long restoredMs() throws IOException {
    return releases.restoredMs(daemon.diskLineage(), startMs);
  }

  private List<String> othersReleases() {
    return daemon.call(peer -> peer.membership().members().all()).stream()
        .filter(it -> !it.peer().equals(self.peer()))
        .map(it -> it.abilities().release())
        .toList();
  }

  private @Nullable Edition dueRelease() {
    return latest(Topic.RELEASE)
        .filter(it -> it.turnMs(self, Long.MAX_VALUE) <= System.currentTimeMillis())
        .orElse(null);
  }

  private Optional<Edition> latest(Topic topic) {
    // A peer that has just started or woken may not have heard that a release was stopped.
    return daemon
        .call(peer -> peer.publications().latest(topic))
        .filter(_ -> looksInCompany >= LOOKS_TO_BE_CURRENT);
  }
}
