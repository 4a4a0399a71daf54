package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import quarry.model.Hash;

/**
 * The request for which a key's job was signed.
 *
 * @param digest of its bytes
 * @param resolved as {@link GivenInputs#resolved}
 */
record FirstTry(Hash job, String digest, Map<String, Hash> resolved) {
  /** Empty if the text is damaged. */
  static Optional<FirstTry> parse(String text) {
    String[] words = text.split(" ", -1);
    if (words.length % 2 != 0) {
      return Optional.empty();
    }
    try {
      Map<String, Hash> resolved = new HashMap<>();
      for (int i = 2; i < words.length; i += 2) {
        resolved.put(URLDecoder.decode(words[i], UTF_8), Hash.fromHex(words[i + 1]));
      }
      return Optional.of(new FirstTry(Hash.fromHex(words[0]), words[1], resolved));
    } catch (RuntimeException damaged) {
      return Optional.empty();
    }
  }

  String text() {
    return resolved.entrySet().stream()
        .map(it -> " " + URLEncoder.encode(it.getKey(), UTF_8) + " " + it.getValue().hex())
        .collect(Collectors.joining("", job.hex() + " " + digest, ""));
  }
}
