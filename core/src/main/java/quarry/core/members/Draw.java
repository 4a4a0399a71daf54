package quarry.core.members;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;

/** One random draw of peers, in which each owner has the same odds, listed or not. */
final class Draw {
  private static final int MAX_WALK = 512;
  private static final int MAX_FREE_TRIES = 512;

  private final Env env;
  private final Roster roster;
  private final Samples.Sample unlisted;
  private final Map<PeerId, Member> drawn = new LinkedHashMap<>();

  Draw(Env env, Roster roster, Samples.Sample unlisted) {
    this.env = env;
    this.roster = roster;
    this.unlisted = unlisted;
  }

  /**
   * A machine without the runtime uses up no try. Else a rare runtime would mostly be left to the
   * walk, in which a member gains by putting many such machines before one that has it.
   */
  List<Member> take(String runtime, int count, Predicate<Member> anyWanted) {
    Predicate<Member> wanted = member -> member.abilities().has(runtime) && anyWanted.test(member);
    int known = roster.live + unlisted.owners().size();
    if (known <= 1) {
      return new ArrayList<>();
    }
    int freeTries = MAX_FREE_TRIES;
    int tries = 4 * Math.min(count, known) + 4;
    while (tries-- > 0 && drawn.size() < count) {
      List<Listing> machines = anyOwner();
      Listing machine = machines.get(env.random().nextInt(machines.size()));
      if (!machine.member().abilities().has(runtime) && freeTries-- > 0) {
        tries++;
      }
      offer(machine, wanted);
    }
    // Few are wanted or few are left, so look in order. That finds all of them in a small grid.
    walk(unlisted.owners().size(), unlisted.owners()::get, count, wanted);
    walk(roster.live, index -> List.of(roster.at(index, true)), count, wanted);
    return new ArrayList<>(drawn.values());
  }

  /** For when {@link #take} has found nobody. */
  List<Member> takeFrom(
      List<List<Listing>> owners, String runtime, int count, Predicate<Member> wanted) {
    walk(owners.size(), owners::get, count, it -> it.abilities().has(runtime) && wanted.test(it));
    return new ArrayList<>(drawn.values());
  }

  private List<Listing> anyOwner() {
    double standFor = unlisted.weight() * unlisted.owners().size();
    return standFor > 0 && env.random().nextDouble(standFor + roster.liveOwners) < standFor
        ? unlisted.owners().get(env.random().nextInt(unlisted.owners().size()))
        : roster.owner(Group.LIVE, env.random().nextInt(roster.liveOwners));
  }

  private void walk(int size, IntFunction<List<Listing>> at, int count, Predicate<Member> wanted) {
    int first = drawn.size() < count && size > 0 ? env.random().nextInt(size) : 0;
    for (int i = 0; i < Math.min(size, MAX_WALK) && drawn.size() < count; i++) {
      for (Listing machine : at.apply((first + i) % size)) {
        if (drawn.size() < count) {
          offer(machine, wanted);
        }
      }
    }
  }

  private void offer(Listing machine, Predicate<Member> wanted) {
    Member member = machine.member();
    if (!member.peer().equals(env.self().peer())
        && !drawn.containsKey(member.peer())
        && !(machine.isUnlisted() && hasListedMachine(machine.position))
        && env.trust().reliesOn(member.identity())
        && wanted.test(member)) {
      drawn.put(member.peer(), member);
    }
  }

  /** Such an owner has its odds from the list, and would else have them twice. */
  private boolean hasListedMachine(long position) {
    return roster.machinesAt(position).stream().anyMatch(machine -> machine.alive);
  }
}
