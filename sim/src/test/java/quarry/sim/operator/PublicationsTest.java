package quarry.sim.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.SigningKey;
import quarry.core.kernel.Network;
import quarry.core.operator.Edition;
import quarry.core.operator.Publications;
import quarry.core.operator.Topic;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Credential;
import quarry.wire.Message;
import quarry.wire.Publication;
import quarry.wire.PublicationUpload;
import quarry.wire.RenewalShard;

class PublicationsTest {
  private static final long RENEWED_MS = Long.MAX_VALUE / 2;

  private Grid grid = new Grid(1, Fleet.uniform(12));

  private Cooperative cooperative() {
    return grid.world().cooperative();
  }

  private Host seed() {
    return grid.hosts().getFirst();
  }

  private SigningKey nameReleaseKey() {
    SigningKey key = cooperative().newOwner(0).key();
    seed()
        .machine()
        .env()
        .trust()
        .update(cooperative().amend(it -> it.setReleaseKey(key.publicKey().bytes())));
    grid.world().runFor(5000);
    return key;
  }

  private PublicationUpload sign(Topic topic, long atMs, SigningKey key, List<ByteString> files) {
    var body =
        Publication.Body.newBuilder()
            .setPublishedMs(atMs)
            .setVersion("9.0.0")
            .addSeeds(seed().machine().id().bytes());
    var upload = PublicationUpload.newBuilder();
    for (ByteString file : files) {
      Chunks.Split split = Chunks.split("", file);
      body.addFiles(split.blob());
      upload.addAllChunks(split.chunks());
    }
    return upload.setPublication(topic.sign(body.build(), key)).build();
  }

  private PublicationUpload release(long atMs, SigningKey key) {
    return sign(Topic.RELEASE, atMs, key, List.of(ByteString.copyFromUtf8("release " + atMs)));
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    assertThat(grid.world().runUntil(() -> !answers.isEmpty(), 60_000)).isTrue();
    return answers.getFirst();
  }

  private ClientReply upload(PublicationUpload upload) {
    return await(done -> seed().peer().publications().serve(upload, done));
  }

  /** The times of the releases that the peers believe in, with 0 for none. */
  private Set<Long> believed() {
    grid.world().runFor(10_000);
    return grid.hosts().stream()
        .map(it -> it.peer().publications().latest(Topic.RELEASE))
        .map(it -> it.map(edition -> edition.body().getPublishedMs()).orElse(0L))
        .collect(Collectors.toSet());
  }

  @Test
  void onlyTheLatestReleaseOfTheChartersKeyCounts() {
    grid.start();
    SigningKey member = seed().machine().owner().key();
    assertThat(upload(release(9, member)).getRefused()).contains("another key");
    SigningKey key = nameReleaseKey();
    assertThat(
            upload(release(2, key).toBuilder().clearChunks().build())
                .getMissing()
                .getChunkHashesList())
        .hasSize(1);
    assertThat(believed()).containsExactly(0L);
    assertThat(
            upload(
                    release(2, key).toBuilder()
                        .setChunks(0, ByteString.copyFromUtf8("other"))
                        .build())
                .getRefused())
        .contains("no part");
    upload(release(2, key));
    assertThat(believed()).containsExactly(2L);

    assertThat(upload(release(1, key)).getRefused()).contains("later publication");
    Publication altered =
        release(2, key).getPublication().toBuilder()
            .setBody(release(9, member).getPublication().getBody())
            .build();
    for (Publication bad :
        List.of(release(1, key).getPublication(), release(9, member).getPublication(), altered)) {
      grid.hosts()
          .forEach(it -> it.peer().membership().bulletins().publish("RELEASE", bad.toByteString()));
    }
    seed().machine().crash();
    seed().machine().restart();
    assertThat(believed()).containsExactly(2L);

    SigningKey next = nameReleaseKey();
    assertThat(believed()).containsExactly(0L);
    upload(release(1, next));
    assertThat(believed()).containsExactly(1L);
  }

  @Test
  void theTrialOfADateAlsoTellsOfYesterday() {
    grid.start();
    long nowMs = seed().machine().env().clock().wallMs();
    var unsigned = release(nowMs - 86_400_000, nameReleaseKey()).toBuilder();
    unsigned.getPublicationBuilder().clearSignature();
    assertThat(upload(unsigned.build()).getRefused()).contains("dated behind");
  }

  @Test
  void aPublicationFromTomorrowShutsOutNoOther() {
    grid.start();
    SigningKey key = nameReleaseKey();
    long nowMs = seed().machine().env().clock().wallMs();
    assertThat(upload(release(nowMs + 86_400_000, key)).getRefused()).contains("date");
    var unsigned = release(nowMs + 86_400_000, key).toBuilder();
    unsigned.getPublicationBuilder().clearSignature();
    assertThat(upload(unsigned.build()).getRefused()).contains("date");
    upload(release(nowMs, key));
    assertThat(believed()).containsExactly(nowMs);
  }

  @Test
  void aConfirmedPublicationOutlastsAPowerCutOfAllPeers() {
    grid.start();
    assertThat(upload(release(2, nameReleaseKey())).hasMissing()).isTrue();
    grid.hosts().forEach(it -> it.machine().powerOff());
    grid.hosts().forEach(it -> it.machine().restart());
    grid.world().runFor(30_000);
    assertThat(believed()).containsExactly(2L);
    Publications publications = grid.hosts().getLast().peer().publications();
    Edition edition = publications.latest(Topic.RELEASE).orElseThrow();
    boolean fetched = await(done -> publications.fetch(edition, edition.body().getFiles(0), done));
    assertThat(fetched).isTrue();
  }

  @Test
  void aPeerConfirmsNoCharterOrPublicationThatItsDiskRefuses() {
    grid.start();
    seed().machine().disk().setReadOnly(true);
    PublicationUpload stop = sign(Topic.RELEASE, 2, nameReleaseKey(), List.of());
    assertThat(upload(stop).getRefused()).contains("disk");
    assertThat(hasUnsavedCharters()).isTrue();
    seed().machine().disk().setReadOnly(false);
    assertThat(upload(stop).hasMissing()).isTrue();
    assertThat(hasUnsavedCharters()).isFalse();
    assertThat(seed().machine().disk().keys("bulletins_1")).hasSize(2);
  }

  private boolean hasUnsavedCharters() {
    var request =
        ClientRequest.newBuilder().setListRivals(ClientRequest.ListRivals.getDefaultInstance());
    ClientReply reply =
        await(done -> seed().peer().serve(seed().machine().identity(), request.build(), done));
    return reply.getRivals().getUnsaved();
  }

  @Test
  void renewalsReachSleepersAndTheUnlistedAfterTheSeedHasGone() {
    grid = new Grid(1, Fleet.uniform(320));
    List<Host> laptops = grid.hosts().subList(200, 320);
    laptops.forEach(it -> it.machine().setSteady(false));
    grid.start();
    laptops.forEach(it -> it.machine().pause(Machine.SleepClock.LEAPS));
    List<RenewalShard.Builder> shards =
        Stream.generate(RenewalShard::newBuilder).limit(16).toList();
    for (Host host : grid.hosts()) {
      var terms = host.machine().owner().certificate().getBody().toBuilder();
      shards
          .get(Edition.shardOf(host.machine().identity().owner(), shards.size()))
          .addMembers(cooperative().certify(terms.setExpiresMs(RENEWED_MS)));
    }
    List<ByteString> files = shards.stream().map(it -> it.build().toByteString()).toList();
    upload(sign(Topic.RENEWALS, 1, cooperative().rootKey(), files));
    grid.world().runFor(20_000);
    grid.hosts().subList(0, 20).forEach(it -> it.destroy(false));
    laptops.forEach(it -> it.machine().resume());
    grid.world().runFor(45_000);

    List<Host> live = grid.hosts().subList(20, 320);
    Set<Host> renewed = new HashSet<>();
    for (Host host : live) {
      OwnerId owner = host.machine().identity().owner();
      host.peer()
          .publications()
          .findRenewal(
              host.machine().identity(),
              found -> {
                if (found != null
                    && found.getBody().getOwnerKey().equals(owner.bytes())
                    && found.getBody().getExpiresMs() == RENEWED_MS) {
                  renewed.add(host);
                }
              });
    }
    grid.world().runUntil(() -> renewed.size() == live.size(), 30_000);
    assertThat(renewed.size()).isEqualTo(live.size());
    var served =
        live.stream()
            .mapToLong(it -> it.machine().monitor().value("payloads_bytes_served"))
            .summaryStatistics();
    assertThat(served.getMax()).isBetween(1L, served.getSum() / 15);
  }

  @Test
  void aReleaseReachesFewPeersFirstAndAllInTime() {
    var body = Publication.Body.newBuilder().setSpreadMs(1000).build();
    Edition edition = new Edition(Topic.RELEASE, ByteString.EMPTY, new Hash(1, 2, 3, 4), body);
    List<Identity> peers =
        IntStream.range(0, 10_000)
            .mapToObj(i ->
                new Identity(
                    new PeerId(new Hash(i, 0, 0, 0)),
                    seed().machine().identity().owner(),
                    Credential.getDefaultInstance()))
            .toList();
    assertThat(peers.stream().filter(it -> edition.turnMs(it, Long.MAX_VALUE) < 200).count())
        .isBetween(40L, 120L);
    assertThat(peers)
        .allMatch(it -> edition.turnMs(it, Long.MAX_VALUE) <= 1000 && edition.turnMs(it, 10) <= 10);
    assertThat(grid.hosts())
        .as("researchers")
        .allMatch(it -> edition.turnMs(it.machine().identity(), Long.MAX_VALUE) > 870);
  }

  @Test
  void thoseWhoHaveUpdatedServeTheRest() {
    grid = new Grid(1, Fleet.uniform(100));
    Set<Host> updated = new HashSet<>();
    grid.forEveryHost(host ->
        host.machine()
            .wrap(
                env -> updated.contains(host) ? env.withNetwork(new Updated(env.network())) : env));
    grid.start();
    int bytes = 200_000;
    upload(sign(Topic.RELEASE, 1, nameReleaseKey(), List.of(ByteString.copyFrom(new byte[bytes]))));
    assertThat(believed()).containsExactly(1L);
    for (Host host : grid.hosts().reversed()) {
      Publications publications = host.peer().publications();
      Edition edition = publications.latest(Topic.RELEASE).orElseThrow();
      boolean fetched =
          await(done -> publications.fetch(edition, edition.body().getFiles(0), done));
      assertThat(fetched).isTrue();
      // A simulated crash loses what is not synced yet, which a real restart does not.
      grid.world()
          .after(
              6000,
              () -> {
                updated.add(host);
                host.machine().crash();
                host.machine().restart();
              });
      grid.world().runFor(updated.size() < 8 ? 6000 : 400);
    }
    long mostServed =
        grid.hosts().stream()
            .mapToLong(it -> it.machine().monitor().value("payloads_bytes_served"))
            .max()
            .orElseThrow();
    assertThat(mostServed / bytes).isBetween(1L, 30L);
  }

  private record Updated(Network network) implements Network {
    @Override
    public void send(PeerId to, Message message) {
      network.send(to, message);
    }

    @Override
    public String release() {
      return "9.0.0";
    }
  }
}
