package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.wire.Fact;

/**
 * Whose word a fact rests on: every host of a fact below it, each with two-byte marks of its
 * checkers. Where that is too much, a host counts as checked by anyone. So a part that has only
 * liars for voters is always found, and a sound one is now and then mistaken for it.
 */
public final class Sources {
  /** A whole cooperative. */
  private static final int MAX_HOSTS = 1 << 15;

  private static final int MAX_MARK_BYTES = 8 << 10;

  /** For hosts that are shunned already. They get no more work, so only padding comes near it. */
  private static final int MAX_LIARS_BYTES = 64 << 10;

  private Sources() {}

  /**
   * Of a fact that is built on these. If {@link #liarsBehind} finds none behind the parts, it finds
   * none in these sources, or the fact would be made again from the same parts without end.
   */
  static List<Fact.Source> above(
      Job job, Collection<Certified> parts, Set<Long> caught, LongPredicate isLiar) {
    Map<Long, ByteString> marks = new LinkedHashMap<>();
    Set<Fact.Source> ofLiars = new LinkedHashSet<>();
    // Sources are unsigned, so a liar can leave itself out of them, but not out of its votes.
    Stream.concat(
            parts.stream().flatMap(part -> ofVoters(voters(job, part.fact()), isLiar)),
            parts.stream().flatMap(part -> part.fact().getSourcesList().stream()))
        .forEach(source -> {
          if (isLiar.test(source.getHost())) {
            ofLiars.add(source(source.getHost(), source.getCheckers()));
          } else if (marks.size() < MAX_HOSTS || marks.containsKey(source.getHost())) {
            marks.merge(source.getHost(), source.getCheckers(), Sources::union);
          }
        });
    // The more checkers a host has had, the likelier it is that a liar was among them anyway.
    List<Map.Entry<Long, ByteString>> fewestFirst = new ArrayList<>(marks.entrySet());
    fewestFirst.sort(Comparator.comparingInt(entry -> entry.getValue().size()));
    List<Fact.Source> sources =
        new ArrayList<>(keptApart(ofLiars, it -> group(job, it, caught, isLiar).isEmpty()));
    long bytes = 0;
    for (Map.Entry<Long, ByteString> entry : fewestFirst) {
      bytes += entry.getValue().size();
      sources.add(
          source(entry.getKey(), bytes <= MAX_MARK_BYTES ? entry.getValue() : ByteString.EMPTY));
    }
    return sources;
  }

  /** Merges each into its host's latest, unless two sound ones would make one that is not. */
  private static List<Fact.Source> keptApart(
      Collection<Fact.Source> all, Predicate<Fact.Source> isSound) {
    List<Fact.Source> kept = new ArrayList<>();
    Map<Long, Integer> latest = new HashMap<>();
    long bytes = 0;
    for (Fact.Source source : all) {
      if (source.getSerializedSize() > MAX_LIARS_BYTES) {
        continue;
      }
      Integer at = latest.get(source.getHost());
      Fact.Source old = at == null ? source : kept.get(at);
      Fact.Source both = source(source.getHost(), union(old.getCheckers(), source.getCheckers()));
      if (at != null && (isSound.test(both) || !isSound.test(old) || !isSound.test(source))) {
        bytes += both.getSerializedSize() - old.getSerializedSize();
        kept.set(at, both);
      } else {
        bytes += source.getSerializedSize();
        latest.put(source.getHost(), kept.size());
        kept.add(source);
      }
      if (bytes > MAX_LIARS_BYTES) {
        break;
      }
    }
    return kept;
  }

  /**
   * Liars who may be the only voters on the fact or on a part of it. Empty if there are none.
   *
   * @param caught the short names of all who may be liars
   * @param isLiar which of those are
   */
  static List<Long> liarsBehind(Job job, Fact fact, Set<Long> caught, LongPredicate isLiar) {
    List<Long> voters = voters(job, fact);
    if (!voters.isEmpty() && voters.stream().allMatch(isLiar::test)) {
      return voters;
    }
    for (Fact.Source source : fact.getSourcesList()) {
      List<Long> group = group(job, source, caught, isLiar);
      if (!group.isEmpty()) {
        return group;
      }
    }
    return List.of();
  }

  /** Liars who may be all the voters on one of this host's parts. Empty if there are none. */
  private static List<Long> group(
      Job job, Fact.Source source, Set<Long> caught, LongPredicate isLiar) {
    if (!isLiar.test(source.getHost())) {
      return List.of();
    }
    // Even at f = 0, a host has marks only if all its parts were checked.
    int voters = 1 + Math.max(job.collusion(), source.getCheckers().isEmpty() ? 0 : 1);
    List<Long> group =
        Stream.concat(
                Stream.of(source.getHost()),
                caught.stream().filter(it -> mayHaveChecked(source, it) && isLiar.test(it)))
            .limit(voters)
            .toList();
    return group.size() == voters ? group : List.of();
  }

  /** Whether some part of the fact may have no voters but those whom these verified proofs name. */
  public static boolean restOn(Job job, Fact fact, List<Conviction> convictions) {
    Set<Long> liars =
        Set.copyOf(convictions.stream().map(it -> shortName(it.liar().owner())).toList());
    return !liarsBehind(job, fact, liars, liars::contains).isEmpty();
  }

  /** Eight bytes of a key tell the members of one cooperative apart. */
  static long shortName(OwnerId owner) {
    return owner.key().a();
  }

  private static boolean mayHaveChecked(Fact.Source source, long owner) {
    return owner != source.getHost()
        && (source.getCheckers().isEmpty()
            || marks(source.getCheckers()).anyMatch(mark -> mark == (char) owner));
  }

  /** Any voter could stand for the host, as a part is void only if all its voters are liars. */
  private static Stream<Fact.Source> ofVoters(List<Long> all, LongPredicate isLiar) {
    List<Long> voters = all.stream().distinct().sorted(Comparator.comparing(isLiar::test)).toList();
    IntStream checkers = voters.stream().skip(1).mapToInt(Long::intValue);
    return voters.stream().limit(1).map(host -> source(host, packed(checkers)));
  }

  private static Fact.Source source(long host, ByteString checkers) {
    return Fact.Source.newBuilder().setHost(host).setCheckers(checkers).build();
  }

  private static ByteString union(ByteString one, ByteString other) {
    return one.isEmpty() || other.isEmpty() || one.size() + other.size() > 2 * MAX_MARK_BYTES
        ? ByteString.EMPTY
        : packed(IntStream.concat(marks(one), marks(other)).distinct());
  }

  private static IntStream marks(ByteString packed) {
    return packed.asReadOnlyByteBuffer().asCharBuffer().chars();
  }

  private static ByteString packed(IntStream marks) {
    int[] all = marks.toArray();
    ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * all.length);
    for (int mark : all) {
      bytes.putChar((char) mark);
    }
    return ByteString.copyFrom(bytes.flip());
  }

  private static List<Long> voters(Job job, Fact fact) {
    return fact.getVotesList().stream()
        .filter(vote -> !Facts.isWitness(vote))
        .map(Facts::signerOf)
        .filter(job.electorate()::admits)
        .map(voter -> shortName(voter.owner()))
        .toList();
  }
}
