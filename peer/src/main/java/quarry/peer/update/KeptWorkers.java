package quarry.peer.update;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quarry.core.job.Runtimes;
import quarry.peer.Hooks;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Profile;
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

  private final Map<String, WorkerCommand> runtimes = new HashMap<>(Hooks.NONE.runtimes());
  private final List<Path> programs = new ArrayList<>();

  /** Records this release's workers, and finds the earlier ones that the charter still allows. */
  public KeptWorkers(Profile profile) {
    Releases releases = new Releases(profile.folder());
    try {
      int most = runtimes.size() * MAX_RELEASES;
      for (Path file : releases.workerFiles()) {
        FILE.readIfSound(file, profile.folder())
            .filter(it -> runtimes.size() < most && !runtimes.containsKey(it.getRuntime()))
            .filter(it ->
                isIntact(it) && !Runtimes.isRetired(it.getRuntime(), profile.charter().getBody()))
            .ifPresent(this::keep);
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

  @Override
  public Map<String, WorkerCommand> runtimes() {
    return runtimes;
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

  private void keep(WorkerFile worker) {
    worker.getStampsMap().keySet().forEach(it -> programs.add(Path.of(it)));
    runtimes.put(worker.getRuntime(), new Kept(worker.toBuilder().clearRuntime().build()));
  }

  /** Equal for the runtimes that one process serves. */
  private record Kept(WorkerFile worker) implements WorkerCommand {
    @Override
    public ProcessBuilder builder(ProcessWorkers.Options options) throws IOException {
      if (!isIntact(worker)) {
        throw new IOException("an earlier release's files have been changed");
      }
      List<String> command = new ArrayList<>(worker.getCommandList());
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
    return worker.getStampsMap().entrySet().stream()
        .allMatch(it -> stampOf(it.getKey()).equals(it.getValue()));
  }

  private static String stampOf(String path) {
    return new File(path).length() + " " + new File(path).lastModified();
  }
}
