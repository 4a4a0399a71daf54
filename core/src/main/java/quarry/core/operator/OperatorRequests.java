package quarry.core.operator;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.kernel.Env;
import quarry.core.members.Bulletins;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.Membership;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.GetRenewals;

/** Tells the operator's commands what the grid has. Neither a disk nor a fetch holds a reply up. */
public final class OperatorRequests {
  private static final long SAVE_MS = 2000;
  private static final long FETCH_MS = 14_000;

  /** Each may hold a megabyte. */
  private static final int MAX_FETCHES = 16;

  private final Env env;
  private final Bulletins bulletins;
  private final Publications publications;
  private int fetches;

  public OperatorRequests(Env env, Bulletins bulletins, Publications publications) {
    this.env = env;
    this.bulletins = bulletins;
    this.publications = publications;
  }

  public static ClientReply listAway(Membership membership, boolean withRemembered) {
    Members members = membership.members();
    List<Member> peers = new ArrayList<>(members.offline());
    if (withRemembered) {
      peers.addAll(membership.remembered());
    }
    ClientReply.Peers.Builder away = ClientReply.Peers.newBuilder();
    Set<Member> gone = Set.copyOf(members.gone());
    for (Member peer : peers) {
      away.addListingsBuilder()
          .setPeerKey(peer.peer().bytes())
          .setOwnerName(peer.identity().ownerName())
          .setAddress(peer.presence().address())
          .setAlwaysOn(
              // One that has shut down no longer says that it is steady.
              peer.identity().credential().getMember().getBody().getAlwaysOn())
          .setGone(gone.contains(peer));
    }
    return ClientReply.newBuilder().setPeers(away).build();
  }

  public void listRivals(Consumer<ClientReply> reply) {
    Consumer<ClientReply> first = new First(reply);
    bulletins.save(Membership.CHARTER_TOPIC, saved -> first.accept(rivals(saved)));
    env.clock().after(SAVE_MS, () -> first.accept(rivals(false)));
  }

  public void getRenewals(GetRenewals request, Consumer<ClientReply> reply) {
    if (fetches >= MAX_FETCHES && !request.getChunkHash().isEmpty()) {
      reply.accept(ClientReply.newBuilder().setRefused("too many ask for the renewals").build());
      return;
    }
    fetches++;
    Consumer<ClientReply> first = new First(reply.andThen(_ -> fetches--));
    publications.serveRenewals(request, first);
    var late = ClientReply.newBuilder().setRefused("the renewals did not come in time");
    env.clock().after(FETCH_MS, () -> first.accept(late.build()));
  }

  private ClientReply rivals(boolean saved) {
    var rivals = ClientReply.Rivals.newBuilder().addAllCharters(env.trust().rivals());
    Set<ByteString> inCharters = Set.copyOf(env.trust().inForce().getRevokedList());
    env.trust().revoked().stream()
        .map(Hash::bytes)
        .filter(it -> !inCharters.contains(it))
        .forEach(rivals::addRevoked);
    return ClientReply.newBuilder().setRivals(rivals.setUnsaved(!saved)).build();
  }

  /** Passes on only the first reply. */
  private static final class First implements Consumer<ClientReply> {
    private Consumer<ClientReply> next;

    First(Consumer<ClientReply> next) {
      this.next = next;
    }

    @Override
    public void accept(ClientReply reply) {
      Consumer<ClientReply> taker = next;
      next = _ -> {};
      taker.accept(reply);
    }
  }
}
