package quarry.core.operator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Certificates;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.CertificateAdditions;
import quarry.wire.MemberCertificate;
import quarry.wire.Payload;
import quarry.wire.Publication;

/** A publication that this key has signed. */
public record Edition(Topic topic, ByteString key, Hash id, Publication.Body body) {
  private static final int MAX_INCLUDED = 256;

  /** Null unless today's key has signed it. That may be no forgery, since charters lag. */
  public static @Nullable Edition verify(Publication publication, Trust trust) {
    Topic topic = Topic.of(publication);
    ByteString key = topic.keyIn(trust);
    Hash id = topic.digest(publication.getBody());
    if (key.isEmpty()
        || !trust.signatures().holds(Hash.from(key), id, publication.getSignature())) {
      return null;
    }
    return new Edition(topic, key, id, parse(Publication.Body.parser(), publication.getBody()));
  }

  static <T extends Message> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return Incoming.parse(parser, bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a publication cannot be read");
    }
  }

  /** Which of so many shards has the member's certificate. */
  public static int shardOf(OwnerId member, int shards) {
    return Math.floorMod(member.key().a(), shards);
  }

  /**
   * When it is the peer's turn, in Unix time, if all are to have had theirs by {@code latestMs}.
   * The share of peers grows with the cube of the time, so a bad release first shows on few, and
   * each stage is served by those before it. Researchers come late, since their peers submit to the
   * newest runtime, which half the members must have.
   */
  public long turnMs(Identity peer, long latestMs) {
    return drawMs(
        Hasher.of("turn 1").add(id), peer, body.getPublishedMs(), body.getSpreadMs(), latestMs);
  }

  /** A renewal keeps its own turns in all the editions that carry it on. */
  public long turnMs(Identity peer, long latestMs, MemberCertificate renewal) {
    CertificateAdditions turns = Certificates.additionsOf(renewal.getBody());
    long fromMs = turns.getRenewedMs();
    return fromMs == 0
        ? turnMs(peer, latestMs)
        : drawMs(
            Hasher.of("renewal's turn 1").add(fromMs), peer, fromMs, turns.getSpreadMs(), latestMs);
  }

  private long drawMs(Hasher seed, Identity peer, long fromMs, long overMs, long latestMs) {
    long draw = seed.add(peer.peer().key()).hash().a();
    long spreadMs = Math.max(0, Math.min(overMs, latestMs - fromMs));
    double place = (double) (draw >>> 1) * 0x1p-63;
    if (topic == Topic.RELEASE && peer.maySubmit()) {
      place = (2 + place) / 3;
    }
    return fromMs + (long) ((double) spreadMs * StrictMath.cbrt(place));
  }

  /** What an edition includes that takes these in. */
  public static List<Long> lineageMs(List<Edition> editions) {
    return editions.stream()
        .flatMap(it ->
            Stream.concat(
                Stream.of(it.body.getPublishedMs()),
                it.body.getIncluded().getEditionsMsList().stream()))
        .distinct()
        .sorted(Comparator.reverseOrder())
        .limit(MAX_INCLUDED)
        .toList();
  }

  /** Whether it has replaced that one, though its operator did not know of it. */
  public boolean hasMissed(Edition other) {
    long otherMs = other.body.getPublishedMs();
    List<Long> included = body.getIncluded().getEditionsMsList();
    return topic == Topic.RENEWALS
        && body.hasIncluded()
        && key.equals(other.key)
        && otherMs < body.getPublishedMs()
        && !included.contains(otherMs)
        && (included.size() < MAX_INCLUDED || otherMs > included.getLast());
  }

  List<Payload> chunks() {
    return Chunks.payloads(body.getFilesList());
  }
}
