package quarry.cli.volunteer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Quarry;
import quarry.peer.keys.Cooperative;

/** With a systemctl that starts nothing. */
@EnabledOnOs(OS.LINUX)
class ServiceTest {
  @TempDir Path dir;

  @Test
  void aFailedInstallKeepsTheEarlierOptions() throws Exception {
    Path profile =
        Cooperative.create(dir.resolve("cooperative"), "Test", _ -> {})
            .invite("ann", "main", false, Instant.now().plus(Duration.ofDays(100)))
            .join(dir.resolve("ann"))
            .folder();
    Files.writeString(
        Files.createDirectory(profile.resolve("service")).resolve("options-1.txt"), "--dedicated");
    Path systemctl = dir.resolve("systemctl");
    Files.writeString(systemctl, "#!/bin/sh\ncase \"$*\" in *enable*) exit 1 ;; esac\n");
    assertThat(systemctl.toFile().setExecutable(true)).isTrue();
    ProcessBuilder install =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Quarry.class.getName(),
                "service",
                "install",
                "--profile",
                profile.toString())
            .redirectErrorStream(true);
    install.environment().put("PATH", dir.toString());

    Process process = install.start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("no service is installed now");
    assertThat(Service.isInstalled(profile)).isFalse();
    assertThat(new Service(ServiceManager.SYSTEMD, profile).peerOptions())
        .containsExactly("--dedicated");
  }
}
