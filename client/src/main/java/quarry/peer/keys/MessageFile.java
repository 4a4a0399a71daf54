package quarry.peer.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * A kind of file that survives e-mail: "quarry KIND VERSION", then a message and CRC in base 64.
 *
 * @param maxBytes no larger file is read, and so none is written
 */
public record MessageFile<T extends MessageLite>(String kind, Parser<T> parser, int maxBytes) {
  private static final String VERSION = "1";
  private static final String DAMAGED = "is damaged or cut short; get a fresh copy, as plain text";
  private static final Pattern NOT_BASE_64 = Pattern.compile("[^A-Za-z0-9+/]+");

  public MessageFile(String kind, Parser<T> parser) {
    this(kind, parser, PrivateFiles.MAX_BYTES);
  }

  public void write(Path file, T message) throws IOException {
    byte[] body = message.toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(body.length + Integer.BYTES).put(body).putInt(crc(body));
    byte[] head = ("quarry " + kind + " " + VERSION + "\n").getBytes(UTF_8);
    byte[] text = Base64.getMimeEncoder(72, new byte[] {'\n'}).encode(bytes.array());
    if (head.length + text.length >= maxBytes) {
      throw new IOException(
          "%s is unchanged, as it would be larger than %d MB".formatted(file, maxBytes >> 20));
    }
    PrivateFiles.write(
        file,
        out -> {
          out.write(head);
          out.write(text);
          out.write('\n');
        });
    PrivateFiles.syncName(file);
  }

  /** Finds the message among greetings, quotation marks and whatever else a mail program adds. */
  public T read(Path file) throws IOException {
    return parse(PrivateFiles.read(file, maxBytes), file.toString());
  }

  /** {@code source} names the text in a refusal. */
  T parse(String text, String source) throws IOException {
    Matcher header =
        Pattern.compile("(?i)quarry\\W{1,20}" + kind + "\\W{1,20}(\\d{1,3})(?!\\w)").matcher(text);
    Set<ByteString> bodies = new HashSet<>();
    String problem =
        "has no line \"quarry "
            + kind
            + " "
            + VERSION
            + "\"; copy that line too. From an e-mail, save the attachment or the text that is shown, and not the raw message";
    for (boolean found = header.find(); found; ) {
      boolean known = header.group(1).equals(VERSION);
      int start = header.end();
      found = header.find();
      if (known) {
        checkedBody(text.substring(start, found ? header.start() : text.length()))
            .ifPresent(bodies::add);
        problem = DAMAGED;
      } else if (!problem.equals(DAMAGED)) {
        problem = "was written by a newer Quarry; install the latest release";
      }
    }
    if (bodies.size() != 1) {
      String several = "holds more than one " + kind + "; keep only the latest";
      throw new Unintelligible(source + " " + (bodies.isEmpty() ? problem : several));
    }
    try {
      return parser.parseFrom(bodies.iterator().next());
    } catch (InvalidProtocolBufferException e) {
      throw new Unintelligible(source + " " + DAMAGED);
    }
  }

  /**
   * Empty if the file is missing beside its {@linkplain Presence#exists(Path, Path) witness}, or
   * was read and is of no use. Throws if the disk fails.
   */
  public Optional<T> readIfSound(Path file, Path witness) throws IOException {
    try {
      return Presence.exists(file, witness) ? Optional.of(read(file)) : Optional.empty();
    } catch (Unintelligible e) {
      return Optional.empty();
    }
  }

  /** Nothing marks the message's end but its checksum, and a signature may follow that. */
  private static Optional<ByteString> checkedBody(String text) {
    String digits = NOT_BASE_64.matcher(text).replaceAll("");
    // One digit over makes no byte, and the decoder would refuse it.
    int over = digits.length() % 4 == 1 ? 1 : 0;
    byte[] bytes = Base64.getDecoder().decode(digits.substring(0, digits.length() - over));
    ByteBuffer words = ByteBuffer.wrap(bytes);
    CRC32 crc = new CRC32();
    int length = -1;
    for (int at = 0; at + Integer.BYTES <= bytes.length; at++) {
      // Any four zeros are the checksum of nothing.
      boolean endsHere = at > 0 || bytes.length == Integer.BYTES;
      if (endsHere && words.getInt(at) == (int) crc.getValue()) {
        length = at;
      }
      crc.update(bytes[at]);
    }
    return length < 0 ? Optional.empty() : Optional.of(ByteString.copyFrom(bytes, 0, length));
  }

  private static int crc(byte[] body) {
    CRC32 crc = new CRC32();
    crc.update(body);
    return (int) crc.getValue();
  }
}
