package quarry.runtime.engine;

import quarry.model.Malformed;
import quarry.model.Rope;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.Translation;
import quarry.wire.Task;

/** Makes a failure's task a task of the mended job. Its payloads have been read in. */
public final class Mending {
  private Mending() {}

  public static Task translate(Task failed, Translation translation) {
    Task.Builder task = failed.toBuilder();
    Body body = Body.parse(Rope.of(failed.getBody()));
    Malformed.unless(
        body.kind() != Body.SEARCH,
        "it is a part of a search, which only `replay` without --with can run");
    if (body.kind() == Body.RESUME || body.kind() == Body.RESUME_TWO) {
      Translation.Join join =
          translation.apply(body.parcel().rope().bytes(), failed.getInput(), failed.getDepth());
      return task.setBody(new Body(body.kind(), join.code()).rope().bytes())
          .setInput(join.input().rope().bytes())
          .setDepth(failed.getDepth() + 1)
          .build();
    }
    // Of the ranges, only this kind runs job code, and so only it can fail.
    if (body.kind() == Body.INDEXED_RANGE) {
      var range = (Range.Indexed) Range.decode(body);
      Body maker = translate(range.maker, translation);
      task.setBody(
          new Range.Indexed(range.gate, maker, range.from, range.to, range.batch())
              .encode(translation.to().codec())
              .bytes());
    } else {
      task.setBody(translate(body, translation).rope().bytes());
    }
    if (!failed.getInput().isEmpty()) {
      task.setInput(translation.apply(failed.getInput(), Style.VALUE).rope().bytes());
    }
    return task.build();
  }

  private static Body translate(Body body, Translation translation) {
    return new Body(body.kind(), translation.apply(body.parcel().rope().bytes(), Style.TASK));
  }
}
