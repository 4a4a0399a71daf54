package quarry.cli.volunteer;

import com.sun.security.auth.module.NTSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.peer.volunteer.Platform;

/**
 * How each operating system runs a program whenever its user is logged in, with no admin rights.
 */
enum ServiceManager {
  SYSTEMD,
  LAUNCHD,
  WINDOWS;

  static ServiceManager ofThisMachine() {
    return switch (Platform.current()) {
      case WINDOWS -> WINDOWS;
      case MAC -> LAUNCHD;
      case LINUX, OTHER -> SYSTEMD;
    };
  }

  /** Where the definition goes, given the service's own folder. */
  Path file(Path folder, String name) {
    return switch (this) {
      // Enabling a unit by its path links it into the user's systemd folder.
      case SYSTEMD -> folder.resolve(name + ".service");
      case LAUNCHD ->
          Path.of(System.getProperty("user.home"), "Library/LaunchAgents", name + ".plist");
      case WINDOWS -> folder.resolve(name + ".xml");
    };
  }

  String javaName() {
    return this == WINDOWS ? "javaw.exe" : "java";
  }

  /** Each starts the command again after a crash. */
  String definition(String name, List<String> command) {
    return switch (this) {
      case SYSTEMD -> unit(command);
      case LAUNCHD -> propertyList(name, command);
      case WINDOWS -> scheduledTask(command);
    };
  }

  /** Changes nothing, and fails if this session cannot reach the manager. */
  List<String> probeCommand() {
    return switch (this) {
      case SYSTEMD -> systemctl("show", "--property=Version");
      case LAUNCHD -> List.of("launchctl", "list");
      case WINDOWS -> List.of("schtasks", "/Query");
    };
  }

  List<List<String>> startCommands(Path file, String name) {
    return switch (this) {
      case SYSTEMD -> List.of(systemctl("enable", "--now", "--force", file.toString()));
      case LAUNCHD -> List.of(List.of("launchctl", "load", "-w", file.toString()));
      case WINDOWS ->
          List.of(
              List.of("schtasks", "/Create", "/F", "/TN", name, "/XML", file.toString()),
              List.of("schtasks", "/Run", "/TN", name));
    };
  }

  /** They also call off a restart that is due. Each fails if there is nothing for it to do. */
  List<List<String>> removeCommands(Path file, String name) {
    String unit = name + ".service";
    return switch (this) {
      case SYSTEMD ->
          List.of(
              systemctl("stop", unit), systemctl("reset-failed", unit), systemctl("disable", unit));
      case LAUNCHD -> List.of(List.of("launchctl", "unload", file.toString()));
      case WINDOWS -> List.of(List.of("schtasks", "/Delete", "/F", "/TN", name));
    };
  }

  private static List<String> systemctl(String... words) {
    return Stream.concat(Stream.of("systemctl", "--user"), Stream.of(words)).toList();
  }

  /**
   * Java is an argument of nice, because systemd refuses a program with an apostrophe in its path.
   * A nice value counts only within its session, which gets its share from CPUWeight, or from its
   * autogroup where the user has no CPU controller.
   */
  private static String unit(List<String> command) {
    return """
    [Unit]
    Description=Quarry Commons peer

    [Service]
    Environment=LC_ALL=C.UTF-8
    UnsetEnvironment=JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
    ExecStart=/usr/bin/env nice -n 10 %s
    ExecStartPost=-/bin/sh -c "echo 10 >/proc/${MAINPID}/autogroup"
    CPUWeight=10
    SyslogIdentifier=quarry
    OOMPolicy=continue
    Restart=on-failure
    RestartSec=30
    SuccessExitStatus=143
    KillMode=mixed

    [Install]
    WantedBy=default.target
    """
        .formatted(command.stream().map(ServiceManager::unitWord).collect(Collectors.joining(" ")));
  }

  private static String unitWord(String word) {
    String escaped = word.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    return "\"" + escaped.replace("%", "%%").replace("$", "$$") + "\"";
  }

  /**
   * Any other ProcessType throttles the peer's CPU and disk, while other peers wait for its votes.
   * Its worker has the lowest priority in any case.
   */
  private static String propertyList(String name, List<String> command) {
    return """
    <?xml version="1.0" encoding="UTF-8"?>
    <plist version="1.0">
    <dict>
      <key>Label</key><string>%s</string>
      <key>ProgramArguments</key>
      <array>
    %s  </array>
      <key>RunAtLoad</key><true/>
      <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
      <key>ThrottleInterval</key><integer>30</integer>
      <key>ExitTimeOut</key><integer>60</integer>
      <key>ProcessType</key><string>Interactive</string>
    </dict>
    </plist>
    """
        .formatted(
            name,
            command.stream()
                .map(word -> "    <string>" + xml(word) + "</string>\n")
                .collect(Collectors.joining()));
  }

  /**
   * RestartOnFailure covers only a failure to start, so a timer starts a peer that has crashed. A
   * priority above 4 would also slow its disk or page it out, while other peers wait for its votes.
   */
  private static String scheduledTask(List<String> command) {
    // Task Scheduler may not find a user by the bare name.
    String user = Platform.current() == Platform.WINDOWS ? new NTSystem().getUserSID() : "SID";
    // A Windows path holds no quotation mark, and a normalised one does not end in a backslash.
    String arguments =
        command.stream().skip(1).map(word -> "\"" + word + "\"").collect(Collectors.joining(" "));
    return """
    <Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
      <Triggers>
        <LogonTrigger><UserId>%1$s</UserId></LogonTrigger>
        <TimeTrigger>
          <StartBoundary>2000-01-01T00:00:00</StartBoundary>
          <Repetition><Interval>PT5M</Interval></Repetition>
        </TimeTrigger>
      </Triggers>
      <Principals>
        <Principal id="User"><UserId>%1$s</UserId><LogonType>InteractiveToken</LogonType></Principal>
      </Principals>
      <Settings>
        <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
        <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
        <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
        <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
        <Priority>4</Priority>
      </Settings>
      <Actions Context="User">
        <Exec><Command>"%2$s"</Command><Arguments>%3$s</Arguments></Exec>
      </Actions>
    </Task>
    """
        .formatted(xml(user), xml(command.getFirst()), xml(arguments));
  }

  /** As plain ASCII, so that no reader has to guess the file's encoding. */
  private static String xml(String text) {
    return text.codePoints()
        .mapToObj(c -> c > '~' || "&<>".indexOf(c) >= 0 ? "&#" + c + ";" : Character.toString(c))
        .collect(Collectors.joining());
  }
}
