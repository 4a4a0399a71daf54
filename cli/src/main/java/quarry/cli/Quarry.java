package quarry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import quarry.cli.coop.AlarmsCommand;
import quarry.cli.coop.InitCommand;
import quarry.cli.coop.InviteCommand;
import quarry.cli.coop.JoinCommand;
import quarry.cli.coop.LiesCommand;
import quarry.cli.coop.LiftCommand;
import quarry.cli.coop.MembersCommand;
import quarry.cli.coop.PeersCommand;
import quarry.cli.coop.ReleaseCommand;
import quarry.cli.coop.RenewCommand;
import quarry.cli.coop.RevokeCommand;
import quarry.cli.coop.RotateCommand;
import quarry.cli.coop.SharesCommand;
import quarry.cli.coop.StopCommand;
import quarry.cli.coop.UsageCommand;
import quarry.cli.grid.DemoCommand;
import quarry.cli.grid.GridCommand;
import quarry.cli.grid.PageCommand;
import quarry.cli.grid.PeerCommand;
import quarry.cli.job.BuildCommand;
import quarry.cli.job.CancelCommand;
import quarry.cli.job.ListCommand;
import quarry.cli.job.ProfileCommand;
import quarry.cli.job.ReplayCommand;
import quarry.cli.job.ResultCommand;
import quarry.cli.job.RunCommand;
import quarry.cli.job.StatusCommand;
import quarry.cli.job.SubmitCommand;
import quarry.cli.job.SweepCommand;
import quarry.cli.job.VerifyCommand;
import quarry.cli.volunteer.DoctorCommand;
import quarry.cli.volunteer.LeaveCommand;
import quarry.cli.volunteer.LimitsCommand;
import quarry.cli.volunteer.OpenCommand;
import quarry.cli.volunteer.PauseCommand;
import quarry.cli.volunteer.ResumeCommand;
import quarry.cli.volunteer.ServiceCommand;
import quarry.cli.volunteer.VolunteerCommand;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Version;
import quarry.peer.volunteer.Platform;
import quarry.runtime.job.RewriteCache;

/** The quarry command. */
@Command(
    name = "quarry",
    description = "Runs recursive jobs on a grid of volunteers' machines, with no server.",
    mixinStandardHelpOptions = true,
    versionProvider = Quarry.Release.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100)
public final class Quarry {
  private static final List<String> ABOUT_ALL_COMMANDS = List.of("completion", "help");

  private Quarry() {}

  public static void main(String[] args) {
    Startup.ownProcess();
    boolean isWindows = Platform.current() == Platform.WINDOWS;
    String[] typed = isWindows ? WindowsArguments.read(Quarry.class.getName()) : args;
    RewriteCache cache = new RewriteCache(UserFolders.cache());
    System.exit(cache.serve(() -> run(utf8(System.out), utf8(System.err), typed)));
  }

  /** JSON is UTF-8 whatever the locale is. */
  static PrintWriter utf8(PrintStream stream) {
    return new PrintWriter(stream, true, UTF_8);
  }

  /** Runs one command, and returns its exit status. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    CommandLine quarry = new CommandLine(new Quarry());
    Map<String, Supplier<Object>> commands = commands();
    // Reading a command's annotations takes milliseconds, so only the one in use is read.
    if (args.length > 0 && commands.containsKey(args[0]) && !ABOUT_ALL_COMMANDS.contains(args[0])) {
      quarry.addSubcommand(args[0], commands.get(args[0]).get());
    } else if (!List.of(args).equals(List.of("--version"))) {
      commands.forEach((name, command) -> quarry.addSubcommand(name, command.get()));
      ServiceLoader.load(Extension.class).forEach(quarry::addSubcommand);
    }
    configure(quarry)
        .setOut(out)
        .setErr(err)
        .setParameterExceptionHandler(Errors::badUsage)
        .setExecutionExceptionHandler(
            (cause, command, _) -> Errors.report(cause, command, List.of(args)));
    if (args.length == 0) {
      quarry.usage(err);
      return Exit.USAGE;
    }
    for (String arg : args) {
      // The JVM puts this character for bytes that it cannot read, and the job would get it.
      if (arg.indexOf('\uFFFD') >= 0) {
        String why =
            "the argument " + arg + " is not text in this locale; use UTF-8, with LC_ALL=C.UTF-8";
        return Errors.report(Problem.usage(why), quarry, List.of(args));
      }
    }
    try {
      int status = quarry.execute(args);
      if (!out.checkError()) {
        return status;
      }
      String why = "standard output did not take the answer; is its disk full, or its pipe closed?";
      return Errors.report(new Problem(Exit.NO_ANSWER, why), quarry, List.of());
    } catch (VirtualMachineError | LinkageError | AssertionError e) {
      return Errors.report(e, quarry, List.of(args));
    }
  }

  /** Has the command, and the subcommands that it already has, read arguments in Quarry's way. */
  public static CommandLine configure(CommandLine command) {
    return command
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Units::parseDuration)
        .registerConverter(Address.class, converter(Address::parse))
        .registerConverter(Contact.class, converter(Contact::parse));
  }

  private static Map<String, Supplier<Object>> commands() {
    Map<String, Supplier<Object>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand::new);
    commands.put("run", RunCommand::new);
    commands.put("submit", SubmitCommand::new);
    commands.put("sweep", SweepCommand::new);
    commands.put("status", StatusCommand::new);
    commands.put("result", ResultCommand::new);
    commands.put("profile", ProfileCommand::new);
    commands.put("cancel", CancelCommand::new);
    commands.put("list", ListCommand::new);
    commands.put("replay", ReplayCommand::new);
    commands.put("build", BuildCommand::new);
    commands.put("verify", VerifyCommand::new);
    commands.put("open", OpenCommand::new);
    commands.put("join", JoinCommand::new);
    commands.put("peer", PeerCommand::new);
    commands.put("page", PageCommand::new);
    commands.put("volunteer", VolunteerCommand::new);
    commands.put("pause", PauseCommand::new);
    commands.put("resume", ResumeCommand::new);
    commands.put("limits", LimitsCommand::new);
    commands.put("doctor", DoctorCommand::new);
    commands.put("service", ServiceCommand::new);
    commands.put("leave", LeaveCommand::new);
    commands.put("peers", PeersCommand::new);
    commands.put("usage", UsageCommand::new);
    commands.put("alarms", AlarmsCommand::new);
    commands.put("stop", StopCommand::new);
    commands.put("init", InitCommand::new);
    commands.put("invite", InviteCommand::new);
    commands.put("members", MembersCommand::new);
    commands.put("renew", RenewCommand::new);
    commands.put("shares", SharesCommand::new);
    commands.put("revoke", RevokeCommand::new);
    commands.put("rotate", RotateCommand::new);
    commands.put("release", ReleaseCommand::new);
    commands.put("lies", LiesCommand::new);
    commands.put("lift", LiftCommand::new);
    commands.put("grid", GridCommand::new);
    commands.put("completion", Completion::new);
    commands.put("help", CommandLine.HelpCommand::new);
    return commands;
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parse) {
    return text -> {
      try {
        return parse.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  static final class Release implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Quarry Commons " + Version.CURRENT};
    }
  }

  @Command(description = "Print completions for bash or zsh: source <(quarry completion)")
  private static final class Completion extends AutoComplete.GenerateCompletion {}
}
