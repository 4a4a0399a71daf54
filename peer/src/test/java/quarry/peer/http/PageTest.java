package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.http.Caller.job;
import static quarry.peer.http.Crowd.MARKUP;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;
import quarry.core.members.Members;
import quarry.peer.Daemon;
import quarry.peer.volunteer.Preferences;

/** The page in Chromium, with real jobs and 30,000 made-up members. Screenshots go to target/. */
@Timeout(180)
@EnabledIf(value = "hasBrowser", disabledReason = "needs the chromium and chromium-driver packages")
class PageTest {
  private static final int MAX_ELEMENTS = 1_500;
  private static final File DRIVER = new File("/usr/bin/chromedriver");

  @TempDir static Path folder;
  private static SmallGrid grid;
  private static WebServer server;
  private static Caller api;
  private static ChromeDriver browser;
  private static long clickedNanos = System.nanoTime();
  private static Members everyone;
  private static volatile Members crowd;

  static boolean hasBrowser() {
    return DRIVER.canExecute();
  }

  @BeforeAll
  static void start() throws IOException {
    grid = new SmallGrid(folder);
    Daemon daemon = grid.daemons.getFirst();
    everyone = Crowd.of(30_000);
    crowd = everyone;
    server = WebServer.start(daemon, daemon.profile(), WebServer.LOOPBACK, grid.cache, _ -> crowd);
    api = new Caller(server);
    browser = newBrowser(folder);
  }

  static ChromeDriver newBrowser(Path downloads) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            .addArguments(
                "--headless",
                // Chromium's sandbox cannot start as root.
                "--no-sandbox",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    ChromeDriverService.Builder driver =
        new ChromeDriverService.Builder().usingDriverExecutable(DRIVER);
    return new ChromeDriver(driver.build(), options);
  }

  @AfterAll
  static void stop() throws IOException {
    server.close();
    grid.close();
    browser.quit();
  }

  @BeforeEach
  void open() {
    crowd = everyone;
    // The page remembers its choices for as long as its tab lasts.
    String last = browser.getWindowHandle();
    String fresh = browser.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    browser.switchTo().window(last).close();
    browser.switchTo().window(fresh);
    resize(1400, 1250);
    browser.get(server.access().page());
    await("#peer-count", "30,000");
  }

  @AfterEach
  void photograph(TestInfo test) throws IOException {
    Path file = Path.of("target", test.getTestMethod().orElseThrow().getName() + ".png");
    Files.write(file, browser.getScreenshotAs(OutputType.BYTES));
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
  }

  @Test
  void jobsAreLiveAndNamesStayText() throws IOException {
    String small = api.save(job("Fib", "small", 20));
    String large = api.save(job("Tree", MARKUP, "binary", 100_000, 20));
    choose(large);
    await("#job-heading", MARKUP);
    await("#job .tree", "depth 0");
    eventually("a rate", () -> text("#rate").matches("[1-9].*"));
    browser.findElement(By.id("search")).sendKeys("<img");
    await("#found", MARKUP);
    assertThat(text("#campuses")).contains(MARKUP);
    assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
    assertThat(browser.findElements(By.cssSelector("*"))).hasSizeLessThan(MAX_ELEMENTS);
    await("#job .tree", "all 3 answer");
    await("#profile", "Computed (span)");
    api.post(200, "/v1/jobs/" + large + "/cancel");
    await("#job-" + large, "cancelled");
    api.await(small);
    await("#job-" + small, "done");
    choose(small);
    await("#job pre", "6765");
    browser.findElement(By.id("survey")).click();
    await("#usage", "not certified");
    await("#usage", "CPU hours");
  }

  @Test
  void aFailedJobsFinishedPartsAreReadWithAllTheirDigits() {
    String source =
        """
        import java.util.List;
        import quarry.api.*;
        public record Scan() implements Task<List<Long>> {
          public Step<List<Long>> run() {
            return Step.all(300, i -> () -> Step.done(Long.MAX_VALUE / (250 - i)));
          }
        }
        """;
    String id = api.save(Map.of("sources", Map.of("Scan.java", source)));
    api.await(id);
    assertThat(api.get(200, "/v1/jobs/" + id + "/partial?limit=251").get("parts")).hasSize(250);
    choose(id);
    await("#partial", "Read the finished parts");
    click("read-parts");
    await("#partial", "Of parts 0 to 199, 200 are finished and certified. The job has 300.");
    click("later-parts");
    await("#parts", "249: " + Long.MAX_VALUE);
  }

  @Test
  void aPartsMapKeepsItsOrder() throws IOException {
    String source =
        """
        import java.util.*;
        import quarry.api.*;
        public record Ranks() implements Task<List<Object>> {
          public Step<List<Object>> run() {
            return Step.all(2, i -> () -> {
              if (i == 1) throw new IllegalStateException();
              var ranks = new LinkedHashMap<String, Integer>();
              for (String id : List.of("30", "_2", "2")) ranks.put(id, ranks.size());
              return Step.done(ranks);
            });
          }
        }
        """;
    String id = api.save(Map.of("sources", Map.of("Ranks.java", source)));
    api.await(id);
    choose(id);
    await("#partial", "Read the finished parts");
    click("read-parts");
    await("#parts", "{\"30\":0,\"_2\":1,\"2\":2}");
  }

  @Test
  void aSearchsBestIsProvisionalAndOutlastsACancel() throws IOException {
    String id = api.save(job("Score", "game", 7, 7, "-"));
    choose(id);
    await("#job-best", "Best so far (provisional): a score of");
    api.post(200, "/v1/jobs/" + id + "/cancel");
    await("#job-" + id, "cancelled");
    browser.navigate().refresh();
    await("#job", "cancelled");
    await("#job-best", "a score of");
  }

  @Test
  void aJobIsCancelledByKeyboardAndStaysOnShow() throws IOException {
    String id = api.save(job("Tree", "watched", "binary", 100_000, 20));
    String newer = api.save(job("Tree", "newer", "binary", 100_000, 20));
    await("#job-" + id, "watched");
    choose(newer);
    press(Keys.ARROW_DOWN, Keys.ENTER);
    await("#job-heading", "watched");
    await("#job", "Tasks done");
    assertThat(text("#job-id")).isEqualTo(id);
    press(Keys.TAB);
    browser.executeScript("getSelection().selectAllChildren(document.getElementById('job-id'))");
    String before = text("#job .facts");
    eventually("an update", () -> !text("#job .facts").equals(before));
    assertThat(browser.executeScript("return String(getSelection())")).isEqualTo(id);
    assertThat(focused()).isEqualTo("cancel");

    browser.navigate().refresh();
    eventually("the focus is back", () -> focused().equals("cancel"));
    press(Keys.ENTER, Keys.ENTER);
    assertThat(focused()).as("a second Enter keeps the job").isEqualTo("cancel");
    api.get(202, "/v1/jobs/" + id + "/result");
    press(Keys.ENTER);
    click("cancel-yes");
    await("#job-" + id, "cancelled");
    assertThat(api.await(id).get("state").asString()).isEqualTo("cancelled");
    api.post(200, "/v1/jobs/" + newer + "/cancel");
    await("#job-" + newer, "cancelled");
    assertThat(text("#job")).contains("watched", "--resume");
    assertThat(focused()).isEqualTo("job-heading");
  }

  @Test
  void twoTapsOnAPhoneCancelNothingAndAFailedCancelStaysOnShow() throws IOException {
    String id = api.save(job("Tree", "tapped", "binary", 100_000, 20));
    String other = api.save(job("Fib", "other", 3));
    resize(360, 1700);
    choose(id);
    await("#detail-" + id, "Tasks done");
    Object underTheFinger =
        browser.executeScript(
            """
            const was = document.getElementById("cancel").getBoundingClientRect();
            document.getElementById("cancel").click();
            const yes = document.getElementById("cancel-yes").getBoundingClientRect();
            return was.left < yes.right && yes.left < was.right && was.top < yes.bottom && yes.top < was.bottom;
            """);
    assertThat(underTheFinger).isEqualTo(false);
    intercept(
        "v1/jobs/" + id + "/cancel",
        """
        await new Promise((resolve) => (window.fail = resolve));
        return Response.json({ message: "no keeper answers" }, { status: 504 });
        """);
    click("cancel-yes");
    choose(other);
    await("#job-heading", "other");
    browser.executeScript("fail()");
    await("#job", "may not be cancelled. no keeper answers");
    api.post(200, "/v1/jobs/" + id + "/cancel");
  }

  @Test
  void aLongTextIsShownAsTextAndALaterConvictionShows() {
    String source =
        """
        import quarry.api.*;
        public record Lines() implements Task<String> {
          public Step<String> run() { return Step.done("a\\\"\\n".repeat(100_000)); }
        }
        """;
    String id = api.save(Map.of("sources", Map.of("Lines.java", source)));
    api.await(id);
    choose(id);
    await("#detail-" + id, "Read it");
    click("read");
    await("#value", "a\"\n".repeat(1000));
    intercept(
        "v1/jobs/" + id,
        "return Response.json({ ...(await (await reply()).json()), convicted: ['eve'] });");
    await("#job", "the word of eve alone");
  }

  @Test
  void aLongValueIsReadAndDownloadedWithAllItsDigits() throws IOException {
    String source =
        """
        import quarry.api.*;
        public record Longs(int n) implements Task<long[]> {
          public Step<long[]> run() {
            return Step.done(java.util.stream.LongStream.range(0, n).map(i -> Long.MAX_VALUE - i).toArray());
          }
        }
        """;
    for (int n : List.of(100, 50_000)) {
      String id = api.save(Map.of("sources", Map.of("Longs.java", source), "args", List.of(n)));
      String value = api.await(id).get("value").toString();
      choose(id);
      await("#detail-" + id, "Read it");
      click("read");
      await("#value", value.substring(0, Math.min(value.length(), 200_000)).replace(",", ", "));
      assertThat(text("#job").contains("its first 200,000 characters")).isEqualTo(n > 100);
      click("download");
      Path file = folder.resolve("quarry-" + id.substring(0, 10) + ".json");
      eventually("the download", () -> file.toFile().length() >= value.length());
      assertThat(Files.readString(file).strip()).isEqualTo(value);
    }
  }

  @Test
  void anOldRunningJobLeadsALongListWhoseNamesCanBeToldApartOnAPhone() throws IOException {
    String old = api.save(job("Tree", "the old one", "binary", 100_000, 20));
    // Only the list is padded: to run so many jobs would take minutes.
    intercept(
        "v1/jobs?",
        """
        const list = await (await reply()).json();
        list.jobs.unshift(...Array.from({ length: 300 }, (_, i) => ({
          id: `${i}`.padStart(64, "f"), state: "done", submitted: new Date().toISOString(), title: "Fib[n=3]",
          name: `sweep_over_the_damping_constant_with_the_second_mesh_and_seed_${i}` })));
        return Response.json(list);
        """);
    resize(360, 1700);
    await("#jobs", "seed_7");
    assertThat(text("#jobs > :first-child")).contains("the old one");
    await("#job-count", "in 1 running job");
    choose(old);
    await("#job .tree", "depth 0");
    browser.findElement(By.id("job-search")).sendKeys("MESH seed_29");
    await("#jobs-note", "11 of");
    assertThat(text("#jobs")).contains("seed_299");
    assertThat(overflowing()).isEmpty();
    api.post(200, "/v1/jobs/" + old + "/cancel");
  }

  @Test
  void aLostCampusLeavesATraceAndItsPeersLeaveTheSearch() {
    browser.findElement(By.id("search")).sendKeys("member");
    await("#found", "29,999 peers found");
    crowd =
        Crowd.of(
            everyone.all().stream()
                .filter(it -> !it.identity().campus().equals("campus 3"))
                .toList(),
            everyone.all().stream()
                .filter(it -> it.identity().campus().equals("campus 3"))
                .toList());
    await("#found", "%,d peers found".formatted(crowd.all().size() - 1));
    browser.navigate().refresh();
    await("#campus-count", "on 11 campuses; 1 lost");
    assertThat(text(".lost"))
        .contains("campus 3", "%,d peers".formatted(everyone.sizeOf("campus 3")));
    await("#found", "peers found");
    click("offline");
    await("#found", "%,d peers offline".formatted(everyone.sizeOf("campus 3")));
    assertThat(text("#found")).contains("campus 3", "members --offline").doesNotContain("campus 2");
  }

  @Test
  void whoIsHereListsEveryoneAndAPartOfACampusFindsIt() {
    click("offline");
    await("#found", "0 peers offline");
    click("offline");
    await("#found", "30,000 peers found");
    browser.findElement(By.id("search")).sendKeys("PUS 3");
    await("#found", "%,d peers found".formatted(everyone.sizeOf("campus 3")));
  }

  @Test
  void theGridsJobsAndCoresAreShownOnRequest() throws IOException {
    String id = api.save(job("Tree", "watched", "binary", 100_000, 20));
    grid.daemons.getLast().metrics().event("disk_writes_failed", "full");
    eventually(
        "the job is listed",
        () -> api.get(200, "/v1/overview").toString().matches(".*watched.*disk_writes_failed.*"));
    click("look");
    await("#overview", id.substring(0, 10));
    assertThat(text("#overview")).contains("owner0", "watched", "Cores at work", "1 machine");
    api.post(200, "/v1/jobs/" + id + "/cancel");
  }

  @Test
  void aFailedClickIsForgottenOnceThePeerAnswersAgain() {
    intercept(
        "v1/peers",
        "return window.healed ? reply() : Response.json({ message: 'silence' }, { status: 504 });");
    click("offline");
    await("#link", "not live");
    browser.executeScript("window.healed = true");
    eventually("it is live", () -> text("#link").equals("live"));
  }

  @Test
  void aFailureShowsItsLineAndItsCause() {
    String source =
        """
        import quarry.api.*;
        public record Reads() implements Task<Integer> {
          public Step<Integer> run() {
            try { return Step.done(Integer.parseInt(Inputs.text("n"))); }
            catch (NumberFormatException e) { throw new IllegalStateException("bad row", e); }
          }
        }
        """;
    String id =
        api.save(Map.of("sources", Map.of("Reads.java", source), "inputs", Map.of("n", "dGVu")));
    api.await(id);
    choose(id);
    await("#trace", "Reads.java:5");
    assertThat(text("#trace"))
        .contains("Caused by: java.lang.NumberFormatException", "Reads.java:4");
  }

  @Test
  void aJobSaysWhyItHasNoEstimateAndLeavesTheTotalsWhenItIsNotHeardOf() throws IOException {
    String id = api.save(job("Score", "unmeasured", 7, 7, "-"));
    choose(id);
    await("#job", "The time left is unknown, as the job does not measure its work.");
    await("#job-count", "in 1 running job");
    intercept("v1/jobs/" + id, "return Response.json({ message: 'silence' }, { status: 504 });");
    await("#job-count", "in 0 of 1 running job");
    assertThat(text("#running-count")).isEqualTo("0");
    api.post(200, "/v1/jobs/" + id + "/cancel");
  }

  @Test
  void aCampusIsListedByItsName() {
    browser.findElement(By.cssSelector("[title='List campus 3']")).click();
    await("#found", "%,d peers found".formatted(everyone.sizeOf("campus 3")));
    click("more-peers");
    eventually("more", () -> browser.findElements(By.cssSelector("#found .row")).size() == 108);
  }

  @Test
  void aFailedPauseStaysOnShow() {
    intercept(
        "v1/machine/pause", "return Response.json({ message: 'disk full' }, { status: 500 });");
    await("#machine", "owner0");
    click("pause");
    await("#pause-trouble", "Could not pause. disk full");
    browser.executeScript("window.polls = 0");
    intercept("v1/grid", "polls++; return reply();");
    eventually("two more polls", () -> (Long) browser.executeScript("return polls") >= 2);
    assertThat(text("#pause-trouble")).contains("disk full");
  }

  @Test
  void theLargestTreeFitsItsPicture() {
    Object overlapping =
        browser.executeAsyncScript(
            """
            const parts = (level) => level > 3 ? [] : [1, 2, 3, 4, 5, 6].slice(0, level ? 6 : 1).map((i) => ({
              holder: { key: `${i}`, owner: `a member with a long name ${i}`, campus: `campus ${i}` },
              depth: 3 * level, tasks_done: 5e7 / 8 ** level, running: 9, ready: 9, recoveries: 0,
              cpu_s: 1e6 / (level ? 3 ** level * i : 1), parts: parts(level + 1) }));
            import("./tree.js").then(({ drawTree }) => {
              const status = { keepers: 8, keepers_answering: 8, progress: { cpu_s: 1e6 }, parts: parts(0) };
              document.getElementById("jobs").after(...drawTree(status));
              const boxes = [...document.querySelectorAll(".tree g")].map((it) => it.getBoundingClientRect());
              const meet = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
              arguments[0](boxes.filter((a) => boxes.some((b) => meet(a, b))).length);
            });
            """);
    assertThat(overlapping).isEqualTo(0L);
    assertThat(text("main")).containsPattern("2\\d\\d smaller parts not shown");
  }

  @Test
  void thePauseButtonWorksOnAPhonesScreen() {
    resize(360, 1700);
    await("#machine", "owner0");
    click("pause");
    await("#machine", "Taking no work");
    assertThat(grid.daemons.getFirst().volunteer().controls().pausedUntil(Instant.now()))
        .isPresent();
    await("#pause", "Resume");
    click("pause");
    await("#machine", "1 core");
    assertThat(overflowing()).isEmpty();
  }

  @Test
  void aDoubleTapOnPauseDoesNotResume() {
    resize(360, 700);
    await("#machine", "owner0");
    browser.executeScript("window.resumed = false");
    intercept("v1/machine/resume", "resumed = true; return reply();");
    doubleTap("pause", 0, 0);
    assertThat(browser.executeScript("return resumed")).isEqualTo(false);
    await("#machine", "you paused it until you resume");
    click("pause");
    await("#machine", "1 core");
  }

  @Test
  void aDoubleTapOpensNoOtherJobAndASlippedOneCancelsNothing() throws IOException {
    for (int i = 0; i < 4; i++) {
      api.await(api.save(job("Fib", "filler", i)));
    }
    String id = api.save(job("Tree", "aimed at", "binary", 100_000, 20));
    resize(360, 700);
    await("#job-" + id, "aimed at");
    browser.executeScript(
        "scrollBy(0, document.getElementById(arguments[0]).getBoundingClientRect().y - 330)",
        "job-" + id);
    doubleTap("job-" + id, 0, 0);
    String opened = text("#job-heading");
    choose(id);
    await("#detail-" + id, "Tasks done");
    WebElement cancel = browser.findElement(By.id("cancel"));
    click("cancel");
    var slip = browser.findElement(By.id("cancel-yes")).getLocation();
    click("cancel-no");
    doubleTap("cancel", slip.x - cancel.getLocation().x, slip.y - cancel.getLocation().y);
    String asked = text("#job-actions");
    api.post(200, "/v1/jobs/" + id + "/cancel");
    assertThat(List.of(opened, asked)).containsExactly("aimed at", "Yes, cancel itKeep it running");
  }

  @Test
  void theMachineComesFirstAndSaysForWhomItWorks() throws IOException {
    String id = api.save(job("Tree", "served", "binary", 100_000, 20));
    await("main > :first-child", "Working for owner0, on 1 of 1 core");
    await("#machine .row", "for owner0");
    api.post(200, "/v1/jobs/" + id + "/cancel");
  }

  @Test
  void everyLimitHasWordsAndCanBeChangedAndAWrongOneChangesNone() throws IOException {
    resize(360, 1000);
    await("#limits", "Cores");
    browser.findElement(By.cssSelector("#limits summary")).click();
    Preferences before = grid.daemons.getFirst().volunteer().preferences();
    for (String name : before.byName().keySet()) {
      assertThat(text("label:has(#limit-" + name + ") small")).as(name).isNotEmpty();
    }
    Path profile = grid.daemons.getFirst().profile().folder();
    click("limit-updates");
    WebElement disk = browser.findElement(By.id("limit-disk_mb"));
    disk.sendKeys(Keys.chord(Keys.CONTROL, "a"), "lots", Keys.ENTER);
    await("#limits-outcome", "“Disk, in MB” must be a whole number");
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).hasSize(1);
    assertThat(before.in(profile)).isEqualTo(before);
    disk.sendKeys(Keys.chord(Keys.CONTROL, "a"), "8000;on_metered=no", Keys.ENTER);
    await("#limits-outcome", "“Disk, in MB” cannot have a semicolon");
    assertThat(before.in(profile)).isEqualTo(before);
    disk.sendKeys(Keys.chord(Keys.CONTROL, "a"), "9000");
    browser.executeScript("window.polls = 0");
    intercept("v1/machine", "polls++; return reply();");
    eventually("two more polls", () -> (Long) browser.executeScript("return polls") >= 2);
    click("save-limits");
    await("#limits-outcome", "Saved.");
    assertThat(before.in(profile).byName())
        .containsEntry("disk_mb", 9000)
        .containsEntry("updates", false);
    assertThat(disk.getDomProperty("value")).isEqualTo("9000");
  }

  @Test
  void theTokenLeavesTheAddressAndWithoutItThePageSaysWhatToDo() {
    assertThat(browser.getCurrentUrl()).isEqualTo(server.access().url() + "/");
    browser.navigate().refresh();
    await("#peer-count", "30,000");
    browser.executeScript("sessionStorage.clear()");
    await("#trouble", "quarry page");
  }

  /** A window cannot be as narrow as a phone. */
  private static void resize(int width, int height) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Answers the page's requests for this path with a script, in which reply() asks the peer. */
  private static void intercept(String path, String script) {
    browser.executeScript(
        """
        const [real, path] = [fetch, arguments[0]];
        const answer = async (reply) => { %s };
        window.fetch = (url, init) => url.startsWith(path) ? answer(() => real(url, init)) : real(url, init);
        """
            .formatted(script),
        path);
  }

  /** Those of the page, the list and the jobs' names that are wider than their room. */
  private static List<?> overflowing() {
    return (List<?>)
        browser.executeScript(
            """
            return [...document.querySelectorAll("html, section, #jobs, .job-name, .job-name b")]
              .filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.outerHTML.slice(0, 80));
            """);
  }

  private static void choose(String job) {
    await("#job-" + job, job.substring(0, 8));
    click("job-" + job);
  }

  /** Late enough after the last one to be no double tap. */
  private static void click(String id) {
    eventually("a pause", () -> System.nanoTime() - clickedNanos > 1_000_000_000);
    browser.findElement(By.id(id)).click();
    clickedNanos = System.nanoTime();
  }

  private static void doubleTap(String id, int slipX, int slipY) {
    eventually("a pause", () -> System.nanoTime() - clickedNanos > 1_000_000_000);
    new Actions(browser, Duration.ZERO)
        .click(browser.findElement(By.id(id)))
        .pause(300)
        .moveByOffset(slipX, slipY)
        .click()
        .perform();
    clickedNanos = System.nanoTime();
  }

  private static void press(Keys... keys) {
    new Actions(browser).sendKeys(keys).perform();
  }

  private static String focused() {
    return (String) browser.executeScript("return document.activeElement.id");
  }

  private static String text(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.textContent ?? ''", selector);
  }

  private static void await(String selector, String text) {
    eventually(selector + " says %.80s".formatted(text), () -> text(selector).contains(text));
  }
}
