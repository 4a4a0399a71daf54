package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * SHA-256 over a purpose and a sequence of fields. The purpose and the length prefixes keep a hash
 * or a signature made for one use from being valid in another.
 */
public final class Hasher {
  /** Making a digest costs more than most hashes do. */
  private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Hasher::sha256);

  private static final int USUAL_BYTES = 160;

  private byte[] fields = new byte[USUAL_BYTES];
  private int size;

  private Hasher() {}

  public static Hasher of(String purpose) {
    return new Hasher().add(purpose.getBytes(StandardCharsets.UTF_8));
  }

  public Hasher add(long value) {
    int at = reserve(Long.BYTES);
    for (int i = 0; i < Long.BYTES; i++) {
      fields[at + i] = (byte) (value >>> (56 - 8 * i));
    }
    return this;
  }

  public Hasher add(Hash hash) {
    return add(hash.a()).add(hash.b()).add(hash.c()).add(hash.d());
  }

  public Hasher add(ByteString bytes) {
    int at = add(bytes.size()).reserve(bytes.size());
    bytes.copyTo(fields, at);
    return this;
  }

  public Hasher add(Message message) {
    return add(Canonical.bytesOf(message));
  }

  public Hasher add(byte[] bytes) {
    int at = add(bytes.length).reserve(bytes.length);
    System.arraycopy(bytes, 0, fields, at, bytes.length);
    return this;
  }

  public Hash hash() {
    MessageDigest digest = PayloadHash.digestFor(size);
    digest.update(fields, 0, size);
    return Hash.from(digest.digest());
  }

  /** The same as adding the bytes and then hashing, without a copy of them. */
  Hash hashWith(ByteBuffer last, MessageDigest digest) {
    add(last.remaining());
    digest.update(fields, 0, size);
    digest.update(last.duplicate());
    return Hash.from(digest.digest());
  }

  /** This thread's own. */
  public static MessageDigest digest() {
    return DIGEST.get();
  }

  /** Gives the place of so many more bytes. */
  private int reserve(int bytes) {
    int at = size;
    size = Math.addExact(size, bytes);
    if (size > fields.length) {
      fields = Arrays.copyOf(fields, Math.max(size + USUAL_BYTES, 2 * at));
    }
    return at;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
