package quarry.peer.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.facts.Conviction;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.peer.Daemon;
import quarry.peer.client.Overview;
import quarry.peer.client.UsageJson;
import quarry.peer.keys.CampusNames;
import quarry.wire.GridUsage;

/** The grid as this peer sees it. The peer's thread only copies; all else happens off it. */
record GridRoutes(
    Daemon daemon, Function<Peer, Members> members, Campuses campuses, LivePeers livePeers) {
  private static final int USAGE_SECONDS = 8;
  private static final int MAX_LIARS_LISTED = 50;
  private static final Duration LOOK_EVERY = Duration.ofSeconds(15);

  List<Route> routes() {
    return List.of(
        Route.get("/v1/grid", _ -> grid()),
        Route.get("/v1/usage", _ -> Reply.json(UsageJson.of(survey()))),
        Route.get(
            "/v1/overview",
            _ -> Reply.json(new Overview(survey(), daemon.profile().trust()).json())),
        Route.get("/v1/peers", this::peers, "campus", "search", "offline", "offset", "limit"));
  }

  /** Looks now and then, until interrupted, so that a page opened after a loss still shows it. */
  void watchCampuses() {
    try {
      while (true) {
        Thread.sleep(LOOK_EVERY);
        campuses.save();
        daemon.execute(peer -> campuses.look(members.apply(peer)));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Null if this peer has never heard of that one. */
  @Nullable Map<String, Object> describe(ByteString peerKey) {
    Member member;
    try {
      member =
          peerKey.size() == Hash.BYTES
              ? daemon.ask(peer -> members.apply(peer).find(PeerId.from(peerKey)))
              : null;
    } catch (IOException e) {
      throw new Problem(Problem.Kind.NO_ANSWER, String.valueOf(e.getMessage()));
    }
    return member == null ? null : describe(member.identity());
  }

  private Reply grid() throws IOException {
    Map<String, Integer> sizes = daemon.ask(peer -> campuses.look(members.apply(peer)));
    List<Conviction> liars = convictions();
    Map<String, Long> liarsByCampus =
        liars.stream()
            .collect(Collectors.groupingBy(it -> it.liar().campus(), Collectors.counting()));
    List<Map<String, Object>> live = new ArrayList<>();
    sizes.forEach((name, size) ->
        live.add(
            Map.of("name", name, "peers", size, "liars", liarsByCampus.getOrDefault(name, 0L))));
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("name", daemon.profile().charter().getBody().getName());
    object.put("peers", sizes.values().stream().mapToInt(Integer::intValue).sum());
    object.put("campuses", live);
    object.put("lost_campuses", campuses.lost());
    object.put("liars_caught", liars.size());
    object.put(
        "liars",
        liars.stream()
            .sorted(Comparator.comparingLong(Conviction::foundMs).reversed())
            .limit(MAX_LIARS_LISTED)
            .map(GridRoutes::describe)
            .toList());
    return Reply.json(object);
  }

  private GridUsage survey() {
    CompletableFuture<Optional<GridUsage>> coming = new CompletableFuture<>();
    daemon.execute(peer -> peer.usage().take(it -> coming.complete(Optional.of(it))));
    return coming
        .completeOnTimeout(Optional.empty(), USAGE_SECONDS, TimeUnit.SECONDS)
        .join()
        .orElseThrow(() -> new Problem(Problem.Kind.NO_ANSWER, "the peer did not answer"));
  }

  private Reply peers(Request request) throws IOException {
    String campus = request.text("campus");
    String search = request.text("search").strip().toLowerCase(Locale.ROOT);
    Set<OwnerId> shunned =
        convictions().stream().map(it -> it.liar().owner()).collect(Collectors.toSet());
    LivePeers.Snapshot live = request.flag("offline", false) ? offline() : livePeers.look();
    List<Member> found =
        live.members().stream()
            .filter(it -> campus.isEmpty() || CampusNames.areOne(it.identity().campus(), campus))
            .filter(it -> search.isEmpty() || matches(it, search))
            .sorted(Comparator.comparing(it -> it.identity().ownerName()))
            .toList();
    List<Map<String, Object>> page = new ArrayList<>();
    for (Member member : request.page(found)) {
      Map<String, Object> object = describe(member.identity());
      object.put("address", member.presence().address());
      object.put("steady", member.presence().steady());
      object.put("always_on", member.isAlwaysOn());
      object.put("shunned", shunned.contains(member.owner()));
      object.put("release", member.abilities().release());
      object.put("protocol", member.abilities().protocol());
      object.put("runtimes", member.abilities().runtimes());
      page.add(object);
    }
    return Reply.json(Map.of("total", found.size(), "complete", live.complete(), "peers", page));
  }

  /** Nobody remembers an unlisted peer that has gone. */
  private LivePeers.Snapshot offline() throws IOException {
    return daemon.ask(peer -> {
      Members list = members.apply(peer);
      return new LivePeers.Snapshot(list.offline(), !list.mayOmitPeers());
    });
  }

  /** One for each liar, however many researchers' jobs have caught it. */
  private List<Conviction> convictions() {
    Map<OwnerId, Conviction> byLiar = new LinkedHashMap<>();
    daemon
        .call(peer -> peer.work().lies().convictions())
        .forEach(proof -> byLiar.put(proof.liar().owner(), proof));
    return List.copyOf(byLiar.values());
  }

  private static boolean matches(Member member, String search) {
    return member.identity().ownerName().toLowerCase(Locale.ROOT).contains(search)
        || member.identity().campus().toLowerCase(Locale.ROOT).contains(search)
        || member.presence().address().contains(search);
  }

  private static Map<String, Object> describe(Conviction conviction) {
    Map<String, Object> object = describe(conviction.liar());
    object.put("proof", conviction.id().hex());
    object.put("researcher", conviction.researcher().name());
    object.put("caught", Instant.ofEpochMilli(conviction.foundMs()).toString());
    object.put("shunned_until", Instant.ofEpochMilli(conviction.untilMs()).toString());
    return object;
  }

  static Map<String, Object> describe(Identity peer) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("key", peer.peer().key().hex());
    object.put("owner", peer.ownerName());
    object.put("campus", peer.campus());
    return object;
  }
}
