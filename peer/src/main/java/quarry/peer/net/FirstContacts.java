package quarry.peer.net;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;

/** Dials the profile's contacts, ever more slowly, until each has answered and it has company. */
public final class FirstContacts {
  private static final int AT_ONCE = 3;
  private static final int MAX_TRIED = 16;
  private static final int MAX_BACKOFF_TICKS = 30;

  /** Now and then even in company, so that two halves of a grid that never met become one. */
  private static final int IN_COMPANY_TICKS = 1800;

  /** A contact that is not listed so long after it was met has gone. */
  private static final int LISTED_WITHIN_TICKS = 10;

  /** About so many members look for a contact that has gone, however large the grid is. */
  private static final int SEEKERS = 16;

  private record Meeting(PeerId peer, long tick, double draw) {}

  private final Host host;
  private final TlsNetwork network;
  private final Profile profile;
  private final Consumer<Member> introduce;
  private final Map<Contact, Meeting> met = new HashMap<>();
  private final Queue<Contact> untried = new ArrayDeque<>();

  /** The failures since the last success, each of which is logged once. */
  private final Set<String> logged = new HashSet<>();

  private int backoffTicks = 1;
  private int ticksSinceTry = IN_COMPANY_TICKS;
  private long ticks;
  private boolean metAll;
  private @Nullable String trouble;

  public FirstContacts(Host host, TlsNetwork network, Profile profile, Consumer<Member> introduce) {
    this.host = host;
    this.network = network;
    this.profile = profile;
    this.introduce = introduce;
  }

  /** Why the latest attempt failed, if it did. */
  public @Nullable String trouble() {
    return trouble;
  }

  /** A contact that has gone may return with a new key, and know nobody. Only a dial finds it. */
  public void forgetGone(Members members) {
    boolean hasGone =
        met.values()
            .removeIf(it ->
                ticks - it.tick() > LISTED_WITHIN_TICKS
                    && it.draw() * members.size() < SEEKERS
                    && !it.peer().equals(host.self())
                    && !members.isAlive(it.peer()));
    if (hasGone) {
      metAll = false;
      backoffTicks = 1;
    }
  }

  public void tick(boolean alone) {
    ticks++;
    // Company proves little: peers that start together can form islands, each with a contact.
    boolean searching = alone || !metAll;
    if (++ticksSinceTry < (searching ? backoffTicks : IN_COMPANY_TICKS)) {
      return;
    }
    ticksSinceTry = 0;
    int longest = alone ? MAX_BACKOFF_TICKS : IN_COMPANY_TICKS;
    int growth = ThreadLocalRandom.current().nextInt(backoffTicks + 1);
    backoffTicks = Math.min(backoffTicks + growth, longest);
    try {
      List<Contact> contacts = new ArrayList<>(profile.contacts());
      metAll = met.keySet().containsAll(contacts);
      if (searching && !alone) {
        contacts.removeAll(met.keySet());
      }
      Collections.shuffle(contacts);
      // A peer that is alone tries the next contact as soon as one fails, and not a tick later.
      untried.clear();
      contacts.stream().limit(alone ? MAX_TRIED : AT_ONCE).forEach(untried::add);
      for (int i = 0; i < AT_ONCE; i++) {
        dialNext();
      }
    } catch (IOException e) {
      failed(String.valueOf(e.getMessage()));
    }
  }

  private void dialNext() {
    Contact contact = untried.poll();
    if (contact == null) {
      return;
    }
    network.meet(
        contact,
        member -> {
          met.put(
              contact, new Meeting(member.peer(), ticks, ThreadLocalRandom.current().nextDouble()));
          if (!member.peer().equals(host.self())) {
            untried.clear();
            backoffTicks = 1;
            trouble = null;
            logged.clear();
            introduce.accept(member);
          }
        },
        cause -> {
          failed(contact.address() + ": " + cause.getMessage());
          dialNext();
        });
  }

  private void failed(String reason) {
    if (logged.size() < MAX_TRIED && logged.add(reason)) {
      host.monitor().event("net_contacts_failed", reason);
    }
    trouble = reason;
  }
}
