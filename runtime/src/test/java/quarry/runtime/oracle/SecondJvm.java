package quarry.runtime.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import quarry.runtime.ChildJvm;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Buckets;

/** Runs a job as another worker might: with other addresses, another locale and other line ends. */
final class SecondJvm {
  private SecondJvm() {}

  /** The text of its {@link Ending}. */
  static String endOf(byte[] jar) throws IOException, InterruptedException {
    Path folder = TestJobs.newFolder();
    Files.write(folder.resolve("job.jar"), jar);
    Path agent = Buckets.temporaryJar();
    List<String> flags =
        List.of(
            "-javaagent:" + agent + "=" + agent,
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:hashCode=3",
            "-Duser.language=tr",
            "-Duser.timezone=Asia/Kathmandu",
            "-Dline.separator=\r\n",
            "-Dquarry.root=" + TestJobs.ROOT);
    ChildJvm.run(flags, SecondJvm.class, folder.toString());
    return Files.readString(folder.resolve("end"));
  }

  static void main(String[] folder) throws IOException {
    byte[] jar = Files.readAllBytes(Path.of(folder[0], "job.jar"));
    Ending end = Runs.of(jar, new Runs.Ways(List.of(), 0, false)).underRun();
    Files.writeString(Path.of(folder[0], "end"), end.toString());
  }
}
