package quarry.cli.volunteer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import quarry.cli.Patience;
import quarry.cli.Quarry;
import quarry.peer.DataFolder;
import quarry.peer.disk.FolderLock;
import quarry.peer.http.Access;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Volunteer;
import quarry.runtime.worker.ClassPath;

/** A volunteer's way in, in Chromium, with a scratch home and stand-ins for the desktop's tools. */
@Timeout(300)
@EnabledIf(value = "hasBrowser", disabledReason = "needs the chromium and chromium-driver packages")
class SetUpTest {
  private static final File DRIVER = new File("/usr/bin/chromedriver");

  @TempDir Path dir;
  private final List<Process> started = new ArrayList<>();
  private Path home;
  private Path profile;
  private Path invitation;
  private ChromeDriver browser;

  static boolean hasBrowser() {
    return DRIVER.canExecute();
  }

  @BeforeEach
  void prepare() throws IOException {
    home = dir.resolve("ann's home");
    profile = home.resolve(".config/quarry");
    Path service = Files.createDirectories(profile.resolve("service"));
    Files.writeString(service.resolve("options-1.txt"), "--listen\n127.0.0.1:0");
    invitation = dir.resolve("ann.invitation");
    Cooperative.create(dir.resolve("cooperative"), "Test", _ -> {})
        .invite("ann", "north", false, Instant.now().plus(Duration.ofDays(100)))
        .write(invitation);
    tool(
        "xdg-open", "printf %s \"$*\" >\"$HOME/opening\" && mv \"$HOME/opening\" \"$HOME/opened\"");
    tool(
        "systemctl",
        """
        [ "$2" = enable ] || exit 0
        exec >/dev/null 2>&1
        eval "$(sed -n 's/^ExecStart=//p' "$5")" &
        """);
    packProgram();
    ChromeOptions options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            .addArguments(
                "--headless",
                "--no-sandbox",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(), options);
  }

  @AfterEach
  void stop() throws Exception {
    browser.quit();
    for (Process process : started) {
      process.destroy();
      process.waitFor();
    }
    var peer = FolderLock.isHeld(profile) ? List.of(peer()) : List.<ProcessHandle>of();
    DataFolder.stopPeer(profile);
    await("the peer's end", () -> peer.stream().allMatch(it -> it.info().command().isEmpty()));
  }

  @Test
  void aPastedMailStartsTheServiceAndTheShortcutLeadsBackAlsoAfterACrash() throws Exception {
    Process first = quarry("open");
    follow("Volunteer this machine");
    photograph("setup", 1100);
    String text = Files.readString(invitation);
    paste(text.substring(0, text.length() / 2));
    click("start", "the invitation is damaged or cut short");
    photograph("setup", 360);
    paste("Dear Ann,\n\n" + text.replaceAll("(?m)^", "> ") + "\nYours, the operator");
    click("start", "open \"Quarry Commons\" among your applications");
    photograph("setup-done", 360);
    click("to-page", "ann, north");
    assertThat(first.waitFor()).isZero();
    assertThat(shown()).contains("Limits").doesNotContain("Find a job", "Tasks running");
    photograph("volunteer", 1100);
    photograph("volunteer", 360);

    useShortcut();
    follow("ann, north");

    peer().destroyForcibly();
    await("the crash", () -> !FolderLock.isHeld(profile));
    assertThat(profile.resolve(Access.URL_FILE_NAME)).exists();
    assertThat(quarry("page").waitFor()).as("the status of a dead link").isNotZero();
    useShortcut();
    follow("Quarry Commons is stopped");
    click("start", "This machine is volunteering");
    click("to-page", "ann, north");

    assertThat(quarry("leave").waitFor()).isZero();
    assertThat(home.resolve(".local/share/applications")).isEmptyDirectory();
    assertThat(profile).doesNotExist();
  }

  @Test
  void onlyThePageWithTheTokenCanJoinAndItTakesAFile() throws Exception {
    quarry("open");
    follow("Volunteer this machine");
    String bearer = "Bearer " + browser.executeScript("return sessionStorage.token");
    assertThat(post("Authorization", "Bearer wrong")).isEqualTo(401);
    assertThat(post("Authorization", bearer, "Origin", "http://site.example")).isEqualTo(403);
    assertThat(Profile.exists(profile)).isFalse();
    browser.findElement(By.id("file")).sendKeys(invitation.toString());
    click("start", "This machine is volunteering");
    assertThat(Profile.open(profile).identity().ownerName()).isEqualTo("ann");
  }

  private int post(String... headers) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(browser.getCurrentUrl() + "v1/setup"))
            .headers(headers)
            .POST(HttpRequest.BodyPublishers.ofFile(invitation))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private ProcessHandle peer() throws IOException {
    return ProcessHandle.of(Volunteer.lastStatus(profile).getProcessId()).orElseThrow();
  }

  /** A service copies its program, which must therefore be one jar. */
  private void packProgram() throws IOException {
    Path manifest =
        Files.writeString(
            dir.resolve("manifest"),
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, 0))
                .map(it -> Path.of(it).toUri().toString())
                .collect(Collectors.joining("\n  ", "Class-Path: ", "\n")));
    String jar = dir.resolve("quarry.jar").toString();
    String classes = ClassPath.of(Quarry.class).toString();
    String[] words = {"cfm", jar, manifest.toString(), "-C", classes, "."};
    assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, words))
        .isZero();
  }

  private void tool(String name, String script) throws IOException {
    Path file = Files.writeString(dir.resolve(name), "#!/bin/sh\n" + script);
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }

  private Process quarry(String command) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return run(java, "-cp", dir.resolve("quarry.jar").toString(), Quarry.class.getName(), command);
  }

  private void useShortcut() throws IOException {
    String name = new Service(ServiceManager.SYSTEMD, profile).name();
    String entry = Files.readString(home.resolve(".local/share/applications/" + name + ".desktop"));
    run("sh", "-c", entry.replaceFirst("(?s).*\nExec=([^\n]*).*", "exec $1"));
  }

  private Process run(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().clear();
    builder.environment().putAll(Map.of("HOME", home.toString(), "PATH", dir + ":/usr/bin:/bin"));
    started.add(builder.start());
    return started.getLast();
  }

  /** Goes where the desktop was told to, which must be a private file and not the link. */
  private void follow(String expected) throws Exception {
    Path opened = home.resolve("opened");
    await("a browser is asked for", () -> Files.exists(opened));
    Path file = Path.of(Files.readString(opened));
    Files.delete(opened);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    browser.get(file.toUri().toString());
    await(expected, () -> shown().contains(expected));
  }

  private void paste(String text) {
    browser.executeScript("document.getElementById('pasted').value = arguments[0]", text);
  }

  private void click(String id, String expected) throws Exception {
    browser.findElement(By.id(id)).click();
    Patience.await(Duration.ofSeconds(90), () -> shown().contains(expected));
    assertThat(shown()).contains(expected);
  }

  private String shown() {
    return (String) browser.executeScript("return document.body?.innerText ?? ''");
  }

  private void photograph(String name, int width) throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 1100, "deviceScaleFactor", 1, "mobile", false));
    Path file = Path.of("target", name + "-" + width + ".png");
    Files.write(file, browser.getScreenshotAs(OutputType.BYTES));
    assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(width);
  }

  private static void await(String what, Patience.Condition condition) throws Exception {
    assertThat(Patience.await(Duration.ofSeconds(60), condition)).as(what).isTrue();
  }
}
