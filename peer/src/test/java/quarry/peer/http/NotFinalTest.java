package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import quarry.peer.Daemon;
import tools.jackson.databind.JsonNode;

/** What the API and the page give when one peer of three is left, and works alone at f = 0. */
@Timeout(300)
class NotFinalTest {
  private static final String TEXT =
      """
      import quarry.api.*;
      public record Text(int chars) implements Task<String> {
        public Step<String> run() { return Step.done("a".repeat(chars)); }
      }
      """;

  @TempDir static Path folder;
  private static SmallGrid grid;
  private static WebServer server;
  private static Caller api;
  private static String small;
  private static String large;
  private static String sweep;

  @BeforeAll
  static void strand() throws IOException {
    grid = new SmallGrid(folder);
    for (int i = 1; i < grid.daemons.size(); i++) {
      try (WebServer other = grid.serve(i)) {
        new Caller(other).post(200, "/v1/machine/pause");
      }
    }
    server = grid.serve(0);
    api = new Caller(server);
    api.post(200, "/v1/machine/pause");
    small = api.save(job(3));
    large = api.save(job(3 << 20));
    sweep =
        api.save(
            Map.of(
                "sources",
                Map.of("Text.java", TEXT),
                "rows",
                List.of(List.of(1), List.of(2)),
                "collusion",
                0));
    grid.daemons.stream().skip(1).parallel().forEach(Daemon::close);
    api.post(200, "/v1/machine/resume");
    for (String id : List.of(small, large, sweep)) {
      while (!api.get(202, "/v1/jobs/" + id + "/result?wait=5").has("not_final")) {
        api.get(404, "/v1/jobs/" + id + "/value");
      }
    }
  }

  @AfterAll
  static void stop() throws IOException {
    server.close();
    grid.close();
  }

  @Test
  void theValueIsGivenOnlyWhereNoScriptTakesItForTheEnd() {
    JsonNode result = api.get(202, "/v1/jobs/" + small + "/result");
    assertThat(result.propertyNames()).containsExactly("id", "state", "collusion", "not_final");
    assertThat(result.get("state").asString()).isEqualTo("running");
    assertThat(result.get("not_final"))
        .hasToString("{\"value\":\"aaa\",\"assurance\":\"audited\"}");
    assertThat(api.get(200, "/v1/jobs/" + small).at("/not_final/preview").asString())
        .isEqualTo("\"aaa\"");
    assertThat(api.get(202, "/v1/jobs/" + small + "/result?not_final=false").has("not_final"))
        .isFalse();
    api.get(404, "/v1/jobs/" + small + "/value");
    api.get(400, "/v1/jobs/" + small + "/value?not_final=yes");
  }

  @Test
  void aSweepsRowsAreAllThereAndMarked() {
    JsonNode partial = api.get(202, "/v1/jobs/" + sweep + "/partial?offset=1");
    assertThat(partial.get("not_final").asBoolean()).isTrue();
    assertThat(partial.get("parts"))
        .hasToString("[{\"index\":1,\"value\":{\"value\":\"aa\",\"error\":null}}]");
  }

  @Test
  void soIsALargeOne() {
    JsonNode result = api.get(202, "/v1/jobs/" + large + "/result?numbers=typed");
    assertThat(result.at("/not_final/value").asString()).hasSize(3 << 20);
    assertThat(api.get(202, "/v1/jobs/" + large + "/value?not_final=true").asString())
        .hasSize(3 << 20);
  }

  @Test
  @EnabledIf("quarry.peer.http.PageTest#hasBrowser")
  void thePageMarksTheValueAndItsDownload() throws IOException {
    ChromeDriver browser = PageTest.newBrowser(folder);
    try {
      browser.get(server.access().page());
      eventually("the job is listed", () -> !browser.findElements(By.id("job-" + small)).isEmpty());
      browser.findElement(By.id("job-" + small)).click();
      eventually("its value is shown", () -> browser.getPageSource().contains(">aaa</pre>"));
      assertThat(browser.findElement(By.id("not-final")).getText()).startsWith("Not final");
      browser.findElement(By.id("download")).click();
      Path file = folder.resolve("quarry-" + small.substring(0, 10) + ".not-final.json");
      eventually("it is downloaded", () -> file.toFile().length() > 0);
      assertThat(Files.readString(file).strip()).isEqualTo("\"aaa\"");
    } finally {
      browser.quit();
    }
  }

  private static Map<String, Object> job(int chars) {
    return Map.of("sources", Map.of("Text.java", TEXT), "args", List.of(chars), "collusion", 0);
  }
}
