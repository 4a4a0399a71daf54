package quarry.cli;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.peer.client.GridClient;
import quarry.peer.client.KnownPeers;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;

/** The options of every command that talks to the grid. */
public final class GridOptions {
  @Mixin private ProfileOption profileOption;

  @Option(
      names = "--via",
      paramLabel = "ADDRESS",
      description = "The peer to ask first; the profile's contacts come next.")
  private @Nullable Contact via;

  private @Nullable Profile profile;

  public Profile profile(Output output) throws IOException {
    if (profile == null) {
      profile = profileOption.openRenewed(via, output);
    }
    return profile;
  }

  public GridClient connect(Output output) throws IOException {
    return new GridClient(profile(output), gateways(output));
  }

  /** The peers to ask, in order. */
  public List<Contact> gateways(Output output) throws IOException {
    Profile own = profile(output);
    List<Contact> gateways = KnownPeers.gateways(own);
    if (via != null) {
      Contact first = via;
      gateways.removeIf(contact -> contact.address().equals(first.address()));
      gateways.addFirst(first);
    }
    if (gateways.isEmpty()) {
      throw Problem.usage(
          "no peer is known: name one with --via, or in " + own.folder().resolve("contacts.txt"));
    }
    return gateways;
  }
}
