package quarry.peer.keys;

import java.io.IOException;

/** A file was read whole, and does not hold what it should. Any other failure may pass. */
public final class Unintelligible extends IOException {
  Unintelligible(String message) {
    super(message);
  }
}
