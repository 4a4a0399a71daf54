package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Terms;
import quarry.peer.net.ClientConnection.HeldCharters;
import quarry.wire.MemberCertificate;
import quarry.wire.PeerListing;

/**
 * Those who hold the charter for an operator who has lost the folder. A change is safe with three
 * of them, so whoever hears from all but two has learnt every safe change.
 *
 * <p>They are the members whom the operator has invited as always on. If those are too few, they
 * are the machines of the volunteers, and all others that have an address. Peers forget each other
 * and change what they announce, so what they say only adds witnesses.
 *
 * <p>An always-on invitation may never be used. So two of the first three such members are enough
 * with any third machine, and whoever must learn every change hears two of them too.
 *
 * <p>Each count is by the folder as it is then, so a peer is no witness of its own revocation.
 *
 * @param listed the peers that the grid lists, online or away, or for a rotation remembers
 * @param known the profile's contacts and remembered peers
 * @param answers what those hold that were asked, and have answered
 */
record Witnesses(
    List<PeerListing> listed,
    List<Contact> known,
    Map<Contact, HeldCharters> answers,
    Cooperative cooperative) {
  /** Any two machines may be cut off, or lose their disks. */
  static final int ENOUGH = 3;

  private static final int MOST_OF_THREE = 2;

  /** So many peers that are no witnesses are asked too, since one may be the third machine. */
  private static final int SPARES = 8;

  /** Asks the known peers and the witnesses for their charters. */
  static Witnesses ask(GridPoll poll, Cooperative cooperative, boolean rotates) throws IOException {
    List<PeerListing> online = poll.online();
    List<PeerListing> listed = Stream.concat(online.stream(), poll.away(rotates).stream()).toList();
    List<Contact> known = poll.known();
    Witnesses unasked = new Witnesses(listed, known, Map.of(), cooperative);
    List<PeerListing> machines = unasked.machines();
    List<Contact> asked = new ArrayList<>(known);
    asked.addAll(contactsOf(machines, rotates ? ArrearsPoll.MAX_ASKED : GridPoll.PEERS_ASKED));
    if (machines.stream()
            .filter(Set.copyOf(online)::contains)
            .map(PeerListing::getOwnerName)
            .distinct()
            .count()
        < ENOUGH) {
      asked.addAll(contactsOf(online, SPARES));
    }
    return new Witnesses(
        listed, known, poll.chartersAt(asked.stream().distinct().toList()), cooperative);
  }

  private static List<Contact> contactsOf(List<PeerListing> peers, int most) {
    return peers.stream()
        .map(it -> ArrearsPoll.keeperOf(it).contact())
        .filter(Objects::nonNull)
        .distinct()
        .limit(most)
        .toList();
  }

  /**
   * How many must have a change on disk. A silent contact may be long gone, and a volunteer may
   * never have joined, so those count only as far as the charter promises to outlast crashes.
   */
  int needed() {
    if (areAlwaysOn()) {
      return ENOUGH;
    }
    int ofCharter = cooperative.charter().getBody().getCrashedKeepers() + 1;
    int sure = keysOf(machines()).size();
    return Math.clamp(Math.max(sure, Math.min(heard() + silent().size(), ofCharter)), 1, ENOUGH);
  }

  int heard() {
    return witnessesAmong(answerers());
  }

  /** How many of the {@link #needed} these make, if they have a change on disk. */
  int countAmong(Collection<Identity> savers) {
    Set<String> first = firstThree();
    first.retainAll(inForce(savers).map(Identity::ownerName).toList());
    boolean doTwoSuffice =
        first.size() >= MOST_OF_THREE
            && inForce(savers).map(Identity::peer).distinct().count() >= ENOUGH;
    return Math.max(witnessesAmong(savers), doTwoSuffice ? ENOUGH : 0);
  }

  /** Whether those that have not answered may have confirmed a change on their own. */
  boolean mayHaveMissedAChange() {
    List<String> silent = silent();
    return silent.size() >= ENOUGH
        || firstThree().stream().filter(silent::contains).count() >= MOST_OF_THREE;
  }

  /** The first always-on members, on whom old copies of the folder agree. Some may have gone. */
  private Set<String> firstThree() {
    return cooperative.firstWitnesses().stream()
        .limit(areAlwaysOn() ? ENOUGH : 0)
        .map(MemberCertificate.Body::getName)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private int witnessesAmong(Collection<Identity> peers) {
    boolean areAlwaysOn = areAlwaysOn();
    Set<String> signed = signed();
    return (int)
        inForce(peers)
            .filter(it -> !areAlwaysOn || signed.contains(it.ownerName()) || isAlwaysOn(it))
            .map(it -> areAlwaysOn ? it.ownerName() : it.peer().key().hex())
            .distinct()
            .count();
  }

  private Stream<Identity> inForce(Collection<Identity> peers) {
    return peers.stream()
        .filter(it -> !isRevoked(it.owner().bytes()) && !isRevoked(it.peer().bytes()));
  }

  /** The name or address of each witness that has not answered. */
  List<String> silent() {
    Set<PeerId> heard = answerers().stream().map(Identity::peer).collect(Collectors.toSet());
    Stream<String> ofListed =
        machines().stream()
            .filter(it -> heard.add(PeerId.from(it.getPeerKey())))
            .map(PeerListing::getOwnerName);
    if (areAlwaysOn()) {
      return Stream.concat(ofListed, unheardMembers().stream()).distinct().sorted().toList();
    }
    List<String> names = ofListed.toList();
    List<String> members = unheardMembers().stream().filter(it -> !names.contains(it)).toList();
    // Nothing tells whose machine a silent contact is, so it may be one of those members'.
    List<String> others =
        Collections.max(List.of(members, unlistedContacts()), Comparator.comparingInt(List::size));
    return Stream.concat(names.stream(), others.stream()).sorted().toList();
  }

  /** The silent members whom no peer lists either, as after a blackout. */
  Set<String> unlistedMembers() {
    Set<String> members = unheardMembers();
    listed.forEach(it -> members.remove(it.getOwnerName()));
    return members;
  }

  /** How many peers no list has. A volunteer who is not always on may never have run one. */
  int forgotten() {
    return (areAlwaysOn() ? unlistedMembers() : unlistedContacts()).size();
  }

  /**
   * Whether the grid has forgotten so many of the profile's peers that a keeper of any member may
   * be among them. Where always-on members keep the jobs, some laptops are always forgotten.
   */
  boolean mayHaveForgottenAnyKeeper(int online) {
    int contacts = unlistedContacts().size();
    return contacts > cooperative.charter().getBody().getCrashedKeepers()
        && (!areAlwaysOn() || contacts >= online);
  }

  private List<String> unlistedContacts() {
    Set<PeerId> keys = keysOf(listed);
    answerers().forEach(it -> keys.add(it.peer()));
    Set<String> addresses =
        listed.stream().map(PeerListing::getAddress).collect(Collectors.toSet());
    return known.stream()
        .filter(it -> !answers.containsKey(it))
        .filter(it ->
            it.key() == null
                ? !addresses.contains(it.address().toString())
                : keys.add(it.key()) && !isRevoked(it.key().bytes()))
        .map(it -> it.address().toString())
        .toList();
  }

  private Set<String> unheardMembers() {
    Set<String> members = signed();
    answerers().forEach(it -> members.remove(it.ownerName()));
    return members;
  }

  private List<Identity> answerers() {
    return answers.values().stream().map(HeldCharters::peer).toList();
  }

  /** The members whom the operator has invited to run a peer that a command can reach. */
  private Set<String> signed() {
    return areAlwaysOn()
        ? members(Terms::alwaysOn)
        : members(it -> it.alwaysOn() || !it.maySubmit());
  }

  private boolean areAlwaysOn() {
    return members(Terms::alwaysOn).size() >= ENOUGH;
  }

  private Set<String> members(Predicate<Terms> test) {
    return cooperative.termsInForce().values().stream()
        .filter(test)
        .map(Terms::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The witnesses' machines that the grid lists. */
  private List<PeerListing> machines() {
    boolean areAlwaysOn = areAlwaysOn();
    Set<String> signed = signed();
    Set<String> revoked =
        cooperative.members().stream()
            .filter(it -> isRevoked(it.getOwnerKey()))
            .map(it -> it.getName())
            .collect(Collectors.toSet());
    return listed.stream()
        .filter(it -> !it.getGone() && !it.getAddress().isEmpty())
        .filter(it -> !isRevoked(it.getPeerKey()) && !revoked.contains(it.getOwnerName()))
        .filter(it -> !areAlwaysOn || it.getAlwaysOn() || signed.contains(it.getOwnerName()))
        .toList();
  }

  private boolean isRevoked(ByteString key) {
    return cooperative.isRevoked(key);
  }

  private static boolean isAlwaysOn(Identity peer) {
    return peer.credential().getMember().getBody().getAlwaysOn();
  }

  private static Set<PeerId> keysOf(List<PeerListing> peers) {
    return peers.stream()
        .map(it -> PeerId.from(it.getPeerKey()))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
