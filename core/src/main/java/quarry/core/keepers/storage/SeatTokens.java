package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Disk;
import quarry.model.Hasher;
import quarry.wire.Charter;

/**
 * A seat holds a token that its keeper made before the committee existed, and that tells the keeper
 * what it cannot have forgotten.
 *
 * <p>While the token is <em>fresh</em>, the keeper has been running ever since and has forgotten no
 * vote, so it need not catch up.
 *
 * <p>Until the token <em>lapses</em>, a first keeper does not drop the job's record. So if the disk
 * that the token names has none, it never had one or is a backup, and catching up covers both.
 * After that the job cannot be saved for the first time, so a replay decides nothing twice.
 *
 * <p>Each database has a random name, so an emptied one cannot pass for one that never voted. Nor
 * can one that is known to be restored, since the name changes with its lineage.
 */
public final class SeatTokens {
  public static final int BYTES = 4 * Long.BYTES;

  private static final int NAME_AT = 3 * Long.BYTES;
  private static final String DISK_TABLE = "keeper_disk_1";
  private static final ByteString NAME_KEY = ByteString.copyFromUtf8("name");

  private static final long FRESH_MS = Duration.ofHours(1).toMillis();
  private static final long LONGEST_LIFE_MS = Duration.ofDays(30).toMillis();

  /** A lapse further off than this was made up, or shows that the clock has gone far back. */
  private static final long FURTHEST_LAPSE_MS = LONGEST_LIFE_MS + Duration.ofDays(1).toMillis();

  private final KeeperContext keeperContext;
  private final long secret;
  private ByteString diskName;

  public SeatTokens(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
    secret = keeperContext.env().random().nextLong();
    diskName =
        Objects.requireNonNullElse(keeperContext.env().disk().get(DISK_TABLE, NAME_KEY), newName());
  }

  private ByteString newName() {
    byte[] name = new byte[Long.BYTES];
    keeperContext.env().random().nextBytes(name);
    return ByteString.copyFrom(name);
  }

  /** A database that has lost a record can no more vouch for its past than an empty one. */
  void renameDisk() {
    diskName = newName();
    keeperContext.env().disk().write(List.of(naming()), _ -> {});
  }

  /** To be written before a token goes to a committee. */
  Disk.Change naming() {
    return new Disk.Change(DISK_TABLE, NAME_KEY, diskName);
  }

  public boolean namesThisDisk(ByteString token) {
    return token.size() == BYTES && token.substring(NAME_AT).equals(nameInTokens());
  }

  /** The tokens of older releases name none. */
  public boolean namesAnotherDisk(ByteString token) {
    return token.size() == BYTES && !namesThisDisk(token);
  }

  private ByteString nameInTokens() {
    long name = diskName.asReadOnlyByteBuffer().getLong() ^ keeperContext.env().disk().lineage();
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(name).array());
  }

  /** For how long a signed job can still be saved. */
  public static long lifeMs(Charter.Body charter) {
    return Math.min(LONGEST_LIFE_MS, charter.getRetentionMs());
  }

  /** The Unix time at which the token was made, by its keeper's clock. */
  public static long issuedMs(ByteString token, Charter.Body charter) {
    return lapseOf(token) - lifeMs(charter);
  }

  /** When a token made now goes stale. Nothing learned now may be forgotten before then. */
  public long horizonMs() {
    return keeperContext.nowMs() + Math.min(FRESH_MS, lifeMs(keeperContext.charter()));
  }

  public ByteString issue() {
    return token(horizonMs(), keeperContext.wallMs() + lifeMs(keeperContext.charter()));
  }

  public boolean isFresh(ByteString token) {
    if (token.size() != BYTES) {
      return false;
    }
    long staleMs = token.asReadOnlyByteBuffer().getLong();
    return staleMs > keeperContext.nowMs() && token.equals(token(staleMs, lapseOf(token)));
  }

  public boolean hasLapsed(ByteString token) {
    return lapseOf(token) <= keeperContext.wallMs()
        || lapseOf(token) > keeperContext.wallMs() + FURTHEST_LAPSE_MS;
  }

  /** The Unix time until which this peer owes it to the job's first committee to keep a record. */
  long owedUntilMs(Chain chain) {
    int seat = chain.first().seatOf(keeperContext.self());
    return seat < 0
        ? 0
        : Math.min(lapseOf(chain.first().token(seat)), keeperContext.wallMs() + FURTHEST_LAPSE_MS);
  }

  /** The tokens in older records end before the name. */
  private static long lapseOf(ByteString token) {
    return token.size() >= NAME_AT
        ? token.substring(Long.BYTES).asReadOnlyByteBuffer().getLong()
        : 0;
  }

  private ByteString token(long staleMs, long lapseMs) {
    long seal = Hasher.of("token 2").add(secret).add(staleMs).add(lapseMs).hash().a();
    return ByteString.copyFrom(
            ByteBuffer.allocate(NAME_AT).putLong(staleMs).putLong(lapseMs).putLong(seal).array())
        .concat(nameInTokens());
  }
}
