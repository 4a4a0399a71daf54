package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import quarry.model.Packing;
import quarry.model.Rope;

/**
 * Turns a frame into a rope. Each large value is packed by itself, from the inside out, so it
 * becomes the same payloads whatever holds it.
 */
final class Splicing {
  /** A value that is packed already. */
  private record Done(Parcel.Span span, Rope rope) {}

  private static final Comparator<Parcel.Gap> BY_PLACE = Comparator.comparingInt(Parcel.Gap::at);

  private final Parcel.Frame frame;
  private final List<Done> done = new ArrayList<>();

  private Splicing(Parcel.Frame frame) {
    this.frame = frame;
  }

  static Rope of(Parcel.Frame frame, List<Parcel.Span> spans) {
    Splicing splicing = new Splicing(frame);
    for (Parcel.Span span : spans) {
      Rope packed = Packing.of(splicing.join(span.from(), span.to()), span.literalBytes());
      splicing.done.add(new Done(span, packed));
    }
    return splicing.join(0, frame.bytes().size());
  }

  /** That stretch of the frame, which takes in the latest values that are done. */
  private Rope join(int from, int to) {
    int first = done.size();
    while (first > 0 && done.get(first - 1).span.from() >= from) {
      first--;
    }
    Rope.Builder rope = new Rope.Builder();
    int at = from;
    List<Done> inner = done.subList(first, done.size());
    for (Done value : inner) {
      addFrame(at, value.span.from(), rope);
      rope.add(value.rope);
      at = value.span.to();
    }
    inner.clear();
    addFrame(at, to, rope);
    return rope.build();
  }

  /** A gap belongs to the bytes before it, which are its array's header. */
  private void addFrame(int from, int to, Rope.Builder rope) {
    List<Parcel.Gap> gaps = frame.gaps();
    int at = from;
    for (int i = firstGapAfter(from); i < gaps.size() && gaps.get(i).at() <= to; i++) {
      rope.add(frame.bytes().substring(at, gaps.get(i).at()));
      gaps.get(i).pieces().forEach(rope::add);
      at = gaps.get(i).at();
    }
    rope.add(frame.bytes().substring(at, to));
  }

  private int firstGapAfter(int position) {
    int found =
        Collections.binarySearch(frame.gaps(), new Parcel.Gap(position, List.of()), BY_PLACE);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
