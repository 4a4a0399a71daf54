package quarry.lab.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quarry.cli.Exit;
import quarry.cli.Quarry;
import quarry.cli.grid.Examples;
import quarry.cli.grid.JavaProcess;
import quarry.lab.fleet.Timeline;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.sim.history.History;
import quarry.sim.history.History.Reply;
import quarry.sim.history.History.State;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A researcher who uses the {@code quarry} command, and writes down what it prints. */
public record QuarryCommand(Profile profile, Contact via, History history, Timeline time) {
  private record Printed(int status, JsonNode json) {}

  /** Submits once, and returns the job's ID if the command says that it is saved. */
  public @Nullable Hash submit(String plan, Recipe recipe, Jobs.Solved job)
      throws IOException, InterruptedException {
    Path source = Examples.extract(recipe.example(), profile.folder());
    String collusion = "--collusion=" + job.draft().body().getCollusion();
    List<String> args = new ArrayList<>(List.of("" + source, collusion, "--detach", "--"));
    args.addAll(recipe.args());
    long sentMs = time.nowMs();
    Printed printed = run("submit", args);
    String id = printed.json().path("id").asString(null);
    Reply reply =
        switch (printed.status()) {
          case Exit.OK -> Reply.SAVED;
          case Exit.BUSY -> Reply.BUSY;
          case Exit.NO_ANSWER -> id == null ? Reply.UNREACHABLE : Reply.UNKNOWN;
          default -> Reply.REFUSED;
        };
    synchronized (history) {
      history.plans().add(job.plan(plan, profile.identity().ownerName()));
      history.attempts().add(new History.Attempt(plan, sentMs, time.nowMs(), reply, id));
    }
    return id == null ? null : Hash.fromHex(id);
  }

  /** Runs {@code quarry result --final}. A refusal counts as word that there is no such job. */
  public void awaitResult(Hash id) throws IOException, InterruptedException {
    long askedMs = time.nowMs();
    Printed printed = run("result", List.of(id.hex(), "--final"));
    if (printed.status() != Exit.NO_ANSWER) {
      JsonNode json = printed.json();
      String state = json.path("state").asString("no_such_job").toUpperCase(Locale.ROOT);
      String result =
          json.has("value") ? json.get("value").toString() : json.path("error").asString("");
      synchronized (history) {
        history
            .sightings()
            .add(
                new History.Sighting(
                    id.hex(), askedMs, time.nowMs(), State.valueOf(state), result));
      }
    }
  }

  private Printed run(String command, List<String> rest) throws IOException, InterruptedException {
    List<String> args = new ArrayList<>(List.of(command, "--json"));
    args.addAll(List.of("--profile", "" + profile.folder(), "--via", "" + via.address()));
    args.addAll(rest);
    Path log = profile.folder().resolve("commands.log");
    ProcessBuilder builder =
        JavaProcess.forPeer(Quarry.class, args, log)
            .redirectErrorStream(false)
            .redirectError(Redirect.appendTo(log.toFile()))
            .redirectOutput(Redirect.PIPE);
    // A command that remembered the end would not ask the grid a second time.
    builder.command().add(1, "-Dquarry.seen=off");
    builder.environment().put("XDG_CACHE_HOME", "" + profile.folder());
    Process process = builder.start();
    try {
      String out = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Printed(process.waitFor(), JsonMapper.shared().readTree(out));
    } finally {
      process.destroyForcibly();
    }
  }
}
