package quarry.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Exit;
import quarry.cli.Quarry;
import quarry.cli.grid.Ports;
import quarry.peer.keys.Address;
import quarry.peer.keys.Cooperative;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LabTest {
  private static JsonNode lab(int status, String line) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] args = ("lab " + line + " --json").split(" ");
    assertThat(Quarry.run(new PrintWriter(out), new PrintWriter(err), args))
        .as("%s%s", err, out)
        .isEqualTo(status);
    return JsonMapper.shared().readTree(out.toString());
  }

  @Test
  @Timeout(400)
  void campusKeepsEveryPromiseOnRealProcesses() {
    JsonNode report = lab(Exit.OK, "run campus --peers 12 --duration 8s --tasks wait");
    assertThat(report.required("finished").asInt()).isEqualTo(report.required("jobs").asInt());
    assertThat(report.required("faults_injected").asInt()).isPositive();
    assertThat(report.required("goodput").asDouble()).isPositive();
    assertThat(report.required("wait_for_work_s").has("p99")).isTrue();
    assertThat(report.required("notes").toString()).contains("WAIT INSTEAD OF COMPUTING");
  }

  @Test
  void theSimulatorReportsUnderTheSameKeys() {
    JsonNode report = lab(Exit.OK, "sim chaos --peers 12 --seed 1");
    assertThat(report.propertyNames())
        .contains("jobs", "wrong", "lost", "changed", "refused", "lies_told", "faults_injected");
  }

  @Test
  void theFleetTakesItsOptions() {
    JsonNode report =
        lab(Exit.OK, "sim fleet --peers 40 --duration 1m --without bell,code,inputs,liars,drain");
    assertThat(report.required("traffic_by_role").propertyNames()).contains("dedicated", "laptop");
    assertThat(report.has("goodput_back_after_bell_s")).isFalse();
    lab(Exit.USAGE, "sim fleet --peers 39");
    lab(Exit.USAGE, "sim fleet --duration 2m --cut-at 3m");
    lab(Exit.USAGE, "sim campus --duration 2m");
  }

  @Test
  void theSimulatorPlaysARealRunsScript() {
    JsonNode report =
        lab(Exit.OK, "predict orphans --peers 24 --machines 2 --round-trips-ms 40 --duration 8s");
    assertThat(report.required("jobs").asInt()).isEqualTo(2);
    assertThat(report.required("faults_injected").asInt()).isEqualTo(3 * 2 * 2);
    assertThat(report.required("goodput").asDouble()).isPositive();
  }

  @Test
  void theSimulatorPlaysRealJobsByTheirStandIns() {
    JsonNode report = lab(Exit.OK, "sim real-deaths --peers 10");
    assertThat(report.required("jobs").asInt()).isEqualTo(50);
    assertThat(report.required("faults_injected").asInt()).isEqualTo(2);
    assertThat(report.required("slowdown_by_size").propertyNames()).hasSize(3);
  }

  @Test
  @Timeout(120)
  void aTakenPortEndsTheRunWithTheReason(@TempDir Path dir) throws IOException {
    Cooperative.create(dir, "lab", _ -> {});
    try (ServerSocket taken = new ServerSocket()) {
      Address address = new Ports().next();
      taken.bind(address.resolve());
      // This machine's share is one peer, and the others never start.
      String hosts = String.join(",", Collections.nCopies(8, address.toString()));
      JsonNode failure =
          lab(
              Exit.USAGE,
              "share tree --peers 8 --tasks wait --index 0 --hosts %s --cooperative %s --out %s --start-at %d"
                  .formatted(hosts, dir, dir.resolve("out"), Instant.now().getEpochSecond() + 600));
      assertThat(failure.toString()).contains("cannot listen on " + address);
    }
  }

  @Test
  void mistakesAreNamed() {
    assertThat(lab(Exit.USAGE, "run campsu").toString()).contains("campus-baseline");
    assertThat(lab(Exit.USAGE, "sim campsu").toString()).contains("orphans");
    assertThat(lab(Exit.USAGE, "run campus --peers 8").toString()).contains("8 honest keepers");
    assertThat(lab(Exit.USAGE, "predict pairs").toString()).contains("only `lab run`");
    assertThat(lab(Exit.USAGE, "run tree --peers 8 --collusion 2").toString()).contains("from 11");
  }
}
