package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.Translation;
import quarry.wire.Task;

/** Makes a failure's task a task of the mended job. */
public final class Mending {
  private Mending() {}

  public static Task translate(Task failed, Translation translation) {
    Task.Builder task = failed.toBuilder();
    Body body = Body.parse(failed.getBody());
    // Of the ranges, only this kind runs job code, and so only it can fail.
    if (body.kind() == Body.INDEXED_RANGE) {
      var range = (Range.Indexed) Range.decode(body);
      Body maker = Body.parse(translate(range.maker, translation));
      task.setBody(
          new Range.Indexed(range.gate, maker, range.from, range.to, range.batch())
              .encode(translation.to().codec()));
    } else {
      task.setBody(translate(body, translation));
    }
    if (!failed.getInput().isEmpty()) {
      task.setInput(translation.apply(failed.getInput(), Style.VALUE));
    }
    return task.build();
  }

  private static ByteString translate(Body body, Translation translation) {
    ByteString bytes = body.bytes();
    return bytes.substring(0, 1).concat(translation.apply(bytes.substring(1), Style.TASK));
  }
}
