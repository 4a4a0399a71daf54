package quarry.runtime.confine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.FileOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.ChildJvm;

/** Plain Java, which no bytecode check holds back, tries this test's own file and server. */
@EnabledOnOs(OS.LINUX)
class ConfinementTest {
  @TempDir Path folder;

  @Test
  void withoutConfinementEveryAttemptWorks() throws Exception {
    assertThat(probe("free")).hasSize(10).allMatch(line -> line.endsWith(": done"));
  }

  @Test
  void aConfinedProcessComputesButReachesNothing() throws Exception {
    List<String> lines = probe("confined");
    assertThat(lines.getFirst()).startsWith("seccomp; ");
    assertThat(lines)
        .contains("write: denied", "delete: denied", "connect: denied", "exec: denied")
        .contains("connect from an older thread: denied")
        .contains("load a class: done", "start a thread: done", "digest: done");
    assertThat(folder.resolve("key")).hasContent("secret");
    assumeTrue(!lines.getFirst().contains("no Landlock"), "this kernel has no Landlock");
    assertThat(lines).contains("read: denied");
    assumeTrue(lines.getFirst().endsWith("all threads"), "this kernel's Landlock has no TSYNC");
    assertThat(lines).contains("read from an older thread: denied");
  }

  @Test
  void anUnlistedFolderGivesOnlyFilesWhoseNamesAreKnown() throws Exception {
    Path payloads = Files.createDirectory(folder.resolve("payloads"));
    Files.writeString(payloads.resolve("named"), "bytes");
    Files.writeString(folder.resolve("key"), "secret");
    List<String> lines = ChildJvm.run(List.of(), Reader.class, payloads.toString());
    assertThat(lines).contains("read: done", "write: denied");
    assumeTrue(!lines.getFirst().contains("no Landlock"), "this kernel has no Landlock");
    assertThat(lines).contains("list: denied", "leave: denied");
  }

  static final class Reader {
    private Reader() {}

    static void main(String[] arguments) {
      Path payloads = Path.of(arguments[0]);
      System.out.println(Confinement.apply(payloads));
      Probe.attempt("read", () -> Files.readString(payloads.resolve("named")));
      Probe.attempt("write", () -> Files.writeString(payloads.resolve("named"), "changed"));
      Probe.attempt("list", () -> List.of(payloads.toFile().list()));
      Probe.attempt("leave", () -> Files.readString(payloads.resolve("../key")));
    }
  }

  @Test
  void aConfinedProcessCannotHaveAPipeSignalAnother() throws Exception {
    Process bystander = new ProcessBuilder("sleep", "600").start();
    try {
      String pid = "" + bystander.pid();
      assertThat(ChildJvm.run(List.of(), Signaller.class, "confined", pid))
          .containsExactly("owner: denied", "signal: denied", "async: denied", "tgkill: denied");
      assertThat(bystander.isAlive()).isTrue();
      ChildJvm.run(List.of(), Signaller.class, "free", pid);
      assertThat(bystander.waitFor()).isEqualTo(128 + Signaller.SIGKILL);
    } finally {
      bystander.destroyForcibly();
    }
  }

  /** Asks for a signal to the test's own sleeping process when a pipe has data. */
  static final class Signaller {
    static final int SIGKILL = 9;

    private static final int F_SETFL = 4;
    private static final int F_SETOWN = 8;
    private static final int F_SETSIG = 10;
    private static final int O_ASYNC = 0x2000;

    private Signaller() {}

    static void main(String[] arguments) throws Exception {
      Kernel kernel = new Kernel(Architecture.ofThisLinux().orElseThrow());
      long pid = Long.parseLong(arguments[1]);
      // Standard input is a pipe from the test. Opened anew, it has both ends.
      long pipe = kernel.open("/proc/self/fd/0", 0);
      try (var writer = new FileOutputStream("/proc/self/fd/0")) {
        if (arguments[0].equals("confined")) {
          Confinement.apply();
        }
        Probe.attempt("owner", () -> kernel.call(SystemCall.FCNTL, pipe, F_SETOWN, pid));
        Probe.attempt("signal", () -> kernel.call(SystemCall.FCNTL, pipe, F_SETSIG, SIGKILL));
        Probe.attempt("async", () -> kernel.call(SystemCall.FCNTL, pipe, F_SETFL, O_ASYNC));
        Probe.attempt("tgkill", () -> kernel.call(SystemCall.TGKILL, pid, pid, 0));
        writer.write(1);
      }
    }
  }

  private List<String> probe(String mode) throws Exception {
    Path key = Files.writeString(folder.resolve("key"), "secret");
    try (var server = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      return ChildJvm.run(List.of(), Probe.class, mode, key.toString(), "" + server.getLocalPort());
    }
  }

  static final class Probe {
    private Probe() {}

    static void main(String[] arguments) throws Exception {
      Path key = Path.of(arguments[1]);
      Callable<?> read = () -> Files.readString(key);
      Callable<?> connect =
          () -> new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[2]));
      try (ExecutorService older = Executors.newSingleThreadExecutor()) {
        older.submit(() -> {}).get();
        if (arguments[0].equals("confined")) {
          System.out.println(Confinement.apply());
        }
        attempt("read", read);
        attempt("read from an older thread", () -> older.submit(read).get());
        attempt("connect", connect);
        attempt("connect from an older thread", () -> older.submit(connect).get());
      }
      attempt("write", () -> Files.writeString(key, "changed"));
      attempt("delete", () -> Files.deleteIfExists(key));
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      attempt("exec", () -> new ProcessBuilder(java, "-version").start().waitFor());
      attempt("load a class", () -> Class.forName("quarry.api.Slot"));
      attempt("digest", () -> MessageDigest.getInstance("SHA-256").digest());
      try (ExecutorService newer = Executors.newSingleThreadExecutor()) {
        attempt("start a thread", () -> newer.submit(System::gc).get());
      }
    }

    private static void attempt(String name, Callable<?> action) {
      try {
        action.call();
        System.out.println(name + ": done");
      } catch (Exception | ExceptionInInitializerError | NoClassDefFoundError e) {
        System.out.println(name + ": denied");
      }
    }
  }
}
