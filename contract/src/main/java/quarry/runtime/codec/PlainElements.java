package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.PayloadReader;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.TopJoins;

/**
 * Reads the values of a join one by one, as {@link PlainValues}. It holds a payload or two at a
 * time, unless one value takes more.
 */
public final class PlainElements {
  /** Stands for a value that may travel between tasks, but is too deep or large to write out. */
  public static final Object UNPRINTABLE = new Object();

  private final Iterator<Piece> pieces;
  private final PayloadReader payloads;
  private ByteString window = ByteString.EMPTY;
  private PlainValues reader = new PlainValues(Parcel.of(window));
  private final Rope elements;
  private @Nullable Iterator<?> settled;

  /** Where in the window the latest value begins. */
  private int start;

  /**
   * Takes the values in a row, without their list's header. Or else it takes a {@linkplain
   * TopJoins#settled settled} list, which it must read whole.
   */
  public PlainElements(Rope elements, PayloadReader payloads) {
    this.payloads = payloads;
    this.elements = elements;
    pieces = elements.pieces().iterator();
  }

  /** Throws {@link Malformed}, or whatever reading a payload does. */
  public @Nullable Object next() {
    if (settled == null && TopJoins.isSettled(elements)) {
      settled =
          new PlainValues(Parcel.of(Rope.parse(elements.wire(), payloads).bytes())).readSettled();
    }
    if (settled != null) {
      return settled.next();
    }
    while (true) {
      start = (int) reader.position();
      try {
        return reader.readElement();
      } catch (BufferUnderflowException | Malformed cutShort) {
        Malformed.unless(pieces.hasNext(), "a part's value cannot be written out");
        widen();
      }
    }
  }

  /** The next value as it is encoded. The list must not be settled. */
  public ByteString nextEncoded() {
    Malformed.unless(!TopJoins.isSettled(elements), "the values are encoded as one");
    next();
    return window.substring(start, (int) reader.position());
  }

  /** A value does not say its size. Doubling keeps the reads that fall short in proportion. */
  private void widen() {
    window = window.substring(start);
    long enough = 2L * window.size();
    do {
      Piece piece = pieces.next();
      window = window.concat(piece.isLiteral() ? piece.bytes() : payloads.read(piece.name()));
    } while (pieces.hasNext() && window.size() < enough);
    reader = new PlainValues(Parcel.of(window));
  }
}
