package quarry.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.cli.Exit;
import quarry.cli.Quarry;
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
  void mistakesAreNamed() {
    assertThat(lab(Exit.USAGE, "run campsu").toString()).contains("campus-baseline");
    assertThat(lab(Exit.USAGE, "sim campsu").toString()).contains("orphans");
    assertThat(lab(Exit.USAGE, "run campus --peers 8").toString()).contains("8 honest keepers");
    assertThat(lab(Exit.USAGE, "predict pairs").toString()).contains("only `lab run`");
    assertThat(lab(Exit.USAGE, "run tree --peers 8 --collusion 2").toString()).contains("from 11");
  }
}
