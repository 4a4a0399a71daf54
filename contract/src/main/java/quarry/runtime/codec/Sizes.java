package quarry.runtime.codec;

import quarry.model.Values;

/** The limits on one task or value, which the encoder and every reader share. */
final class Sizes {
  /** The innermost part counts as a level. */
  static final int MAX_DEPTH = Values.MAX_NESTING + 1;

  static final String TOO_DEEP = "a task or a value is nested more than 400 deep, or holds itself";

  private Sizes() {}

  static void mustFit(long bytes) {
    if (bytes > Values.MAX_BYTES) {
      throw TaskFailure.limit("a task or a value takes more than 256 MiB");
    }
  }
}
