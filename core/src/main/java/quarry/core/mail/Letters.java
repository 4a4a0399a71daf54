package quarry.core.mail;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.MailMessage.Letter;
import quarry.wire.MailMessage.Receipt;
import quarry.wire.SpecimenMessage;

/** Signs, names and verifies letters and their receipts. */
final class Letters {
  /** A notice with its item and two votes fits. */
  static final int MAX_BYTES = 64 << 10;

  /** Letters and retractions together. */
  static final int MAX_PER_BUNDLE = 512;

  static final int MAX_BUNDLE_BYTES = 256 << 10;

  /** In one letter. */
  static final int MAX_RETRACTED = 16;

  private Letters() {}

  static Letter signed(Letter.Builder letter, Env env) {
    return letter.setSignature(env.signer().sign(digest(letter.build()))).build();
  }

  /** Throws {@link Malformed} on a forgery. */
  static Identity writerOf(Letter letter, Env env) {
    return env.trust().signatures().signer(digest(letter), letter.getSignature());
  }

  private static Hash digest(Letter letter) {
    Hasher hasher = Hasher.of("letter 1").add(letter.getRetractedCount());
    letter.getRetractedList().forEach(hasher::add);
    return hasher
        .add(letter.getJobId())
        .add(letter.getBody())
        .add(letter.getDatedMs())
        .add(letter.getSeal())
        .add(letter.getReaders())
        .add(letter.getNeeded())
        .hash();
  }

  /** It covers the signature, so a receipt for a spoilt copy is none for the letter. */
  static long nameOf(Letter letter) {
    return Hasher.of("letter name 1").add(letter.toByteString()).hash().a();
  }

  /** Nobody else can work it out, since it comes from a signature that is never shown. */
  static ByteString secretFor(ByteString body, Env env) {
    Hash digest = Hasher.of("secret 1").add(body).add(env.clock().wallMs()).hash();
    return Hasher.of("secret 2").add(env.signer().sign(digest).getBytes()).hash().bytes();
  }

  static ByteString sealOf(ByteString secret) {
    return Hasher.of("seal 1").add(secret).hash().bytes();
  }

  static SpecimenMessage bodyOf(Letter letter) {
    try {
      return Incoming.parse(SpecimenMessage.parser(), letter.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a letter cannot be read");
    }
  }

  static Receipt.Builder receipt(List<Long> taken, List<Long> misdated, Env env) {
    var receipt = Receipt.newBuilder().addAllTaken(taken).addAllMisdated(misdated);
    return receipt
        .setKeeper(env.self().peer().bytes())
        .setSignature(env.signer().sign(digest(receipt.build())).getBytes());
  }

  static boolean isShort(Receipt receipt) {
    return receipt.getSerializedSize() <= Long.BYTES * MAX_PER_BUNDLE + 4 * Hash.BYTES;
  }

  static boolean isSigned(Receipt receipt, Env env) {
    Hash keeper = PeerId.from(receipt.getKeeper()).key();
    return env.trust().signatures().holds(keeper, digest(receipt), receipt.getSignature());
  }

  private static Hash digest(Receipt receipt) {
    Hasher hasher = Hasher.of("letter receipt 1").add(receipt.getTakenCount());
    receipt.getTakenList().forEach(hasher::add);
    receipt.getMisdatedList().forEach(hasher::add);
    return hasher.hash();
  }
}
