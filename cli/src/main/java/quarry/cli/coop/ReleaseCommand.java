package quarry.cli.coop;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Charters;
import quarry.core.identity.SigningKey;
import quarry.core.kernel.Protocols;
import quarry.core.operator.Topic;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.ReleaseKey;
import quarry.peer.keys.Version;
import quarry.runtime.job.JobPackage;
import quarry.wire.Charter;
import quarry.wire.PeerListing;
import quarry.wire.Publication;

/** {@code quarry release}. */
@Command(description = "Publish a release, to which peers then update themselves.")
public final class ReleaseCommand {
  private static final Pattern ARCHIVE =
      Pattern.compile("quarry-([0-9.]+)-(portable|[a-z]+-[a-z0-9_]+)\\.(tar\\.gz|zip)");
  private static final Pattern RUNTIME = Pattern.compile("(.+)-(\\d{1,9})\\.(\\d{1,9})");
  private static final int MAX_ARCHIVE_BYTES = 256 << 20;

  /** Where the operator keeps the release key. */
  static final class KeyOption {
    @Option(
        names = "--key",
        paramLabel = "FILE",
        defaultValue = "release.key",
        description = "The release key (default: ./release.key).")
    Path file;
  }

  @Command(description = "Make a release key, and name it in the charter in place of any other.")
  void key(
      @Mixin KeyOption key,
      @Mixin CooperativeOption folder,
      @Mixin GridOptions grid,
      @Mixin Output output)
      throws IOException {
    Amendments.Change change =
        cooperative -> {
          if (Presence.exists(key.file)) {
            throw Problem.usage(key.file + " exists; delete it, or name another file with --key");
          }
          Hash named = ReleaseKey.create(key.file).publicKey();
          cooperative.vouchForReleaseKey(named);
          cooperative.amend(it -> Charters.nameReleaseKey(it, named, System.currentTimeMillis()));
        };
    new Amendments(folder.dir, grid, output).publish(change, Amendments.UNTOLD);
    output.answer(
        Map.of("file", key.file.toString()),
        "Wrote %s. Keep it safe: whoever has it can run any program on members' machines.\n%s"
            .formatted(key.file, Amendments.TOLD));
  }

  @Command(description = "Sign a release's archives, and spread them through the grid.")
  void publish(
      @Parameters(
              arity = "1..*",
              paramLabel = "ARCHIVE",
              description = "One for each platform, named as it was built.")
          List<Path> archives,
      @Option(
              names = "--over",
              paramLabel = "TIME",
              defaultValue = "24h",
              description = "Peers change over in turn during this time (default: 24h).")
          Duration over,
      @Mixin KeyOption key,
      @Mixin GridOptions grid,
      @Mixin Output output)
      throws IOException {
    SigningKey signer = ReleaseKey.read(key.file);
    Set<String> versions = new TreeSet<>();
    Map<String, Chunks.Split> files = new TreeMap<>();
    for (Path archive : archives) {
      Matcher name = ARCHIVE.matcher(String.valueOf(archive.getFileName()));
      if (!name.matches() || Version.parse(name.group(1)).isEmpty()) {
        throw Problem.usage(archive + " is not named like quarry-1.2.3-linux-x86_64.tar.gz");
      }
      versions.add(name.group(1));
      if (versions.size() > 1 || files.containsKey(name.group(2))) {
        throw Problem.usage("give archives of one version, and one for each platform");
      }
      if (Files.size(archive) > MAX_ARCHIVE_BYTES) {
        throw Problem.usage(archive + " is over 256 MiB");
      }
      byte[] bytes = PrivateFiles.readBytes(archive, MAX_ARCHIVE_BYTES);
      files.put(name.group(2), Chunks.split(name.group(2), UnsafeByteOperations.unsafeWrap(bytes)));
    }
    String version = versions.iterator().next();
    var body = Publication.Body.newBuilder().setVersion(version).setSpreadMs(over.toMillis());
    new Publisher(grid, output)
        .publish(Topic.RELEASE, signer, body, List.copyOf(files.values()))
        .requireSafe();
    output.answer(
        Map.of("version", version, "platforms", List.copyOf(files.keySet())),
        "Published %s for %s. Peers of earlier releases now take it in turn, which `quarry peers` shows."
            .formatted(version, String.join(", ", files.keySet())));
  }

  @Command(description = "Withdraw the published release. Peers on which it has come up keep it.")
  void stop(@Mixin KeyOption key, @Mixin GridOptions grid, @Mixin Output output)
      throws IOException {
    // A stop is given when peers are down, and those that are back may have forgotten them.
    int survived = grid.profile(output).charter().getBody().getCrashedKeepers();
    new Publisher(grid, output)
        .publish(Topic.RELEASE, ReleaseKey.read(key.file), Publication.Body.newBuilder(), List.of())
        .amongAtLeast(survived + 1)
        .requireSafe();
    output.answer(Map.of("stopped", true), "No more peers will update.");
  }

  @Command(description = "End a runtime and its unfinished jobs, or a protocol, for good.")
  void retire(
      @Parameters(paramLabel = "RUNTIME|PROTOCOL", description = "As `quarry peers` shows it.")
          String what,
      // Gains a quick end to a runtime whose sandbox has a hole (journal/self-update.md). Off,
      // because
      // it can leave the grid unable to work, and cannot be undone. Turn it on only for such a
      // hole.
      @Option(
              names = "--force",
              description = "Retire a runtime that over a tenth of the peers still need.")
          boolean force,
      @Mixin CooperativeOption folder,
      @Mixin GridOptions grid,
      @Mixin Output output)
      throws IOException {
    new Amendments(folder.dir, grid, output)
        .publish(
            it -> signRetirement(it, what, force, new GridPoll(grid, output)), Amendments.UNTOLD);
    output.answer(Map.of("retired", what), "Retired " + what + ". " + Amendments.TOLD);
  }

  private static void signRetirement(
      Cooperative cooperative, String what, boolean force, GridPoll poll) throws IOException {
    boolean isProtocol = what.matches("\\d{1,6}");
    int oldest = isProtocol ? Integer.parseInt(what) + 1 : 0;
    if (oldest > Protocols.OF_THIS_RELEASE.newest()) {
      throw Problem.usage("this command speaks no later protocol; use a newer release's");
    }
    List<PeerListing> peers = poll.online();
    if (!isProtocol
        && !force
        && peers.stream().noneMatch(it -> it.getRuntimesList().contains(what))) {
      throw Problem.usage(
          "no peer online has a runtime named " + what + "; --force retires it all the same");
    }
    List<String> retired = cooperative.charter().getBody().getRetiredRuntimesList();
    Predicate<PeerListing> isBehind =
        it ->
            isProtocol
                ? it.getProtocol() < oldest
                : it.getRuntimesList().stream()
                    .noneMatch(name -> isLater(name, what) && !retired.contains(name));
    if (isProtocol || !force) {
      requireFewBehind(peers, isBehind);
    }
    if (what.equals(JobPackage.RUNTIME) && !force) {
      throw Problem.usage("this command's own jobs need " + what + "; use a newer release's");
    }
    Consumer<Charter.Body.Builder> change =
        isProtocol
            ? it -> it.setOldestProtocol(Math.max(oldest, it.getOldestProtocol()))
            : it -> it.addRetiredRuntimes(what);
    cooperative.amend(change);
  }

  /** The always-on peers keep the jobs, however few they are. */
  static void requireFewBehind(List<PeerListing> peers, Predicate<PeerListing> isBehind) {
    requireFewBehind(peers, isBehind, "peers");
    requireFewBehind(
        peers.stream().filter(PeerListing::getAlwaysOn).toList(), isBehind, "always-on peers");
  }

  private static void requireFewBehind(
      List<PeerListing> peers, Predicate<PeerListing> isBehind, String kind) {
    long behind = peers.stream().filter(isBehind).count();
    if (10 * behind > peers.size()) {
      throw new Problem(
          Exit.BUSY,
          "nothing was changed: %,d of the %,d %s online have nothing newer"
              .formatted(behind, peers.size(), kind));
    }
  }

  /** Whether both are of one language, and the first has the greater version. */
  static boolean isLater(String runtime, String than) {
    Matcher one = RUNTIME.matcher(runtime);
    Matcher other = RUNTIME.matcher(than);
    return one.matches()
        && other.matches()
        && one.group(1).equals(other.group(1))
        && Arrays.compare(versionIn(one), versionIn(other)) > 0;
  }

  private static int[] versionIn(Matcher runtime) {
    return new int[] {Integer.parseInt(runtime.group(2)), Integer.parseInt(runtime.group(3))};
  }
}
