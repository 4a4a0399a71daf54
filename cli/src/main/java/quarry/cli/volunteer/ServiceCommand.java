package quarry.cli.volunteer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.ProfileOption;
import quarry.cli.grid.PeerCommand;

/** {@code quarry service}. */
@Command(description = "Run this machine's peer in the background whenever you are logged in.")
public final class ServiceCommand implements Callable<Integer> {
  private enum Action {
    INSTALL,
    REMOVE,
    SHOW
  }

  @Parameters(
      index = "0",
      paramLabel = "install|remove|show",
      description = "`show` prints what `install` would give to the system.")
  private Action action;

  @Parameters(
      index = "1..*",
      paramLabel = "-- PEER_OPTION",
      description = "Options of `quarry peer`, such as --dedicated (default: as last time).")
  private List<String> peerOptions = new ArrayList<>();

  @Mixin private ProfileOption profile;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = profile.open(output).folder();
    Service service = new Service(ServiceManager.ofThisMachine(), folder);
    List<String> options = peerOptions.isEmpty() ? service.peerOptions() : peerOptions;
    switch (action) {
      case INSTALL -> {
        PeerCommand.checkOptions(options);
        service.install(options);
        String shortcut = service.addShortcut();
        output.answer(
            Map.of("installed", true, "name", service.name(), "file", service.file().toString()),
            "The peer runs%s as the service %s, and starts at every login.\n`quarry volunteer` shows what it does. %s"
                .formatted(
                    options.isEmpty() ? "" : " with " + String.join(" ", options),
                    service.name(),
                    shortcut));
      }
      case REMOVE -> {
        if (!Service.isInstalled(folder)) {
          throw Problem.usage("no service is installed for " + folder);
        }
        service.remove();
        output.answer(Map.of("installed", false), "The service is removed. The profile stays.");
      }
      case SHOW -> {
        String definition = service.definition(options);
        output.answer(Map.of("definition", definition), definition.stripTrailing());
      }
    }
    return Exit.OK;
  }
}
