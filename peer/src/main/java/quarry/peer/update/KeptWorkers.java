package quarry.peer.update;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import quarry.core.job.Runtimes;
import quarry.core.members.Abilities;
import quarry.model.Hasher;
import quarry.peer.Hooks;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Profile;
import quarry.peer.workers.ChildJvm;
import quarry.peer.workers.ProcessWorkers;
import quarry.peer.workers.WorkerCommand;
import quarry.runtime.worker.ClassPath;
import quarry.runtime.worker.InstalledRuntime;
import quarry.wire.WorkerFile;

/**
 * The workers of earlier releases, so that a job stays on its runtime to its end. Each release
 * writes down how its own are started, and later ones start them so, from its files.
 */
public final class KeptWorkers implements Hooks {
  private static final MessageFile<WorkerFile> FILE =
      new MessageFile<>("worker", WorkerFile.parser());

  /** Stands for the options that differ from one start to the next. */
  private static final String FLAGS = "{flags}";

  /** Of so many releases, as each worker takes a share of the volunteer's memory. */
  private static final int MAX_RELEASES = 3;

  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final Map<String, WorkerCommand> runtimes = new HashMap<>(Hooks.NONE.runtimes());
  private final List<Path> programs = new ArrayList<>();
  private volatile boolean onTrial;

  /** Records this release's workers, and finds the earlier ones that the charter still allows. */
  public KeptWorkers(Profile profile) {
    Releases releases = new Releases(profile.folder());
    try {
      onTrial = Launcher.isOnTrial(releases);
      copyInEarlierPrograms(profile, releases);
      int most = Math.min(runtimes.size() * MAX_RELEASES, Abilities.MAX_RUNTIMES);
      for (Path file : releases.workerFiles()) {
        read(file, releases)
            .filter(it -> runtimes.size() < most && !runtimes.containsKey(it.getRuntime()))
            .filter(it -> isOfUse(it, profile))
            .ifPresent(it -> keep(withHashes(it, file)));
      }
      // Loose classes, as in a test, are no release.
      if (InstalledRuntime.CURRENT.classPath().equals(ClassPath.of(KeptWorkers.class).toString())) {
        for (Map.Entry<String, WorkerCommand> own : Hooks.NONE.runtimes().entrySet()) {
          save(releases, own.getKey(), own.getValue());
        }
      }
    } catch (IOException fullOrFailing) {
      // A peer must start on such a disk, which it reports, and needs only its own workers.
    }
  }

  /** After an upgrade, people delete the old archive. */
  private static void copyInEarlierPrograms(Profile profile, Releases releases) {
    try {
      for (Path file : releases.workerFiles()) {
        List<String> jars =
            read(file, releases)
                .filter(it ->
                    isOfUse(it, profile) && !Hooks.NONE.runtimes().containsKey(it.getRuntime()))
                .map(KeptWorkers::programsOf)
                .orElse(List.of());
        if (jars.size() == 1
            && !Path.of(jars.getFirst()).toRealPath().startsWith(profile.folder().toRealPath())) {
          rescue(profile.folder(), Path.of(jars.getFirst()));
        }
      }
    } catch (IOException fullOrFailing) {
      // The worker runs from where it is, and the next start tries again.
    }
  }

  private static boolean isOfUse(WorkerFile worker, Profile profile) {
    return !isOfALaterRelease(worker)
        && isIntact(worker)
        && !Runtimes.isRetired(worker.getRuntime(), profile.charter().getBody());
  }

  @Override
  public Map<String, WorkerCommand> runtimes() {
    return runtimes;
  }

  @Override
  public boolean isOnTrial(String runtime) {
    return onTrial && InstalledRuntime.CURRENT.names().contains(runtime);
  }

  void endTrial() {
    onTrial = false;
  }

  /** The files that the earlier workers run from. */
  List<Path> programs() {
    return programs;
  }

  static void save(Releases releases, String runtime, WorkerCommand worker) throws IOException {
    ProcessBuilder builder =
        worker.builder(
            new ProcessWorkers.Options(ProcessWorkers.Options.DEFAULT.heapMiB(), List.of(FLAGS)));
    WorkerFile.Builder file =
        WorkerFile.newBuilder()
            .setRuntime(runtime)
            .addAllCommand(builder.command())
            .setDirectory(Objects.toString(builder.directory(), "."))
            .putAllEnvironment(builder.environment());
    for (String word : builder.command()) {
      if (new File(word).isFile()) {
        file.putStamps(word, stampOf(word));
      }
    }
    FILE.write(releases.workerFile(runtime), file.build());
  }

  /**
   * Has the workers that run from that jar, which is about to go, run from a copy in the profile.
   */
  public static void rescue(Path profile, Path jar) throws IOException {
    Releases releases = new Releases(profile);
    Path copy = null;
    for (Path file : releases.workerFiles()) {
      WorkerFile worker = read(file, releases).filter(KeptWorkers::isIntact).orElse(null);
      if (worker == null || Hooks.NONE.runtimes().containsKey(worker.getRuntime())) {
        continue;
      }
      for (String word : programsOf(worker)) {
        if (Files.isSameFile(Path.of(word), jar)) {
          copy =
              copy != null
                  ? copy
                  : releases.keepProgram(worker.getRuntime(), jar, MAX_RELEASES - 1);
          rewrite(file, runningFrom(worker, word, copy));
        }
      }
    }
  }

  /** The profile may have been moved, with the earlier release in it. */
  private static Optional<WorkerFile> read(Path file, Releases releases) throws IOException {
    Optional<WorkerFile> found = FILE.readIfSound(file, releases.profile());
    if (found.isEmpty() || programsOf(found.get()).isEmpty()) {
      return found;
    }
    WorkerFile worker = found.get();
    UnaryOperator<String> move = releases.moveFrom(Path.of(programsOf(worker).getFirst()));
    WorkerFile.Builder moved = worker.toBuilder().clearCommand().clearStamps().clearHashes();
    worker.getCommandList().forEach(word -> moved.addCommand(move.apply(word)));
    worker.getEnvironmentMap().forEach((name, it) -> moved.putEnvironment(name, move.apply(it)));
    worker.getStampsMap().forEach((path, it) -> moved.putStamps(move.apply(path), it));
    worker.getHashesMap().forEach((path, it) -> moved.putHashes(move.apply(path), it));
    moved.setDirectory(move.apply(worker.getDirectory()));
    return Optional.of(moved.build()).filter(KeptWorkers::isIntact).or(() -> found);
  }

  /** Its jobs may go by rules that this peer does not know. */
  private static boolean isOfALaterRelease(WorkerFile worker) {
    return Hooks.NONE.runtimes().keySet().stream()
        .allMatch(own -> Arrays.compare(numbersIn(worker.getRuntime()), numbersIn(own)) > 0);
  }

  private static BigInteger[] numbersIn(String runtime) {
    return NUMBER
        .matcher(runtime)
        .results()
        .map(it -> new BigInteger(it.group()))
        .toArray(BigInteger[]::new);
  }

  private static WorkerFile runningFrom(WorkerFile worker, String jar, Path copy) {
    return worker.toBuilder()
        .clearCommand()
        .addAllCommand(
            worker.getCommandList().stream()
                // The archive of classes fits only the jar in its first place.
                .filter(word -> !word.startsWith("-XX:SharedArchiveFile="))
                .map(word -> word.equals(jar) ? copy.toString() : word)
                .toList())
        .setDirectory(String.valueOf(copy.getParent()))
        .removeStamps(jar)
        .putStamps(copy.toString(), stampOf(copy.toString()))
        .clearHashes()
        .build();
  }

  private static WorkerFile withHashes(WorkerFile intact, Path file) {
    if (intact.getHashesCount() > 0) {
      return intact;
    }
    WorkerFile.Builder hashed = intact.toBuilder();
    try {
      for (String program : programsOf(intact)) {
        hashed.putHashes(program, hashOf(program));
      }
      rewrite(file, hashed.build());
    } catch (IOException fullOrFailing) {
      // The worker runs all the same, and the next start tries again.
    }
    return hashed.build();
  }

  /** The files' dates say which releases are the latest. */
  private static void rewrite(Path file, WorkerFile worker) throws IOException {
    FileTime written = Files.getLastModifiedTime(file);
    FILE.write(file, worker);
    Files.setLastModifiedTime(file, written);
  }

  private void keep(WorkerFile worker) {
    worker.getStampsMap().keySet().forEach(it -> programs.add(Path.of(it)));
    runtimes.put(
        worker.getRuntime(), new Kept(worker.toBuilder().setRuntime(versionOf(worker)).build()));
  }

  /** Equal for the runtimes that one process serves. */
  private record Kept(WorkerFile worker) implements WorkerCommand {
    @Override
    public ProcessBuilder builder(ProcessWorkers.Options options) throws IOException {
      if (!isIntact(worker)) {
        throw new IOException("an earlier release's files have been changed");
      }
      List<String> command = new ArrayList<>(worker.getCommandList());
      if (!hasOwnJava(worker)) {
        command.set(0, ChildJvm.java().getFirst());
      }
      int flags = command.indexOf(FLAGS);
      // The last -Xmx wins.
      command.set(flags, "-Xmx" + options.heapMiB() + "m");
      command.addAll(flags + 1, options.jvmFlags());
      ProcessBuilder builder =
          new ProcessBuilder(command).directory(new File(worker.getDirectory()));
      builder.environment().clear();
      builder.environment().putAll(worker.getEnvironmentMap());
      return builder;
    }
  }

  /** Another release in the same place would give other results, and have this member shunned. */
  private static boolean isIntact(WorkerFile worker) {
    // A runtime's name allows any patch of its JDK.
    return (hasOwnJava(worker) || versionOf(worker).startsWith(Runtime.version().feature() + "."))
        && programsOf(worker).stream().allMatch(it -> isUnchanged(worker, it));
  }

  private static boolean hasOwnJava(WorkerFile worker) {
    String java = worker.getCommand(0);
    return !worker.containsStamps(java) || stampOf(java).equals(worker.getStampsOrThrow(java));
  }

  private static boolean isUnchanged(WorkerFile worker, String program) {
    try {
      return stampOf(program).equals(worker.getStampsOrThrow(program))
          || (worker.containsHashes(program)
              && hashOf(program).equals(worker.getHashesOrThrow(program)));
    } catch (IOException gone) {
      return false;
    }
  }

  /** The files that its command names, other than Java. */
  private static List<String> programsOf(WorkerFile worker) {
    return worker.getCommandList().stream().skip(1).filter(worker::containsStamps).toList();
  }

  /** Its runtime's name without the language, such as {@code 25.4}. */
  private static String versionOf(WorkerFile worker) {
    return worker.getRuntime().replaceFirst(".*-", "");
  }

  private static ByteString hashOf(String path) throws IOException {
    MessageDigest digest = Hasher.digest();
    try (var out = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      Files.copy(Path.of(path), out);
      return ByteString.copyFrom(digest.digest());
    } finally {
      digest.reset();
    }
  }

  private static String stampOf(String path) {
    return new File(path).length() + " " + new File(path).lastModified();
  }
}
