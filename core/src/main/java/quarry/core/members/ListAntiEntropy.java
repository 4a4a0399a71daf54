package quarry.core.members;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Compare;
import quarry.wire.MembersMessage.Difference;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.MembersMessage.Range;

/** Pulls what another peer's list has and this one lacks, descending only where digests differ. */
final class ListAntiEntropy {
  private static final int PAGE = EntryVerifier.PAGE;
  private static final int MAX_RANGES = 64;
  private static final int LISTED_RANGE_SIZE = 32;
  private static final int MAX_NOTICES = MAX_RANGES * 2 * MemberList.MAX_MACHINES_PER_OWNER;
  private static final int MAX_TRIES = 3;

  /** Enough for a list of 250,000. A source that leads on and on is left after this. */
  private static final int MAX_ROUNDS = 8192;

  private static final int MAX_FRUITLESS_ROUNDS = 512;

  /** What has been copied by then stays, and the next source adds the rest. */
  private static final long MAX_DURATION_MS = 60_000;

  /** Hears how it ended: whether it ran to the end, and whether the list has changed. */
  interface Listener {
    void compared(boolean complete, boolean gained);
  }

  private record Want(long position, int tag, long version) {}

  private final Env env;
  private final MemberList list;
  private final Pulls pulls;
  private final EntryVerifier entryVerifier;
  private final PeerId source;
  private final Gossip.Source kind;
  private final Listener listener;
  private final long deadlineMs;
  private final Deque<Range> ranges = new ArrayDeque<>();
  private final Deque<Want> wants = new ArrayDeque<>();
  private Compare request = Compare.getDefaultInstance();
  private Clock.@Nullable Timer timer;
  private int rounds;
  private int fruitlessRounds;
  private int tries;
  private boolean gained;

  ListAntiEntropy(
      Env env, MemberList list, Pulls pulls, PeerId source, Gossip.Source kind, Listener listener) {
    this.env = env;
    this.list = list;
    this.pulls = pulls;
    this.source = source;
    this.kind = kind;
    this.listener = listener;
    entryVerifier = new EntryVerifier(env, list, pulls);
    deadlineMs = env.clock().nowMs() + MAX_DURATION_MS;
    ranges.add(Range.getDefaultInstance());
    next(Notices.newBuilder());
  }

  static Difference answer(Compare request, Roster roster, Pulls pulls) {
    Malformed.unless(request.getRangesCount() <= MAX_RANGES, "too many ranges at once");
    Difference.Builder answer = Difference.newBuilder().setRound(request.getRound());
    Notices.Builder notices = Notices.newBuilder();
    for (Range range : request.getRangesList()) {
      int depth = range.getDepth();
      Malformed.unless(depth >= 0 && depth <= Roster.MAX_DEPTH, "a range is too deep");
      Roster part = roster.range(depth, range.getPrefix());
      if (part.size <= LISTED_RANGE_SIZE || part.isLeaf()) {
        part.forEach(listing -> listing.addTo(notices));
      } else {
        Range.Builder split = Range.newBuilder().setDepth(depth).setPrefix(range.getPrefix());
        for (int way = 0; way < Roster.WAYS; way++) {
          split.addDigests(
              roster.range(depth + 1, Roster.extend(range.getPrefix(), depth, way)).digest);
        }
        answer.addRanges(split);
      }
    }
    return answer
        .setNotices(notices)
        .setEntries(pulls.entries(request.getWants(), 0, Listing.count(request.getWants(), PAGE)))
        .build();
  }

  void receive(Identity from, Difference answer) {
    if (entryVerifier.isBusy()
        || !from.peer().equals(source)
        || answer.getRound() != request.getRound()) {
      return;
    }
    Malformed.unless(
        answer.getRangesCount() <= request.getRangesCount(), "more ranges than were asked for");
    Notices notices = answer.getNotices();
    int count = Listing.count(notices, request.getRangesCount() == 0 ? 0 : MAX_NOTICES);
    List<Range> differing = differingParts(answer.getRangesList());
    Pulls.check(answer.getEntries(), PAGE);
    fruitlessRounds++;
    differing.forEach(ranges::push);
    for (int i = 0; i < count; i++) {
      wants.add(new Want(notices.getPositions(i), notices.getTags(i), notices.getVersions(i)));
    }
    cancel();
    entryVerifier.take(source, answer.getEntries(), kind, this::taken);
  }

  private void taken(boolean sound, boolean changed, Notices.Builder again) {
    if (changed) {
      gained = true;
      fruitlessRounds = 0;
    }
    if (sound) {
      next(again);
    } else {
      listener.compared(false, gained);
    }
  }

  private List<Range> differingParts(List<Range> splits) {
    List<Range> parts = new ArrayList<>();
    for (Range split : splits) {
      int depth = split.getDepth();
      Malformed.unless(
          depth >= 0 && depth < Roster.MAX_DEPTH && split.getDigestsCount() == Roster.WAYS,
          "a range is not split in 16");
      for (int way = 0; way < Roster.WAYS; way++) {
        long prefix = Roster.extend(split.getPrefix(), depth, way);
        long digest = split.getDigests(way);
        if (digest != 0 && digest != list.roster().range(depth + 1, prefix).digest) {
          parts.add(Range.newBuilder().setDepth(depth + 1).setPrefix(prefix).build());
        }
      }
    }
    return parts;
  }

  private void next(Notices.Builder page) {
    cancel();
    while (!wants.isEmpty() && page.getTagsCount() < PAGE) {
      Want want = wants.remove();
      pulls.want(want.position, want.tag, want.version, page);
    }
    Compare.Builder next = Compare.newBuilder().setRound(env.random().nextInt()).setWants(page);
    while (!ranges.isEmpty() && next.getRangesCount() < MAX_RANGES && wants.size() < PAGE) {
      next.addRanges(ranges.pop());
    }
    boolean complete = next.getRangesCount() == 0 && page.getTagsCount() == 0;
    if (complete || ++rounds > MAX_ROUNDS || fruitlessRounds > MAX_FRUITLESS_ROUNDS) {
      listener.compared(complete, gained);
      return;
    }
    request = next.build();
    tries = 0;
    ask();
  }

  private void ask() {
    if (++tries > MAX_TRIES || env.clock().nowMs() > deadlineMs) {
      listener.compared(false, gained);
      return;
    }
    MembershipMessages.send(env, source, MembersMessage.newBuilder().setCompare(request));
    timer = env.clock().after((long) tries * list.beatMs() / 2, this::ask);
  }

  void cancel() {
    entryVerifier.cancel();
    if (timer != null) {
      timer.cancel();
    }
  }
}
