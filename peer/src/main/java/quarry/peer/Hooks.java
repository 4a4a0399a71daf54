package quarry.peer;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quarry.core.kernel.Env;
import quarry.peer.net.LocalNetwork;
import quarry.peer.workers.WorkerCommand;
import quarry.runtime.worker.InstalledRuntime;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** Where the lab injects its faults into a real peer. By default they change nothing. */
public interface Hooks {
  Hooks NONE = new Hooks() {};

  /** May replace parts of what the protocols see. */
  default Env wrap(Env env) {
    return env;
  }

  /** Answers a client. {@code peer} has the protocols serve the request. */
  default void serve(
      ClientRequest request, Consumer<ClientReply> reply, Consumer<Consumer<ClientReply>> peer) {
    peer.accept(reply);
  }

  default LocalNetwork localNetwork() {
    return LocalNetwork.REAL;
  }

  /** Whether it has others dial back, and keeps relays, even if it listens on one interface. */
  default boolean findsOwnAddress() {
    return false;
  }

  default boolean mayBeSteady() {
    return true;
  }

  /** Whether traffic inside this machine counts towards the daily limit. */
  default boolean countsOwnMachine() {
    return false;
  }

  /** The runtimes that the peer has, by name. */
  default Map<String, WorkerCommand> runtimes() {
    return InstalledRuntime.CURRENT.names().stream()
        .collect(Collectors.toMap(name -> name, _ -> WorkerCommand.BUILT_IN));
  }

  /** Whether the peer may still go back to a release that lacks the runtime. For any thread. */
  default boolean isOnTrial(String runtime) {
    return false;
  }

  /** Further options for the workers' JVMs. */
  default List<String> workerFlags() {
    return List.of();
  }
}
